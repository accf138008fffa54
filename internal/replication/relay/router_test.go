package relay_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/relay/relaytest"
)

// bypassTimeout is the documented time after which routes avoid failed replicas.
const bypassTimeout = time.Second

// replication imitates a Raft leader: it sends a block to each follower, and each one acknowledges.
type replication struct {
	*relaytest.Network
	t          *testing.T
	blockCount uint64
}

func newReplication(t *testing.T, count int, seed uint64) *replication {
	network := relaytest.New(t, count, seed)
	network.ColdDelay = 3 * time.Second
	return &replication{Network: network, t: t}
}

// replicateBlock returns the followers whose acknowledgement arrives within 200 ms, in ascending
// order, and the time that the last one took.
func (r *replication) replicateBlock(leader uint32, size int) (acknowledged []uint32, duration time.Duration) {
	r.blockCount++
	index := binary.BigEndian.AppendUint64(nil, r.blockCount)
	block := append(make([]byte, size-len(index)), index...)
	start := r.Now
	r.Deliver = func(message relay.Message) {
		switch {
		case !bytes.Equal(message.Payload, index):
		case message.To == leader:
			acknowledged, duration = append(acknowledged, message.From), r.Now.Sub(start)
		case message.From != leader || len(message.Bodies) != 1 || !bytes.Equal(message.Bodies[0], block):
			r.t.Fatalf("replica %d received a wrong block from %d", message.To, message.From)
		default:
			r.Send(message.To, relay.Message{To: leader, Payload: index})
		}
	}
	for follower := range uint32(len(r.Replicas)) {
		if follower != leader {
			r.Send(leader, relay.Message{To: follower, IsBroadcast: true, Payload: index, Bodies: [][]byte{block}})
		}
	}
	r.RunFor(200 * time.Millisecond)
	slices.Sort(acknowledged)
	return acknowledged, duration
}

// expectReplication replicates blocks for up to timeout, until exactly the followers that match
// isReachable acknowledge one. With a zero timeout, the first block must succeed.
func (r *replication) expectReplication(leader uint32, timeout time.Duration, isReachable func(uint32) bool) {
	r.t.Helper()
	var expected []uint32
	for id, replica := range r.Replicas {
		if uint32(id) != leader && replica.Router != nil && (isReachable == nil || isReachable(uint32(id))) {
			expected = append(expected, uint32(id))
		}
	}
	for start := r.Now; ; {
		elapsed := r.Now.Sub(start)
		acknowledged, _ := r.replicateBlock(leader, 1000)
		if slices.Equal(acknowledged, expected) {
			r.t.Logf("leader %d reaches %d followers with a block sent after %v", leader, len(expected), elapsed)
			return
		}
		if elapsed >= timeout {
			r.t.Fatalf("leader %d has %d acknowledgements after %v, expected %d", leader, len(acknowledged), elapsed, len(expected))
		}
	}
}

// partition cuts the replicas that match isInside off from the others.
func (r *replication) partition(isInside func(uint32) bool) {
	r.IsLost = func(from uint32, packet *relay.Packet) bool { return isInside(from) != isInside(packet.To) }
}

func runAtSizes(t *testing.T, counts []int, test func(t *testing.T, count int)) {
	t.Parallel()
	for _, count := range counts {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			test(t, count)
		})
	}
}

func TestEveryReplicaCanLead(t *testing.T) {
	runAtSizes(t, []int{1, 2, 4, 8, 9, 10, 13, 26, 60}, func(t *testing.T, count int) {
		r := newReplication(t, count, 1)
		for leader := range uint32(count) {
			r.expectReplication(leader, 0, nil)
		}
	})
}

func TestLeaderTrafficGrowsWithSquareRoot(t *testing.T) {
	runAtSizes(t, []int{4, 60, 200, 1000}, func(t *testing.T, count int) {
		const blockBytes = 200_000
		r := newReplication(t, count, 1)
		for _, replica := range r.Replicas {
			replica.Traffic = relaytest.Traffic{}
		}
		acknowledged, duration := r.replicateBlock(1, blockBytes)
		if len(acknowledged) != count-1 {
			t.Fatalf("%d acknowledgements, expected %d", len(acknowledged), count-1)
		}
		width := int(math.Ceil(math.Sqrt(float64(count)))) + 1
		for id, replica := range r.Replicas {
			traffic, links := replica.Traffic, replica.Router.GetStats().Links
			if traffic.SentBytes/blockBytes > width || traffic.ReceivedBytes/blockBytes > 1 || traffic.ReceivedPackets > 8*width || links > 2*width {
				t.Errorf("replica %d has %d links and traffic %+v for one block, with grid width %d", id, links, traffic, width)
			}
		}
		t.Logf("leader: %d links, %+v; last acknowledgement after %v", r.Replicas[1].Router.GetStats().Links, r.Replicas[1].Traffic, duration)
	})
}

