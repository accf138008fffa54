package proofjoin

import (
	"context"
	"sync"
	"time"
)

// backgroundTask runs a function on behalf of all the calls that need it, one run at a time.
type backgroundTask struct {
	skipsIntervalAfterSuccess bool
	mutex                     sync.Mutex
	current                   *taskRun
	notBefore                 time.Time
}

type taskRun struct {
	start time.Time
	done  chan struct{}
	// err is valid once done is closed.
	err error
}

// start returns the run in progress, or starts one that begins interval after the last one ended.
func (t *backgroundTask) start(ctx context.Context, interval, timeout time.Duration, function func(context.Context) error) *taskRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current != nil {
		return t.current
	}
	run := &taskRun{start: time.Now(), done: make(chan struct{})}
	t.current = run
	time.AfterFunc(time.Until(t.notBefore), func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		run.err = function(ctx)
		t.mutex.Lock()
		if t.current = nil; run.err != nil || !t.skipsIntervalAfterSuccess {
			t.notBefore = time.Now().Add(interval)
		}
		t.mutex.Unlock()
		close(run.done)
	})
	return run
}

// getCurrent returns the run in progress, or nil.
func (t *backgroundTask) getCurrent() *taskRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}
