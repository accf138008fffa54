package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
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

// runLender runs a Lender whose cache borrows nothing.
func runLender(ctx context.Context, heapBytes int64) {
	lender := Lender{HeapBytes: heapBytes, WithholdConnectionBytes: func(int64) int64 { return 0 }, SetLoanLimit: func(int64) int64 { return 0 }}
	lender.Run(ctx)
}

func TestLimitStaysAboveTheLiveData(t *testing.T) {
	const liveBytes = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	live := make([]byte, liveBytes)
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runLender(ctx, 16*liveBytes)
	if limit := debug.SetMemoryLimit(-1); limit != 16*liveBytes {
		t.Errorf("limit is %d bytes, expected the requested %d", limit, 16*liveBytes)
	}
	runLender(ctx, liveBytes/2)
	if limit := debug.SetMemoryLimit(-1); limit <= liveBytes || limit > 2*liveBytes {
		t.Errorf("limit is %d bytes, expected a little more than the live %d", limit, liveBytes)
	}
	runtime.KeepAlive(live)
}

func TestLimitLeavesHeadroomAboveALargeHeap(t *testing.T) {
	const liveBytes, minHeadroomBytes = 2 << 30, 16 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	live := make([]byte, liveBytes) // It is never touched.
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runLender(ctx, liveBytes/2)
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(live)
	if statistics.NextGC < liveBytes+minHeadroomBytes {
		t.Errorf("the next collection is at %d bytes, expected at least %d above the live %d", statistics.NextGC, minHeadroomBytes, liveBytes)
	}
}

func TestLoanFollowsTheRecentPeakOfTheNeed(t *testing.T) {
	const heapBytes, connectionBytes, lendableBytes = 400 << 20, 160 << 20, 120 << 20
	type outcome struct{ offeredBytes, withheldBytes, limitBytes int64 }
	var usedBytes, borrowedBytes int64
	var actual outcome
	lender := Lender{
		HeapBytes: heapBytes, ConnectionBytes: connectionBytes,
		WithholdConnectionBytes: func(byteCount int64) int64 {
			actual.withheldBytes = byteCount
			return usedBytes
		},
		SetLoanLimit: func(byteCount int64) int64 {
			actual.offeredBytes = byteCount
			return borrowedBytes
		},
	}
	quiet, busy, flooded := usage{liveBytes: 100 << 20}, usage{liveBytes: 280 << 20}, usage{liveBytes: 500 << 20}
	now := time.Unix(1, 0)
	for _, step := range []struct {
		name                     string
		delay                    time.Duration
		current                  usage
		usedBytes, borrowedBytes int64
		expected                 outcome
	}{
		{"nothing borrowed", 0, quiet, 0, 0, outcome{lendableBytes, 0, heapBytes}},
		{"all borrowed", time.Second, quiet, 0, lendableBytes, outcome{lendableBytes, 0, heapBytes - lendableBytes}},
		{"connections", time.Second, quiet, 40 << 20, lendableBytes, outcome{80 << 20, lendableBytes, heapBytes - lendableBytes}},
		{"live data", time.Second, busy, 0, 80 << 20, outcome{heapBytes - getMinLimitBytes(busy), lendableBytes, getMinLimitBytes(busy)}},
		{"flood", time.Second, flooded, 0, 0, outcome{0, 80 << 20, getMinLimitBytes(flooded)}},
		{"after the flood", peakPeriod, quiet, 0, 0, outcome{0, 0, heapBytes}},
		{"long after the flood", peakPeriod, quiet, 0, 0, outcome{lendableBytes, 0, heapBytes}},
	} {
		now, usedBytes, borrowedBytes = now.Add(step.delay), step.usedBytes, step.borrowedBytes
		if actual.limitBytes = lender.updateLoan(now, step.current); actual != step.expected {
			t.Errorf("%s: the outcome is %+v, expected %+v", step.name, actual, step.expected)
		}
	}
}
