package relay

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// DefaultBufferBytes is the default of Config.BufferBytes.
const DefaultBufferBytes = 64 << 20

// Peer is the address and identity of a replica.
type Peer struct {
	// ID is the replica index.
	ID uint32
	// Address is the host and port of the replica's Config.Listener.
	Address   string
	PublicKey ed25519.PublicKey
	// IsNonVoter means that the replica has never been a voter, and is not assumed honest.
	IsNonVoter bool
	// IsPendingVoter means that the replica's promotion has no certificate yet, so others may not know of it.
	IsPendingVoter bool
}

// Config configures a Network.
type Config struct {
	ClusterID [32]byte
	Self      uint32
	// Key authenticates this replica. Its peers list the public half.
	Key ed25519.PrivateKey
	// Listener accepts the connections of peers. Network.Close closes it.
	Listener net.Listener
	// Peers lists all replicas, voting or not. It may include this one.
	Peers []Peer
	// Handlers receive the messages of each channel in order, on one goroutine per channel. While a
	// handler blocks, its messages are queued up to a limit and then dropped.
	Handlers     map[Channel]func(Message)
	CallHandlers map[Channel]CallHandler
	// BufferBytes bounds the cache of bodies, and the bulk packets that wait for one peer. Twice as much may wait
	// for the handler of one channel. 0 selects DefaultBufferBytes.
	BufferBytes int
	// Introducer may be nil.
	Introducer Introducer
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Stats describes a Network. Byte counts include calls, and exclude TLS and TCP overhead.
type Stats struct {
	RouterStats
	// Connections counts the open connections in both directions, except those of outgoing calls.
	Connections                  int
	SentBytes, ReceivedBytes     uint64
	SentPackets, ReceivedPackets uint64
	// DroppedPackets met a full queue or a failed connection.
	DroppedPackets uint64
}

// Network connects one replica to the others. It is safe for concurrent use.
type Network struct {
	transport *transport
	cancel    context.CancelFunc
	inboxes   map[Channel]*queue[Message]
	// flushNeeded wakes runRouter.
	flushNeeded chan struct{}

	mutex  sync.Mutex
	router *Router
}

// New returns a network that queues what is sent until Start, so that the handlers may refer to it.
func New(config Config) (*Network, error) {
	config.Logger, config.BufferBytes = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.BufferBytes, DefaultBufferBytes)
	tlsConfig, err := newTLSConfig(config.Key)
	if err != nil {
		return nil, err
	}
	router, err := NewRouter(time.Now(), config.Self, nil)
	if err != nil {
		return nil, err
	}
	router.cache.limitBytes = config.BufferBytes
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{cancel: cancel, inboxes: make(map[Channel]*queue[Message]), flushNeeded: make(chan struct{}, 1), router: router}
	n.transport = &transport{
		config: config, tlsConfig: tlsConfig, ctx: ctx, peers: make(map[uint32]*peerState),
		acceptWarnings: rate.Sometimes{Interval: warningInterval}, introductionLimiter: rate.NewLimiter(rate.Every(introductionInterval), 1),
		receivePacket: func(peer uint32, bulk bool, data []byte) (err error) {
			n.updateRouter(func(now time.Time) { err = router.Receive(now, peer, bulk, data) })
			return err
		},
		reportDisconnect: func(peer uint32) {
			n.updateRouter(func(now time.Time) { router.ReportDisconnect(now, peer) })
		},
	}
	if err := n.SetPeers(config.Peers); err != nil {
		cancel()
		return nil, err
	}
	return n, nil
}

// Start begins to accept connections, send packets and call the handlers. Call it once.
func (n *Network) Start() {
	t := n.transport
	for channel, handler := range t.config.Handlers {
		inbox := newQueue[Message](2 * t.config.BufferBytes)
		n.inboxes[channel] = inbox
		t.group.Go(func() { runHandler(t.ctx, inbox, handler) })
	}
	t.group.Go(t.acceptConnections)
	t.group.Go(n.runRouter)
}

