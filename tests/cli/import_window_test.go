package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func (s *shell) waitForCheckpoint(lineCount int) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, fmt.Sprintf("the checkpoint has %d lines", lineCount), func() error {
		if progress, _ := os.ReadFile(filepath.Join(s.directory, "progress")); !strings.Contains(string(progress), fmt.Sprintf(`"line_count":%d,`, lineCount)) {
			return fmt.Errorf("the checkpoint is %.100q", progress)
		}
		return nil
	})
}

func TestImportOfAStalledPipeRecordsItsReceiptsAndEndsAtAnInterrupt(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	command, output := s.newCommand("import $A --checkpoint progress -"), &strings.Builder{}
	command.Stderr = output
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	_, err = io.WriteString(input, strings.Join(listPosts(3000, "text"), "")+`{"collection":`)
	requireSuccess(t, err)
	s.waitForCheckpoint(3000)
	requireSuccess(t, command.Process.Signal(os.Interrupt))
	defer time.AfterFunc(clustertest.ReadyTimeout, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("the import ended with %v, expected status 1", err)
	}
	requireContains(t, output.String(), "interrupt", "(lines 1-3000)")
}

// Concurrent batches would share an uplink of unknown rate, and could all time out.
func TestImportSendsNoSecondLargeBatchBeforeItsFirstReceipt(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	var hasForwardedWrite atomic.Bool
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if request.URL.Path == api.WritePath && !hasForwardedWrite.Load() {
			body, _ := io.ReadAll(request.Body) // The replica refuses a truncated body.
			if bytes.Contains(body, []byte("note-3")) {
				t.Error("the second batch was sent before the receipt of the first")
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			time.Sleep(500 * time.Millisecond)
			hasForwardedWrite.Store(true)
		}
		replica.ServeHTTP(writer, request)
	})
	var input strings.Builder
	for index := range 12 {
		fmt.Fprintf(&input, `{"collection":"notes","id":"note-%d","text":%q,"tags":[]}`+"\n", index, strings.Repeat("x", 100_000))
	}
	requireContains(t, s.run("import $A --endpoints", endpoint, s.writeFile("input", input.String())), "wrote 12 documents")
}
