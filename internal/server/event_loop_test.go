package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica"
)

// diskHandler makes each read wait, as for the disk, until the test sends to diskResults.
type diskHandler struct {
	loop        *eventLoop
	lag         atomic.Int64
	diskResults chan struct{}
	// outcomes receives true when a read starts to execute, and false when one has timed out.
	outcomes chan bool
}

func (h *diskHandler) serveConnection(*connection) {}

func (h *diskHandler) getExecutionPhase(time.Time) replica.ExecutionPhase {
	return replica.ExecutionIdle
}

func (h *diskHandler) getExcessLag() time.Duration { return time.Duration(h.lag.Load()) }

func (h *diskHandler) answerRequest(r *request, hasTimedOut bool) {
	if h.outcomes <- !hasTimedOut; !hasTimedOut {
		r.task.start()
		r.connection.leaveLoop()
		<-h.diskResults
		r.task.Release()
	}
}

func (h *diskHandler) enqueueRead(class *taskClass, age time.Duration) {
	r := &request{connection: &connection{}}
	r.task = task{loop: h.loop, class: class, request: r, enqueueTime: time.Now().Add(-age)}
	h.loop.enqueue(&r.task)
}

func TestNoFurtherTaskStartsWhileGoroutinesWaitForProcessors(t *testing.T) {
	const processorCount = 2
	for _, test := range []struct {
		runnableCount int
		phase         replica.ExecutionPhase
		expected      workerAction
	}{
		{processorCount*maxRunnablePerProcessor - 1, replica.ExecutionIdle, startAction},
		{processorCount * maxRunnablePerProcessor, replica.ExecutionIdle, yieldAction},
		{0, replica.ExecutionPrioritized, startAction},
		{1, replica.ExecutionPrioritized, yieldAction},
	} {
		l := newEventLoop(nil, &diskHandler{}, 100)
		l.queue.processorCount, l.runningCount = processorCount, 1
		l.countRunnable = func() int { return test.runnableCount }
		class := l.queue.addClass()
		// Each processor may have an active task in any case.
		for index, expected := range []workerAction{startAction, startAction, test.expected} {
			l.queue.push(&task{class: class})
			if _, action := l.takeTask(time.Time{}, test.phase, 0); action != expected {
				t.Errorf("%+v: action %d is %d, expected %d", test, index, action, expected)
			}
		}
	}
}

func TestReadsThatWaitForTheDiskAreLimitedAndNeverLost(t *testing.T) {
	const maxActiveCount = 16
	for lag, expectedActiveCount := range map[time.Duration]int{0: maxActiveCount, maxExcessLag: maxActiveCount, maxExcessLag + 2*halvingLag: maxActiveCount / 4, time.Hour: 2} {
		polled, err := newPoller()
		requireNoError(t, err)
		defer polled.close()
		h := &diskHandler{diskResults: make(chan struct{}), outcomes: make(chan bool)}
		defer close(h.diskResults)
		h.lag.Store(int64(lag))
		h.loop = newEventLoop(polled, h, maxActiveCount)
		h.loop.countRunnable = func() int { return 0 }
		class := h.loop.queue.addClass()
		requireOutcome := func(age time.Duration, expected bool) {
			t.Helper()
			h.enqueueRead(class, age)
			if actual := <-h.outcomes; actual != expected {
				t.Fatalf("with a lag of %s, a read of age %s executes: %v, expected %v", lag, age, actual, expected)
			}
		}
		// These reads do not time out within the test.
		const futureAge = -time.Hour
		for range expectedActiveCount {
			requireOutcome(futureAge, true)
		}
		requireOutcome(maxQueueTimeout, false)
		h.enqueueRead(class, futureAge)
		select {
		case <-h.outcomes:
			t.Fatalf("with a lag of %s, more than %d reads execute", lag, expectedActiveCount)
		case <-time.After(50 * time.Millisecond):
		}
		if h.diskResults <- struct{}{}; !<-h.outcomes {
			t.Fatal("the queued read was refused although an active one had finished")
		}
	}
}

func TestBatchLastsAsLongAsItsYieldUnlessExecutionHasPriority(t *testing.T) {
	const longYield = 5 * batchDuration
	for _, test := range []struct {
		credit, elapsed                time.Duration
		taskCount                      int
		hasExecutionPriority, expected bool
	}{
		{0, 0, batchLength - 1, false, false},
		{0, 0, batchLength, false, true},
		{0, batchDuration, 1, false, true},
		{longYield, longYield - 1, 10 * batchLength, false, false},
		{longYield, longYield, 1, false, true},
		{longYield, 0, priorityBatchLength, true, true},
	} {
		w := worker{taskCount: test.taskCount, batchCredit: test.credit}
		if actual := w.hasFinishedBatch(w.batchStart.Add(test.elapsed), test.hasExecutionPriority); actual != test.expected {
			t.Errorf("%+v: the batch has finished: %v", test, actual)
		}
	}
}

// busyHandler keeps each worker in its first task until the test ends.
type busyHandler struct {
	diskHandler
	ctx context.Context
}

func (*busyHandler) getExecutionPhase(time.Time) replica.ExecutionPhase {
	return replica.ExecutionContinuous
}

func (h *busyHandler) answerRequest(r *request, _ bool) {
	<-h.ctx.Done()
	r.connection.worker.isDetached = true
}

// The Go scheduler divides busy processors equally among the goroutines, however many a write overload makes runnable.
func TestKnownIssueReadsGetUnderHalfOfTheGoroutinesOfAWriteOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processorCount, runnableCount = 2, 16
		l := newEventLoop(nil, &busyHandler{ctx: t.Context()}, 100)
		l.queue.processorCount, l.countRunnable = processorCount, func() int { return runnableCount }
		for range 1000 {
			l.queue.push(&task{class: l.queryClass, request: &request{connection: &connection{}}, enqueueTime: time.Now()})
		}
		l.wake()
		if synctest.Wait(); l.runningCount == 0 || l.runningCount >= runnableCount {
			t.Errorf("%d workers run beside %d other goroutines, expected some but fewer while the known issue exists", l.runningCount, runnableCount)
		}
	})
}

func TestContinuousExecutionAddsWorkersUntilItPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processorCount = 2
		l := newEventLoop(nil, &busyHandler{ctx: t.Context()}, 100)
		l.queue.processorCount, l.countRunnable = processorCount, func() int { return 0 }
		for range 100 {
			l.queue.push(&task{class: l.queryClass, request: &request{connection: &connection{}}, enqueueTime: time.Now()})
		}
		l.wake()
		if synctest.Wait(); l.runningCount != 3*processorCount {
			t.Fatalf("%d workers run, expected %d", l.runningCount, 3*processorCount)
		}
		l.queryClass.activeCount++
		if count := l.getMaxWorkerCount(replica.ExecutionContinuous); count != processorCount {
			t.Errorf("beside a query that waits for the disk, %d workers may run, expected %d", count, processorCount)
		}
		for _, expected := range []workerAction{exitAction, exitAction, exitAction, exitAction, startAction} {
			if _, action := l.takeTask(time.Now(), replica.ExecutionIdle, 0); action != expected {
				t.Fatalf("after a pause of execution, a worker has action %d, expected %d", action, expected)
			}
		}
	})
}
