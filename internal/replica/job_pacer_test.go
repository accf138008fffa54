package replica

import (
	"testing"
	"time"
)

// A step that is slower than the block interval must not make execution fall behind the log.
func TestJobStepsTakeAtMostHalfOfTheTime(t *testing.T) {
	const interval, duration = 100 * time.Millisecond, time.Minute
	for _, stepTime := range []time.Duration{10 * time.Millisecond, 130 * time.Millisecond, 2 * time.Second} {
		for _, leaderDelay := range []time.Duration{-5 * time.Millisecond, 5 * time.Millisecond} {
			var pacer jobPacer
			origin := time.Unix(1e9, 0)
			pacer.addBlock(origin, 1, false, true)
			var busyTime, certified time.Duration
			var timestamp int64
			for now := time.Millisecond; now < duration; now += time.Millisecond {
				if now == certified+leaderDelay {
					pacer.addBlock(origin.Add(now), timestamp, true, true)
				}
				if now == certified {
					pacer.addCertificate(origin.Add(now), timestamp)
				}
				if now%interval == 0 && pacer.startStep(origin.Add(now)) {
					if now < certified {
						t.Fatalf("a step of %v starts at %v, expected none before the last one's certificate at %v", stepTime, now, certified)
					}
					busyTime, certified, timestamp = busyTime+stepTime, now+stepTime, now.Microseconds()
				}
			}
			if minTime := duration / (2*stepTime + interval) * stepTime; busyTime < minTime || busyTime > duration/2 {
				t.Errorf("steps of %v took %v, expected %v to %v", stepTime, busyTime, minTime, duration/2)
			}
		}
	}
}

func TestJobPacerNeedsJobsAndSurvivesALostBlock(t *testing.T) {
	var pacer jobPacer
	now := time.Unix(1e9, 0)
	if pacer.startStep(now) {
		t.Error("a step starts without a job")
	}
	pacer.addBlock(now, 1, false, true)
	pacer.startStep(now)
	if pacer.cancelStep(); !pacer.startStep(now) {
		t.Error("no step starts after the last one was canceled")
	}
}
