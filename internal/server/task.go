package server

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

var errQueueTimeout = &api.Refusal{Code: api.Overloaded, Message: "the request timed out in the queue"}

// task is the admission of one request, handshake or batch of signature checks. It implements replica.Admission.
//
// Invariant: its owner computes, or reads the state, only while the task is active. It releases the task before it waits for a
// client, a root, a block or memory, so that no client decides how long a task is active. Only buildStep.waitClass, which has no other work, differs.
type task struct {
	loop    *eventLoop
	class   *taskClass
	flowKey flowKey
	// connection is nil for a task that serves many clients.
	connection *connection
	// request, unless nil, has no goroutine yet, and starts on the worker that admits it. Otherwise the owner waits for outcome.
	request *request
	outcome chan error
	// startTime is zero unless the task is active. The owner sets it, so that it omits the wait for a processor.
	startTime time.Time

	// The admissionQueue uses these. isContinuation means that the task has been active before.
	isContinuation bool
	flowIndex      int
	enqueueTime    time.Time
	older, newer   *task
}

// Acquire implements replica.Admission. Unless the task is active, the caller must have left the event loop.
func (t *task) Acquire() error {
	if !t.startTime.IsZero() {
		return nil
	}
	if t.outcome == nil {
		t.outcome = make(chan error, 1)
	}
	t.request, t.enqueueTime = nil, time.Now()
	t.loop.enqueue(t)
	if err := <-t.outcome; err != nil {
		return err
	}
	t.start()
	return nil
}

// start is for the owner of a task that the loop has admitted.
func (t *task) start() { t.startTime, t.isContinuation = time.Now(), true }

// tryMove continues an active task in class, and reports false if that would need a wait.
func (t *task) tryMove(class *taskClass) bool {
	now := time.Now()
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	isMoved := t.loop.queue.tryMove(t, now.Sub(t.startTime), class)
	if isMoved {
		t.startTime = now
	}
	return isMoved
}

// setQueueStart sets that field of the connection for a new request. The eviction of any other would waste work.
func (t *task) setQueueStart(unixNanoseconds int64) {
	if t.connection != nil && !t.isContinuation {
		t.connection.queueStart.Store(unixNanoseconds)
	}
}

// Release implements replica.Admission.
func (t *task) Release() {
	if !t.startTime.IsZero() {
		t.loop.finishTask(t, time.Since(t.startTime))
		t.startTime = time.Time{}
	}
}
