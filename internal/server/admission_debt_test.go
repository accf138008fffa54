package server

import (
	"testing"
	"time"
)

// Each of the writes that wait for the disk together is charged the whole stall, and the queries then go first until that debt is paid.
func TestKnownIssueDiskStallStarvesWritesInAReadOverload(t *testing.T) {
	const stalledCount, stall, duration = 20, 500 * time.Millisecond, 7 * time.Second
	queue := &admissionQueue{processorCount: 1}
	query, write := &task{class: queue.addClass()}, &task{class: queue.addClass()}
	for range stalledCount {
		queue.push(write)
		queue.pop(time.Time{}, true, 0)
	}
	for range stalledCount {
		queue.finish(write, stall)
	}
	if usedTimes := serveBacklogs(queue, map[*task]time.Duration{query: time.Millisecond, write: time.Millisecond}, duration); usedTimes[write] > 0 {
		t.Errorf("the writes got %v of the %v after the stall, expected nothing while the known issue exists", usedTimes[write], duration)
	}
}
