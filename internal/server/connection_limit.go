package server

import (
	"cmp"
	"math"
	"net/netip"
	"syscall"
	"time"
)

const (
	// evictionSampleSize connections are compared to find the one that a new connection replaces.
	evictionSampleSize = 64
	// Evicted connections whose requests are still ending may add 1/evictedShareDivisor to the limit.
	evictedShareDivisor = 8
	// While 1/overloadShareDivisor of the connections are queued reads, accepting the excess would take the processors
	// from them. Only overloadAcceptCount connections beyond the limit are then accepted in each second, for each processor.
	overloadShareDivisor = 4
	overloadAcceptCount  = 20
)

// connectionLimit shares a number of connections among clients. It limits no client while any is free, so
// a load balancer can have them all. The mutex of the connections guards it.
type connectionLimit struct {
	connections *connectionSet
	// maxCount limits the weights, which stand for memory, and maxSocketCount the file descriptors.
	maxCount, maxSocketCount int
	getQueuedReadCount       func() int
	// excessCount connections have arrived beyond the limit in the second before excessEnd.
	excessCount int
	excessEnd   time.Time
}

// newConnectionLimit leaves about half of the process's file descriptors to the store and the peers.
func newConnectionLimit(connections *connectionSet, maxCount int, getQueuedReadCount func() int) *connectionLimit {
	l := &connectionLimit{connections: connections, maxCount: maxCount, maxSocketCount: maxCount, getQueuedReadCount: getQueuedReadCount}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		l.maxSocketCount = int(min(uint64(maxCount), files.Cur/2))
	}
	return l
}

// isFull reports whether no connection should be accepted, from any client.
func (l *connectionLimit) isFull() bool {
	queuedReadCount, s := l.getQueuedReadCount(), l.connections
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAtLimit := s.open.weight >= l.maxCount || s.open.socketCount >= l.maxSocketCount
	isOverloaded := isAtLimit && queuedReadCount > len(s.connections)/overloadShareDivisor
	return l.hasTooManyEvictions() || isOverloaded && l.excessCount >= overloadAcceptCount*countProcessors() && time.Now().Before(l.excessEnd)
}

// hasTooManyEvictions needs the mutex of the connections.
func (l *connectionLimit) hasTooManyEvictions() bool {
	open := l.connections.open
	return open.weight > l.maxCount+l.maxCount/evictedShareDivisor || open.socketCount > l.maxSocketCount+l.maxSocketCount/evictedShareDivisor
}

// admit reports whether client may add a TCP connection. At the limit, it may if it evicts others.
func (l *connectionLimit) admit(now time.Time, client netip.Prefix) bool {
	return l.makeRoom(now, client, l.maxSocketCount)
}

// admitStream is admit for an HTTP/2 stream, which needs no socket.
func (l *connectionLimit) admitStream(now time.Time, client netip.Prefix) bool {
	return l.makeRoom(now, client, math.MaxInt)
}

func (l *connectionLimit) makeRoom(now time.Time, client netip.Prefix, maxSocketCount int) bool {
	s := l.connections
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.evicted.weight > 0 && l.hasTooManyEvictions() {
		return false
	}
	lacksSocket := func() bool { return s.open.socketCount-s.evicted.socketCount >= maxSocketCount }
	lacksRoom := func() bool { return lacksSocket() || s.open.weight-s.evicted.weight >= l.maxCount }
	if !lacksRoom() {
		return true
	}
	if l.excessCount++; !now.Before(l.excessEnd) {
		l.excessCount, l.excessEnd = 1, now.Add(time.Second)
	}
	for lacksRoom() {
		victim := l.selectVictim(now, client, lacksSocket())
		if victim == nil {
			return false
		}
		victim.isEvicted = true
		s.evicted.add(victim, 1)
		s.decrementClientCount(victim)
		victim.abort()
	}
	return true
}

// selectVictim needs the mutex of the connections, and may return nil. It prefers the request that has been queued longest, if only
// the cost of its refusal keeps it there. Next is the client with the most connections, and then the connection that has waited longest for its client.
func (l *connectionLimit) selectVictim(now time.Time, client netip.Prefix, needsSocket bool) (victim *connection) {
	counts := l.connections.clientCounts
	var sampledCount, maxCount int
	var maxWait time.Duration
	var overdue *connection
	overdueStart := now.Add(-minQueueTimeout).UnixNano()
	// The iteration of a map starts at a random element.
	for c := range l.connections.connections {
		if c.isEvicted || needsSocket && c.http2Stream != nil {
			continue
		}
		if start := c.queueStart.Load(); start != 0 && start <= overdueStart {
			overdue, overdueStart = c, start
		}
		count, wait := counts[c.client], time.Duration(0)
		if start := c.waitStart.Load(); start != 0 {
			wait = time.Duration(now.UnixNano() - start)
		}
		// A request on a slow link waits for refusalDelay between its packets. If its client's retry could then
		// evict the next such request, few would finish.
		isEvictable := count > counts[client]+c.getWeight() || c.client == client && c.isBetweenRequests() && wait >= refusalDelay || wait >= stallTimeout
		if isEvictable && (count > maxCount || count == maxCount && wait > maxWait) {
			victim, maxCount, maxWait = c, count, wait
		}
		if sampledCount++; sampledCount == evictionSampleSize {
			break
		}
	}
	return cmp.Or(overdue, victim)
}
