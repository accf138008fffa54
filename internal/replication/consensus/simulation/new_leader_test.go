package simulation

import (
	"testing"
	"time"
)

// A new leader knows nothing about its uplink, and must learn it before its queue refuses a write.
func TestNewLeaderWorksOffTheWritesOfTheElection(t *testing.T) {
	t.Parallel()
	// The leader's queue refuses a write after maxWait. The writes of the election arrive with its first block.
	const timePerByte, maxWait = time.Second / 600_000, 1500 * time.Millisecond
	for _, latency := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: latency, keys: newKeyring(t, 4)})
		oldestArrival := c.now
		var termStart, longestWait time.Duration
		var oldLeader *machine
		c.takeWrites = func(targetBytes int) int {
			if oldLeader != nil {
				if termStart == 0 {
					termStart = c.now
				}
				longestWait = max(longestWait, c.now-max(oldestArrival, termStart))
			}
			byteCount := min(int((c.now-oldestArrival)/timePerByte), targetBytes)
			oldestArrival += time.Duration(byteCount) * timePerByte
			return byteCount
		}
		c.runFor(10 * time.Second)
		oldLeader = c.findLeader()
		c.crashProcess(oldLeader)
		c.runFor(6 * time.Second)
		requireNoViolation(t, c)
		if t.Logf("links of %v: the longest wait is %v", latency, longestWait); termStart == 0 || longestWait > maxWait || c.now-oldestArrival > maxWait {
			t.Errorf("links of %v: a write waited for %v and the oldest has waited for %v, expected at most %v", latency, longestWait, c.now-oldestArrival, maxWait)
		}
	}
}
