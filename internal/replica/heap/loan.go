package heap

import (
	"context"
	"runtime/debug"
	"time"
)

// peakPeriod is the least time for which a peak of the need limits the loan. It spans several checkpoints, whose buffers vary most.
const peakPeriod = 30 * time.Second

// Lender offers the cache the memory of the connections that are not open. Their share is sized for a flood, and the cache turns each
// byte into fewer disk reads. See journal/memory-loan.md.
//
// Invariants:
//   - What the cache holds is withheld from the connections, which could take it much faster than the cache can return it. So the loan
//     adds nothing to the memory of a flood, even while no block commits and nothing is returned.
//   - A quarter of the share is never lent, and neither is twice the recent use, so only a sudden burst meets the lower limit.
//   - The share is a part of HeapBytes, and is not lent as far as the live data and its garbage need it.
type Lender struct {
	// HeapBytes is the runtime's limit without a loan, and ConnectionBytes the connections' part of that.
	HeapBytes, ConnectionBytes int64
	// WithholdConnectionBytes keeps the connections from withheldBytes of their share, and returns the part that they use.
	WithholdConnectionBytes func(withheldBytes int64) (usedBytes int64)
	// SetLoanLimit offers the cache offeredBytes beyond its share, and returns how many it holds there.
	SetLoanLimit func(offeredBytes int64) (borrowedBytes int64)

	// idleBytes has the least idle memory since periodStart, and that of the period before.
	idleBytes   [2]int64
	periodStart time.Time
	// borrowedBytes is the last result of SetLoanLimit.
	borrowedBytes int64
}

// Run keeps setting the offer and the runtime's memory limit, until ctx ends. It raises the limit while the live data leaves too
// little of it, because collections would then run without pause and free nothing.
func (l *Lender) Run(ctx context.Context) {
	pollUsage(ctx, func(current usage) int64 { return l.updateLoan(time.Now(), current) }, debug.SetMemoryLimit)
}

// updateLoan sets the offer, and returns the runtime's limit.
func (l *Lender) updateLoan(now time.Time, current usage) int64 {
	minLimitBytes := getMinLimitBytes(current)
	keptBytes := max(2*l.WithholdConnectionBytes(l.borrowedBytes), l.ConnectionBytes/4)
	idleBytes := max(min(l.ConnectionBytes-keptBytes, l.HeapBytes-minLimitBytes), 0)
	switch {
	case l.periodStart.IsZero():
		l.idleBytes, l.periodStart = [2]int64{idleBytes, idleBytes}, now
	case now.Sub(l.periodStart) >= peakPeriod:
		l.idleBytes, l.periodStart = [2]int64{idleBytes, l.idleBytes[0]}, now
	default:
		l.idleBytes[0] = min(l.idleBytes[0], idleBytes)
	}
	l.borrowedBytes = l.SetLoanLimit(min(l.idleBytes[0], l.idleBytes[1]))
	return max(l.HeapBytes-l.borrowedBytes, minLimitBytes)
}
