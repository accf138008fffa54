package server

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the time between probes while no read is queued.
	probeInterval = 20 * time.Millisecond
	// congestionDelay is the probe delay above which reads are queued.
	congestionDelay = 20 * time.Millisecond
	// newestFirstDelay is the age of the oldest queued read above which the newest go first, so
	// that the reads served during a lasting overload still have a low latency.
	newestFirstDelay = 100 * time.Millisecond
	// A refusal costs a quarter of a feed, so refusing the excess at once would use up the capacity. A
	// queued read occupies its connection instead, for as long as keeps each processor to one refusal
	// in refusalInterval, within these bounds. See journal/overload-control.md.
	refusalInterval = 2 * time.Millisecond
	minQueueTimeout = 500 * time.Millisecond
	maxQueueTimeout = 8 * time.Second
	// batchPerProcessor reads execute between two turns of all other work. Larger batches keep more
	// connections busy than fit in a core's cache.
	batchPerProcessor = 16
	// Above busyLag of execution, the replica declines the requests that allow it. That is below the queue
	// that the leader permits, so a voter that the quorum needs loses its clients before writes are refused.
	busyLag = 150 * time.Millisecond
	// Above mildLag of execution, one read for each processor executes at once, so that execution never
	// queues behind reads. Above severeLag, a quarter of that does, and at least minActiveLimit.
	mildLag        = 300 * time.Millisecond
	severeLag      = time.Second
	minActiveLimit = 2
)

// admission gives reads a lower priority than all other work of the process.
//
// The Go scheduler has no priorities, and in an overload the backlog forms in the network poller,
// in front of the peers' messages too. So a probe measures the delay of that path. While it is
// short, enter costs two atomic operations. When it is long, reads wait in an explicit queue, and a
// batch is released only after each probe, that is, after everything else has had its turn.
//
// The probe does not see a contention for the disk or for cores that other processes use, nor the
// many short waits of a block whose pages are on disk. So the lag of execution also starts the
// queue, and reduces the number of reads that execute at once.
type admission struct {
	processorCount int
	// maxActiveCount limits the reads that execute at once, most of them waiting for the disk.
	maxActiveCount  int
	getExecutionLag func() time.Duration

	isBusy     atomic.Bool
	isQueueing atomic.Bool
	active     atomic.Int64
	wake       chan struct{}

	mutex    sync.Mutex
	queue    []queuedRead // oldest first; at most one for each connection
	isClosed bool
}

type queuedRead struct {
	arrival  time.Time
	admitted chan bool
}

func newAdmission(maxActiveCount int, getExecutionLag func() time.Duration) *admission {
	return &admission{processorCount: runtime.GOMAXPROCS(0), maxActiveCount: maxActiveCount, getExecutionLag: getExecutionLag, wake: make(chan struct{}, 1)}
}

// getActiveLimit returns the number of reads that may execute at once while execution lags by lag.
func (a *admission) getActiveLimit(lag time.Duration) int {
	switch {
	case lag > severeLag:
		return max(a.processorCount/4, minActiveLimit)
	case lag > mildLag:
		return max(a.processorCount, minActiveLimit)
	default:
		return a.maxActiveCount
	}
}

// tryEnter admits a read if it need not be queued. An admitted read calls leave.
func (a *admission) tryEnter() bool {
	if a.isQueueing.Load() {
		return false
	}
	if a.active.Add(1) > int64(a.getActiveLimit(0)) {
		a.active.Add(-1)
		return false
	}
	return true
}

// waitToEnter queues a read, and reports whether it was admitted before its timeout.
func (a *admission) waitToEnter() bool {
	admitted := make(chan bool, 1)
	a.mutex.Lock()
	if a.isClosed {
		a.mutex.Unlock()
		return false
	}
	a.queue = append(a.queue, queuedRead{time.Now(), admitted})
	a.mutex.Unlock()
	a.wakeDispatcher()
	return <-admitted
}

func (a *admission) leave() {
	a.active.Add(-1)
	if a.isQueueing.Load() {
		a.wakeDispatcher()
	}
}

func (a *admission) wakeDispatcher() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

func (a *admission) getQueueLength() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.queue)
}

// run probes and dispatches until ctx ends, and then refuses the queued reads.
func (a *admission) run(ctx context.Context) error {
	defer a.close()
	probe, err := newPollerProbe()
	if err != nil {
		return err
	}
	defer probe.close()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		delay, err := probe.measure()
		if err != nil {
			return err
		}
		lag := a.getExecutionLag()
		a.isBusy.Store(lag > busyLag)
		releasedCount, queuedCount := a.dispatch(time.Now(), min(a.processorCount*batchPerProcessor, a.getActiveLimit(lag)-int(a.active.Load())))
		a.isQueueing.Store(queuedCount > 0 || delay > congestionDelay || lag > mildLag)
		if releasedCount == 0 {
			select {
			case <-a.wake:
			case <-ticker.C:
			}
		}
	}
	return nil
}

// dispatch refuses the reads that have timed out and admits at most maxCount of the others.
func (a *admission) dispatch(now time.Time, maxCount int) (releasedCount, queuedCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	timeout := min(max(time.Duration(len(a.queue)/a.processorCount)*refusalInterval, minQueueTimeout), maxQueueTimeout)
	for len(a.queue) > 0 && now.Sub(a.queue[0].arrival) >= timeout {
		a.queue[0].admitted <- false
		a.queue = a.queue[1:]
	}
	releasedCount = min(len(a.queue), maxCount)
	if releasedCount <= 0 {
		return 0, len(a.queue)
	}
	var released []queuedRead
	if now.Sub(a.queue[0].arrival) > newestFirstDelay {
		keptCount := len(a.queue) - releasedCount
		a.queue, released = a.queue[:keptCount], a.queue[keptCount:]
	} else {
		released, a.queue = a.queue[:releasedCount], a.queue[releasedCount:]
	}
	a.active.Add(int64(releasedCount))
	for _, read := range released {
		read.admitted <- true
	}
	return releasedCount, len(a.queue)
}

func (a *admission) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, read := range a.queue {
		read.admitted <- false
	}
	a.queue, a.isClosed = nil, true
}

// pollerProbe measures how long a readable file descriptor waits for its goroutine to run.
type pollerProbe struct {
	writer  *os.File
	results chan error
	token   [1]byte
}

func newPollerProbe() (*pollerProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipe of the load probe: %w", err)
	}
	probe := &pollerProbe{writer: writer, results: make(chan error, 1)}
	go func() {
		defer reader.Close()
		var token [1]byte
		for err := error(nil); err == nil; {
			_, err = reader.Read(token[:])
			probe.results <- err
		}
	}()
	return probe, nil
}

func (p *pollerProbe) measure() (time.Duration, error) {
	start := time.Now()
	if _, err := p.writer.Write(p.token[:]); err != nil {
		return 0, fmt.Errorf("write to the pipe of the load probe: %w", err)
	}
	err := <-p.results
	return time.Since(start), err
}

func (p *pollerProbe) close() { p.writer.Close() }
