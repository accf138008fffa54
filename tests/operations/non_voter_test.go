package operations

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The kinds of consensus message that the mock member sends and expects.
const (
	kindHeartbeat = 2
	kindQuery     = 9
	kindAnswer    = 10
)

func encodeConsensusMessage(receiver uint32, kind byte, term uint64) relay.Message {
	const version, incarnation = 2, 1
	payload := []byte{version, kind}
	for _, field := range []uint64{incarnation, incarnation, term, 0, 0, 0, 0, 0, 0, uint64(time.Now().UnixMicro()), 0, 0, 0} {
		payload = binary.AppendUvarint(payload, field)
	}
	if kind == kindHeartbeat {
		payload = append(payload, 0, 0, 0, 0) // The estimate of the window.
	}
	return relay.Message{To: receiver, Channel: relay.ChannelConsensus, Payload: payload}
}

// startMockMember connects to the cluster with the keys of a stopped replica.
func (f *fixture) startMockMember(index uint32, receive func(relay.Message)) *relay.Network {
	directory := f.Replicas[index].Directory
	roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
	requireNoError(f.t, err)
	keys, err := membership.LoadKeys(directory)
	requireNoError(f.t, err)
	members, err := roster.ListMembers()
	requireNoError(f.t, err)
	config := relay.Config{
		ClusterID: sha256.Sum256(binary.BigEndian.AppendUint64(roster.ClusterID[:], 0)), Self: index, Key: keys.Peer,
		Handlers: map[relay.Channel]func(relay.Message){relay.ChannelConsensus: receive}, Logger: slog.New(slog.DiscardHandler),
	}
	for _, member := range members {
		config.Peers = append(config.Peers, relay.Peer{ID: member.Index, Address: member.PeerAddress, PublicKey: member.Identity.PeerKey[:]})
	}
	config.Listener, err = net.Listen("tcp", members[index].PeerAddress)
	requireNoError(f.t, err)
	network, err := relay.New(config)
	requireNoError(f.t, err)
	network.Start()
	f.t.Cleanup(func() { requireNoError(f.t, network.Close()) })
	return network
}

func TestNonVoterCannotActAsALeader(t *testing.T) {
	t.Parallel()
	const sender, falseTerm = 5, 1_000_000 // Replica 4 is a non-voter too.
	f := startFixture(t, cluster.InitOptions{NonVoting: 2})
	requireNoError(t, f.Replicas[sender].Stop())
	var answered sync.Map
	mock := f.startMockMember(sender, func(message relay.Message) {
		if message.Payload[1] == kindAnswer {
			answered.Store(message.From, true)
		}
	})
	for receiver := range uint32(sender) {
		// The answer to the query shows that the receiver has decoded the heartbeat before it.
		clustertest.WaitUntil(t, "a replica answers the mock member", func() error {
			mock.Send(encodeConsensusMessage(receiver, kindHeartbeat, falseTerm), encodeConsensusMessage(receiver, kindQuery, 0))
			if _, hasAnswered := answered.Load(receiver); !hasAnswered {
				return errors.New("no answer")
			}
			return nil
		})
	}
	f.requireAcknowledged(0, 1, 2, 3, 4)
	for _, receiver := range f.Replicas[:sender] {
		status, err := receiver.FetchStatus(t.Context())
		if requireNoError(t, err); status.Term >= falseTerm {
			t.Errorf("replica %d has term %d, which the non-voter sent", status.Replica, status.Term)
		}
	}
}
