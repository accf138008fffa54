package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// crashLeaderAfterClockStep leaves exactly a quorum, one voter of which has had a wrong clock for the duration
// lead. It returns that voter and the former leader. If hasLongestLog, only that voter has the last blocks.
func (c *cluster) crashLeaderAfterClockStep(offset, lead time.Duration, hasLongestLog bool) (skewed, leader *machine) {
	leader = c.findLeader()
	skewed = c.machines[(int(leader.index)+1)%c.voterCount]
	for order := range (c.voterCount-1)/2 - 1 {
		c.crashProcess(c.machines[(int(leader.index)+2+order)%c.voterCount])
	}
	skewed.clockOffset = offset
	c.runFor(lead)
	if hasLongestLog {
		c.network.isBlocked = func(from, to uint32) bool { return from != skewed.index && to != skewed.index }
		c.runFor(300 * time.Millisecond)
		c.network.isBlocked = nil
	}
	c.crashProcess(leader)
	return skewed, leader
}

func TestQuorumWithAFastClockElectsALeader(t *testing.T) {
	for _, offset := range []time.Duration{time.Second, 3 * time.Second, time.Hour} {
		for _, hasLongestLog := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/longest_log_%t", offset, hasLongestLog), func(t *testing.T) {
				t.Parallel()
				keys := newKeyring(t, 6)
				var durations []time.Duration
				for seed := *firstSeed; seed < *firstSeed+18**scenarioSeeds; seed++ {
					c := startSteadyCluster(t, options{seed: seed, voterCount: []int{3, 4, 6}[seed%3], latency: 2 * time.Millisecond, keys: keys})
					_, leader := c.crashLeaderAfterClockStep(offset, time.Duration(seed%2)*c.drawDuration(0, 6*time.Second), hasLongestLog)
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

// The leader transfers to a random follower. In every third run, it is the leader's clock that is behind.
func TestTransferElectsNoFastClock(t *testing.T) {
	t.Parallel()
	keys := newKeyring(t, 4)
	var worst time.Duration
	for seed := *firstSeed; seed < *firstSeed+60**scenarioSeeds; seed++ {
		c := startSteadyCluster(t, options{seed: seed, voterCount: 4, latency: 2 * time.Millisecond, keys: keys})
		leader := c.findLeader()
		skewed := c.machines[(leader.index+1)%4]
		skewed.clockOffset = c.drawDuration(600*time.Millisecond, 1400*time.Millisecond)
		// A step would end its term.
		for seed%3 == 0 && skewed.clockOffset > 0 {
			step := min(skewed.clockOffset, 50*time.Millisecond)
			leader.clockOffset, skewed.clockOffset = leader.clockOffset-step, skewed.clockOffset-step
			c.runFor(time.Second)
		}
		c.runFor(time.Second)
		leader.process.handle(leader.process.core.Retire)
		c.schedule(time.Second, func() { c.crashProcess(leader) })
		duration := c.measureFailover(leader)
		requireNoViolation(t, c)
		if worst = max(worst, duration); duration > failoverLimit {
			t.Errorf("seed %d: failover took %v, expected at most %v", seed, duration, failoverLimit)
		}
		for term, replica := range c.history.leaders {
			if replica == skewed.index && skewed.clockOffset != 0 {
				t.Errorf("seed %d: replica %d has led term %d with a clock offset of %v", seed, replica, term, skewed.clockOffset)
			}
		}
	}
	t.Logf("maximum %v", worst)
}

// A voter stores no block that is ahead of its own clock, whatever other voters say about the time.
func TestKnownIssueQuorumWithASlowClockCommitsNothing(t *testing.T) {
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	skewed, _ := c.crashLeaderAfterClockStep(-time.Hour, 4*time.Second, false)
	height := c.history.newest.header.Height
	c.runFor(20 * time.Second)
	if actual := c.history.newest.header.Height; actual > height+2 {
		t.Errorf("the height has advanced from %d to %d, expected no commit by a voter that cannot check its time", height, actual)
	}
	skewed.clockOffset = 0
	c.requireProgress(10 * time.Second)
	requireNoViolation(t, c)
}

func TestOnlyTheVoterWithAWrongClockReportsIt(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -time.Second, time.Second, 3 * time.Second} {
		for _, isLeader := range []bool{false, true} {
			c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
			skewed := c.findLeader()
			if !isLeader {
				skewed = c.machines[(skewed.index+1)%4]
			}
			skewed.clockOffset = offset
			c.runUntil(6*time.Second, func() bool {
				for _, m := range c.machines {
					if fault := m.process.status.ClockFault; m != skewed && fault != "" {
						t.Fatalf("offset %v: replica %d has a right clock and reports %q", offset, m.index, fault)
					}
				}
				return false
			})
			requireNoViolation(t, c)
			// A voter that is 1 s ahead, or a leader that is 1 s behind, signs every block.
			if fault := skewed.process.status.ClockFault; (fault == "") != (offset == time.Second || offset == -time.Second && skewed.process.isLeader()) {
				t.Errorf("offset %v: the clock fault is %q", offset, fault)
			}
		}
	}
}

func TestSoleVoterSurvivesAClockStep(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, time.Minute, -24 * time.Hour} {
		c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 1, latency: time.Millisecond, keys: newKeyring(t, 1)})
		c.machines[0].clockOffset = offset
		c.runFor(25 * time.Second)
		if c.machines[0].process.status.ClockFault == "" {
			t.Errorf("offset %v: the status has no clock fault", offset)
		}
		c.machines[0].clockOffset = 0
		c.requireProgress(failoverLimit)
		requireNoViolation(t, c)
	}
}

