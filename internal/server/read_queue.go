package server

import "time"

const (
	// newestFirstDelay is the age of the oldest queued read above which the newest go first, so
	// that the reads served during a lasting overload still have a low latency.
	newestFirstDelay = 100 * time.Millisecond
	// A refusal costs a quarter of a feed, so refusing the excess at once would use up the capacity. A
	// queued read occupies its connection instead, for as long as keeps each processor to one refusal
	// in refusalInterval, within these bounds. See journal/overload-control.md.
	refusalInterval = 2 * time.Millisecond
	minQueueTimeout = 500 * time.Millisecond
	maxQueueTimeout = 8 * time.Second
)

// readQueue orders the reads that wait for a worker. It has no lock and reads no clock.
type readQueue struct {
	processorCount int
	// reads[head:] holds the reads, oldest first, at most one for each connection.
	reads []*request
	head  int
}

func (q *readQueue) getLength() int { return len(q.reads) - q.head }

func (q *readQueue) push(r *request) {
	if q.head > len(q.reads)/2 {
		length := copy(q.reads, q.reads[q.head:])
		clear(q.reads[length:])
		q.reads, q.head = q.reads[:length], 0
	}
	q.reads = append(q.reads, r)
}

// pop returns a read that has timed out, or else the next to execute if mayExecute is set, or nil.
func (q *readQueue) pop(now time.Time, mayExecute bool) (r *request, hasTimedOut bool) {
	if q.getLength() == 0 {
		return nil, false
	}
	age := now.Sub(q.reads[q.head].enqueueTime)
	hasTimedOut = age >= min(max(time.Duration(q.getLength()/q.processorCount)*refusalInterval, minQueueTimeout), maxQueueTimeout)
	switch last := len(q.reads) - 1; {
	case hasTimedOut || mayExecute && age <= newestFirstDelay:
		r, q.reads[q.head] = q.reads[q.head], nil
		q.head++
	case mayExecute:
		r, q.reads[last] = q.reads[last], nil
		q.reads = q.reads[:last]
	}
	return r, hasTimedOut
}
