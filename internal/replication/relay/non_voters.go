package relay

import (
	"cmp"
	"slices"
	"time"
)

// A relay states who sent a message, and only voters are assumed honest. So no message passes through a non-voter,
// and one that claims to have is dropped. The grid then has no path to most non-voters, so each keeps uplinks to
// voters, which share its messages. Only bodies pass between non-voters. See journal/non-voters-as-leaves.md.

// uplinkCount is the number of a non-voter's uplinks. With two, one does not lead, and can send the leader's blocks.
const uplinkCount = 2

// SetNonVoters replaces the list of the members that have never been voters, in any order.
func (r *Router) SetNonVoters(nonVoters []uint32) {
	r.topology.nonVoters = slices.Sorted(slices.Values(nonVoters))
	r.topology.selectUplinks()
	r.topology.selectBodySource()
}

// SetPendingVoters replaces the list of the voters whose promotion has no certificate yet, in any order. Their messages
// are accepted, but routes avoid them, because a receiver may still list them as non-voters.
func (r *Router) SetPendingVoters(pendingVoters []uint32) {
	r.topology.pendingVoters = slices.Sorted(slices.Values(pendingVoters))
}

// mayRouteThrough reports whether every receiver accepts a message that replica relays.
func (t *topology) mayRouteThrough(replica uint32) bool {
	return !t.isNonVoter(replica) && !containsReplica(t.pendingVoters, replica)
}

func (t *topology) isNonVoter(replica uint32) bool {
	return containsReplica(t.nonVoters, replica)
}

// mayRelay reports whether peer may supply a message whose stated sender is from.
func (t *topology) mayRelay(peer, from uint32) bool {
	return peer == from || !t.isNonVoter(peer)
}

// selectUplinks selects by rendezvous hashing, which spreads the non-voters evenly and moves few when the voters change.
func (t *topology) selectUplinks() {
	t.uplinks = nil
	if !t.isNonVoter(t.self) {
		return
	}
	voters := slices.DeleteFunc(slices.Concat(t.grid.rows...), t.isNonVoter)
	slices.SortFunc(voters, func(a, b uint32) int {
		return cmp.Compare(computeScore(int(t.self), a), computeScore(int(t.self), b))
	})
	t.uplinks = voters[:min(len(voters), uplinkCount)]
}

func (t *topology) maintainUplinks(now time.Time) {
	for _, voter := range t.uplinks {
		t.ensureLink(now, voter).neededUntil = now.Add(extraLinkLifetime)
	}
}

// findRouteToNonVoter returns the link to a voter that has a link to the non-voter, or else the link to that itself,
// which it opens if necessary. isRelayed means that another replica has already chosen this one for the message.
func (t *topology) findRouteToNonVoter(now time.Time, nonVoter uint32, isRelayed bool) *link {
	if !t.grid.contains(nonVoter) {
		return nil
	}
	direct := t.findLink(nonVoter)
	for links := range tierCount {
		isDirectInTier := direct != nil && direct.isIn(links)
		if isDirectInTier && (direct.inGrid || isRelayed) {
			break
		}
		voter := t.selectLink(int(nonVoter), func(l *link) bool {
			// A voter that knows of the receiver's promotion ignores its extra link, and could route back to this replica.
			return t.mayRouteThrough(l.peer) && l.leadsTo(links, nonVoter) && (!isRelayed || t.grid.areNeighbors(l.peer, nonVoter))
		})
		if voter != nil {
			return voter
		}
		if isDirectInTier {
			break
		}
	}
	direct = t.ensureLink(now, nonVoter)
	direct.neededUntil = now.Add(extraLinkLifetime)
	return direct
}

// avoidNonVoter returns route, which may be nil, or its replacement if a receiver may drop what its peer relays.
func (t *topology) avoidNonVoter(now time.Time, route *link, to uint32) *link {
	if route == nil || route.peer == to || t.mayRouteThrough(route.peer) {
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
