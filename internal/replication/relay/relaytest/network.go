// Package relaytest connects relay.Routers by a seeded, simulated network.
package relaytest

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const (
	// latency is the one-way delay, to which each packet adds up to the same again.
	latency = 1500 * time.Microsecond
	// byteDuration is the time to send one byte of a bulk packet: 100 MB/s per replica.
	byteDuration = 10 * time.Nanosecond
	// flushDelay stands for the processing time, during which more input arrives.
	flushDelay = 200 * time.Microsecond
	// coldAfter is the idle time after which Network.ColdDelay applies.
	coldAfter = 30 * time.Second
)

// Network is a set of routers in simulated time. Replica indexes are 0 to the count minus 1.
type Network struct {
	// Now is the simulated time.
	Now time.Time
	// Deliver receives each message that reaches its receiver.
	Deliver func(relay.Message)
	// IsLost, unless nil, selects the packets to drop. It models partitions and loss.
	IsLost func(from uint32, packet *relay.Packet) bool
	// GetDelay, unless nil, gives the extra delay of a packet.
	GetDelay func(from, to uint32) time.Duration
	// ColdDelay postpones the packets between two replicas that have not been in contact recently.
	ColdDelay time.Duration
	// Random is the source of all random choices.
	Random   *rand.Rand
	Replicas []*Replica

	t          testing.TB
	events     eventHeap
	eventCount uint64
	paths      map[[2]uint32]*path
}

// Replica is one simulated machine.
type Replica struct {
	// Router is nil while the replica is stopped.
	Router  *relay.Router
	Traffic Traffic
	// flushAt is the time of the earliest scheduled flush, or zero.
	flushAt time.Time
	// busyUntil is when the last queued bulk packet has been sent.
	busyUntil time.Time
}

// Traffic counts packets and their bytes.
type Traffic struct {
	SentBytes, SentPackets, ReceivedBytes, ReceivedPackets int
}

// path is the state between a lower and a higher replica index.
type path struct {
	usedAt, warmAt time.Time
	// arrivals keeps each connection in order. It is indexed by direction and by Packet.Bulk.
	arrivals [2][2]time.Time
}

// New starts count routers and runs them until their links are up. In short mode it skips a test
// of more than 30 replicas.
func New(t testing.TB, count int, seed uint64) *Network {
	if count > 30 && testing.Short() {
		t.Skipf("%d replicas take too long for short mode", count)
	}
	n := &Network{
		Now: time.Unix(1_800_000_000, 0), Deliver: func(relay.Message) {}, Random: rand.New(rand.NewPCG(seed, 0)),
		t: t, paths: make(map[[2]uint32]*path),
	}
	for range count {
		n.Replicas = append(n.Replicas, new(Replica))
	}
	for id := range uint32(count) {
		n.Start(id)
	}
	n.RunFor(100 * time.Millisecond)
	return n
}

// Start gives a replica a new router.
func (n *Network) Start(id uint32) {
	members := make([]uint32, len(n.Replicas))
	for index := range members {
		members[index] = uint32(index)
	}
	router, err := relay.NewRouter(n.Now, id, members)
	if err != nil {
		n.t.Fatal(err)
	}
	n.Replicas[id].Router = router
	n.scheduleFlush(id, n.Now)
}

// Stop removes a replica as a power loss does: its peers are not told.
func (n *Network) Stop(id uint32) { n.Replicas[id].Router = nil }

// Send sends messages from a running replica.
func (n *Network) Send(from uint32, messages ...relay.Message) {
	if err := n.Replicas[from].Router.Send(n.Now, messages...); err != nil {
		n.t.Fatal(err)
	}
	n.scheduleFlush(from, n.Now.Add(flushDelay))
}

// Schedule runs action at a simulated time that is not in the past.
func (n *Network) Schedule(at time.Time, action func()) {
	n.eventCount++
	heap.Push(&n.events, &event{at.UnixNano(), n.eventCount, action})
}

// RunFor advances the simulated time.
func (n *Network) RunFor(duration time.Duration) {
	end := n.Now.Add(duration)
	for len(n.events) > 0 && n.events[0].at <= end.UnixNano() {
		next := heap.Pop(&n.events).(*event)
		n.Now = time.Unix(0, next.at)
		next.action()
	}
	n.Now = end
}

func (n *Network) scheduleFlush(id uint32, at time.Time) {
	replica := n.Replicas[id]
	if !replica.flushAt.IsZero() && !at.Before(replica.flushAt) {
		return
	}
	replica.flushAt = at
	n.Schedule(at, func() {
		if !replica.flushAt.Equal(at) {
			return
		}
		replica.flushAt = time.Time{}
		if replica.Router == nil {
			return
		}
		output := replica.Router.Flush(n.Now)
		if !output.Deadline.After(n.Now) {
			n.t.Fatalf("replica %d has deadline %v, expected one after %v", id, output.Deadline, n.Now)
		}
		n.scheduleFlush(id, output.Deadline)
		for index := range output.Packets {
			n.transmitPacket(id, &output.Packets[index])
		}
		for _, message := range output.Messages {
			n.Deliver(message)
		}
	})
}

func (n *Network) transmitPacket(from uint32, packet *relay.Packet) {
	sender, receiver := n.Replicas[from], n.Replicas[packet.To]
	if receiver.Router == nil || (n.IsLost != nil && n.IsLost(from, packet)) {
		return
	}
	data := slices.Concat(packet.Segments...)
	sender.Traffic.SentBytes += len(data)
	sender.Traffic.SentPackets++
	departure := n.Now
	if packet.Bulk {
		sender.busyUntil = getLater(sender.busyUntil, n.Now).Add(time.Duration(len(data)) * byteDuration)
		departure = sender.busyUntil
	}
	if n.GetDelay != nil {
		departure = departure.Add(n.GetDelay(from, packet.To))
	}
	n.Schedule(n.computeArrival(from, packet, departure), func() {
		if receiver.Router == nil {
			return
		}
		receiver.Traffic.ReceivedBytes += len(data)
		receiver.Traffic.ReceivedPackets++
		if err := receiver.Router.Receive(n.Now, from, packet.Bulk, data); err != nil {
			n.t.Fatal(err)
		}
		n.scheduleFlush(packet.To, n.Now.Add(flushDelay))
	})
}

func (n *Network) computeArrival(from uint32, packet *relay.Packet, departure time.Time) time.Time {
	key := [2]uint32{min(from, packet.To), max(from, packet.To)}
	p := n.paths[key]
	if p == nil {
		p = new(path)
		n.paths[key] = p
	}
	if n.Now.Sub(p.usedAt) > coldAfter {
		p.warmAt = n.Now.Add(n.ColdDelay)
	}
	p.usedAt = n.Now
	last := &p.arrivals[convertToIndex(from < packet.To)][convertToIndex(packet.Bulk)]
	*last = getLater(*last, getLater(departure, p.warmAt).Add(latency+time.Duration(n.Random.Int64N(int64(latency)))))
	return *last
}

func convertToIndex(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

type event struct {
	at int64
	// sequence orders the events of one instant.
	sequence uint64
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}
func (h *eventHeap) Push(item any) { *h = append(*h, item.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
