package simulation

import (
	"testing"
	"time"
)

// Under a backlog, a payload holds the writes of several block intervals.
func TestElectionKeepsTheSizeOfTheBlocks(t *testing.T) {
	t.Parallel()
	const blockBytes, payloadInterval = 60_000, 800 * time.Millisecond
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	var nextPayload time.Duration
	c.takeWrites = func(int) int {
		if c.now < nextPayload {
			return 1
		}
		nextPayload = c.now + payloadInterval
		return blockBytes
	}
	c.runFor(5 * time.Second)
	var limits []int
	c.takeWrites = func(targetBytes int) int {
		limits = append(limits, targetBytes)
		return 1
	}
	c.crashProcess(c.machines[c.findLeader().index])
	c.runFor(3 * time.Second)
	if len(limits) == 0 || limits[0] > blockBytes*101/100 || limits[0] < blockBytes*99/100 {
		t.Errorf("the new leader's block limits are %v, expected the first within 1%% of %d", limits, blockBytes)
	}
}
