package server

import (
	"hash/maphash"
	"math"
	"math/bits"
	"net/netip"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
)

const (
	// Once a flow's oldest task has waited for 1/newestFirstDivisor of the minTimeout of its class, its newest go first, so
	// that the requests served during a lasting overload still have a low latency.
	newestFirstDivisor = 5
	// A refusal costs a quarter of a feed, so refusing the excess at once would use up the capacity. A
	// queued task occupies its connection instead, for as long as keeps each processor to one refusal
	// in refusalInterval, within these bounds. See journal/overload-control.md.
	refusalInterval = 2 * time.Millisecond
	minQueueTimeout = 500 * time.Millisecond
	maxQueueTimeout = 8 * time.Second
	// taskOverhead is about the time to receive a request and send its response, which no task measures.
	taskOverhead = 25 * time.Microsecond
	// continuationLead is the time by which a flow may exceed its share to finish a request. Without it, each flow has one in
	// progress, and each step of each waits for a round of all flows.
	continuationLead = 20 * time.Millisecond
	// maxRunnablePerProcessor limits the goroutines that admitted tasks can put ahead of a step of consensus or execution.
	maxRunnablePerProcessor = 4
	// A class has flowCount flows, which fill taskClass.queuedFlows.
	flowCount = 32
)

// admissionQueue orders the tasks that wait for admission. It has no lock and reads no clock.
//
// It is a fair queue of two levels: the classes share the time for which tasks are active, and the flows of a class share
// that class's. So a flood delays only its own flow, whatever its requests cost. See journal/admission.md.
//
// Invariants:
//   - The next task is from the class, and within it from the flow, with the least usedTime, less any continuationLead.
//   - A class or flow without a queued task saves no time for later: push raises its usedTime to that of the last one served.
//   - A stall that delays many tasks at once puts their class or flow behind by no more than its length on all processors.
//   - The queued tasks of one flowKey are in one flow, which was empty or the shortest when the first arrived. So a flood from
//     one client fills one flow, and other clients use the others.
//   - A flow's continuations precede its new requests, so an overload wastes no work that has been done.
type admissionQueue struct {
	processorCount      int
	classes             []*taskClass
	length, activeCount int
	// virtualTime is the highest usedTime at which a class has started a task.
	virtualTime time.Duration
}

// taskClass has the tasks of one kind of request.
type taskClass struct {
	// maxRunnableCount is the number of goroutines that wait for a processor at which the class starts no second task.
	maxRunnableCount int
	// maxActiveCount limits a class whose tasks keep a processor for long.
	maxActiveCount int
	// minTimeout is the least time for which a new request may wait.
	minTimeout time.Duration
	flows      [flowCount]taskFlow
	// Bit n of queuedFlows is set while flows[n] has a task.
	queuedFlows uint32
	// assignments has an element for each flowKey with a queued task.
	assignments map[flowKey]flowAssignment
	activeCount int
	// virtualTime is the highest rank at which a flow has started a task.
	usedTime, virtualTime time.Duration
}

// taskFlow has the tasks of one flowKey, or of several if the class has more keys than flows. A flow for each key would
// hold one request of each phone, and so serve an overload oldest first.
type taskFlow struct {
	continuations, arrivals taskList
	length                  int
	usedTime                time.Duration
	// lastArrival is the enqueueTime of the last new request, which may have left the queue.
	lastArrival time.Time
}

type flowAssignment struct{ flowIndex, taskCount int32 }

// flowKey is a hash that separates clients, and the sizes of one address's requests, since that may be a load balancer. Modulo
// flowCount, it is the flow that its tasks prefer, so that a client with one request at a time keeps its usedTime.
type flowKey uint64

var flowSeed = maphash.MakeSeed()

func getFlowKey(client netip.Addr, bodyBytes int) flowKey {
	return hashFlowKey(client, bits.Len(uint(bodyBytes>>9))/2)
}

// getLargeReadFlowKey separates the reads of one address by the power of two of their cost, which is 0 for a large body.
func getLargeReadFlowKey(client netip.Addr, cost int) flowKey {
	return hashFlowKey(client, bits.Len(uint(cost)))
}