// Close closes the listener and all connections, and waits for running handlers to return.
func (n *Network) Close() error {
	n.cancel()
	err := n.transport.config.Listener.Close()
	n.transport.group.Wait()
	return err
}

// Send queues messages and returns at once. Pass the messages of one broadcast in one call, so that
// they share packets. A message to this replica goes to its own handler.
func (n *Network) Send(messages ...Message) {
	var err error
	n.updateRouter(func(now time.Time) { err = n.router.Send(now, messages...) })
	if err != nil {
		n.transport.config.Logger.Error("cannot send a message", "error", err)
	}
}

// Call sends a request directly to a peer's CallHandler and waits for the response. Concurrent
// calls use separate connections. A silent peer blocks the call until ctx ends.
func (n *Network) Call(ctx context.Context, peer uint32, channel Channel, request []byte) ([]byte, error) {
	response, err := n.transport.call(ctx, peer, channel, request)
	if err != nil {
		return nil, fmt.Errorf("call replica %d: %w", peer, err)
	}
	return response, nil
}

// SetPeers replaces Config.Peers, and closes the connections of peers that are removed or changed.
func (n *Network) SetPeers(peers []Peer) (err error) {
	var members, nonVoters, pendingVoters []uint32
	for _, peer := range peers {
		if members = append(members, peer.ID); peer.IsNonVoter {
			nonVoters = append(nonVoters, peer.ID)
		} else if peer.IsPendingVoter {
			pendingVoters = append(pendingVoters, peer.ID)
		}
	}
	n.updateRouter(func(now time.Time) {
		if err = n.transport.setPeers(peers); err == nil {
			n.router.SetNonVoters(nonVoters)
			n.router.SetPendingVoters(pendingVoters)
			err = n.router.SetMembers(now, members)
		}
	})
	return err
}

// FindNextHop is Router.FindNextHop at the current time.
func (n *Network) FindNextHop(destination uint32) (hop uint32) {
	n.updateRouter(func(now time.Time) { hop = n.router.FindNextHop(now, destination) })
	return hop
}

// ListFastPeers is Router.ListFastPeers.
func (n *Network) ListFastPeers() []uint32 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.router.ListFastPeers()
}

// GetStats returns the current link counts and the traffic since New.
func (n *Network) GetStats() Stats {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	t := n.transport
	return Stats{
		RouterStats: n.router.GetStats(), Connections: int(t.connectionCount.Load()),
		SentBytes: t.sentBytes.Load(), ReceivedBytes: t.receivedBytes.Load(),
		SentPackets: t.sentPackets.Load(), ReceivedPackets: t.receivedPackets.Load(), DroppedPackets: t.droppedCount.Load(),
	}
}

// updateRouter calls update with the router locked, and schedules a flush.
func (n *Network) updateRouter(update func(now time.Time)) {
	n.mutex.Lock()
	update(time.Now())
	n.mutex.Unlock()
	notify(n.flushNeeded)
}

func (n *Network) runRouter() {
	t := n.transport
	timer := time.NewTimer(0)
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-n.flushNeeded:
		case <-timer.C:
		}
		n.mutex.Lock()
		output := n.router.Flush(time.Now())
		n.mutex.Unlock()
		for _, peer := range output.Disconnect {
			t.disconnect(peer)
		}
		for _, packet := range output.Packets {
			t.sendPacket(packet)
		}
		for _, message := range output.Messages {
			if inbox := n.inboxes[message.Channel]; inbox == nil || !inbox.push(message, message.countBytes()) {
				t.droppedCount.Add(1)
			}
		}
		timer.Reset(time.Until(output.Deadline))
	}
}

func runHandler(ctx context.Context, inbox *queue[Message], handler func(Message)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-inbox.ready:
		}
		for _, message := range inbox.takeAll() {
			if ctx.Err() == nil {
				handler(message)
			}
		}
	}
}
