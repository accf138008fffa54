package simulation

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

var (
	fleetVoters   = flag.Int("voters", 30, "voter count of the large scenarios")
	scenarioSeeds = flag.Uint64("trials", 1, "seeds per large scenario; small ones use ten times as many")
)

// failoverLimit is the promised time from a leader's failure to the next certificate.
const failoverLimit = 3 * time.Second

func requireNoViolation(t *testing.T, c *cluster) {
	t.Helper()
	if c.violation != nil {
		t.Fatalf("seed %d: %v", c.seed, c.violation)
	}
}

// startSteadyCluster returns a running cluster at a random point of its timers.
func startSteadyCluster(t *testing.T, config options) *cluster {
	t.Helper()
	if config.voterCount > 5 && testing.Short() {
		t.Skipf("%d voters are too slow for short mode", config.voterCount)
	}
	if *scheduleCount == 1 {
		config.trace = os.Stdout
	}
	c := newCluster(config)
	c.requireProgress(15 * time.Second)
	c.runFor(c.drawDuration(time.Second, 2*time.Second))
	requireNoViolation(t, c)
	return c
}

// measureFailover returns the time until a majority serves a block that was
// stamped after now, under a leader other than failed.
func (c *cluster) measureFailover(failed *machine) time.Duration {
	start, since := c.now, c.getTrueWall()
	if !c.runUntil(20*time.Second, func() bool {
		count := 0
		for _, m := range c.machines {
			if m != failed && c.isCurrent(m, since) && c.history.leaders[c.history.blockTerms[m.process.certified.Height]] != failed.index {
				count++
			}
		}
		return count > c.voterCount/2
	}) {
		c.check(fmt.Errorf("%w: no new leader", errNoProgress))
	}
	return c.now - start
}

// measureLongestGap runs for duration, and returns the longest time without a new certificate.
func (c *cluster) measureLongestGap(duration time.Duration) (longestGap time.Duration) {
	var height uint64
	lastProgress := c.now
	c.runUntil(duration, func() bool {
		longestGap = max(longestGap, c.now-lastProgress)
		for _, m := range c.machines {
			if p := m.process; p != nil && p.certified.Height > height {
				height, lastProgress = p.certified.Height, c.now
			}
		}
		return false
	})
	return longestGap
}

// delayLinks adds delay, each way, to the links between the given replicas and all others.
func (c *cluster) delayLinks(delay time.Duration, replicas ...uint32) {
	c.network.getDelay = func(from, to uint32) time.Duration {
		if slices.Contains(replicas, from) == slices.Contains(replicas, to) {
			return 0
		}
		return delay
	}
}

// loseState starts a state sync that outlasts the scenario.
func (*cluster) loseState(m *machine) {
	m.process.state, m.process.certifier, m.process.isSyncing = applicationState{}, nil, true
}

type leaderFault struct {
	name   string
	inject func(c *cluster, leader *machine)
}

func listLeaderFaults() []leaderFault {
	faults := []leaderFault{
		{"crash", (*cluster).crashProcess},
		{"pause", func(_ *cluster, leader *machine) { leader.process.isPaused = true }},
		{"lose_state", (*cluster).loseState},
		{"cannot_send", func(c *cluster, leader *machine) {
			c.network.isBlocked = func(from, _ uint32) bool { return from == leader.index }
		}},
		{"cannot_receive", func(c *cluster, leader *machine) {
			c.network.isBlocked = func(_, to uint32) bool { return to == leader.index }
		}},
		{"crash_with_30_percent", func(c *cluster, leader *machine) {
			c.crashProcess(leader)
			for _, index := range c.random.Perm(len(c.machines))[:c.voterCount*3/10-1] {
				c.crashProcess(c.machines[index])
			}
		}},
	}
	for _, delay := range []time.Duration{300 * time.Millisecond, 650 * time.Millisecond} {
		faults = append(faults, leaderFault{"links_" + delay.String(), func(c *cluster, leader *machine) { c.delayLinks(delay, leader.index) }})
	}
	for _, offset := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		faults = append(faults, leaderFault{"clock_" + offset.String(), func(_ *cluster, leader *machine) { leader.clockOffset = offset }},
			leaderFault{"stamps_" + offset.String(), func(_ *cluster, leader *machine) { leader.stampOffset = offset }})
	}
	return faults
}

