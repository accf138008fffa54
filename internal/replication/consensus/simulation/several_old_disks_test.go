package simulation

import (
	"errors"
	"testing"
	"time"
)

// rollBackAfterMinorityOutage stops the largest minority, and lets the others certify a block. It crashes those at that
// moment, and gives all except the last, which is the result, their disks from before the outage. If hasMissedCommit
// is set, those disks lack only that block, whose commit no disk has.
func (c *cluster) rollBackAfterMinorityOutage(hasMissedCommit bool) (intact *machine) {
	majority := c.machines[:c.voterCount/2+1]
	rolledBack, intact := majority[:len(majority)-1], majority[len(majority)-1]
	backups := map[*machine]disk{}
	for _, m := range rolledBack {
		backups[m] = c.copyDisk(m.disk)
	}
	c.crashProcesses(c.machines[len(majority):])
	c.requireProgress(10 * time.Second)
	if hasMissedCommit {
		for _, m := range rolledBack {
			backups[m] = c.copyDisk(m.disk)
		}
		intact.process.isCheckpointSuspended = true
	}
	height := c.history.newest.header.Height
	c.runUntil(10*time.Second, func() bool { return intact.process.certified.Height > height })
	c.crashProcesses(majority)
	for _, m := range rolledBack {
		m.disk, m.hasLostData = backups[m], true
	}
	return intact
}

// The other voters are a quorum that lacks a certified block, and they hear each other first.
func TestOldDisksLoseNoBlockOfAReachableVoter(t *testing.T) {
	for name, startVoters := range map[string]func(c *cluster, intact *machine){
		"late start": func(c *cluster, intact *machine) {
			for _, m := range c.machines {
				if m != intact {
					c.startProcess(m)
				}
			}
			c.runFor(c.drawDuration(0, 4*time.Second))
			c.startProcess(intact)
		},
		"slow links": func(c *cluster, intact *machine) {
			c.delayLinks(c.drawDuration(50*time.Millisecond, time.Second), intact.index)
			c.startProcesses(c.machines)
			c.runFor(25 * time.Second)
			c.network.getDelay = nil
		},
	} {
		for suffix, hasMissedCommit := range map[string]bool{"stored commit": false, "missed commit": true} {
			t.Run(name+"/"+suffix, func(t *testing.T) {
				runForVoterCounts(t, []int{4, 5, 6, 10}, func(_ *testing.T, c *cluster) {
					startVoters(c, c.rollBackAfterMinorityOutage(hasMissedCommit))
					c.requireProgress(25 * time.Second)
				})
			})
		}
	}
}

func TestOldDiskLosesNoBlockOfAReachableVoterThatIsDeclaredLost(t *testing.T) {
	runForVoterCounts(t, []int{3}, func(_ *testing.T, c *cluster) {
		intact := c.rollBackAfterMinorityOutage(c.seed%2 == 0)
		for _, m := range c.machines {
			if m != intact {
				m.lostVoters = []uint32{intact.index}
			}
		}
		c.delayLinks(c.drawDuration(time.Second, 1500*time.Millisecond), intact.index)
		c.startProcesses(c.machines)
		c.runFor(10 * time.Second)
		c.network.getDelay = nil
		c.requireProgress(25 * time.Second)
	})
}

// The quorum is complete only after a pause, which the checks of the old disks do not outlast.
func TestOldDisksLoseNoBlockOfAVoterThatStartsAfterTheirChecks(t *testing.T) {
	runForVoterCounts(t, []int{6}, func(_ *testing.T, c *cluster) {
		intact := c.rollBackAfterMinorityOutage(false)
		c.startProcesses(c.machines[:intact.index])
		stale := c.machines[intact.index+1:]
		c.startProcesses(stale)
		c.runFor(500 * time.Millisecond)
		for _, m := range stale {
			m.process.isPaused = true
		}
		c.runFor(8 * time.Second)
		c.delayLinks(500*time.Millisecond, intact.index)
		c.startProcess(intact)
		c.runFor(1500 * time.Millisecond)
		for _, m := range stale {
			m.process.resume()
		}
		c.runFor(5 * time.Second)
		c.network.getDelay = nil
		c.requireProgress(25 * time.Second)
	})
}

