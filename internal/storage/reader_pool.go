package storage

import (
	"sync"
	"sync/atomic"
)

const (
	// readerCount is the disk queue depth that the pool adds to that of its callers.
	readerCount = 64
	// maxReadersPerCall keeps one large prefetch from taking every reader.
	maxReadersPerCall = 16
)

// readerPool runs disk reads concurrently. Its goroutines persist because a new one would grow its
// stack several times inside Pebble, which costs as much as the read.
type readerPool struct {
	tasks chan func()
	stop  chan struct{}
	group sync.WaitGroup
}

func newReaderPool() *readerPool {
	pool := &readerPool{tasks: make(chan func()), stop: make(chan struct{})}
	for range readerCount {
		pool.group.Go(func() {
			for {
				select {
				case task := <-pool.tasks:
					task()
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

// run calls read for each index below count, on the caller's goroutine and on idle readers, and
// returns one of the errors.
func (p *readerPool) run(count int, read func(index int) error) error {
	var state struct {
		next  atomic.Int64
		err   atomic.Pointer[error]
		group sync.WaitGroup
	}
	task := func() {
		defer state.group.Done()
		for index := state.next.Add(1) - 1; index < int64(count) && state.err.Load() == nil; index = state.next.Add(1) - 1 {
			if err := read(int(index)); err != nil {
				failure := err
				state.err.Store(&failure)
			}
		}
	}
	for range min(count/2, maxReadersPerCall) {
		state.group.Add(1)
		select {
		case p.tasks <- task:
		default:
			state.group.Done()
		}
	}
	state.group.Add(1)
	task()
	state.group.Wait()
	if err := state.err.Load(); err != nil {
		return *err
	}
	return nil
}
