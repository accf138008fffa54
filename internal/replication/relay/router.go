package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// bundleDelayPerColumn times the grid width is how long a relay holds a message to a single receiver,
// so that the acknowledgements of a column share packets. A wider grid spreads them over more time.
const bundleDelayPerColumn = 500 * time.Microsecond

const writeDelayPerColumn = 2 * time.Millisecond

// Router decides which packets carry which messages. It is deterministic, does no I/O and reads no
// clock. It is not safe for concurrent use. Call Flush after any other method, and at Output.Deadline.
type Router struct {
	topology topology
	cache    bodyCache
	fetcher  fetcher
	// outboxes is in order of creation, so that the output does not depend on map order.
	outboxes      []*outbox
	outboxByKey   map[outboxKey]*outbox
	spareOutboxes []*outbox
	delivered     []Message
	counters      RouterStats
}

// RouterStats describes a Router. Counters start when it is created.
type RouterStats struct {
	// SlowLinks counts the working links that routes avoid.
	Links, UpLinks, SlowLinks int
	// DroppedMessages had no route, lacked a body, exceeded the hop limit or came through a non-voter.
	DroppedMessages uint64
	BodyFetches     uint64
}

// Output is the work that a Router asks for.
type Output struct {
	Packets []Packet
	// Messages are addressed to this replica.
	Messages []Message
	// Disconnect lists the peers whose connections should be closed, because they have been silent
	// for too long or are no longer needed. The next packet dials again.
	Disconnect []uint32
	// Deadline is the latest time for the next call of Flush.
	Deadline time.Time
}

// NewRouter returns the router of replica self among members, in any order.
func NewRouter(now time.Time, self uint32, members []uint32) (*Router, error) {
	router := &Router{
		topology: topology{
			self: self, meter: newDelayMeter(now), routes: make(map[routeKey]*link),
			announcements: rate.NewLimiter(announcementRate, announcementBurst),
		},
		cache:       bodyCache{byHash: make(map[bodyHash]*body), byFingerprint: make(map[fingerprint]*body)},
		fetcher:     fetcher{requestedAt: make(map[bodyHash]time.Time)},
		outboxByKey: make(map[outboxKey]*outbox),
	}
	return router, router.SetMembers(now, members)
}

// SetMembers replaces the list of replicas, voting or not. This replica is always a member.
func (r *Router) SetMembers(now time.Time, members []uint32) error {
	members = append(slices.Clone(members), r.topology.self)
	slices.Sort(members)
	if err := checkPeerID(members[len(members)-1]); err != nil {
		return err
	}
	r.topology.setMembers(now, slices.Compact(members))
	return nil
}

// Send queues messages from this replica. It skips and reports those above MaxMessageBytes.
func (r *Router) Send(now time.Time, messages ...Message) error {
	var failures []error
	pause := min(r.topology.meter.getRecentPause(now), maxRoundTrip)
	for _, message := range messages {
		// The margin keeps the overhead from counting against a payload of exactly the limit.
		if size := message.countBytes(); size > MaxMessageBytes+targetPacketBytes {
			failures = append(failures, fmt.Errorf("message to replica %d has %d bytes, expected at most %d", message.To, size, MaxMessageBytes))
			continue
		}
		outgoing := content{
			channel: message.Channel, bulk: message.Bulk || len(message.Bodies) > 0, urgent: message.Urgent, isBroadcast: message.IsBroadcast,
			roundTrip: pause, payload: message.Payload,
		}
		for _, data := range message.Bodies {
			outgoing.bodies = append(outgoing.bodies, r.cache.intern(now, data))
		}
		if message.IsBroadcast {
			r.topology.recordBroadcast(now)
		}
		outgoing.computeChecksum()
		if message.To != Everyone {
			r.routeMessage(now, r.topology.self, message.To, &outgoing, now.Add(r.getWriteDelay(message.Channel)))
			continue
		}
		for _, member := range slices.Concat(r.topology.grid.rows...) {
			if member != r.topology.self {
				r.routeMessage(now, r.topology.self, member, &outgoing, now)
			}
		}
	}
	return errors.Join(failures...)
}

