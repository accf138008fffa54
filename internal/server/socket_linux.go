package server

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The states of a socket.
const (
	// ownedState means that a goroutine or the admission queue has the socket.
	ownedState = iota
	// notifiedState is ownedState with an event that no read has followed yet.
	notifiedState
	// parkedState means that nothing has it. The worker that receives its next event becomes its owner.
	parkedState
)

// socket is a client's TCP connection, registered edge-triggered with a poller in place of the Go runtime's.
// Only its owner may call its methods, except notify and shutDown. With HTTP/2, the owner only reads, and any
// goroutine may call trySend before Close, and waitUntilWritable.
//
// Its system calls never block, so it makes them without telling the scheduler, which would wake its
// monitor thread and give the processor to another thread during a long send.
type socket struct {
	// Conn is closed, and supplies only the addresses.
	net.Conn
	descriptor int32
	poller     *poller
	owner      *connection
	deadline   time.Time
	// isIdle makes Read return errIdle instead of waiting.
	isIdle bool
	// isDrained means that the last read has emptied the socket, so the next needs an event first.
	isDrained bool

	state atomic.Uint32
	// hasEnded means that a read would find the end of the input or an error, for which no further event comes.
	hasEnded atomic.Bool
	events   chan struct{}
}

// newSocket closes accepted, and returns a socket that the caller owns.
func (p *poller) newSocket(accepted *net.TCPConn, owner *connection) (*socket, error) {
	defer accepted.Close()
	raw, _ := accepted.SyscallConn() // Only a nil connection has an error.
	var descriptor int
	var duplicateErr error
	err := raw.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	s := &socket{Conn: accepted, descriptor: int32(descriptor), poller: p, owner: owner, events: make(chan struct{}, 1)}
	p.mutex.Lock()
	p.sockets[s.descriptor] = s
	p.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: s.descriptor}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// notify passes an event to the owner. It reports true if there was none, and the caller has become it.
// A late event of an earlier socket with the same descriptor only causes a needless system call.
func (s *socket) notify(events uint32) bool {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.hasEnded.Store(true)
	}
	wasParked := s.state.Swap(notifiedState) == parkedState
	// A writer of HTTP/2 may wait while the socket is parked.
	select {
	case s.events <- struct{}{}:
	default:
	}
	return wasParked
}

// park gives up the ownership after Read has returned errIdle. It reports false if input may have arrived since.
func (s *socket) park() bool { return s.state.CompareAndSwap(ownedState, parkedState) }

// waitForEvent may return without a new event.
func (s *socket) waitForEvent() error {
	s.owner.beginClientWait()
	defer s.owner.endClientWait()
	return waitForSignal(s.owner.ctx, s.events, s.deadline)
}

// waitUntilWritable may return early.
func (s *socket) waitUntilWritable() error {
	return waitForSignal(s.owner.ctx, s.events, time.Now().Add(writeTimeout))
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if s.state.Swap(ownedState) == notifiedState || !s.isDrained {
			count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
			// No event follows the end of the input or an error, so the next read must not wait for one.
			s.isDrained = false
			switch {
			case errno == 0 && count == 0:
				return 0, io.EOF
			case errno == 0:
				s.isDrained = int(count) < len(buffer) && !s.hasEnded.Load()
				return int(count), nil
			case errno != unix.EAGAIN:
				return 0, errno
			}
			s.isDrained = true
		}
		if s.isIdle {
			return 0, errIdle
		}
		if err := s.waitForEvent(); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// trySend sends as much of first and second as the kernel takes without a wait, in one system call.
func (s *socket) trySend(first, second []byte) (sentBytes int, err error) {
	vectors := [...]unix.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	vectors[0].SetLen(len(first))
	vectors[1].SetLen(len(second))
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(vectors))
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, errno
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (written int, err error) {
	for count := 0; written < len(data) && err == nil; written += count {
		if count, err = s.trySend(data[written:], nil); count == 0 && err == nil {
			err = s.waitForEvent()
		}
	}
	return written, err
}

// SetDeadline implements net.Conn, except that only a wait notices the deadline, and that it must not be zero.
func (s *socket) SetDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

// shutDown makes reads and writes fail. Any goroutine may call it, also after Close.
func (s *socket) shutDown() {
	s.poller.mutex.RLock()
	defer s.poller.mutex.RUnlock()
	if s.poller.sockets[s.descriptor] == s {
		_ = unix.Shutdown(int(s.descriptor), unix.SHUT_RDWR) // It fails only if the connection has ended.
	}
}

// Close implements net.Conn.
func (s *socket) Close() error {
	s.poller.mutex.Lock()
	delete(s.poller.sockets, s.descriptor)
	s.poller.mutex.Unlock()
	return unix.Close(int(s.descriptor))
}
