package failover

import (
	"container/list"
	"time"
)

const (
	// maxQueueLength bounds the calls that wait for an endpoint. Beyond it, the oldest one fails.
	maxQueueLength = 16_384
	// newestFirstDelay is the age of the oldest waiter above which the newest go first. Below it, the queue is
	// that of a brief stall, and its first calls would otherwise wait until all of it has drained.
	newestFirstDelay = 100 * time.Millisecond
	// backlogAge is how long writes count as having a backlog after one has had to wait.
	backlogAge = time.Second
)

// waiter is a call that waits because every endpoint that it could use is at Config.MaxInFlight.
type waiter struct {
	tried []*endpoint
	// start is when the call began in a pool that serves the oldest first, and otherwise when it was queued.
	start time.Time
	// granted receives one value: an acquired endpoint, or nil if the queue overflowed.
	granted chan *endpoint
	// element is nil once the waiter has left the queue. Pool.mutex guards it.
	element *list.Element
}

// acquire reserves an attempt at preferred, if that is not nil, or at the best endpoint for a call
// that has used tried. If there is no capacity, it returns a queued waiter instead.
func (p *Pool) acquire(preferred *endpoint, tried []*endpoint, callStart time.Time) (*endpoint, *waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := preferred
	if target == nil || !p.hasCapacity(target) {
		target = p.choose(tried)
	}
	if target != nil {
		target.inFlight.Add(1)
		return target, nil
	}
	if p.queue.Len() == maxQueueLength {
		p.dequeue(p.queue.Front()).granted <- nil
	}
	queued := &waiter{tried: tried, start: time.Now(), granted: make(chan *endpoint, 1)}
	if p.isOldestFirst() {
		p.lastQueued, queued.start = queued.start, callStart
	}
	for earlier := p.queue.Back(); earlier != nil; earlier = earlier.Prev() {
		if !earlier.Value.(*waiter).start.After(queued.start) {
			queued.element = p.queue.InsertAfter(queued, earlier)
			return nil, queued
		}
	}
	queued.element = p.queue.PushFront(queued)
	return nil, queued
}

// acquireReplacement reserves an attempt at target beyond its limit. The caller cancels another one there.
func (p *Pool) acquireReplacement(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.inFlight.Add(1)
}

// isOldestFirst holds for requests that load the whole cluster. It refuses their excess itself, so calls
// queue here only behind the backlog of an outage, which the oldest have the least time to outlast.
func (p *Pool) isOldestFirst() bool { return p.config.OverloadBackoff != 0 }

// release ends an attempt, and gives the capacity to the oldest waiters or, in an overload of reads, to the newest. Those
// still have time to use it, so the calls that succeed in an overload are fast, and so are all new calls after it.
func (p *Pool) release(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.inFlight.Add(-1)
	for p.queue.Len() > 0 {
		element := p.queue.Front()
		if !p.isOldestFirst() && time.Since(element.Value.(*waiter).start) > newestFirstDelay {
			element = p.queue.Back()
		}
		served := element.Value.(*waiter)
		next := p.choose(served.tried)
		if next == nil {
			// Repeating an endpoint is better than blocking the queue.
			if next = p.choose(nil); next == nil {
				return
			}
		}
		next.inFlight.Add(1)
		p.dequeue(element).granted <- next
	}
}

// cancelWait removes queued, or releases the endpoint that it was granted and has not received.
func (p *Pool) cancelWait(queued *waiter) {
	p.mutex.Lock()
	isQueued := queued.element != nil
	if isQueued {
		p.dequeue(queued.element)
	}
	p.mutex.Unlock()
	if !isQueued {
		if target := <-queued.granted; target != nil {
			p.release(target)
		}
	}
}

func (p *Pool) dequeue(element *list.Element) *waiter {
	queued := p.queue.Remove(element).(*waiter)
	queued.element = nil
	return queued
}

// IsSaturated reports whether a call waits for an endpoint.
func (p *Pool) IsSaturated() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.Len() > 0
}

// hasWriteBacklog reports whether a call of a pool that isOldestFirst has had to wait within backlogAge. Its
// queue is often empty even then, because the writes that arrive meanwhile share one call.
func (p *Pool) hasWriteBacklog() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isOldestFirst() && (p.queue.Len() > 0 || time.Since(p.lastQueued) < backlogAge)
}

func (p *Pool) hasCapacity(target *endpoint) bool {
	return int(target.inFlight.Load()) < p.config.MaxInFlight
}
