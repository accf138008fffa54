package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/relay/relaytest"
)

func setNonVoters(network *relaytest.Network, nonVoters ...uint32) {
	for _, replica := range network.Replicas {
		replica.Router.SetNonVoters(nonVoters)
	}
}

func TestNonVoterCannotSendAsAVoter(t *testing.T) {
	network := relaytest.New(t, 5, 1)
	setNonVoters(network, 4)
	var delivered []relay.Message
	network.Deliver = func(message relay.Message) { delivered = append(delivered, message) }
	network.Send(4, relay.Message{To: 0, Payload: []byte("as itself")})
	network.RunFor(100 * time.Millisecond)
	// The packets of this router arrive on the connections of replica 4, and name replica 1 as the sender.
	forger, err := relay.NewRouter(network.Now, 1, []uint32{0})
	if err != nil {
		t.Fatal(err)
	}
	network.Replicas[4].Router = forger
	network.Send(4, relay.Message{To: 0, Payload: []byte("as a voter")})
	network.RunFor(100 * time.Millisecond)
	if len(delivered) != 1 || delivered[0].From != 4 || !delivered[0].IsFromNonVoter {
		t.Errorf("replica 0 received %+v, expected only the first message, with IsFromNonVoter", delivered)
	}
}

// The non-voters stay connected to all others, and carry no message between voters.
func TestVotersReachEachOtherWithoutNonVoters(t *testing.T) {
	for _, size := range []struct{ count, voterCount int }{{7, 4}, {16, 4}, {30, 15}, {60, 6}, {60, 55}, {170, 100}} {
		for seed := range uint64(3) {
			r := newReplication(t, size.count, seed)
			r.ColdDelay = 0
			var order []uint32
			for _, index := range r.Random.Perm(size.count) {
				order = append(order, uint32(index))
			}
			setNonVoters(r.Network, order[size.voterCount:]...)
			r.expectReplication(order[0], bypassTimeout, nil)
			r.expectReplication(order[1], bypassTimeout, nil)
			for _, failed := range order[size.voterCount/2+1 : size.voterCount] {
				r.Stop(failed)
			}
			r.expectReplication(order[0], 2*bypassTimeout, nil)
			for _, peer := range r.Replicas[order[0]].Router.ListFastPeers() {
				if slices.Index(order, peer) >= size.voterCount {
					t.Errorf("%+v: a voter lists the non-voter %d as a fast peer", size, peer)
				}
			}
		}
	}
}

// Only the leader and the promoted replicas know of the promotions, so the other voters drop what those relay.
func TestVotersThatMissedAPromotionAreReached(t *testing.T) {
	for _, size := range []struct{ count, voterCount int }{{9, 3}, {16, 4}, {30, 15}, {60, 6}} {
		for seed := range uint64(3) {
			network := relaytest.New(t, size.count, seed)
			var order []uint32
			for _, index := range network.Random.Perm(size.count) {
				order = append(order, uint32(index))
			}
			leader, followers, promoted := order[0], order[1:size.voterCount], order[size.voterCount:]
			setNonVoters(network, promoted...)
			for _, index := range append([]uint32{leader}, promoted...) {
				network.Replicas[index].Router.SetNonVoters(nil)
				network.Replicas[index].Router.SetPendingVoters(promoted)
			}
			isReached := map[uint32]bool{}
			network.Deliver = func(message relay.Message) { isReached[message.To] = true }
			for range 20 {
				clear(isReached)
				network.Send(leader, relay.Message{To: relay.Everyone, Payload: []byte("heartbeat")})
				network.RunFor(250 * time.Millisecond)
			}
			for _, index := range slices.Concat(followers, promoted) {
				if !isReached[index] {
					t.Errorf("%+v, seed %d: replica %d received nothing from replica %d", size, seed, index, leader)
				}
			}
		}
	}
}
