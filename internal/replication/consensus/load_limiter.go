package consensus

import (
	"math"
	"time"
)

const (
	// headroomIntervals is the number of block intervals of the load that may be uncertified
	// in addition to those of one round trip.
	headroomIntervals = 2.5
	// A certificate at most doubles the limit if it took growthPeriod, and adds proportionally less if it was faster.
	growthPeriod = 100 * time.Millisecond
	// decayPeriod plus two round trips is the time constant with which an unused limit decays.
	decayPeriod = 300 * time.Millisecond
	// A commit latency of longCommitLatency doubles the limit, and that allowance grows with its square.
	// The limit grows once in each round trip, so long ones would otherwise delay a rising load for seconds.
	longCommitLatency = 35 * time.Millisecond
)

// loadLimiter keeps the uncertified payloads close to those that the recent load needs, however
// much more the cluster seems able to execute. A committed block cannot be withdrawn, so if execution
// becomes k times slower than the load, each uncertified interval of the load takes k intervals,
// and the first certificate that shows this comes too late to prevent it.
//
// Commits do not wait for execution. A late commit therefore shows a delay of the links or the
// disks, which must not limit the payloads. Times are monotonic. See journal/write-backpressure.md.
type loadLimiter struct {
	limitBytes float64
	// commitLatency and latency are the times from a proposal to the newest commit and certificate.
	commitLatency, latency time.Duration
	// certificateTime and proposalTime are those of the newest certified block.
	certificateTime, proposalTime time.Duration
}

// newLoadLimiter starts from the largest recent block of the previous leader.
func newLoadLimiter(now time.Duration, blockBytes int) loadLimiter {
	return loadLimiter{limitBytes: max(headroomIntervals*float64(blockBytes), minWindowBytes), certificateTime: now}
}

// getLimitBytes returns how many bytes may be uncertified, including proposals.
func (l *loadLimiter) getLimitBytes(now, interval, baseLatency time.Duration, proposals []proposal) int {
	// Without a queue, a commit takes about half of the time to a certificate.
	delay := max(l.commitLatency, min(baseLatency, l.latency)/2)
	for _, pending := range proposals {
		if !pending.isCommitted {
			delay = max(delay, now-pending.time)
		}
	}
	// The limit may still be that of a burst, so the time without a certificate is limited too.
	if len(proposals) > 0 && now-proposals[0].time > l.latency*3/2+time.Duration(headroomIntervals*float64(interval+delay)) {
		return 0
	}
	if l.latency > interval+4*delay {
		return int(l.limitBytes) // Most of the latency is execution.
	}
	ratio := float64(delay) / float64(longCommitLatency)
	return int(min(l.limitBytes*(1+ratio*ratio), maxWindowBytes))
}

// addCertificate adapts the limit to a certificate of certifiedBytes whose last block is newest.
func (l *loadLimiter) addCertificate(now, interval time.Duration, newest proposal, certifiedBytes int) {
	latency, elapsed := max(now-newest.time, TickInterval/2), now-l.certificateTime
	// Certificates that follow each other as fast as their proposals show that the latency is not a queue.
	rate := max(float64(newest.queuedBytes)/max(latency, interval).Seconds(),
		float64(certifiedBytes)/max(elapsed, newest.time-l.proposalTime, interval).Seconds())
	neededBytes := rate * (latency.Seconds() + headroomIntervals*interval.Seconds())
	// Certificates that arrive together count as one round trip.
	grownBytes := l.limitBytes * (1 + float64(min(latency, elapsed))/float64(growthPeriod))
	decayedBytes := l.limitBytes * math.Exp(-float64(elapsed)/float64(decayPeriod+2*l.latency))
	*l = loadLimiter{
		limitBytes:    max(min(neededBytes, grownBytes), decayedBytes, minWindowBytes),
		commitLatency: min(l.commitLatency, latency), latency: latency, certificateTime: now, proposalTime: newest.time,
	}
}
