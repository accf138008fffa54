package heap

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	// A collection starts when a random share of the heap's headroom between these two is used. Replicas
	// allocate alike, and with a fixed share a whole quorum would collect at the same moment.
	minTriggerShare, maxTriggerShare = 0.6, 0.85
)

// CollectEarly starts the collections of a large heap until ctx ends.
//
// The runtime starts one as late as the previous cycles suggest is safe. When marking takes longer
// than that, each goroutine that allocates must mark too, which stalls blocks and reads for up to a
// second. With a reserve, the background workers finish alone. See journal/performance.md.
func CollectEarly(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var cycleStart heapSizes
	share := maxTriggerShare
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		// The runtime's own size of the heap includes the dead objects that it has not swept yet.
		sizes := readSizes()
		if sizes.cycleCount != cycleStart.cycleCount {
			cycleStart, share = sizes, drawTriggerShare()
		} else if sizes.live >= LargeBytes && sizes.live+sizes.allocatedTotal-cycleStart.allocatedTotal >= sizes.getTrigger(share) {
			// The call also sweeps, for longer than it marks, so its start is where the next cycle counts from.
			runtime.GC()
			cycleStart.cycleCount, cycleStart.allocatedTotal = readSizes().cycleCount, sizes.allocatedTotal
			share = drawTriggerShare()
		}
	}
}

func drawTriggerShare() float64 {
	return minTriggerShare + rand.Float64()*(maxTriggerShare-minTriggerShare)
}
