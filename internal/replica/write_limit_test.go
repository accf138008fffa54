package replica

import (
	"testing"
	"time"
)

// runWriteQueue offers writes for 30 s to a first-in, first-out cluster with a capacity in writes per
// second, which finishes nothing for outage from second 10 on. It describes the writes after second 10.
func runWriteQueue(offered, capacity int, outage time.Duration) (refusedCount, finishedCount int, worstLatency time.Duration) {
	const step, warmUp = 100 * time.Millisecond, 10 * time.Second
	limit, origin := writeLimit{limit: initialWriteLimit}, time.Unix(1_000_000, 0)
	var arrivals []time.Time
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += step {
		now := origin.Add(elapsed)
		if elapsed == warmUp {
			refusedCount, finishedCount, worstLatency = 0, 0, 0
		}
		if elapsed < warmUp || elapsed >= warmUp+outage {
			for _, arrival := range arrivals[:min(len(arrivals), capacity/10)] {
				limit.addSample(now, 1, now.Sub(arrival), step)
				arrivals, finishedCount, worstLatency = arrivals[1:], finishedCount+1, max(worstLatency, now.Sub(arrival))
			}
		}
		for range offered / 10 {
			if limit.admit(now, len(arrivals)) {
				arrivals = append(arrivals, now)
			} else {
				refusedCount++
			}
		}
	}
	return refusedCount, finishedCount, worstLatency
}

func TestOverloadKeepsWritesPromptAtFullCapacity(t *testing.T) {
	for _, capacity := range []int{2000, 20_000} {
		for _, offered := range []int{capacity * 3 / 2, capacity * 6} {
			if _, finishedCount, latency := runWriteQueue(offered, capacity, 0); finishedCount < 19*capacity || latency > 1200*time.Millisecond {
				t.Errorf("at %d of %d writes/s, %d finished in up to %v, expected %d within 1.2s", offered, capacity, finishedCount, latency, 19*capacity)
			}
		}
	}
}

func TestFailoverRefusesNoWrite(t *testing.T) {
	for _, offered := range []int{100, 5000, 20_000} {
		if refusedCount, _, _ := runWriteQueue(offered, offered*3/2, 2500*time.Millisecond); refusedCount > 0 {
			t.Errorf("%d writes were refused at %d writes/s, expected none", refusedCount, offered)
		}
	}
}
