package operations

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// openPipe returns a pipe that is closed when the test ends.
func openPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	return reader, writer
}

func openClosedPipe(t *testing.T) *os.File {
	reader, writer := openPipe(t)
	requireNoError(t, reader.Close())
	return writer
}

func openFullPipe(t *testing.T) *os.File {
	_, writer := openPipe(t)
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	requireNoError(t, err)
	return writer
}

func openFullDisk(t *testing.T) *os.File {
	file, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

// startCommand returns a function that waits for the exit status, which is -1 after a signal or a timeout.
func startCommand(t *testing.T, command *exec.Cmd) (waitForExit func() int) {
	requireNoError(t, command.Start())
	return func() int {
		defer time.AfterFunc(clustertest.ReadyTimeout, func() { _ = command.Process.Kill() }).Stop()
		_ = command.Wait() // ProcessState has the outcome.
		return command.ProcessState.ExitCode()
	}
}

func waitUntilReady(t *testing.T, process *cluster.Process) {
	clustertest.WaitUntil(t, "the replica is ready", func() error {
		status, err := process.FetchStatus(t.Context())
		if err == nil && status.State != api.Serving {
			err = fmt.Errorf("its state is %s", status.State)
		}
		return err
	})
}

func TestReplicaServesWhateverHappensToItsLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		openLog    func(*testing.T) *os.File
		dropsLines bool
	}{"closed pipe": {openClosedPipe, true}, "full pipe": {openFullPipe, false}, "full disk": {openFullDisk, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			created := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
			newServeCommand := func() *exec.Cmd {
				command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "serve", "--dir", created.Replicas[0].Directory)
				command.Stderr = test.openLog(t)
				return command
			}
			serve := newServeCommand()
			waitForExit := startCommand(t, serve)
			waitUntilReady(t, created.Replicas[0])
			requireNoError(t, serve.Process.Signal(syscall.SIGHUP))
			newFixture(t, created, proofjoin.Options{}).mustWriteProfiles(1)
			metrics := sendRequest(t, http.MethodGet, "http://"+loadConfig(t, created.Replicas[0]).AdminListen+"/metrics", nil).body
			if hasDropped := regexp.MustCompile(`\nproofjoin_log_dropped_lines_total [1-9]`).Match(metrics); hasDropped != test.dropsLines {
				t.Errorf("the metric reports dropped lines: %t, expected %t", hasDropped, test.dropsLines)
			}
			if status := startCommand(t, newServeCommand())(); status != 1 {
				t.Errorf("a second process on the same ports has exit status %d, expected 1", status)
			}
			requireNoError(t, serve.Process.Signal(syscall.SIGTERM))
			if status := waitForExit(); status != 0 {
				t.Errorf("the exit status after SIGTERM is %d, expected 0", status)
			}
		})
	}
}

func openFullSocket(t *testing.T) *os.File {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	writer := os.NewFile(uintptr(descriptors[0]), "socket")
	t.Cleanup(func() { writer.Close(); unix.Close(descriptors[1]) })
	for err == nil {
		err = unix.Sendto(descriptors[0], make([]byte, 4096), unix.MSG_DONTWAIT, nil)
	}
	return writer
}

// The runtime treats SIGABRT as it does a panic: it prints a trace, and exits with status 2.
func TestCrashEndsTheReplicaThoughItsLogIsFull(t *testing.T) {
	t.Parallel()
	for name, openLog := range map[string]func(*testing.T) *os.File{"pipe": openFullPipe, "socket": openFullSocket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			process := clustertest.Init(t, cluster.InitOptions{Replicas: 1}).Replicas[0]
			serve := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "serve", "--dir", process.Directory)
			serve.Stderr = openLog(t)
			waitForExit := startCommand(t, serve)
			waitUntilReady(t, process)
			requireNoError(t, serve.Process.Signal(syscall.SIGABRT))
			if status := waitForExit(); status != 2 {
				t.Errorf("the exit status is %d, expected 2", status)
			}
		})
	}
}

