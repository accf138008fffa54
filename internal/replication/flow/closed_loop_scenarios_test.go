package flow

import (
	"testing"
	"time"
)

const loopSeedCount = 3

func TestOverloadKeepsTheCapacityAtEachBlockInterval(t *testing.T) {
	for _, interval := range []time.Duration{20 * ms, 100 * ms, 200 * ms, 300 * ms, 400 * ms, 500 * ms} {
		for seed := range uint64(loopSeedCount) {
			if result := (closedLoop{interval: interval, load: 3, end: 30 * time.Second}).run(seed); result.share < 0.9 || result.maxLatency > 1500*ms {
				t.Errorf("interval %v, seed %d: the result is %+v, expected a share of 0.9 and a latency of at most 1.5s", interval, seed, result)
			}
		}
	}
}

// With these waits, one voter alone has a share of 0.65.
func TestWaitsOfABareQuorumDoNotShrinkItsBlocks(t *testing.T) {
	for voterCount, minShare := range map[int]float64{7: 0.45, 11: 0.38, 31: 0.28} {
		for seed := range uint64(loopSeedCount) {
			model := closedLoop{voterCount: voterCount, quorum: voterCount, load: 1.5, meanWait: 50 * ms, end: time.Minute}
			if result := model.run(seed); result.share < minShare || result.maxLatency > 1200*ms {
				t.Errorf("%d voters, seed %d: the result is %+v, expected a share of %v and a latency of at most 1.2s", voterCount, seed, result, minShare)
			}
		}
	}
}

func TestSlowVoterOfABareQuorumSizesTheWindow(t *testing.T) {
	for _, slowdown := range []float64{2, 5, 20} {
		model := closedLoop{voterCount: 31, quorum: 31, slowdown: slowdown, load: 1.5, meanWait: 20 * ms, end: 40 * time.Second}
		if result := model.run(0); result.share < 0.5/slowdown || result.maxLatency > 1200*ms {
			t.Errorf("slowdown %v: the result is %+v, expected half of that voter's capacity and a latency of at most 1.2s", slowdown, result)
		}
	}
}

// Its capacity falls to a sixth of the load, or to a third of what it was in an overload.
func TestSuddenSlowdownOfOneNeededVoterKeepsTheCertificateLimit(t *testing.T) {
	for load, slowdown := range map[float64]float64{0.1: 60, 0.5: 12, 1.5: 3} {
		for seed := range uint64(loopSeedCount) {
			model := closedLoop{voterCount: 31, quorum: 31, slowdown: slowdown, slowdownStart: 12 * time.Second, load: load, end: 25 * time.Second}
			if result := model.run(seed); result.maxLatency > 3*time.Second {
				t.Errorf("load %v, seed %d: the result is %+v, expected a latency of at most 3s", load, seed, result)
			}
		}
	}
}

// newCrash returns a model whose capacity is a share of about 0.92.
func newCrash(load float64, outage time.Duration, coldSlowdown float64) closedLoop {
	return closedLoop{load: load, meanWait: 5 * ms, outage: outage, coldTime: 8 * time.Second, coldSlowdown: coldSlowdown, end: 80 * time.Second}
}

func TestCrashAtHalfTheCapacityFailsNoCall(t *testing.T) {
	for _, model := range []closedLoop{newCrash(0.5, 4*time.Second, 2), newCrash(0.5, 7*time.Second, 2), newCrash(0.5, 8*time.Second, 1.5)} {
		for seed := range uint64(loopSeedCount) {
			if result := model.run(seed); result.failedCount > 0 {
				t.Errorf("%+v, seed %d: the result is %+v, expected no failure", model, seed, result)
			}
		}
	}
}
