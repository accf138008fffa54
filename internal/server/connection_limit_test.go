package server

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
)

// openConnection describes a connection of address that has waited for its client, or is busy if wait is 0.
type openConnection struct {
	address string
	wait    time.Duration
}

func parseClient(address string) netip.Prefix {
	return clientaddress.GetPrefix(netip.MustParseAddr(address))
}

// newReachedLimit returns a limit of exactly the connections in open.
func newReachedLimit(t *testing.T, now time.Time, open []openConnection) (*connectionLimit, []*connection) {
	polled, limit := startTestPoller(t), newConnectionLimit(newConnectionSet(), len(open), func() int { return 0 })
	var connections []*connection
	for _, described := range open {
		c, _ := openTestConnection(t, polled)
		c.client, connections = parseClient(described.address), append(connections, c)
		if c.endClientWait(); described.wait > 0 {
			c.waitStart.Store(now.Add(-described.wait).UnixNano())
		}
		c.hasResponded.Store(true)
		limit.connections.add(c)
	}
	return limit, connections
}

func TestConnectionAtTheLimitReplacesOneOfTheLargestOrAnIdleClient(t *testing.T) {
	const first, second, third, noVictim = "192.0.2.1", "192.0.2.2", "192.0.2.3", -1
	for name, test := range map[string]struct {
		open          []openConnection
		newAddress    string
		expectedIndex int
	}{
		"busy load balancer":          {[]openConnection{{first, 0}, {first, refusalDelay / 2}}, first, noVictim},
		"idle behind a load balancer": {[]openConnection{{first, 0}, {first, 2 * refusalDelay}, {first, refusalDelay}}, first, 1},
		"largest client":              {[]openConnection{{second, time.Minute}, {first, 0}, {first, 1}}, third, 2},
		"one IPv6 network":            {[]openConnection{{first, 1}, {"2001:db8::1", 1}, {"2001:db8::2", 0}}, third, 1},
		"smaller client":              {[]openConnection{{first, 0}, {first, 0}, {second, stallTimeout / 2}}, first, noVictim},
		"stalled smaller client":      {[]openConnection{{first, 0}, {first, 0}, {second, stallTimeout}}, first, 2},
		"equal shares":                {[]openConnection{{first, 0}, {first, 0}, {second, 0}}, second, noVictim},
	} {
		now := time.Now()
		limit, connections := newReachedLimit(t, now, test.open)
		isAdmitted := limit.admit(now, parseClient(test.newAddress))
		index := slices.IndexFunc(connections, func(c *connection) bool { return c.ctx.Err() != nil })
		if index != test.expectedIndex || isAdmitted != (index != noVictim) {
			t.Errorf("%s: admission is %v and aborts connection %d, expected %d", name, isAdmitted, index, test.expectedIndex)
		}
		for _, c := range connections {
			limit.connections.remove(c)
		}
		if set := limit.connections; set.evicted.weight != 0 || len(set.clientCounts) != 0 {
			t.Errorf("%s: %d evicted connections and the counts %v remain, expected none", name, set.evicted.weight, set.clientCounts)
		}
	}
}

func TestKernelRefusesOnlyInAReadOverloadOrWhileEvictionsAreUnfinished(t *testing.T) {
	now, busy := time.Now().Add(time.Hour), openConnection{address: "192.0.2.1"}
	limit, _ := newReachedLimit(t, now, []openConnection{busy, busy})
	requireFull := func(queuedReadCount int, expected bool) {
		t.Helper()
		if limit.getQueuedReadCount = func() int { return queuedReadCount }; limit.isFull() != expected {
			t.Fatalf("with %d queued reads and %d excess connections, isFull is %v, expected %v", queuedReadCount, limit.excessCount, !expected, expected)
		}
	}
	requireFull(2, false)
	for range overloadAcceptCount * countProcessors() {
		limit.admit(now, parseClient(busy.address))
	}
	requireFull(2, true)
	requireFull(0, false)
	added, _ := openTestConnection(t, startTestPoller(t))
	limit.admit(now, added.client)
	limit.connections.add(added)
	requireFull(0, true)
}

func TestUnfinishedRequestIsReplacedByItsAddressOnlyAfterAStall(t *testing.T) {
	const address = "192.0.2.1"
	for name, setState := range map[string]func(*connection){
		"before the first request": func(c *connection) { c.hasResponded.Store(false) },
		"in a request":             func(c *connection) { c.idleDeadline.Store(0) },
	} {
		for wait, expected := range map[time.Duration]bool{stallTimeout - 1: false, stallTimeout: true} {
			now := time.Now()
			limit, connections := newReachedLimit(t, now, []openConnection{{address, wait}})
			if setState(connections[0]); limit.admit(now, parseClient(address)) != expected {
				t.Errorf("%s: admission after a wait of %s is %v, expected %v", name, wait, !expected, expected)
			}
		}
	}
}

func TestHTTP2StreamsTakeNoSocket(t *testing.T) {
	const address = "192.0.2.1"
	now := time.Now()
	limit, connections := newReachedLimit(t, now, []openConnection{{address, 0}})
	limit.maxCount = 100
	stream := &connection{http2Stream: &http2Stream{}, client: parseClient(address)}
	stream.waitStart.Store(now.Add(-time.Minute).UnixNano())
	limit.connections.add(stream)
	if !limit.admitStream(now, stream.client) || limit.admit(now, stream.client) || stream.isEvicted || connections[0].isEvicted {
		t.Error("at the limit of sockets, expected that a stream is admitted, and that no connection replaces a stream")
	}
}

func TestOverdueRequestIsReplacedBeforeAConnectionOfTheLargestClient(t *testing.T) {
	const largest, flooding = "192.0.2.1", "192.0.2.2"
	for queueTime, expectedIndex := range map[time.Duration]int{minQueueTimeout - 1: 0, minQueueTimeout: 3} {
		now := time.Now()
		limit, connections := newReachedLimit(t, now, []openConnection{{largest, time.Minute}, {largest, 0}, {largest, 0}, {flooding, 0}})
		loop := &eventLoop{runningCount: 1} // No worker starts.
		loop.enqueue(&task{class: loop.queue.addClass(), connection: connections[3], enqueueTime: now.Add(-queueTime)})
		limit.admit(now, parseClient("192.0.2.3"))
		if index := slices.IndexFunc(connections, func(c *connection) bool { return c.isEvicted }); index != expectedIndex {
			t.Errorf("beside a request that has been queued for %s, connection %d is evicted, expected %d", queueTime, index, expectedIndex)
		}
	}
}

// The kernel refuses a connection before anything is known about it, so the flood takes the few that are accepted.
func TestKnownIssueFloodAtTheConnectionLimitRefusesOtherClients(t *testing.T) {
	now, flooding := time.Now().Add(time.Hour), openConnection{address: "192.0.2.1"}
	limit, connections := newReachedLimit(t, now, []openConnection{flooding, flooding})
	limit.getQueuedReadCount = func() int { return len(connections) }
	for !limit.isFull() && limit.excessCount < 1_000_000 {
		limit.admit(now, parseClient(flooding.address))
	}
	if !limit.isFull() || !limit.admit(now, parseClient("192.0.2.2")) {
		t.Error("expected that the listener refuses a client that would be admitted; the known issue may be gone")
	}
}
