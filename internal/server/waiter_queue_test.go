package server

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const floodReadCount, expensiveBuildTime = 50, 150 * time.Millisecond

const proxyAddress = "10.0.0.1"

// largeRead is a scan of limit rows that arrives from peer, with forwarded in clientaddress.ForwardedHeader.
type largeRead struct {
	peer, forwarded  string
	limit, bodyBytes int
}

// runExpensiveBuild removes the first waiter as a build that takes its whole turn.
func runExpensiveBuild(queue *waiterQueue) {
	queue.turnStart = time.Now().Add(-turnDuration)
	queue.removeFirst()
	queue.endExpiredTurn()
}

// countBuildsBefore queues floodReadCount copies of flood and then other, and returns how many would start before other.
func countBuildsBefore(t *testing.T, flood, other largeRead) (buildCount int) {
	opened, err := store.Open(t.TempDir(), store.Options{})
	requireNoError(t, err)
	defer opened.Close()
	dataSchema, err := schema.Parse([]byte(`{"version": 1, "collections": [{"name": "posts", "fields": [{"name": "id", "type": "string", "max_bytes": 64}], "primary_key": ["id"], "write": {"owner_field": "id"}}]}`))
	requireNoError(t, err)
	arguments, err := query.Arguments{}.Append(nil)
	requireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		s, root := &server{transfers: newBudget(64<<20, 0)}, &replica.Root{Snapshot: opened.Latest(), Schema: dataSchema}
		startRead := func(started largeRead) {
			time.Sleep(time.Millisecond)
			r := &request{connection: &connection{ctx: t.Context(), peer: netip.MustParseAddr(started.peer)}, body: make([]byte, started.bodyBytes)}
			r.header.Set(clientaddress.ForwardedHeader, started.forwarded)
			r.identifyClient(clientaddress.TrustedProxies{netip.MustParsePrefix(proxyAddress + "/32")})
			r.read.Template, r.read.Arguments = fmt.Appendf(nil, `{"version": 1, "collection": "posts", "limit": 1, "siblings": [{"name": "others", "collection": "posts", "limit": %d}]}`, started.limit), arguments
			if err := s.proveSmall(r, root); !errors.Is(err, errLargeRead) {
				t.Fatalf("the error of %+v is %v, expected %v", started, err, errLargeRead)
			}
			go func() { _ = s.proveLarge(r) }() // The end of the test cancels it.
			synctest.Wait()
		}
		for range floodReadCount {
			startRead(flood)
		}
		startRead(other)
		for index := range s.transfers.classes {
			for waiters := &s.transfers.classes[index].waiters; waiters.getFirst() != nil && waiters.getFirst().arrival.Before(time.Now()); buildCount++ {
				runExpensiveBuild(waiters)
			}
		}
	})
	return buildCount
}

func TestLargeReadTakesTurnsWithAFlood(t *testing.T) {
	other := largeRead{peer: "192.0.2.1", limit: 3000}
	for name, flood := range map[string]largeRead{
		"another address": {peer: "192.0.2.2", limit: other.limit},
		"another cost":    {peer: other.peer, limit: 2 * other.limit},
		"a large body":    {peer: other.peer, limit: other.limit, bodyBytes: smallBodyBytes + 1},
	} {
		if buildCount := countBuildsBefore(t, flood, other); buildCount != 1 {
			t.Errorf("a read waits for %d builds of a flood with %s, expected 1", buildCount, name)
		}
	}
}

func TestLargeReadsTakeTurnsByTheAddressThatATrustedProxyForwards(t *testing.T) {
	for peer, expected := range map[string]int{proxyAddress: 1, "10.0.0.2": floodReadCount} {
		flood, other := largeRead{peer: peer, forwarded: "192.0.2.1", limit: 3100}, largeRead{peer: peer, forwarded: "192.0.2.2", limit: 3000}
		if buildCount := countBuildsBefore(t, flood, other); buildCount != expected {
			t.Errorf("a read through %s waits for %d builds, expected %d", peer, buildCount, expected)
		}
	}
}

func TestTimeoutKeepsTheTurnOfAFlow(t *testing.T) {
	var queue waiterQueue
	var waiters []*reservation
	for _, costClass := range []int{1, 1, 1, 2, 3} {
		waiters = append(waiters, &reservation{flow: flowKey{costClass: costClass}})
		queue.add(waiters[len(waiters)-1])
	}
	queue.remove(waiters[0])
	queue.remove(waiters[3])
	for _, index := range []int{1, 4, 2} {
		if first := queue.getFirst(); first != waiters[index] {
			t.Fatalf("the first waiter is %+v, expected waiter %d", first, index)
		}
		runExpensiveBuild(&queue)
	}
	if queue.getFirst() != nil || len(queue.flows) != 0 {
		t.Errorf("the queue is %+v, expected it to be empty", queue)
	}
}

func TestTurnCoversManyCheapBuilds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 20
		b, buildTimes := newBudget(64<<20, 1), []time.Duration{expensiveBuildTime, time.Millisecond}
		var finished [2]atomic.Int64
		for costClass, buildTime := range buildTimes {
			for range waiterCount {
				go func() {
					r, err := b.reserveBuild(t.Context(), time.Now().Add(time.Minute), 1<<20, flowKey{costClass: costClass}, func() {})
					requireNoError(t, err)
					time.Sleep(buildTime)
					finished[costClass].Add(1)
					r.release()
				}()
				synctest.Wait() // Fixes the order of arrival.
			}
		}
		time.Sleep(3 * expensiveBuildTime) // One build can be running, and another can have the next turn.
		if count := finished[1].Load(); count != waiterCount {
			t.Errorf("%d cheap builds have finished, expected %d", count, waiterCount)
		}
		time.Sleep(waiterCount * expensiveBuildTime)
	})
}

func TestManyBusyFlowsShareOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 200
		var queue waiterQueue
		for index := range 2 * flowCount {
			queue.add(&reservation{flow: flowKey{costClass: index % flowCount}})
		}
		start := time.Now()
		for ; queue.getFirst().flow.costClass < flowCount-1; queue.endExpiredTurn() {
			queue.add(&reservation{flow: queue.getFirst().flow})
			queue.removeFirst()
			time.Sleep(time.Millisecond)
		}
		if time.Since(start) > time.Second {
			t.Errorf("the last flow waited %v, expected at most 1s", time.Since(start))
		}
	})
}

// The admission queue would serve the newest first, so that the answered reads are fast.
func TestKnownIssueLargeReadsOfManyAddressesAreServedOldestFirst(t *testing.T) {
	var queue waiterQueue
	start, address := time.Now().Add(-maxQueueTimeout), netip.MustParseAddr("10.0.0.0")
	for arrival := start; arrival.Before(start.Add(maxQueueTimeout)); arrival, address = arrival.Add(newestFirstDelay), address.Next() {
		queue.add(&reservation{flow: flowKey{client: netip.PrefixFrom(address, address.BitLen())}, arrival: arrival})
	}
	if first := queue.getFirst(); !first.arrival.Equal(start) {
		t.Errorf("the next read arrived %s after the oldest, expected the known issue that it is the oldest", first.arrival.Sub(start))
	}
}
