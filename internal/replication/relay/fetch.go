package relay

import (
	"slices"
	"time"
)

const (
	// fetchInterval is the time between attempts to fetch a missing body.
	fetchInterval = 400 * time.Millisecond
	// maxFetchAttempts is the number of attempts after which a message is dropped.
	maxFetchAttempts = 4
	// maxWaitingBytes bounds the messages that wait for a body.
	maxWaitingBytes = 64 << 20
)

// arrival is a received envelope with the bodies that have been found for it.
type arrival struct {
	envelope
	peer uint32
	bulk bool
	// bodies[i] is the body of hashes[i], or nil while it is missing.
	bodies        []*body
	fetchAttempts int
	nextFetch     time.Time
	// hasAskedSource means that the first fetch went to the bodySource. fetchAttempts does not count that one.
	hasAskedSource bool
}

// fetcher holds back the bulk envelopes that lack a body, and the later ones from the same peer.
type fetcher struct {
	// waiting is in order of arrival.
	waiting []*arrival
	// requestedAt suppresses a second request for a body while the first is outstanding.
	requestedAt map[bodyHash]time.Time
}

// releaseArrivals routes the waiting envelopes that are complete, in order for each peer, and
// fetches the bodies of the others.
func (r *Router) releaseArrivals(now time.Time) {
	if len(r.fetcher.waiting) == 0 {
		clear(r.fetcher.requestedAt)
		return
	}
	blockedPeers := make(map[uint32]bool)
	waitingBytes := 0
	r.fetcher.waiting = slices.DeleteFunc(r.fetcher.waiting, func(a *arrival) bool {
		missing, size := r.resolveBodies(now, a)
		if len(missing) == 0 && !blockedPeers[a.peer] {
			r.routeArrival(now, a)
			return true
		}
		fetchDue := len(missing) > 0 && !now.Before(a.nextFetch)
		if waitingBytes+size > maxWaitingBytes || (fetchDue && a.fetchAttempts == maxFetchAttempts) {
			r.counters.DroppedMessages += uint64(len(a.from) * len(a.to))
			return true
		}
		if fetchDue {
			r.fetchBodies(now, a, missing)
		}
		blockedPeers[a.peer] = true
		waitingBytes += size
		return false
	})
}

// resolveBodies returns the hashes that are still missing, and the bytes that the arrival holds.
func (r *Router) resolveBodies(now time.Time, a *arrival) (missing []bodyHash, size int) {
	size = messageOverheadBytes + len(a.payload) + len(a.hashes)*bodyOverheadBytes
	for index, hash := range a.hashes {
		if a.bodies[index] == nil {
			a.bodies[index] = r.cache.find(now, hash)
		}
		if a.bodies[index] == nil {
			missing = append(missing, hash)
		} else {
			size += len(a.bodies[index].data)
		}
	}
	return missing, size
}

// fetchBodies asks the bodySource first for those of a broadcast. It then alternates between the peer that
// sent the envelope, which held the bodies then, and other neighbors, in case that peer has failed.
func (r *Router) fetchBodies(now time.Time, a *arrival, missing []bodyHash) {
	if a.hasAskedSource {
		r.topology.bodySource.suspendedUntil = now.Add(sourceSuspension)
	} else if source := r.topology.findSourceLink(now); source != nil && a.isBroadcast && a.fetchAttempts == 0 {
		a.hasAskedSource, a.nextFetch = true, now.Add(r.topology.bodySource.getTimeout())
		r.requestBodies(now, source, missing)
		return
	}
	source := r.topology.findLink(a.peer)
	if source == nil || a.fetchAttempts%2 == 1 {
		if other := r.topology.selectLink(a.fetchAttempts, func(l *link) bool { return l.isFast && l.peer != a.peer }); other != nil {
			source = other
		}
	}
	a.fetchAttempts++
	a.nextFetch = now.Add(fetchInterval)
	r.requestBodies(now, source, missing)
}

// requestBodies does nothing if source is nil.
func (r *Router) requestBodies(now time.Time, source *link, missing []bodyHash) {
	for _, hash := range missing {
		if source != nil && now.Sub(r.fetcher.requestedAt[hash]) >= fetchInterval {
			r.fetcher.requestedAt[hash] = now
			r.counters.BodyFetches++
			box := r.ensureOutbox(source, false, now)
			box.fetches = append(box.fetches, hash)
		}
	}
}

// answerFetches sends the requested bodies that are cached. A non-voter sends the others when they arrive.
func (r *Router) answerFetches(now time.Time, l *link, hashes []bodyHash) {
	for _, hash := range hashes {
		if found := r.cache.find(now, hash); found != nil {
			box := r.ensureOutbox(l, true, now)
			box.fetchedBodies = append(box.fetchedBodies, found)
		} else if r.topology.isNonVoter(r.topology.self) {
			l.deferFetch(hash)
		}
	}
}
