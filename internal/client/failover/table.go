package failover

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

// Class groups the requests that have similar latencies and fail for the same reasons.
type Class uint8

// The classes of request.
const (
	// Read is answered at once, from a replica's own state.
	Read Class = iota
	// Write takes a block, and loads the whole cluster whichever endpoint receives it.
	Write
	// Background covers nonces, epochs, discovery and waits for a change. None of them may queue behind other calls.
	Background
	classCount
)

// instant is a reading of Pool.readClock. The zero value is long ago.
type instant = time.Duration

// table is the state that all calls of a client share. With call, it is the state machine of docs/spec/transport.md,
// which has no clock, goroutine or I/O of its own. Pool.mutex guards both.
type table struct {
	config *Config
	// endpoints is in random order. memberCount and soleMember are those of api.EndpointList.
	endpoints   []*endpoint
	memberCount int
	soleMember  string
	// cursor is the active position at which the next first attempt starts to look.
	cursor    int
	budget    int
	lastRoute uint32
	lanes     [classCount]lane
	overload  writeOverload
	// clockSource, unless nil, has answered the last nonce.
	clockSource *endpoint
}

// writeOverload is the latest series of writes that were refused as overloaded. It belongs to the cluster, because the leader
// sheds writes whichever replica receives them.
type writeOverload struct {
	// start and lastRefusalTime are those of the first and the last refusal. The overload is over at end.
	start, lastRefusalTime, end instant
	lastRefusal                 *Failure
}

func (o *writeOverload) recordRefusal(refusal *Failure, now instant) {
	if now >= o.end {
		o.start = now
	}
	o.lastRefusalTime, o.end, o.lastRefusal = now, now+overloadTimeout, refusal
}

// recordSuccess ends the overload once each refused write has had the time for a retry.
func (o *writeOverload) recordSuccess(now instant) {
	if now-o.lastRefusalTime >= maxBackoff {
		o.end = now
	}
}

func (o *writeOverload) isLasting(now instant) bool {
	return now < o.end && o.lastRefusalTime-o.start >= lastingOverloadTime
}

// lane is the shared state of one class.
type lane struct {
	// latency is the moving average of the accepted attempts, or 0. newestAcceptedStart is their latest start.
	latency             time.Duration
	newestAcceptedStart instant
	nextProbeTime       instant
	// queue holds each *call that waits for a slot, oldest first. grantCount counts those that got one.
	queue      list.List
	grantCount int
}

// endpoint is one row of the table.
type endpoint struct {
	*address
	// route stands for one replica behind the endpoint. A load balancer may hash it.
	route uint32
	// responseTime is that of the last response with status 200, verified or not. call.demoteRefusers makes it negative.
	responseTime, busyUntil instant
	// suspicionTime is when it last got a nonce or was suspected of delaying one, or 0 if it has answered one since.
	suspicionTime instant
	// isUnreachable means that its last penalty was as Unreachable, and that it has not responded since.
	isUnreachable bool
	health        [classCount]health
}

// health is separate for each class, because a replica that is cut off or sheds writes still serves reads.
type health struct {
	slotCount, failureCount int
	// failureTime is that of the last failure, or 0 after a success.
	failureTime, avoidUntil instant
}

func (t *table) newRoute() uint32 {
	t.lastRoute++
	return t.lastRoute
}

// leaveRoute changes the endpoint's route unless an earlier failure has.
func (t *table) leaveRoute(failed *attempt) {
	if failed.target.route == failed.route {
		failed.target.route = t.newRoute()
	}
}

// isHealthy lets one attempt at a time test an endpoint whose penalty has ended. A penalty for reads applies to all classes.
func (e *endpoint) isHealthy(class Class, now instant) bool {
	h := &e.health[class]
	return e.health[Read].avoidUntil <= now && (h.failureCount == 0 || h.avoidUntil <= now && h.slotCount == 0)
}

// penalize counts the failures during one penalty as one, so that a burst does not escalate it.
func (t *table) penalize(failed *attempt, kind Kind, now instant) {
	t.leaveRoute(failed)
	failed.target.isUnreachable = kind == Unreachable
	h, penalty := &failed.target.health[failed.class], minPenalty
	if kind.isDishonest() {
		penalty = invalidPenalty
	}
	if h.avoidUntil <= now {
		h.failureCount++
	}
	h.failureTime = now
	h.avoidUntil = max(h.avoidUntil, now+penalty<<min(h.failureCount-1, maxPenaltyDoublings))
}

// recordSuccess does not shorten a penalty, so a replica that lies now and then stays avoided.
func (t *table) recordSuccess(accepted *attempt, now instant) {
	h, l := &accepted.target.health[accepted.class], &t.lanes[accepted.class]
	if h.failureTime = 0; h.avoidUntil <= now {
		h.failureCount = 0
	}
	l.newestAcceptedStart = max(l.newestAcceptedStart, accepted.start)
}

