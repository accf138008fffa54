package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	controlQueueBytes = 4 << 20
	redialDelay       = 50 * time.Millisecond
	// incompatibleRedialDelay is longer because each attempt costs both sides a TLS handshake.
	incompatibleRedialDelay = 500 * time.Millisecond
	// writeTimeout bounds the transmission of one queue's content.
	writeTimeout = 30 * time.Second
	// idleTimeout closes a connection that has carried nothing.
	idleTimeout = time.Minute
)

// sender writes the packets of one lane to one peer.
type sender struct {
	transport *transport
	peer      *peerState
	lane      lane
	queue     *queue[[][]byte]
	// current is the open connection, or nil. Any goroutine may close it.
	current atomic.Pointer[connection]
}

func (s *sender) run() {
	ctx := s.peer.ctx
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.queue.ready:
		}
		c, err := s.transport.dial(ctx, s.peer.Peer, s.lane)
		s.peer.recordDial(err)
		if err == nil {
			s.writePackets(c)
			// The peer may lack what was written last, and may have restarted.
			if s.lane == laneControl {
				s.transport.reportDisconnect(s.peer.ID)
			}
			continue
		}
		s.transport.droppedCount.Add(uint64(len(s.queue.takeAll())))
		if errors.Is(err, ErrIncompatiblePeer) {
			warnings.Do(func() {
				s.transport.config.Logger.Warn("cannot connect to a peer", "peer", s.peer.ID, "address", s.peer.Address, "error", err)
			})
			// Without jitter, the dialer that got one introduction would be the first after each introductionInterval.
			sleep(ctx, incompatibleRedialDelay/2+rand.N(incompatibleRedialDelay))
		} else {
			sleep(ctx, redialDelay)
		}
	}
}

// writePackets sends the queue's content on c until c fails, closes or is idle.
func (s *sender) writePackets(c *connection) {
	t := s.transport
	ctx, cancel := context.WithCancel(s.peer.ctx)
	defer cancel()
	context.AfterFunc(ctx, c.close)
	s.current.Store(c)
	defer s.current.Store(nil)
	t.connectionCount.Add(1)
	defer t.connectionCount.Add(-1)
	// The peer writes nothing, so the read returns when the connection ends.
	t.group.Go(func() {
		_, _ = c.readFrame(0)
		cancel()
	})
	idle := time.NewTimer(idleTimeout)
	for {
		frames := s.queue.takeAll()
		if c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil || c.writeFrames(frames...) != nil {
			t.droppedCount.Add(uint64(len(frames)))
			return
		}
		t.sentPackets.Add(uint64(len(frames)))
		for _, segments := range frames {
			t.sentBytes.Add(uint64(countSegmentBytes(segments)))
		}
		idle.Reset(idleTimeout)
		select {
		case <-ctx.Done():
			return
		case <-idle.C:
			return
		case <-s.queue.ready:
		}
	}
}
