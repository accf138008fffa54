package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// readLimit is the promised time from the storage of a block to a verified read.
const readLimit = 3 * time.Second

func (c *cluster) listVoters() []uint32 {
	return c.history.newest.position.Membership.ListReplicas(consensus.RoleVoter)
}

// drawMinority returns the largest minority of the voters, at random. It has the leader, as its first
// element, exactly if includesLeader is set.
func (c *cluster) drawMinority(includesLeader bool) []uint32 {
	voters, leader := c.listVoters(), c.findLeader()
	count := (len(voters) - 1) / 2
	c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if leader != nil {
		voters = slices.DeleteFunc(voters, func(voter uint32) bool { return voter == leader.index })
		if includesLeader {
			voters = slices.Insert(voters, 0, leader.index)
		}
	}
	return voters[:count]
}

// pauseRepeatedly models a busy CPU: until the simulated time end, p runs for 3 ms between pauses.
func (c *cluster) pauseRepeatedly(p *process, pause, end time.Duration) {
	if c.now < end {
		p.isPaused = true
		c.schedule(pause, p.resume)
		c.schedule(pause+3*time.Millisecond, func() { c.pauseRepeatedly(p, pause, end) })
	}
}

// serviceTimes describes the certificates of a set of replicas during a period.
type serviceTimes struct {
	// gap is the longest time in which none of them served a new height.
	gap time.Duration
	// firstRead and lastRead are the longest times from the proposal of a committed block until one of
	// them served it, and until all did.
	firstRead, lastRead time.Duration
}

func (s serviceTimes) String() string {
	return fmt.Sprintf("gap %d ms, first read %d ms, last read %d ms", s.gap.Milliseconds(), s.firstRead.Milliseconds(), s.lastRead.Milliseconds())
}

func (s serviceTimes) getMaximum(other serviceTimes) serviceTimes {
	return serviceTimes{max(s.gap, other.gap), max(s.firstRead, other.firstRead), max(s.lastRead, other.lastRead)}
}

// getAgeOfSuccessor returns the age of the block after height, or 0 if that is not committed.
func (c *cluster) getAgeOfSuccessor(height uint64) time.Duration {
	if height >= c.history.newest.header.Height {
		return 0
	}
	return time.Duration(c.getTrueWall()-c.history.headers[height+1].Timestamp) * time.Microsecond
}

// measureService runs for duration, and returns the times of the voters that are not in excluded.
func (c *cluster) measureService(duration time.Duration, excluded []uint32) (times serviceTimes) {
	measured := slices.DeleteFunc(c.listVoters(), func(voter uint32) bool { return slices.Contains(excluded, voter) })
	var highest uint64
	lastProgress := c.now
	c.runUntil(duration, func() bool {
		gap, lowest := c.now-lastProgress, uint64(math.MaxUint64)
		for _, voter := range measured {
			height := c.machines[voter].process.certified.Height
			if lowest = min(lowest, height); height > highest {
				highest, lastProgress = height, c.now
			}
		}
		times = times.getMaximum(serviceTimes{gap, c.getAgeOfSuccessor(highest), c.getAgeOfSuccessor(lowest)})
		return false
	})
	return times
}

type slowness struct {
	name   string
	inject func(c *cluster, replicas []uint32)
}

func listSlownesses() (kinds []slowness) {
	for _, delay := range []time.Duration{250 * time.Millisecond, 600 * time.Millisecond, 1100 * time.Millisecond} {
		kinds = append(kinds, slowness{"links_" + delay.String(), func(c *cluster, replicas []uint32) { c.delayLinks(delay, replicas...) }})
	}
	return append(kinds, slowness{"busy_cpu", func(c *cluster, replicas []uint32) {
		for _, index := range replicas {
			c.schedule(c.drawDuration(0, 100*time.Millisecond), func() {
				c.pauseRepeatedly(c.machines[index].process, c.drawDuration(500*time.Millisecond, 750*time.Millisecond), time.Hour)
			})
		}
	}})
}

