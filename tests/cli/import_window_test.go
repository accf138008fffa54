package cli_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// waitForPosts waits for the last of listPosts(postCount).
func (s *shell) waitForPosts(postCount int) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, fmt.Sprintf("the cluster has %d posts", postCount), func() error {
		if actual := strings.Count(s.run("query $C --json", fmt.Sprintf(`{"collection": "posts", "where": [{"field": "id", "value": "p%06d"}]}`, postCount-1)), `"created_at"`); actual == 0 && postCount > 0 {
			return errors.New("the last is absent")
		}
		return nil
	})
}

// peekBody returns the body of request, and leaves it readable.
func peekBody(request *http.Request) []byte {
	body, _ := io.ReadAll(request.Body) // The replica refuses a truncated body.
	request.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

// isBatchRequest reports whether request writes documents, and not only the position of an import.
func isBatchRequest(request *http.Request) bool {
	var decoded api.WriteRequest
	if request.URL.Path != api.WritePath && request.URL.Path != api.SubmitPath || decoded.Decode(peekBody(request)) != nil {
		return false
	}
	signed, err := write.Parse(decoded.Writes[0])
	return err == nil && len(signed.Operations) > 1
}

func interruptCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	requireSuccess(t, command.Process.Signal(os.Interrupt))
	defer time.AfterFunc(clustertest.ReadyTimeout, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("the command ended with %v, expected status 1", err)
	}
}

func TestImportOfAStalledPipeWritesItsLinesAndEndsAtAnInterrupt(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	command, output := s.newCommand("import $A --checkpoint progress -"), &strings.Builder{}
	command.Stderr = output
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	_, err = io.WriteString(input, strings.Join(listPosts(3000, "text"), "")+`{"collection":`)
	requireSuccess(t, err)
	s.waitForPosts(3000)
	interruptCommand(t, command)
	requireContains(t, output.String(), "interrupt", "(lines 1-3000)")
}

// Concurrent batches would share an uplink of unknown rate, and could all time out.
func TestImportSendsNoSecondLargeBatchBeforeItsFirstReceipt(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	var hasForwardedWrite atomic.Bool
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if isBatchRequest(request) && !hasForwardedWrite.Load() {
			body := peekBody(request)
			if bytes.Contains(body, []byte("note-1")) {
				t.Error("the second batch was sent before the receipt of the first")
			}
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

// No single read blocks for long, and the last request never fills.
func TestImportOfASlowPipeWritesItsLines(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	command := s.newCommand("import $A --checkpoint progress -")
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	go func() {
		for _, err := io.WriteString(input, strings.Join(listPosts(1000, "text"), "")); err == nil; _, err = io.WriteString(input, "\n") {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	s.waitForPosts(1000)
	requireSuccess(t, input.Close())
	requireSuccess(t, command.Wait())
}

// SIGPIPE kills the import as it prints its report.
func TestImportKeepsItsPositionUntilItHasPrintedItsReport(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer writer.Close()
	requireSuccess(t, reader.Close())
	command := s.newCommand("import $A", s.writeFile("input", formatUser("a", "1")))
	command.Stdout = writer
	if command.Run() == nil {
		t.Fatal("the import succeeded, expected SIGPIPE")
	}
	s.run("update $A users id=a handle=edited")
	requireContains(t, s.run("import $A input"), "wrote no document")
	requireContains(t, s.run("export $C"), formatUser("a", "edited"))
	requireContains(t, s.run("import $A input"), "wrote 1 document")
}

// A hedge starts after half of the timeout of 10 s, and shares the uplink.
func TestFirstBatchOfAnImportPassesASlowUplinkBeforeItsHedge(t *testing.T) {
	t.Parallel()
	const maxRequestBytes = 5 * 250_000 / 8
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	var firstRequestBytes atomic.Int64
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if isBatchRequest(request) {
			firstRequestBytes.CompareAndSwap(0, request.ContentLength)
		}
		replica.ServeHTTP(writer, request)
	})
	s.run("import $A --endpoints", endpoint, s.writeFile("input", strings.Join(listPosts(1000, strings.Repeat("x", 270)), "")))
	if actual := firstRequestBytes.Load(); actual <= 0 || actual > maxRequestBytes {
		t.Errorf("the first write request has %d bytes, expected 1 to %d", actual, maxRequestBytes)
	}
}

// Each command reads the FIFO "ready" after it has installed its signal handler, and before it opens its input.
func TestInterruptEndsTheWaitForTheWriterOfAFIFO(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	key, err := os.ReadFile(s.cluster.AdminKeyPath())
	requireSuccess(t, err)
	for _, name := range []string{"ready", "input"} {
		requireSuccess(t, syscall.Mkfifo(filepath.Join(s.directory, name), 0o600))
	}
	for line, content := range map[string]string{
		"import $C --key ready input":                                           string(key),
		"cluster init --dir new --schema ready --import input":                  s.run("schema show $C"),
		"schema set --cluster input --key ready " + s.writeFile("schema", "{}"): string(key),
		"schema set $C --key input ready":                                       "{}",
	} {
		command, output := s.newCommand(line), &strings.Builder{}
		command.Stderr = output
		requireSuccess(t, command.Start())
		s.writeFile("ready", content)
		interruptCommand(t, command)
		requireContains(t, output.String(), "interrupt")
	}
}

func TestImportSaysThatItWaitsForADeletion(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	var hasWritten, hasNotice atomic.Bool
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if request.URL.Path == api.WritePath {
			hasWritten.Store(true)
		} else if request.URL.Path == api.QueryPath && hasWritten.Load() && !hasNotice.Load() {
			replica = http.NotFoundHandler()
		}
		replica.ServeHTTP(writer, request)
	})
	command := s.newCommand("import $A --endpoints", endpoint, s.writeFile("input", formatDeletedAccount("ann")))
	output, err := command.StderrPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	notice, err := bufio.NewReader(output).ReadString('\n')
	requireSuccess(t, err)
	requireContains(t, notice, "`proofjoin status` shows whether it is blocked")
	hasNotice.Store(true)
	requireSuccess(t, command.Wait())
}

func TestImportDoesNotHedgeLargeDocumentsWhileASlowUplinkWouldSendThem(t *testing.T) {
	t.Parallel()
	const textBytes = 95_000
	const uploadTime = 2 * textBytes * 8 * time.Second / 250_000
	s := startUsersShell(t)
	var requestCount atomic.Int32
	var lastReadTime atomic.Pointer[time.Time]
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		switch {
		case request.URL.Path == api.QueryPath && requestCount.Load() == 0:
			lastReadTime.Store(new(time.Now()))
		case isBatchRequest(request) && requestCount.Add(1) == 1:
			<-request.Context().Done()
			return
		case isBatchRequest(request) && time.Since(*lastReadTime.Load()) < uploadTime:
			t.Errorf("a hedge started %v after the read that precedes the batch, expected at least %v", time.Since(*lastReadTime.Load()), uploadTime)
		}
		replica.ServeHTTP(writer, request)
	})
	var input strings.Builder
	for index := range 2 {
		fmt.Fprintf(&input, `{"collection":"notes","id":"%d","text":%q,"tags":[]}`+"\n", index, strings.Repeat("x", textBytes))
	}
	requireContains(t, s.run("import $A --endpoints", endpoint, s.writeFile("input", input.String())), "wrote 2 documents")
}
