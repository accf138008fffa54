package server

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
)

// failingListener returns errs before it accepts.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.errs) == 0 {
		return l.Listener.Accept()
	}
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, &net.OpError{Op: "accept", Err: err}
}

func TestAcceptFailsOnlyAfterClose(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	errs := []error{syscall.EMFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EHOSTUNREACH, syscall.EPERM}
	listener := newRetryingListener(&failingListener{plain, errs}, slog.New(slog.DiscardHandler))
	connect(t, listener.Addr().String(), nil)
	accepted, err := listener.Accept()
	requireNoError(t, err)
	requireNoError(t, errors.Join(accepted.Close(), listener.Close()))
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close has error %v, expected %v", err, net.ErrClosed)
	}
}
