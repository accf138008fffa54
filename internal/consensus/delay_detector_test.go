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
		detector, duration := delayDetector{usualOffset: skew}, time.Duration(0)
		for now := time.Duration(0); now < 10*time.Minute; now += interval {
			if !detector.addMessage(now, skew-testCase.getDelay(now), maxDelay) {
				duration += interval
			}
		}
		if duration != testCase.expectedDuration {
			t.Errorf("%s: messages were late for %v, expected %v", name, duration, testCase.expectedDuration)
		}
	}
}
