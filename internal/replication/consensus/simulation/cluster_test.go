package simulation

import (
	"bytes"
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	logDirectory = "/data/raft"
	// messageBudgetBytes, times the number of replicas, bounds the messages of one replica in one second.
	messageBudgetBytes = 64 << 10
	// originMicroseconds is the true wall clock at simulated time 0.
	originMicroseconds = 1_800_000_000_000_000
)

// options describes a simulated cluster.
type options struct {
	seed uint64
	// The first voterCount replicas vote and the next nonVoterCount do not.
	// The last spareCount are not members at first.
	voterCount, nonVoterCount, spareCount int
	// unusedIndexes lists the indexes that removed members have left. The counts skip them, and their machines never run.
	unusedIndexes []uint32
	// latency is the least one-way delay. Each packet adds up to a quarter.
	latency time.Duration
	// bandwidth, if not 0, limits each machine's bulk packets, in bytes per second.
	bandwidth int
	keys      *keyring
	bug       seededBug
	// trace, if not nil, receives the faults and the replicas' logs.
	trace io.Writer
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1] = event{}
	*q = (*q)[:len(*q)-1]
	return last
}

// network holds the current network faults.
type network struct {
	// isBlocked, if not nil, selects the links that lose every packet.
	isBlocked func(from, to uint32) bool
	// getDelay, if not nil, gives the extra delay of a link.
	getDelay func(from, to uint32) time.Duration
	// loss and duplication are probabilities per packet.
	loss, duplication float64
	// reordering is the greatest extra delay of a packet, which others overtake.
	reordering time.Duration
	// lastArrival keeps each connection in order.
	lastArrival map[connection]time.Duration
}

type connection struct {
	from, to uint32
	bulk     bool
}

// cluster is the simulated world.
type cluster struct {
	options
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount uint64
	network    network
	machines   []*machine
	// peers lists the indexes that are in use.
	peers   []uint32
	history history
	// pendingChange is the membership change that the state has authorized.
	pendingChange consensus.Change
	nonVoters     []uint32
	// isOverloaded makes every payload as large as the leader allows.
	isOverloaded bool
	// payloadBytes, if not 0, is the size of every payload that the leader allows.
	payloadBytes int
	payloadCount uint64
	// takeWrites, if not nil, returns the size of each payload that the leader allows.
	takeWrites func(targetBytes int) int
	// violation is the first failed check.
	violation error
}

// machine is what outlives a replica's process.
type machine struct {
	index       uint32
	disk        disk
	diskLatency time.Duration
	isDiskFull  bool
	hasLostData bool
	clockOffset time.Duration
	// epochEndHeight stands for members.json, which is not on the data disk.
	epochEndHeight uint64
	// lostVoters is the flag --lost-voters of its next process.
	lostVoters []uint32
	// stampOffset is added to the timestamps of its blocks, and not to the clock in its messages.
	stampOffset time.Duration
	// process is nil while the replica is down.
	process *process
	// busyUntil is when its queued bulk packets will have been sent.
	busyUntil time.Duration
	// downlinkBandwidth, if not 0, limits the bulk packets that it receives, in bytes per second.
	downlinkBandwidth int
	downlinkBusyUntil time.Duration
	// packetCount counts the packets that it has sent and received, and sentBytes the bytes of the former.
	packetCount, sentBytes int
	// bodyBytes is the part of sentBytes that is blocks.
	bodyBytes int
	// receivedBulkCount is the part of packetCount that a leader has for forwarded writes.
	receivedBulkCount int
	// meter, if not nil, measures the work of its process.
	meter *costMeter
	// budgetBytes counts its messages in the simulated second budgetSecond.
	budgetSecond time.Duration
	budgetBytes  int
}

func newCluster(config options) *cluster {
	c := &cluster{options: config, random: rand.New(rand.NewPCG(config.seed, 1))}
	c.network.lastArrival = map[connection]time.Duration{}
	genesis := consensus.Genesis{Timestamp: originMicroseconds}
	for index := range uint32(config.voterCount + config.nonVoterCount + config.spareCount + len(config.unusedIndexes)) {
		c.machines = append(c.machines, &machine{index: index, disk: disk{files: vfs.NewMem()}, diskLatency: time.Millisecond})
		if !slices.Contains(config.unusedIndexes, index) {
			c.peers = append(c.peers, index)
		}
	}
	c.nonVoters = slices.Clone(c.peers[config.voterCount:])
	genesis.Voters, genesis.NonVoters = c.peers[:config.voterCount], c.peers[config.voterCount:][:config.nonVoterCount]
	position, err := consensus.NewGenesisPosition(genesis)
	c.check(err)
	initial := applicationState{position: position, signers: config.keys.getSignerSet(1, genesis.Voters)}
	initial.header = certificate.Header{Epoch: 1, Timestamp: originMicroseconds, NextSignerSetHash: initial.signers.Hash()}
	c.history = newHistory(initial)
	for _, index := range c.peers[:config.voterCount+config.nonVoterCount] {
		m := c.machines[index]
		m.disk.checkpoint = initial
		log, err := raftlog.Open(m.disk.files, logDirectory)
		c.check(err)
		c.check(consensus.BootstrapLog(log, position))
		c.check(log.Close())
	}
	for _, index := range c.peers {
		c.schedule(c.drawDuration(0, 100*time.Millisecond), func() { c.startProcess(c.machines[index]) })
	}
	return c
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{time: c.now + delay, sequence: c.eventCount, run: run})
}

