package server

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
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

// largeReadScenario has a server without a worker or a replica, in simulated time. The test takes the tasks from its queue.
type largeReadScenario struct {
	t      *testing.T
	server *server
	root   *replica.Root
}

func runLargeReadScenario(t *testing.T, script func(*largeReadScenario)) {
	opened, err := store.Open(t.TempDir(), store.Options{})
	requireNoError(t, err)
	defer opened.Close()
	dataSchema, err := schema.Parse([]byte(`{"version": 1, "collections": [{"name": "posts", "fields": [{"name": "id", "type": "string", "max_bytes": 64}], "primary_key": ["id"], "write": {"owner_field": "id"}}]}`))
	requireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		s := &server{transfers: newBudget(64 << 20), loop: &eventLoop{runningCount: 1, queue: admissionQueue{processorCount: 1}}}
		s.addLargeReadClasses()
		scenario := &largeReadScenario{t: t, server: s, root: &replica.Root{Snapshot: opened.Latest(), Schema: dataSchema}}
		script(scenario)
		for time.Sleep(maxQueueTimeout); s.loop.getQueueLength() > 0; time.Sleep(maxQueueTimeout) {
			for expired := scenario.popTask(); expired != nil; expired = scenario.popTask() {
				expired.outcome <- errQueueTimeout
			}
		}
	})
}

func (s *largeReadScenario) newRequest(ctx context.Context, peer string) *request {
	r := &request{connection: &connection{ctx: ctx, peer: netip.MustParseAddr(peer)}}
	r.task = task{loop: s.server.loop, class: s.server.largeReadClass, connection: r.connection, isContinuation: true}
	return r
}

// startRead returns once the read is queued.
func (s *largeReadScenario) startRead(started largeRead) *request {
	time.Sleep(time.Millisecond)
	arguments, err := query.Arguments{}.Append(nil)
	requireNoError(s.t, err)
	r := s.newRequest(s.t.Context(), started.peer)
	r.body = make([]byte, started.bodyBytes)
	r.header.Set(clientaddress.ForwardedHeader, started.forwarded)
	r.identifyClient(clientaddress.TrustedProxies{netip.MustParsePrefix(proxyAddress + "/32")})
	r.read.Template, r.read.Arguments = fmt.Appendf(nil, `{"version": 1, "collection": "posts", "limit": 1, "siblings": [{"name": "others", "collection": "posts", "limit": %d}]}`, started.limit), arguments
	if err := s.server.proveSmall(r, s.root); !errors.Is(err, errLargeRead) {
		s.t.Fatalf("the error of %+v is %v, expected %v", started, err, errLargeRead)
	}
	go func() { _ = s.server.proveLarge(r) }() // The scenario refuses it.
	synctest.Wait()
	return r
}

// popTask returns the next task, which is active unless it has timed out, or nil.
func (s *largeReadScenario) popTask() *task {
	synctest.Wait()
	s.server.loop.mutex.Lock()
	defer s.server.loop.mutex.Unlock()
	next, _ := s.server.loop.queue.pop(time.Now(), true, 0)
	return next
}

// runBuild charges the next read its time in buildTimes, or else expensiveBuildTime, and ends it.
func (s *largeReadScenario) runBuild(buildTimes map[*task]time.Duration) *task {
	next := s.popTask()
	buildTime, isListed := buildTimes[next]
	if !isListed {
		buildTime = expensiveBuildTime
	}
	s.server.loop.finishTask(next, buildTime)
	next.outcome <- errQueueTimeout
	return next
}

// countBuildsBefore queues floodReadCount copies of flood and then other, and returns how many start before other.
func countBuildsBefore(t *testing.T, flood, other largeRead) (buildCount int) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		for range floodReadCount {
			s.startRead(flood)
		}
		for r := s.startRead(other); s.runBuild(nil) != &r.task; {
			buildCount++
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
		if buildCount := countBuildsBefore(t, flood, other); buildCount > 1 {
			t.Errorf("a read waits for %d builds of a flood with %s, expected at most 1", buildCount, name)
		}
	}
}

func TestLargeReadsTakeTurnsByTheAddressThatATrustedProxyForwards(t *testing.T) {
	for peer, expected := range map[string][]int{proxyAddress: {0, 1}, "10.0.0.2": {floodReadCount}} {
		flood := largeRead{peer: peer, forwarded: "192.0.2.1", limit: 3100}
		other := largeRead{peer: peer, forwarded: "192.0.2.2", limit: 3000}
		if buildCount := countBuildsBefore(t, flood, other); !slices.Contains(expected, buildCount) {
			t.Errorf("a read through %s waits for %d builds, expected one of %v", peer, buildCount, expected)
		}
	}
}

func TestTurnCoversManyCheapBuilds(t *testing.T) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		const readCount = 20
		cheapTimes := map[*task]time.Duration{}
		for range readCount {
			s.startRead(largeRead{peer: "192.0.2.1", limit: 6000})
			cheapTimes[&s.startRead(largeRead{peer: "192.0.2.1", limit: 3000}).task] = time.Millisecond
		}
		for range readCount + 1 {
			delete(cheapTimes, s.runBuild(cheapTimes))
		}
		if len(cheapTimes) != 0 {
			t.Errorf("%d cheap builds wait for a second expensive one, expected none", len(cheapTimes))
		}
	})
}

