package simulation

import (
	"testing"
	"time"
)

// countElectionsForOneMegabyte commits 1 MB in writes of writeBytes. The leader's uplink carries its three copies in 2.4 s.
func countElectionsForOneMegabyte(t *testing.T, writeBytes int) int {
	t.Helper()
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 2 * time.Millisecond, bandwidth: 1_250_000, keys: newKeyring(t, 4)})
	leaderCount, remainingBytes := len(c.history.leaders), 1_000_000
	c.takeWrites = func(int) int {
		byteCount := min(writeBytes, remainingBytes)
		remainingBytes -= byteCount
		return byteCount
	}
	c.runFor(10 * time.Second)
	if requireNoViolation(t, c); remainingBytes > 0 {
		t.Errorf("%d bytes in writes of %d were not proposed, expected none", remainingBytes, writeBytes)
	}
	return len(c.history.leaders) - leaderCount
}

// See journal/bugs/large-write-deposes-leaders.md.
func TestKnownIssueLargeWriteOnNarrowLinksDeposesTheLeader(t *testing.T) {
	t.Parallel()
	if electionCount := countElectionsForOneMegabyte(t, 100_000); electionCount != 0 {
		t.Errorf("ten writes caused %d elections, expected none", electionCount)
	}
	if countElectionsForOneMegabyte(t, 1_000_000) == 0 {
		t.Error("one write caused no election, expected the known issue")
	}
}
