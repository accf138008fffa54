package relay

import (
	"errors"
	"time"
)

const (
	// An introduction may have maxIntroductionBytes, or introductionBytesPerPeer for each peer if that is more.
	// The latter holds a voter's key in each of the epochs that a cluster can have.
	maxIntroductionBytes     = 16 << 20
	introductionBytesPerPeer = 256 << 10
	// introductionInterval separates the exchanges that a replica accepts, because anyone can request one.
	introductionInterval = time.Second
)

// errUnknownPeer is wrapped by the error for a replica index that is not in Config.Peers.
var errUnknownPeer = errors.New("not a peer")

// Introducer lets two replicas exchange what they know of the members when one refuses the other as unknown. That is
// the only contact of a replica whose peers have all been replaced, or that they have removed. Calls are concurrent.
type Introducer interface {
	// NeedsIntroduction reports whether this replica's list of peers may be out of date.
	NeedsIntroduction() bool
	// GetIntroduction returns public data for the other replica, or nil.
	GetIntroduction() []byte
	// ReceiveIntroduction takes that data. Anyone may have sent it, unless isFromPeer is set.
	ReceiveIntroduction(data []byte, isFromPeer bool)
}

func (t *transport) needsIntroduction() bool {
	return t.config.Introducer != nil && t.config.Introducer.NeedsIntroduction()
}

// refuseUnknownPeer sends reply, which refuses request, and then the introductions, one connection at a time.
func (t *transport) refuseUnknownPeer(c *connection, request, reply *hello) error {
	if t.config.Introducer != nil && (request.needsIntroduction || reply.needsIntroduction) && t.introductionMutex.TryLock() {
		defer t.introductionMutex.Unlock()
		reply.startsIntroductions = t.introductionLimiter.Allow()
	}
	if err := c.writeFrames(reply.encode()); err != nil || !reply.startsIntroductions {
		return err
	}
	if err := t.sendIntroduction(c, request); err != nil {
		return err
	}
	return t.receiveIntroduction(c, reply, false)
}

// exchangeIntroductions is the dialing side of refuseUnknownPeer. It has authenticated the sender of reply.
func (t *transport) exchangeIntroductions(c *connection, request, reply *hello) error {
	if t.config.Introducer == nil || !reply.startsIntroductions {
		return nil
	}
	if err := t.receiveIntroduction(c, request, true); err != nil {
		return err
	}
	return t.sendIntroduction(c, reply)
}

func (t *transport) sendIntroduction(c *connection, received *hello) error {
	if !received.needsIntroduction {
		return nil
	}
	return c.writeFrames([][]byte{t.config.Introducer.GetIntroduction()})
}

func (t *transport) receiveIntroduction(c *connection, sent *hello, isFromPeer bool) error {
	if !sent.needsIntroduction {
		return nil
	}
	t.mutex.Lock()
	maxBytes := min(max(maxIntroductionBytes, introductionBytesPerPeer*len(t.peers)), MaxMessageBytes)
	t.mutex.Unlock()
	data, err := c.readFrame(uint32(maxBytes))
	if len(data) > 0 && err == nil {
		t.config.Introducer.ReceiveIntroduction(data, isFromPeer)
	}
	return err
}
