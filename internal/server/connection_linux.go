package server

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// connection is a client's TCP connection on which a request wakes no second thread. In a virtual
// machine, each wake-up costs as much as sending a feed. See journal/read-path.md.
//
// Its system calls never block, so it makes them without telling the scheduler, which would wake its
// monitor thread and give the processor to another thread during a long send.
//
// One Read and one Write may run at a time.
type connection struct {
	net.Conn
	receiver, sender systemCall
	// announcedBytes is the number of bytes that will at least be written without a wait for the client.
	announcedBytes atomic.Int64
}

// systemCall is recvfrom or sendto on a non-blocking socket.
type systemCall struct {
	// poll is syscall.RawConn's Read or Write. Its argument is callback, which is allocated once.
	poll     func(callback func(descriptor uintptr) (isDone bool)) error
	callback func(descriptor uintptr) (isDone bool)

	flags     uintptr
	buffer    []byte
	byteCount uintptr
	errno     syscall.Errno
}

func wrapConnection(accepted *net.TCPConn) net.Conn {
	raw, _ := accepted.SyscallConn() // Only a nil connection has an error.
	c := &connection{Conn: accepted}
	c.receiver.initialize(unix.SYS_RECVFROM, raw.Read)
	c.sender.initialize(unix.SYS_SENDTO, raw.Write)
	return c
}

func (c *systemCall) initialize(number uintptr, poll func(func(uintptr) bool) error) {
	c.poll, c.callback = poll, func(descriptor uintptr) bool {
		for c.errno = unix.EINTR; c.errno == unix.EINTR; {
			c.byteCount, _, c.errno = unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)), c.flags, 0, 0)
		}
		return c.errno != unix.EAGAIN
	}
}

// run waits for the socket, and transfers the first bytes of the non-empty buffer.
func (c *systemCall) run(buffer []byte, flags uintptr) (int, error) {
	c.buffer, c.flags = buffer, flags
	err := c.poll(c.callback)
	if c.buffer = nil; err != nil {
		return 0, err
	} else if c.errno != 0 {
		return 0, c.errno
	}
	return int(c.byteCount), nil
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.receiver.run(buffer, 0)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (c *connection) Write(buffer []byte) (written int, err error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if c.announcedBytes.Add(-int64(len(buffer))) > 0 {
		flags |= unix.MSG_MORE
	}
	for count := 0; written < len(buffer) && err == nil; written += count {
		count, err = c.sender.run(buffer[written:], flags)
	}
	return written, err
}

// announceResponse lets the kernel join the writes of a response whose body has byteCount bytes:
// those of the HTTP server's buffer, and one for each TLS record.
func announceResponse(client net.Conn, byteCount int) {
	if encrypted, isTLS := client.(*tls.Conn); isTLS {
		client = encrypted.NetConn()
	}
	if wrapped, isWrapped := client.(*connection); isWrapped {
		wrapped.announcedBytes.Store(int64(byteCount))
	}
}