// Receive processes the concatenated segments of a Packet from peer. The router keeps data.
func (r *Router) Receive(now time.Time, peer uint32, bulk bool, data []byte) error {
	if peer == r.topology.self || !r.topology.grid.contains(peer) {
		return fmt.Errorf("packet from replica %d, which is not a peer", peer)
	}
	packet, err := decodePacket(data)
	if err != nil {
		return fmt.Errorf("packet from replica %d: %w", peer, err)
	}
	r.topology.recordPacket(now, peer, packet)
	l := r.topology.findLink(peer)
	for _, data := range packet.bodies {
		received := r.cache.intern(now, data)
		if l != nil {
			received.markHeld(l)
		}
		r.answerDeferredFetches(now, received.hash)
	}
	if l != nil {
		r.answerFetches(now, l, packet.fetches)
	}
	for _, received := range packet.envelopes {
		if l != nil {
			received.roundTrip = max(received.roundTrip, min(l.estimateRoundTrip(now), maxRoundTrip))
			received.pathRoundTrip += l.estimateRoundTrip(now) + time.Millisecond // That is the resolution of a timestamp.
		}
		a := &arrival{envelope: received, peer: peer, bulk: bulk || len(received.hashes) > 0, bodies: make([]*body, len(received.hashes))}
		if a.bulk {
			r.fetcher.waiting = append(r.fetcher.waiting, a)
		} else {
			r.routeArrival(now, a)
		}
	}
	return nil
}

// ReportDisconnect takes the link to peer down without waiting for its timeout.
func (r *Router) ReportDisconnect(now time.Time, peer uint32) {
	if l := r.topology.findLink(peer); l != nil {
		r.topology.failLink(now, l)
	}
}

// FindNextHop returns the adjacent replica through which messages to destination go, which is this
// replica's parent in the tree rooted at destination. Without a route it returns destination.
func (r *Router) FindNextHop(now time.Time, destination uint32) uint32 {
	if detour := r.topology.findDetour(now, destination); detour != nil {
		return detour.peer
	}
	if destination != r.topology.self {
		if route, _ := r.topology.findTreeRoute(now, destination); route != nil {
			return r.topology.avoidNonVoter(now, route, destination).peer
		}
	}
	return destination
}

// ListFastPeers returns the adjacent voters whose links are fast, in ascending order.
func (r *Router) ListFastPeers() []uint32 {
	t := &r.topology
	return slices.DeleteFunc(slices.Clone(t.reach[tierFast].peers), t.isNonVoter)
}

// GetStats returns the router's link counts and counters.
func (r *Router) GetStats() RouterStats {
	stats := r.counters
	stats.Links, stats.UpLinks = len(r.topology.links), len(r.topology.reach[tierUp].peers)
	stats.SlowLinks = stats.UpLinks - len(r.topology.reach[tierFast].peers)
	return stats
}

// Flush applies the timeouts and returns everything that is due.
func (r *Router) Flush(now time.Time) Output {
	r.topology.maintainUplinks(now)
	output := Output{Disconnect: r.topology.checkLinks(now), Deadline: now.Add(runInterval)}
	r.releaseArrivals(now)
	// Forwarding may have begun to use a link.
	output.Disconnect = append(output.Disconnect, r.topology.checkLinks(now)...)
	r.topology.updateStatuses(now)
	r.outboxes = slices.DeleteFunc(r.outboxes, func(box *outbox) bool {
		if now.Before(box.deadline) {
			output.Deadline = getEarlier(output.Deadline, box.deadline)
			return false
		}
		box.emitPackets(r.topology.grid.hasSections(), func(packet *wirePacket) {
			if !box.bulk {
				packet.status = r.topology.takeStatus(now, box.link, statusAdvance)
			}
			output.Packets = append(output.Packets, Packet{To: box.link.peer, Bulk: box.bulk, Segments: packet.encode()})
		})
		delete(r.outboxByKey, box.outboxKey)
		r.spareOutboxes = append(r.spareOutboxes, box.reset())
		return true
	})
	output.Deadline = getEarlier(output.Deadline, r.topology.emitStatuses(now, func(peer uint32, status *linkStatus) {
		output.Packets = append(output.Packets, Packet{To: peer, Segments: (&wirePacket{status: status}).encode()})
	}))
	for _, a := range r.fetcher.waiting {
		if now.Before(a.nextFetch) {
			output.Deadline = getEarlier(output.Deadline, a.nextFetch)
		}
	}
	r.cache.evict(now)
	output.Messages, r.delivered = r.delivered, nil
	return output
}

