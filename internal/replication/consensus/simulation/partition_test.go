package simulation

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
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
	c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, bandwidth: bandwidth, keys: newKeyring(t, voterCount)})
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

// A change of any message changes which seeds miss a limit, so the test bounds their number: about 2% do. If a new leader
// fills its link with copies of blocks, 20% do. A miss must stay within the times of docs/known-issues.md.
func TestLoadedPartitionKeepsTheTimeLimits(t *testing.T) {
	t.Parallel()
	const seedCount, maxMissCount, maxGap, maxFirstRead = 30, 1, 3600 * time.Millisecond, 4400 * time.Millisecond
	var missCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(4) // A seed takes about 10 s of a core, which the tests of other packages need too.
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		group.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				times := measureLoadedPartition(t, seed)
				if times.gap > failoverLimit || times.firstRead > readLimit {
					missCount.Add(1)
				}
				if times.gap > maxGap || times.firstRead > maxFirstRead {
					t.Errorf("%v, expected at most %v and %v even in a miss", times, maxGap, maxFirstRead)
				}
			})
			return nil
		})
	}
	_ = group.Wait()
	if missCount.Load() > maxMissCount {
		t.Errorf("%d of %d seeds exceed %v or %v, expected at most %d", missCount.Load(), seedCount, failoverLimit, readLimit, maxMissCount)
	}
}

// This seed is the miss that the test above allows. See journal/failover-writes.md.
func TestKnownIssueLoadedPartitionCanExceedTheLimit(t *testing.T) {
	t.Parallel()
	if times := measureLoadedPartition(t, 28); times.gap <= failoverLimit && times.firstRead <= readLimit {
		t.Errorf("%v, expected the known issue", times)
	}
}
