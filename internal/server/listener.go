package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// acceptPause is how often a listener at its limit checks whether a connection has closed.
	acceptPause = 5 * time.Millisecond
	// refusalDelay is how long new connections wait for that before the kernel refuses them.
	refusalDelay = 100 * time.Millisecond
)

// clientListener is a TCP listener with its socket.
type clientListener struct {
	net.Listener
	socket syscall.RawConn
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
}

func listenForClients(address string, tlsConfig *tls.Config) (clientListener, error) {
	// The idle timeout finds dead clients, so TCP keep-alive would only add system calls.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	plain, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return clientListener{}, err
	}
	listener := clientListener{Listener: plain, tlsConfig: tlsConfig}
	if listener.socket, err = plain.(*net.TCPListener).SyscallConn(); err != nil {
		return listener, err
	}
	// Connections inherit this limit on unsent bytes. Without it, the kernel buffers megabytes for each slow client.
	err = listener.controlSocket(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*transferChunkBytes)
	})
	return listener, err
}

// limitedListener has the kernel refuse connections while isFull. Accepting and refusing one costs as
// much as a feed, and one that is left in the kernel's queue keeps its client from trying another replica.
type limitedListener struct {
	clientListener
	isFull   func() bool
	isClosed atomic.Bool
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	l.waitUntilBelowLimit()
	return l.Listener.Accept()
}

// retryingListener keeps a client from ending the replica. The kernel fails accept for a lack of descriptors or memory, and with
// the network errors of the new connection, all of which pass.
type retryingListener struct {
	net.Listener
	logger   *slog.Logger
	warnings rate.Sometimes
}

func newRetryingListener(listener net.Listener, logger *slog.Logger) net.Listener {
	return &retryingListener{Listener: listener, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}
}

// Accept returns only net.ErrClosed.
func (l *retryingListener) Accept() (net.Conn, error) {
	for ; ; time.Sleep(acceptPause) {
		connection, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		l.warnings.Do(func() { l.logger.Warn("cannot accept a connection", "error", err) })
	}
}

// waitUntilBelowLimit returns once the listener is below its limit or closed. It also resets the connections in
// the kernel's queue before that overflows, after which each new client would wait a second to resend its SYN.
func (l *limitedListener) waitUntilBelowLimit() {
	isSuspended := false
	for start := time.Now(); !l.isClosed.Load(); time.Sleep(acceptPause) {
		isAtLimit := l.isFull()
		if !isSuspended && (isAtLimit && time.Since(start) >= refusalDelay || isBacklogHalfFull(l.socket)) {
			// Linux stops listening and keeps the port. Other systems return an error and keep queueing.
			isSuspended = l.controlSocket(func(descriptor int) error { return syscall.Shutdown(descriptor, syscall.SHUT_RD) }) == nil
		}
		if !isAtLimit {
			break
		}
	}
	// The kernel reduces the backlog to its own limit.
	for isSuspended && !l.isClosed.Load() && l.controlSocket(func(descriptor int) error { return syscall.Listen(descriptor, math.MaxUint16) }) != nil {
		time.Sleep(acceptPause)
	}
}

func (l clientListener) controlSocket(call func(descriptor int) error) error {
	var callErr error
	err := l.socket.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) })
	return errors.Join(err, callErr)
}

func (l *limitedListener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}
