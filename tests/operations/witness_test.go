package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/witness"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// witnessRunner runs `proofjoin witness` with one state file and one evidence file.
type witnessRunner struct {
	f                       *fixture
	statePath, evidencePath string
	process                 *exec.Cmd
	// output and exitErr may be read once exited is closed.
	output  bytes.Buffer
	exitErr error
	exited  chan struct{}
}

func (f *fixture) newWitness() *witnessRunner {
	directory := f.t.TempDir()
	return &witnessRunner{f: f, statePath: filepath.Join(directory, "state.json"), evidencePath: filepath.Join(directory, "evidence.json")}
}

func (w *witnessRunner) getArguments(arguments ...string) []string {
	return append([]string{"witness", "--cluster", w.f.ManifestPath(), "--state", w.statePath, "--evidence", w.evidencePath}, arguments...)
}

func (w *witnessRunner) start(arguments ...string) {
	process := exec.CommandContext(w.f.t.Context(), clustertest.GetExecutable(w.f.t), w.getArguments(append(arguments, "--interval", "250ms")...)...)
	process.Stderr = &w.output
	requireNoError(w.f.t, process.Start())
	w.process, w.exited = process, make(chan struct{})
	go func() {
		w.exitErr = process.Wait()
		close(w.exited)
	}()
	exited := w.exited
	w.f.t.Cleanup(func() { <-exited })
}

// waitForProgress waits until the witness has passed a new write.
func (w *witnessRunner) waitForProgress() {
	w.f.t.Helper()
	w.f.mustWriteProfiles(1)
	clustertest.WaitUntil(w.f.t, "the witness passes the write", func() error {
		select {
		case <-w.exited:
			w.f.t.Fatalf("the witness ended with %v:\n%s", w.exitErr, &w.output)
		default:
		}
		state, err := witness.ReadFile(w.statePath)
		if err != nil {
			return err
		}
		highest, err := trust.DecodeCertificate(state.Certificates[len(state.Certificates)-1])
		if err == nil && highest.Header.Height < w.f.session.Height() {
			err = fmt.Errorf("its height is %d, expected at least %d", highest.Header.Height, w.f.session.Height())
		}
		return err
	})
}

// stop returns the output of all runs so far.
func (w *witnessRunner) stop() string {
	w.f.t.Helper()
	requireNoError(w.f.t, w.process.Process.Signal(syscall.SIGTERM))
	if <-w.exited; w.exitErr != nil {
		w.f.t.Fatalf("the witness ended with %v:\n%s", w.exitErr, &w.output)
	}
	return w.output.String()
}

func (w *witnessRunner) waitForFork() {
	w.f.t.Helper()
	select {
	case <-w.exited:
	case <-time.After(clustertest.ReadyTimeout):
		w.f.t.Fatalf("the witness has found no fork:\n%s", w.stop())
	}
	requireContains(w.f.t, fmt.Sprint(w.exitErr, &w.output), "exit status 1", "conflicting certificates", w.evidencePath)
}

// requireEvidence checks the file while no replica runs, and returns its number of headers.
func (w *witnessRunner) requireEvidence() (headerCount int) {
	t := w.f.t
	t.Helper()
	arguments := []string{"verify-conflict", "--cluster", w.f.ManifestPath(), w.evidencePath}
	requireContains(t, mustRunCommand(t, arguments...), "have certified two histories")
	requireCommandError(t, "already exists", w.getArguments()...)
	evidence, err := witness.ReadFile(w.evidencePath)
	requireNoError(t, err)
	evidence.Certificates[0] = evidence.Certificates[1]
	requireNoError(t, witness.WriteFile(w.evidencePath, evidence))
	requireCommandError(t, "do not conflict", arguments...)
	return len(evidence.Headers)
}

// fetchCertificate returns the certificate and the height of a command's result.
func (f *fixture) fetchCertificate(arguments ...string) (string, uint64) {
	var result struct {
		Certificate string
		Height      uint64
	}
	output := mustRunCommand(f.t, slices.Concat([]string{"query", `{"collection": "profiles", "limit": 1}`, "--cluster", f.ManifestPath()}, arguments)...)
	requireNoError(f.t, json.Unmarshal([]byte(output), &result))
	return result.Certificate, result.Height
}

func TestWitnessAccusesNoHonestCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2, NonVoting: 1})
	w := f.newWitness()
	w.start()
	w.waitForProgress()
	firstCertificate, _ := f.fetchCertificate()
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Replicas[1].Directory, backupPath)

	// Replica 1 runs throughout, and so has every header.
	mustRunCommand(t, f.getMemberArguments("replace", "0", "3")...)
	w.waitForProgress()
	f.Replicas[2].Kill()
	f.removeData(2)
	requireNoError(t, w.process.Process.Kill())
	<-w.exited
	f.startReplicas(2)
	w.start()
	w.waitForProgress()
	if output := w.stop(); strings.Contains(output, "not linked") {
		t.Errorf("the witness printed %q, expected no gap", output)
	}
	members := strings.Join([]string{f.getEndpoint(1), f.getEndpoint(2), f.getEndpoint(3)}, ",")
	clustertest.WaitUntil(t, "a certificate of epoch 0 is linked", func() error {
		output, err := runCommand(t, w.getArguments("--once", "--endpoints", members, firstCertificate)...)
		if err != nil || !strings.Contains(output, "belong to one history") {
			return fmt.Errorf("the witness ended with %w: %s", err, output)
		}
		return nil
	})

	w.start()
	f.Kill()
	f.startReplicas(1, 2, 3)
	w.waitForProgress()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	f.startReplicas(1, 2, 3)
	w.waitForProgress()
	w.stop()
	requireCommandError(t, "pairs of certificates are not linked", w.getArguments("--once", "--endpoints", members, firstCertificate)...)
	if _, err := os.Stat(w.evidencePath); err == nil {
		t.Error("the witness has written evidence, expected none")
	}
}

