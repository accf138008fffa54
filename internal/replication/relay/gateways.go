package relay

import (
	"cmp"
	"time"
)

// In a wide grid, the next gatewayCount members of its section pass on the broadcasts of a replica. Each serves every third
// section of the row, and of its own column. So a failed or slow one leaves a majority of 1,000 replicas. See journal/leader-cost.md.
const gatewayCount = 3

// findBroadcastRoute is findBulkRoute for the broadcasts that this replica originates. The next member of the section
// replaces a gateway without a fast link to the row of destination. If none has one, the route is the usual one.
func (t *topology) findBroadcastRoute(now time.Time, destination uint32) *link {
	g, route := &t.grid, t.findBulkRoute(now, destination)
	if route == nil || !g.hasSections() {
		return route
	}
	first, length := g.getSectionCells(t.self)
	row, gatewayIndex := g.getRow(destination), g.getColumnSection(destination)%gatewayCount
	isOwnRow := row == g.getRow(t.self)
	if isOwnRow {
		gatewayIndex = g.getSection(destination) % gatewayCount
	}
	if offset := (destination + length - t.self - 1) % length; isOwnRow && g.getSection(destination) == g.getSection(t.self) && offset < gatewayCount {
		gatewayIndex = offset // A gateway gets its own message with the copy that it passes on.
	}
	for attempt := range length {
		l := t.findLink(first + (t.self-first+1+gatewayIndex+attempt)%length)
		if l == nil || !t.mayRouteThrough(l.peer) {
			continue
		}
		distances := t.getRowDistances(tierFast, l)
		if row < len(distances) && (distances[row] == 1 || isOwnRow && (l.peer == destination || l.leadsTo(tierUp, destination))) {
			return l
		}
	}
	return route
}

// maxCollectingHops is the hop count up to which a forwarded write may take a detour to be collected. The bound ends a loop.
const maxCollectingHops = 2

// findCollectingRoute takes the route of a forwarded write, which may be nil. In a wide grid, it replaces a last hop from
// outside the section of destination, so that a leader gets packets of writes from 5 links in place of 20.
func (t *topology) findCollectingRoute(route *link, destination uint32) *link {
	g, row := &t.grid, t.grid.getRow(destination)
	isOwnRow := row == g.getRow(t.self)
	if route == nil || route.peer != destination || !g.hasSections() || isOwnRow && g.getSection(t.self) == g.getSection(destination) {
		return route
	}
	collector := t.selectLink(int(t.self), func(l *link) bool {
		distances := t.getRowDistances(tierFast, l)
		return g.getRow(l.peer) == g.getRow(t.self) && g.getSection(l.peer) == g.getSection(destination) && t.mayRouteThrough(l.peer) &&
			row < len(distances) && (distances[row] == 1 || isOwnRow && l.leadsTo(tierFast, destination))
	})
	return cmp.Or(collector, route)
}
