package server

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance with the clients' sockets. The Go runtime polls only its descriptor, so a
// sleeping worker holds no processor, and the peers' connections never wait behind the clients'.
type poller struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
	// yieldFiles are eventfds in the runtime's poller, and idleYielders those that no worker uses. A file has one
	// reader at a time, so workers that shared one would need a poll each.
	yieldFiles   []*os.File
	idleYielders chan syscall.RawConn

	// sleeperEvents belongs to the one worker that sleeps. pollForSleeper fills it, and is allocated once.
	sleeperEvents  eventBuffer
	pollForSleeper func(uintptr) bool

	mutex   sync.RWMutex
	sockets map[int32]*socket
}

type eventBuffer struct {
	events [8 * batchLength]unix.EpollEvent
	count  int
}

var eventBuffers = sync.Pool{New: func() any { return new(eventBuffer) }}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(descriptor, true) // os.NewFile polls only such a descriptor.
	}
	if err != nil {
		return nil, fmt.Errorf("create the poller of the client connections: %w", err)
	}
	p := &poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "poller"), sockets: map[int32]*socket{}}
	p.pollForSleeper = p.sleeperEvents.poll
	p.raw, _ = p.file.SyscallConn() // Only a nil file has an error.
	p.idleYielders = make(chan syscall.RawConn, maxWorkersPerProcessor*countProcessors())
	for range cap(p.idleYielders) {
		yieldDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			p.close()
			return nil, fmt.Errorf("create an eventfd of the event loop: %w", err)
		}
		file := os.NewFile(uintptr(yieldDescriptor), "yield")
		raw, _ := file.SyscallConn()
		p.yieldFiles = append(p.yieldFiles, file)
		p.idleYielders <- raw
	}
	return p, nil
}

func (p *poller) close() {
	p.file.Close()
	for _, file := range p.yieldFiles {
		file.Close()
	}
}

// yield gives reads the lowest priority, which the Go scheduler lacks: it returns once the runtime has polled the
// network, which it does when nothing else is runnable, and otherwise every 10 ms. After runtime.Gosched, the worker
// itself would be runnable, and each message of a peer would wait those 10 ms.
func (p *poller) yield() {
	yielder, isSignaled := <-p.idleYielders, false
	defer func() { p.idleYielders <- yielder }()
	// An error means that the poller is closed.
	_ = yielder.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		increment := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		isSignaled = true
		return errno != 0
	})
}

// poll does not block, and reports whether it has found an event.
func (b *eventBuffer) poll(descriptor uintptr) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&b.events[0])), uintptr(len(b.events)), 0, 0, 0)
	if b.count = int(count); errno != 0 {
		b.count = 0
	}
	return b.count > 0
}

// appendReady passes on the pending events, and appends the connections whose owner the caller has become.
// With mayBlock, which one caller at a time may set, it waits for an event.
func (p *poller) appendReady(ready []*connection, mayBlock bool) (_ []*connection, isOpen bool) {
	if mayBlock {
		if p.raw.Read(p.pollForSleeper) != nil {
			return ready, false
		}
		return p.notifySockets(ready, &p.sleeperEvents), true
	}
	buffer := eventBuffers.Get().(*eventBuffer)
	defer eventBuffers.Put(buffer)
	if p.raw.Control(func(descriptor uintptr) { buffer.poll(descriptor) }) != nil {
		return ready, false
	}
	return p.notifySockets(ready, buffer), true
}

func (p *poller) notifySockets(ready []*connection, buffer *eventBuffer) []*connection {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, event := range buffer.events[:buffer.count] {
		if s := p.sockets[event.Fd]; s != nil && s.notify(event.Events) {
			ready = append(ready, s.owner)
		}
	}
	return ready
}
