package simulation

import (
	"testing"
	"time"
)

// The limits of a steady load depend on the measured rate and, on slow links, on the measured delay.
func TestElectionKeepsTheSizeOfTheBlocks(t *testing.T) {
	t.Parallel()
	const payloadBytes = 60_000
	for _, load := range [][2]time.Duration{{2, 0}, {100, 0}, {2, 800}} {
		latency, payloadInterval := load[0]*time.Millisecond, load[1]*time.Millisecond
		var nextPayload time.Duration
		c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: latency, keys: newKeyring(t, 4)})
		var limits []int
		c.takeWrites = func(targetBytes int) int {
			limits = append(limits, targetBytes)
			if c.now < nextPayload {
				return 1
			}
			nextPayload = c.now + payloadInterval
			return min(payloadBytes, targetBytes)
		}
		c.runFor(10 * time.Second)
		oldCount := len(limits) + 1
		c.runUntil(time.Second, func() bool { return len(limits) == oldCount })
		c.crashProcess(c.findLeader())
		c.runFor(3 * time.Second)
		if len(limits) <= oldCount {
			t.Fatalf("links of %v: the new leader proposed no payload", latency)
		}
		if expected, actual := limits[oldCount-1], limits[oldCount]; payloadInterval == 0 && expected < payloadBytes || actual > expected*101/100 || actual < expected*99/100 {
			t.Errorf("links of %v: the new leader's first block limit is %d, expected within 1%% of the previous leader's last, %d", latency, actual, expected)
		}
	}
}
