package consensus

import (
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/election"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const (
	// answerTimeout is the time after which a voter that does not answer counts as unreachable. It exceeds a round trip
	// over the slowest links that the cluster tolerates.
	answerTimeout = 5 * time.Second
	// reachableTimeout is the time that a reachable voter has to open its files, and with a longer log to win an election.
	// Its disk may be full or hung.
	reachableTimeout = 30 * time.Second
)

// startupCheck collects the terms and commit positions of the other voters, because an old copy of a disk looks
// like an ordinary restart. It depends on no other state of the Core.
//
// Any number of the restarted voters may have old disks. Their answers then prove nothing, and a voter that has not
// answered may have the only copy of a write. So unless the answers are conclusive, the check also waits for every voter
// that is reachable, and the replica supports no candidate whose log is behind that of one. See journal/bugs/several-old-disks.md.
type startupCheck struct {
	// answers is indexed by replica, and highestTerm is their highest term. It is nil after a conclusive check.
	answers     map[uint32]checkAnswer
	highestTerm uint64
	// floor is the highest committed entry in any answer. The replica supports
	// no candidate, itself included, whose log is behind it.
	floor entryID
	// changeCount is the highest Membership.ChangeCount in any answer.
	changeCount uint64
	// awaitedVoters holds the last result of listAwaitedVoters.
	awaitedVoters []uint32
	// quorumTime is when the answers first sufficed for one old disk, or 0. openingTime is that of the last kindOpening.
	quorumTime, openingTime time.Duration
}

// ReportOpening returns what replica self sends for a message of relay.ChannelConsensus while it first opens its files.
func ReportOpening(self uint32, input relay.Message) []relay.Message {
	query, err := decodeMessage(input)
	if err != nil || query.kind != kindQuery {
		return nil
	}
	return []relay.Message{(&message{kind: kindOpening, peer: query.peer, token: query.token}).encode(self)}
}

// isWaitingForRest reports whether the voters outside the quorum still have time to answer.
func (s *startupCheck) isWaitingForRest(now time.Duration) bool {
	return s.quorumTime != 0 && now < min(max(s.quorumTime, s.openingTime)+answerTimeout, s.quorumTime+reachableTimeout)
}

// checkAnswer is the newest answer of one voter.
type checkAnswer struct {
	isConfirmed bool
	// last ends its log. The voter may not know that this entry is committed.
	last entryID
	// firstTime and lastTime are those of its first and newest answer.
	firstTime, lastTime time.Duration
}

// isAheadOf reports whether the voter must win an election in place of a candidate whose log ends at last.
func (a checkAnswer) isAheadOf(last entryID, now time.Duration) bool {
	return last.Precedes(a.last) && now < min(a.lastTime+answerTimeout, a.firstTime+reachableTimeout)
}

func (s *startupCheck) hasAnswered(voter uint32) bool {
	_, found := s.answers[voter]
	return found
}

// addAnswer records the voter's end of the log. A rejection has none.
func (s *startupCheck) addAnswer(m *message, now time.Duration) {
	answer := checkAnswer{isConfirmed: !m.isUnconfirmed && !m.reject, last: m.last, firstTime: now, lastTime: now}
	if previous, found := s.answers[m.peer]; found {
		answer.firstTime = previous.firstTime
	}
	s.answers[m.peer] = answer
}

// raiseBounds takes the term and the commit position of an answer.
func (s *startupCheck) raiseBounds(m *message) {
	s.highestTerm, s.changeCount = max(s.highestTerm, m.term), max(s.changeCount, m.changeCount)
	if s.floor.Precedes(m.entry) {
		s.floor = m.entry
	}
}

// hasObsoleteVoters reports whether this log lacks a committed change of the members.
func (s *startupCheck) hasObsoleteVoters(sets voterSets) bool {
	return sets.committed.ChangeCount < s.changeCount
}

// refusesCandidate reports whether a log that ends at last may lack an acknowledged write.
func (s *startupCheck) refusesCandidate(last entryID, now time.Duration) bool {
	for _, answer := range s.answers {
		if answer.isAheadOf(last, now) {
			return true
		}
	}
	return last.Precedes(s.floor)
}

// listVotersAhead returns the voters whose answers put them ahead of last, and must be renewed.
func (s *startupCheck) listVotersAhead(last entryID, now time.Duration) (voters []uint32) {
	for voter, answer := range s.answers {
		if answer.isAheadOf(last, now) && now >= answer.lastTime+election.Timeout {
			voters = append(voters, voter)
		}
	}
	slices.Sort(voters)
	return voters
}

// isConclusive reports whether confirmed voters of every majority have answered. One of them has signed each
// acknowledged write, so floor covers them all.
func (s *startupCheck) isConclusive(sets voterSets) bool {
	return !s.hasObsoleteVoters(sets) && !slices.ContainsFunc(sets.sets, func(set voterSet) bool {
		otherCount := 0
		for _, id := range set {
			if voter, _ := splitRaftID(id); !s.answers[voter].isConfirmed {
				otherCount++
			}
		}
		return otherCount > len(set)/2
	})
}

// listAwaitedVoters returns the voters that replica self must still ask.
func (s *startupCheck) listAwaitedVoters(self uint32, sets voterSets) []uint32 {
	s.awaitedVoters = slices.DeleteFunc(sets.listReplicas(), func(voter uint32) bool { return voter == self || s.hasAnswered(voter) })
	return s.awaitedVoters
}

// hasMajority reports whether the answers and replica self form a majority of each half of membership.
func (s *startupCheck) hasMajority(self uint32, membership Membership) bool {
	for _, half := range []Half{IncomingHalf, OutgoingHalf} {
		voters := membership.ListVoters(half)
		count := 0
		for _, voter := range voters {
			if voter == self || s.hasAnswered(voter) {
				count++
			}
		}
		if count <= len(voters)/2 {
			return false
		}
	}
	return true
}

// isRollbackSafe reports whether the answers include one from every majority that replica self was ever part of.
// commitIndex is that of its log.
func (s *startupCheck) isRollbackSafe(self uint32, commitIndex uint64, sets voterSets, isLost func(replica uint32) bool) bool {
	return sets.isRollbackSafe(func(id uint64) participation {
		switch voter, _ := splitRaftID(id); {
		// The check matters only if this disk is the old one. Until it has reached floor, it may have missed its own promotion.
		case s.hasAnswered(voter) && commitIndex >= s.floor.Index:
			return participationConfirmed
		case s.hasAnswered(voter) || voter == self:
			return participationUnconfirmed
		default:
			return participationNone
		}
	}, isLost)
}
