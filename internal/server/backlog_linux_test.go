package server

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func listenWithLimit(t *testing.T, isFull func() bool) (_ *limitedListener, address string) {
	// The kernel keeps only a port that was named in bind.
	reserved, reserveErr := net.Listen("tcp", "127.0.0.1:0")
	if reserveErr != nil {
		t.Fatal(reserveErr)
	}
	address = reserved.Addr().String()
	closeErr := reserved.Close()
	clients, listenErr := listenForClients(address, nil)
	if err := errors.Join(closeErr, listenErr); err != nil {
		t.Fatal(err)
	}
	limited := &limitedListener{clientListener: clients, isFull: isFull}
	t.Cleanup(func() { limited.Close() })
	return limited, address
}

func TestKernelRefusesConnectionsWhileTheListenerIsFull(t *testing.T) {
	var hasRoom atomic.Bool
	limited, address := listenWithLimit(t, func() bool { return !hasRoom.Load() })
	go limited.waitUntilBelowLimit()
	for _, expected := range []error{syscall.ECONNREFUSED, nil} {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(acceptPause) {
			connection, err := net.Dial("tcp", address)
			if err == nil {
				connection.Close()
			}
			if errors.Is(err, expected) {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("dialing returned %v, expected %v", err, expected)
			}
		}
		hasRoom.Store(true)
	}
}

func TestListenerResetsAQueueThatIsAboutToOverflow(t *testing.T) {
	const backlog = 8
	limited, address := listenWithLimit(t, func() bool { return false })
	if err := limited.controlSocket(func(descriptor int) error { return syscall.Listen(descriptor, backlog) }); err != nil {
		t.Fatal(err)
	}
	dial := func() net.Conn {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	first := dial()
	for range backlog - 1 {
		dial()
	}
	limited.waitUntilBelowLimit()
	deadlineErr := first.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := first.Read(make([]byte, 1)); deadlineErr != nil || !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("a queued connection ended with %v, expected a reset", errors.Join(deadlineErr, err))
	}
	later := dial()
	accepted, err := limited.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if accepted.RemoteAddr().String() != later.LocalAddr().String() {
		t.Errorf("accepted a connection from %s, expected the one after the reset, from %s", accepted.RemoteAddr(), later.LocalAddr())
	}
}
