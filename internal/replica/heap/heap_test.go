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
	lender := Lender{HeapBytes: heapBytes, WithholdTransferBytes: func(int64) int64 { return 0 }, SetLoanLimit: func(int64) int64 { return 0 }}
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
	const heapBytes, transferBytes, lendableBytes = 400 << 20, 100 << 20, 75 << 20
	type outcome struct{ offeredBytes, withheldBytes, limitBytes int64 }
	var neededBytes, borrowedBytes int64
	var actual outcome
	lender := Lender{
		HeapBytes: heapBytes, TransferBytes: transferBytes,
		WithholdTransferBytes: func(byteCount int64) int64 {
			actual.withheldBytes = byteCount
			return neededBytes
		},
		SetLoanLimit: func(byteCount int64) int64 {
			actual.offeredBytes = byteCount
			return borrowedBytes
		},
	}
	quiet, flooded := usage{liveBytes: 100 << 20, overheadBytes: 20 << 20}, usage{liveBytes: 500 << 20, overheadBytes: 20 << 20}
	quietBytes, now := getMinLimitBytes(quiet), time.Unix(0, 0)
	idleBytes := heapBytes - quietBytes + lendableBytes
	for _, step := range []struct {
		name                       string
		delay                      time.Duration
		current                    usage
		neededBytes, borrowedBytes int64
		expected                   outcome
	}{
		{"nothing borrowed", 0, quiet, 0, 0, outcome{idleBytes, 0, heapBytes}},
		{"all borrowed", time.Second, quiet, 0, idleBytes, outcome{idleBytes, 0, quietBytes + transferBytes - lendableBytes}},
		{"transfers", time.Second, quiet, transferBytes, idleBytes, outcome{idleBytes - lendableBytes, lendableBytes, quietBytes}},
		{"flood", time.Second, flooded, 0, 10 << 20, outcome{0, lendableBytes, getMinLimitBytes(flooded)}},
		{"nearly returned", time.Second, flooded, 0, 0, outcome{0, 10 << 20, getMinLimitBytes(flooded)}},
		{"after the flood", peakPeriod, quiet, 0, 0, outcome{0, 0, heapBytes}},
		{"long after the flood", peakPeriod, quiet, 0, 0, outcome{idleBytes, 0, heapBytes}},
	} {
		now, neededBytes, borrowedBytes = now.Add(step.delay), step.neededBytes, step.borrowedBytes
		if actual.limitBytes = lender.updateLoan(now, step.current); actual != step.expected {
			t.Errorf("%s: the outcome is %+v, expected %+v", step.name, actual, step.expected)
		}
	}
}
