package consensus

import "slices"

// startupCheck collects the terms and commit positions of the other voters, because an old copy of a disk looks
// like an ordinary restart. It depends on no other state of the Core.
type startupCheck struct {
	// answered holds the replicas that have answered, and highestTerm their highest term.
	answered    map[uint32]bool
	highestTerm uint64
	// floor is the highest committed entry in any answer. The replica supports
	// no candidate, itself included, whose log is behind it.
	floor entryID
	// awaitedVoters holds the last result of listAwaitedVoters.
	awaitedVoters []uint32
}

func (s *startupCheck) addAnswer(peer uint32, term uint64, committed entryID) {
	s.answered[peer], s.highestTerm = true, max(s.highestTerm, term)
	if s.floor.Precedes(committed) {
		s.floor = committed
	}
}

// listAwaitedVoters returns the voters that replica self must still ask.
func (s *startupCheck) listAwaitedVoters(self uint32, sets voterSets) []uint32 {
	s.awaitedVoters = slices.DeleteFunc(sets.listReplicas(), func(voter uint32) bool { return voter == self || s.answered[voter] })
	return s.awaitedVoters
}

// hasMajority reports whether the answers and replica self form a majority of each half of membership.
func (s *startupCheck) hasMajority(self uint32, membership Membership) bool {
	for _, half := range []Half{IncomingHalf, OutgoingHalf} {
		voters := membership.ListVoters(half)
		count := 0
		for _, voter := range voters {
			if voter == self || s.answered[voter] {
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
		case s.answered[voter] && commitIndex >= s.floor.Index:
			return participationConfirmed
		case s.answered[voter] || voter == self:
			return participationUnconfirmed
		default:
			return participationNone
		}
	}, isLost)
}
