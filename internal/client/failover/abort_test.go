package failover_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/client/failover"
)

// Only a reset keeps the kernel from sending the rest of the socket's buffer.
func TestAbandonedAttemptResetsItsConnection(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	pool, err := newPool(t.Context(), failover.Config{
		Endpoints: []string{"http://" + listener.Addr().String()}, Transport: new(http.Transport), MaxInFlight: 1, MaxAttempts: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = pool.Call(ctx, failover.Request{Path: "/", Prepare: func() ([]byte, failover.Verifier) { return []byte("body"), nil }})
	}()
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := connection.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	cancel()
	if _, err := io.Copy(io.Discard, connection); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with error %v, expected ECONNRESET", err)
	}
}
