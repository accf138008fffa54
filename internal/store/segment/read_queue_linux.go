package segment

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// maxReadsInProgress bounds the reads that the kernel holds for one set.
const maxReadsInProgress = 256

// readQueue runs direct reads through Linux's asynchronous I/O. A goroutine that blocks in pread holds
// its processor until the runtime hands that to another thread, which takes about as long as the read.
type readQueue struct {
	context uintptr
	// completions is an eventfd, so the runtime's network poller waits for it.
	completions  *os.File
	completionFd uint32
	// capacity counts the reads in progress.
	capacity *semaphore.Weighted
	// submissions holds the batches in progress, and freeSlots the indexes of the other elements.
	submissions [maxReadsInProgress]atomic.Pointer[submission]
	freeSlots   chan uint64
	stopped     chan struct{}
}

// submission is the reusable state of one batch of reads.
type submission struct {
	controls [MaxBatchLength]controlBlock
	pointers [MaxBatchLength]*controlBlock
	// results holds the number of bytes read, or a negated errno.
	results [MaxBatchLength]int64
	pending sync.WaitGroup
}

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is IOCB_CMD_PREAD.
type controlBlock struct {
	// id is the slot of the submission times MaxBatchLength, plus the index of the read.
	id              uint64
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
	id, _     uint64
	result, _ int64
}

func newReadQueue() (*readQueue, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q := &readQueue{
		completions: os.NewFile(uintptr(fd), "eventfd"), completionFd: uint32(fd), capacity: semaphore.NewWeighted(maxReadsInProgress),
		freeSlots: make(chan uint64, maxReadsInProgress), stopped: make(chan struct{}),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxReadsInProgress, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), q.completions.Close())
	}
	for slot := range uint64(maxReadsInProgress) {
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

// run fills the buffers of reads, which are not on a stack, and shortens those that a file ends in.
func (q *readQueue) run(batch *submission, reads []read) (err error) {
	defer runtime.KeepAlive(reads)
	_ = q.capacity.Acquire(context.Background(), int64(len(reads))) // It fails only with its context.
	defer q.capacity.Release(int64(len(reads)))
	slot := <-q.freeSlots
	defer func() { q.freeSlots <- slot }()
	for index, next := range reads {
		batch.controls[index] = controlBlock{
			id: slot*MaxBatchLength + uint64(index), fd: uint32(next.file.Fd()), offset: next.offset,
			address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(next.buffer)))), length: uint64(len(next.buffer)), flags: signalEventFlag, eventFd: q.completionFd,
		}
		batch.pointers[index] = &batch.controls[index]
	}
	batch.pending.Add(len(reads))
	q.submissions[slot].Store(batch)
	defer q.submissions[slot].Store(nil) // It would keep the caller's Reader alive, with its buffers.
	for submittedCount := 0; submittedCount < len(reads) && err == nil; {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(reads)-submittedCount), uintptr(unsafe.Pointer(&batch.pointers[submittedCount])))
		if errno != 0 {
			err = os.NewSyscallError("io_submit", errno)
			batch.pending.Add(submittedCount - len(reads))
		}
		submittedCount += int(count)
	}
	// While all processors are busy, the runtime polls the eventfd only every 10 ms.
	q.deliverCompletions()
	batch.pending.Wait()
	for index := 0; index < len(reads) && err == nil; index++ {
		if result := batch.results[index]; result < 0 {
			err = os.NewSyscallError("read", unix.Errno(-result))
		} else {
			reads[index].buffer = reads[index].buffer[:result]
		}
	}
	return err
}

// deliverCompletions wakes the callers of all finished batches, and does not block.
func (q *readQueue) deliverCompletions() {
	var events [2 * MaxBatchLength]completionEvent
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, uintptr(len(events)), uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(os.NewSyscallError("io_getevents", errno)) // The other errors mean an invalid argument.
		}
		for _, event := range events[:count] {
			batch := q.submissions[event.id/MaxBatchLength].Load()
			batch.results[event.id%MaxBatchLength] = event.result
			batch.pending.Done()
		}
		if int(count) < len(events) {
			return
		}
	}
}
