package server

import (
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/stack"
)

const (
	// A worker starts batchLength tasks, within batchDuration, between two turns of the new requests and of the process's other
	// work. Half of batchLength is the length of the queue, for each worker, above which another worker starts.
	batchLength   = 16
	batchDuration = 2 * time.Millisecond
	// maxBatchCredit is twice the interval at which the runtime polls the network while all processors are busy. A longer
	// yield was a pause of the whole process.
	maxBatchCredit = 20 * time.Millisecond
	// The Go scheduler divides busy processors equally among the goroutines, and continuous execution with its intake has
	// about two for each. Workers also yield, so they need more. See journal/admission.md.
	maxWorkersPerProcessor = 3
	// priorityBatchLength replaces batchLength while execution has priority.
	priorityBatchLength = 2
	// Above busyLag, the replica declines the requests that allow it. A slow voter that the quorum needs reaches
	// it before the leader's window, which keeps that voter's lag near 550 ms, has to slow the writes.
	busyLag = 400 * time.Millisecond
	// Above maxExcessLag, execution keeps its priority, and each further halvingLag halves the number of active tasks, whose
	// reads precede its own at the disk. A write overload alone causes no excess lag, so it does not slow the reads.
	maxExcessLag, halvingLag = 500 * time.Millisecond, 100 * time.Millisecond
)

// eventLoop receives requests, and admits all work that clients cause. It executes reads itself, on as few goroutines as the load
// needs: waking a thread costs about as much as sending a feed. See journal/event-loop.md and journal/admission.md.
//
// Invariants:
//   - A worker never waits for a client, the disk, a root or memory. Before a request does, it calls
//     connection.leaveLoop: its goroutine stays with the request, and a new one continues as the worker.
//   - Until the poller is closed, a worker is running or one is asleep in the poller.
//   - Requests are received before queued tasks start, so the backlog is in the queue, which orders it.
//   - Only a worker admits a task, and it yields after each batch. So consensus and execution go first.
//   - Unless execution has priority, a batch may last as long as the yield before it, so the yields do not lower the workers' share.
type eventLoop struct {
	poller  *poller
	handler loopHandler
	// maxActiveCount limits the memory of the active tasks, most of which wait for the disk.
	maxActiveCount int

	mutex      sync.Mutex
	queue      admissionQueue
	queryClass *taskClass
	// countRunnable returns the number of goroutines that wait for a processor.
	countRunnable func() int
	runningCount  int
	hasSleeper    bool
}

// loopHandler is what an eventLoop calls. The connection's worker is set in both of the first two methods.
type loopHandler interface {
	// serveConnection takes over a connection that was idle and may have input, or a stream that has started.
	serveConnection(*connection)
	// answerRequest takes over a queued request. Unless that has timed out, it starts and releases its task.
	answerRequest(r *request, hasTimedOut bool)
	getExecutionPhase(now time.Time) replica.ExecutionPhase
	getExcessLag() time.Duration
}

// worker is the state of a goroutine that runs the loop.
type worker struct {
	loop *eventLoop
	// ready[next:] holds the connections that the worker owns and has not served yet.
	ready []*connection
	next  int
	// taskCount tasks have left the queue since batchStart.
	taskCount  int
	batchStart time.Time
	// batchCredit is the duration of the yield that ended at batchStart.
	batchCredit time.Duration
	isDetached  bool
}

func newEventLoop(polled *poller, handler loopHandler, maxActiveCount int) *eventLoop {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	l := &eventLoop{
		poller: polled, handler: handler, maxActiveCount: maxActiveCount, queue: admissionQueue{processorCount: countProcessors()},
		countRunnable: func() int {
			runtimemetrics.Read(samples)
			return int(samples[0].Value.Uint64())
		},
	}
	// A write overload fills the run queues by itself, and must leave the queries their share. The workers' batches bound those.
	l.queryClass = l.queue.addClass()
	l.queryClass.maxRunnableCount = math.MaxInt
	return l
}

// countProcessors omits the extra threads of configureScheduler.
func countProcessors() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// getMaxWorkerCount returns the largest number of running workers, beside one that has just woken. It needs the mutex.
// Queries that wait for the disk have their own goroutines, and so need no further workers for their share.
func (l *eventLoop) getMaxWorkerCount(phase replica.ExecutionPhase) int {
	if phase == replica.ExecutionContinuous && l.queryClass.activeCount <= l.runningCount {
		return maxWorkersPerProcessor * l.queue.processorCount
	}
	return l.queue.processorCount
}