func TestFailoverTime(t *testing.T) {
	for voterCount, seedCount := range map[int]uint64{4: 10 * *scenarioSeeds, *fleetVoters: *scenarioSeeds} {
		keys := newKeyring(t, voterCount)
		for _, roundTrip := range []time.Duration{4 * time.Millisecond, 80 * time.Millisecond} {
			for _, fault := range listLeaderFaults() {
				if fault.name == "links_300ms" && voterCount > 150 {
					continue // Such a leader may stay. TestSlowLeaderKeepsTheTimeLimits covers it.
				}
				t.Run(fmt.Sprintf("%d_voters/%v/%s", voterCount, roundTrip, fault.name), func(t *testing.T) {
					t.Parallel()
					var durations []time.Duration
					for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
						c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: roundTrip / 2, keys: keys})
						leader := c.findLeader()
						c.tracef("inject %s", fault.name)
						fault.inject(c, leader)
						duration := c.measureFailover(leader)
						requireNoViolation(t, c)
						if durations = append(durations, duration); duration > failoverLimit {
							t.Errorf("seed %d: failover took %v, expected at most %v", seed, duration, failoverLimit)
						}
					}
					slices.Sort(durations)
					t.Logf("%s: median %v, maximum %v", t.Name(), durations[len(durations)/2], durations[len(durations)-1])
				})
			}
		}
	}
}

// The limits are those of the promises, whether or not the delay suffices to replace the leader.
func TestSlowLeaderKeepsTheTimeLimits(t *testing.T) {
	for _, voterCount := range []int{4, max(*fleetVoters, 60)} {
		keys := newKeyring(t, voterCount)
		for delay := 200 * time.Millisecond; delay <= 500*time.Millisecond; delay += 50 * time.Millisecond {
			for _, roundTrip := range []time.Duration{4 * time.Millisecond, 80 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d_voters/%v/%v", voterCount, roundTrip, delay), func(t *testing.T) {
					t.Parallel()
					c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, latency: roundTrip / 2, keys: keys})
					leader := c.findLeader().index
					c.delayLinks(delay, leader)
					times := c.measureService(6*time.Second, []uint32{leader})
					if requireNoViolation(t, c); times.gap > failoverLimit || times.lastRead > readLimit {
						t.Errorf("%v, expected at most %v and %v", times, failoverLimit, readLimit)
					}
				})
			}
		}
	}
}

// The leader freezes block time too briefly to be replaced, so its blocks commit. checkCertificate fails if
// one of them is certified with a nonce.
func TestLateBlocksWithNoncesGetNoCertificate(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	leader := c.findLeader()
	c.payloadBytes = 100 // Each interval has a block with a nonce.
	// Block time falls behind while the leader's clock is wrong only by what the voters tolerate.
	leader.stampOffset = -1900 * time.Millisecond
	c.runFor(3 * time.Second)
	height := c.history.newest.header.Height
	leader.stampOffset = -time.Hour
	c.runFor(600 * time.Millisecond)
	leader.stampOffset = 0
	c.requireProgress(5 * time.Second)
	requireNoViolation(t, c)
	if len(c.history.leaders) > 1 || c.history.headers[height+5].Timestamp > c.history.headers[height+2].Timestamp+3 {
		t.Errorf("%d leaders and headers %v, expected 1 leader and frozen timestamps", len(c.history.leaders), c.history.headers[height+2:height+6])
	}
}

func TestFaultyFollowerCausesNoElection(t *testing.T) {
	keys := newKeyring(t, 4)
	for _, fault := range listLeaderFaults() {
		for seed := range *scenarioSeeds {
			c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 2 * time.Millisecond, keys: keys})
			leader := c.findLeader()
			term, follower := leader.process.status.Term, c.machines[(leader.index+1)%4]
			fault.inject(c, follower)
			c.runFor(10 * time.Second)
			if age := c.getTrueWall() - leader.process.certified.Timestamp; age > time.Second.Microseconds() {
				t.Errorf("%s: the newest certified block is %d µs old", fault.name, age)
			}
			c.network.isBlocked, c.network.getDelay, follower.clockOffset, follower.stampOffset = nil, nil, 0, 0
			if fault.name == "lose_state" {
				c.crashProcess(follower)
			}
			c.startProcess(follower)
			follower.process.resume()
			c.requireProgress(10 * time.Second)
			requireNoViolation(t, c)
			if actual := c.findLeader().process.status.Term; actual != term {
				t.Errorf("%s: term is %d, expected %d", fault.name, actual, term)
			}
		}
	}
}

