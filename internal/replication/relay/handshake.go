package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// ProtocolVersion identifies the formats of everything that replicas send each other. It also changes
// with state.CurrentRulesVersion, so that no replica receives a block whose rules it lacks.
const ProtocolVersion = 5

const (
	// dialTimeout is short because TCP doubles the wait between attempts, and a new dial resets it.
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 10 * time.Second
	maxHelloBytes    = 1024
)

// ErrIncompatiblePeer is wrapped by the error for a peer with another protocol version, cluster id
// or key than expected, and for a peer that says so of this replica.
var ErrIncompatiblePeer = errors.New("incompatible peer")

// hello is the first frame in each direction. In every version it starts with the version.
type hello struct {
	version   uint32
	clusterID [32]byte
	replica   uint32
	lane      lane
	// refusal is the reason why the accepting side closes the connection, or empty.
	refusal string
	// needsIntroduction is the result of the sender's Introducer. startsIntroductions means that each side that needs one gets one next.
	needsIntroduction, startsIntroductions bool
}

func (h *hello) encode() [][]byte {
	data := append(binary.BigEndian.AppendUint32(nil, h.version), h.clusterID[:]...)
	data = append(binary.BigEndian.AppendUint32(data, h.replica), byte(h.lane))
	var flags byte
	if h.needsIntroduction {
		flags |= 1
	}
	if h.startsIntroductions {
		flags |= 2
	}
	return [][]byte{append(codec.AppendPrefixed(data, h.refusal), flags)}
}

func decodeHello(data []byte) (hello, error) {
	reader := codec.NewReader(data)
	decoded := hello{version: reader.ReadUint32()}
	if decoded.version != ProtocolVersion {
		return decoded, fmt.Errorf("protocol version is %d, expected %d", decoded.version, ProtocolVersion)
	}
	reader.ReadInto(decoded.clusterID[:])
	decoded.replica = reader.ReadUint32()
	decoded.lane = lane(reader.ReadCount("lane", int(laneCall)))
	decoded.refusal = string(reader.ReadPrefixed("refusal", maxHelloBytes))
	flags := reader.ReadCount("flags", 3)
	decoded.needsIntroduction, decoded.startsIntroductions = flags&1 != 0, flags&2 != 0
	return decoded, reader.Finish()
}

// newTLSConfig returns the configuration of both sides. There is no certificate authority: TLS
// proves that the peer holds the key in its self-signed certificate, and checkHello compares that
// key with the configured one before any other frame is read or written.
func newTLSConfig(key ed25519.PrivateKey) (*tls.Config, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("transport key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

func (t *transport) newHello(connectionLane lane) *hello {
	return &hello{version: ProtocolVersion, clusterID: t.config.ClusterID, replica: t.config.Self, lane: connectionLane, needsIntroduction: t.needsIntroduction()}
}

// checkHello authenticates the peer that sent frame on c.
func (t *transport) checkHello(c *connection, frame []byte) (hello, error) {
	received, err := decodeHello(frame)
	if err != nil {
		return received, err
	}
	if received.clusterID != t.config.ClusterID {
		return received, fmt.Errorf("the members.json files differ in their cluster or last restore: the hashed cluster id is %x, expected %x", received.clusterID, t.config.ClusterID)
	}
	peer, err := t.findPeer(received.replica)
	if err != nil {
		return received, err
	}
	if key := c.tls.ConnectionState().PeerCertificates[0].PublicKey; !peer.PublicKey.Equal(key) {
		return received, fmt.Errorf("replica %d has transport key %x, expected %x", peer.ID, key, peer.PublicKey)
	}
	return received, nil
}

// dial opens an authenticated connection.
func (t *transport) dial(ctx context.Context, peer Peer, connectionLane lane) (*connection, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", peer.Address)
	if err != nil {
		return nil, err
	}
	c := newConnection(socket, tls.Client(socket, t.tlsConfig))
	c.peer, c.lane = peer.ID, connectionLane
	return c, runHandshake(ctx, c, func() error {
		request := t.newHello(connectionLane)
		if err := c.writeFrames(request.encode()); err != nil {
			return err
		}
		frame, err := c.readFrame(maxHelloBytes)
		if err != nil {
			return err
		}
		switch reply, err := t.checkHello(c, frame); {
		case err != nil:
			return fmt.Errorf("%w: %w", ErrIncompatiblePeer, err)
		case reply.replica != peer.ID:
			return fmt.Errorf("%w: the address belongs to replica %d, expected %d", ErrIncompatiblePeer, reply.replica, peer.ID)
		case reply.refusal != "":
			return errors.Join(fmt.Errorf("%w: it refuses this replica: %q", ErrIncompatiblePeer, reply.refusal), t.exchangeIntroductions(c, request, &reply))
		}
		return nil
	})
}

// accept authenticates an incoming connection. It answers a peer that it refuses, so that both
// sides can report the cause.
func (t *transport) accept(ctx context.Context, socket net.Conn) (*connection, error) {
	c := newConnection(socket, tls.Server(socket, t.tlsConfig))
	return c, runHandshake(ctx, c, func() error {
		frame, err := c.readFrame(maxHelloBytes)
		if err != nil {
			return err
		}
		request, err := t.checkHello(c, frame)
		reply := t.newHello(request.lane)
		if err != nil {
			reply.refusal = fmt.Sprintf("%.500s", err)
			refusal := fmt.Errorf("%w: %w", ErrIncompatiblePeer, err)
			if errors.Is(err, errUnknownPeer) {
				return errors.Join(refusal, t.refuseUnknownPeer(c, &request, reply))
			}
			return errors.Join(refusal, c.writeFrames(reply.encode()))
		}
		c.peer, c.lane = request.replica, request.lane
		return c.writeFrames(reply.encode())
	})
}

func runHandshake(ctx context.Context, c *connection, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := runExchange(ctx, c, exchange)
	c.openedAt = time.Now()
	return err
}

// runExchange runs exchange, which uses c, until ctx ends. It closes c if it returns an error.
func runExchange(ctx context.Context, c *connection, exchange func() error) error {
	stop := context.AfterFunc(ctx, c.close)
	err := exchange()
	if !stop() {
		return context.Cause(ctx)
	}
	if err != nil {
		c.close()
	}
	return err
}
