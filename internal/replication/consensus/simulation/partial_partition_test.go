package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// drawUnusedIndexes returns the indexes that replacementCount replacements of a random voter leave.
func drawUnusedIndexes(seed uint64, voterCount, replacementCount int) (unused []uint32) {
	random, voters := rand.New(rand.NewPCG(seed, 3)), make([]uint32, voterCount)
	for position := range voters {
		voters[position] = uint32(position)
	}
	for replacement := range replacementCount {
		position := random.IntN(voterCount)
		unused, voters[position] = append(unused, voters[position]), uint32(voterCount+replacement)
	}
	return unused
}

// partitionPartially cuts the largest minority off from some of the other voters, but not from all, and returns it.
func (c *cluster) partitionPartially(includesLeader bool) []uint32 {
	minority := c.drawMinority(includesLeader)
	majority := slices.DeleteFunc(c.listVoters(), func(voter uint32) bool { return slices.Contains(minority, voter) })
	c.random.Shuffle(len(majority), func(i, j int) { majority[i], majority[j] = majority[j], majority[i] })
	unreachable := majority[:1+c.random.IntN(len(majority)-1)]
	c.tracef("partition %v from %v, of the voters %v", minority, unreachable, c.peers)
	isCut := func(from, to uint32) bool { return slices.Contains(minority, from) && slices.Contains(unreachable, to) }
	c.network.isBlocked = func(from, to uint32) bool { return isCut(from, to) || isCut(to, from) }
	return minority
}

// About a quarter of these partitions leave some voter without a route by rows to the leader, or from it.
func TestPartialPartitionLeavesNoVoterOfTheMajorityBehind(t *testing.T) {
	for voterCount, seedCount := range map[int]uint64{9: 40, 12: 20, 30: 3} {
		t.Run(fmt.Sprint(voterCount, "_voters"), func(t *testing.T) {
			t.Parallel()
			keys := newKeyring(t, voterCount)
			for seed := *firstSeed; seed < *firstSeed+seedCount**scenarioSeeds; seed++ {
				c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, keys: keys})
				times := c.measureService(5*time.Second, c.partitionPartially(seed%4 != 0))
				if requireNoViolation(t, c); times.gap > failoverLimit || times.lastRead > readLimit {
					t.Errorf("seed %d: %v, expected at most %v and %v", seed, times, failoverLimit, readLimit)
				}
			}
		})
	}
}

// In this schedule, a follower on a detour's path becomes the leader.
func TestDetoursFormNoCycleThroughANewLeader(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, runRandomSchedule(1186, newKeyring(t, maxRandomReplicas), bugNone, nil))
}

// A new member takes a new index, so replacements leave gaps in the relay's grid. See journal/bugs/partial-partition-after-replacements.md.
func TestPartialPartitionAfterReplacementsKeepsTheTimeLimits(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voterCount, replacementCount int
		seeds                        []uint64
	}{
		{4, 8, []uint64{17, 19, 31, 32, 33, 47}},
		{5, 200, []uint64{22, 59, 87}},
	} {
		keys := newKeyring(t, test.voterCount+test.replacementCount)
		for _, seed := range test.seeds {
			unused := drawUnusedIndexes(seed, test.voterCount, test.replacementCount)
			c := startSteadyCluster(t, options{seed: seed, voterCount: test.voterCount, unusedIndexes: unused, latency: 2 * time.Millisecond, keys: keys})
			times := c.measureService(5*time.Second, c.partitionPartially(seed%4 != 0))
			if requireNoViolation(t, c); times.gap > failoverLimit || times.lastRead > readLimit {
				t.Errorf("voters %v, seed %d: %v, expected at most %v and %v", c.peers, seed, times, failoverLimit, readLimit)
			}
		}
	}
}
