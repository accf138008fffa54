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
	pollUsage(ctx, func(current usage) int { return getGarbagePercent(current.liveBytes, headroomBytes) }, debug.SetGCPercent)
}

// LimitMemory sets the runtime's memory limit to limitBytes, until ctx ends. It raises the limit while
// the live data leaves too little of it, because collections would then run without pause
// and free nothing.
func LimitMemory(ctx context.Context, limitBytes int64) {
	pollUsage(ctx, func(current usage) int64 { return max(limitBytes, getMinLimitBytes(current)) }, debug.SetMemoryLimit)
}

// usage describes the memory that the runtime counts toward its limit, without the garbage.
type usage struct {
	// overheadBytes is for stacks, metadata and the unused parts of spans. It grows with the goroutines.
	liveBytes, overheadBytes int64
}

// getMinLimitBytes leaves room for garbage in proportion to the live data, which bounds the collector's time for each allocated byte.
func getMinLimitBytes(current usage) int64 {
	const minGarbageBytes = 20 << 20
	heapBytes := current.liveBytes + max(current.liveBytes/4, minGarbageBytes)
	return current.overheadBytes + heapBytes + heapBytes/32 // The runtime keeps the heap 3% below its limit.
}

// pollUsage calls set with each new result of compute.
func pollUsage[T comparable](ctx context.Context, compute func(usage) T, set func(T) T) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	var current T
	for ticks := time.Tick(pollInterval); ; {
		metrics.Read(samples)
		if next := compute(usage{getBytes(0), getBytes(1) - getBytes(2) - getBytes(3) - getBytes(4)}); next != current {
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
