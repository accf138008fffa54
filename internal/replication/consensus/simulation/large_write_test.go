package simulation

import (
	"testing"
	"time"
)

// countElectionsForOneMegabyte commits 1 MB in blocks of getBlockBytes. The leader's uplink carries its three copies in 2.4 s.
func countElectionsForOneMegabyte(t *testing.T, getBlockBytes func(targetBytes int) int) int {
	t.Helper()
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 2 * time.Millisecond, bandwidth: 1_250_000, keys: newKeyring(t, 4)})
	leaderCount, remainingBytes := len(c.history.leaders), 1_000_000
	c.takeWrites = func(targetBytes int) int {
		byteCount := min(getBlockBytes(targetBytes), remainingBytes)
		remainingBytes -= byteCount
		return byteCount
	}
	c.runFor(10 * time.Second)
	if requireNoViolation(t, c); remainingBytes > 0 {
		t.Errorf("%d bytes were not proposed, expected none", remainingBytes)
	}
	return len(c.history.leaders) - leaderCount
}

// A leader splits a write at the block's target size. See journal/bugs/large-write-deposes-leaders.md.
func TestLargeWriteOnNarrowLinksKeepsTheLeader(t *testing.T) {
	t.Parallel()
	if electionCount := countElectionsForOneMegabyte(t, func(targetBytes int) int { return targetBytes }); electionCount != 0 {
		t.Errorf("the segments caused %d elections, expected none", electionCount)
	}
	if countElectionsForOneMegabyte(t, func(int) int { return 1_000_000 }) == 0 {
		t.Error("the whole write caused no election, expected links that are too narrow for it")
	}
}
