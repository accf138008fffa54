package relay

import (
	"slices"
	"time"
)

// A relay states who sent a message, and only voters are assumed honest. So a message between two voters passes
// through no non-voter, and one that claims to have is dropped. See journal/bugs/non-voter-disturbed-ordering.md.

// SetNonVoters replaces the list of the members that have never been voters, in any order.
func (r *Router) SetNonVoters(nonVoters []uint32) {
	r.topology.nonVoters = slices.Sorted(slices.Values(nonVoters))
}

// SetPendingVoters replaces the list of the voters whose promotion has no certificate yet, in any order. Their messages
// are accepted, but routes between voters avoid them, because a receiver may still list them as non-voters.
func (r *Router) SetPendingVoters(pendingVoters []uint32) {
	r.topology.pendingVoters = slices.Sorted(slices.Values(pendingVoters))
}

// mayRouteThrough reports whether every receiver accepts a message between two voters from replica.
func (t *topology) mayRouteThrough(replica uint32) bool {
	return !t.isNonVoter(replica) && !containsReplica(t.pendingVoters, replica)
}

func (t *topology) isNonVoter(replica uint32) bool {
	return containsReplica(t.nonVoters, replica)
}

// mayRelay reports whether peer may carry a message with this sender and receiver.
func (t *topology) mayRelay(peer, from, to uint32) bool {
	return !t.isNonVoter(peer) || t.isNonVoter(from) || t.isNonVoter(to)
}

// avoidNonVoter returns route, which may be nil, or its replacement if a receiver may drop what its peer relays.
func (t *topology) avoidNonVoter(now time.Time, route *link, from, to uint32) *link {
	if route == nil || route.peer == to || t.mayRouteThrough(route.peer) || t.isNonVoter(from) || t.isNonVoter(to) {
		return route
	}
	row := t.grid.getRow(to)
	for links := range tierCount {
		if direct := t.findLink(to); direct != nil && direct.inGrid && direct.isIn(links) {
			return direct
		}
		reaches := func(l *link) bool {
			return l.peer == to && l.isIn(links) || t.mayRouteThrough(l.peer) && t.grid.areNeighbors(l.peer, to) && l.leadsTo(links, to)
		}
		// The voters of a row share one entry, so that a body enters the row once.
		if entry := t.selectLink(row, func(l *link) bool { return t.grid.getRow(l.peer) == row && reaches(l) }); entry != nil {
			entry.neededUntil = now.Add(extraLinkLifetime)
			return entry
		}
		t.ensureLink(now, to).neededUntil = now.Add(extraLinkLifetime)
		if detour := t.selectLink(row, reaches); detour != nil {
			return detour
		}
	}
	return t.findLink(to)
}
