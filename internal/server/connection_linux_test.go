package server

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func connectOnLoopback(t *testing.T) (wrapped, client net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	if wrapped, err = (wrappingListener{listener}).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { wrapped.Close() })
	return wrapped, client
}

func TestConnectionTransfersMoreThanTheSocketBuffers(t *testing.T) {
	wrapped, client := connectOnLoopback(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // ChaCha8.Read never fails.
	go func() {
		_, _ = io.CopyN(client, client, int64(len(expected))) // An error shortens the echo.
		client.Close()
	}()
	writeErr := make(chan error)
	go func() {
		announceResponse(wrapped, len(expected))
		_, headerErr := wrapped.Write(expected[:100])
		_, bodyErr := wrapped.Write(expected[100:])
		writeErr <- errors.Join(headerErr, bodyErr)
	}()
	echo, err := io.ReadAll(wrapped)
	if err = errors.Join(err, <-writeErr); err != nil || !bytes.Equal(echo, expected) {
		t.Fatalf("the echo has %d bytes and error %v, expected the %d bytes that were sent", len(echo), err, len(expected))
	}
}

func TestConnectionReportsDeadlinesAndResets(t *testing.T) {
	wrapped, client := connectOnLoopback(t)
	if err := wrapped.SetDeadline(time.Now().Add(50 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 32<<20)
	if count, err := wrapped.Write(buffer); count == len(buffer) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Write to a client that does not read = %d, %v, expected a timeout", count, err)
	}
	if count, err := wrapped.Read(buffer); count != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read from a silent client = %d, %v, expected a timeout", count, err)
	}
	// Closing a socket that has unread data resets the connection.
	if err := errors.Join(wrapped.SetDeadline(time.Time{}), client.Close()); err != nil {
		t.Fatal(err)
	}
	if count, err := wrapped.Write(buffer); err == nil {
		t.Errorf("Write to a closed client = %d, nil, expected an error", count)
	}
}
