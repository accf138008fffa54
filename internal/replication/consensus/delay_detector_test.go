package consensus

import (
	"testing"
	"time"
)

func TestDelayDetectorReportsOnlyANewDelay(t *testing.T) {
	const interval, maxDelay, skew = 100 * time.Millisecond, 250 * time.Millisecond, -time.Second
	for name, testCase := range map[string]struct {
		getDelay         func(elapsed time.Duration) time.Duration
		expectedDuration time.Duration
	}{
		"jitter": {func(elapsed time.Duration) time.Duration { return elapsed % (3 * interval) }, 0},
		"drift":  {func(elapsed time.Duration) time.Duration { return elapsed / 100 }, 0},
		"step":   {func(elapsed time.Duration) time.Duration { return min(elapsed/time.Minute, 1) * 2 * maxDelay }, delayTimeout - interval},
	} {
		// These are the shares of the delay in the clock offset and in the round trip: both directions, or only one.
		for _, shares := range [][2]time.Duration{{1, 2}, {1, 0}, {0, 2}} {
			detector, duration := delayDetector{usualOffset: skew}, time.Duration(0)
			for now := time.Duration(0); now < 10*time.Minute; now += interval {
				if !detector.addMessage(now, skew-shares[0]*testCase.getDelay(now), shares[1]*testCase.getDelay(now), maxDelay) {
					duration += interval
				}
			}
			if duration != testCase.expectedDuration {
				t.Errorf("%s with shares %d: messages were late for %v, expected %v", name, shares, duration, testCase.expectedDuration)
			}
		}
	}
}
