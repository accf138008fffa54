package consensus

import (
	"testing"
	"time"
)

func TestLeaderClockIgnoresAQueuedHeartbeatAndFollowsAStep(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	var clock leaderClock
	requireOffset := func(term uint64, expected ClockOffset) {
		t.Helper()
		if actual := clock.getOffset(term); actual != expected {
			t.Fatalf("the offset in term %d is %+v, expected %+v", term, actual, expected)
		}
	}
	clock.addHeartbeat(1, clockSample{-roundTrip / 2, roundTrip})
	for range leaderClockSampleCount - 1 {
		clock.addHeartbeat(1, clockSample{-time.Second - roundTrip/2, roundTrip})
		requireOffset(1, ClockOffset{0, roundTrip / 2})
	}
	clock.addHeartbeat(1, clockSample{-time.Second - roundTrip/2, roundTrip})
	requireOffset(1, ClockOffset{-time.Second, roundTrip / 2})
	requireOffset(2, ClockOffset{})
	clock.addHeartbeat(2, clockSample{-2 * time.Second, 0})
	requireOffset(2, ClockOffset{-2 * time.Second, 0})
}