func hashFlowKey(client netip.Addr, sizeClass int) flowKey {
	return flowKey(maphash.Comparable(flowSeed, clientaddress.GetPrefix(client).Addr().As16()) + uint64(sizeClass))
}

// assignFlow counts a queued task of key, and returns the index of its flow.
func (c *taskClass) assignFlow(key flowKey) int {
	assigned := c.assignments[key]
	if assigned.taskCount == 0 {
		assigned.flowIndex = c.findShortestFlow(int32(key % flowCount))
	}
	assigned.taskCount++
	c.assignments[key] = assigned
	return int(assigned.flowIndex)
}

// findShortestFlow returns preferredIndex unless another flow is shorter.
func (c *taskClass) findShortestFlow(preferredIndex int32) int32 {
	shortestIndex := preferredIndex
	for offset := int32(1); offset < flowCount && c.flows[shortestIndex].length > 0; offset++ {
		if index := preferredIndex ^ offset; c.flows[index].length < c.flows[shortestIndex].length {
			shortestIndex = index
		}
	}
	return shortestIndex
}

// unassignFlow reverses one call of assignFlow.
func (c *taskClass) unassignFlow(key flowKey) {
	if assigned := c.assignments[key]; assigned.taskCount > 1 {
		assigned.taskCount--
		c.assignments[key] = assigned
	} else {
		delete(c.assignments, key)
	}
}

func (q *admissionQueue) addClass() *taskClass {
	class := &taskClass{
		maxRunnableCount: maxRunnablePerProcessor * q.processorCount, maxActiveCount: math.MaxInt, minTimeout: minQueueTimeout,
		assignments: map[flowKey]flowAssignment{},
	}
	q.classes = append(q.classes, class)
	return class
}

func (q *admissionQueue) push(t *task) {
	t.flowIndex = t.class.assignFlow(t.flowKey)
	class, flow := t.class, &t.class.flows[t.flowIndex]
	class.usedTime = max(class.usedTime, q.virtualTime)
	flow.usedTime = max(flow.usedTime, class.virtualTime)
	class.queuedFlows |= 1 << t.flowIndex
	t.getList().pushBack(t)
	if flow.length++; !t.isContinuation {
		flow.lastArrival = t.enqueueTime
	}
	q.length++
}

// pop returns a task that has timed out, or else the next one, which is then active, or nil. Without hasCapacity, only
// a class without an active task may start one, so that tasks which wait for the disk never block another class.
func (q *admissionQueue) pop(now time.Time, hasCapacity bool, runnableCount int) (t *task, hasTimedOut bool) {
	arrivalTimeout := min(time.Duration(q.length/q.processorCount)*refusalInterval, maxQueueTimeout)
	var nextClass *taskClass
	var nextFlow *taskFlow
	for _, class := range q.classes {
		var leastUsed *taskFlow
		for remaining := class.queuedFlows; remaining != 0; remaining &= remaining - 1 {
			flow := &class.flows[bits.TrailingZeros32(remaining)]
			if flow.hasOverdueArrival(now, max(arrivalTimeout, class.minTimeout)) {
				return q.remove(flow.arrivals.oldest), true
			}
			if flow.continuations.getMaxAge(now) >= maxQueueTimeout {
				return q.remove(flow.continuations.oldest), true
			}
			if leastUsed == nil || flow.getRank() < leastUsed.getRank() {
				leastUsed = flow
			}
		}
		mayStart := leastUsed != nil && (hasCapacity && runnableCount < class.maxRunnableCount && class.activeCount < class.maxActiveCount || class.activeCount == 0)
		if mayStart && (nextClass == nil || class.usedTime < nextClass.usedTime) {
			nextClass, nextFlow = class, leastUsed
		}
	}
	if nextClass == nil {
		return nil, false
	}
	rank := nextFlow.getRank()
	t = q.remove(nextFlow.getNext(now, nextClass.minTimeout/newestFirstDivisor))
	q.virtualTime = max(q.virtualTime, nextClass.usedTime)
	nextClass.virtualTime = max(nextClass.virtualTime, rank)
	q.activeCount++
	nextClass.activeCount++
	nextClass.usedTime += taskOverhead
	nextFlow.usedTime += taskOverhead
	return t, false
}