func TestOverloadOfLargeReadsFromManyAddressesIsServedNewestFirst(t *testing.T) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		const readCount = 4000
		for address, index := netip.MustParseAddr("10.1.0.0"), 0; index < readCount; address, index = address.Next(), index+1 {
			s.startRead(largeRead{peer: address.String(), limit: 3000})
		}
		for range flowCount {
			next := s.runBuild(nil)
			if age := time.Since(next.enqueueTime); age > time.Second || next.connection.queueStart.Load() == 0 {
				t.Errorf("the next read has age %s and queueStart %d, expected at most 1s and the time of its arrival", age, next.connection.queueStart.Load())
			}
		}
	})
}

// startReservation returns once r waits for the memory of step, or has it. granted then receives r.
func (s *largeReadScenario) startReservation(r *request, step buildStep, granted chan<- *request) {
	time.Sleep(step.waitClass.minTimeout / newestFirstDivisor / 2)
	go func() {
		if s.server.reserveBuild(r, step, time.Now().Add(maxQueueTimeout)) == nil {
			granted <- r
		}
		r.task.Release()
	}()
	for next := s.popTask(); next != nil; next = s.popTask() {
		next.outcome <- nil
	}
}

func TestLargeReadsWaitForMemoryInTheOrderOfTheAdmissionAndBySize(t *testing.T) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		steps, granted := s.server.buildSteps, make(chan *request, 10)
		holder, err := s.server.transfers.reserve(s.t.Context(), time.Time{}, 60<<20, writeUsage, nil)
		requireNoError(s.t, err)
		var waiters []*request
		for range 5 {
			waiters = append(waiters, s.newRequest(s.t.Context(), "192.0.2.1"))
			s.startReservation(waiters[len(waiters)-1], steps[len(steps)-1], granted)
		}
		if waiters[1].connection.queueStart.Load() == 0 {
			s.t.Error("a read that waits for memory has no queueStart, expected that its connection can be replaced")
		}
		smaller := s.newRequest(s.t.Context(), "192.0.2.1")
		if s.startReservation(smaller, steps[0], granted); len(granted) != 1 || <-granted != smaller {
			s.t.Fatal("expected that only the smaller read of the flow has memory")
		}
		for _, index := range []int{0, 4, 3} {
			holder.release()
			for next := s.popTask(); next != nil; next = s.popTask() {
				next.outcome <- nil
			}
			if len(granted) != 1 || <-granted != waiters[index] {
				s.t.Fatalf("expected that only read %d has received memory", index)
			}
			holder = waiters[index].response.reservation
		}
	})
}

func TestFloodOfSmallerBuildsLeavesALargerOneItsTurn(t *testing.T) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		const maxSmallerCount = 4
		smallerStep, largerStep, granted := s.server.buildSteps[1], s.server.buildSteps[2], make(chan *request, floodReadCount)
		var holders []*reservation
		startSmaller := func() { s.startReservation(s.newRequest(s.t.Context(), "192.0.2.1"), smallerStep, granted) }
		for range s.server.transfers.capacity / int64(smallerStep.limitBytes) {
			startSmaller()
			holders = append(holders, (<-granted).response.reservation)
		}
		for range maxSmallerCount + 1 {
			startSmaller()
		}
		larger := s.newRequest(s.t.Context(), "192.0.2.1")
		s.startReservation(larger, largerStep, granted)
		for smallerCount := 0; larger.response.reservation == nil; holders = holders[1:] {
			holders[0].release()
			for next := s.popTask(); next != nil; next = s.popTask() {
				next.outcome <- nil
			}
			for len(granted) > 0 {
				if r := <-granted; r != larger {
					holders = append(holders, r.response.reservation)
					smallerCount++
				}
			}
			if smallerCount > maxSmallerCount {
				s.t.Fatalf("%d smaller builds precede the larger one, expected at most %d", smallerCount, maxSmallerCount)
			}
		}
	})
}

func TestEachOfManyBusyClientsGetsABuildWithinASecond(t *testing.T) {
	runLargeReadScenario(t, func(s *largeReadScenario) {
		const clientCount, buildTime = 200, time.Millisecond
		queue, unserved, start := &s.server.loop.queue, map[flowKey]bool{}, time.Now()
		for _, address := range slices.Repeat(listAddresses(clientCount), 2) {
			queued := &task{class: s.server.largeReadClass, flowKey: getLargeReadFlowKey(address, 3000), enqueueTime: start, outcome: make(chan error, 1)}
			unserved[queued.flowKey] = true
			queue.push(queued)
		}
		for len(unserved) > 0 {
			if time.Since(start) > time.Second {
				s.t.Fatalf("%d of %d clients had no build within 1s, expected none", len(unserved), clientCount)
			}
			next := s.popTask()
			delete(unserved, next.flowKey)
			time.Sleep(buildTime)
			queue.finish(next, buildTime)
			next.enqueueTime = time.Now()
			queue.push(next)
		}
	})
}
