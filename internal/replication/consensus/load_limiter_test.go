package consensus

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	modelSeedCount = 100
	// modelCapacity is the writes per second of healthy replicas.
	modelCapacity = 35_000.0
	// changeTime is when the conditions of a model change, and endTime is after its end.
	changeTime, endTime = 10 * time.Second, time.Hour
)

func requireMaxLatency(t *testing.T, name string, expected time.Duration, newModel func(*rand.Rand) pacerModel) {
	t.Helper()
	latency := runSeeds(modelSeedCount, newModel).maxLatency
	if t.Logf("%s: %v", name, latency); latency > expected {
		t.Errorf("%s: a certificate took %v, expected at most %v", name, latency, expected)
	}
}

func TestSlowdownOfExecutionDelaysNoCertificateForLong(t *testing.T) {
	for _, load := range []float64{350, 3000, 10_000} {
		for factor, expected := range map[float64]time.Duration{3.5: 2 * time.Second, 6: 3 * time.Second} {
			requireMaxLatency(t, fmt.Sprintf("%v writes/s, %v times the capacity", load, factor), expected, func(random *rand.Rand) pacerModel {
				slowdownTime := drawDuration(random, changeTime, changeTime+time.Second)
				return pacerModel{end: 25 * time.Second, getLoad: newConstant(load), getCapacity: newPulse(slowdownTime, endTime, load/factor, modelCapacity)}
			})
		}
	}
}

func TestSlowdownDuringABurstDelaysNoCertificateForLong(t *testing.T) {
	const load = 350.0
	for factor, expected := range map[float64]time.Duration{3.5: 2 * time.Second, 6: 3 * time.Second} {
		requireMaxLatency(t, fmt.Sprintf("a burst of 1s of the load, %v times the capacity", factor), expected, func(random *rand.Rand) pacerModel {
			slowdownTime := drawDuration(random, changeTime, changeTime+400*time.Millisecond)
			return pacerModel{
				end: 25 * time.Second, getLoad: newPulse(changeTime, changeTime+100*time.Millisecond, 11*load, load),
				getCapacity: newPulse(slowdownTime, endTime, load/factor, modelCapacity),
			}
		})
		requireMaxLatency(t, fmt.Sprintf("the backlog of an overload, %v times the capacity", factor), expected, func(random *rand.Rand) pacerModel {
			slowdownTime := changeTime + drawDuration(random, 30*time.Millisecond, 600*time.Millisecond)
			return pacerModel{start: changeTime, end: 25 * time.Second, getLoad: newConstant(load), getCapacity: newPulse(changeTime, slowdownTime, modelCapacity, load/factor)}
		})
	}
}

// A new leader has no certificate from which to learn the capacity.
func TestNewLeaderOfAnOverloadedClusterDelaysNoCertificateForLong(t *testing.T) {
	const load = 350.0
	requireMaxLatency(t, "a backlog of 2s of the load", 2*time.Second, func(*rand.Rand) pacerModel {
		return pacerModel{end: changeTime, getLoad: newPulse(TickInterval, 6*TickInterval, 20*load, load), getCapacity: newConstant(load / 3.5)}
	})
}

// A delay near the threshold of detectConstantDelay is not always recognized.
func TestNewLeaderWithLateExecutionRarelyRefusesItsBacklog(t *testing.T) {
	const load, seedCount = 350.0, 1000
	refusingCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		model := pacerModel{
			end: changeTime, getLoad: newPulse(TickInterval, 6*TickInterval, 11*load, load), getCapacity: newConstant(modelCapacity),
			getDelay: newConstant(drawDuration(random, 300*time.Millisecond, 900*time.Millisecond)),
		}
		if model.run(random).refusedCount > 0 {
			refusingCount++
		}
	}
	if refusingCount > seedCount/200 {
		t.Errorf("%d of %d seeds refuse a write, expected at most %d", refusingCount, seedCount, seedCount/200)
	}
}