func TestWitnessFollowsAClusterWhoseMembersWereAllReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2, Quorum: 2})
	firstManifest, err := os.ReadFile(f.ManifestPath())
	requireNoError(t, err)
	firstManifestPath := filepath.Join(t.TempDir(), "cluster.json")
	requireNoError(t, os.WriteFile(firstManifestPath, firstManifest, 0o600))
	w := f.newWitness()
	w.start("--cluster", firstManifestPath)
	for replaced := range 2 {
		added := f.addMember()
		requireNoError(t, f.Replicas[added].Start())
		f.waitForStatus(added, "serves", func(status api.Status) bool { return status.State == api.Serving })
		mustRunCommand(t, f.getMemberArguments("replace", fmt.Sprint(replaced), fmt.Sprint(added))...)
		f.waitUntilKeyIsErased(replaced)
		f.Replicas[replaced].Kill()
		w.waitForProgress()
	}
	w.stop()
	w.start("--cluster", firstManifestPath)
	w.waitForProgress()
	w.stop()
}

// The sides are restored, so timestamps prove nothing, and only the headers between their heights do.
func TestWitnessFindsTwoCopiesAtDifferentHeights(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{BlockInterval: config.Duration(40 * time.Millisecond)}})
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
	f.Kill()
	f.removeData(0)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)

	// The copy keeps only its own settings and ports.
	duplicate := clustertest.Init(t, cluster.InitOptions{Replicas: 1}).Replicas[0]
	settingsPath := filepath.Join(duplicate.Directory, config.FileName)
	settings, err := os.ReadFile(settingsPath)
	requireNoError(t, err)
	requireNoError(t, os.RemoveAll(duplicate.Directory))
	requireNoError(t, os.CopyFS(duplicate.Directory, os.DirFS(f.Replicas[0].Directory)))
	requireNoError(t, os.WriteFile(settingsPath, settings, 0o600))
	f.Replicas = append(f.Replicas, duplicate)
	f.startReplicas(0, 1)
	// Two copies can give their first block the same timestamp, so a write makes them differ.
	mustRunCommand(t, "put", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "--endpoints", f.getEndpoint(1), "posts", "id=p1", "owner=admin", "topic=go", "text=a")
	copyCertificate, _ := f.fetchCertificate("--endpoints", f.getEndpoint(1))
	stopLoad := f.startLoad()
	f.waitForStatus(0, "is far ahead", func(status api.Status) bool {
		other, err := duplicate.FetchStatus(t.Context())
		return err == nil && status.CertifiedHeight > other.CertifiedHeight+30
	})
	stopLoad()

	following, given := f.newWitness(), f.newWitness()
	following.start("--endpoints", f.getEndpoint(0)+","+f.getEndpoint(1))
	following.waitForFork()
	duplicate.Kill()
	given.start("--once", copyCertificate)
	given.waitForFork()
	f.Kill()
	for _, w := range []*witnessRunner{following, given} {
		if headerCount := w.requireEvidence(); headerCount == 0 {
			t.Error("the evidence has no header, expected those between its certificates")
		}
	}
}

func TestRestartedWitnessFindsARollbackOfAllVoters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
	f.Kill()
	copyDirectory := t.TempDir()
	for index, process := range f.Replicas {
		requireNoError(t, os.CopyFS(cluster.ReplicaDirectory(copyDirectory, index), os.DirFS(process.DataDirectory())))
	}
	f.startReplicas(0, 1, 2)
	w := f.newWitness()
	absolutePath, err := filepath.Abs("evidence.json")
	requireNoError(t, err)
	requireCommandError(t, "other than --state", "witness", "--cluster", f.ManifestPath(), "--once", "--state", absolutePath)
	w.start()
	w.waitForProgress()
	w.stop()
	f.Kill()
	f.removeData(0, 1, 2)
	for index, process := range f.Replicas {
		requireNoError(t, os.CopyFS(process.DataDirectory(), os.DirFS(cluster.ReplicaDirectory(copyDirectory, index))))
	}
	f.startReplicas(0, 1, 2)
	w.start()
	w.waitForFork()
	f.Kill()
	w.requireEvidence()
}

func TestHeadersRequestIsBounded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	_, height := f.fetchCertificate()
	for request, expected := range map[api.HeadersRequest]int{
		{Height: height, Count: 1}:                       http.StatusOK,
		{Height: height, Count: 0}:                       http.StatusBadRequest,
		{Height: height, Count: int(height) + 1}:         http.StatusBadRequest,
		{Height: 1 << 40, Count: api.MaxHeaderCount + 1}: http.StatusBadRequest,
		{Height: 1<<64 - 1, Count: api.MaxHeaderCount}:   http.StatusServiceUnavailable,
	} {
		if response := sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.HeadersPath, bytes.NewReader(request.Append(nil))); response.statusCode != expected {
			t.Errorf("%+v: the status is %d with %q, expected %d", request, response.statusCode, response.body, expected)
		}
	}
}
