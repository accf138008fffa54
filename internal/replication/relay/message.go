// Package relay carries messages between replicas.
//
// A Router, which does no I/O, arranges the replicas in a square grid and keeps a link to each
// replica in its row and column. A message to many replicas travels down the sender's column and
// then along each row, so every replica is the root of a relay tree, and all those
// trees use the same links. A Network runs a Router over mutual TLS.
//
// Delivery is best effort: a message may be lost, and messages may be reordered when a route changes.
// The relay never copies a message to repair a loss: that is left to its sender. docs/relay.md describes the design.
package relay

import (
	"fmt"
	"time"
)

const (
	// MaxPeerID is the largest replica index.
	MaxPeerID = 1<<16 - 1
	// Everyone is the Message.To that addresses all replicas except the sender.
	Everyone = MaxPeerID + 1
	// MaxMessageBytes bounds a message's payload and bodies together, and a call's request or response.
	MaxMessageBytes = 64 << 20
)

// Channel selects the handler of a message or a call.
type Channel uint8

// The channels. A channel may have both a message handler and a call handler.
const (
	ChannelConsensus Channel = iota
	ChannelWrites
	ChannelCertifier
	ChannelStatus
	ChannelSync
	ChannelMembership
	ChannelReports
	ChannelRepair
	ChannelSurvey
)

// Message is a datagram from one replica to another. Neither the sender nor a receiver may modify
// Payload or Bodies: queues, caches and other receivers share them.
type Message struct {
	// From is set by Send. For a relayed message it is what the relay states.
	From, To uint32
	// IsFromNonVoter is set on delivery. If it is false, only voters have handled the message.
	IsFromNonVoter bool
	Channel        Channel
	// Bulk selects the connection for large data, which other messages overtake. Messages with equal
	// From, To and Bulk keep their order while their route is stable. Bodies imply Bulk.
	Bulk bool
	// Urgent selects the path with the fewest hops, which costs a large cluster more packets.
	Urgent bool
	// IsBroadcast marks the Bulk messages of a series that nearly all replicas get. They take longer paths, on which
	// the sender and the voters send fewer copies of the Bodies.
	IsBroadcast bool
	// RoundTrip is set on delivery. It is the longest round trip of any link that the message has crossed,
	// which also shows a delay of the opposite direction, or the pause from which the sender had just resumed.
	RoundTrip time.Duration
	// PathRoundTrip is set on delivery. It sums the round trips of those links, and twice the time for which a relay
	// may hold the message. So it bounds the delay, and is twice that on a symmetric path without queues.
	// It is 0 for a Bulk message, whose delay depends on the bandwidth.
	PathRoundTrip time.Duration
	// Payload crosses a link once for all the messages that are queued together, have equal content,
	// and share a sender or a receiver.
	Payload []byte
	// Bodies are large values that recur in messages, such as blocks. Each crosses a link once.
	Bodies [][]byte
}

// countBytes returns the size that limits and queues charge for the message.
func (m *Message) countBytes() int {
	size := messageOverheadBytes + len(m.Payload)
	for _, body := range m.Bodies {
		size += bodyOverheadBytes + len(body)
	}
	return size
}

// Upper bounds of the encoded size of a message or a body without its data.
const (
	messageOverheadBytes = 64
	bodyOverheadBytes    = 64
)

// Packet is what a Router sends to an adjacent replica.
type Packet struct {
	To   uint32
	Bulk bool
	// Segments are the packet's bytes in order. Bodies are separate segments, to avoid a copy per link.
	Segments [][]byte
}

func countSegmentBytes(segments [][]byte) int {
	size := 0
	for _, segment := range segments {
		size += len(segment)
	}
	return size
}

func checkPeerID(id uint32) error {
	if id > MaxPeerID {
		return fmt.Errorf("replica index is %d, expected at most %d", id, MaxPeerID)
	}
	return nil
}