// The fast voters are exactly a quorum, so one of them behind a slow relay delays every certificate.
// 150 voters have a grid with sections.
func TestSlowMinorityIsBypassed(t *testing.T) {
	// settledLimit is less than one slow hop in each of the five passes of a block through the tree.
	const onsetDuration, settledDuration, settledLimit = 5 * time.Second, 3 * time.Second, 250 * time.Millisecond
	for voterCount, seedCount := range map[int]uint64{12: 10 * *scenarioSeeds, 60: *scenarioSeeds, max(*fleetVoters, 150): *scenarioSeeds} {
		keys := newKeyring(t, voterCount)
		for _, kind := range listSlownesses() {
			for _, includesLeader := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d_voters/%s/leader_%t", voterCount, kind.name, includesLeader), func(t *testing.T) {
					t.Parallel()
					var worstOnset, worstSettled serviceTimes
					for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
						c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, keys: keys})
						// Links outside the leader's tree become idle.
						c.runFor(2 * time.Second)
						slow := c.drawMinority(includesLeader)
						c.tracef("inject %s at %v", kind.name, slow)
						kind.inject(c, slow)
						onset, limit := c.measureService(onsetDuration, slow), settledLimit
						// A slow leader stays if its delay is under 2.5 block intervals, and a busy one needs several turns to hand over.
						fast := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(slow, m.index) })]
						if slices.Contains(slow, c.history.leaders[c.history.blockTerms[fast.process.certified.Height]]) {
							limit = readLimit
						}
						settled := c.measureService(settledDuration, slow)
						requireNoViolation(t, c)
						if onset.gap > failoverLimit || onset.lastRead > readLimit {
							t.Errorf("seed %d: %v, expected at most %v and %v", seed, onset, failoverLimit, readLimit)
						}
						if settled.lastRead > limit || settled.gap > limit+250*time.Millisecond {
							t.Errorf("seed %d: %v after %v, expected a last read of at most %v", seed, settled, onsetDuration, limit)
						}
						worstOnset, worstSettled = worstOnset.getMaximum(onset), worstSettled.getMaximum(settled)
					}
					t.Logf("%s: worst %v; later %v", t.Name(), worstOnset, worstSettled)
				})
			}
		}
	}
}

// With round trips of 80 ms, a campaign among exactly a quorum outlasts the time after which a delay counts as
// usual. Its voters also fetch the entries that they have dropped.
func TestSlowLeaderOfDistantVotersIsReplaced(t *testing.T) {
	t.Parallel()
	keys := newKeyring(t, 16)
	var worst serviceTimes
	for seed := *firstSeed; seed < *firstSeed+30**scenarioSeeds; seed++ {
		c := startSteadyCluster(t, options{seed: seed, voterCount: 16, latency: 40 * time.Millisecond, keys: keys})
		slow, delay := c.drawMinority(true), c.drawDuration(300*time.Millisecond, 1100*time.Millisecond)
		c.tracef("inject a delay of %v at %v", delay, slow)
		c.delayLinks(delay, slow...)
		times := c.measureService(8*time.Second, slow)
		requireNoViolation(t, c)
		if worst = worst.getMaximum(times); times.gap > failoverLimit || times.firstRead > readLimit {
			t.Errorf("seed %d: %v at a delay of %v, expected at most %v and %v", seed, times, delay, failoverLimit, readLimit)
		}
	}
	t.Logf("worst %v", worst)
}

// The leader's messages stay prompt, so only the round trips of their links show this delay.
func TestLeaderWithSlowInboundLinksIsReplaced(t *testing.T) {
	for _, voterCount := range []int{4, 30} {
		keys := newKeyring(t, voterCount)
		for _, roundTrip := range []time.Duration{4 * time.Millisecond, 80 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d_voters/%v", voterCount, roundTrip), func(t *testing.T) {
				t.Parallel()
				var worst serviceTimes
				for seed := *firstSeed; seed < *firstSeed+5**scenarioSeeds; seed++ {
					c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: roundTrip / 2, keys: keys})
					leader, delay := c.findLeader(), c.drawDuration(550*time.Millisecond, 1500*time.Millisecond)
					c.tracef("inject a delay of %v toward %d", delay, leader.index)
					c.network.getDelay = func(_, to uint32) time.Duration {
						if to != leader.index {
							return 0
						}
						return delay
					}
					times := c.measureService(5*time.Second, []uint32{leader.index})
					requireNoViolation(t, c)
					if worst = worst.getMaximum(times); times.gap > failoverLimit || times.firstRead > readLimit || c.findLeader() == leader {
						t.Errorf("seed %d: %v with %d leaders at a delay of %v, expected at most %v and %v, and a new leader",
							seed, times, len(c.history.leaders), delay, failoverLimit, readLimit)
					}
				}
				t.Logf("%s: worst %v", t.Name(), worst)
			})
		}
	}
}
