package operations

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// startClusterUp runs `cluster up`, and returns once it has printed "ready".
func startClusterUp(t *testing.T, directory string) *exec.Cmd {
	t.Helper()
	up := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", "up", "--dir", directory)
	output, err := up.StdoutPipe()
	requireNoError(t, errors.Join(err, up.Start()))
	defer time.AfterFunc(clustertest.ReadyTimeout, func() { output.Close() }).Stop()
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "ready\n" {
		t.Fatalf("cluster up printed %q (%v), expected the line \"ready\"", line, err)
	}
	return up
}

func TestClusterUpServesAnImportAndStopsOnSIGTERM(t *testing.T) {
	t.Parallel()
	directory, importPath := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "import.jsonl")
	const post = `{"collection":"posts","id":"p1","owner":"ann","topic":"go","created_at":"2024-01-02T03:04:05Z","text":"imported text"}` + "\n"
	requireNoError(t, os.WriteFile(importPath, []byte(post+`{"collection":"posts"}`), 0o600))
	initArguments := []string{"cluster", "init", "--dir", directory, "--replicas", "4", "--memory", "256MiB", "--import", importPath}
	requireCommandError(t, "line 2", initArguments...)
	requireNoError(t, os.WriteFile(importPath, []byte(post), 0o600))
	requireContains(t, mustRunCommand(t, initArguments...), "A quorum is 3 voters")
	requireCommandError(t, "is not empty", initArguments...)
	for _, path := range []string{cluster.AdminKeyPath(directory), filepath.Join(cluster.ReplicaDirectory(directory, 3), membership.KeyFileName)} {
		if information, err := os.Stat(path); err != nil || information.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v %v, expected mode 0600", path, information, err)
		}
	}

	up := startClusterUp(t, directory)
	manifestPath := cluster.ManifestPath(directory)
	requireContains(t, mustRunCommand(t, "feed", "--cluster", manifestPath, "--topic", "go"), "imported text")
	var report struct{ Replicas []api.Status }
	requireNoError(t, json.Unmarshal([]byte(mustRunCommand(t, "status", "--cluster", manifestPath, "--json")), &report))
	if len(report.Replicas) != 4 || report.Replicas[3].State != api.Serving || report.Replicas[3].Documents["posts"] != 1 {
		t.Errorf("status is %+v, expected four serving replicas with one post", report)
	}
	requireCommandError(t, "address already in use", "cluster", "up", "--dir", directory)

	requireNoError(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
	requireCommandError(t, "no replica answered", "status", "--cluster", manifestPath)
	requireContains(t, mustRunCommand(t, "check", "--dir", directory), "replica-1", "replica-3")
}

func TestClusterInitRefusesBadArguments(t *testing.T) {
	t.Parallel()
	for expectedText, arguments := range map[string][]string{
		"quorum":                  {"--replicas", "5"},
		"number of replicas is 0": {"--replicas", "0"},
		"without a port":          {"--hosts", "a.example:7400"},
		"3 hosts are given for 2": {"--replicas", "2", "--hosts", "a.example,b.example,c.example"},
		"expected 1 to 65535":     {"--base-port", "65530"},
		"expected at least 128":   {"--memory", "1MiB"},
		"no such file":            {"--schema", "absent.json"},
	} {
		requireCommandError(t, expectedText, append([]string{"cluster", "init", "--dir", t.TempDir()}, arguments...)...)
	}
	requireCommandError(t, "not a replica directory", "serve", "--dir", t.TempDir())
	requireCommandError(t, "not a cluster directory", "cluster", "up", "--dir", t.TempDir())
}

func TestClientTLS(t *testing.T) {
	t.Parallel()
	// The certificate of httptest is valid for the loopback address.
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	keyDER, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TLSCertificateFile: "tls.crt", TLSKeyFile: "tls.key"}})
	directory := created.Replicas[0].Directory
	requireCommandError(t, "tls_certificate_file", "serve", "--dir", directory)
	requireNoError(t, errors.Join(
		os.WriteFile(filepath.Join(directory, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), 0o600),
		os.WriteFile(filepath.Join(directory, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
	))
	clustertest.StartAll(t, created)
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	f := newFixture(t, created, proofjoin.Options{TLSConfig: &tls.Config{RootCAs: roots}})
	requireContains(t, f.loadManifest().Endpoints[0], "https://")
	f.mustWriteProfiles(1000)
	caPath := filepath.Join(directory, "tls.crt")
	requireCommandError(t, "no replica answered", "status", "--cluster", f.ManifestPath())
	requireContains(t, mustRunCommand(t, "status", "--cluster", f.ManifestPath(), "--ca-file", caPath), "serving")
	requireContains(t, mustRunCommand(t, "export", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "--ca-file", caPath), "profiles")
	requireContains(t, mustRunCommand(t, "member", "add", "--dir", t.TempDir(), "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "--ca-file", caPath), "Added replica 1")
}

func TestMemberAddRefusesARosterWithOtherVoters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	trusted, path := f.loadManifest(), filepath.Join(t.TempDir(), "cluster.json")
	trusted.Voters = certificatetest.NewVoters(t, 0, 1).Set.Signers()
	requireNoError(t, trusted.Save(path))
	requireCommandError(t, "differ from those of cluster.json", "member", "add", "--dir", t.TempDir(), "--cluster", path, "--key", f.AdminKeyPath())
}

func TestDrainingReplicaAnswersWhileItIsNotReady(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{DrainDelay: config.Duration(4 * time.Second)}})
	stopped := make(chan error, 1)
	go func() { stopped <- f.Stop() }()
	f.waitForStatus(0, "is draining", func(status api.Status) bool { return status.State == api.Draining })
	if ready := sendRequest(t, http.MethodGet, f.getEndpoint(0)+api.ReadyPath, nil); ready.statusCode != http.StatusServiceUnavailable {
		t.Errorf("readiness has status %d, expected 503", ready.statusCode)
	}
	f.mustWriteProfiles(1)
	requireNoError(t, <-stopped)
}

func TestUnknownFormatVersionsAreRefused(t *testing.T) {
	t.Parallel()
	directory := clustertest.Init(t, cluster.InitOptions{Replicas: 1}).Replicas[0].Directory
	for name, versions := range map[string][]int{config.FileName: {2}, membership.RosterFileName: {2, membership.RosterVersion + 1}, membership.KeyFileName: {2}} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for _, version := range versions {
			requireNoError(t, os.WriteFile(path, regexp.MustCompile(`"version": \d+`).ReplaceAll(content, fmt.Appendf(nil, `"version": %d`, version)), 0o600))
			requireCommandError(t, fmt.Sprintf("%s: format version is %d", name, version), "serve", "--dir", directory)
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}

	statePath := checkpoint.GetPaths(directory).State
	store, err := store.Open(statePath, store.Options{})
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.Checkpoint(store.Latest(), []byte{checkpoint.Version + 1}), store.Close()))
	requireCommandError(t, "unknown checkpoint format version 2", "serve", "--dir", directory)
	if _, err := os.Stat(statePath); err != nil {
		t.Errorf("the refused state was not left in place: %v", err)
	}
}
