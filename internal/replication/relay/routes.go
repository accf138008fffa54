package relay

import (
	"bytes"
	"slices"
	"time"
)

const (
	// unreachable is the distance to a row that has no path of fewer hops.
	unreachable = 4
	// A routing loop can form while link states propagate, so a message is dropped after maxHops.
	maxHops = 10
	// probesPerInterval is the number of extra links opened to an unreachable row per statusInterval.
	probesPerInterval = 4
	// maxProbedLinks is about the most extra links that a replica opens at one time. Without it, each
	// replica on the small side of a partition would dial the whole other side.
	maxProbedLinks = 64
)

// tier is a set of links with its own routes. A message takes a route of the first tier that has one.
type tier int

const (
	tierFast tier = iota
	// tierUp has all working links, fast or slow, except the silent ones.
	tierUp
	tierCount
)

// reach is what a replica reaches through the links of one tier.
type reach struct {
	// peers lists those links in ascending order.
	peers []uint32
	// rowDistances holds the number of hops to each row.
	rowDistances []byte
}

func (r reach) equals(other reach) bool {
	return slices.Equal(r.peers, other.peers) && bytes.Equal(r.rowDistances, other.rowDistances)
}

type routeKey struct {
	tier        tier
	destination uint32
}

// rowProbe is the progress of the search for a member of a distant row.
type rowProbe struct {
	nextMember int
	nextAt     time.Time
}

func (l *link) isIn(links tier) bool { return l.up && (l.isFast || links == tierUp && !l.isSilent) }

// leadsTo reports whether l and the link from its peer to destination are both in the tier.
func (l *link) leadsTo(links tier, destination uint32) bool {
	return l.isIn(links) && containsReplica(l.status.reach[links].peers, destination)
}

// refreshRoutes recomputes the state that is derived from the links, and schedules a status if the
// neighbors need to know.
func (t *topology) refreshRoutes(now time.Time) {
	if !t.stale {
		return
	}
	for links := range tierCount {
		reached := t.computeReach(links)
		if t.announceAt.IsZero() && !reached.equals(t.reach[links]) {
			t.announceAt = now.Add(statusChangeDelay)
		}
		t.reach[links] = reached
	}
	t.refreshDetours(now)
	t.stale = false
	clear(t.routes)
}

func (t *topology) computeReach(links tier) reach {
	reached := reach{rowDistances: bytes.Repeat([]byte{unreachable}, len(t.grid.rows))}
	reached.rowDistances[t.grid.getRow(t.self)] = 0
	for _, l := range t.links {
		if l.isIn(links) {
			reached.peers = append(reached.peers, l.peer)
		}
		for row, distance := range t.getRowDistances(links, l) {
			reached.rowDistances[row] = min(reached.rowDistances[row], min(distance, unreachable)+1)
		}
	}
	return reached
}

// getRowDistances returns the distances from the peer of l, or nil unless l is a link of the tier
// and of the grid, and both sides have the same grid.
func (t *topology) getRowDistances(links tier, l *link) []byte {
	if !l.isIn(links) || !l.inGrid || l.status.width != t.grid.width {
		return nil
	}
	distances := l.status.reach[links].rowDistances
	return distances[:min(len(distances), len(t.grid.rows))]
}

// isDistant reports whether row needs an extra link. At the longest distance that link is a standby,
// because the path may rest on outdated statuses.
func (t *topology) isDistant(links tier, row int) bool {
	return t.reach[links].rowDistances[row] >= unreachable-1
}

// findRoute returns the first link toward destination, or nil, and the tier of that route.
// A link that is down is returned only if it leads to destination itself and
// nothing else does.
func (t *topology) findRoute(now time.Time, destination uint32) (*link, tier) {
	if !t.grid.contains(destination) {
		return nil, tierUp
	}
	t.refreshRoutes(now)
	t.maintainExtraLinks(now, t.grid.getRow(destination))
	for links := range tierCount {
		route, found := t.routes[routeKey{links, destination}]
		if !found {
			route = t.computeRoute(links, destination)
			t.routes[routeKey{links, destination}] = route
		}
		if route != nil {
			return t.avoidDeadEnd(now, route, destination), links
		}
	}
	return t.findLink(destination), tierUp
}

// avoidDeadEnd returns route, unless that enters the row of destination at a member without a link to it. The row may have
// no other member that connects the two, so a grid without sections then opens an extra link to destination, and uses it once it is up.
func (t *topology) avoidDeadEnd(now time.Time, route *link, destination uint32) *link {
	if t.grid.hasSections() || now.Before(t.firstProbeAt) || route.peer == destination || t.grid.getRow(route.peer) != t.grid.getRow(destination) ||
		route.leadsTo(tierUp, destination) {
		return route
	}
	direct := t.ensureLink(now, destination)
	if direct.neededUntil = now.Add(extraLinkLifetime); direct.isIn(tierUp) {
		return direct
	}
	return route
}

// maintainExtraLinks keeps an extra link to a distant row, and searches until it has a fast one.
func (t *topology) maintainExtraLinks(now time.Time, row int) {
	for links := range tierCount {
		if !t.isDistant(links, row) {
			return
		}
		if entry := t.findRowEntry(links, row); entry != nil {
			entry.neededUntil = now.Add(extraLinkLifetime)
			return
		}
		// A wide grid has so many paths that a row without a fast one shows a lack of CPU time, on this
		// replica or everywhere. Handshakes would add to that.
		if links == tierUp || !t.grid.hasSections() {
			t.probeRow(now, row)
		}
	}
}

