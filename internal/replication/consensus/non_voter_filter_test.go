package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const nonVoterIndex = 4

func (s *scriptedCore) receiveFromNonVoter(m message) {
	m.fromIncarnation, m.toIncarnation, m.clock = 1, 1, s.now.Wall
	input := m.encode(nonVoterIndex)
	input.IsFromNonVoter = true
	requireNoError(s.t, s.core.Receive(s.now, input))
	s.flush()
}

func startCoreWithNonVoter(t *testing.T) *scriptedCore {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3}, NonVoters: []uint32{nonVoterIndex}})
	s.finishCheck(1, s.core.position.getEntryID())
	return s
}

func TestNonVoterChangesNoTermAndNoLog(t *testing.T) {
	for kind := range kindNomination + 1 {
		s := startCoreWithNonVoter(t)
		status, last := s.core.GetStatus(), s.core.disk.last
		m := message{kind: kind, term: 9, entry: last}
		if kind == kindAppend || kind == kindEntries {
			m.commit, m.entries = last.Index+1, []*raftpb.Entry{{Term: new(m.term), Data: command{kind: commandBlock}.encode()}}
		}
		if s.receiveFromNonVoter(m); s.core.GetStatus() != status || s.core.disk.last != last {
			t.Errorf("kind %d: the status is %+v and the log ends at %v, expected %+v and %v", kind, s.core.GetStatus(), s.core.disk.last, status, last)
		}
	}
}

func TestNonVoterCannotDelayItsRemoval(t *testing.T) {
	s := startCoreWithNonVoter(t)
	s.waitForPreVote()
	s.receive(message{kind: kindPreVoteResponse, term: 2}, 1, 2)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: s.core.disk.last}, 1, 2)
	s.core.ProposeChange(Change{Sequence: 1, Replica: nonVoterIndex, Role: RoleNone})
	for range time.Second / TickInterval {
		last := s.core.disk.last.Index
		s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: last}}, 1, 2)
		s.receiveFromNonVoter(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: last}, isUnconfirmed: true})
		s.receiveFromNonVoter(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: last + 1000}})
		s.receiveFromNonVoter(message{kind: kindJoin})
		s.advanceTime(TickInterval)
	}
	if member := s.core.position.Membership.GetMember(nonVoterIndex); member.Role != RoleNone || member.Incarnation != 1 {
		t.Errorf("the member is %+v, expected its removal before any join", member)
	}
}
