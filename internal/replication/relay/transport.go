package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// acceptRetryDelay follows a failed accept, such as one at the limit of open files.
	acceptRetryDelay = 100 * time.Millisecond
	// warningInterval limits the warnings about a condition that persists.
	warningInterval = 10 * time.Second
)

// transport moves packets and calls over authenticated connections, which it opens on demand.
type transport struct {
	config    Config
	tlsConfig *tls.Config
	// receivePacket is called concurrently. An error closes the connection.
	receivePacket    func(peer uint32, bulk bool, data []byte) error
	reportDisconnect func(peer uint32)
	// ctx ends when the transport closes. group counts its goroutines.
	ctx   context.Context
	group sync.WaitGroup

	mutex sync.Mutex
	peers map[uint32]*peerState

	handshakes pendingHandshakes

	// introductionMutex is held during an exchange of introductions on an accepted connection.
	introductionMutex   sync.Mutex
	introductionLimiter *rate.Limiter

	acceptWarnings                             rate.Sometimes
	sentBytes, receivedBytes                   atomic.Uint64
	sentPackets, receivedPackets, droppedCount atomic.Uint64
	connectionCount                            atomic.Int64
}

// peerState holds the connections of one peer. The transport's mutex guards the arrays and slices.
type peerState struct {
	Peer
	// ctx ends when the peer is removed or changes, which closes all its connections.
	ctx    context.Context
	cancel context.CancelFunc
	// senders and incoming are indexed by laneControl and laneBulk.
	senders   [laneCall]*sender
	incoming  [laneCall]*connection
	idleCalls []*connection
	// incompatibility is the error of a sender's last dial if that wraps ErrIncompatiblePeer, and otherwise nil.
	incompatibility atomic.Pointer[error]
}

func (t *transport) setPeers(peers []Peer) error {
	requested := make(map[uint32]Peer, len(peers))
	for _, peer := range peers {
		if err := checkPeerID(peer.ID); err != nil {
			return err
		}
		if _, found := requested[peer.ID]; found {
			return fmt.Errorf("replica %d appears twice in the list of peers", peer.ID)
		}
		if len(peer.PublicKey) != ed25519.PublicKeySize {
			return fmt.Errorf("transport key of replica %d has %d bytes, expected %d", peer.ID, len(peer.PublicKey), ed25519.PublicKeySize)
		}
		if peer.ID == t.config.Self && !peer.PublicKey.Equal(t.config.Key.Public()) {
			return fmt.Errorf("this replica has transport key %x, but replica %d is listed with %x", t.config.Key.Public(), peer.ID, peer.PublicKey)
		}
		requested[peer.ID] = peer
	}
	delete(requested, t.config.Self)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, state := range t.peers {
		if peer := requested[id]; peer.Address != state.Address || !peer.PublicKey.Equal(state.PublicKey) {
			state.cancel()
			delete(t.peers, id)
		}
	}
	for id, peer := range requested {
		if t.peers[id] == nil {
			state := &peerState{Peer: peer}
			state.ctx, state.cancel = context.WithCancel(t.ctx)
			context.AfterFunc(state.ctx, func() { t.closeIdleCalls(state) })
			t.peers[id] = state
		}
	}
	return nil
}

func (t *transport) findPeer(id uint32) (*peerState, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[id]; peer != nil {
		return peer, nil
	}
	return nil, fmt.Errorf("replica %d is %w of replica %d", id, errUnknownPeer, t.config.Self)
}

// sendPacket queues a packet, or drops it if the queue is full.
func (t *transport) sendPacket(packet Packet) {
	packetLane, limit := laneControl, controlQueueBytes
	if packet.Bulk {
		packetLane, limit = laneBulk, t.config.BufferBytes
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[packet.To]
	if peer == nil {
		return
	}
	if peer.senders[packetLane] == nil {
		peer.senders[packetLane] = &sender{transport: t, peer: peer, lane: packetLane, queue: newQueue[[][]byte](limit)}
		t.group.Go(peer.senders[packetLane].run)
	}
	if !peer.senders[packetLane].queue.push(packet.Segments, messageOverheadBytes+countSegmentBytes(packet.Segments)) {
		t.droppedCount.Add(1)
	}
}

// disconnect closes the outgoing connections to a peer, except those that have just been opened.
func (t *transport) disconnect(id uint32) {
	peer, err := t.findPeer(id)
	if err != nil {
		return
	}
	t.closeIdleCalls(peer)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range peer.senders {
		if s == nil {
			continue
		}
		if c := s.current.Load(); c != nil && time.Since(c.openedAt) > linkTimeout {
			c.close()
		}
	}
}

func (t *transport) acceptConnections() {
	for {
		socket, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || t.ctx.Err() != nil {
			if err == nil {
				socket.Close()
			}
			return
		}
		if err != nil {
			t.acceptWarnings.Do(func() { t.config.Logger.Warn("cannot accept a peer connection", "error", err) })
			sleep(t.ctx, acceptRetryDelay)
			continue
		}
		t.handshakes.add(socket, t.getMaxHandshakeCount())
		t.group.Go(func() { t.serveConnection(socket) })
	}
}

func (t *transport) getMaxHandshakeCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return spareHandshakeCount + int(laneCall+1)*len(t.peers)
}

func (t *transport) serveConnection(socket net.Conn) {
	defer socket.Close()
	c, err := t.accept(t.ctx, socket)
	t.handshakes.remove(socket)
	if err != nil {
		if errors.Is(err, ErrIncompatiblePeer) {
			t.acceptWarnings.Do(func() { t.config.Logger.Warn("refused a peer", "address", socket.RemoteAddr(), "error", err) })
		}
		return
	}
	peer, err := t.findPeer(c.peer)
	if err != nil {
		return
	}
	defer context.AfterFunc(peer.ctx, c.close)()
	t.connectionCount.Add(1)
	defer t.connectionCount.Add(-1)
	if c.lane == laneCall {
		t.serveCalls(peer.ctx, c)
		return
	}
	// A peer dials again only after it has abandoned its previous connection.
	t.mutex.Lock()
	if previous := peer.incoming[c.lane]; previous != nil {
		previous.close()
	}
	peer.incoming[c.lane] = c
	t.mutex.Unlock()
	for {
		frame, err := c.readFrame(maxFrameBytes)
		if err != nil {
			return
		}
		t.receivedPackets.Add(1)
		t.receivedBytes.Add(uint64(len(frame)))
		if err := t.receivePacket(c.peer, c.lane == laneBulk, frame); err != nil {
			t.acceptWarnings.Do(func() { t.config.Logger.Warn("closing a peer connection", "error", err) })
			return
		}
	}
}

// sleep waits for duration, or until ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
