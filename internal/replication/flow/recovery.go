package flow

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// A time of minStall or more without a certificate is an outage. It counts up to maxStall, which with
	// burstWait is within callTimeout.
	minStall, maxStall = time.Second, 7 * time.Second
	// callTimeout is the default of the SDKs. A call with less time left has probably waited elsewhere for the difference.
	callTimeout = 10 * time.Second
	// drainCheckDelay is as late as possible, because a cold cache at half of the capacity at first drains no faster than a warm one at
	// the capacity. The SDKs retry refused writes for about 4 s more, so the failures still end within callTimeout of the outage.
	drainCheckDelay = callTimeout / 2
	// sampleDelay is when the oldest calls have left, and the measurement of the rate begins.
	sampleDelay = drainCheckDelay - burstWait
	// maxDrainTime bounds the backlog that passes the check at a constant rate, because the hedges of its calls are still to come.
	maxDrainTime = 6 * time.Second
	// maxRateGrowth bounds predictRate. A backlog that passes the check then takes less than callTimeout at the measured rate.
	maxRateGrowth = 1.6
)

// recovery extends the wait in a Queue by the length of the last outage, until the backlog of that has drained.
//
// A backlog that grows, as the hedges of its calls can make it near the capacity, would be refused much later. So it is checked once,
// drainCheckDelay after the outage, and refused if it takes longer than the outage or maxDrainTime at the rate that predictRate gives.
// That misses the part which is at the clients or in an intake. So from sampleDelay on, a late write also ends the recovery.
// See journal/outage-backlog.md.
//
// Invariant: from maxStall on, the extension is at most the least value that the longest wait has had since. So a backlog that has passed
// the check is refused once it grows by burstWait. An extension that outlasted its
// backlog would let calls time out before their refusal, and no Gate would limit them.
type recovery struct {
	// lastCertificate is zero before the first.
	lastCertificate time.Time
	// outage is 0 unless a recovery is in progress. That began at start.
	outage time.Duration
	start  time.Time
	// proposedWork is the allowances of the blocks since start.
	proposedWork work.Units
	// firstSample is that of the first of those blocks, and middleSample that of the last one up to sampleDelay.
	firstSample, middleSample workSample
	isChecked                 bool
}

// workSample is the certified work at a time, plus an offset that is constant within a recovery.
// The proposed work would also vary with the size of the window, by about one block in the seven of a burstWait.
type workSample struct {
	time          time.Time
	certifiedWork float64
}

// getRateSince returns units a second, or 0 if no time has passed.
func (s workSample) getRateSince(earlier workSample) float64 {
	if !s.time.After(earlier.time) {
		return 0
	}
	return (s.certifiedWork - earlier.certifiedWork) / s.time.Sub(earlier.time).Seconds()
}

// addCertificate ignores a time before the last one.
func (r *recovery) addCertificate(now time.Time) {
	gap := now.Sub(r.lastCertificate)
	if gap >= minStall && !r.lastCertificate.IsZero() {
		*r = recovery{outage: min(max(gap, r.outage), maxStall), start: now}
	}
	if gap > 0 {
		r.lastCertificate = now
	}
}

// addBlock takes the allowances of each block that had room, and those that it has left of the accounts without a backlog.
// uncertifiedWork is that of the earlier blocks, and longestWait is that of any write that it has left.
func (r *recovery) addBlock(now time.Time, blockWork, uncertifiedWork, queuedWork work.Units, longestWait time.Duration) {
	elapsed, sample := now.Sub(r.start), workSample{now, float64(r.proposedWork) - float64(uncertifiedWork)}
	r.proposedWork += blockWork
	if r.firstSample.time.IsZero() {
		r.firstSample, r.middleSample = sample, sample
	} else if elapsed <= sampleDelay {
		r.middleSample = sample
	}
	if elapsed >= maxStall { // Until then, the backlog may still be at the clients or in an intake.
		if r.outage = min(r.outage, longestWait); queuedWork == 0 {
			r.outage = 0
		}
	}
	if elapsed >= drainCheckDelay && !r.isChecked {
		r.isChecked = true
		if float64(queuedWork) > r.predictRate(sample)*min(r.outage, maxDrainTime).Seconds() {
			r.outage = 0
		}
	}
}

// predictRate returns the rate since middleSample. If that has risen, as it does while a cache warms up, it is extrapolated
// by two such steps, which is to about the middle of the drain.
func (r *recovery) predictRate(last workSample) float64 {
	earlyRate, recentRate := r.middleSample.getRateSince(r.firstSample), last.getRateSince(r.middleSample)
	if earlyRate <= 0 || recentRate <= earlyRate {
		return recentRate
	}
	growth := recentRate / earlyRate
	return recentRate * min(growth*growth, maxRateGrowth)
}

// addNextWrite takes the first write in the order of a block, and the predicted time of its receipt.
func (r *recovery) addNextWrite(now, receiptTime time.Time, next *entry) {
	hasWaited := next.backlogOffset == 0 && now.Sub(next.request.arrival) > burstWait
	if now.Sub(r.start) > sampleDelay && hasWaited && next.isLate(receiptTime) {
		r.outage = 0
	}
}

// excusesDrops reports whether dropped writes do not count toward an overload, because the outage has used up the timeouts of their calls.
func (r *recovery) excusesDrops() bool { return r.outage > 0 && !r.isChecked }
