package relay_test

import (
	"bytes"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
func TestNonVotersShareTheBlocks(t *testing.T) {
	t.Parallel()
	const blockBytes, leader, maxNonVoterCopyCount = 20_000, 1, 12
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
			maxCopyCount := min(size.voterCount+4, 2*int(math.Ceil(math.Sqrt(float64(len(r.Replicas))))+1))
			if actual := slices.Max(copyCounts[:size.voterCount]); actual > maxCopyCount {
				t.Errorf("a voter sent %d copies, expected at most %d: about one for each voter that it has a link to", actual, maxCopyCount)
			}
			if actual := slices.Max(copyCounts[size.voterCount:]); actual > maxNonVoterCopyCount {
				t.Errorf("a non-voter sent %d copies, expected at most %d", actual, maxNonVoterCopyCount)
			}
			t.Logf("copies: leader %d, busiest voter %d, busiest non-voter %d; last acknowledgement after %v",
				copyCounts[leader], slices.Max(copyCounts[:size.voterCount]), slices.Max(copyCounts[size.voterCount:]), duration)
		})
	}
}

// Replica 4 is the source of the rest of its row, and replica 8 that of its row and of the first of each later row.
func TestFaultyBodySourceIsBypassed(t *testing.T) {
	t.Parallel()
	const voterCount, nonVoterCount, leader, faulty, blockBytes = 4, 56, 1, 8, 1000
	for name, alterBody := range map[string]func(packet *relay.Packet) (isLost bool){
		"withholds bodies": func(*relay.Packet) bool { return true },
		"alters bodies": func(packet *relay.Packet) bool {
			packet.Segments[1] = bytes.Repeat([]byte{0xff}, len(packet.Segments[1]))
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplication(t, voterCount+nonVoterCount, 1)
			r.ColdDelay = 0
			setNonVoters(r.Network, listIndexes(voterCount, nonVoterCount)...)
			for range 10 {
				r.replicateBlock(leader, blockBytes)
			}
			var isFaulty bool
			var faultCount, voterCopyCount int
			r.IsLost = func(from uint32, packet *relay.Packet) bool {
				if from < voterCount {
					voterCopyCount += len(packet.Segments) - 1
				}
				if !isFaulty || from != faulty || len(packet.Segments) == 1 {
					return false
				}
				faultCount++
				return alterBody(packet)
			}
			countVoterCopies := func() int {
				voterCopyCount = 0
				r.expectReplication(leader, 0, nil)
				return voterCopyCount
			}
			steadyCount := countVoterCopies()

			isFaulty = true
			block, receivedCount := bytes.Repeat([]byte{1}, blockBytes), 0
			r.Deliver = func(message relay.Message) {
				if bytes.Equal(message.Bodies[0], block) {
					receivedCount++
				}
			}
			r.Send(leader, relay.Message{To: relay.Everyone, IsBroadcast: true, Bodies: [][]byte{block}})
			r.RunFor(bypassTimeout)
			if receivedCount != len(r.Replicas)-1 || faultCount == 0 {
				t.Fatalf("%d replicas have the block after %d faults, expected %d and some", receivedCount, faultCount, len(r.Replicas)-1)
			}
			r.RunFor(bypassTimeout)
			if actual := countVoterCopies(); actual != steadyCount+faultCount {
				t.Errorf("the voters sent %d copies, expected %d and one for each of the source's %d children", actual, steadyCount, faultCount)
			}

			isFaulty = false
			for range 160 {
				r.expectReplication(leader, 0, nil)
			}
			if actual := countVoterCopies(); actual != steadyCount {
				t.Errorf("the voters sent %d copies 32 s after the fault, expected %d", actual, steadyCount)
			}
		})
	}
}
