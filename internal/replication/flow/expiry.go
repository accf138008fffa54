package flow

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

// A write is late if all its calls would time out before its receipt. While more writes wait than a block takes, the oldest are
// late if their timeouts are short, and proposing them in order would fail every call. So the Queue omits them. If all timeouts
// are short, that shrinks the blocks and the window until writes are in time again.
//
// Omitting writes bounds the wait by the timeouts. If those end before burstWait, an overload would cause no refusal, and no
// Gate would limit it. The Queue therefore also estimates the wait that it would have with the dropped writes.
//
// Invariant: a dropped write counts as it would if it were still queued. So a few calls with short timeouts
// do not end a burst that the Queue can absorb. See journal/bugs/expired-writes-hid-an-overload.md and short-timeouts-failed-in-an-overload.md.

const (
	// forecastMargin covers the variation of the latency, and the time from a certificate to the client's receipt.
	forecastMargin = 1.5
	// A latency below minForecast counts as 0. Omitting writes would then leave the voters idle, and
	// calls with tiny timeouts could keep an overload and its Gates in force.
	minForecast = windowTime / 2
)

// Forecast predicts the time from the next proposal to its receipts. The zero Forecast predicts 0.
type Forecast struct {
	cost            Cost
	uncertifiedWork work.Units
	// maxLatency bounds the prediction by what the last block took, because cost errs on the high side.
	maxLatency time.Duration
}

func (f Forecast) getLatency(blockAllowance work.Units) time.Duration {
	latency := min(f.cost.getTime(f.uncertifiedWork+blockAllowance), f.maxLatency)
	if latency < minForecast {
		return 0
	}
	return time.Duration(forecastMargin * float64(latency))
}

// removeLate takes the latency that makes an entry late. It drops the entry, unless a full window has caused that in an overload or for a backlog.
func (q *Queue) removeLate(now time.Time, late *entry, latency time.Duration, refusals []Refusal) []Refusal {
	if latency > 0 && (q.isOverloaded || late.backlogOffset != 0) {
		return q.refuseEntry(now, late, refusals)
	}
	if late.backlogOffset == 0 && !q.recovery.excusesDrops() {
		q.droppedWork += late.allowance
	}
	q.remove(late, false)
	return refusals
}

// checkDroppedWork starts an overload if sharedWork and droppedWork, at the arrival rate of the former, exceed the allowed wait.
// The wait of the first entry gives that rate, unless it has waited for its own account.
func (q *Queue) checkDroppedWork(now time.Time) {
	if q.droppedWork == 0 || q.sharedWork == 0 {
		return
	}
	first := q.byPriority[0]
	if first.wasHeld || first.request.isDeferred {
		return
	}
	if now.Sub(first.request.arrival).Seconds()*float64(q.sharedWork+q.droppedWork) > (burstWait+q.recovery.outage).Seconds()*float64(q.sharedWork) {
		q.startOverload(now)
	}
}
