package operations

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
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
	const voterCount, falseTerm = 4, 1_000_000
	f := startFixture(t, cluster.InitOptions{NonVoting: 1})
	requireNoError(t, f.Replicas[voterCount].Stop())
	var answered sync.Map
	mock := f.startMockMember(voterCount, func(message relay.Message) {
		if message.Payload[1] == kindAnswer {
			answered.Store(message.From, true)
		}
	})
	for voter := range uint32(voterCount) {
		// The answer to the query shows that the voter has decoded the heartbeat before it.
		clustertest.WaitUntil(t, "a voter answers the mock member", func() error {
			mock.Send(encodeConsensusMessage(voter, kindHeartbeat, falseTerm), encodeConsensusMessage(voter, kindQuery, 0))
			if _, hasAnswered := answered.Load(voter); !hasAnswered {
				return errors.New("no answer")
			}
			return nil
		})
	}
	f.requireAcknowledged(0, 1, 2, 3)
	for _, voter := range f.Replicas[:voterCount] {
		status, err := voter.FetchStatus(t.Context())
		if requireNoError(t, err); status.Term >= falseTerm {
			t.Errorf("replica %d has term %d, which the non-voter sent", status.Replica, status.Term)
		}
	}
}

// A non-voter accepts consensus messages from other non-voters, and through them. This test fails once it keeps its term.
func TestKnownIssueNonVoterActsAsTheLeaderOfAnotherNonVoter(t *testing.T) {
	t.Parallel()
	const sender, receiver, falseTerm = 4, 5, 1_000_000
	f := startFixture(t, cluster.InitOptions{NonVoting: 2})
	requireNoError(t, f.Replicas[sender].Stop())
	mock := f.startMockMember(sender, func(relay.Message) {})
	clustertest.WaitUntil(t, "the other non-voter adopts the false term", func() error {
		mock.Send(encodeConsensusMessage(receiver, kindHeartbeat, falseTerm))
		status, err := f.Replicas[receiver].FetchStatus(t.Context())
		if err == nil && status.Term != falseTerm {
			return fmt.Errorf("the term is %d", status.Term)
		}
		return err
	})
	f.requireAcknowledged(0, 1, 2, 3)
	for _, voter := range f.Replicas[:sender] {
		status, err := voter.FetchStatus(t.Context())
		if requireNoError(t, err); status.Term >= falseTerm {
			t.Errorf("voter %d has term %d, which the non-voter sent", status.Replica, status.Term)
		}
	}
}
