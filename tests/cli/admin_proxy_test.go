package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestAdminRequestsBypassTheProxyOfTheEnvironment(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	directory := s.cluster.Replicas[0].Directory
	replica, err := config.Load(directory)
	requireSuccess(t, err)
	text, err := os.ReadFile(filepath.Join(directory, config.FileName))
	requireSuccess(t, err)
	// Only the commands read this address. Go uses no proxy for one that names the loopback interface.
	edited := strings.Replace(string(text), replica.AdminListen, replica.AdminListen[strings.LastIndex(replica.AdminListen, ":"):], 1)
	requireSuccess(t, os.WriteFile(filepath.Join(directory, config.FileName), []byte(edited), 0o600))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("the proxy received a request for %s, expected none", request.URL)
		http.NotFound(writer, request)
	}))
	defer proxy.Close()
	for _, line := range []string{"backup backup --dir", "archive snapshot archive --dir", "archive blocks archive --dir"} {
		command := s.newCommand(line, directory)
		command.Env = append(command.Env, "HTTP_PROXY="+proxy.URL, "NO_PROXY=localhost")
		if _, stderr, err := runCommand(command); err != nil {
			t.Errorf("%s: %v\n%s", line, err, stderr)
		}
	}
}
