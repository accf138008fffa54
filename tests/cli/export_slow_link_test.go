package cli_test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The link carries 300 KB within the timeout.
func TestExportFinishesOverASlowLink(t *testing.T) {
	t.Parallel()
	const noteCount, maxResponseBytes = 30, 300_000
	s := startUsersShell(t)
	var lines strings.Builder
	for number := range noteCount {
		fmt.Fprintf(&lines, `{"collection":"notes","id":"%d","text":"%s","tags":[]}`+"\n", number, strings.Repeat(rand.Text(), 1000))
	}
	s.run("import $A", s.writeFile("input", lines.String()))
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		response := httptest.NewRecorder()
		if replica.ServeHTTP(response, request); response.Body.Len() > maxResponseBytes {
			<-request.Context().Done()
			return
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	})
	if count := strings.Count(s.run("export $C --timeout 3s --endpoints", endpoint), `"notes"`); count != noteCount {
		t.Errorf("the export has %d notes, expected %d", count, noteCount)
	}
}