// Replicas 31 and 999 are in the short last section of a row, and in the incomplete last row.
func TestWideGridHasNarrowTrees(t *testing.T) {
	t.Parallel()
	const count, blockBytes, maxCopies, maxLeaderCopies = 1000, 20_000, 16, 4
	r := newReplication(t, count, 11)
	for _, leader := range []uint32{31, 530, 999} {
		for _, replica := range r.Replicas {
			replica.Traffic = relaytest.Traffic{}
		}
		if acknowledged, _ := r.replicateBlock(leader, blockBytes); len(acknowledged) != count-1 {
			t.Fatalf("leader %d has %d acknowledgements, expected %d", leader, len(acknowledged), count-1)
		}
		for id, replica := range r.Replicas {
			if copyCount := replica.Traffic.SentBytes / blockBytes; copyCount > maxCopies {
				t.Errorf("replica %d sent %d copies of a block of leader %d, expected at most %d", id, copyCount, leader, maxCopies)
			}
		}
		if copyCount := r.Replicas[leader].Traffic.SentBytes / blockBytes; copyCount > maxLeaderCopies {
			t.Errorf("leader %d sent %d copies of a block, expected at most %d", leader, copyCount, maxLeaderCopies)
		}
	}
}

// Replica 0 and the last one lead in turn, because the last row of the grid is incomplete.
func TestFailedRelaysAreBypassed(t *testing.T) {
	runAtSizes(t, []int{4, 60, 1000}, func(t *testing.T, count int) {
		r := newReplication(t, count, 2)
		failed := r.Random.Perm(count - 2)[:count*3/10]
		for _, id := range failed {
			r.Stop(uint32(id + 1))
		}
		r.expectReplication(0, bypassTimeout, nil)
		r.expectReplication(uint32(count-1), 0, nil)
		for _, id := range failed {
			r.Start(uint32(id + 1))
		}
		r.expectReplication(0, 200*time.Millisecond, nil)
	})
}

// After steady traffic, the links outside the leader's tree have only rare statuses.
func TestFailuresAreBypassedWhileMostLinksAreIdle(t *testing.T) {
	runAtSizes(t, []int{12, 60, 200}, func(t *testing.T, count int) {
		for seed, failedCount := range []int{1, 2, count * 3 / 10, count * 3 / 10, count * 3 / 10} {
			r := newReplication(t, count, uint64(seed))
			r.ColdDelay = 0
			for range 20 + seed {
				r.expectReplication(0, 0, nil)
			}
			// Replica 1 collects the acknowledgements of its column.
			r.Stop(1)
			for _, id := range r.Random.Perm(count - 3)[:failedCount-1] {
				r.Stop(uint32(id + 2))
			}
			r.expectReplication(0, 2*bypassTimeout, nil)
			r.Stop(0)
			r.RunFor(bypassTimeout)
			r.expectReplication(uint32(count-1), bypassTimeout, nil)
		}
	})
}

// The larger side of these partitions needs every one of its members for a quorum.
func TestBareMajorityOfThousandStaysConnected(t *testing.T) {
	t.Parallel()
	t.Run("contiguous", func(t *testing.T) {
		t.Parallel()
		r := newReplication(t, 1000, 3)
		isInside := func(id uint32) bool { return id >= 499 }
		r.partition(isInside)
		r.expectReplication(499, bypassTimeout, isInside)
		r.expectReplication(999, 0, isInside)
		r.IsLost = nil
		r.expectReplication(499, 400*time.Millisecond, nil)
	})
	t.Run("random", func(t *testing.T) {
		t.Parallel()
		r := newReplication(t, 1000, 4)
		ranks := r.Random.Perm(1000)
		isInside := func(id uint32) bool { return ranks[id] < 501 }
		r.partition(isInside)
		r.expectReplication(uint32(slices.Index(ranks, 0)), bypassTimeout, isInside)
		r.expectReplication(uint32(slices.Index(ranks, 1)), 0, isInside)
	})
}

