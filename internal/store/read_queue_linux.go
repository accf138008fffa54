package store

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readQueueDepth is the largest number of reads in progress.
const readQueueDepth = 256

// readQueue runs direct reads through Linux's asynchronous I/O. A goroutine that blocks in pread holds
// its processor until the runtime hands that to another thread, which takes about as long as the read.
type readQueue struct {
	context uintptr
	// completions is an eventfd, so the runtime's network poller waits for it.
	completions  *os.File
	completionFd uint32
	// requests holds the reads in progress, and freeSlots the indexes of the other elements.
	requests  [readQueueDepth]atomic.Pointer[readRequest]
	freeSlots chan uint64
	stopped   chan struct{}
}

// readRequest is the reusable state of one read.
type readRequest struct {
	control controlBlock
	// done receives the number of bytes read, or a negated errno.
	done chan int64
}

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is IOCB_CMD_PREAD.
type controlBlock struct {
	slot            uint64
	_               [3]uint32
	fd              uint32
	address, length uint64
	offset          int64
	_               uint64
	flags, eventFd  uint32
}

// signalEventFlag is IOCB_FLAG_RESFD.
const signalEventFlag = 1

// completionEvent is struct io_event.
type completionEvent struct {
	slot, _   uint64
	result, _ int64
}

func newReadQueue() (*readQueue, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q := &readQueue{completions: os.NewFile(uintptr(fd), "eventfd"), completionFd: uint32(fd), freeSlots: make(chan uint64, readQueueDepth), stopped: make(chan struct{})}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, readQueueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), q.completions.Close())
	}
	for slot := range uint64(readQueueDepth) {
		q.freeSlots <- slot
	}
	go func() {
		defer close(q.stopped)
		for counter := make([]byte, 8); ; q.deliverCompletions() {
			if _, err := q.completions.Read(counter); err != nil {
				return // The file is closed.
			}
		}
	}()
	return q, nil
}

// close requires that no read is in progress.
func (q *readQueue) close() error {
	err := q.completions.Close()
	<-q.stopped
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return err
}

// read fills buffer, which is on the heap, and returns fewer bytes only at the end of the file.
func (q *readQueue) read(request *readRequest, fd uintptr, buffer []byte, offset int64) (int, error) {
	defer runtime.KeepAlive(buffer)
	slot := <-q.freeSlots
	defer func() { q.freeSlots <- slot }()
	q.requests[slot].Store(request)
	control := &request.control
	*control = controlBlock{
		slot: slot, fd: uint32(fd), address: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: uint64(len(buffer)), offset: offset,
		flags: signalEventFlag, eventFd: q.completionFd,
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&control))); errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	// While all processors are busy, the runtime polls the eventfd only every 10 ms.
	q.deliverCompletions()
	result := <-request.done
	if result < 0 {
		return 0, os.NewSyscallError("read", unix.Errno(-result))
	}
	return int(result), nil
}

// deliverCompletions wakes the callers of all finished reads, and does not block.
func (q *readQueue) deliverCompletions() {
	var events [32]completionEvent
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(os.NewSyscallError("io_getevents", errno)) // The other errors mean an invalid argument.
		}
		for _, event := range events[:count] {
			q.requests[event.slot].Load().done <- event.result
		}
		if int(count) < len(events) {
			return
		}
	}
}