// The voter with the longest log answers, but cannot store a term.
func TestPowerLossRecoversBesideALongerLogOnAHungDisk(t *testing.T) {
	runForVoterCounts(t, []int{4, 6}, func(_ *testing.T, c *cluster) {
		leader := c.findLeader()
		c.network.isBlocked = func(from, _ uint32) bool { return from == leader.index }
		c.runFor(500 * time.Millisecond)
		c.crashProcesses(c.machines)
		c.network.isBlocked, leader.diskLatency = nil, time.Hour
		c.startProcesses(c.machines)
		height, follower := c.history.newest.header.Height, c.machines[(int(leader.index)+1)%c.voterCount]
		if !c.runUntil(35*time.Second, func() bool { return follower.process.certified.Height > height }) {
			c.check(errNoProgress)
		}
	})
}

// Both voters that the quorum waits for have stopped: one before the power loss, and one just after its answer.
func TestPowerLossRecoversWithoutTheLargestMinority(t *testing.T) {
	runForVoterCounts(t, []int{6}, func(_ *testing.T, c *cluster) {
		leader := c.findLeader()
		c.network.isBlocked = func(from, _ uint32) bool { return from == leader.index }
		c.runFor(500 * time.Millisecond)
		c.crashProcesses(c.machines)
		c.network.isBlocked = nil
		for offset := range c.voterCount - 1 {
			c.startProcess(c.machines[(int(leader.index)+offset)%c.voterCount])
		}
		c.runFor(time.Second)
		c.crashProcess(leader)
		c.requireProgress(8 * time.Second)
	})
}

// The old disks and the voters that missed the blocks cannot distinguish this from a power loss beside a dead voter,
// after which they must continue. See journal/bugs/several-old-disks.md.
func TestKnownIssueOldDisksLoseTheBlocksOfAnUnreachableVoter(t *testing.T) {
	c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: 4, latency: 2 * time.Millisecond, keys: newKeyring(t, 4)})
	intact := c.rollBackAfterMinorityOutage(false)
	c.startProcesses(c.machines[:intact.index])
	c.startProcesses(c.machines[intact.index+1:])
	if c.runFor(20 * time.Second); !errors.Is(c.violation, errDisagreement) && !errors.Is(c.violation, errTwoLeaders) {
		t.Errorf("the violation is %v, expected a second history", c.violation)
	}
}

// The leader keeps its term, and has recorded acknowledgements that the old disks lack.
func TestHalfOfTheVotersRestartOnOldDisksBesideARunningLeader(t *testing.T) {
	runForVoterCounts(t, []int{2, 3, 4, 5, 6, 10}, func(_ *testing.T, c *cluster) {
		leader, backups := c.findLeader(), map[*machine]disk{}
		var rolledBack []*machine
		for offset := range (c.voterCount + 1) / 2 {
			m := c.machines[(int(leader.index)+1+offset)%c.voterCount]
			rolledBack, backups[m] = append(rolledBack, m), c.copyDisk(m.disk)
		}
		c.runFor(c.drawDuration(time.Second, 20*time.Second))
		c.crashProcesses(rolledBack)
		for _, m := range rolledBack {
			m.disk, m.hasLostData = backups[m], true
		}
		c.startProcesses(rolledBack)
		c.requireProgress(25 * time.Second)
	})
}

// The restarted voter cannot tell its disk from an old one, whose lost block only the stopped voter would have.
func TestKnownIssueRestartAmongThreeVotersWaitsForTheStoppedOne(t *testing.T) {
	c := startSteadyCluster(t, options{seed: 1, voterCount: 3, latency: 2 * time.Millisecond, keys: newKeyring(t, 3)})
	restarted, stopped := c.machines[0], c.machines[2]
	c.crashProcess(stopped)
	c.requireProgress(10 * time.Second)
	c.crashProcess(restarted)
	c.runFor(time.Second)
	height := c.history.newest.header.Height
	c.startProcess(restarted)
	if c.runFor(time.Minute); c.history.newest.header.Height != height {
		t.Errorf("the height has advanced from %d to %d, expected a halt while the known issue exists", height, c.history.newest.header.Height)
	}
	c.startProcess(stopped)
	c.requireProgress(25 * time.Second)
	requireNoViolation(t, c)
}
