package simulation

import (
	"math"
	"slices"
	"testing"
	"time"
)

const partitionSpread = 3600 * time.Millisecond

var partitionKinds = []struct {
	name  string
	isCut func(hasSenderApplied, hasReceiverApplied bool) bool
}{
	{"sender_drops", func(sender, _ bool) bool { return sender }},
	{"receiver_drops", func(_, receiver bool) bool { return receiver }},
	{"either_end_drops", func(sender, receiver bool) bool { return sender || receiver }},
}

// partitionGradually cuts off the largest minority, with the leader, within partitionSpread, and returns it.
func (c *cluster) partitionGradually(isCut func(hasSenderApplied, hasReceiverApplied bool) bool) []uint32 {
	minority := c.drawMinority(true)
	isInMinority, applyTimes := make([]bool, c.voterCount), make([]time.Duration, c.voterCount)
	for index := range applyTimes {
		isInMinority[index], applyTimes[index] = slices.Contains(minority, uint32(index)), c.now+c.drawDuration(0, partitionSpread)
	}
	c.tracef("partition %v, at the leader from %v", minority, applyTimes[minority[0]])
	c.network.isBlocked = func(from, to uint32) bool {
		return isInMinority[from] != isInMinority[to] && isCut(c.now >= applyTimes[from], c.now >= applyTimes[to])
	}
	return minority
}

// Each machine applies the partition at its own time, so routes pass through machines that are cut off a
// moment later. The larger side is exactly a quorum and is connected throughout, so every gap counts in
// full, from the last certificate of the old leader.
func TestGradualPartitionLeavesExactlyAQuorum(t *testing.T) {
	voterCount := max(*fleetVoters, 150)
	keys := newKeyring(t, voterCount)
	for _, kind := range partitionKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			var gaps []time.Duration
			var worst serviceTimes
			for seed := *firstSeed; seed < *firstSeed+*scenarioSeeds; seed++ {
				c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, keys: keys})
				c.runFor(2 * time.Second)
				minority := c.partitionGradually(kind.isCut)
				times := c.measureService(partitionSpread+failoverLimit+time.Second, minority)
				requireNoViolation(t, c)
				if times.gap > failoverLimit || times.firstRead > readLimit {
					t.Errorf("seed %d: %v, expected at most %v and %v", seed, times, failoverLimit, readLimit)
				}
				gaps, worst = append(gaps, times.gap), worst.getMaximum(times)
			}
			slices.Sort(gaps)
			t.Logf("%s: median gap %v, worst %v", t.Name(), gaps[len(gaps)/2], worst)
		})
	}
}

// measureLoadedPartition runs a gradual partition of at least 150 voters under 400 KB of writes a second. Each process pauses for
// up to 100 ms about once a second, and has the bandwidth for 1.6 copies of the writes per column of the grid.
func measureLoadedPartition(t *testing.T, seed uint64) serviceTimes {
	t.Helper()
	const bytesPerSecond = 400_000
	voterCount := max(*fleetVoters, 150)
	bandwidth := int(1.6 * bytesPerSecond * math.Sqrt(float64(voterCount)))
	// Each seed stands for the partition that it draws after a start-up check that ends with a majority.
	c := startSteadyCluster(t, options{
		seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, bandwidth: bandwidth, keys: newKeyring(t, voterCount), hasNewLogs: true,
	})
	blockMilliseconds := min(100+voterCount/50*20, 500)
	c.payloadBytes = bytesPerSecond * blockMilliseconds / 1000
	c.pauseAllRandomly(100*time.Millisecond, 2*time.Second)
	c.runFor(2 * time.Second)
	minority := c.partitionGradually(partitionKinds[seed%3].isCut)
	times := c.measureService(partitionSpread+2*failoverLimit, minority)
	requireNoViolation(t, c)
	t.Logf("%d voters, seed %d: %v", voterCount, seed, times)
	return times
}

// In these seeds, the new leader's link was busy with copies of blocks for so long that no certificate formed for about 3 s.
func TestLoadedPartitionKeepsTheTimeLimits(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6, 7, 12, 16, 20, 28, 40, 49} {
		if times := measureLoadedPartition(t, seed); times.gap > failoverLimit || times.firstRead > readLimit {
			t.Errorf("seed %d: %v, expected at most %v and %v", seed, times, failoverLimit, readLimit)
		}
	}
}

// The old leader commits a block now and then, and collects no certificate. See journal/failover-writes.md.
func TestKnownIssueLoadedPartitionCanExceedTheLimit(t *testing.T) {
	t.Parallel()
	if times := measureLoadedPartition(t, 47); times.gap <= failoverLimit && times.firstRead <= readLimit {
		t.Errorf("%v, expected the known issue", times)
	}
}
