package simulation

import (
	"math"
	"slices"
	"testing"
	"time"
)

// Blocks take the leader tens of milliseconds to send and disks differ, so acknowledgements are
// spread out and heartbeats meet blocks in flight.
func TestPacketRatesOfLargeCluster(t *testing.T) {
	t.Parallel()
	const duration = 6 * time.Second
	voterCount := max(*fleetVoters, 100)
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, latency: 2 * time.Millisecond, bandwidth: 50_000_000, keys: newKeyring(t, voterCount)})
	c.payloadBytes = 400 * voterCount / 2
	for _, m := range c.machines {
		m.diskLatency = c.drawDuration(time.Millisecond, 50*time.Millisecond)
	}
	c.runFor(3 * time.Second)
	leader := c.findLeader()
	height := leader.process.certified.Height
	for _, m := range c.machines {
		m.packetCount, m.sentBytes = 0, 0
	}
	c.runFor(duration)
	requireNoViolation(t, c)
	var counts []int
	for _, m := range c.machines {
		counts = append(counts, m.packetCount)
	}
	slices.Sort(counts)
	width, blockCount := math.Ceil(math.Sqrt(float64(voterCount))), float64(leader.process.certified.Height-height)
	leaderCount, medianCount := float64(leader.packetCount), float64(counts[len(counts)/2])
	t.Logf("%.0f blocks; packets/s: leader %.0f, busiest relay %.0f, median replica %.0f; the leader sends %.0f bytes/s",
		blockCount, leaderCount/duration.Seconds(), float64(counts[len(counts)-2])/duration.Seconds(), medianCount/duration.Seconds(),
		float64(leader.sentBytes)/duration.Seconds())
	// Frequent statuses on all of a replica's links would alone be 13 packets per column and second.
	if leaderCount > 24*width*blockCount || medianCount > 8*width*duration.Seconds() {
		t.Errorf("the leader has %.0f packets per block and the median replica %.0f per second, expected at most %.0f and %.0f",
			leaderCount/blockCount, medianCount/duration.Seconds(), 24*width, 8*width)
	}
}

// On loaded machines every process pauses now and then, so links keep becoming slow and fast again.
func TestShortPausesKeepTheLeadersTrafficLow(t *testing.T) {
	t.Parallel()
	const voterCount, duration, maxPause, maxRunTime = 60, 10 * time.Second, 300 * time.Millisecond, 2 * time.Second
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, latency: 2 * time.Millisecond, keys: newKeyring(t, voterCount)})
	c.payloadBytes = 20_000
	leader := c.findLeader()
	measureCopies := func() float64 {
		sentBytes, payloadBytes := leader.sentBytes, c.history.payloadBytes
		c.runFor(duration)
		return float64(leader.sentBytes-sentBytes) / float64(c.history.payloadBytes-payloadBytes)
	}
	steadyCopies := measureCopies()
	c.pauseAllRandomly(maxPause, maxRunTime)
	copies := measureCopies()
	requireNoViolation(t, c)
	t.Logf("%d leaders; %.1f copies of each block without pauses, and %.1f with them", len(c.history.leaders), steadyCopies, copies)
	if len(c.history.leaders) > 1 || copies > 1.5*steadyCopies {
		t.Error("expected 1 leader and at most 50% more copies")
	}
}

// pauseAllRandomly makes every process alternate between pauses of up to maxPause and runs of up to maxRunTime.
func (c *cluster) pauseAllRandomly(maxPause, maxRunTime time.Duration) {
	for _, m := range c.machines {
		var startPause func()
		startPause = func() {
			pause := c.drawDuration(0, maxPause)
			m.process.isPaused = true
			c.schedule(pause, m.process.resume)
			c.schedule(pause+c.drawDuration(0, maxRunTime), startPause)
		}
		c.schedule(c.drawDuration(0, maxRunTime), startPause)
	}
}