func TestSoleVoterAcceptsALastingClockStep(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 1, latency: time.Millisecond, keys: newKeyring(t, 1)})
	m := c.machines[0]
	c.crashProcess(m)
	m.clockOffset = -time.Hour
	c.startProcess(m)
	c.runFor(5 * time.Second)
	m.clockOffset = 0
	c.requireProgress(30*time.Second + failoverLimit)
	requireNoViolation(t, c)
}

// The voter cannot distinguish this step from that of TestSoleVoterAcceptsALastingClockStep.
func TestKnownIssueSoleVoterStampsBlocksWithALastingWrongTime(t *testing.T) {
	c := startSteadyCluster(t, options{seed: 1, voterCount: 1, latency: time.Millisecond, keys: newKeyring(t, 1)})
	c.machines[0].clockOffset = 24 * time.Hour
	if c.runFor(time.Minute); !errors.Is(c.violation, errTimestamp) {
		t.Errorf("the violation is %v, expected %q", c.violation, errTimestamp)
	}
}

// To a voter whose clock is over 2 s ahead, every block looks late, so clients cannot finish a nonce exchange.
func TestKnownIssueQuorumWithAFastClockCertifiesNoNonce(t *testing.T) {
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	skewed, leader := c.crashLeaderAfterClockStep(3*time.Second, time.Second, false)
	c.measureFailover(leader)
	if c.runUntil(20*time.Second, func() bool { return skewed.process.certified.NonceRoot != emptyNonceRoot }) {
		t.Error("a block with a nonce has a certificate, expected none from a voter that cannot check its time")
	}
	requireNoViolation(t, c)
}

// The messages that have waited for the voter look old, but only for a moment.
func TestResumedVoterReportsNoWrongClock(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	p := c.machines[(c.findLeader().index+1)%4].process
	p.isPaused = true
	c.runFor(5 * time.Second)
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	for _, run := range deferred {
		if run(); p.status.ClockFault != "" {
			t.Fatalf("the voter has a right clock and reports %q", p.status.ClockFault)
		}
	}
	requireNoViolation(t, c)
}

// After a power loss, the startup check admits only the longest log. Its voter restarts from an old checkpoint and
// executes nothing, as with a clock that is behind its blocks. So it lags, and must win and transfer the leadership.
// With 3 voters, the quorum after a power loss includes that voter: see TestKnownIssueQuorumWithASlowClockCommitsNothing.
func TestPowerLossRecoversBesideALongerLogOnALaggingVoter(t *testing.T) {
	const recoveryLimit = 6 * time.Second
	for _, clockOffset := range []time.Duration{-time.Hour, -10 * time.Second, 0, time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runForVoterCounts(t, []int{4, 5, 6}, func(t *testing.T, c *cluster) {
				leader := c.findLeader()
				leader.process.isCheckpointSuspended = true
				c.runFor(4 * time.Second)
				c.network.isBlocked = func(from, _ uint32) bool { return from == leader.index }
				c.runFor(500 * time.Millisecond)
				c.crashProcesses(c.machines)
				c.network.isBlocked, leader.clockOffset = nil, clockOffset
				c.startProcesses(c.machines)
				leader.process.isSyncing = true // It suspends execution.
				duration := c.measureFailover(leader)
				t.Logf("seed %d: recovery took %v", c.seed, duration)
				if duration > recoveryLimit {
					t.Errorf("seed %d: recovery took %v, expected at most %v", c.seed, duration, recoveryLimit)
				}
			})
		})
	}
}
