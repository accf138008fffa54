package failover_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
)

// The first request's response begins only after its hedge has arrived, and never ends. The hedge's ends once the first one's connection is closed.
func TestCanceledHTTP2DownloadClosesItsConnection(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	hedged := make(chan struct{})
	closed, onClose := context.WithCancel(t.Context())
	defer onClose()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		switch requestCount.Add(1) {
		case 1:
			<-hedged
			_ = controller.Flush()
		case 2:
			_, _ = io.WriteString(writer, "valid")
			_ = controller.Flush()
			close(hedged)
		}
		select {
		case <-closed.Done():
		case <-request.Context().Done():
		}
	})
	config := failover.Config{MaxInFlight: maxInFlight, OwnsTransport: true}
	for range 2 {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				onClose()
			}
		}
		server.StartTLS()
		t.Cleanup(server.Close)
		config.Endpoints, config.Transport = append(config.Endpoints, server.URL), server.Client().Transport
	}
	pool, err := failover.NewPool(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	prepare := func() ([]byte, failover.Verifier) { return nil, func(*failover.Response) error { return nil } }
	if _, err := pool.Call(ctx, failover.Request{Prepare: prepare}); err != nil {
		t.Errorf("error is %v, expected a response after the other connection was closed", err)
	}
}

// Both endpoints are paths of one host. The hedge's response ends only after the client has canceled the first request.
func TestCanceledHTTP2DownloadSparesAnotherEndpointOfItsHost(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	hedged, canceled := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		switch requestCount.Add(1) {
		case 1:
			<-hedged
			_ = controller.Flush()
			<-request.Context().Done()
			close(canceled)
		case 2:
			_, _ = io.WriteString(writer, "valid")
			_ = controller.Flush()
			close(hedged)
			<-canceled
			time.Sleep(50 * time.Millisecond)
		default:
			<-request.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	pool, err := failover.NewPool(t.Context(), failover.Config{
		Endpoints: []string{server.URL + "/a", server.URL + "/b"}, Transport: server.Client().Transport, OwnsTransport: true, MaxInFlight: maxInFlight,
		OnFailure: func(failure *failover.Failure) { t.Errorf("an attempt failed with %v, expected no failure", failure) },
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	prepare := func() ([]byte, failover.Verifier) { return nil, func(*failover.Response) error { return nil } }
	if _, err := pool.Call(ctx, failover.Request{Prepare: prepare}); err != nil {
		t.Errorf("error is %v, expected the hedge's response", err)
	}
}
