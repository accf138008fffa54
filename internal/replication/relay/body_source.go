package relay

import (
	"slices"
	"time"
)

const (
	// minSharingNonVoters is the count from which non-voters pass bodies to each other.
	minSharingNonVoters = 9
	// sharingFanOut is the number of a non-voter's children in its row, and in its column.
	sharingFanOut = 6
	// sourceSuspension is the time for which a non-voter gets bodies from voters after its source has missed one.
	sourceSuspension = 30 * time.Second
	// maxDeferredFetches bounds the fetches of one peer that wait for their bodies. It is twice a leader's uncommitted entries.
	maxDeferredFetches = 32
)

// bodySource is the non-voter from which another one fetches the bodies of broadcasts, so that the voters send it only their hashes.
// The hash comes through voters, so a source can delay a body but not replace it. A source has a lower index than
// its children, which rules out a cycle. See journal/non-voters-as-leaves.md.
type bodySource struct {
	peer uint32
	// depth is the number of non-voters that a body passes before this one. It is 0 if there is no source.
	depth          int
	suspendedUntil time.Time
}

// getTimeout grows with the depth, so that only the children of a failed source turn to the voters, and not its whole subtree.
func (s *bodySource) getTimeout() time.Duration {
	return fetchInterval + time.Duration(s.depth-1)*slowLinkMargin
}

func (t *topology) selectBodySource() {
	source := &t.bodySource
	if source.depth = 0; !t.isNonVoter(t.self) || len(t.nonVoters) < minSharingNonVoters {
		return
	}
	source.peer, _ = t.findSharingParent(t.self)
	for ancestor, isFound := t.findSharingParent(t.self); isFound; ancestor, isFound = t.findSharingParent(ancestor) {
		source.depth++
	}
}

// findSharingParent arranges the non-voters of each row as a heap. The first of a row has its parent in the heap of its column.
func (t *topology) findSharingParent(nonVoter uint32) (parent uint32, isFound bool) {
	column := nonVoter % t.grid.width
	for _, line := range []struct{ first, stride uint32 }{{nonVoter - column, 1}, {column, t.grid.width}} {
		var predecessors []uint32
		for cell := line.first; cell < nonVoter; cell += line.stride {
			if t.isNonVoter(cell) {
				predecessors = append(predecessors, cell)
			}
		}
		if len(predecessors) > 0 {
			return predecessors[(len(predecessors)-1)/sharingFanOut], true
		}
	}
	return 0, false
}

// findSourceLink returns nil while the voters must send the bodies.
func (t *topology) findSourceLink(now time.Time) *link {
	if source := &t.bodySource; source.depth > 0 && !now.Before(source.suspendedUntil) {
		if l := t.findLink(source.peer); l != nil && l.isIn(tierFast) {
			return l
		}
	}
	return nil
}

// deferFetch records that the peer of l waits for a body that has not arrived here yet.
func (l *link) deferFetch(hash bodyHash) {
	l.deferredFetches = append(l.deferredFetches[max(0, len(l.deferredFetches)+1-maxDeferredFetches):], hash)
}

// answerDeferredFetches sends a body that has just arrived to the peers that wait for it.
func (r *Router) answerDeferredFetches(now time.Time, hash bodyHash) {
	for _, l := range r.topology.links {
		if index := slices.Index(l.deferredFetches, hash); index >= 0 {
			l.deferredFetches = slices.Delete(l.deferredFetches, index, index+1)
			r.answerFetches(now, l, []bodyHash{hash})
		}
	}
}
