package bench

import (
	"testing"
	"time"
)

func TestSearchEndsWithFullTrialNearCapacity(t *testing.T) {
	const duration = 30 * time.Second
	for _, test := range []struct{ shortCapacity, longCapacity, lowest, highest float64 }{
		{37_000, 37_000, 34_900, 37_000},
		{37_000, 30_000, 26_400, 30_000},
		{400, 400, 375, 400},
		{0, 0, minReadRate, minReadRate},
		{37_000, 0, 18_000, 20_000},
	} {
		var lastRate float64
		var isLastComplete bool
		trialCount := 0
		searchReadRate(t.Context(), duration, func(rate float64, trialDuration time.Duration, mayStopEarly bool) bool {
			trialCount++
			capacity := test.shortCapacity
			if trialDuration == duration {
				capacity = test.longCapacity
			}
			// The third trial fails by chance.
			passes := rate <= capacity && trialCount != 3
			lastRate, isLastComplete = rate, trialDuration == duration && (passes || !mayStopEarly)
			return passes
		})
		if lastRate < test.lowest || lastRate > test.highest || !isLastComplete {
			t.Errorf("%+v: the last trial had rate %v and was complete: %v", test, lastRate, isLastComplete)
		}
	}
}