// In a small grid, a partition can leave a replica without any neighbor, so it needs extra links.
func TestBareMajorityStaysConnectedInAnyPartition(t *testing.T) {
	runAtSizes(t, []int{4, 10, 16, 24, 60}, func(t *testing.T, count int) {
		for seed := range uint64(30) {
			r := newReplication(t, count, seed)
			r.ColdDelay = 0
			ranks := r.Random.Perm(count)
			isInside := func(id uint32) bool { return ranks[id] <= count/2 }
			if seed == 0 {
				ranks[0], ranks[slices.Index(ranks, 0)] = 0, ranks[0]
				isInside = func(id uint32) bool { return id%2 == 0 }
			}
			t.Logf("seed %d", seed)
			r.partition(isInside)
			r.expectReplication(uint32(slices.Index(ranks, 0)), 2*bypassTimeout, isInside)
			r.expectReplication(uint32(slices.Index(ranks, 0)), 0, isInside)
		}
	})
}

// In a grid of 3 by 3, the paths from replica 0 to 4 pass through 3 or 1. Both still answer replica 0.
func TestRelayThatIsCutOffFromItsRowIsBypassed(t *testing.T) {
	r := newReplication(t, 9, 1)
	r.ColdDelay = 0
	r.IsLost = func(from uint32, packet *relay.Packet) bool {
		return slices.Contains([][2]uint32{{3, 4}, {3, 5}, {1, 4}}, [2]uint32{min(from, packet.To), max(from, packet.To)})
	}
	r.expectReplication(0, 2*bypassTimeout, nil)
}

// The only path from 0 to 1 has three hops, and leaves their row.
func TestVoterThatIsCutOffFromTheRowOfTheLeaderTakesADetour(t *testing.T) {
	runAtSizes(t, []int{9, 150}, func(t *testing.T, count int) {
		r, width := newReplication(t, count, 1), uint32(math.Ceil(math.Sqrt(float64(count))))
		r.ColdDelay = 0
		r.expectReplication(0, 0, nil)
		r.IsLost = func(from uint32, packet *relay.Packet) bool {
			low, high := min(from, packet.To), max(from, packet.To)
			return (low == 1 || high == 1) && high < width || low == 0 && high >= width && high%width != 0
		}
		r.expectReplication(0, 2*bypassTimeout, nil)
		r.IsLost = nil
		for range 200 { // The detour expires.
			r.expectReplication(0, 0, nil)
		}
	})
}

func TestExtraLinksCloseAfterPartitionHeals(t *testing.T) {
	t.Parallel()
	r := newReplication(t, 60, 5)
	gridLinks := r.Replicas[0].Router.GetStats().Links
	r.partition(func(id uint32) bool { return id < 31 })
	for range 15 {
		r.replicateBlock(0, 1000)
	}
	if links := r.Replicas[0].Router.GetStats().Links; links <= gridLinks {
		t.Fatalf("%d links during the partition, expected more than %d", links, gridLinks)
	}
	r.IsLost = nil
	for range 50 {
		r.replicateBlock(0, 1000)
	}
	if links := r.Replicas[0].Router.GetStats().Links; links != gridLinks {
		t.Errorf("%d links after the partition, expected %d", links, gridLinks)
	}
}

func TestIsolatedReplicaOpensFewExtraLinks(t *testing.T) {
	t.Parallel()
	members := make([]uint32, 1000)
	for index := range members {
		members[index] = uint32(index)
	}
	now := time.Unix(1_800_000_000, 0)
	router, err := relay.NewRouter(now, 0, members)
	if err != nil {
		t.Fatal(err)
	}
	mostLinks := 0
	for range 300 {
		now = now.Add(100 * time.Millisecond)
		if err := router.Send(now, relay.Message{To: relay.Everyone}); err != nil {
			t.Fatal(err)
		}
		router.Flush(now)
		mostLinks = max(mostLinks, router.GetStats().Links)
	}
	if mostLinks <= 62 || mostLinks > 160 {
		t.Errorf("%d links, expected the 62 of the grid and at most 98 more", mostLinks)
	}
	t.Logf("at most %d links", mostLinks)
}

func TestOneWayLinkFailureIsBypassed(t *testing.T) {
	runAtSizes(t, []int{4, 12}, func(t *testing.T, count int) {
		for a := range uint32(count) {
			for b := range uint32(count) {
				r := newReplication(t, count, 6)
				r.IsLost = func(from uint32, packet *relay.Packet) bool { return from == a && packet.To == b }
				r.RunFor(bypassTimeout + 100*time.Millisecond)
				r.expectReplication(0, 0, nil)
			}
		}
	})
}

