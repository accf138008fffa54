package replica

import "time"

const (
	// targetPoolDelay is how long admitted writes should wait for a block during an overload.
	targetPoolDelay = 800 * time.Millisecond
	// The age of the roots that finish writes is added to it, up to maxPipelineDelay in case the local clock is wrong.
	maxPipelineDelay  = 3 * time.Second
	pipelineDelayStep = 200 * time.Millisecond
	// The limit starts at initialWriteLimit. A request is admitted whole while any of the limit is left.
	initialWriteLimit = 2048
	minWriteLimit     = 64
	// Outside an overload, burstFactor raises the limit. Its writes must still finish within submitTimeout,
	// or the cluster would spend its capacity on writes whose requests have ended.
	burstFactor = 2
	// stallFactor applies instead for stallGrace after no write has finished for stallTimeout, so that a
	// failover delays writes and refuses none.
	stallFactor  = 4
	stallTimeout = 700 * time.Millisecond
	stallGrace   = 5 * time.Second
	// samplePeriod spans at least one block. Single requests are no guide: a hedge of a write that
	// is already in the pool finishes early.
	samplePeriod = 500 * time.Millisecond
	// An overload starts after latePeriodCount late periods that do not catch up, and ends when no
	// request has been refused for overloadTimeout.
	latePeriodCount = 3
	overloadTimeout = 5 * time.Second
)

// writeLimit bounds the writes that a replica holds to those that the cluster can acknowledge in time:
// its share of the measured rate, times the target latency. The limits of all replicas together bound
// the leader's pool. It is not safe for concurrent use. See journal/write-backpressure.md.
type writeLimit struct {
	limit int
	// The writes that finished since periodStart, and the sum of their waits for a block.
	periodStart   time.Time
	finishedCount int
	waitSum       time.Duration
	// pipelineDelay follows the root age down at once and up slowly, so that a stall does not raise the limit.
	pipelineDelay time.Duration
	// lateCount periods in a row were late, the first with a mean wait of lateWait.
	lateCount int
	lateWait  time.Duration
	// lastProgress is when a write last finished, or none was held.
	lastProgress, stallEnd, overloadEnd time.Time
}

// admit reports whether to accept a request while heldCount writes are waiting.
func (l *writeLimit) admit(now time.Time, heldCount int) bool {
	if heldCount == 0 {
		l.lastProgress = now
	} else if now.Sub(l.lastProgress) >= stallTimeout {
		l.stallEnd = now.Add(stallGrace)
	}
	switch {
	case heldCount < l.limit:
		return true
	case now.Before(l.overloadEnd):
		l.overloadEnd = now.Add(overloadTimeout)
		return false
	case now.Before(l.stallEnd):
		return heldCount < stallFactor*l.limit
	default:
		return heldCount < burstFactor*l.limit
	}
}

// addSample records that count writes took latency to finish, under a root of rootAge.
func (l *writeLimit) addSample(now time.Time, count int, latency, rootAge time.Duration) {
	if elapsed := now.Sub(l.periodStart); elapsed >= samplePeriod {
		if l.finishedCount > 0 {
			l.finishPeriod(now, elapsed)
		}
		l.periodStart, l.finishedCount, l.waitSum = now, 0, 0
		l.pipelineDelay = min(l.pipelineDelay+pipelineDelayStep, maxPipelineDelay)
	}
	l.lastProgress = now
	l.finishedCount += count
	l.waitSum += time.Duration(count) * max(latency-max(rootAge, 0), 0)
	l.pipelineDelay = min(l.pipelineDelay, max(rootAge, 0))
}

func (l *writeLimit) finishPeriod(now time.Time, elapsed time.Duration) {
	// Only the wait for a block shows an overload. Certification can be slow at any load.
	wait, target := l.waitSum/time.Duration(l.finishedCount), targetPoolDelay+l.pipelineDelay
	isLate := wait > targetPoolDelay
	switch {
	case !isLate:
		l.lateCount = 0
	case l.lateCount == 0 || wait < l.lateWait*9/10:
		l.lateCount, l.lateWait = 1, wait
	default:
		if l.lateCount++; l.lateCount >= latePeriodCount {
			l.overloadEnd = now.Add(overloadTimeout)
		}
	}
	// Prompt writes give only a lower bound of the rate.
	estimate := int(time.Duration(l.finishedCount) * target / elapsed)
	if estimate > l.limit || isLate && now.Before(l.overloadEnd) {
		l.limit = min(max((l.limit+estimate)/2, minWriteLimit), maxHeldWriteCount)
	}
}
