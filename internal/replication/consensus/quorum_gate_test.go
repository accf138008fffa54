package consensus

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func (s *scriptedCore) answerCheck(senders ...uint32) {
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 1, entry: genesisEntry}, senders...)
	s.advanceTime(TickInterval)
}

func (s *scriptedCore) reportLost(senders ...uint32) {
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, reject: true}, senders...)
	s.advanceTime(TickInterval)
}

func (s *scriptedCore) requireStatus(phase Phase, waitReason string) {
	s.t.Helper()
	if status := s.core.GetStatus(); status.Phase != phase || !strings.Contains(status.WaitReason, waitReason) {
		s.t.Fatalf("status is %+v, expected phase %s and a reason with %q", status, phase, waitReason)
	}
}

func (s *scriptedCore) requireCommitIndex(expected uint64) {
	s.t.Helper()
	if actual := s.core.GetStatus().CommitIndex; actual != expected {
		s.t.Fatalf("commit index is %d, expected %d", actual, expected)
	}
}

func TestCheckOfAnOddCountWaitsForOneMoreAnswer(t *testing.T) {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3, 4}})
	s.answerCheck(1, 2)
	s.reportLost(3)
	s.advanceTime(4 * time.Second)
	s.requireSent(kindPreVote, false)
	s.requireStatus(PhaseChecking, "voters [3 4]")
	s.reportLost(4) // No other voter can know more.
	s.waitForPreVote()
}

func TestInconclusiveCheckWaitsLongerForAVoterThatOpensItsFiles(t *testing.T) {
	for _, openingTime := range []time.Duration{0, 10 * time.Second, time.Hour} {
		s := startScriptedCore(t)
		s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 1, entry: genesisEntry, isUnconfirmed: true}, 1, 2)
		for s.core.recovery.isChecking && s.now.Monotonic < time.Minute {
			for _, query := range s.sent {
				if query.kind == kindQuery && query.peer == 3 && s.now.Monotonic < openingTime {
					requireNoError(t, s.core.Receive(s.now, ReportOpening(3, query.encode(0))[0]))
				}
			}
			s.sent = nil
			s.advanceTime(TickInterval)
		}
		if expected := min(openingTime+answerTimeout, reachableTimeout); (s.now.Monotonic - expected).Abs() > time.Second/2 {
			t.Errorf("the check has ended after %v with an opening time of %v, expected %v", s.now.Monotonic, openingTime, expected)
		}
	}
}

func TestStatusNamesTheWaitForALongerLog(t *testing.T) {
	s := startScriptedCore(t)
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 2, entry: genesisEntry, last: entryID{Term: 2, Index: 5}, isUnconfirmed: true}, 1, 2, 3)
	s.advanceTime(TickInterval)
	s.requireStatus(PhaseActive, "a voter with a longer log")
	if s.advanceTime(answerTimeout); s.core.GetStatus().WaitReason != "" {
		t.Errorf("status is %+v after those voters have stopped answering, expected no reason", s.core.GetStatus())
	}
}

func TestUnconfirmedVotersNeedOneMoreVoteAndAcknowledgement(t *testing.T) {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3, 4}})
	s.answerCheck(1, 2, 3)
	s.waitForPreVote()
	s.receive(message{kind: kindPreVoteResponse, term: 2}, 1, 2)
	s.requireSent(kindVote, false)
	s.receive(message{kind: kindPreVoteResponse, term: 2, isUnconfirmed: true}, 3)
	s.requireSent(kindVote, true)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: genesisEntry}, 1, 2)
	s.requireSent(kindAppend, false)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: genesisEntry, isUnconfirmed: true}, 3)
	s.requireSent(kindAppend, true)

	s.advanceTime(TickInterval) // Entry 3 is a block.
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 3}}, 1, 2)
	s.requireCommitIndex(1)
	s.requireStatus(PhaseChecking, "4 of the 5 voters")
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 2}, isUnconfirmed: true}, 3)
	s.requireCommitIndex(2)
	s.requireStatus(PhaseActive, "")
	s.advanceTime(idleInterval + 2*TickInterval + s.core.getBlockInterval())
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 4}}, 1)
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 4}, isUnconfirmed: true}, 3)
	s.requireCommitIndex(3)
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 4}}, 2)
	s.requireCommitIndex(4)
}

func TestOnlyANewEntryOfTheAnsweringLeaderConfirms(t *testing.T) {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2}})
	s.answerCheck(1, 2)
	last := genesisEntry
	commitBlock := func(term uint64) {
		entry := makeBlockEntry(s.now.Monotonic)
		entry.Term, s.sent = &term, nil
		s.receive(message{kind: kindAppend, term: term, entry: last, commit: last.Index + 1, entries: []*raftpb.Entry{entry}}, 1)
		last = entryID{Term: term, Index: last.Index + 1}
	}
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 2, commit: 2}, 1)
	for _, term := range []uint64{2, 3} {
		commitBlock(term)
		s.requireStatus(PhaseChecking, "new block")
		if response := s.sent[0]; response.kind != kindAppendResponse || !response.isUnconfirmed {
			t.Fatalf("sent %+v, expected an unconfirmed acknowledgement", response)
		}
	}
	s.advanceTime(s.core.getQueryInterval() + TickInterval)
	s.requireSent(kindQuery, true)
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 3, commit: last.Index}, 1)
	commitBlock(3)
	s.requireStatus(PhaseActive, "")
}

// The promotion may be committed elsewhere, after which 3 of 5 voters commit entries.
func TestUncommittedPromotionRaisesTheQuorumOfUnconfirmedVoters(t *testing.T) {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3}, NonVoters: []uint32{4}})
	s.answerCheck(1, 2)
	data, err := proto.Marshal(&raftpb.ConfChange{Context: command{kind: commandChange, change: Change{Sequence: 1, Replica: 4, Role: RoleVoter}}.encode()})
	requireNoError(t, err)
	s.receive(message{kind: kindAppend, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{{Term: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: data}}}, 3)
	s.waitForPreVote()
	s.receive(message{kind: kindPreVoteResponse, term: 3}, 1, 2)
	s.requireSent(kindVote, false)
	s.receive(message{kind: kindPreVoteResponse, term: 3}, 4)
	s.requireSent(kindVote, true)
}

func TestSoleVoterLeadsUnlessItLearnsOfALaterEpoch(t *testing.T) {
	for _, minHeight := range []uint64{0, 100} {
		s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0}})
		s.advanceTime(time.Second)
		s.core.config.GetMinHeight = func() uint64 { return minHeight }
		s.advanceTime(5 * time.Second)
		if status := s.core.GetStatus(); status.HasLeader != (minHeight == 0) {
			t.Errorf("status is %+v with the minimum height %d", status, minHeight)
		}
		if minHeight > 0 {
			s.requireStatus(PhaseChecking, "height 100")
		}
	}
}
