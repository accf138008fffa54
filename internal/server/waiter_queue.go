package server

import (
	"net/netip"
	"slices"
	"sort"
	"time"
)

// turnDuration is how long a flow can start builds, so that a turn has many cheap ones or one expensive one for each processor.
// Many flows share roundDuration instead.
const turnDuration, roundDuration = 100 * time.Millisecond, time.Second

// flowKey identifies the requests that wait behind each other.
type flowKey struct {
	client netip.Prefix
	// costClass is the bit length of read.cost. It separates the kinds of reads behind one load balancer, and has
	// too few values to give one client many turns.
	costClass int
}

// waiterQueue orders reservations round-robin among their flows, and by arrival within each. The zero value is empty.
type waiterQueue struct {
	// rotation has the keys of flows, none of which is empty, in the order of their turns.
	rotation []flowKey
	flows    map[flowKey][]*reservation
	// turnStart is when the first flow started the first build of its turn, or zero before that.
	turnStart time.Time
}

func (q *waiterQueue) add(r *reservation) {
	if q.flows == nil {
		q.flows = map[flowKey][]*reservation{}
	}
	waiters := q.flows[r.flow]
	if len(waiters) == 0 {
		q.rotation = append(q.rotation, r.flow)
	}
	index := sort.Search(len(waiters), func(index int) bool { return waiters[index].arrival.After(r.arrival) })
	q.flows[r.flow] = slices.Insert(waiters, index, r)
}

// getFirst returns nil if q is empty.
func (q *waiterQueue) getFirst() *reservation {
	if len(q.rotation) == 0 {
		return nil
	}
	return q.flows[q.rotation[0]][0]
}

// endExpiredTurn moves the first flow to the end if its turnDuration has passed.
func (q *waiterQueue) endExpiredTurn() {
	if !q.turnStart.IsZero() && time.Since(q.turnStart) >= min(turnDuration, roundDuration/time.Duration(len(q.rotation))) {
		q.rotation, q.turnStart = append(q.rotation[1:], q.rotation[0]), time.Time{}
	}
}

// removeFirst also starts the turn of that reservation's flow.
func (q *waiterQueue) removeFirst() {
	if q.turnStart.IsZero() {
		q.turnStart = time.Now()
	}
	q.remove(q.getFirst())
}

// remove keeps the position of r's flow, which would otherwise get no turn while its oldest requests time out.
func (q *waiterQueue) remove(r *reservation) {
	q.flows[r.flow] = slices.DeleteFunc(q.flows[r.flow], func(waiter *reservation) bool { return waiter == r })
	if len(q.flows[r.flow]) == 0 {
		if delete(q.flows, r.flow); slices.Index(q.rotation, r.flow) == 0 {
			q.turnStart = time.Time{}
		}
		q.rotation = slices.DeleteFunc(q.rotation, func(flow flowKey) bool { return flow == r.flow })
	}
}
