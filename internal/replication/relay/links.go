package relay

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// statusInterval is the period of the status on a link that either side monitors. It exceeds the
	// period of heartbeats, whose packets then carry every status of their links.
	statusInterval = 300 * time.Millisecond
	// statusAdvance is how early a status is added to a packet that is sent anyway.
	statusAdvance = 200 * time.Millisecond
	// statusChangeDelay collects changes of the links before the neighbors are told.
	statusChangeDelay = 25 * time.Millisecond
	// announcementRate, per second, and announcementBurst limit those extra statuses. Links change when CPU time
	// is short, so without a limit the statuses of a large grid keep its links changing.
	announcementRate, announcementBurst = 50, 1024
	// linkTimeout is the silence after which a monitored link is down: two statuses and some slack.
	linkTimeout = 800 * time.Millisecond
	// idleStatusInterval and idleLinkTimeout apply to the other links. Their statuses keep the network
	// paths in use.
	idleStatusInterval = 3 * time.Second
	idleLinkTimeout    = 7 * time.Second
	// usageLifetime is the time after its last message for which a link is monitored.
	usageLifetime = 2 * time.Second
	// A monitored link is slow after a silence of suspicionTimeout. A replica monitors all its links once it
	// has received no message at all for as long, or when any link has become slow. It also does so
	// for failureAlertPeriod after any link has failed.
	suspicionTimeout   = 500 * time.Millisecond
	failureAlertPeriod = 2 * time.Second
	// answerTimeout is the least time in which a peer must answer when the monitoring of its link begins.
	answerTimeout = 400 * time.Millisecond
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
	// up means that the link works in both directions, since upAt.
	up   bool
	upAt time.Time
	// isSilent means that the link is still up only because its last round trip was long. Routes avoid it.
	isSilent bool
	linkDelay
	// generation counts the times that the link came up. The peer may have restarted in between.
	generation  uint64
	reconnectAt time.Time
	// An extra link exists until neither this replica needs it nor the peer has requested it.
	neededUntil, requestedUntil time.Time
	// usedUntil is usageLifetime after the last message in either direction.
	usedUntil time.Time
	// suspectedUntil is suspicionTimeout after a neighbor last reported the peer as slow.
	suspectedUntil time.Time
	// isMonitored means that this replica needs frequent statuses, since monitoredAt.
	// hasRequestedStatuses means that its last status said so.
	isMonitored, hasRequestedStatuses bool
	monitoredAt                       time.Time
	// The next status is sent an interval after statusSentAt, or at once if statusDue is set.
	statusSentAt time.Time
	statusDue    bool
	// deferredFetches lists the bodies that the peer has requested before they arrived here, oldest first.
	deferredFetches []bodyHash
}

func (l *link) isInUse(now time.Time) bool { return l.up && now.Before(l.usedUntil) }

// getExpiry returns when the link is down unless a packet arrives.
func (l *link) getExpiry() time.Time {
	if l.isMonitored {
		return getLater(l.getSilenceTime(), l.monitoredAt.Add(l.roundTrip+slowLinkMargin))
	}
	return l.heardAt.Add(idleLinkTimeout)
}

// getSilenceTime returns the expiry that a monitored link would have with a short round trip.
func (l *link) getSilenceTime() time.Time {
	return getLater(l.heardAt.Add(linkTimeout), l.monitoredAt.Add(answerTimeout))
}

func (l *link) getNextStatusTime() time.Time {
	switch {
	case l.statusDue:
		return l.statusSentAt
	case l.isMonitored || (l.heard && l.status.isMonitored):
		return l.statusSentAt.Add(statusInterval)
	default:
		return l.statusSentAt.Add(idleStatusInterval)
	}
}

