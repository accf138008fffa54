package relay

import (
	"bytes"
	"slices"
	"time"
)

const (
	// unreachable is the distance to a row that has no path of fewer hops.
	unreachable = 4
	// maxHops ends a routing loop, which can form while link states propagate.
	maxHops = unreachable + 4
	// probesPerInterval is the number of extra links opened to an unreachable row per statusInterval.
	probesPerInterval = 4
	// maxProbedLinks is about the most extra links that a replica opens at one time. Without it, each
	// replica on the small side of a partition would dial the whole other side.
	maxProbedLinks = 64
)

// rowProbe is the progress of the search for a member of an unreachable row.
type rowProbe struct {
	nextMember int
	nextAt     time.Time
}

// refreshRoutes recomputes the state that is derived from the links, and schedules a status if the
// neighbors need to know.
func (t *topology) refreshRoutes(now time.Time) {
	if !t.stale {
		return
	}
	var upPeers []uint32
	distances := bytes.Repeat([]byte{unreachable}, len(t.grid.rows))
	distances[t.grid.getRow(t.self)] = 0
	for _, l := range t.links {
		if l.up {
			upPeers = append(upPeers, l.peer)
		}
		for row, distance := range t.getRowDistances(l) {
			distances[row] = min(distances[row], min(distance, unreachable)+1)
		}
	}
	if t.announceAt.IsZero() && (!slices.Equal(upPeers, t.upPeers) || !bytes.Equal(distances, t.rowDistances)) {
		t.announceAt = now.Add(statusChangeDelay)
	}
	t.stale, t.upPeers, t.rowDistances = false, upPeers, distances
	clear(t.routes)
}

// getRowDistances returns the distances from the peer of l, or nil unless l is a working link of
// the grid and both sides have the same grid.
func (t *topology) getRowDistances(l *link) []byte {
	if !l.up || !l.inGrid || l.status.width != t.grid.width {
		return nil
	}
	return l.status.rowDistances[:min(len(l.status.rowDistances), len(t.grid.rows))]
}

// findRoute returns the first link toward destination, or nil. A link that is down is returned
// only if it leads to destination itself and nothing else does.
func (t *topology) findRoute(now time.Time, destination uint32) *link {
	if !t.grid.contains(destination) {
		return nil
	}
	t.refreshRoutes(now)
	route, found := t.routes[destination]
	if !found {
		route = t.computeRoute(destination)
		t.routes[destination] = route
	}
	// At the longest distance, the extra link is a standby: the path may rest on outdated statuses.
	if row := t.grid.getRow(destination); t.rowDistances[row] >= unreachable-1 {
		if entry := t.findRowEntry(row); entry != nil {
			entry.neededUntil = now.Add(extraLinkLifetime)
		} else {
			t.probeRow(now, row)
		}
	}
	if route == nil {
		return t.findLink(destination)
	}
	return route
}

// findRowEntry returns a working link to a member of row, or nil.
func (t *topology) findRowEntry(row int) *link {
	return t.selectLink(row, func(l *link) bool { return l.up && t.grid.getRow(l.peer) == row })
}

func (t *topology) computeRoute(destination uint32) *link {
	direct := t.findLink(destination)
	if direct != nil && direct.inGrid && direct.up {
		return direct
	}
	row := t.grid.getRow(destination)
	reaches := func(l *link) bool { return l.up && containsReplica(l.status.upPeers, destination) }
	distance := t.rowDistances[row]
	if distance == 0 {
		if detour := t.selectLink(row, reaches); detour != nil {
			return detour
		}
		return direct
	}
	if distance < unreachable {
		// All members of a row share one route, so that a body enters the row once.
		shortest := t.selectLink(row, func(l *link) bool {
			distances := t.getRowDistances(l)
			return row < len(distances) && distances[row] == distance-1
		})
		if distance == 1 && !reaches(shortest) {
			if detour := t.selectLink(row, reaches); detour != nil {
				return detour
			}
		}
		return shortest
	}
	if entry := t.findRowEntry(row); entry != nil {
		return entry
	}
	return t.selectLink(row, reaches)
}

// selectLink returns one of the links that match, or nil. The choice is by rendezvous hashing: it
// spreads different rows over the links, and a row keeps its link when another one fails.
func (t *topology) selectLink(row int, matches func(*link) bool) *link {
	var best *link
	var bestScore uint64
	for _, l := range t.links {
		score := (uint64(row)<<32 | uint64(l.peer) + 1) * 0x9e3779b97f4a7c15
		score = (score ^ score>>32) * 0x9e3779b97f4a7c15
		if (best == nil || score > bestScore) && matches(l) {
			best, bestScore = l, score
		}
	}
	return best
}

// findTreeRoute is findRoute, except that in a wide grid a hop into another section of a row or
// column passes through one member of that section. That makes the tree deeper and narrower: at
// 1,000 replicas a relay has 5 or 10 children in place of 31.
func (t *topology) findTreeRoute(now time.Time, destination uint32) *link {
	route := t.findRoute(now, destination)
	// On a detour, the entry of the section might choose another path, and so form a loop.
	if route == nil || t.grid.sectionLength == t.grid.width || !route.inGrid || t.grid.getRow(route.peer) != t.grid.getRow(destination) ||
		(route.peer != destination && (t.grid.areNeighbors(t.self, destination) || !containsReplica(route.status.upPeers, destination))) {
		return route
	}
	entry := t.findLink(t.grid.findSectionEntry(t.self, route.peer))
	if entry != nil && entry.up && entry.status.width == t.grid.width && containsReplica(entry.status.upPeers, route.peer) {
		return entry
	}
	return route
}

// findBulkRoute is findTreeRoute for the bulk messages that this replica originates. One member of its
// own row relays them to the others, which halves the copies of a body that a leader sends.
func (t *topology) findBulkRoute(now time.Time, destination uint32) *link {
	route := t.findTreeRoute(now, destination)
	row := t.grid.getRow(t.self)
	if route == nil || len(t.grid.rows) == 1 || t.grid.getRow(destination) != row {
		return route
	}
	// A relay in another section would pass this section's messages back through this replica.
	rowRelay := t.selectLink(row, func(l *link) bool {
		return l.up && t.grid.getRow(l.peer) == row && t.grid.getSection(l.peer) == t.grid.getSection(t.self)
	})
	if rowRelay != nil && containsReplica(rowRelay.status.upPeers, destination) {
		return rowRelay
	}
	return route
}

// probeRow opens extra links to the next few members of a row that the grid does not reach.
func (t *topology) probeRow(now time.Time, row int) {
	probe := t.probes[row]
	if probe == nil {
		probe = &rowProbe{nextMember: int(t.self), nextAt: t.firstProbeAt}
		t.probes[row] = probe
	}
	if now.Before(probe.nextAt) {
		return
	}
	distantRows := bytes.Count(t.rowDistances, []byte{unreachable - 1}) + bytes.Count(t.rowDistances, []byte{unreachable})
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
