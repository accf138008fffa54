package consensus

import (
	"strings"
	"testing"
	"time"
)

func startCoreWithLostVoters(t *testing.T, lostVoters ...uint32) *scriptedCore {
	s := startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3, 4}})
	config := s.core.config
	config.LostVoters = lostVoters
	var err error
	s.core, err = NewCore(config, s.log, s.now)
	requireNoError(t, err)
	s.advanceTime(2 * TickInterval)
	return s
}

func (s *scriptedCore) requireCheckContinues() {
	s.t.Helper()
	s.advanceTime(4 * time.Second)
	s.requireSent(kindPreVote, false)
	s.requireStatus(PhaseChecking, "--lost-voters")
}

func TestUnconfirmedMajorityCommitsWithoutTheLostVoters(t *testing.T) {
	s := startCoreWithLostVoters(t, 3, 4)
	s.answerCheck(1, 2)
	s.advanceTime(answerTimeout - 2*TickInterval)
	s.requireSent(kindPreVote, false)
	s.advanceTime(time.Second)
	s.requireSent(kindPreVote, true)
	s.receive(message{kind: kindPreVoteResponse, term: 2, isUnconfirmed: true}, 1, 2)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: genesisEntry, isUnconfirmed: true}, 1, 2)
	s.receive(message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 2}, isUnconfirmed: true}, 1, 2)
	s.requireCommitIndex(2)
	if warning := s.core.GetStatus().LostVoterWarning; !strings.Contains(warning, "[3 4]") {
		t.Errorf("the warning is %q, expected one that names the voters [3 4]", warning)
	}
}

func TestLostVotersReplaceNeitherAMajorityNorAnotherAbsentVoter(t *testing.T) {
	s := startCoreWithLostVoters(t, 2, 3, 4)
	s.answerCheck(1)
	s.requireCheckContinues()
	s = startCoreWithLostVoters(t, 4)
	s.answerCheck(1, 2)
	s.requireCheckContinues()
}

func TestLostVoterIsAwaitedAgainAfterAnyMessage(t *testing.T) {
	s := startCoreWithLostVoters(t, 3, 4)
	s.receive(message{kind: kindQuery}, 4)
	s.answerCheck(1, 2)
	s.requireCheckContinues()
}