// findRowEntry returns a link of the tier to a member of row, or nil.
func (t *topology) findRowEntry(links tier, row int) *link {
	return t.selectLink(row, func(l *link) bool { return l.isIn(links) && t.grid.getRow(l.peer) == row })
}

// computeRoute returns nil if the tier has no route. One that ends in the row of destination counts,
// although its last hop may be slow.
func (t *topology) computeRoute(links tier, destination uint32) *link {
	if direct := t.findLink(destination); direct != nil && direct.inGrid && direct.isIn(links) {
		return direct
	}
	row := t.grid.getRow(destination)
	reaches := func(l *link) bool { return l.leadsTo(links, destination) }
	// A peer that has only an extra link to destination would route by row, which can lead back to this replica.
	isBypass := func(l *link) bool { return reaches(l) && t.grid.areNeighbors(l.peer, destination) }
	distance := t.reach[links].rowDistances[row]
	if distance == 0 {
		return t.selectLink(row, isBypass)
	}
	if distance < unreachable {
		// All members of a row share one route, so that a body enters the row once.
		shortest := t.selectLink(row, func(l *link) bool {
			distances := t.getRowDistances(links, l)
			return row < len(distances) && distances[row] == distance-1
		})
		// A third member of the row can bypass a slow last hop, which costs this replica no copy of a body.
		if distance == 1 && !reaches(shortest) && (len(t.grid.rows[row]) < 3 || !shortest.leadsTo(tierUp, destination)) {
			if detour := t.selectLink(row, isBypass); detour != nil {
				return detour
			}
		}
		return shortest
	}
	if entry := t.findRowEntry(links, row); entry != nil {
		return entry
	}
	return t.selectLink(row, reaches)
}

// selectLink returns one of the links that match, or nil. The choice is by rendezvous hashing: it
// spreads different keys, such as rows, over the links, and a key keeps its link when another one fails.
func (t *topology) selectLink(key int, matches func(*link) bool) *link {
	var best *link
	var bestScore uint64
	for _, l := range t.links {
		score := computeScore(key, l.peer)
		if (best == nil || score > bestScore) && matches(l) {
			best, bestScore = l, score
		}
	}
	return best
}

// computeScore is the hash function of rendezvous hashing.
func computeScore(key int, peer uint32) uint64 {
	score := (uint64(key)<<32 | uint64(peer) + 1) * 0x9e3779b97f4a7c15
	return (score ^ score>>32) * 0x9e3779b97f4a7c15
}

// findTreeRoute is findRoute, except that in a wide grid a hop into another section of a row or
// column passes through one member of that section. That makes the tree deeper and narrower: at
// 1,000 replicas a relay has 5 or 10 children in place of 31.
func (t *topology) findTreeRoute(now time.Time, destination uint32) (*link, tier) {
	route, links := t.findRoute(now, destination)
	// On a detour, the entry of the section might choose another path, and so form a loop.
	if route == nil || !t.grid.hasSections() || !route.inGrid || t.grid.getRow(route.peer) != t.grid.getRow(destination) ||
		(route.peer != destination && (t.grid.areNeighbors(t.self, destination) || !route.leadsTo(tierUp, destination))) {
		return route, links
	}
	entry := t.findLink(t.grid.findSectionEntry(t.self, route.peer))
	if entry != nil && entry.status.width == t.grid.width && entry.leadsTo(links, route.peer) {
		return entry, links
	}
	return route, links
}

// findBulkRoute is findTreeRoute for the bulk messages that this replica originates, or also sends along its column.
// One member of its own row relays them to the others, which halves the copies of a body that this replica sends.
func (t *topology) findBulkRoute(now time.Time, destination uint32) *link {
	route, links := t.findTreeRoute(now, destination)
	row := t.grid.getRow(t.self)
	if route == nil || len(t.grid.rows) == 1 || t.grid.getRow(destination) != row {
		return route
	}
	// A relay in another section would pass this section's messages back through this replica.
	for relayTier := range links + 1 {
		rowRelay := t.selectLink(row, func(l *link) bool {
			return l.isIn(relayTier) && t.grid.getRow(l.peer) == row && t.grid.getSection(l.peer) == t.grid.getSection(t.self)
		})
		if rowRelay != nil && rowRelay.leadsTo(tierUp, destination) {
			return rowRelay
		}
	}
	return route
}

// probeRow opens extra links to the next few members of a row that fast links do not reach.
func (t *topology) probeRow(now time.Time, row int) {
	probe := t.probes[row]
	if probe == nil {
		probe = &rowProbe{nextMember: int(t.self), nextAt: t.firstProbeAt}
		t.probes[row] = probe
	}
	if now.Before(probe.nextAt) {
		return
	}
	distances := t.reach[tierFast].rowDistances
	distantRows := bytes.Count(distances, []byte{unreachable - 1}) + bytes.Count(distances, []byte{unreachable})
	members, count, interval := t.grid.rows[row], probesPerInterval, statusInterval
	if distantRows*int(t.grid.width) > maxProbedLinks {
		count, interval = 1, extraLinkLifetime*time.Duration(distantRows)/maxProbedLinks
	}
	probe.nextAt = now.Add(interval)
	for range min(count, len(members)) {
		t.ensureLink(now, members[probe.nextMember%len(members)]).neededUntil = now.Add(extraLinkLifetime)
		probe.nextMember++
	}
}
