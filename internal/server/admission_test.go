package server

import (
	"context"
	"sync"
	"testing"
	"time"
)

// describeDispatch queues reads of the given ages and dispatches once. It returns for each read
// 'a' if it was admitted, 'r' if it was refused and '-' if it still waits.
func describeDispatch(a *admission, ages ...time.Duration) string {
	now := time.Now()
	var reads []queuedRead
	for _, age := range ages {
		reads = append(reads, queuedRead{now.Add(-age), make(chan bool, 1)})
	}
	a.queue = append(a.queue, reads...)
	a.dispatch(now, a.activeLimit)
	var outcomes []byte
	for _, read := range reads {
		outcome := byte('-')
		if len(read.admitted) > 0 {
			outcome = map[bool]byte{true: 'a', false: 'r'}[<-read.admitted]
		}
		outcomes = append(outcomes, outcome)
	}
	return string(outcomes)
}

func TestDispatchOrder(t *testing.T) {
	for _, test := range []struct {
		ages        []time.Duration
		activeCount int64
		expected    string
	}{
		{[]time.Duration{3, 2, 1}, 0, "aa-"},
		{[]time.Duration{newestFirstDelay + 1, 2, 1}, 0, "-aa"},
		{[]time.Duration{queueTimeout, 3, 2, 1}, 0, "raa-"},
		{[]time.Duration{3, 2, 1}, 9, "a--"},
		{[]time.Duration{queueTimeout, 1}, 11, "r-"},
	} {
		a := &admission{dispatchCount: 2, activeLimit: 10}
		a.active.Store(test.activeCount)
		if actual := describeDispatch(a, test.ages...); actual != test.expected {
			t.Errorf("reads of ages %v with %d active: outcomes are %q, expected %q", test.ages, test.activeCount, actual, test.expected)
		}
	}
}

func TestQueuedReadsAreAdmittedOrRefusedAndNeverLost(t *testing.T) {
	// A lagging replica has the lower limit.
	a := newAdmission(func() time.Duration { return time.Hour })
	a.laggingActiveLimit = 1
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := a.run(ctx); err != nil {
			t.Error(err)
		}
	})
	if !a.waitToEnter() {
		t.Fatal("the first read was refused")
	}
	if a.waitToEnter() || a.tryEnter() {
		t.Fatal("a second read was admitted beyond the limit of 1")
	}
	a.leave()
	if !a.waitToEnter() {
		t.Fatal("a read was refused although none was active")
	}
	cancel()
	running.Wait()
	if a.waitToEnter() || a.active.Load() != 1 {
		t.Errorf("after the end a read was admitted, or %d are active, expected 1", a.active.Load())
	}
}
