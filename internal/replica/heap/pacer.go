// Package heap paces the garbage collector.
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
	maxGarbagePercent = 400
)

// LimitHeadroom starts a collection after about headroomBytes of garbage, until ctx ends.
//
// GOGC alone would allow garbage in proportion to the live data. That is small beside the cache, which
// is outside the heap, so collections would be needlessly frequent.
func LimitHeadroom(ctx context.Context, headroomBytes int64) {
	pollLiveBytes(ctx, func(liveBytes int64) int { return getGarbagePercent(liveBytes, headroomBytes) }, debug.SetGCPercent)
}

// LimitMemory sets the runtime's memory limit to limitBytes, until ctx ends. It raises the limit while
// the live data leaves too little of it, because collections would then run without pause
// and free nothing.
func LimitMemory(ctx context.Context, limitBytes int64) {
	pollLiveBytes(ctx, func(liveBytes int64) int64 { return max(limitBytes, getMinLimitBytes(liveBytes)) }, debug.SetMemoryLimit)
}

func getMinLimitBytes(liveBytes int64) int64 {
	// The runtime counts its stacks and metadata too, which take about half of minFreeBytes, and it keeps
	// the heap 3% below its limit.
	const minFreeBytes = 40 << 20
	return liveBytes + liveBytes/25 + minFreeBytes
}

// pollLiveBytes calls set with each new result of compute, which receives the size of the live data.
func pollLiveBytes[T comparable](ctx context.Context, compute func(liveBytes int64) T, set func(T) T) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var current T
	for ticks := time.Tick(pollInterval); ; {
		metrics.Read(samples)
		if next := compute(int64(samples[0].Value.Uint64())); next != current {
			current = next
			set(next)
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
