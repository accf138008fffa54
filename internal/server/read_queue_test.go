package server

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// describePops queues reads of the given ages, and pops until the queue returns none or maxCount execute. It
// returns for each read 'a' if it was admitted, 'r' if it was refused and '-' if it still waits.
func describePops(maxCount int, ages ...time.Duration) string {
	now, queue, indexes := time.Now(), readQueue{processorCount: 1}, map[*request]int{}
	for index, age := range ages {
		r := &request{enqueueTime: now.Add(-age)}
		indexes[r] = index
		queue.push(r)
	}
	outcomes := []byte(strings.Repeat("-", len(ages)))
	for r, hasTimedOut := queue.pop(now, maxCount > 0); r != nil; r, hasTimedOut = queue.pop(now, maxCount > 0) {
		if outcomes[indexes[r]] = 'r'; !hasTimedOut {
			outcomes[indexes[r]], maxCount = 'a', maxCount-1
		}
	}
	return string(outcomes)
}

func TestReadQueueOrder(t *testing.T) {
	for _, test := range []struct {
		ages     []time.Duration
		maxCount int
		expected string
	}{
		{[]time.Duration{3, 2, 1}, 2, "aa-"},
		{[]time.Duration{newestFirstDelay + 1, 2, 1}, 2, "-aa"},
		{[]time.Duration{minQueueTimeout, 3, 2, 1}, 2, "raa-"},
		{[]time.Duration{3, 2, 1}, 1, "a--"},
		{[]time.Duration{minQueueTimeout, 1}, 0, "r-"},
	} {
		if actual := describePops(test.maxCount, test.ages...); actual != test.expected {
			t.Errorf("reads of ages %v with room for %d: outcomes are %q, expected %q", test.ages, test.maxCount, actual, test.expected)
		}
	}
}

func TestALongQueueHoldsReadsLonger(t *testing.T) {
	ages := slices.Repeat([]time.Duration{2 * minQueueTimeout}, 2*int(maxQueueTimeout/refusalInterval))
	ages[0] = maxQueueTimeout
	if outcomes := describePops(0, ages...); outcomes != "r"+strings.Repeat("-", len(ages)-1) {
		t.Errorf("%d reads were refused, expected only the one of age %s", strings.Count(outcomes, "r"), maxQueueTimeout)
	}
}
