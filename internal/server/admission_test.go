package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// describeDispatch queues reads of the given ages and dispatches once. It returns for each read
// 'a' if it was admitted, 'r' if it was refused and '-' if it still waits.
func describeDispatch(a *admission, maxCount int, ages ...time.Duration) string {
	now := time.Now()
	var reads []queuedRead
	for _, age := range ages {
		reads = append(reads, queuedRead{now.Add(-age), make(chan bool, 1)})
	}
	a.queue = append(a.queue, reads...)
	a.dispatch(now, maxCount)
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
		ages     []time.Duration
		maxCount int
		expected string
	}{
		{[]time.Duration{3, 2, 1}, 2, "aa-"},
		{[]time.Duration{newestFirstDelay + 1, 2, 1}, 2, "-aa"},
		{[]time.Duration{minQueueTimeout, 3, 2, 1}, 2, "raa-"},
		{[]time.Duration{3, 2, 1}, 1, "a--"},
		{[]time.Duration{minQueueTimeout, 1}, -1, "r-"},
	} {
		if actual := describeDispatch(&admission{processorCount: 1}, test.maxCount, test.ages...); actual != test.expected {
			t.Errorf("reads of ages %v with room for %d: outcomes are %q, expected %q", test.ages, test.maxCount, actual, test.expected)
		}
	}
}

func TestALongQueueHoldsReadsLonger(t *testing.T) {
	ages := slices.Repeat([]time.Duration{2 * minQueueTimeout}, 2*int(maxQueueTimeout/refusalInterval))
	ages[0] = maxQueueTimeout
	if outcomes := describeDispatch(&admission{processorCount: 1}, 0, ages...); outcomes != "r"+strings.Repeat("-", len(ages)-1) {
		t.Errorf("%d reads were refused, expected only the one of age %s", strings.Count(outcomes, "r"), maxQueueTimeout)
	}
}

func TestQueuedReadsAreAdmittedOrRefusedAndNeverLost(t *testing.T) {
	// A lagging replica has the lower limit.
	a := newAdmission(100, func() time.Duration { return time.Hour })
	a.processorCount = 1
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := a.run(ctx); err != nil {
			t.Error(err)
		}
	})
	for range minActiveLimit {
		if !a.waitToEnter() {
			t.Fatal("a read within the limit was refused")
		}
	}
	if a.waitToEnter() || a.tryEnter() {
		t.Fatal("a read was admitted beyond the limit")
	}
	a.leave()
	if !a.waitToEnter() {
		t.Fatal("a read was refused although one had left")
	}
	cancel()
	running.Wait()
	if a.waitToEnter() || a.active.Load() != minActiveLimit {
		t.Errorf("after the end a read was admitted, or %d are active, expected %d", a.active.Load(), minActiveLimit)
	}
}
