package simulation

import (
	"testing"
	"time"
)

// measureFlappingLeader stalls the links of the leader of 12 voters for stall in each period. It returns the longest
// time for which one of 50 KB of writes a second waits for a block.
func measureFlappingLeader(t *testing.T, seed uint64, keys *keyring, stall, period time.Duration) (longestWait time.Duration) {
	t.Helper()
	const timePerByte = time.Second / 50_000
	c := startSteadyCluster(t, options{seed: seed, voterCount: 12, latency: 2 * time.Millisecond, keys: keys})
	oldestArrival := c.now
	c.takeWrites = func(targetBytes int) int {
		byteCount := min(int((c.now-oldestArrival)/timePerByte), targetBytes)
		longestWait, oldestArrival = max(longestWait, c.now-oldestArrival), oldestArrival+time.Duration(byteCount)*timePerByte
		return byteCount
	}
	c.runFor(2 * time.Second)
	leader, start := c.findLeader().index, c.now
	// A link stalls at its first packet of the period, which comes later on one that is less busy.
	offsets := make([]time.Duration, c.voterCount)
	for index := range offsets {
		offsets[index] = c.drawDuration(0, period-stall)
	}
	c.network.getDelay = func(from, to uint32) time.Duration {
		if from != leader && to != leader {
			return 0
		}
		peer := from + to - leader
		return max(stall-(c.now-start+period-offsets[peer])%period, 0)
	}
	c.runFor(20 * time.Second)
	requireNoViolation(t, c)
	return max(longestWait, c.now-oldestArrival)
}

// Stalls below the election timeout keep the leader, which has one or two round trips between them.
func TestFlappingLeaderKeepsUpWithTheWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	t.Parallel()
	// The leader's queue refuses a write after maxWait.
	const maxWait, ms = 1500 * time.Millisecond, time.Millisecond
	keys := newKeyring(t, 12)
	for stall := 500 * ms; stall < time.Second; stall += 100 * ms {
		for seed := range uint64(4) {
			if wait := measureFlappingLeader(t, seed, keys, stall, stall+100*ms); wait > maxWait {
				t.Errorf("seed %d, stalls of %v: a write waited for %v, expected at most %v", seed, stall, wait, maxWait)
			}
		}
	}
}
