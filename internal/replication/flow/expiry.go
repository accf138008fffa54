package flow

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

// Dropping expired writes bounds the wait in a Queue by the calls' timeouts. If those end before burstWait, an overload causes no
// refusal, and each block takes the writes that are about to expire, so that every call fails. The Queue therefore
// also estimates the wait that it would have with the dropped writes.
//
// Invariant: a dropped write counts as it would if it were still queued. So a few calls with short timeouts
// do not end a burst that the Queue can absorb. See journal/bugs/expired-writes-hid-an-overload.md.

// dropExpired removes an entry that hasExpired.
func (q *Queue) dropExpired(now time.Time, expired *entry) {
	if expired.backlogOffset == 0 && q.recovery.addExpiredWrite(now.Sub(expired.request.arrival)) {
		q.expiredWork += expired.allowance
	}
	q.remove(expired, false)
}

// checkExpiredWork starts an overload if the queued work and expiredWork, at the arrival rate of the former, exceed the allowed wait.
// It ignores the writes that wait for their own accounts.
func (q *Queue) checkExpiredWork(now time.Time) {
	var queuedWork work.Units
	var longestWait time.Duration
	for _, queued := range q.byPriority {
		if queued.backlogOffset == 0 && !queued.wasHeld && !queued.request.isDeferred {
			queuedWork, longestWait = queuedWork+queued.allowance, max(longestWait, now.Sub(queued.request.arrival))
		}
	}
	if queuedWork == 0 {
		q.expiredWork = 0
	} else if longestWait.Seconds()*float64(queuedWork+q.expiredWork) > (burstWait+q.recovery.outage).Seconds()*float64(queuedWork) {
		q.startOverload(now)
	}
}
