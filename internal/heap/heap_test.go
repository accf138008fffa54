package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestPrefaultGrowsHeapToGoal(t *testing.T) {
	const liveBytes = 128 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	live := make([]byte, liveBytes)
	Prefault(t.Context())
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(live)
	if statistics.HeapSys < liveBytes*13/8 || statistics.HeapAlloc > liveBytes*5/4 {
		t.Errorf("heap has %d bytes of which %d are allocated, expected about %d and %d", statistics.HeapSys, statistics.HeapAlloc, liveBytes*9/5, liveBytes)
	}
}
