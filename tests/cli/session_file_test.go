package cli_test

import (
	"bufio"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

type savedSession struct {
	Height float64
	Writes []any `json:"unresolved_writes"`
}

func (s *shell) readSession() (saved savedSession) {
	s.t.Helper()
	data, err := os.ReadFile(filepath.Join(s.directory, "session.json"))
	requireSuccess(s.t, err)
	requireSuccess(s.t, json.Unmarshal(data, &saved))
	return saved
}

func TestCommandThatEndsLaterKeepsTheHeightOfASharedSession(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	watch := s.newCommand("feed $C --topic sailing --json --watch --session session.json")
	output, err := watch.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, watch.Start())
	var first savedSession
	requireSuccess(t, json.NewDecoder(bufio.NewReader(output)).Decode(&first))
	if saved := s.readSession(); saved.Height < first.Height {
		t.Errorf("the file has height %v while the watch runs, expected at least the printed %v", saved.Height, first.Height)
	}
	receipt := s.runJSON("put $A posts id=p1 owner=admin topic=go text=hello --json --session session.json")
	requireSuccess(t, watch.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, watch.Wait())
	if saved := s.readSession(); saved.Height < receipt["height"].(float64) || len(saved.Writes) > 0 {
		t.Errorf("the file has %+v, expected at least the receipt's height %v and no write", saved, receipt["height"])
	}
}

func TestKilledWriteStaysInItsSession(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	described, err := manifest.Load(s.cluster.ManifestPath())
	requireSuccess(t, err)
	target, err := url.Parse(described.Endpoints[0])
	requireSuccess(t, err)
	proxy, received := httputil.NewSingleHostReverseProxy(target), make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != api.WritePath {
			proxy.ServeHTTP(writer, request)
			return
		}
		select {
		case received <- struct{}{}:
		default:
		}
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer server.Close()
	put := s.newCommand("put $A posts id=p1 owner=admin topic=go text=hello --session session.json --timeout 1m --endpoints", server.URL)
	requireSuccess(t, put.Start())
	ended := make(chan error, 1)
	go func() { ended <- put.Wait() }()
	select {
	case <-received:
	case err := <-ended:
		t.Fatalf("put ended with %v before it sent its write", err)
	}
	requireSuccess(t, put.Process.Kill())
	if <-ended == nil {
		t.Fatal("put succeeded, expected it to be killed")
	}
	s.run("feed $C --topic go --session session.json")
	if saved := s.readSession(); len(saved.Writes) != 1 {
		t.Errorf("the file has %d unresolved writes, expected 1", len(saved.Writes))
	}
}

func TestCommandTimesOutOnTheLockOfASuspendedCommand(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lock, err := os.Create(filepath.Join(s.directory, "session.json.lock"))
	requireSuccess(t, err)
	defer lock.Close()
	requireSuccess(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	// A command that ignores its timeout gets the lock, and then fails the test.
	defer time.AfterFunc(time.Minute, func() { _ = lock.Close() }).Stop()
	output, err := s.newCommand("feed $C --topic go --session session.json --timeout 200ms").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "another command holds session.json.lock") {
		t.Errorf("feed ended with %v and printed %q, expected an error that names the lock", err, output)
	}
}
