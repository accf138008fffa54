package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

func runForVoterCounts(t *testing.T, voterCounts []int, test func(t *testing.T, c *cluster)) {
	for _, voterCount := range voterCounts {
		t.Run(fmt.Sprint(voterCount, "_voters"), func(t *testing.T) {
			t.Parallel()
			keys := newKeyring(t, voterCount)
			for seed := *firstSeed; seed < *firstSeed+3**scenarioSeeds; seed++ {
				c := startSteadyCluster(t, options{seed: seed, voterCount: voterCount, latency: 2 * time.Millisecond, keys: keys})
				test(t, c)
				requireNoViolation(t, c)
			}
		})
	}
}

func (c *cluster) crashProcesses(machines []*machine) {
	for _, m := range machines {
		c.crashProcess(m)
	}
}

func (c *cluster) startProcesses(machines []*machine) {
	for _, m := range machines {
		c.startProcess(m)
	}
}

// runDamageAfterMinorityOutage lets a bare majority commit blocks, and crashes it. After damage, the first
// damagedCount of those voters start with the others that lack the blocks, and the rest 5 s later.
func (c *cluster) runDamageAfterMinorityOutage(damagedCount int, damage func(m *machine)) {
	majority, minority := c.machines[:c.voterCount/2+1], c.machines[c.voterCount/2+1:]
	c.crashProcesses(minority)
	c.requireProgress(10 * time.Second)
	c.crashProcesses(majority)
	for _, m := range majority[:damagedCount] {
		m.hasLostData = true
		damage(m)
		c.startProcess(m)
	}
	c.startProcesses(minority)
	c.runFor(5 * time.Second)
	c.startProcesses(majority)
	c.requireProgress(25 * time.Second)
}

func TestOneOldDiskLosesNoBlock(t *testing.T) {
	runForVoterCounts(t, []int{3, 4, 5, 7}, func(_ *testing.T, c *cluster) {
		backup := c.copyDisk(c.machines[0].disk)
		c.runDamageAfterMinorityOutage(1, func(m *machine) { m.disk = backup })
	})
}

func TestLostLogTailsOnAMinorityLoseNoBlock(t *testing.T) {
	runForVoterCounts(t, []int{3, 5, 6}, func(_ *testing.T, c *cluster) {
		// With no checkpoints and no compaction, all later entries are in the tail of one segment.
		backups := map[*machine]disk{}
		for _, m := range c.machines {
			m.process.isCheckpointSuspended, backups[m] = true, c.copyDisk(m.disk)
		}
		c.runDamageAfterMinorityOutage((c.voterCount-1)/2, func(m *machine) {
			paths := c.listLogFiles(m)
			path := paths[len(paths)-2]
			length := len(c.readFile(&machine{disk: backups[m]}, path))
			c.editFile(m, path, func(content []byte) []byte {
				clear(content[length:])
				return content
			})
		})
	})
}

// The restarted voter would complete a majority for a leader that the others have replaced.
func TestOldDiskCommitsNothingForADeposedLeader(t *testing.T) {
	runForVoterCounts(t, []int{3}, func(_ *testing.T, c *cluster) {
		leader := c.findLeader()
		rolledBack, intact := c.machines[(leader.index+1)%3], c.machines[(leader.index+2)%3]
		leader.process.isPaused = true
		c.network.isBlocked = func(from, to uint32) bool { return from == leader.index || to == leader.index }
		backup := c.copyDisk(rolledBack.disk)
		c.requireProgress(10 * time.Second)
		c.crashProcesses([]*machine{rolledBack, intact})
		rolledBack.disk, rolledBack.hasLostData, c.network.isBlocked = backup, true, nil
		c.startProcess(rolledBack)
		c.runFor(2 * time.Second)
		leader.process.resume()
		c.runFor(5 * time.Second)
		c.startProcess(intact)
		c.requireProgress(25 * time.Second)
	})
}

func TestPowerLossWithAMinorityOfEmptyDisksRecovers(t *testing.T) {
	runForVoterCounts(t, []int{3, 5, 7}, func(_ *testing.T, c *cluster) {
		for emptyCount := range c.voterCount/2 + 1 {
			c.crashProcesses(c.machines)
			for _, m := range c.machines[:emptyCount] {
				m.disk, m.hasLostData = disk{files: vfs.NewMem()}, true
			}
			c.startProcesses(c.machines)
			c.requireProgress(25 * time.Second)
		}
	})
}

// A voter is active only once it counts fully, so the next one may stop at once.
func TestRollingRestartOfAnOddCountKeepsAMajority(t *testing.T) {
	runForVoterCounts(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		for first := range c.voterCount {
			stopped := c.machines[first:min(first+c.voterCount/2, c.voterCount)]
			c.crashProcesses(stopped)
			c.requireProgress(failoverLimit)
			c.startProcesses(stopped)
			c.runUntil(10*time.Second, func() bool { return c.areMembersCurrent(0) })
		}
	})
}

func TestRemovalRightAfterARestartKeepsAMajority(t *testing.T) {
	runForVoterCounts(t, []int{4}, func(_ *testing.T, c *cluster) {
		c.crashProcesses(c.machines)
		c.pendingChange = consensus.Change{Sequence: 1, Replica: 0, Role: consensus.RoleNone}
		c.startProcesses(c.machines[:3])
		c.requireProgress(10 * time.Second)
	})
}

func TestNonVoterRestartsWhileTheLargestMinorityIsDown(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, nonVoterCount: 1, latency: 2 * time.Millisecond, keys: newKeyring(t, voterCount+1)})
		nonVoter := c.machines[voterCount]
		c.crashProcesses(c.machines[voterCount/2+1:])
		c.requireProgress(10 * time.Second)
		c.startProcess(nonVoter)
		if c.runFor(5 * time.Second); nonVoter.process.core.GetStatus().Phase != consensus.PhaseActive {
			t.Errorf("%d voters: the non-voter has status %+v, expected it to be active", voterCount, nonVoter.process.core.GetStatus())
		}
		requireNoViolation(t, c)
	}
}

// The log stores an incarnation without its replica, so the copy has a Raft id that is in no configuration.
func TestVoterWithTheDiskOfAnotherVotesAgain(t *testing.T) {
	runForVoterCounts(t, []int{4}, func(_ *testing.T, c *cluster) {
		source, receiver := c.machines[0], c.machines[1]
		c.crashProcess(source)
		source.disk, source.hasLostData = disk{files: vfs.NewMem()}, true
		c.startProcess(source)
		c.requireProgress(25 * time.Second)
		c.crashProcess(receiver)
		receiver.disk, receiver.hasLostData = c.copyDisk(source.disk), true
		c.startProcess(receiver)
		c.requireProgress(25 * time.Second)
		c.crashProcess(c.machines[2])
		c.requireProgress(10 * time.Second)
	})
}

func TestCopyOfALogWithAnUncommittedTailElectsALeader(t *testing.T) {
	runForVoterCounts(t, []int{3}, func(_ *testing.T, c *cluster) {
		source, receiver := c.machines[0], c.machines[1]
		c.crashProcess(source)
		source.disk, source.hasLostData = disk{files: vfs.NewMem()}, true
		c.startProcess(source)
		c.requireProgress(25 * time.Second)
		c.runFor(time.Second)
		c.crashProcesses(c.machines)
		receiver.disk, receiver.hasLostData = c.copyDisk(source.disk), true
		c.startProcesses(c.machines)
		c.requireProgress(25 * time.Second)
	})
}
