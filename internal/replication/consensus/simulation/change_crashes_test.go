package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

func TestChangeSurvivesACrashOfAllAtAnyTime(t *testing.T) {
	for voterCount := 1; voterCount <= 4; voterCount++ {
		changes := []consensus.Change{
			{Sequence: 1, Replica: uint32(voterCount), Role: consensus.RoleVoter},
			{Sequence: 1, Replica: uint32(voterCount), Role: consensus.RoleVoter, IsSwap: true},
			{Sequence: 1, Role: consensus.RoleNone},
		}
		for _, change := range changes[:min(voterCount+1, len(changes))] {
			t.Run(fmt.Sprint(voterCount, "_voters_", change), func(t *testing.T) {
				t.Parallel()
				keys := newKeyring(t, voterCount+1)
				startChange := func() *cluster {
					c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, nonVoterCount: 1, latency: 2 * time.Millisecond, keys: keys})
					c.pendingChange = change
					return c
				}
				reference := startChange()
				start := reference.now
				reference.runUntil(5*time.Second, func() bool { return reference.history.newest.position.Membership.ChangeCount == 1 })
				commitDelay := reference.now - start
				for delay := max(commitDelay-30*time.Millisecond, 0); delay < commitDelay+30*time.Millisecond; delay += 500 * time.Microsecond {
					c := startChange()
					c.runFor(delay)
					c.crashProcesses(c.machines)
					c.startProcesses(c.machines)
					if c.requireProgress(25 * time.Second); c.violation != nil {
						t.Fatalf("crash after %v: %v", delay, c.violation)
					}
				}
			})
		}
	}
}
