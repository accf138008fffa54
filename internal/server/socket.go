package server

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// socket is a client's TCP connection.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newSocket(accepted *net.TCPConn) *socket {
	raw, _ := accepted.SyscallConn() // Only a nil connection has an error.
	return &socket{accepted, raw}
}

// trySend sends as much of first and second as the kernel takes without a wait, in one system call.
func (s *socket) trySend(first, second []byte) (sentBytes int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) { sentBytes, err = unix.Writev(int(descriptor), [][]byte{first, second}) })
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return sentBytes, errors.Join(controlErr, err)
}

// shutDown makes reads and writes fail. Any goroutine may call it, also after Close.
func (s *socket) shutDown() { _, _ = s.CloseRead(), s.CloseWrite() }