// Such a leader is heard just in time, and needs several of its turns for one certificate.
func TestLeaderThatKeepsPausingIsReplaced(t *testing.T) {
	const runTime = 3 * time.Millisecond
	keys := newKeyring(t, 4)
	for pause := 600 * time.Millisecond; pause <= 1100*time.Millisecond; pause += 50 * time.Millisecond {
		for seed := range 4 * *scenarioSeeds {
			c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 2 * time.Millisecond, keys: keys})
			leader := c.findLeader()
			var startPause func()
			startPause = func() {
				leader.process.isPaused = true
				c.schedule(pause, leader.process.resume)
				c.schedule(pause+runTime, startPause)
			}
			startPause()
			if duration := c.measureFailover(leader); duration > failoverLimit {
				t.Errorf("seed %d: failover took %v with pauses of %v, expected at most %v", seed, duration, pause, failoverLimit)
			}
			requireNoViolation(t, c)
		}
	}
}

// No election can help, so the followers must accept the delay.
func TestDelayOfAllLinksKeepsRootsFresh(t *testing.T) {
	keys := newKeyring(t, 4)
	for delay := 200 * time.Millisecond; delay <= 500*time.Millisecond; delay += 50 * time.Millisecond {
		var longestGap time.Duration
		for seed := range 10 * *scenarioSeeds {
			c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 2 * time.Millisecond, keys: keys})
			c.network.getDelay = func(_, _ uint32) time.Duration { return delay }
			longestGap = max(longestGap, c.measureLongestGap(10*time.Second))
			requireNoViolation(t, c)
		}
		if t.Logf("delay %v: longest gap %v", delay, longestGap); longestGap > failoverLimit {
			t.Errorf("expected at most %v", failoverLimit)
		}
	}
}

// The offered load is unlimited, and the leader's link is the bottleneck.
func TestOverloadKeepsRootsFresh(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for seed := *firstSeed; seed < *firstSeed+4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkLinkOverload(t, seed) })
	}
}

func checkLinkOverload(t *testing.T, seed uint64) {
	const bandwidth, duration = 12_500_000, 20 * time.Second
	c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 2 * time.Millisecond, bandwidth: bandwidth, keys: newKeyring(t, 4)})
	c.isOverloaded = true
	var oldest time.Duration
	c.runUntil(duration, func() bool {
		for _, m := range c.machines {
			oldest = max(oldest, time.Duration(c.getTrueWall()-m.process.certified.Timestamp)*time.Microsecond)
		}
		return false
	})
	requireNoViolation(t, c)
	utilization := 3 * float64(c.history.payloadBytes) / duration.Seconds() / bandwidth
	t.Logf("%d leaders, greatest root age %v, %.0f%% of the leader's link committed", len(c.history.leaders), oldest, 100*utilization)
	if len(c.history.leaders) > 1 || oldest > 3*time.Second || utilization < 0.7 {
		t.Error("expected 1 leader, a root age of at most 3s and at least 70% of the link")
	}
}

// Every sync takes up to 500 ms, so certificates lag without any backlog.
func TestSlowDisksStillCommitPayloads(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 40 * time.Millisecond, keys: newKeyring(t, 4)})
	for _, m := range c.machines {
		m.diskLatency = 500 * time.Millisecond
	}
	c.runFor(5 * time.Second)
	payloadCount := len(c.history.payloads)
	c.runFor(20 * time.Second)
	requireNoViolation(t, c)
	// Three of four block intervals have a payload, which makes 150.
	payloadCount = len(c.history.payloads) - payloadCount
	t.Logf("%d leaders, %d payloads", len(c.history.leaders), payloadCount)
	if len(c.history.leaders) > 1 || payloadCount < 120 {
		t.Error("expected 1 leader and at least 120 payloads")
	}
	leader := c.findLeader()
	c.crashProcess(leader)
	t.Logf("failover took %v", c.measureFailover(leader))
	requireNoViolation(t, c)
}

// Three in ten voters stop at once and return, a third of them with empty disks.
func TestMassRestart(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: *fleetVoters, latency: 2 * time.Millisecond, keys: newKeyring(t, *fleetVoters)})
	leader := c.findLeader()
	victims := slices.DeleteFunc(c.random.Perm(len(c.machines)), func(index int) bool { return index == int(leader.index) })[:c.voterCount*3/10]
	for order, index := range victims {
		if c.crashProcess(c.machines[index]); order%3 == 0 {
			c.machines[index].disk = disk{files: vfs.NewMem()}
		}
	}
	c.runFor(logRetention)
	start, term := c.now, leader.process.status.Term
	for _, index := range victims {
		c.startProcess(c.machines[index])
	}
	c.requireProgress(30 * time.Second)
	requireNoViolation(t, c)
	t.Logf("%d replicas recovered in %v with %d state syncs", len(victims), c.now-start, c.history.stateSyncCount)
	if actual := c.findLeader().process.status.Term; actual != term {
		t.Errorf("term is %d, expected %d", actual, term)
	}
}

