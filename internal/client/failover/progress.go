package failover

import (
	"context"
	"io"
	"time"
)

// A hedge would compete with a transfer for the client's link, so it waits while a body advances.
const (
	// stallTimeout is how long a response may pause and still count as advancing.
	stallTimeout = 500 * time.Millisecond
	// uploadStallTimeout is the same for a request, whose progress shows only in steps: net/http reads 32 KiB at a time,
	// and the socket buffers more.
	uploadStallTimeout = maxHedgeDelay
	// maxTransferTime is the time after which a replica closes a response.
	maxTransferTime = 20 * time.Second
	// minTrackedUploadBytes leaves out the requests that a socket's buffer takes at once, whatever the link does.
	minTrackedUploadBytes = 64 << 10
	// minUploadBytesPerSecond is the rate that a large write is presumed to reach, as in the TypeScript SDK.
	minUploadBytesPerSecond = 16_000
)

// getPresumedUploadTime returns how long a request counts as advancing without visible progress, because a socket's
// buffer can take most of it at once. Only its largest write counts, so that a batch of small writes fails over promptly.
func getPresumedUploadTime(largestWriteBytes int) time.Duration {
	if largestWriteBytes < minTrackedUploadBytes {
		return 0
	}
	return getSlowUploadTime(largestWriteBytes)
}

func getSlowUploadTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minUploadBytesPerSecond
}

// progressReader records in attempt when a body advances.
type progressReader struct {
	io.Reader
	attempt      *attempt
	stallTimeout time.Duration
	minStallTime time.Duration
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count > 0 {
		r.attempt.transferredBytes.Add(int64(count))
		r.attempt.route.recordProgress()
		r.attempt.stallTime.Store(int64(max(time.Since(r.attempt.start)+r.stallTimeout, r.minStallTime)))
	}
	return count, err
}

// getTransferDeadline returns the transferDeadline of an attempt that starts now. It leaves half of the call's
// remaining time to other endpoints, because a replica can trickle its response.
func getTransferDeadline(ctx context.Context) time.Time {
	transferTime := maxTransferTime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		transferTime = min(transferTime, time.Until(deadline)/2)
	}
	return time.Now().Add(transferTime)
}

// postponeHedge returns how long the transfers of the pending attempts postpone a hedge, or 0. A hedge can start
// before the first byte of a response, so it keeps only the advancing transfer that has come furthest.
func (c *call) postponeHedge() (delay time.Duration) {
	var furthest *attempt
	for _, started := range c.attempts {
		remaining := min(time.Duration(started.stallTime.Load())-time.Since(started.start), time.Until(started.transferDeadline))
		switch {
		case !started.isPending || remaining <= 0:
		case furthest != nil && (started.hasEnded.Load() || furthest.hasEnded.Load()):
			// A complete response is about to be verified.
		case furthest != nil && started.transferredBytes.Load() <= furthest.transferredBytes.Load():
			c.cancelAttempt(started)
		default:
			if furthest != nil {
				c.cancelAttempt(furthest)
			}
			furthest, delay, started.hasPostponedHedge = started, remaining, true
		}
	}
	return delay
}

// cancelAttempt ends a pending attempt without a penalty. Pool.Call discards its outcome.
func (c *call) cancelAttempt(pending *attempt) {
	pending.isPending = false
	c.pendingCount--
	pending.abort()
}