func TestLostBodyIsFetchedAndOrderIsKept(t *testing.T) {
	t.Parallel()
	for _, senderFails := range []bool{false, true} {
		network := relaytest.New(t, 4, 7)
		var received []string
		network.Deliver = func(message relay.Message) {
			if message.To == 1 {
				received = append(received, fmt.Sprintf("%s%s", message.Payload, message.Bodies))
			}
		}
		bodies := [][]byte{[]byte("block")}
		network.IsLost = func(_ uint32, packet *relay.Packet) bool { return packet.Bulk && packet.To == 1 }
		network.Send(0, relay.Message{To: relay.Everyone, Payload: []byte("lost"), Bodies: bodies})
		network.RunFor(10 * time.Millisecond)
		network.IsLost = nil
		network.Send(0, relay.Message{To: 1, Payload: []byte("first"), Bodies: bodies}, relay.Message{To: 1, Payload: []byte("second"), Bulk: true})
		network.RunFor(time.Millisecond)
		if senderFails {
			network.Stop(0)
		}
		network.RunFor(time.Second)
		if expected := []string{"first[block]", "second[]"}; !slices.Equal(received, expected) || network.Replicas[1].Router.GetStats().BodyFetches == 0 {
			t.Errorf("sender fails: %v: received %q, expected %q after a fetch", senderFails, received, expected)
		}
	}
}

func TestUnavailableBodyBlocksLaterMessagesOnlyBriefly(t *testing.T) {
	t.Parallel()
	network := relaytest.New(t, 2, 8)
	var received []string
	network.Deliver = func(message relay.Message) { received = append(received, string(message.Payload)) }
	network.IsLost = func(_ uint32, packet *relay.Packet) bool { return len(packet.Segments) > 1 }
	for _, message := range []relay.Message{{Bodies: [][]byte{{1}}}, {Bodies: [][]byte{{1}}}, {Bulk: true, Payload: []byte("bulk")}, {Payload: []byte("control")}} {
		message.To = 1
		network.Send(0, message)
		network.RunFor(time.Millisecond)
	}
	network.RunFor(2 * time.Second)
	if expected := []string{"control", "bulk"}; !slices.Equal(received, expected) {
		t.Errorf("received %q, expected %q", received, expected)
	}
}

func TestLaggingReplicaGetsBodiesFromItsRelay(t *testing.T) {
	t.Parallel()
	const blockBytes = 100_000
	network := relaytest.New(t, 60, 9)
	bodies := [][]byte{make([]byte, blockBytes)}
	network.Send(0, relay.Message{To: relay.Everyone, Bodies: bodies})
	network.RunFor(100 * time.Millisecond)
	network.Start(27)
	network.RunFor(100 * time.Millisecond)
	delivered := false
	network.Deliver = func(message relay.Message) { delivered = message.To == 27 && bytes.Equal(message.Bodies[0], bodies[0]) }
	network.Replicas[0].Traffic = relaytest.Traffic{}
	network.Send(0, relay.Message{To: 27, Bodies: bodies})
	network.RunFor(100 * time.Millisecond)
	if sent := network.Replicas[0].Traffic.SentBytes; !delivered || sent >= blockBytes {
		t.Errorf("delivered is %v after the leader sent %d bytes, expected delivery without the %d-byte body", delivered, sent, blockBytes)
	}
}

// Few distinct payloads and bodies make the router merge messages wherever it may.
func TestRandomMessagesArriveOnceAndInOrder(t *testing.T) {
	runAtSizes(t, []int{4, 20}, func(t *testing.T, count int) {
		type stream struct {
			from, to uint32
			bulk     bool
		}
		network := relaytest.New(t, count, 10)
		sent, received := make(map[stream][]string), make(map[stream][]string)
		record := func(log map[stream][]string, message relay.Message) {
			key := stream{message.From, message.To, message.Bulk}
			log[key] = append(log[key], fmt.Sprintf("%d %d %d", message.Channel, message.Payload, message.Bodies))
		}
		network.Deliver = func(message relay.Message) { record(received, message) }
		random := network.Random
		for range 20_000 {
			message := relay.Message{
				From: random.Uint32N(uint32(count)), To: random.Uint32N(uint32(count)), Channel: relay.Channel(random.IntN(2)),
				Bulk: random.IntN(2) == 0, Payload: make([]byte, random.IntN(3)),
			}
			for message.Bulk && random.IntN(3) == 0 {
				message.Bodies = append(message.Bodies, make([]byte, random.IntN(3)))
			}
			record(sent, message)
			network.Send(message.From, message)
			network.RunFor(time.Duration(random.IntN(4)) * time.Microsecond)
		}
		network.RunFor(100 * time.Millisecond)
		for key, expected := range sent {
			if !slices.Equal(received[key], expected) {
				t.Fatalf("stream %+v received %v, expected %v", key, received[key], expected)
			}
		}
	})
}