// routeArrival delivers or forwards each message of an envelope whose bodies are all present.
func (r *Router) routeArrival(now time.Time, a *arrival) {
	r.topology.recordArrival(now, a)
	relayed := content{
		channel: a.channel, bulk: a.bulk, urgent: a.urgent, hopCount: min(a.hopCount, maxHops) + 1, roundTrip: a.roundTrip,
		isBroadcast: a.isBroadcast, payload: a.payload, bodies: a.bodies,
	}
	if g := &r.topology.grid; a.isBroadcast && g.hasSections() {
		relayed.needsRowRelay = g.getColumnSection(a.peer) != g.getColumnSection(r.topology.self)
	}
	relayed.computeChecksum()
	deadline := now
	if len(a.to) == 1 && a.to[0] != r.topology.self && len(a.bodies) == 0 {
		deadline = now.Add(bundleDelayPerColumn*time.Duration(r.topology.grid.countColumns()) + r.getWriteDelay(a.channel))
	}
	if !a.bulk {
		relayed.pathRoundTrip = a.pathRoundTrip + 2*deadline.Sub(now)
	}
	for _, from := range a.from {
		for _, to := range a.to {
			if r.topology.mayRelay(a.peer, from) {
				r.routeMessage(now, from, to, &relayed, deadline)
			} else {
				r.counters.DroppedMessages++
			}
		}
	}
}

// getWriteDelay returns the extra time for which each hop collects forwarded writes. A large cluster
// has long block intervals, and its leader would otherwise receive a packet for each request.
func (r *Router) getWriteDelay(channel Channel) time.Duration {
	if channel != ChannelWrites || len(r.topology.grid.rows) == 1 {
		return 0
	}
	delay := writeDelayPerColumn * time.Duration(r.topology.grid.width)
	if r.topology.grid.hasSections() {
		return delay / 2 // There are twice as many hops.
	}
	return delay
}

func (r *Router) routeMessage(now time.Time, from, to uint32, message *content, deadline time.Time) {
	if to == r.topology.self {
		delivered := Message{From: from, To: to, Channel: message.channel, Bulk: message.bulk, RoundTrip: message.roundTrip, Payload: message.payload}
		delivered.PathRoundTrip = message.pathRoundTrip
		delivered.IsFromNonVoter = r.topology.isNonVoter(from)
		for _, b := range message.bodies {
			delivered.Bodies = append(delivered.Bodies, b.data)
		}
		r.delivered = append(r.delivered, delivered)
	} else if route := r.selectRoute(now, to, message); route != nil {
		r.queueMessage(now, route, from, to, message, deadline)
	} else {
		r.counters.DroppedMessages++
	}
}

// selectRoute returns nil if the message must be dropped.
func (r *Router) selectRoute(now time.Time, to uint32, message *content) (route *link) {
	if detour := r.topology.findDetour(now, to); detour != nil && message.hopCount < maxHops {
		return detour
	}
	switch {
	case message.hopCount >= maxHops:
	case r.topology.isNonVoter(to):
		return r.topology.findRouteToNonVoter(now, to, message.hopCount > 0)
	case message.urgent:
		route, _ = r.topology.findRoute(now, to)
	case message.hopCount == 0 && message.isBroadcast:
		route = r.topology.findBroadcastRoute(now, to)
	case message.hopCount == 0 && message.bulk || message.needsRowRelay:
		route = r.topology.findBulkRoute(now, to)
	default:
		route, _ = r.topology.findTreeRoute(now, to)
	}
	if message.channel == ChannelWrites && message.bulk && message.hopCount <= maxCollectingHops {
		route = r.topology.findCollectingRoute(route, to)
	}
	return r.topology.avoidNonVoter(now, route, to)
}

func (r *Router) queueMessage(now time.Time, route *link, from, to uint32, message *content, deadline time.Time) {
	r.topology.recordUsage(now, route)
	r.ensureOutbox(route, message.bulk, deadline).addMessage(from, to, message)
}

// ensureOutbox returns the outbox of a connection, which will be sent by deadline.
func (r *Router) ensureOutbox(l *link, bulk bool, deadline time.Time) *outbox {
	key := outboxKey{l, bulk}
	box := r.outboxByKey[key]
	if box == nil {
		if last := len(r.spareOutboxes) - 1; last >= 0 {
			box, r.spareOutboxes = r.spareOutboxes[last], r.spareOutboxes[:last]
		} else {
			box = &outbox{groupByChecksum: make(map[uint32]int), groupByPair: make(map[[2]uint32]int)}
		}
		box.outboxKey, box.deadline = key, deadline
		r.outboxByKey[key] = box
		r.outboxes = append(r.outboxes, box)
	}
	box.deadline = getEarlier(box.deadline, deadline)
	return box
}
