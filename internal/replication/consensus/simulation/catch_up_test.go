package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// restartFollowerAfter stops a follower for downtime, and calls degrade just before it starts again.
func (c *cluster) restartFollowerAfter(downtime time.Duration, degrade func(*machine)) {
	follower := c.machines[(int(c.findLeader().index)+1)%len(c.machines)]
	c.crashProcess(follower)
	c.runFor(downtime)
	degrade(follower)
	c.startProcess(follower)
}

// The writes take at most half of the link, so the rest carries those of the downtime within 30 s.
func TestCatchUpFinishesOverANarrowLink(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{250_000, 1_250_000} {
		c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 6, latency: 2 * time.Millisecond, keys: newKeyring(t, 6)})
		for _, m := range c.machines {
			m.process.isCheckpointSuspended = true
		}
		c.payloadBytes = bytesPerSecond / 20
		c.restartFollowerAfter(30*time.Second, func(follower *machine) { follower.downlinkBandwidth = bytesPerSecond })
		start := c.now
		c.requireProgress(time.Minute)
		requireNoViolation(t, c)
		t.Logf("at %d B/s, the catch-up took %v", bytesPerSecond, c.now-start)
	}
}

func TestStateSyncStartsOverALongRoundTrip(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	c.restartFollowerAfter(5*logRetention, func(follower *machine) { c.delayLinksOf(follower, 350*time.Millisecond) })
	c.requireProgress(time.Minute)
	requireNoViolation(t, c)
	if c.history.stateSyncCount == 0 {
		t.Error("the follower caught up from the log, expected a state sync")
	}
}

// Only fetches of the full size outrun these writes.
func TestDistantVoterWithoutALogJoinsUnderHeavyWrites(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, rejoinUnderHeavyWrites(t, 300*time.Millisecond))
}

func rejoinUnderHeavyWrites(t *testing.T, roundTrip time.Duration) *cluster {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	c.payloadBytes = 600_000
	c.restartFollowerAfter(2*time.Second, func(follower *machine) {
		follower.disk.files = vfs.NewMem()
		c.delayLinksOf(follower, roundTrip/2)
	})
	c.requireProgress(30 * time.Second)
	return c
}

func (c *cluster) delayLinksOf(m *machine, delay time.Duration) {
	c.network.getDelay = func(from, to uint32) time.Duration {
		if from == m.index || to == m.index {
			return delay
		}
		return 0
	}
}

func TestCatchUpOfADistantVoterOutrunsTheWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	t.Parallel()
	requireNoViolation(t, rejoinUnderHeavyWrites(t, 500*time.Millisecond))
}

// Any crash makes the quorum wait for the rest of the catch-up. That of its source adds the timeout of a fetch.
func TestDeadSourceOfADistantVoterProlongsAnOutageLittle(t *testing.T) {
	t.Parallel()
	const voterCount, bytesPerSecond = 4, 800_000
	var gaps []time.Duration
	for offset := 1; offset < voterCount; offset++ {
		c := startSteadyCluster(t, options{seed: 1, voterCount: voterCount, latency: 2 * time.Millisecond, keys: newKeyring(t, voterCount)})
		for _, m := range c.machines {
			m.process.isCheckpointSuspended = true
		}
		c.payloadBytes = bytesPerSecond / 20
		var failing *machine
		c.restartFollowerAfter(10*time.Second, func(follower *machine) {
			follower.downlinkBandwidth, failing = bytesPerSecond, c.machines[(int(follower.index)+offset)%voterCount]
			c.delayLinksOf(follower, 150*time.Millisecond)
		})
		c.runFor(11 * time.Second)
		c.crashProcess(failing)
		gaps = append(gaps, c.measureLongestGap(40*time.Second))
		requireNoViolation(t, c)
	}
	t.Logf("the times without a new root are %v", gaps)
	if slices.Max(gaps)-slices.Min(gaps) > 5*time.Second {
		t.Error("one crash prolongs the outage by over 5s, expected at most that")
	}
}