// runUntil runs events until isDone, which it polls every few milliseconds, and
// reports whether that happened within timeout and without a violation.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	for end := c.now + timeout; c.now < end && c.violation == nil; {
		next := min(c.now+5*time.Millisecond, end)
		for len(c.events) > 0 && c.events[0].time <= next && c.violation == nil {
			due := heap.Pop(&c.events).(event)
			c.now = due.time
			due.run()
		}
		if c.now = next; c.violation == nil && isDone() {
			return true
		}
	}
	return false
}

func (c *cluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

func (c *cluster) getTrueWall() int64 {
	return originMicroseconds + c.now.Microseconds()
}

// check records err as the violation, unless there is one.
func (c *cluster) check(err error) {
	if err != nil && c.violation == nil {
		c.violation = fmt.Errorf("at %v: %w", c.now, err)
	}
}

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%v %s\n", c.now, fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) newLogger(replica uint32) *slog.Logger {
	if c.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, c.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c.trace, &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("replica", replica)
}

func (c *cluster) isBlocked(from, to uint32) bool {
	return c.network.isBlocked != nil && c.network.isBlocked(from, to)
}

// sendPacket delivers packet to whichever process runs when it arrives. A dead
// process sends no reset, so every failure is found by a timeout.
func (c *cluster) sendPacket(sender *machine, packet relay.Packet) {
	data := packet.Segments[0]
	if len(packet.Segments) > 1 {
		data = bytes.Join(packet.Segments, nil)
	}
	sender.packetCount++
	sender.sentBytes += len(data)
	sender.bodyBytes += len(data) - len(packet.Segments[0])
	c.machines[packet.To].packetCount++
	if packet.Bulk {
		c.machines[packet.To].receivedBulkCount++
	}
	c.chargeBudget(sender, packet)
	departure := c.now
	if packet.Bulk && c.bandwidth > 0 {
		departure = max(departure, sender.busyUntil) + time.Duration(len(data))*time.Second/time.Duration(c.bandwidth)
		sender.busyUntil = departure
	}
	if c.isBlocked(sender.index, packet.To) || c.random.Float64() < c.network.loss {
		return
	}
	if c.network.getDelay != nil {
		departure += c.network.getDelay(sender.index, packet.To)
	}
	if receiver := c.machines[packet.To]; packet.Bulk && receiver.downlinkBandwidth > 0 {
		departure = max(departure, receiver.downlinkBusyUntil) + time.Duration(len(data))*time.Second/time.Duration(receiver.downlinkBandwidth)
		receiver.downlinkBusyUntil = departure
	}
	link := connection{from: sender.index, to: packet.To, bulk: packet.Bulk}
	arrival := max(c.network.lastArrival[link], departure+c.drawDuration(c.latency, c.latency*5/4))
	c.network.lastArrival[link] = arrival
	deliver := func() {
		if p := c.machines[link.to].process; p != nil {
			p.handleInput(inputRouter, func() { c.check(p.router.Receive(p.getMonotonicTime(), link.from, link.bulk, data)) })
		}
	}
	c.schedule(arrival-c.now+c.drawDuration(0, c.network.reordering), deliver)
	if c.random.Float64() < c.network.duplication {
		c.schedule(arrival-c.now+c.drawDuration(0, 3*time.Second), deliver)
	}
}

// chargeBudget fails the schedule of a replica that sends messages without bound, before they exhaust the
// simulation's memory. The first segment of a packet has everything except the bodies of blocks.
func (c *cluster) chargeBudget(sender *machine, packet relay.Packet) {
	if second := c.now / time.Second; second != sender.budgetSecond {
		sender.budgetSecond, sender.budgetBytes = second, 0
	}
	limit := messageBudgetBytes * max(len(c.machines), 8)
	if sender.budgetBytes += len(packet.Segments[0]); sender.budgetBytes > limit {
		c.check(fmt.Errorf("%w: replica %d sent %d bytes in one second, expected at most %d", errMessageStorm, sender.index, sender.budgetBytes, limit))
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (c *cluster) findLeader() *machine {
	var leader *machine
	for _, m := range c.machines {
		if m.process != nil && m.process.isLeader() && (leader == nil || m.process.status.Term > leader.process.status.Term) {
			leader = m
		}
	}
	return leader
}
