package relay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const testTimeout = 15 * time.Second

// testCluster is a set of networks on loopback.
type testCluster struct {
	t        testing.TB
	configs  []Config
	networks []*Network
	received []chan Message
}

func listen(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func deriveKey(seed byte) (ed25519.PrivateKey, ed25519.PublicKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key, key.Public().(ed25519.PublicKey)
}

// newTestCluster prepares the configurations, which a test may change before it calls start.
func newTestCluster(t testing.TB, count int) *testCluster {
	c := &testCluster{t: t, networks: make([]*Network, count)}
	var peers []Peer
	for id := range uint32(count) {
		key, publicKey := deriveKey(byte(id))
		listener, received := listen(t, "127.0.0.1:0"), make(chan Message, 10_000)
		peers = append(peers, Peer{ID: id, Address: listener.Addr().String(), PublicKey: publicKey})
		c.received = append(c.received, received)
		c.configs = append(c.configs, Config{
			Self: id, Key: key, Listener: listener, Logger: slog.New(slog.DiscardHandler),
			Handlers:     map[Channel]func(Message){ChannelConsensus: func(message Message) { received <- message }},
			CallHandlers: map[Channel]CallHandler{ChannelSync: answerTestCall},
		})
	}
	for id := range c.configs {
		c.configs[id].Peers = slices.Clone(peers)
	}
	return c
}

func answerTestCall(ctx context.Context, from uint32, request []byte) ([]byte, error) {
	switch string(request) {
	case "fail":
		return nil, errors.New("no such chunk")
	case "block":
		<-ctx.Done()
	}
	return append(request, byte(from)), nil
}

func (c *testCluster) start(ids ...int) {
	for _, id := range ids {
		network, err := New(c.configs[id])
		if err != nil {
			c.t.Fatal(err)
		}
		network.Start()
		c.networks[id] = network
		c.t.Cleanup(func() { network.Close() })
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// expectDelivery repeats a message until it arrives.
func (c *testCluster) expectDelivery(from uint32, message Message) {
	c.t.Helper()
	c.waitUntil("the message "+string(message.Payload)+" arrives", func() bool {
		c.networks[from].Send(message)
		for range len(c.received[message.To]) {
			actual := <-c.received[message.To]
			if actual.From == from && bytes.Equal(actual.Payload, message.Payload) && slices.EqualFunc(actual.Bodies, message.Bodies, bytes.Equal) {
				return true
			}
		}
		return false
	})
}

func TestNetworkConnectsAllPairs(t *testing.T) {
	c := newTestCluster(t, 10)
	c.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	bodies := [][]byte{bytes.Repeat([]byte("block"), 500_000), {}}
	for from := range uint32(10) {
		for to := range uint32(10) {
			c.expectDelivery(from, Message{To: to, Payload: []byte("append"), Bodies: bodies})
		}
	}
	if stats := c.networks[0].GetStats(); stats.UpLinks != 5 || stats.SentBytes < 2_500_000 {
		t.Errorf("statistics are %+v, expected 5 links that are up, and the body among the sent bytes", stats)
	}
}

func TestIncompatiblePeersAreRefused(t *testing.T) {
	otherKey, otherPublicKey := deriveKey(99)
	for _, test := range []struct {
		expected string
		change   func(c *testCluster)
	}{
		{"cluster id is 01", func(c *testCluster) { c.configs[1].ClusterID[0] = 1 }},
		{"replica 1 has transport key", func(c *testCluster) { c.configs[1].Key, c.configs[1].Peers[1].PublicKey = otherKey, otherPublicKey }},
		{"refuses this replica: \"replica 0 has transport key", func(c *testCluster) { c.configs[0].Key, c.configs[0].Peers[0].PublicKey = otherKey, otherPublicKey }},
		{"replica 0 is not a peer of replica 1", func(c *testCluster) { c.configs[1].Peers = nil }},
		{"address belongs to replica 2", func(c *testCluster) { c.configs[0].Peers[1].Address = c.configs[0].Peers[2].Address }},
	} {
		c := newTestCluster(t, 3)
		test.change(c)
		c.start(0, 1, 2)
		_, err := c.networks[0].Call(t.Context(), 1, ChannelSync, nil)
		if !errors.Is(err, ErrIncompatiblePeer) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestUnknownProtocolVersionIsRefused(t *testing.T) {
	c := newTestCluster(t, 2)
	c.start(0, 1)
	socket, err := net.Dial("tcp", c.configs[1].Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	connection := newConnection(socket, tls.Client(socket, c.networks[0].transport.tlsConfig))
	if err := connection.writeFrames((&hello{version: ProtocolVersion + 1}).encode()); err != nil {
		t.Fatal(err)
	}
	frame, err := connection.readFrame(maxHelloBytes)
	if err != nil {
		t.Fatal(err)
	}
	if reply, err := decodeHello(frame); err != nil || reply.refusal != "protocol version is 6, expected 5" {
		t.Errorf("reply is %+v with error %v, expected a refusal that names both versions", reply, err)
	}
	if _, err := connection.readFrame(maxHelloBytes); err == nil {
		t.Error("the connection stays open")
	}
}

func TestCalls(t *testing.T) {
	c := newTestCluster(t, 2)
	c.start(0, 1)
	var group errgroup.Group
	for size := range 20 {
		group.Go(func() error {
			request := bytes.Repeat([]byte{byte(size)}, size*100_000)
			response, err := c.networks[1].Call(t.Context(), 0, ChannelSync, request)
			if err == nil && !bytes.Equal(response, append(request, 1)) {
				t.Errorf("call %d has a wrong response", size)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	for channel, expected := range map[Channel]string{ChannelSync: "no such chunk", ChannelStatus: "no call handler"} {
		if _, err := c.networks[1].Call(t.Context(), 0, channel, []byte("fail")); !errors.Is(err, ErrCallFailed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := c.networks[1].Call(ctx, 0, ChannelSync, []byte("block")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected context.DeadlineExceeded", err)
	}
}

func TestPeerIsReachedAfterRestart(t *testing.T) {
	c := newTestCluster(t, 2)
	c.start(0, 1)
	for restart := range byte(3) {
		c.expectDelivery(0, Message{To: 1, Payload: []byte{'0' + restart}, Bodies: [][]byte{{1}}})
		if _, err := c.networks[0].Call(t.Context(), 1, ChannelSync, nil); err != nil {
			t.Fatal(err)
		}
		if err := c.networks[1].Close(); err != nil {
			t.Fatal(err)
		}
		c.configs[1].Listener = listen(t, c.configs[1].Peers[1].Address)
		c.start(1)
	}
}

func TestSetPeersAddsAndRemoves(t *testing.T) {
	c := newTestCluster(t, 2)
	peers := c.configs[0].Peers
	c.configs[0].Peers = nil
	c.start(0, 1)
	if err := c.networks[0].SetPeers(peers); err != nil {
		t.Fatal(err)
	}
	c.expectDelivery(1, Message{To: 0, Payload: []byte("joined")})
	_, otherKey := deriveKey(99)
	for _, invalid := range [][]Peer{{peers[1], peers[1]}, {{ID: 1}}, {{ID: MaxPeerID + 1, PublicKey: otherKey}}, {{ID: 0, PublicKey: otherKey}}} {
		if c.networks[0].SetPeers(invalid) == nil {
			t.Errorf("accepted the peers %+v", invalid)
		}
	}
	if err := c.networks[0].SetPeers(peers[:1]); err != nil {
		t.Fatal(err)
	}
	c.waitUntil("all connections close", func() bool { return c.networks[0].GetStats().Connections == 0 })
	if _, err := c.networks[1].Call(t.Context(), 0, ChannelSync, nil); !errors.Is(err, ErrIncompatiblePeer) {
		t.Errorf("the removed peer's call has error %v, expected ErrIncompatiblePeer", err)
	}
}

// startProxy forwards connections to target. A connection stops permanently, without being closed, when
// isStalled matches its sequence number and the number of bytes that it has carried toward target.
func startProxy(t *testing.T, target string, isStalled func(sequence, byteCount int64) bool) (address string, accepted *atomic.Int64) {
	listener := listen(t, "127.0.0.1:0")
	accepted = new(atomic.Int64)
	forward := func(client net.Conn, sequence int64) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		buffer := make([]byte, 32<<10)
		for byteCount := int64(0); err == nil; {
			var size int
			size, err = client.Read(buffer)
			if byteCount += int64(size); isStalled(sequence, byteCount) {
				<-t.Context().Done()
				return
			}
			_, _ = server.Write(buffer[:size])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client, accepted.Add(1))
		}
	}()
	return listener.Addr().String(), accepted
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	c := newTestCluster(t, 2)
	var lastStalled atomic.Int64
	address, accepted := startProxy(t, c.configs[0].Peers[1].Address, func(sequence, _ int64) bool { return sequence <= lastStalled.Load() })
	c.configs[0].Peers[1].Address = address
	c.start(0, 1)
	for _, payload := range []string{"before", "after"} {
		c.expectDelivery(0, Message{To: 1, Payload: []byte(payload + " control")})
		c.expectDelivery(0, Message{To: 1, Payload: []byte(payload + " bulk"), Bulk: true})
		lastStalled.Store(accepted.Load())
	}
}

func TestStalledBulkDataIsBoundedAndOvertaken(t *testing.T) {
	c := newTestCluster(t, 2)
	c.configs[0].Peers[1].Address, _ = startProxy(t, c.configs[0].Peers[1].Address, func(_, byteCount int64) bool { return byteCount > 1<<20 })
	c.start(0, 1)
	payload := make([]byte, 4<<20)
	c.waitUntil("the bulk queue is full", func() bool {
		c.networks[0].Send(Message{To: 1, Bulk: true, Payload: payload})
		return c.networks[0].GetStats().DroppedPackets > 0
	})
	c.expectDelivery(0, Message{To: 1, Payload: []byte("heartbeat")})
}

func BenchmarkCall(b *testing.B) {
	c := newTestCluster(b, 2)
	chunk := make([]byte, 4<<20)
	c.configs[1].CallHandlers[ChannelSync] = func(context.Context, uint32, []byte) ([]byte, error) { return chunk, nil }
	c.start(0, 1)
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		if _, err := c.networks[0].Call(b.Context(), 1, ChannelSync, nil); err != nil {
			b.Fatal(err)
		}
	}
}
