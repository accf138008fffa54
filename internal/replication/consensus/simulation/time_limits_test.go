package simulation

import (
	"slices"
	"testing"
	"time"
)

// timedScenario injects a fault with random parameters, and returns the time that the promises limit.
type timedScenario struct {
	name string
	// Seeds take the voter counts in turn.
	voterCounts []int
	latency     time.Duration
	limit       time.Duration
	run         func(c *cluster) time.Duration
}

func (s timedScenario) runSeed(t *testing.T, seed uint64, keys *keyring) time.Duration {
	t.Helper()
	c := startSteadyCluster(t, options{seed: seed, voterCount: s.voterCounts[seed%uint64(len(s.voterCounts))], latency: s.latency, keys: keys})
	duration := s.run(c)
	requireNoViolation(t, c)
	return duration
}

// measureWorstTime returns the longest time without a certificate or from a proposal to a read.
func (c *cluster) measureWorstTime(duration time.Duration, excluded []uint32) time.Duration {
	times := c.measureService(duration, excluded)
	return max(times.gap, times.firstRead)
}

func (c *cluster) measureLeaderCrash() time.Duration {
	leader := c.findLeader()
	c.crashProcess(leader)
	return c.measureFailover(leader)
}

// measureBareQuorumAfterSlowLinks crashes the leader and all other voters but a quorum, while the extra links that
// bypassed a slow minority are still open.
func (c *cluster) measureBareQuorumAfterSlowLinks() time.Duration {
	c.delayLinks(c.drawDuration(50*time.Millisecond, 1500*time.Millisecond), c.drawMinority(c.random.IntN(2) == 0)...)
	c.runFor(6 * time.Second)
	c.network.getDelay = nil
	c.requireProgress(25 * time.Second)
	leader := c.findLeader()
	for _, index := range c.drawMinority(true) {
		c.crashProcess(c.machines[index])
	}
	return c.measureFailover(leader)
}

func listTimedScenarios() []timedScenario {
	const near, far = 2 * time.Millisecond, 40 * time.Millisecond
	return []timedScenario{
		{"slow_leader", []int{4, 6, 10, 12, 16}, far, readLimit, func(c *cluster) time.Duration {
			slow := c.drawMinority(true)
			c.delayLinks(c.drawDuration(200*time.Millisecond, 800*time.Millisecond), slow...)
			return c.measureWorstTime(6*time.Second, slow)
		}},
		{"busy_minority", []int{4, 12}, near, readLimit, func(c *cluster) time.Duration {
			busy := c.drawMinority(true)
			for _, index := range busy {
				c.schedule(c.drawDuration(0, 100*time.Millisecond), func() {
					c.pauseRepeatedly(c.machines[index].process, c.drawDuration(300*time.Millisecond, 1100*time.Millisecond), time.Hour)
				})
			}
			return c.measureWorstTime(7*time.Second, busy)
		}},
		{"gradual_partition", []int{36}, near, readLimit, func(c *cluster) time.Duration {
			c.runFor(2 * time.Second)
			minority := c.partitionGradually(partitionKinds[c.seed%3].isCut)
			return c.measureWorstTime(7*time.Second, minority)
		}},
		{"stateless_minority", []int{16}, far, failoverLimit, func(c *cluster) time.Duration {
			for _, index := range c.drawMinority(false)[1:] {
				c.loseState(c.machines[index])
			}
			c.runFor(4 * time.Second)
			return c.measureLeaderCrash()
		}},
		{"bare_quorum_after_slow_links", []int{10, 12, 16}, far, failoverLimit, (*cluster).measureBareQuorumAfterSlowLinks},
		{"wrong_clock_in_quorum", []int{4}, far, failoverLimit, func(c *cluster) time.Duration {
			leader := c.findLeader().index
			c.crashProcess(c.machines[(leader+1)%4])
			c.machines[(leader+2)%4].clockOffset = 10 * time.Second
			return c.measureLongestGap(10 * time.Second)
		}},
		// A sync outlasts the election timeout here, so only progress is promised.
		{"slow_disks", []int{4}, far, 12 * time.Second, func(c *cluster) time.Duration {
			for _, m := range c.machines {
				m.diskLatency = 900 * time.Millisecond
			}
			c.runUntil(20*time.Second, func() bool { return c.findLeader() != nil && c.now > 6*time.Second })
			return c.measureLeaderCrash()
		}},
	}
}

