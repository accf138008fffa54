package relay

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

const (
	// statusInterval is the period of the status on each link, which also keeps its network path in use.
	statusInterval = 250 * time.Millisecond
	// statusChangeDelay collects changes of the links before the neighbors are told.
	statusChangeDelay = 25 * time.Millisecond
	// linkTimeout is the silence after which a link is down: three statuses and some slack.
	linkTimeout = 800 * time.Millisecond
	// reconnectTimeout is the time for which a link stays down before its connections are replaced.
	// After a partition, a new connection works sooner than TCP's next retransmission on an old one.
	reconnectTimeout = 2 * time.Second
	// extraLinkLifetime is the time for which an unused link outside the grid is kept.
	extraLinkLifetime = 5 * time.Second
)

// link is the state of the connection to one adjacent replica.
type link struct {
	peer uint32
	// inGrid is false for an extra link, which a replica opens when the grid has no path to a row.
	inGrid bool
	// heard means that a packet arrived within linkTimeout, at heardAt.
	heard   bool
	heardAt time.Time
	// status is the peer's newest status.
	status linkStatus
	// up means that the link works in both directions.
	up bool
	// generation counts the times that the link came up. The peer may have restarted in between.
	generation  uint64
	reconnectAt time.Time
	// An extra link exists until neither this replica needs it nor the peer has requested it.
	neededUntil, requestedUntil time.Time
	statusDue                   bool
}

// topology is one replica's view of its links and of the routes through them.
type topology struct {
	self uint32
	grid grid
	// links is in ascending order of peer.
	links []*link
	// The next three fields are derived from links by refreshRoutes, when stale is set.
	stale        bool
	upPeers      []uint32
	rowDistances []byte
	routes       map[uint32]*link
	probes       map[int]*rowProbe
	// firstProbeAt lets the links of a new grid come up before any extra link is opened.
	firstProbeAt time.Time
	// nextStatus is when all links get a status. No link expires before nextExpiry.
	nextStatus, nextExpiry time.Time
	anyStatusDue           bool
}

func (t *topology) setMembers(now time.Time, members []uint32) {
	t.grid = newGrid(members)
	t.links = slices.DeleteFunc(t.links, func(l *link) bool { return !t.grid.contains(l.peer) })
	for _, member := range members {
		if member != t.self && t.grid.areNeighbors(t.self, member) {
			t.ensureLink(now, member)
		}
	}
	for _, l := range t.links {
		l.inGrid = t.grid.areNeighbors(t.self, l.peer)
	}
	t.probes, t.firstProbeAt = make(map[int]*rowProbe), now.Add(statusInterval)
	t.stale, t.nextStatus = true, now
}

func (t *topology) searchLinks(peer uint32) (int, bool) {
	return slices.BinarySearchFunc(t.links, peer, func(l *link, peer uint32) int { return cmp.Compare(l.peer, peer) })
}

// findLink returns nil if there is no link to peer.
func (t *topology) findLink(peer uint32) *link {
	if index, found := t.searchLinks(peer); found {
		return t.links[index]
	}
	return nil
}

func (t *topology) ensureLink(now time.Time, peer uint32) *link {
	index, found := t.searchLinks(peer)
	if !found {
		t.links = slices.Insert(t.links, index, &link{peer: peer, reconnectAt: now.Add(reconnectTimeout), statusDue: true})
		t.anyStatusDue, t.stale = true, true
	}
	return t.links[index]
}

// recordPacket notes a packet from peer, whose status may be nil.
func (t *topology) recordPacket(now time.Time, peer uint32, status *linkStatus) {
	if status != nil && status.needsLink {
		t.ensureLink(now, peer).requestedUntil = now.Add(2 * linkTimeout)
	}
	l := t.findLink(peer)
	if l == nil {
		return
	}
	// Answering at once brings a link up in one and a half round trips.
	if !l.heard || (status != nil && l.status.hearsReceiver && !status.hearsReceiver) {
		l.statusDue, t.anyStatusDue = true, true
	}
	l.heard, l.heardAt = true, now
	if status != nil {
		if status.width != l.status.width || !slices.Equal(status.upPeers, l.status.upPeers) || !bytes.Equal(status.rowDistances, l.status.rowDistances) {
			t.stale = true
		}
		l.status = *status
	}
	t.updateLink(now, l)
}

// failLink takes a link down until the peer's next status.
func (t *topology) failLink(now time.Time, l *link) {
	l.heard, l.status.hearsReceiver = false, false
	t.updateLink(now, l)
}

func (t *topology) updateLink(now time.Time, l *link) {
	if up := l.heard && l.status.hearsReceiver; up != l.up {
		l.up, l.reconnectAt, t.stale = up, now.Add(reconnectTimeout), true
		if up {
			l.generation++
		}
	}
}

// expireLinks applies the timeouts, and returns the peers whose connections should be closed.
func (t *topology) expireLinks(now time.Time) (disconnect []uint32) {
	if now.Before(t.nextExpiry) {
		return nil
	}
	t.links = slices.DeleteFunc(t.links, func(l *link) bool {
		unused := !l.inGrid && now.After(l.neededUntil) && now.After(l.requestedUntil)
		if unused {
			t.stale, disconnect = true, append(disconnect, l.peer)
		}
		return unused
	})
	t.nextExpiry = now.Add(linkTimeout)
	for _, l := range t.links {
		if expiry := l.heardAt.Add(linkTimeout); now.Before(expiry) {
			t.nextExpiry = getEarlier(t.nextExpiry, expiry)
		} else {
			t.failLink(now, l)
		}
		if !l.up && !now.Before(l.reconnectAt) {
			disconnect = append(disconnect, l.peer)
			l.reconnectAt = now.Add(reconnectTimeout)
		}
	}
	return disconnect
}

// emitStatuses calls emit for each status that is due.
func (t *topology) emitStatuses(now time.Time, emit func(peer uint32, status *linkStatus)) {
	t.refreshRoutes(now)
	periodic := !now.Before(t.nextStatus)
	if !periodic && !t.anyStatusDue {
		return
	}
	if periodic {
		t.nextStatus = now.Add(statusInterval)
	}
	t.anyStatusDue = false
	for _, l := range t.links {
		if periodic || l.statusDue {
			l.statusDue = false
			emit(l.peer, &linkStatus{
				hearsReceiver: l.heard, needsLink: l.inGrid || now.Before(l.neededUntil),
				width: t.grid.width, upPeers: t.upPeers, rowDistances: t.rowDistances,
			})
		}
	}
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
