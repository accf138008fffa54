package bench

import (
	"context"
	"math"
	"time"
)

const (
	// A read rate meets the target if its p99 is at most latencyTarget and at most maxFailureShare of its calls fail.
	latencyTarget   = 50 * time.Millisecond
	maxFailureShare = 0.001

	initialReadRate     = 1_000
	initialAttemptCount = 6
	minReadRate         = 50
	probeDuration       = 3 * time.Second
	// searchResolution is the ratio of a failing rate to a passing one at which the bisection ends.
	searchResolution = 1.06
	// After a full-length run fails, the next one offers retryFactor times its rate.
	retryFactor = 0.88
	maxFullRuns = 6
)

// SearchStep is one rate that the search for the highest read rate tried.
type SearchStep struct {
	ReadRate            float64 `json:"read_rate"`
	DurationSeconds     float64 `json:"duration_seconds"`
	ReadP99Milliseconds float64 `json:"read_p99_ms"`
	Failures            int64   `json:"failures"`
	MeetsTarget         bool    `json:"meets_target"`
}

func (s *callStatistics) meetsTarget() bool {
	isAcceptable := func(counts *outcomeCounts) bool {
		return float64(counts.countFailures()) <= maxFailureShare*float64(counts.countAll())
	}
	return s.ReadLatency.percentile(99) <= float64(latencyTarget.Microseconds()) && isAcceptable(&s.Reads) && isAcceptable(&s.Writes)
}

// trial offers a read rate for a duration and reports whether it meets the target.
// If mayStopEarly, it may end as soon as the target is out of reach.
type trial func(readRate float64, duration time.Duration, mayStopEarly bool) bool

// searchReadRate brackets and bisects the highest read rate with short trials, and confirms it with a trial of the
// full duration. Its last trial always runs to the end: it is the result, whether or not it meets the target.
func searchReadRate(ctx context.Context, duration time.Duration, runTrial trial) {
	// One pause of a busy machine fails a short trial, so a rate counts as failing only if it fails twice.
	// The first rate gets more attempts, since a replica that has just started reads its state from disk.
	passesProbe := func(rate float64) bool {
		attemptCount := 2
		if rate == initialReadRate {
			attemptCount = initialAttemptCount
		}
		for range attemptCount {
			if ctx.Err() == nil && runTrial(rate, min(duration, probeDuration), true) {
				return true
			}
		}
		return false
	}
	passing, failing := 0.0, float64(initialReadRate)
	for passesProbe(failing) {
		passing, failing = failing, 2*failing
	}
	for failing > minReadRate && failing > passing*searchResolution && ctx.Err() == nil {
		if rate := max(math.Round((passing+failing)/2), minReadRate); passesProbe(rate) {
			passing = rate
		} else {
			failing = rate
		}
	}
	rate := max(passing, minReadRate)
	for range maxFullRuns - 1 {
		if rate == minReadRate || ctx.Err() != nil {
			break
		}
		if runTrial(rate, duration, true) {
			return
		}
		rate = max(math.Round(rate*retryFactor), minReadRate)
	}
	runTrial(rate, duration, false)
}
