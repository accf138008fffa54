package cluster

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// writeExpiryDelay is the time after a cluster's stop at which each write that it executed has expired. Its last
// block may have been stamped ahead of the true time, and the first block after a restore may be stamped behind it.
const writeExpiryDelay = write.MaxLifetime + consensus.ClockTolerance + consensus.MaxClockLag

// getWriteExpiryTime returns the end of writeExpiryDelay for a restore at height. The cluster stopped before now, and
// before the first host chose height, which is a Unix time in milliseconds. The result has the monotonic reading of now.
func getWriteExpiryTime(height uint64, now time.Time) time.Time {
	nowHeight := uint64(now.UnixMilli())
	return now.Add(writeExpiryDelay - time.Duration(nowHeight-min(height, nowHeight))*time.Millisecond)
}

// waitForWriteExpiry returns at expiryTime. A restore discards the results of the writes after its backup, so until
// then a replay would execute such a write again, even one that was rejected.
func waitForWriteExpiry(ctx context.Context, expiryTime time.Time, progress io.Writer) error {
	delay := time.Until(expiryTime)
	if delay <= 0 {
		return nil
	}
	fmt.Fprintf(progress, "Waiting %.0f s until the writes from before the restore have expired.\n", delay.Seconds())
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
