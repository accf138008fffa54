package relay

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"
)

// targetPacketBytes is the size at which a packet is closed and the next one begun.
const targetPacketBytes = 1 << 20

// content is the part of a message that is the same for all its senders and receivers.
type content struct {
	channel     Channel
	bulk        bool
	urgent      bool
	isBroadcast bool
	// needsRowRelay means that this replica passes the broadcast along its section of the column, and leaves its row to another.
	needsRowRelay bool
	hopCount      uint8
	roundTrip     time.Duration
	pathRoundTrip time.Duration
	payload       []byte
	bodies        []*body
	checksum      uint32
}

func (c *content) computeChecksum() {
	c.checksum = crc32.ChecksumIEEE(c.payload)
	for _, b := range c.bodies {
		c.checksum = crc32.Update(c.checksum, crc32.IEEETable, b.hash[:])
	}
}

func (c *content) equals(other *content) bool {
	return c.channel == other.channel && c.urgent == other.urgent && c.isBroadcast == other.isBroadcast &&
		bytes.Equal(c.payload, other.payload) && slices.Equal(c.bodies, other.bodies)
}

// group is an envelope under construction.
type group struct {
	content
	from, to []uint32
}

type outboxKey struct {
	link *link
	bulk bool
}

// outbox collects what is to be sent on one connection by a deadline.
type outbox struct {
	outboxKey
	deadline time.Time
	groups   []group
	// groupByChecksum is the index of the newest group with each content.
	groupByChecksum map[uint32]int
	// groupByPair is 1 + the index of the newest group with each sender and receiver. A message joins
	// only a later group, which keeps the pair's messages in order and each list free of duplicates.
	groupByPair map[[2]uint32]int
	fetches     []bodyHash
	// fetchedBodies answer the peer's fetches.
	fetchedBodies []*body
}

// reset empties the outbox for reuse, and returns it.
func (o *outbox) reset() *outbox {
	clear(o.groups)
	clear(o.groupByChecksum)
	clear(o.groupByPair)
	*o = outbox{groups: o.groups[:0], groupByChecksum: o.groupByChecksum, groupByPair: o.groupByPair}
	return o
}

func (o *outbox) addMessage(from, to uint32, message *content) {
	pair := [2]uint32{from, to}
	index, found := o.groupByChecksum[message.checksum]
	if !found || index < o.groupByPair[pair] || !o.groups[index].merge(from, to, message) {
		index = len(o.groups)
		o.groups = append(o.groups, group{content: *message, from: []uint32{from}, to: []uint32{to}})
		o.groupByChecksum[message.checksum] = index
	}
	o.groupByPair[pair] = index + 1
}

// merge adds a message to the group, if it has the same content and the same sender or receiver.
func (g *group) merge(from, to uint32, message *content) bool {
	switch {
	case !g.equals(message):
		return false
	case len(g.from) == 1 && g.from[0] == from:
		g.to = append(g.to, to)
	case len(g.to) == 1 && g.to[0] == to:
		g.from = append(g.from, from)
	default:
		return false
	}
	g.hopCount, g.roundTrip = max(g.hopCount, message.hopCount), max(g.roundTrip, message.roundTrip)
	g.pathRoundTrip = max(g.pathRoundTrip, message.pathRoundTrip)
	return true
}

// emitPackets calls emit with the outbox's content, split into packets.
//
// If the grid hasSections, urgent messages leave their origin over several times as many links as others. They then
// only name their bodies, most of which the peers of a new leader have from the previous one.
func (o *outbox) emitPackets(hasSections bool, emit func(*wirePacket)) {
	packet, size := &wirePacket{fetches: o.fetches}, len(o.fetches)*bodyOverheadBytes
	splitIfFull := func() {
		if size >= targetPacketBytes {
			emit(packet)
			packet, size = new(wirePacket), 0
		}
	}
	addBody := func(b *body) {
		packet.bodies = append(packet.bodies, b.data)
		size += bodyOverheadBytes + len(b.data)
	}
	for _, b := range o.fetchedBodies {
		splitIfFull()
		b.markHeld(o.link)
		addBody(b)
	}
	for _, g := range o.groups {
		splitIfFull()
		slices.Sort(g.from)
		slices.Sort(g.to)
		encoded := envelope{
			channel: g.channel, urgent: g.urgent, isBroadcast: g.isBroadcast, hopCount: g.hopCount, roundTrip: g.roundTrip, pathRoundTrip: min(g.pathRoundTrip, maxRoundTrip),
			from: g.from, to: g.to, payload: g.payload,
		}
		omitsBodies := hasSections && g.urgent && g.hopCount == 0 || g.isBroadcast && o.link.status.hasBodySource
		for _, b := range g.bodies {
			encoded.hashes = append(encoded.hashes, b.hash)
			// A peer whose link is down gets only the hash. It fetches the body if it is alive.
			if o.link.up && !omitsBodies && !b.markHeld(o.link) {
				addBody(b)
			}
		}
		packet.envelopes = append(packet.envelopes, encoded)
		size += messageOverheadBytes + len(g.payload) + 4*(len(g.from)+len(g.to)) + len(g.bodies)*bodyOverheadBytes
	}
	emit(packet)
}
