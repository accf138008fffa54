package simulation

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// The random schedules seldom roll back a disk during a swap.
func TestSwapToleratesARollbackAndCrashes(t *testing.T) {
	keys := newKeyring(t, 5)
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/5; seed++ {
		c := startSteadyCluster(t, options{seed: seed, voterCount: 4, nonVoterCount: 1, latency: 10 * time.Millisecond, keys: keys})
		f := faultInjector{cluster: c, backups: map[uint32]disk{}, damaged: map[uint32]int64{}}
		for _, m := range c.machines {
			f.backups[m.index] = f.copyDisk(m.disk)
		}
		replaced := uint32(seed % 4)
		c.pendingChange = consensus.Change{Sequence: 1, Replica: 4, Role: consensus.RoleVoter, IsSwap: true, Replaced: replaced}
		for _, fault := range []func(){f.rollBackDisk, f.crashOne, f.partitionNetwork, f.rollBackDisk, f.crashAll} {
			c.schedule(f.drawDuration(0, 600*time.Millisecond), fault)
		}
		c.runFor(600 * time.Millisecond)
		c.runFor(f.outagesEnd - c.now + time.Second)
		c.requireProgress(25 * time.Second)
		c.runFor(time.Second)
		c.crashProcess(c.machines[replaced])
		c.crashProcess(c.machines[(replaced+1)%4])
		c.requireProgress(6 * time.Second)
		if signers := c.history.newest.signers; c.violation != nil || signers.Epoch() != 2 || signers.Len() != 4 {
			t.Errorf("seed %d: %d voters in epoch %d, expected 4 in epoch 2; violation: %v", seed, signers.Len(), signers.Epoch(), c.violation)
		}
	}
}

// A leader that commits its own removal leaves the others to an election timeout.
func TestReplacedLeaderHandsOverOnSlowDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c, replaced := startReplacingLeader(t, seed, 450*time.Millisecond) // A log write has two syncs.
		term := replaced.process.status.Term
		c.runUntil(5*time.Second, func() bool { return replaced.process.core.GetPosition().Membership.ChangeCount == 1 })
		requireNoViolation(t, c)
		if position := replaced.process.core.GetPosition(); position.Membership.ChangeCount != 1 || position.Term != term+1 {
			t.Errorf("seed %d: %d changes are committed in term %d, expected 1 in term %d", seed, position.Membership.ChangeCount, position.Term, term+1)
		}
	}
}

// startReplacingLeader requests the replacement of the leader of a cluster whose log writes take up to diskLatency.
func startReplacingLeader(t *testing.T, seed uint64, diskLatency time.Duration) (c *cluster, replaced *machine) {
	c = startSteadyCluster(t, options{seed: seed, voterCount: 4, nonVoterCount: 1, latency: time.Millisecond, keys: newKeyring(t, 5)})
	for _, m := range c.machines {
		m.diskLatency = diskLatency
	}
	c.runFor(3 * time.Second)
	replaced = c.findLeader()
	c.pendingChange = consensus.Change{Sequence: 1, Replica: 4, Role: consensus.RoleVoter, IsSwap: true, Replaced: replaced.index}
	return c, replaced
}

// A block of the old leader during the transfer would make the candidate lose.
func TestReplacedLeaderProposesNothingWhileItsCandidateStoresTheTerm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c, replaced := startReplacingLeader(t, seed, 700*time.Millisecond)
		c.runFor(100 * time.Millisecond)
		payloadCount := c.payloadCount
		if !c.runUntil(5*time.Second, func() bool { return !replaced.process.isLeader() }) || c.payloadCount != payloadCount {
			t.Errorf("seed %d: the leader proposed %d payloads, expected none before it steps down", seed, c.payloadCount-payloadCount)
		}
	}
}

func TestReplacingTheLeaderOnSlowDisksKeepsTheLimit(t *testing.T) {
	t.Parallel()
	var worst serviceTimes
	for seed := range uint64(20) {
		c, replaced := startReplacingLeader(t, seed, time.Second)
		worst = worst.getMaximum(c.measureService(15*time.Second, []uint32{replaced.index}))
		requireNoViolation(t, c)
	}
	if worst.gap > failoverLimit {
		t.Errorf("%v, expected a gap of at most %v", worst, failoverLimit)
	}
}
