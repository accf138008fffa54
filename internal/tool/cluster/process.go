package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/replica/config"
)

const (
	// LogFileName names the file in a replica's directory that receives the
	// output of its process.
	LogFileName = "replica.log"

	stopTimeout          = 30 * time.Second
	minReadyPollInterval = 10 * time.Millisecond
	maxReadyPollInterval = 250 * time.Millisecond
	logTailSize          = 4000
)

// Process controls the `proofjoin serve` process of one replica directory. It
// is safe for concurrent use.
type Process struct {
	// Directory is the replica's directory.
	Directory string
	options   StartOptions

	mutex     sync.Mutex
	command   *exec.Cmd // nil before the first Start
	startTime time.Time
	exited    chan struct{} // closed when command has been reaped
}

// NewProcess returns a Process that has not been started.
func NewProcess(replicaDirectory string, options StartOptions) *Process {
	exited := make(chan struct{})
	close(exited)
	return &Process{Directory: replicaDirectory, options: options, exited: exited}
}

// Start launches the process, for the first time or after it has exited. It
// does not wait until the replica is ready.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isClosed(p.exited) {
		return fmt.Errorf("replica in %s is already running", p.Directory)
	}
	executable := p.options.Executable
	if executable == "" {
		var err error
		if executable, err = os.Executable(); err != nil {
			return err
		}
	}
	logFile, err := os.OpenFile(filepath.Join(p.Directory, LogFileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	// The replica stops when its standard input closes, so it never outlives
	// this process, however that ends.
	command := exec.Command(executable, append([]string{"serve", "--dir", p.Directory, "--stop-on-stdin-close"}, p.options.Arguments...)...)
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	// In its own process group, the replica gets one signal from Stop and none from the terminal.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), p.options.Environment...)
	p.startTime = time.Now()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start replica in %s: %w", p.Directory, err)
	}
	exited := make(chan struct{})
	p.command, p.exited = command, exited
	go func() {
		_ = command.Wait() // The exit status stays in command.ProcessState.
		close(exited)
	}()
	return nil
}

// PID returns the id of the most recently started process, or 0.
func (p *Process) PID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command == nil {
		return 0
	}
	return p.command.Process.Pid
}

// Exited returns a channel that is closed once the current process has exited.
func (p *Process) Exited() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.exited
}

// IsRunning reports whether the process exists. A paused process does.
func (p *Process) IsRunning() bool { return !isClosed(p.Exited()) }

// Kill sends SIGKILL and waits until the process has exited.
func (p *Process) Kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.Exited()
}

// Stop sends SIGTERM and waits until the process has exited. It returns an
// error if the process had to be killed or if its exit status was not zero.
func (p *Process) Stop() error {
	if !p.IsRunning() {
		return nil
	}
	p.sendSignal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.Exited():
	case <-time.After(stopTimeout):
		p.Kill()
	}
	p.mutex.Lock()
	state := p.command.ProcessState
	p.mutex.Unlock()
	if !state.Success() {
		return fmt.Errorf("replica in %s stopped with %s; its log ends with:\n%s", p.Directory, state, p.ReadLogTail())
	}
	return nil
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal os.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command != nil {
		_ = p.command.Process.Signal(signal) // Fails only if the process has exited.
	}
}

// DataDirectory returns the directory that holds the replica's state and log.
func (p *Process) DataDirectory() string {
	return filepath.Join(p.Directory, config.DataDirectoryName)
}

// SetFaults replaces the replica's injected faults, which persist across
// restarts. They affect only a binary built with the tag "faultinjection".
func (p *Process) SetFaults(faults config.Faults) error {
	content, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(p.Directory, config.FaultsFileName), content, 0o644)
}

// AdminURL returns the base URL of the replica's admin endpoints. Those other than /ready,
// /v1/status and /metrics need OpenAdminPath.
func (p *Process) AdminURL() (string, error) { return getAdminURL(p.Directory) }

func getAdminURL(replicaDirectory string) (string, error) {
	replica, err := config.Load(replicaDirectory)
	if err != nil {
		return "", err
	}
	return "http://" + replica.AdminListen, nil
}

// FetchStatus returns what the replica reports about itself.
func (p *Process) FetchStatus(ctx context.Context) (status api.Status, err error) {
	url, err := p.AdminURL()
	if err != nil {
		return status, err
	}
	return FetchStatus(ctx, adminClient, url)
}

// WaitUntilReady returns once the replica serves a fresh certified root. It
// fails early, with the end of the log, if the process exits.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	url, err := p.AdminURL()
	if err != nil {
		return err
	}
	var lastErr error
	for delay := minReadyPollInterval; ; delay = min(delay*5/4, maxReadyPollInterval) {
		err := p.checkReady(ctx, url)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(delay):
		case <-p.Exited():
			return fmt.Errorf("replica in %s exited; its log ends with:\n%s", p.Directory, p.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("replica in %s is not ready: %w", p.Directory, lastErr)
		}
	}
}

// checkReady fails if an older process answers, which happens if the replica was already running.
func (p *Process) checkReady(ctx context.Context, adminURL string) error {
	body, err := openURL(ctx, adminClient, adminURL+api.ReadyPath)
	if err != nil {
		return err
	}
	body.Close()
	status, err := FetchStatus(ctx, adminClient, adminURL)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && status.StartTime.Before(p.startTime) {
		return fmt.Errorf("%s belongs to a process that has run since %s", adminURL, status.StartTime.Format(time.RFC3339))
	}
	return err
}

// ReadLogTail returns the end of the replica's log, for use in error messages.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(filepath.Join(p.Directory, LogFileName))
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-logTailSize):])
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
