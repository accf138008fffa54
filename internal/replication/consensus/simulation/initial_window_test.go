package simulation

import (
	"testing"
	"time"
)

// The limits of a steady load depend on the measured rate and, on slow links, on the measured delay.
func TestElectionKeepsTheSizeOfTheBlocks(t *testing.T) {
	t.Parallel()
	const payloadBytes = 60_000
	for _, latency := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: latency, keys: newKeyring(t, 4)})
		var limits []int
		c.takeWrites = func(targetBytes int) int {
			limits = append(limits, targetBytes)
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
		if expected, actual := limits[oldCount-1], limits[oldCount]; expected < payloadBytes || actual > expected*101/100 || actual < expected*99/100 {
			t.Errorf("links of %v: the new leader's first block limit is %d, expected within 1%% of the previous leader's last, %d", latency, actual, expected)
		}
	}
}