func TestPartitionsAroundTheMajority(t *testing.T) {
	keys := newKeyring(t, *fleetVoters)
	for _, smallSide := range []int{*fleetVoters/2 - 1, *fleetVoters / 2} {
		c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: *fleetVoters, latency: 2 * time.Millisecond, keys: keys})
		// The leader is on the small side, and the sides are random.
		leader, order := c.findLeader(), c.random.Perm(len(c.machines))
		order[slices.Index(order, 0)], order[leader.index] = order[leader.index], 0
		c.network.isBlocked = func(from, to uint32) bool { return (order[from] < smallSide) != (order[to] < smallSide) }
		if smallSide < c.voterCount/2 {
			t.Logf("failover with %d voters cut off took %v", smallSide, c.measureFailover(leader))
		}
		c.runFor(time.Second)
		height := leader.process.status.Height
		c.runFor(logRetention)
		if actual := leader.process.status.Height; actual != height {
			t.Errorf("the side of %d voters advanced from height %d to %d", smallSide, height, actual)
		}
		c.network.isBlocked = nil
		start := c.now
		c.requireProgress(30 * time.Second)
		requireNoViolation(t, c)
		t.Logf("all replicas were current %v after a partition of %d voters healed", c.now-start, smallSide)
	}
}

func TestSingleVoterGrowsAndShrinks(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 1, spareCount: 3, latency: time.Millisecond, keys: newKeyring(t, 4)})
	change := func(replica uint32, role consensus.Role) {
		c.pendingChange = consensus.Change{Sequence: c.pendingChange.Sequence + 1, Replica: replica, Role: role}
		c.requireProgress(20 * time.Second)
		requireNoViolation(t, c)
	}
	for replica := uint32(1); replica < 4; replica++ {
		change(replica, consensus.RoleNonVoter)
		change(replica, consensus.RoleVoter)
	}
	for range 3 {
		leader := c.findLeader()
		change(leader.index, consensus.RoleNone)
		c.crashProcess(leader)
	}
	c.requireProgress(5 * time.Second)
	requireNoViolation(t, c)
	if epoch := c.history.newest.signers.Epoch(); epoch != 7 || len(c.history.transitions) != 6 {
		t.Errorf("epoch is %d with %d certified transitions, expected 7 with 6", epoch, len(c.history.transitions))
	}
}

func TestLeaderWithoutAStateHandsOverAtTheEndOfAnEpoch(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: time.Millisecond, keys: newKeyring(t, 4)})
	leader := c.findLeader()
	// The leader's state sync never ends. Its timestamp delays the handover until the other voters lag too.
	leader.process.certifier, leader.process.isSyncing = nil, true
	leader.process.state.position.Timestamp += (2 * time.Second).Microseconds()
	c.pendingChange = consensus.Change{Sequence: 1, Replica: (leader.index + 1) % 4, Role: consensus.RoleNonVoter}
	c.runFor(4500 * time.Millisecond)
	if c.findLeader() != leader || c.history.newest.signers.Epoch() != 2 || c.history.transitions[1] {
		t.Fatal("expected the voters to wait for the last certificate of the epoch under the first leader")
	}
	if !c.runUntil(failoverLimit, func() bool { return c.history.transitions[1] }) {
		t.Errorf("the last header of the epoch has no certificate after %v, expected another leader to collect it", failoverLimit)
	}
	requireNoViolation(t, c)
}

func TestRemovingTheLeaderCostsNoElectionTimeout(t *testing.T) {
	const limit = 700 * time.Millisecond
	for _, role := range []consensus.Role{consensus.RoleNone, consensus.RoleNonVoter} {
		c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: time.Millisecond, keys: newKeyring(t, 4)})
		c.pendingChange = consensus.Change{Sequence: 1, Replica: c.findLeader().index, Role: role}
		if !c.runUntil(limit, func() bool { return c.history.transitions[1] && c.findLeader() != nil }) {
			t.Errorf("the change of the leader to role %d did not end the epoch under a new leader within %v", role, limit)
		}
		requireNoViolation(t, c)
	}
}
