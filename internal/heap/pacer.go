package heap

import (
	"context"
	"runtime"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	// reserveDivisor makes a collection start when this fraction of the heap's headroom is left.
	reserveDivisor = 5
)

// CollectEarly starts the collections of a large heap until ctx ends.
//
// The runtime starts one as late as the previous cycles suggest is safe. When marking takes longer
// than that, each goroutine that allocates must mark too, which stalls blocks and reads for up to a
// second. With a reserve, the background workers finish alone. See journal/performance.md.
func CollectEarly(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if sizes := readSizes(); sizes.live >= LargeBytes && sizes.allocated >= sizes.getEarlyTrigger() {
			runtime.GC()
		}
	}
}
