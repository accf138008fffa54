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
	// drainTolerance covers the error of that rate, which is about one of its seven blocks.
	drainTolerance = time.Second
)

// recovery extends the wait in a Queue by the length of the last outage, until the backlog of that has drained.
//
// A backlog that grows, as the hedges of its calls can make it near the capacity, would be refused much later. So it is checked once,
// drainCheckDelay after the outage, and refused if it takes longer than the outage at the rate of the last burstWait.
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
	// sampledWork is the allowances of the blocks after sampleStart.
	sampleStart time.Time
	sampledWork work.Units
	isChecked   bool
}

// addCertificate ignores a time before the last one.
func (r *recovery) addCertificate(now time.Time) {
	gap := now.Sub(r.lastCertificate)
	if gap >= minStall && !r.lastCertificate.IsZero() {
		*r = recovery{outage: min(max(gap, r.outage), maxStall), start: now, sampleStart: now}
	}
	if gap > 0 {
		r.lastCertificate = now
	}
}

// addBlock takes the allowances of each block that had room, and those that it has left of the accounts without a backlog.
// longestWait is that of any write that it has left.
func (r *recovery) addBlock(now time.Time, blockWork, queuedWork work.Units, longestWait time.Duration) {
	elapsed := now.Sub(r.start)
	if r.sampledWork += blockWork; elapsed <= sampleDelay {
		r.sampleStart, r.sampledWork = now, 0
	}
	if elapsed >= maxStall { // Until then, the backlog may still be at the clients or in an intake.
		if r.outage = min(r.outage, longestWait); queuedWork == 0 {
			r.outage = 0
		}
	}
	if elapsed >= drainCheckDelay && !r.isChecked {
		r.isChecked = true
		if float64(queuedWork)*now.Sub(r.sampleStart).Seconds() > float64(r.sampledWork)*(r.outage+drainTolerance).Seconds() {
			r.outage = 0
		}
	}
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
