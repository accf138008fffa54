package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxGarbagePercent is the GOGC of a small heap.
	maxGarbagePercent = 300
)

// LimitHeadroom starts a collection after about headroomBytes of garbage, until ctx ends.
//
// GOGC alone would allow garbage in proportion to the live data. That is mostly slabs, which cost a
// collection almost nothing, so the memory would be wasted, and each allocation would miss the caches.
func LimitHeadroom(ctx context.Context, headroomBytes int64) {
	samples, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	for ticks := time.Tick(pollInterval); ; {
		metrics.Read(samples)
		if next := getGarbagePercent(int64(samples[0].Value.Uint64()), headroomBytes); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func getGarbagePercent(liveBytes, headroomBytes int64) int {
	return int(min(1+100*headroomBytes/max(1, liveBytes), maxGarbagePercent))
}
