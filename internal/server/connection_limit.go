package server

import (
	"net/netip"
	"syscall"
	"time"
)

const (
	// evictionSampleSize connections are compared to find the one that a new connection replaces.
	evictionSampleSize = 64
	// Evicted connections whose requests are still ending may add 1/evictedShareDivisor to the limit.
	evictedShareDivisor = 8
	// While 1/overloadShareDivisor of the limit are queued reads, accepting the excess would take the processors
	// from them. Only overloadAcceptCount connections beyond the limit are then accepted in each second.
	overloadShareDivisor = 4
	overloadAcceptCount  = 100
)

// connectionLimit shares a number of connections among clients. It limits no client while any is free, so
// a load balancer can have them all. The mutex of the connections guards it.
type connectionLimit struct {
	connections        *connectionSet
	maxCount           int
	getQueuedReadCount func() int
	// excessCount connections have arrived beyond maxCount in the second before excessEnd.
	excessCount int
	excessEnd   time.Time
}

// newConnectionLimit leaves about half of the process's file descriptors to the store and the peers.
func newConnectionLimit(connections *connectionSet, maxCount int, getQueuedReadCount func() int) *connectionLimit {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		maxCount = int(min(uint64(maxCount), files.Cur/2))
	}
	return &connectionLimit{connections: connections, maxCount: maxCount, getQueuedReadCount: getQueuedReadCount}
}

// isFull reports whether no connection should be accepted, from any client.
func (l *connectionLimit) isFull() bool {
	queuedReadCount := l.getQueuedReadCount()
	l.connections.mutex.Lock()
	defer l.connections.mutex.Unlock()
	isOverloaded := l.connections.openCount >= l.maxCount && queuedReadCount > l.maxCount/overloadShareDivisor
	return l.hasTooManyEvictions() || isOverloaded && l.excessCount >= overloadAcceptCount && time.Now().Before(l.excessEnd)
}

// hasTooManyEvictions needs the mutex of the connections.
func (l *connectionLimit) hasTooManyEvictions() bool {
	return l.connections.openCount > l.maxCount+l.maxCount/evictedShareDivisor
}

// admit reports whether client may add a connection. At the limit, it may if it evicts others.
func (l *connectionLimit) admit(now time.Time, client netip.Prefix) bool {
	s := l.connections
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.evictedCount > 0 && l.hasTooManyEvictions() {
		return false
	}
	if s.openCount-s.evictedCount < l.maxCount {
		return true
	}
	if l.excessCount++; !now.Before(l.excessEnd) {
		l.excessCount, l.excessEnd = 1, now.Add(time.Second)
	}
	for s.openCount-s.evictedCount >= l.maxCount {
		victim := l.selectVictim(now, client)
		if victim == nil {
			return false
		}
		victim.isEvicted = true
		s.evictedCount += victim.getWeight()
		s.decrementClientCount(victim)
		victim.abort()
	}
	return true
}

// selectVictim needs the mutex of the connections, and may return nil. It prefers the client with the most
// connections, and then the connection that has waited longest for its client.
func (l *connectionLimit) selectVictim(now time.Time, client netip.Prefix) (victim *connection) {
	counts := l.connections.clientCounts
	var sampledCount, maxCount int
	var maxWait time.Duration
	// The iteration of a map starts at a random element.
	for c := range l.connections.connections {
		if c.isEvicted {
			continue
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
	return victim
}
