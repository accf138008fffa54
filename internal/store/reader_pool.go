package store

import (
	"sync"
	"sync/atomic"
)

const (
	// readerCount is the disk queue depth that a pool adds to that of its callers.
	readerCount = 48
	// maxQueuedTasks bounds the offers that wait for a reader.
	maxQueuedTasks = 4 * readerCount
)

// readerPool runs disk reads concurrently. Its goroutines persist because a new one would grow its
// stack several times inside Pebble, which costs as much as the read.
type readerPool struct {
	// maxReadersPerCall keeps one large call from taking every reader.
	maxReadersPerCall int
	tasks             chan *readTask
	stop              chan struct{}
	group             sync.WaitGroup
}

func newReaderPool(maxReadersPerCall int) *readerPool {
	pool := &readerPool{maxReadersPerCall: maxReadersPerCall, tasks: make(chan *readTask, maxQueuedTasks), stop: make(chan struct{})}
	for range readerCount {
		pool.group.Go(func() {
			for {
				select {
				case task := <-pool.tasks:
					task.work()
				case <-pool.stop:
					return
				}
			}
		})
	}
	return pool
}

func (p *readerPool) close() {
	close(p.stop)
	p.group.Wait()
}

// readTask is a set of reads that any number of goroutines share.
type readTask struct {
	count   int
	read    func(index int) error
	next    atomic.Int64
	err     atomic.Pointer[error]
	pending sync.WaitGroup
}

func (t *readTask) work() {
	for index := t.next.Add(1) - 1; index < int64(t.count); index = t.next.Add(1) - 1 {
		if t.err.Load() == nil {
			if err := t.read(int(index)); err != nil {
				failure := err // Only a failure allocates.
				t.err.Store(&failure)
			}
		}
		t.pending.Done()
	}
}

// run calls read for each index below count, on the caller's goroutine and on the readers that
// become idle meanwhile, and returns one of the errors.
func (p *readerPool) run(count int, read func(index int) error) error {
	task := &readTask{count: count, read: read}
	task.pending.Add(count)
	for range min(count/2, p.maxReadersPerCall) {
		select {
		case p.tasks <- task:
		default:
		}
	}
	task.work()
	task.pending.Wait()
	if err := task.err.Load(); err != nil {
		return *err
	}
	return nil
}
