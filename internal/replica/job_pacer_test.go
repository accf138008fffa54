package replica

import (
	"slices"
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
			pacer.addBlock(origin, 1, 0, true)
			var busyTime, certified time.Duration
			var timestamp int64
			for now := time.Millisecond; now < duration; now += time.Millisecond {
				if now == certified+leaderDelay {
					pacer.addBlock(origin.Add(now), timestamp, 1, true)
				}
				if now == certified {
					pacer.addCertificate(origin.Add(now), timestamp)
				}
				if now%interval == 0 && pacer.startStep(origin.Add(now), wholeStepMemoryBytes) != 0 {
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
	if pacer.startStep(now, wholeStepMemoryBytes) != 0 {
		t.Error("a step starts without a job")
	}
	pacer.addBlock(now, 1, 0, true)
	pacer.startStep(now, wholeStepMemoryBytes)
	if pacer.cancelStep(); pacer.startStep(now, wholeStepMemoryBytes) == 0 {
		t.Error("no step starts after the last one was canceled")
	}
}

// runSteps returns the divisors of stepCount steps, each of which adds getStepTime to the latency that every block has.
func runSteps(memoryBytes int64, blockLatency time.Duration, stepCount int, getStepTime func(index int, divisor uint8) time.Duration) (divisors []uint8) {
	var pacer jobPacer
	now := time.Unix(1e9, 0)
	pacer.addBlock(now, 1, 0, true)
	for index := range stepCount {
		now = now.Add(maxStepPause)
		pacer.addCertificate(now, now.Add(-blockLatency).UnixMicro())
		divisor, timestamp := pacer.startStep(now, memoryBytes), now.UnixMicro()
		now, divisors = now.Add(blockLatency+getStepTime(index, divisor)), append(divisors, divisor)
		pacer.addBlock(now, timestamp, divisor, true)
		pacer.addCertificate(now, timestamp)
	}
	return divisors
}

func TestStepsShrinkOnlyIfTheyAreSlowOrTheMemoryIsSmall(t *testing.T) {
	for _, test := range []struct {
		name                        string
		memoryBytes                 int64
		blockLatency, wholeStepTime time.Duration
		expected                    []uint8
	}{
		{"fast steps", 1 << 30, 0, 100 * time.Millisecond, []uint8{1, 1, 1}},
		{"slow links", 1 << 30, 2 * time.Second, 100 * time.Millisecond, []uint8{1, 1, 1}},
		{"slow steps", 1 << 30, 100 * time.Millisecond, 4 * time.Second, []uint8{1, 8, 8}},
		{"very slow steps", 1 << 30, 0, time.Minute, []uint8{1, maxStepDivisor, maxStepDivisor}},
		{"little memory", 128 << 20, 0, 100 * time.Millisecond, []uint8{4, 4, 4}},
	} {
		divisors := runSteps(test.memoryBytes, test.blockLatency, 3, func(_ int, divisor uint8) time.Duration { return test.wholeStepTime / time.Duration(divisor) })
		if !slices.Equal(divisors, test.expected) {
			t.Errorf("%s: the divisors are %v, expected %v", test.name, divisors, test.expected)
		}
	}
}

func TestJobsRegainTheirSpeedAfterAnOutageDuringAStep(t *testing.T) {
	divisors := runSteps(1<<30, 0, 8, func(index int, _ uint8) time.Duration {
		if index == 0 {
			return time.Hour
		}
		return 10 * time.Millisecond
	})
	if expected := []uint8{1, 64, 32, 16, 8, 4, 2, 1}; !slices.Equal(divisors, expected) {
		t.Errorf("the divisors are %v, expected %v", divisors, expected)
	}
}

func TestFixedCostNearTheTargetDoesNotShrinkTheSteps(t *testing.T) {
	divisors := runSteps(128<<20, 0, 4, func(int, uint8) time.Duration { return targetStepTime * 3 / 2 })
	if expected := []uint8{4, 4, 4, 4}; !slices.Equal(divisors, expected) {
		t.Errorf("the divisors are %v, expected %v", divisors, expected)
	}
}
