package flow

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyRecurringCommitStallsExtendTheHorizon(t *testing.T) {
	type block struct{ idleTime, commitTime, executionTime time.Duration }
	stalled, prompt := block{commitTime: 800 * ms}, block{idleTime: 100 * ms, commitTime: ms}
	for name, scenario := range map[string]struct {
		blocks   []block
		expected time.Duration
	}{
		"one stall":      {[]block{prompt, stalled, prompt}, 0},
		"two stalls":     {[]block{stalled, prompt, {commitTime: 600 * ms}, prompt}, 600 * ms},
		"long stalls":    {[]block{{commitTime: 5 * time.Second}, {commitTime: 5 * time.Second}}, maxCommitStall},
		"distant stalls": {[]block{stalled, {idleTime: 3 * time.Second, commitTime: 800 * ms}}, 0},
		"past stalls":    {append([]block{stalled, stalled}, slices.Repeat([]block{prompt}, 30)...), 0},
		"slow execution": {slices.Repeat([]block{{commitTime: ms, executionTime: time.Second}}, 5), 0},
		"idle leader":    {slices.Repeat([]block{{idleTime: time.Second, commitTime: ms}}, 5), 0},
	} {
		window, now := NewWindow(0, minInterval, Estimate{}), time.Duration(0)
		for index, next := range scenario.blocks {
			timestamp := int64(index + 1)
			now += next.idleTime
			window.AddProposal(now, timestamp, 1000)
			now += next.commitTime
			window.AddCommit(now, minInterval, timestamp)
			now += next.executionTime
			window.AddCertificate(now, minInterval, timestamp)
		}
		if window.stalls.recurring != scenario.expected {
			t.Errorf("%s: the horizon is extended by %v, expected %v", name, window.stalls.recurring, scenario.expected)
		}
	}
}