// finish ends a task that has been active for duration.
func (q *admissionQueue) finish(t *task, duration time.Duration) {
	class, flow := t.class, &t.class.flows[t.flowIndex]
	q.activeCount--
	class.activeCount--
	class.usedTime = q.addUsedTime(class.usedTime, q.virtualTime, duration)
	flow.usedTime = q.addUsedTime(flow.usedTime, class.virtualTime+continuationLead, duration)
}

// tryMove continues t, which has been active for duration, in class. It reports false if t would have to wait, or the queue is long.
func (q *admissionQueue) tryMove(t *task, duration time.Duration, class *taskClass) bool {
	if q.length > batchLength || t.class != class && (class.queuedFlows != 0 || class.activeCount >= class.maxActiveCount) {
		return false
	}
	q.finish(t, duration)
	t.class = class
	q.activeCount++
	class.activeCount++
	return true
}

// addUsedTime returns usedTime after a task of duration. Tasks that wait for the disk together have used at most all
// processors for that time, so it adds nothing beyond that distance from virtualTime.
func (q *admissionQueue) addUsedTime(usedTime, virtualTime, duration time.Duration) time.Duration {
	return max(usedTime, min(usedTime+duration, virtualTime+taskOverhead+time.Duration(q.processorCount)*duration))
}

func (q *admissionQueue) remove(t *task) *task {
	t.getList().remove(t)
	t.class.unassignFlow(t.flowKey)
	flow := &t.class.flows[t.flowIndex]
	if flow.length--; flow.length == 0 {
		t.class.queuedFlows &^= 1 << t.flowIndex
	}
	q.length--
	return t
}

// getRank orders the flows of a class.
func (f *taskFlow) getRank() time.Duration {
	if f.continuations.oldest != nil {
		return f.usedTime - continuationLead
	}
	return f.usedTime
}

// hasOverdueArrival reports whether the oldest new request should be refused. Before maxQueueTimeout, that takes a request
// that has arrived a whole timeout later. Without one, the backlog is a burst or follows a pause, and it drains.
func (f *taskFlow) hasOverdueArrival(now time.Time, timeout time.Duration) bool {
	age := f.arrivals.getMaxAge(now)
	return age >= timeout && (age >= maxQueueTimeout || f.arrivals.getMaxAge(f.lastArrival) >= timeout)
}

// getNext requires a task in f.
func (f *taskFlow) getNext(now time.Time, newestFirstDelay time.Duration) *task {
	switch {
	case f.continuations.oldest != nil:
		return f.continuations.oldest
	case f.arrivals.getMaxAge(now) > newestFirstDelay:
		return f.arrivals.newest
	}
	return f.arrivals.oldest
}

func (t *task) getList() *taskList {
	if t.isContinuation {
		return &t.class.flows[t.flowIndex].continuations
	}
	return &t.class.flows[t.flowIndex].arrivals
}

// taskList links tasks through their own fields, because container/list would allocate for each request.
type taskList struct{ oldest, newest *task }

// getMaxAge returns 0 if l is empty.
func (l *taskList) getMaxAge(now time.Time) time.Duration {
	if l.oldest == nil {
		return 0
	}
	return now.Sub(l.oldest.enqueueTime)
}

func (l *taskList) pushBack(t *task) {
	if t.older = l.newest; t.older == nil {
		l.oldest = t
	} else {
		t.older.newer = t
	}
	l.newest = t
}

func (l *taskList) remove(t *task) {
	if t.older == nil {
		l.oldest = t.newer
	} else {
		t.older.newer = t.newer
	}
	if t.newer == nil {
		l.newest = t.older
	} else {
		t.newer.older = t.older
	}
	t.older, t.newer = nil, nil
}
