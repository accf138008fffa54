package heap

import (
	"context"
	"runtime/debug"
	"time"
)

// peakPeriod is the least time for which a peak of the need limits the loan. It spans several checkpoints, whose buffers vary most.
const peakPeriod = 30 * time.Second

// Lender offers the cache the memory that the Go heap and the large transfers leave idle. Their shares are sized for floods, and
// the cache turns each byte into fewer disk reads. See journal/memory-loan.md.
//
// Invariants:
//   - The runtime's limit is at most HeapBytes, and leaves room for the transfers and for what the cache still holds, unless the live
//     data needs more.
//   - A quarter of TransferBytes is never lent, so ordinary uploads do not wait for the cache. Of the rest, the part that the cache
//     holds is withheld from the transfers, which could take it much faster than the cache can return it.
type Lender struct {
	// HeapBytes and TransferBytes are the shares of the Go heap and of the transfers.
	HeapBytes, TransferBytes int64
	// WithholdTransferBytes keeps the transfers from withheldBytes of their share, and returns the part of that share which they need.
	WithholdTransferBytes func(withheldBytes int64) (neededBytes int64)
	// SetLoanLimit offers the cache offeredBytes beyond its share, and returns how many it holds there.
	SetLoanLimit func(offeredBytes int64) (borrowedBytes int64)

	// peakBytes has the greatest need since periodStart, and that of the period before.
	peakBytes   [2]int64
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
	if now.Sub(l.periodStart) >= peakPeriod {
		l.peakBytes, l.periodStart = [2]int64{0, l.peakBytes[0]}, now
	}
	minLimitBytes, totalBytes, keptBytes := getMinLimitBytes(current), l.HeapBytes+l.TransferBytes, l.TransferBytes/4
	idleHeapBytes := max(l.HeapBytes-minLimitBytes, 0)
	transferBytes := l.WithholdTransferBytes(min(max(l.borrowedBytes-idleHeapBytes, 0), l.TransferBytes-keptBytes))
	l.peakBytes[0] = max(l.peakBytes[0], minLimitBytes+max(transferBytes, keptBytes))
	l.borrowedBytes = l.SetLoanLimit(max(totalBytes-max(l.peakBytes[0], l.peakBytes[1]), 0))
	return max(min(l.HeapBytes, totalBytes-transferBytes-l.borrowedBytes), minLimitBytes)
}
