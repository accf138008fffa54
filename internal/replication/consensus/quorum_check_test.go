package consensus

import (
	"testing"
	"time"
)

// runIsolated drops all messages until the leader resigns or limit has passed, and returns the elapsed time.
func (s *scriptedFollowers) runIsolated(limit time.Duration) time.Duration {
	start := s.now.Monotonic
	for s.core.raft.isLeader && s.now.Monotonic < start+limit {
		s.now = Time{Monotonic: s.now.Monotonic + TickInterval, Wall: s.now.Wall + TickInterval.Microseconds()}
		s.core.Tick(s.now)
		output, err := s.core.TakeOutput()
		requireNoError(s.t, err)
		if output.Write != nil {
			s.core.FinishWrite(s.now)
		}
	}
	return s.now.Monotonic - start
}

func TestIsolatedLeaderResigns(t *testing.T) {
	for name, prepare := range map[string]func(*Core){
		"normally":                  func(*Core) {},
		"during repeated transfers": func(c *Core) { c.ReportExecuted(0) },
		"while it retires":          (*Core).Retire,
	} {
		s := electLeader(t, 4)
		s.commitBlocks(60)
		prepare(s.core)
		if elapsed := s.runIsolated(time.Minute); elapsed < quorumTimeout || elapsed > 2*quorumTimeout {
			t.Errorf("%s: the isolated leader led for %v, expected %v to %v", name, elapsed, quorumTimeout, 2*quorumTimeout)
		}
	}
}

// Only the replica count determines the heartbeat interval, so the test changes that in place of 900 members.
func TestQuorumTimeoutIsIndependentOfTheHeartbeatInterval(t *testing.T) {
	for _, size := range []struct{ atStart, later int }{{4, 1000}, {1000, 4}} {
		s := electLeader(t, size.atStart)
		s.core.replicaCount = size.later
		s.commitBlocks(8)
		if elapsed := s.runIsolated(time.Minute); elapsed < quorumTimeout || elapsed > 2*quorumTimeout {
			t.Errorf("%+v: the isolated leader led for %v, expected %v to %v", size, elapsed, quorumTimeout, 2*quorumTimeout)
		}
	}
}

func TestPausedLeaderKeepsItsTerm(t *testing.T) {
	s := electLeader(t, 4)
	term := s.core.disk.state.Term
	for range 2 * quorumTimeout / s.core.getHeartbeatInterval() {
		s.now = Time{Monotonic: s.now.Monotonic + 2*quorumTimeout, Wall: s.now.Wall + 2*quorumTimeout.Microseconds()}
		s.commitBlocks(1)
	}
	if actual := s.core.disk.state.Term; actual != term {
		t.Errorf("the term is %d, expected %d", actual, term)
	}
}