// topology is one replica's view of its links and of the routes through them.
type topology struct {
	self uint32
	grid grid
	// nonVoters and pendingVoters are in ascending order.
	nonVoters, pendingVoters []uint32
	// uplinks lists the voters to which a non-voter keeps links, whatever the grid.
	uplinks    []uint32
	bodySource bodySource
	// links is in ascending order of peer.
	links []*link
	meter delayMeter
	// reach and routes are derived from links by refreshRoutes, when stale is set.
	stale   bool
	reach   [tierCount]reach
	routes  map[routeKey]*link
	probes  map[int]*rowProbe
	detours detours
	// firstProbeAt lets the links of a new grid come up before any extra link is opened.
	firstProbeAt time.Time
	// messageAt is when a message last arrived on any link. All links are monitored until alertUntil.
	messageAt, alertUntil time.Time
	// slowedPeers lists the links in use that have become slow within suspicionTimeout, in ascending order.
	slowedPeers []uint32
	// reportedPeer is the last replica that a neighbor reported as slow, at reportedAt.
	reportedPeer uint32
	reportedAt   time.Time
	// announceAt, unless zero, is when all links get a status, because its content has changed.
	announceAt    time.Time
	announcements *rate.Limiter
	// No timer of any link is due before nextCheck.
	nextCheck time.Time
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
	t.selectUplinks()
	t.selectBodySource()
	t.probes, t.firstProbeAt = make(map[int]*rowProbe), now.Add(statusInterval)
	t.stale, t.announceAt, t.nextCheck = true, now, now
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
		t.nextCheck, t.stale = now, true
	}
	return t.links[index]
}

// recordPacket notes a packet from peer.
func (t *topology) recordPacket(now time.Time, peer uint32, packet *wirePacket) {
	t.meter.recordActivity(now)
	status := packet.status
	if status != nil && status.needsLink {
		t.ensureLink(now, peer).requestedUntil = now.Add(2 * linkTimeout)
	}
	l := t.findLink(peer)
	if l == nil {
		return
	}
	if len(packet.envelopes) > 0 {
		t.messageAt = now
		t.recordUsage(now, l)
	}
	// Answering at once brings a link up in one and a half round trips.
	if !l.heard || (status != nil && (l.status.hearsReceiver && !status.hearsReceiver || status.isMonitored && !l.status.isMonitored)) {
		l.statusDue, t.nextCheck = true, now
	}
	l.heard, l.heardAt, l.isSilent, t.stale = true, now, false, t.stale || l.isSilent
	if status != nil {
		if status.width != l.status.width || !slices.EqualFunc(status.reach[:], l.status.reach[:], reach.equals) ||
			!slices.Equal(status.dependents, l.status.dependents) {
			t.stale = true
		}
		t.recordSlowedPeers(now, status.slowedPeers)
		l.status = *status
	}
	t.updateLink(now, l)
	if status != nil {
		t.recordRoundTrip(now, l, status)
		t.recordOffer(now, l)
	}
}

// recordSlowedPeers tests the links to the peers that a neighbor reports as slow. Several in a short time
// suggest an outage, which may have taken any link.
func (t *topology) recordSlowedPeers(now time.Time, peers []uint32) {
	for _, peer := range peers {
		if l := t.findLink(peer); l != nil {
			l.suspectedUntil = now.Add(suspicionTimeout)
		}
		if peer != t.reportedPeer && now.Sub(t.reportedAt) < suspicionTimeout {
			t.alertUntil = getLater(t.alertUntil, now.Add(suspicionTimeout))
		}
		t.reportedPeer, t.reportedAt, t.nextCheck = peer, now, now
	}
}

// recordUsage notes a message on l, in either direction.
func (t *topology) recordUsage(now time.Time, l *link) {
	if l.usedUntil = now.Add(usageLifetime); l.up && !l.isMonitored {
		t.nextCheck = now
	}
}

// failLink takes a link down until the peer's next status.
func (t *topology) failLink(now time.Time, l *link) {
	l.heard, l.status.hearsReceiver = false, false
	t.updateLink(now, l)
}

func (t *topology) updateLink(now time.Time, l *link) {
	up := l.heard && l.status.hearsReceiver
	if up == l.up {
		return
	}
	l.up, l.reconnectAt, t.stale, t.nextCheck = up, now.Add(reconnectTimeout), true, now
	if up {
		l.generation, l.upAt = l.generation+1, now
	} else {
		t.setFast(now, l, false)
		t.alertUntil = now.Add(failureAlertPeriod)
	}
}

// checkLinks applies the timeouts, and returns the peers whose connections should be closed.
func (t *topology) checkLinks(now time.Time) (disconnect []uint32) {
	t.meter.recordActivity(now)
	if now.Before(t.nextCheck) {
		return nil
	}
	t.links = slices.DeleteFunc(t.links, func(l *link) bool {
		unused := !l.inGrid && now.After(l.neededUntil) && now.After(l.requestedUntil)
		if unused {
			t.stale, disconnect = true, append(disconnect, l.peer)
		}
		return unused
	})
	for _, l := range t.links {
		if l.isMonitored && !now.Before(t.getOverdueTime(l)) {
			t.setFast(now, l, false)
		}
		if l.up && l.isMonitored && !l.isSilent && !now.Before(l.getSilenceTime()) {
			l.isSilent, t.stale = true, true
		}
		if !now.Before(l.getExpiry()) {
			t.failLink(now, l)
		}
		if !l.up && !now.Before(l.reconnectAt) {
			disconnect = append(disconnect, l.peer)
			l.reconnectAt = now.Add(reconnectTimeout)
		}
	}
	t.updateMonitoring(now)
	return disconnect
}

