package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The window is full when the voters slow down, and its blocks have been proposed at the former cost.
func TestKnownIssueSuddenSlowdownExceedsTheCertificateLimit(t *testing.T) {
	const capacity, slowdownStart, end, limit = 10_000.0, 20 * time.Second, 40 * time.Second, 3 * time.Second
	for factor, isMissExpected := range map[float64]bool{2: false, 8: true} {
		model := clusterModel{
			interval: 100 * time.Millisecond, start: slowdownStart / 2, end: end,
			getLoad: newConstant(2 * capacity), getCapacity: newPulse(slowdownStart, end, capacity/factor, capacity),
		}
		if latency := model.run(rand.New(rand.NewPCG(1, 0))).maxLatency; (latency > limit) != isMissExpected {
			t.Errorf("after a slowdown by %v, a certificate took %v, expected a miss of %v to be %t", factor, latency, limit, isMissExpected)
		}
	}
}