func (l *eventLoop) getQueueLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.length
}

// enqueue takes over t, and its request if it has one.
func (l *eventLoop) enqueue(t *task) {
	t.setQueueStart(t.enqueueTime.UnixNano())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.push(t); l.runningCount == 0 {
		l.startWorkerLocked()
	}
}

func (l *eventLoop) finishTask(t *task, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.finish(t, duration); l.runningCount == 0 && l.queue.length > 0 {
		l.startWorkerLocked()
	}
}

// wake starts the loop, or makes it look for tasks that have timed out while all active ones wait for the disk.
func (l *eventLoop) wake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runningCount == 0 {
		l.startWorkerLocked()
	}
}

func (l *eventLoop) startWorkerLocked() {
	l.runningCount++
	go (&worker{loop: l, batchStart: time.Now()}).run()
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
		now := time.Now()
		phase, excessLag := l.handler.getExecutionPhase(now), l.handler.getExcessLag()
		if excessLag > maxExcessLag {
			phase = replica.ExecutionPrioritized
		}
		if w.hasFinishedBatch(now, phase == replica.ExecutionPrioritized) {
			w.yield()
			continue
		}
		t, action := l.takeTask(now, phase, excessLag)
		switch action {
		case startAction, refuseAction:
			w.taskCount++
			w.runTask(t, action == refuseAction)
		case yieldAction:
			w.yield()
		case sleepAction:
			if !w.sleep() {
				return
			}
		case exitAction:
			return
		}
	}
}

func (w *worker) hasFinishedBatch(now time.Time, hasExecutionPriority bool) bool {
	if hasExecutionPriority && w.taskCount >= priorityBatchLength {
		return true
	}
	elapsed := now.Sub(w.batchStart)
	return elapsed >= w.batchCredit && (w.taskCount >= batchLength || w.taskCount > 0 && elapsed >= batchDuration)
}

func (w *worker) runTask(t *task, hasTimedOut bool) {
	t.setQueueStart(0)
	switch {
	case t.request != nil:
		t.request.connection.worker = w
		w.loop.handler.answerRequest(t.request, hasTimedOut)
	case hasTimedOut:
		t.outcome <- errQueueTimeout
	default:
		t.outcome <- nil
	}
}

// workerAction is the next step of a worker. After sleepAction and exitAction, it no longer counts as running.
type workerAction int

const (
	startAction workerAction = iota
	refuseAction
	yieldAction
	sleepAction
	exitAction
)

// takeTask returns a task with startAction and refuseAction.
func (l *eventLoop) takeTask(now time.Time, phase replica.ExecutionPhase, excessLag time.Duration) (*task, workerAction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxWorkerCount := l.getMaxWorkerCount(phase)
	if q := &l.queue; q.length > 0 && l.runningCount <= maxWorkerCount {
		activeLimit := max(2, l.maxActiveCount>>max(0, (excessLag-maxExcessLag)/halvingLag))
		runnableCount := 0
		if q.activeCount >= q.processorCount { // Tasks that have left their workers are not bounded by the batches.
			runnableCount = l.countRunnable()
		}
		t, hasTimedOut := q.pop(now, q.activeCount < activeLimit && (phase != replica.ExecutionPrioritized || runnableCount == 0), runnableCount)
		if t != nil && q.length > l.runningCount*batchLength/2 && l.runningCount < min(maxWorkerCount, activeLimit) {
			l.startWorkerLocked()
		}
		switch {
		case hasTimedOut:
			return t, refuseAction
		case t != nil:
			return t, startAction
		// No task reports that the goroutines have run, so one worker has to look again. Several would count each other.
		case runnableCount > 0 && q.activeCount < activeLimit && l.runningCount == 1:
			return nil, yieldAction
		}
	}
	if l.runningCount--; l.runningCount > 0 || l.hasSleeper {
		return nil, exitAction
	}
	l.hasSleeper = true
	return nil, sleepAction
}

func (w *worker) yield() {
	start := time.Now()
	w.loop.poller.yield()
	w.poll(false)
	w.batchCredit = min(w.batchStart.Sub(start), maxBatchCredit)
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
	w.next, w.taskCount, w.batchStart, w.batchCredit = 0, 0, time.Now(), 0
	return isOpen
}
