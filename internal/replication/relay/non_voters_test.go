package relay_test

import (
	"fmt"
	"math"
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

func TestNonVoterCannotSendAsAnotherReplica(t *testing.T) {
	const voter, nonVoter, sender = 0, 4, 5
	for _, test := range []struct{ receiver, statedSender uint32 }{{voter, 1}, {nonVoter, 1}, {voter, nonVoter}} {
		network := relaytest.New(t, 6, 1)
		setNonVoters(network, nonVoter, sender)
		var delivered []relay.Message
		network.Deliver = func(message relay.Message) { delivered = append(delivered, message) }
		network.Send(sender, relay.Message{To: test.receiver, Payload: []byte("as itself")})
		network.RunFor(100 * time.Millisecond)
		// The packets of this router arrive on the connections of sender, and state another index.
		forger, err := relay.NewRouter(network.Now, test.statedSender, []uint32{test.receiver})
		if err != nil {
			t.Fatal(err)
		}
		network.Replicas[sender].Router = forger
		network.Send(sender, relay.Message{To: test.receiver, Payload: []byte("as another")})
		network.RunFor(100 * time.Millisecond)
		if len(delivered) != 1 || delivered[0].From != sender || !delivered[0].IsFromNonVoter {
			t.Errorf("%+v: delivered %+v, expected only the first message, with IsFromNonVoter", test, delivered)
		}
	}
}

// The non-voters stay connected to all others, and relay no message.
func TestAllMembersAreReachedThroughVotersAlone(t *testing.T) {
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
			for _, peer := range slices.Concat(r.Replicas[order[0]].Router.ListFastPeers(), r.Replicas[order[size.count-1]].Router.ListFastPeers()) {
				if slices.Index(order, peer) >= size.voterCount {
					t.Errorf("%+v: the non-voter %d is listed as a fast peer", size, peer)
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

// listIndexes returns count consecutive replica indexes.
func listIndexes(first, count int) []uint32 {
	indexes := make([]uint32, count)
	for offset := range indexes {
		indexes[offset] = uint32(first + offset)
	}
	return indexes
}

func TestNonVotersAreReachedAfterTheirLinksFail(t *testing.T) {
	const voterCount, nonVoterCount, leader, otherVoter = 4, 56, 1, 2
	for name, isCut := range map[string]func(voter uint32) bool{
		"to all followers":    func(voter uint32) bool { return voter != leader },
		"to one follower":     func(voter uint32) bool { return voter == otherVoter },
		"to the leader alone": func(voter uint32) bool { return voter == leader },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplication(t, voterCount+nonVoterCount, 1)
			r.ColdDelay = 0
			setNonVoters(r.Network, listIndexes(voterCount, nonVoterCount)...)
			r.expectReplication(leader, bypassTimeout, nil)
			r.IsLost = func(from uint32, packet *relay.Packet) bool {
				lower, higher := min(from, packet.To), max(from, packet.To)
				return lower < voterCount && higher >= voterCount && isCut(lower)
			}
			r.expectReplication(leader, 2*bypassTimeout, nil)
		})
	}
}

// The voters have the first indexes, as after `cluster init`.
func TestVotersShareTheBlocksOfNonVoters(t *testing.T) {
	const blockBytes, leader = 20_000, 1
	for _, size := range []struct{ voterCount, nonVoterCount int }{{4, 4}, {4, 12}, {4, 56}, {12, 48}, {56, 4}, {60, 60}, {4, 196}, {60, 940}, {4, 996}} {
		t.Run(fmt.Sprint(size.voterCount, "+", size.nonVoterCount), func(t *testing.T) {
			t.Parallel()
			r := newReplication(t, size.voterCount+size.nonVoterCount, 1)
			r.ColdDelay = 0
			setNonVoters(r.Network, listIndexes(size.voterCount, size.nonVoterCount)...)
			for range 10 {
				r.replicateBlock(leader, 1000)
			}
			copyCounts := make([]int, len(r.Replicas))
			r.IsLost = func(from uint32, packet *relay.Packet) bool {
				if packet.Bulk {
					copyCounts[from] += len(slices.Concat(packet.Segments...)) / blockBytes
				}
				return false
			}
			acknowledged, duration := r.replicateBlock(leader, blockBytes)
			if len(acknowledged) != len(r.Replicas)-1 {
				t.Fatalf("%d acknowledgements, expected %d", len(acknowledged), len(r.Replicas)-1)
			}
			maxCopyCount := size.nonVoterCount/(size.voterCount-1) + 2*int(math.Ceil(math.Sqrt(float64(len(r.Replicas)))))
			if actual := slices.Max(copyCounts); actual > maxCopyCount {
				t.Errorf("a replica sent %d copies, expected at most %d: an equal share, and one for each link of the grid", actual, maxCopyCount)
			}
			if actual := slices.Max(copyCounts[size.voterCount:]); actual > 0 {
				t.Errorf("a non-voter sent %d copies, expected 0", actual)
			}
			t.Logf("copies: leader %d, busiest voter %d; last acknowledgement after %v", copyCounts[leader], slices.Max(copyCounts), duration)
		})
	}
}
