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
	maxHops = unreachable + 2
	// probesPerInterval is the number of extra links opened to an unreachable row per statusInterval.
	probesPerInterval = 4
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
			for row := range distances {
				distances[row] = min(distances[row], t.getDistance(l, row))
			}
		}
	}
	if !slices.Equal(upPeers, t.upPeers) || !bytes.Equal(distances, t.rowDistances) {
		t.nextStatus = getEarlier(t.nextStatus, now.Add(statusChangeDelay))
	}
	t.stale, t.upPeers, t.rowDistances = false, upPeers, distances
	clear(t.routes)
}

// getDistance returns the number of hops to a row through l, over links of the grid.
func (t *topology) getDistance(l *link, row int) byte {
	if !l.up || !l.inGrid || l.status.width != t.grid.width || row >= len(l.status.rowDistances) {
		return unreachable
	}
	return min(l.status.rowDistances[row], unreachable-1) + 1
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
	if route == nil {
		t.probeRow(now, t.grid.getRow(destination))
		return t.findLink(destination)
	}
	if !route.inGrid {
		route.neededUntil = now.Add(extraLinkLifetime)
	}
	return route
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
		shortest := t.selectLink(row, func(l *link) bool { return t.getDistance(l, row) == distance })
		if distance == 1 && !reaches(shortest) {
			if detour := t.selectLink(row, reaches); detour != nil {
				return detour
			}
		}
		return shortest
	}
	if entry := t.selectLink(row, func(l *link) bool { return l.up && t.grid.getRow(l.peer) == row }); entry != nil {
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

// findBulkRoute is findRoute for the bulk messages that this replica originates. One member of its
// own row relays them to the others, which halves the copies of a body that a leader sends.
func (t *topology) findBulkRoute(now time.Time, destination uint32) *link {
	route := t.findRoute(now, destination)
	row := t.grid.getRow(t.self)
	if route == nil || len(t.grid.rows) == 1 || t.grid.getRow(destination) != row {
		return route
	}
	rowRelay := t.selectLink(row, func(l *link) bool { return l.up && t.grid.getRow(l.peer) == row })
	if rowRelay != nil && containsReplica(rowRelay.status.upPeers, destination) {
		return rowRelay
	}
	return route
}

// probeRow opens extra links to the next few members of a row that the grid does not reach.
func (t *topology) probeRow(now time.Time, row int) {
	probe := t.probes[row]
	if probe == nil {
		// The delay lets the statuses of a starting replica's neighbors arrive first.
		probe = &rowProbe{nextMember: int(t.self), nextAt: now.Add(2 * statusChangeDelay)}
		t.probes[row] = probe
	}
	if now.Before(probe.nextAt) {
		return
	}
	probe.nextAt = now.Add(statusInterval)
	members := t.grid.rows[row]
	for range min(probesPerInterval, len(members)) {
		t.ensureLink(now, members[probe.nextMember%len(members)]).neededUntil = now.Add(extraLinkLifetime)
		probe.nextMember++
	}
}