// recordClockSource clears the expired suspicions, and that of the source unless it has arisen during the exchange.
func (t *table) recordClockSource(accepted *attempt) {
	t.clockSource = accepted.target
	for _, other := range t.endpoints {
		if other.suspicionTime <= accepted.start-suspicionLifetime || other == accepted.target && other.suspicionTime <= accepted.start {
			other.suspicionTime = 0
		}
	}
}

// suspectClockSource sends the next nonce elsewhere. A late exchange makes the roots of all other endpoints look stale.
func (t *table) suspectClockSource(now instant) {
	if t.clockSource != nil {
		t.clockSource.suspicionTime = now
	}
}

func (l *lane) recordLatency(latency time.Duration) {
	l.latency = cmp.Or(l.latency, latency)
	l.latency += (latency - l.latency) / latencyWeight
}

func (t *table) getHedgeDelay(class Class) time.Duration {
	delay := cmp.Or(min(hedgeLatencyFactor*t.lanes[class].latency, silenceTimeout), initialHedgeDelay)
	if class == Read {
		return max(delay, minReadHedgeDelay)
	}
	return max(delay, minBlockHedgeDelay)
}

// getMajorityCount returns how many endpoints a call has to try until one of them is not faulty, up to maxRefuserCount.
func (t *table) getMajorityCount() int { return min(len(t.endpoints)/2+1, maxRefuserCount) }

func (t *table) spendBudget() bool {
	if t.budget < attemptCost {
		return false
	}
	t.budget -= attemptCost
	return true
}

func (t *table) findByName(name string) *endpoint {
	if index := slices.IndexFunc(t.endpoints, func(e *endpoint) bool { return e.name == name }); index >= 0 {
		return t.endpoints[index]
	}
	return nil
}

func (t *table) hasFreeSlot(target *endpoint, class Class) bool {
	switch slotCount := target.health[class].slotCount; class {
	case Read:
		return slotCount < t.config.MaxInFlight
	case Write:
		return slotCount < WriteSlotFactor*t.config.MaxInFlight
	default:
		return true
	}
}

// chooseActive returns the less loaded of the next two active endpoints that have a free slot. Without one it
// returns a full one, and nil if no endpoint is healthy.
func (t *table) chooseActive(class Class, now instant) *endpoint {
	activeCount := min(max(t.config.ActiveCount, 1), len(t.endpoints))
	var first, full *endpoint
	for offset := range activeCount {
		switch target := t.findActive((t.cursor+offset)%activeCount, activeCount, class, now); {
		case target == nil:
		case !t.hasFreeSlot(target, class):
			full = target
		case first == nil:
			first = target
		case target.isLessLoaded(first, class, now):
			return target
		default:
			return first
		}
	}
	return cmp.Or(first, full)
}

// findActive returns the endpoint at position or, while that is unhealthy, its first healthy standby, or nil.
func (t *table) findActive(position, activeCount int, class Class, now instant) *endpoint {
	for index := position; index < len(t.endpoints); index += activeCount {
		if t.endpoints[index].isHealthy(class, now) {
			return t.endpoints[index]
		}
	}
	return nil
}

func (e *endpoint) isLessLoaded(other *endpoint, class Class, now instant) bool {
	if isBusy := e.busyUntil > now; isBusy != (other.busyUntil > now) {
		return !isBusy
	}
	return e.health[class].slotCount < other.health[class].slotCount
}

// enqueue fails the oldest call of a full queue.
func (t *table) enqueue(waiting *call) {
	queue := &t.lanes[waiting.class].queue
	if queue.Len() == maxQueueLength {
		oldest := queue.Front().Value.(*call)
		oldest.leaveQueue()
		oldest.isEvicted = true
		oldest.wake()
	}
	waiting.queueElement = queue.PushBack(waiting)
}

// releaseSlot gives the free slots of a class to its queue.
func (t *table) releaseSlot(target *endpoint, class Class, now instant) {
	target.health[class].slotCount--
	for l := &t.lanes[class]; l.queue.Len() > 0; l.grantCount++ {
		served := l.selectQueued(now)
		next := served.chooseTarget(now)
		if !t.hasFreeSlot(next, class) {
			// Repeating an endpoint is better than blocking the queue.
			if next = t.chooseActive(class, now); next == nil || !t.hasFreeSlot(next, class) {
				return
			}
		}
		served.leaveQueue()
		served.reserve(next, next.route)
		served.wake()
	}
}

// selectQueued returns the oldest call or, in an overload of reads, the newest, which still has time to use its slot.
// The leader refuses an excess of writes, so those queue only behind the backlog of an outage.
func (l *lane) selectQueued(now instant) *call {
	oldest := l.queue.Front().Value.(*call)
	isOverloaded := oldest.class == Read && now-oldest.start > (oldest.deadline-oldest.start)/queueDivisor
	if isOverloaded && l.grantCount%queueDivisor != 0 {
		return l.queue.Back().Value.(*call)
	}
	return oldest
}