// With a large -trials, this counts the rare misses by which the rules of elections are compared.
func TestTimeLimits(t *testing.T) {
	for _, scenario := range listTimedScenarios() {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			keys := newKeyring(t, slices.Max(scenario.voterCounts))
			var durations []time.Duration
			for seed := *firstSeed; seed < *firstSeed+10**scenarioSeeds; seed++ {
				duration := scenario.runSeed(t, seed, keys)
				if durations = append(durations, duration); duration > scenario.limit {
					t.Errorf("seed %d: %v, expected at most %v", seed, duration, scenario.limit)
				}
			}
			slices.Sort(durations)
			t.Logf("%s: median %v, maximum %v", t.Name(), durations[len(durations)/2], durations[len(durations)-1])
		})
	}
}

// measureSlowestSeed returns the longest time of the named scenario over seeds.
func measureSlowestSeed(t *testing.T, name string, seeds ...uint64) (longest time.Duration) {
	t.Helper()
	scenarios := listTimedScenarios()
	scenario := scenarios[slices.IndexFunc(scenarios, func(listed timedScenario) bool { return listed.name == name })]
	keys := newKeyring(t, slices.Max(scenario.voterCounts))
	for _, seed := range seeds {
		longest = max(longest, scenario.runSeed(t, seed, keys))
	}
	return longest
}

// In these seeds, a voter has an idle link to a crashed relay whose last round trip took seconds.
func TestVotesAvoidASilentRelay(t *testing.T) {
	if duration := measureSlowestSeed(t, "bare_quorum_after_slow_links", 597, 926, 623, 667, 408, 513, 768); duration > failoverLimit {
		t.Errorf("a failover took %v, expected at most %v", duration, failoverLimit)
	}
}

// Each of these seeds has exceeded its limit with an earlier version. See journal/failover-writes.md.
func TestFormerlySlowestSeedsKeepTheTimeLimits(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name  string
		limit time.Duration
		seeds []uint64
	}{
		{"bare_quorum_after_slow_links", failoverLimit, []uint64{683, 560, 923, 23, 209, 44, 911}},
		{"busy_minority", readLimit, []uint64{199, 181, 545, 689, 837, 111}},
		{"slow_leader", readLimit, []uint64{1089, 1254, 2867, 3458, 4472}},
	} {
		if duration := measureSlowestSeed(t, test.name, test.seeds...); duration > test.limit {
			t.Errorf("%s: a seed took %v, expected at most %v", test.name, duration, test.limit)
		}
	}
}

// A relay that syncs its state cannot add signatures, and the quorum needs those of its subtree.
func TestStatelessRelaysDelayNoCertificate(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 30, latency: 2 * time.Millisecond, keys: newKeyring(t, 30)})
	stateless := c.drawMinority(false)
	for _, index := range stateless {
		c.loseState(c.machines[index])
	}
	const limit = 500 * time.Millisecond
	times := c.measureService(8*time.Second, stateless)
	if requireNoViolation(t, c); times.firstRead > limit {
		t.Errorf("%v, expected a first read of at most %v", times, limit)
	}
}

// Each write of the log and of the record of signed headers takes 250 to 500 ms. See journal/failover-writes.md.
func TestFailoverOnSlowDisksKeepsTheLimit(t *testing.T) {
	t.Parallel()
	keys := newKeyring(t, 4)
	for seed := *firstSeed; seed < *firstSeed+10**scenarioSeeds; seed++ {
		c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 40 * time.Millisecond, keys: keys})
		for _, m := range c.machines {
			m.diskLatency = 500 * time.Millisecond
		}
		c.runFor(5 * time.Second)
		duration := c.measureLeaderCrash()
		if requireNoViolation(t, c); duration > failoverLimit {
			t.Errorf("seed %d: the failover took %v, expected at most %v", seed, duration, failoverLimit)
		}
	}
}
