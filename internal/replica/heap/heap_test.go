package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestLimitHeadroomSetsTheGoal(t *testing.T) {
	const liveBytes, headroomBytes = 256 << 20, 32 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, liveBytes)
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	LimitHeadroom(ctx, headroomBytes)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(live)
	if headroom := statistics.NextGC - liveBytes; headroom < headroomBytes || headroom > 2*headroomBytes {
		t.Errorf("headroom is %d bytes, expected %d to %d", headroom, headroomBytes, 2*headroomBytes)
	}
}

func TestLimitMemoryStaysAboveTheLiveData(t *testing.T) {
	const liveBytes = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	live := make([]byte, liveBytes)
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	LimitMemory(ctx, 16*liveBytes)
	if limit := debug.SetMemoryLimit(-1); limit != 16*liveBytes {
		t.Errorf("limit is %d bytes, expected the requested %d", limit, 16*liveBytes)
	}
	LimitMemory(ctx, liveBytes/2)
	if limit := debug.SetMemoryLimit(-1); limit <= liveBytes || limit > 2*liveBytes {
		t.Errorf("limit is %d bytes, expected a little more than the live %d", limit, liveBytes)
	}
	runtime.KeepAlive(live)
}

func TestLimitMemoryLeavesHeadroomAboveALargeHeap(t *testing.T) {
	const liveBytes, minHeadroomBytes = 2 << 30, 16 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	live := make([]byte, liveBytes) // It is never touched.
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	LimitMemory(ctx, liveBytes/2)
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(live)
	if statistics.NextGC < liveBytes+minHeadroomBytes {
		t.Errorf("the next collection is at %d bytes, expected at least %d above the live %d", statistics.NextGC, minHeadroomBytes, liveBytes)
	}
}
