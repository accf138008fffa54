//go:build !linux

package server

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// poller reports no connection on this system. Each has its own goroutine, which waits in Read.
type poller struct{ closed chan struct{} }

func newPoller() (*poller, error) { return &poller{make(chan struct{})}, nil }

func (p *poller) close() { close(p.closed) }

func (p *poller) yield() { runtime.Gosched() }

func (p *poller) appendReady(ready []*connection, mayBlock bool) (_ []*connection, isOpen bool) {
	if mayBlock {
		<-p.closed
	}
	return ready, !mayBlock
}

// socket is a client's TCP connection. socket_linux.go documents its methods.
type socket struct {
	*net.TCPConn
	raw    syscall.RawConn
	owner  *connection
	isIdle bool
}

func (p *poller) newSocket(accepted *net.TCPConn, owner *connection) (*socket, error) {
	raw, err := accepted.SyscallConn()
	return &socket{TCPConn: accepted, raw: raw, owner: owner}, err
}

func (s *socket) Read(buffer []byte) (int, error) {
	// The streams of an HTTP/2 connection decide whether it waits for its client.
	if s.owner.http2.Load() == nil {
		s.owner.beginClientWait()
		defer s.owner.endClientWait()
	}
	if s.isIdle {
		_ = s.SetDeadline(time.Time{}) // An error fails the read too.
	}
	return s.TCPConn.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	s.owner.beginClientWait()
	defer s.owner.endClientWait()
	return s.TCPConn.Write(data)
}

func (s *socket) trySend(first, second []byte) (sentBytes int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) { sentBytes, err = unix.Writev(int(descriptor), [][]byte{first, second}) })
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return sentBytes, errors.Join(controlErr, err)
}

func (s *socket) waitUntilWritable() error {
	return s.raw.Write(func(descriptor uintptr) (isDone bool) {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		return count > 0 || err != nil
	})
}

func (s *socket) park() bool { return false }

func (s *socket) shutDown() { _, _ = s.CloseRead(), s.CloseWrite() }
