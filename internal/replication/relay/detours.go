package relay

import (
	"maps"
	"slices"
	"time"
)

const (
	// broadcastLifetime is the time after a broadcast for which a replica offers a detour. It exceeds the longest block interval.
	broadcastLifetime = 600 * time.Millisecond
	// detourTimeout is the silence of the source after which a replica takes a detour. The routes bypass a failed relay
	// sooner, and the offers end sooner if the source itself has failed.
	detourTimeout = time.Second
	// detourLifetime is the time after which a replica tries the usual routes again.
	detourLifetime = 30 * time.Second
)

// detours connects a voter to the source of the broadcasts, which is the leader, if routing by rows finds no path between them.
// In a partial partition, the only path may be of any length, and only the receiver can distinguish that from its own crash.
//
// Each status names the source whose broadcasts its sender sends or receives. A voter that hears nothing from that source, or has no route
// to it, takes such a neighbor as its parent, and lists itself as a dependent. Each replica reports its dependents to the link on which
// broadcasts arrive after the fewest hops. So a detour follows a path that has just carried a block, and a failed replica causes no traffic.
// See journal/bugs/partial-partition-hid-the-leader.md.
type detours struct {
	// source is valid if hasSource is set. heardAt is the time of its last message, or of the start of the wait for one.
	source    uint32
	hasSource bool
	heardAt   time.Time
	// parent, unless nil, delivered a broadcast of source at broadcastAt, or has offered a detour. This replica is a dependent until expiry.
	parent              *link
	broadcastAt, expiry time.Time
	// hopCount is that of the broadcast. It is lower at the parent, so the parents form a tree.
	hopCount uint8
	// sentAt is the time of this replica's own last broadcast.
	sentAt time.Time
	// children holds the link toward each dependent of another replica.
	children map[uint32]*link
}

// hasOffer reports whether the parent offers a detour. Outdated parents can form a cycle, which would keep its dependents
// forever. But only broadcasts renew an offer, and one that enters the cycle replaces a parent.
func (d *detours) hasOffer() bool {
	return d.parent != nil && d.parent.isIn(tierFast) && d.parent.status.hasSource && d.parent.status.source == d.source
}

func (d *detours) isDependent(now time.Time) bool {
	return now.Before(d.expiry) && d.hasOffer()
}

func (d *detours) isSending(now time.Time) bool {
	return now.Sub(d.sentAt) <= broadcastLifetime
}

// isReceiving reports whether the parent delivers the broadcasts of source.
func (d *detours) isReceiving(now time.Time) bool {
	return d.parent != nil && d.parent.isIn(tierFast) && now.Sub(d.broadcastAt) <= broadcastLifetime
}

func (d *detours) hasDependents(now time.Time) bool {
	return (len(d.children) > 0 || now.Before(d.expiry)) && d.hasOffer()
}

// setParent takes nil if no broadcast of source has arrived.
func (t *topology) setParent(now time.Time, source uint32, parent *link) {
	d := &t.detours
	if d.hasSource && source == d.source && parent == d.parent {
		return
	}
	t.announceDependents(now)
	if !d.hasSource || source != d.source {
		d.source, d.hasSource, d.heardAt, d.expiry = source, true, now, time.Time{}
	}
	d.parent, d.broadcastAt = parent, time.Time{}
	t.announceDependents(now)
}

// announceDependents makes the status for the parent due, if that has dependents.
func (t *topology) announceDependents(now time.Time) {
	if d := &t.detours; d.hasDependents(now) {
		d.parent.statusDue, t.nextCheck = true, now
	}
}

// recordBroadcast takes each broadcast of this replica. Its former parent would close a cycle.
func (t *topology) recordBroadcast(now time.Time) {
	t.setParent(now, t.self, nil)
	t.detours.sentAt = now
}

// recordArrival takes each envelope of a peer.
func (t *topology) recordArrival(now time.Time, a *arrival) {
	d := &t.detours
	if len(t.grid.rows) == 1 || len(a.from) != 1 || a.from[0] == t.self || !t.mayRelay(a.peer, a.from[0]) {
		return
	}
	isSource := d.hasSource && a.from[0] == d.source
	if isSource && containsReplica(a.to, t.self) {
		d.heardAt = now
	}
	if !a.isBroadcast {
		return
	}
	l := t.findLink(a.peer)
	if l != nil && (!isSource || !d.isReceiving(now) || a.hopCount < d.hopCount || a.hopCount == d.hopCount && l == d.parent) {
		t.setParent(now, a.from[0], l)
		d.broadcastAt, d.hopCount = now, a.hopCount
	}
}

// recordOffer takes the new status of l.
func (t *topology) recordOffer(now time.Time, l *link) {
	d, source := &t.detours, l.status.source
	if !l.status.hasSource || source == t.self || !l.isIn(tierFast) || !t.mayRouteThrough(l.peer) || t.isNonVoter(t.self) {
		return
	}
	switch silence := now.Sub(d.heardAt); {
	case !d.hasSource || source != d.source:
		if silence > broadcastLifetime {
			t.setParent(now, source, nil)
		}
	case t.meter.getRecentPause(now) > 0:
		d.heardAt = now // The messages of the source may be waiting too.
	case silence >= detourTimeout || !d.isDependent(now) && !t.hasRoute(now, source):
		if !d.isReceiving(now) {
			t.setParent(now, source, l)
		}
		d.heardAt, d.expiry = now, now.Add(detourLifetime)
		t.announceDependents(now)
	}
}

func (t *topology) hasRoute(now time.Time, destination uint32) bool {
	route, _ := t.findRoute(now, destination)
	return route != nil && route.isIn(tierUp)
}

// refreshDetours derives detours.children from the links.
func (t *topology) refreshDetours(now time.Time) {
	d := &t.detours
	var children map[uint32]*link
	for _, l := range t.links {
		if len(l.status.dependents) == 0 || !l.isIn(tierFast) || t.isNonVoter(l.peer) {
			continue
		}
		if children == nil {
			children = map[uint32]*link{}
		}
		for _, dependent := range l.status.dependents {
			children[dependent] = l
		}
	}
	if delete(children, t.self); !maps.Equal(children, d.children) {
		t.announceDependents(now)
		d.children = children
		t.announceDependents(now)
	}
	if d.parent != nil && t.findLink(d.parent.peer) != d.parent {
		d.parent = nil
	}
}

// addDetours completes the status for l.
func (t *topology) addDetours(now time.Time, l *link, status *linkStatus) {
	d := &t.detours
	if len(t.grid.rows) > 1 && d.isSending(now) {
		status.source, status.hasSource = t.self, true
	} else if l != d.parent && d.isReceiving(now) {
		status.source, status.hasSource = d.source, true
	}
	if l != d.parent || !d.hasDependents(now) {
		return
	}
	for dependent, child := range d.children {
		if child != l {
			status.dependents = append(status.dependents, dependent)
		}
	}
	if d.isDependent(now) {
		status.dependents = append(status.dependents, t.self)
	}
	slices.Sort(status.dependents)
}

// findDetour returns nil unless the messages for destination take a detour from here.
func (t *topology) findDetour(now time.Time, destination uint32) *link {
	t.refreshRoutes(now)
	d := &t.detours
	if child := d.children[destination]; child != nil && (d.isSending(now) || d.hasOffer()) {
		return child
	}
	if destination == d.source && d.hasDependents(now) {
		return d.parent
	}
	return nil
}
