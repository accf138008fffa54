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