// updateMonitoring selects the links with frequent statuses and a short timeout. In a large grid
// most links carry no message, and frequent statuses on them would be most of all packets. So a
// replica monitors those only while it or a neighbor suspects a failure.
func (t *topology) updateMonitoring(now time.Time) {
	var slowedPeers []uint32
	for _, l := range t.links {
		if l.isInUse(now) && !l.isFast && now.Sub(l.slowedAt) < suspicionTimeout {
			slowedPeers = append(slowedPeers, l.peer)
		}
	}
	if now.Sub(t.messageAt) >= suspicionTimeout {
		t.alertUntil = getLater(t.alertUntil, now.Add(suspicionTimeout))
	}
	if min(len(slowedPeers), 2) > len(t.slowedPeers) {
		t.announceAt = now
	}
	t.slowedPeers = slowedPeers
	for _, l := range t.links {
		isMonitored := len(t.grid.rows) == 1 || !l.inGrid || l.isInUse(now) || l.isUndecided() ||
			now.Before(t.alertUntil) || now.Before(l.suspectedUntil)
		if isMonitored && !l.isMonitored {
			l.monitoredAt, l.statusDue = now, true
		}
		l.isMonitored = isMonitored
	}
}

// updateStatuses makes a status due on every link once a change of its content has been collected.
func (t *topology) updateStatuses(now time.Time) {
	t.refreshRoutes(now)
	if t.announceAt.IsZero() || now.Before(t.announceAt) {
		return
	}
	if !t.announcements.AllowN(now, min(len(t.links), announcementBurst)) {
		t.announceAt = now.Add(statusChangeDelay)
		return
	}
	for _, l := range t.links {
		l.statusDue = true
	}
	t.announceAt, t.nextCheck = time.Time{}, now
}

// takeStatus returns the status for l if it is due within advance, and otherwise nil.
func (t *topology) takeStatus(now time.Time, l *link, advance time.Duration) *linkStatus {
	if now.Add(advance).Before(l.getNextStatusTime()) {
		return nil
	}
	if l.isMonitored && !l.hasRequestedStatuses {
		l.echoDueAt = now
	} else if l.isMonitored && l.echoDueAt.IsZero() {
		l.echoDueAt = now.Add(statusInterval)
	}
	l.statusDue, l.statusSentAt, l.hasRequestedStatuses = false, now, l.isMonitored
	status := &linkStatus{
		hearsReceiver: l.heard, needsLink: l.inGrid || now.Before(l.neededUntil), isMonitored: l.isMonitored, slowedPeers: t.slowedPeers,
		width: t.grid.width, reach: t.reach, timestamp: t.meter.getTimestamp(now), echo: l.takeEcho(now), hasBodySource: t.findSourceLink(now) != nil,
	}
	t.addDetours(now, l, status)
	return status
}

// emitStatuses calls emit for each status that is due, and returns the time of the next timer.
func (t *topology) emitStatuses(now time.Time, emit func(peer uint32, status *linkStatus)) time.Time {
	if !now.Before(t.nextCheck) {
		t.nextCheck = now.Add(statusInterval)
		addTimer := func(deadline time.Time) {
			if now.Before(deadline) {
				t.nextCheck = getEarlier(t.nextCheck, deadline)
			}
		}
		addTimer(t.messageAt.Add(suspicionTimeout))
		for _, l := range t.links {
			if status := t.takeStatus(now, l, 0); status != nil {
				emit(l.peer, status)
			}
			addTimer(l.getNextStatusTime())
			addTimer(l.getExpiry())
			if l.up && l.isMonitored {
				addTimer(l.getSilenceTime())
			}
			if l.isMonitored && l.isFast {
				addTimer(t.getOverdueTime(l))
			}
		}
	}
	if t.announceAt.IsZero() {
		return t.nextCheck
	}
	return getEarlier(t.nextCheck, t.announceAt)
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