func TestTraceOfACrashReachesTheReaderOfThePipe(t *testing.T) {
	t.Parallel()
	process := clustertest.Init(t, cluster.InitOptions{Replicas: 1}).Replicas[0]
	serve, log := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "serve", "--dir", process.Directory), &strings.Builder{}
	serve.Stderr = log
	waitForExit := startCommand(t, serve)
	waitUntilReady(t, process)
	requireNoError(t, serve.Process.Signal(syscall.SIGABRT))
	waitForExit()
	requireContains(t, log.String(), "level=INFO", "SIGABRT: abort", "goroutine ")
}

func TestClusterUpOutlivesTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	up := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", "up", "--dir", created.Directory)
	up.Stdout, up.Stderr = openClosedPipe(t), openFullPipe(t)
	waitForExit := startCommand(t, up)
	waitUntilReady(t, created.Replicas[0])
	newFixture(t, created, proofjoin.Options{}).mustWriteProfiles(1)
	requireNoError(t, up.Process.Signal(syscall.SIGTERM))
	if status := waitForExit(); status != 0 {
		t.Errorf("the exit status after SIGTERM is %d, expected 0", status)
	}
}

func TestClusterUpStopsItsReplicasWhenItsTerminalCloses(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	requireNoError(t, err)
	defer controller.Close()
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	requireNoError(t, errors.Join(err, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0)))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	requireNoError(t, err)
	defer terminal.Close()
	up := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", "up", "--dir", created.Directory)
	up.Stdin, up.Stdout, up.Stderr = terminal, terminal, terminal
	up.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	waitForExit := startCommand(t, up)
	waitUntilReady(t, created.Replicas[0])
	requireNoError(t, controller.Close())
	if status := waitForExit(); status != 0 {
		t.Errorf("the exit status is %d, expected 0", status)
	}
	requireContains(t, created.Replicas[0].ReadLogTail(), "msg=stopped")
}

// createTLSFiles returns the PEM files of a self-signed certificate for name.
func createTLSFiles(t *testing.T, name string, expiry time.Time) (certificate, key []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: expiry}
	certificate, err = x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestSIGHUPReloadsTheTLSCertificate(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TLSCertificateFile: "tls.crt", TLSKeyFile: "tls.key"}})
	process := created.Replicas[0]
	saveFiles := func(certificate, key []byte) {
		requireNoError(t, errors.Join(os.WriteFile(filepath.Join(process.Directory, "tls.crt"), certificate, 0o600), os.WriteFile(filepath.Join(process.Directory, "tls.key"), key, 0o600)))
	}
	connect := func(name string, certificate []byte) *tls.Conn {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(certificate)
		connection, err := tls.Dial("tcp", loadConfig(t, process).ClientListen, &tls.Config{RootCAs: roots, ServerName: name})
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	requireAnswer := func(connection *tls.Conn) {
		_, err := io.WriteString(connection, "GET /v1/status HTTP/1.1\r\nHost: test\r\n\r\n")
		requireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
	}
	first, firstKey := createTLSFiles(t, "first", time.Now().Add(time.Hour))
	second, secondKey := createTLSFiles(t, "second", time.Now().Add(time.Hour))
	expired, expiredKey := createTLSFiles(t, "expired", time.Now().Add(-time.Hour))
	saveFiles(first, firstKey)
	up := startClusterUp(t, created.Directory)
	reload := func(certificate, key []byte, expectedText string) {
		saveFiles(certificate, key)
		requireNoError(t, up.Process.Signal(syscall.SIGHUP))
		clustertest.WaitUntil(t, "the reload is logged", func() error {
			if tail := process.ReadLogTail(); !strings.Contains(tail, expectedText) {
				return fmt.Errorf("the log lacks %q: %s", expectedText, tail)
			}
			return nil
		})
	}
	reload(second, firstKey, "does not match")
	reload(second[:len(second)/2], secondKey, "failed to find any PEM data")
	reload(expired, expiredKey, "is valid from")
	earlier := connect("first", first)
	requireAnswer(earlier)
	reload(second, secondKey, "reloaded the TLS certificate")
	requireAnswer(connect("second", second))
	requireAnswer(earlier)
	requireNoError(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
}