func TestLoadLimiterDelaysNoWriteForLong(t *testing.T) {
	const ms = time.Millisecond
	newPauses := func(random *rand.Rand, minPause, maxPause time.Duration) func(time.Duration) time.Duration {
		nextPause := changeTime
		return func(now time.Duration) time.Duration {
			if now < nextPause {
				return 0
			}
			nextPause = now + drawDuration(random, 3*time.Second, 5*time.Second)
			return drawDuration(random, minPause, maxPause)
		}
	}
	for _, test := range []struct {
		name     string
		maxWait  time.Duration
		newModel func(*rand.Rand) pacerModel
	}{
		{"checkpoints", 700 * ms, func(random *rand.Rand) pacerModel {
			return pacerModel{getLoad: newConstant(26_000.0), getPause: newPauses(random, 200*ms, 500*ms)}
		}},
		{"stalls of 1s", 1200 * ms, func(random *rand.Rand) pacerModel {
			return pacerModel{getLoad: newConstant(20_000.0), getPause: newPauses(random, 900*ms, time.Second)}
		}},
		{"a load that starts", 600 * ms, func(*rand.Rand) pacerModel {
			return pacerModel{getLoad: newPulse(changeTime, endTime, 30_000.0, 0)}
		}},
		{"a load that starts on a large cluster", time.Second, func(random *rand.Rand) pacerModel {
			getDelay := func(time.Duration) time.Duration { return drawDuration(random, 50*ms, 150*ms) }
			return pacerModel{interval: 120 * ms, getLoad: newPulse(changeTime, endTime, 20_000.0, 0), getDelay: getDelay, commitShare: 0.4}
		}},
		{"execution that becomes late", 1200 * ms, func(random *rand.Rand) pacerModel {
			return pacerModel{getLoad: newConstant(350.0), getDelay: newPulse(changeTime, endTime, drawDuration(random, 400*ms, 900*ms), 4*ms)}
		}},
		{"links that become slow", 1200 * ms, func(*rand.Rand) pacerModel {
			return pacerModel{getLoad: newConstant(5000.0), getDelay: newPulse(changeTime, endTime, 800*ms, 4*ms), commitShare: 0.4}
		}},
	} {
		result := runSeeds(modelSeedCount, func(random *rand.Rand) pacerModel {
			model := test.newModel(random)
			model.start, model.end, model.getCapacity = changeTime, 30*time.Second, newConstant(modelCapacity)
			return model
		})
		if t.Logf("%s: %+v", test.name, result); result.refusedCount > 0 || result.maxWait > test.maxWait {
			t.Errorf("%s: expected no refusal and a wait of at most %v", test.name, test.maxWait)
		}
	}
}

func TestLeaderProposesABacklogAsSoonAsEachBlockIsCertified(t *testing.T) {
	s, backlogBytes, blockSizes := electLeader(t, 4), 10*minWindowBytes, []int{}
	s.core.config.BuildPayload = func(targetBytes int) []byte {
		size := min(targetBytes, backlogBytes)
		backlogBytes, blockSizes = backlogBytes-size, append(blockSizes, size)
		return make([]byte, size)
	}
	s.commitBlocks(1)
	start := s.now.Monotonic
	for backlogBytes > 0 {
		s.commitBlocks(1)
	}
	if elapsed := s.now.Monotonic - start; blockSizes[0] > 2*minWindowBytes || elapsed != time.Duration(len(blockSizes)-1)*TickInterval {
		t.Errorf("blocks of %v bytes took %v, expected at most %d bytes first and then one block in each tick", blockSizes, elapsed, 2*minWindowBytes)
	}
	if s.commitBlocks(1); s.now.Monotonic-start < time.Duration(len(blockSizes))*TickInterval+s.core.getBlockInterval() {
		t.Error("an empty block followed the backlog at once, expected the idle interval")
	}
}
