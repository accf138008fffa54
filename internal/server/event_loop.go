package server

import (
	"runtime"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/stack"
)

const (
	// batchLength reads execute between two turns of the new requests and of the process's other work.
	// Half of it is the length of the queue, for each worker, above which another worker starts.
	batchLength = 16
	// Above yieldLag of execution, the reads yield more often.
	yieldLag = 250 * time.Millisecond
	// Above busyLag, the replica declines the requests that allow it. A slow voter that the quorum needs reaches
	// it before the leader's window, which keeps that voter's lag near 550 ms, has to slow the writes.
	busyLag = 400 * time.Millisecond
	// Above maxExcessLag, each further halvingLag halves the number of reads that execute at once, which compete with
	// execution for cores and the disk. A write overload alone causes no excess lag, so it does not slow the reads.
	maxExcessLag, halvingLag = 500 * time.Millisecond, 100 * time.Millisecond
)

// eventLoop receives requests and executes reads, on as few goroutines as the load needs: waking a thread
// costs about as much as sending a feed. See journal/event-loop.md.
//
// Invariants:
//   - A worker never waits for a client, the disk, a root or memory. Before a request does, it calls
//     connection.leaveLoop: its goroutine stays with the request, and a new one continues as the worker.
//   - Until the poller is closed, a worker is running or one is asleep in the poller.
//   - Requests are received before queued reads execute, so a backlog of reads delays no other request.
type eventLoop struct {
	poller  *poller
	handler loopHandler
	// maxActiveCount limits the reads that execute at once, most of them waiting for the disk.
	maxActiveCount int

	mutex        sync.Mutex
	queue        readQueue
	activeCount  int
	runningCount int
	hasSleeper   bool
}

// loopHandler is what an eventLoop calls. The connection's worker is set in both of the first two methods.
type loopHandler interface {
	// serveConnection takes over a connection that was idle and may have input, or a stream that has started.
	serveConnection(*connection)
	// answerRead takes over a queued read. Unless that has timed out, it calls eventLoop.finishRead.
	answerRead(r *request, hasTimedOut bool)
	getExecutionLag() time.Duration
	getExcessLag() time.Duration
}

// worker is the state of a goroutine that runs the loop.
type worker struct {
	loop *eventLoop
	// ready[next:] holds the connections that the worker owns and has not served yet.
	ready      []*connection
	next       int
	readCount  int
	isDetached bool
}

func newEventLoop(polled *poller, handler loopHandler, maxActiveCount int) *eventLoop {
	return &eventLoop{poller: polled, handler: handler, maxActiveCount: maxActiveCount, queue: readQueue{processorCount: runtime.GOMAXPROCS(0)}}
}

func (l *eventLoop) getQueueLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.getLength()
}

// enqueue takes over r and its connection.
func (l *eventLoop) enqueue(r *request) {
	r.connection.worker = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.push(r); l.runningCount == 0 {
		l.startWorkerLocked()
	}
}

// finishRead ends the execution of a read.
func (l *eventLoop) finishRead() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount--; l.runningCount == 0 && l.queue.getLength() > 0 {
		l.startWorkerLocked()
	}
}

// wake starts the loop, or makes it look for reads that have timed out while all active ones wait for the disk.
func (l *eventLoop) wake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runningCount == 0 {
		l.startWorkerLocked()
	}
}

func (l *eventLoop) startWorkerLocked() {
	l.runningCount++
	go (&worker{loop: l}).run()
}

// detach makes a new goroutine continue the loop in place of the caller's.
func (w *worker) detach() {
	successor := *w
	w.isDetached = true
	go successor.run()
}

func (w *worker) run() {
	stack.Reserve()
	l := w.loop
	for !w.isDetached {
		if w.next < len(w.ready) {
			c := w.ready[w.next]
			w.ready[w.next], w.next, c.worker = nil, w.next+1, w
			l.handler.serveConnection(c)
			continue
		}
		// Execution is a chain of short steps, each of which can wait for a batch. Yielding more often refuses
		// nothing and leaves no processor idle, so it starts before busyLag.
		if w.readCount == batchLength || w.readCount >= batchLength/8 && l.handler.getExecutionLag() > yieldLag {
			l.poller.yield()
			w.poll(false)
			continue
		}
		r, hasTimedOut, isSleeper := l.takeRead()
		switch {
		case r != nil:
			w.readCount, r.connection.worker = w.readCount+1, w
			l.handler.answerRead(r, hasTimedOut)
		case !isSleeper || !w.sleep():
			return
		}
	}
}

// takeRead returns the next read. If there is none, the worker is no longer running, and isSleeper tells
// whether it has to sleep in the poller or ends.
func (l *eventLoop) takeRead() (r *request, hasTimedOut, isSleeper bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.getLength() > 0 {
		activeLimit := max(2, l.maxActiveCount>>max(0, (l.handler.getExcessLag()-maxExcessLag)/halvingLag))
		if r, hasTimedOut = l.queue.pop(time.Now(), l.activeCount < activeLimit); r != nil {
			if !hasTimedOut {
				l.activeCount++
			}
			if l.queue.getLength() > l.runningCount*batchLength/2 && l.runningCount < min(l.queue.processorCount, activeLimit) {
				l.startWorkerLocked()
			}
			return r, hasTimedOut, false
		}
	}
	l.runningCount--
	isSleeper = l.runningCount == 0 && !l.hasSleeper
	l.hasSleeper = l.hasSleeper || isSleeper
	return nil, false, isSleeper
}

// sleep waits for connections, and reports false once the poller is closed.
func (w *worker) sleep() bool {
	if !w.poll(true) {
		return false
	}
	w.loop.mutex.Lock()
	defer w.loop.mutex.Unlock()
	w.loop.runningCount, w.loop.hasSleeper = w.loop.runningCount+1, false
	return true
}

func (w *worker) poll(mayBlock bool) (isOpen bool) {
	w.ready, isOpen = w.loop.poller.appendReady(w.ready[:0], mayBlock)
	w.next, w.readCount = 0, 0
	return isOpen
}