func TestRouterRejectsOversizedInput(t *testing.T) {
	t.Parallel()
	if _, err := relay.NewRouter(time.Time{}, 0, []uint32{relay.MaxPeerID + 1}); err == nil {
		t.Error("accepted a replica index above MaxPeerID")
	}
	network := relaytest.New(t, 2, 1)
	if network.Replicas[0].Router.Send(network.Now, relay.Message{To: 1, Payload: make([]byte, 2*relay.MaxMessageBytes)}) == nil {
		t.Error("accepted a message above MaxMessageBytes")
	}
}

func TestNewLeaderOfAWideGridSendsOnlyTheBodiesThatPeersLack(t *testing.T) {
	t.Parallel()
	const count, leader, blockBytes = 200, 50, 100_000
	r := newReplication(t, count, 1)
	for index, isKnown := range []bool{true, false} {
		block := bytes.Repeat([]byte{byte(index)}, blockBytes)
		r.Deliver = func(relay.Message) {}
		if isKnown {
			r.Send(0, relay.Message{To: relay.Everyone, Bodies: [][]byte{block}})
			r.RunFor(300 * time.Millisecond)
		}
		deliveredCount := 0
		r.Deliver = func(message relay.Message) {
			if bytes.Equal(message.Bodies[0], block) {
				deliveredCount++
			}
		}
		r.Replicas[leader].Traffic = relaytest.Traffic{}
		r.Send(leader, relay.Message{To: relay.Everyone, Urgent: true, Bodies: [][]byte{block}})
		r.RunFor(300 * time.Millisecond)
		if copyCount := r.Replicas[leader].Traffic.SentBytes / blockBytes; deliveredCount != count-1 || isKnown && copyCount > 0 {
			t.Errorf("isKnown %t: %d copies reached %d replicas, expected %d replicas and no copy of a known block", isKnown, copyCount, deliveredCount, count-1)
		}
	}
}

// Replicas 2, 3 and 4 are the gateways of leader 1, and replicas 0 and 5 are the rest of its section.
func TestFailedGatewayLeavesAMajorityAndIsBypassed(t *testing.T) {
	t.Parallel()
	const count, leader = 626, 1
	r := newReplication(t, count, 1)
	r.ColdDelay = 0
	r.expectReplication(leader, 0, nil)
	r.Stop(3)
	if acknowledged, _ := r.replicateBlock(leader, 1000); len(acknowledged) < count/2 || len(acknowledged) > count*3/4 {
		t.Errorf("%d acknowledgements right after the failure, expected %d to %d", len(acknowledged), count/2, count*3/4)
	}
	r.expectReplication(leader, bypassTimeout, nil)
	for _, failed := range []uint32{0, 2, 4, 5} {
		r.Stop(failed)
	}
	r.expectReplication(leader, 2*bypassTimeout, nil)
}

// The sections have 4 cells, and the leader's is 52 to 55.
func TestWritesReachTheLeaderThroughItsSection(t *testing.T) {
	t.Parallel()
	const count, leader = 256, 53
	network := relaytest.New(t, count, 1)
	var lastHops []uint32
	network.IsLost = func(from uint32, packet *relay.Packet) bool {
		if packet.Bulk && packet.To == leader && !slices.Contains(lastHops, from) {
			lastHops = append(lastHops, from)
		}
		return false
	}
	forwardFromAll := func() (lostCount int) {
		network.Deliver = func(relay.Message) { lostCount-- }
		for id, replica := range network.Replicas {
			if id != leader && replica.Router != nil {
				network.Send(uint32(id), relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: []byte("write")})
				lostCount++
			}
		}
		network.RunFor(200 * time.Millisecond)
		return lostCount
	}
	lostCount := forwardFromAll()
	if slices.Sort(lastHops); lostCount != 0 || !slices.Equal(lastHops, []uint32{52, 54, 55}) {
		t.Errorf("%d writes are lost and the last hops are %v, expected 0 and the leader's section", lostCount, lastHops)
	}
	for _, failed := range []uint32{52, 54, 55} {
		network.Stop(failed)
	}
	for range 2 * bypassTimeout / (200 * time.Millisecond) {
		lostCount = forwardFromAll()
	}
	if lostCount != 0 {
		t.Errorf("%d writes are lost 2 s after the failure of that section, expected 0", lostCount)
	}
}
