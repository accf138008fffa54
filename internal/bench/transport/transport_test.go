package transport_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/transport"
)

// startEchoServer returns a server that answers with the client's address, a space and the request's body.
func startEchoServer(t *testing.T, start func(http.Handler) *httptest.Server) (*httptest.Server, *transport.Transport) {
	server := start(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A short body fails the comparison.
		_, _ = io.WriteString(writer, request.RemoteAddr+" "+string(body))
	}))
	t.Cleanup(server.Close)
	client := &transport.Transport{TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig}
	t.Cleanup(client.CloseIdleConnections)
	return server, client
}

func sendRequest(ctx context.Context, client *transport.Transport, url, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	return client.RoundTrip(request)
}

// requireEcho returns the address from which the server received the request.
func requireEcho(t *testing.T, client *transport.Transport, url, body string) string {
	t.Helper()
	response, err := sendRequest(t.Context(), client, url, body)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	address, echoed, _ := strings.Cut(string(text), " ")
	if err != nil || echoed != body {
		t.Fatalf("the echo is %.20q with error %v, expected %.20q", echoed, err, body)
	}
	return address
}

func TestConnectionIsReusedOnlyAfterACompleteResponse(t *testing.T) {
	for _, start := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server, client := startEchoServer(t, start)
		first := requireEcho(t, client, server.URL, strings.Repeat("x", 1<<20))
		if second := requireEcho(t, client, server.URL, "second"); second != first {
			t.Errorf("the requests came from %s and %s, expected one connection", first, second)
		}
		response, err := sendRequest(t.Context(), client, server.URL, "unread")
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close() // It never returns an error.
		if third := requireEcho(t, client, server.URL, "third"); third == first {
			t.Error("a connection with an unread response was reused")
		}
		server.CloseClientConnections()
		requireEcho(t, client, server.URL, "after the server closed the idle connection")
	}
}

func TestCancellationEndsAWaitingRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	}))
	defer server.Close()
	response, err := sendRequest(ctx, new(transport.Transport), server.URL, "")
	if err == nil {
		defer response.Body.Close()
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}
