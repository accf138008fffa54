package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func formatAccount(owner string, writeLimit int) string {
	return fmt.Sprintf(`{"collection":"$accounts","owner":%q,"keys":["d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"],"write_limit":%d}`+"\n", owner, writeLimit)
}

func TestImportMakesNoRequestForEachDeletedAccount(t *testing.T) {
	t.Parallel()
	const deletionCount = 100
	s := startUsersShell(t)
	var requestCount atomic.Int32
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		requestCount.Add(1)
		replica.ServeHTTP(writer, request)
	})
	var input strings.Builder
	for index := range deletionCount {
		input.WriteString(formatAccount(fmt.Sprint("active", index), 1) + formatDeletedAccount(fmt.Sprint("deleted", index)))
	}
	s.run("import $A --endpoints", endpoint, s.writeFile("input", input.String()))
	if count := requestCount.Load(); count >= deletionCount {
		t.Errorf("the import made %d requests, expected fewer than %d", count, deletionCount)
	}
	if count := strings.Count(s.run(exportNewest), `"deletion":"done"`); count != deletionCount {
		t.Errorf("%d deletions are done, expected %d", count, deletionCount)
	}
}

func TestImportResumesAfterItDeletesAnAccountThatItCreated(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.writeFile("input", formatAccount("ann", 1)+formatDeletedAccount("ann")+formatAccount("bob", 7))
	s.killImportBeforeReceipt(`"deletion"`)
	s.run("import $A input")
	requireContains(t, s.run(exportNewest), `"deletion":"done"`, `"write_limit":7`)
}

func TestImportResumesTheWaitForADeletionWithoutRepeatingItsBatch(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	var hasWritten atomic.Bool
	waiting := make(chan struct{})
	signalWait := sync.OnceFunc(func() { close(waiting) })
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if request.URL.Path == api.WritePath {
			hasWritten.Store(true)
		} else if request.URL.Path == api.QueryPath && hasWritten.Load() {
			_, _ = io.Copy(io.Discard, request.Body) // The server detects a closed connection only after the body.
			signalWait()
			<-request.Context().Done()
			return
		}
		replica.ServeHTTP(writer, request)
	})
	s.run("import $A", s.writeFile("setup", formatUsers("ann=1")))
	s.writeFile("input", formatDeletedAccount("ann")+formatAccount("bob", 1)+formatUsers("bob=1"))
	killImport := runUntil(t, s.newCommand("import $A input --endpoints", endpoint), waiting)
	killImport()
	s.run("import $A", s.writeFile("edit", formatAccount("bob", 7)))
	requireContains(t, s.run("import $A input"), "(lines 3-3)")
	requireContains(t, s.run(exportNewest), `"write_limit":7`, formatUsers("bob=1"))
}
