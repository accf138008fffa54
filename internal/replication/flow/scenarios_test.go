package flow

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms = time.Millisecond
	// modelCapacity is the writes per second of healthy replicas.
	modelCapacity = 35_000.0
	// changeTime is when the conditions of a model change, and endTime is after its end.
	changeTime, endTime = 10 * time.Second, time.Hour
)

// scenario is a model with limits for its worst seed. A limit of 0 does not apply. maxWait and p99 allow no refusal.
type scenario struct {
	name     string
	limits   modelResult
	newModel func(*rand.Rand) clusterModel
}

// listSlowdowns returns scenarios in which execution suddenly becomes slower than the load. They protect
// the promise that a stored write is under a signed root within 3 seconds.
func listSlowdowns() (scenarios []scenario) {
	const lightLoad = 350.0
	for _, slowdown := range []struct {
		factor     float64
		maxLatency time.Duration
	}{{3.5, 2 * time.Second}, {6, 3 * time.Second}} {
		factor, limits := slowdown.factor, modelResult{maxLatency: slowdown.maxLatency}
		for _, load := range []float64{lightLoad, 3000, 10_000} {
			scenarios = append(scenarios, scenario{fmt.Sprintf("slowdown by %v at %v writes per second", factor, load), limits, func(random *rand.Rand) clusterModel {
				slowdownTime := drawDuration(random, changeTime, changeTime+time.Second)
				return clusterModel{end: 25 * time.Second, getLoad: newConstant(load), getCapacity: newPulse(slowdownTime, endTime, load/factor, modelCapacity)}
			}})
		}
		scenarios = append(scenarios, scenario{fmt.Sprintf("slowdown by %v during a burst", factor), limits, func(random *rand.Rand) clusterModel {
			slowdownTime := drawDuration(random, changeTime, changeTime+400*ms)
			return clusterModel{
				end: 25 * time.Second, getLoad: newPulse(changeTime, changeTime+100*ms, 11*lightLoad, lightLoad),
				getCapacity: newPulse(slowdownTime, endTime, lightLoad/factor, modelCapacity),
			}
		}}, scenario{fmt.Sprintf("slowdown by %v after slow links have recovered", factor), limits, func(random *rand.Rand) clusterModel {
			slowdownTime := drawDuration(random, changeTime+2*time.Second, changeTime+3*time.Second)
			return clusterModel{
				start: slowdownTime, end: 25 * time.Second, getLoad: newConstant(3000.0), getDelay: newPulse(time.Second, changeTime, time.Second, 4*ms),
				getCapacity: newPulse(slowdownTime, endTime, 3000/factor, modelCapacity),
			}
		}}, scenario{fmt.Sprintf("slowdown by %v just after an overload", factor), limits, func(random *rand.Rand) clusterModel {
			slowdownTime := changeTime + drawDuration(random, 30*ms, 600*ms)
			return clusterModel{start: changeTime, end: 25 * time.Second, getLoad: newConstant(lightLoad), getCapacity: newPulse(changeTime, slowdownTime, modelCapacity, lightLoad/factor)}
		}})
	}
	// The earlier load leaves a rate at which one block would take the whole queue.
	for _, earlierLoad := range []float64{1400, 10_000} {
		scenarios = append(scenarios, scenario{fmt.Sprintf("slowdown by 3 just after a load of %v", earlierLoad), modelResult{maxLatency: 3 * time.Second}, func(random *rand.Rand) clusterModel {
			slowdownTime := changeTime + drawDuration(random, 200*ms, 600*ms)
			return clusterModel{
				end: 25 * time.Second, getLoad: newPulse(0, changeTime, earlierLoad, 100), getCapacity: newPulse(slowdownTime, endTime, 100.0/3, modelCapacity),
				emptyBlockCost: 3 * ms,
			}
		}})
	}
	return append(scenarios, scenario{"overload by writes of 25 ms each", modelResult{maxLatency: 2200 * ms}, func(*rand.Rand) clusterModel {
		return clusterModel{end: time.Minute, getLoad: newPulse(time.Second, endTime, 100.0, 0), getCapacity: newConstant(40.0)}
	}}, scenario{"from 1s after a slowdown by 3", modelResult{maxLatency: 2 * time.Second}, func(*rand.Rand) clusterModel {
		return clusterModel{start: changeTime + time.Second, end: time.Minute, getLoad: newConstant(3 * 555.0), getCapacity: newPulse(changeTime, endTime, 555, modelCapacity)}
	}}, scenario{"new leader of an overloaded cluster", modelResult{maxLatency: 2 * time.Second}, func(*rand.Rand) clusterModel {
		return clusterModel{end: changeTime, getLoad: newPulse(tickInterval, 6*tickInterval, 20*lightLoad, lightLoad), getCapacity: newConstant(lightLoad / 3.5)}
	}})
}

// listOverloads returns scenarios in which the window must keep the replicas busy and the latency short.
func listOverloads() (scenarios []scenario) {
	// The model checks at most 83,000 signatures a second.
	for _, capacity := range []float64{1100, 11_000, 75_000} {
		scenarios = append(scenarios, scenario{fmt.Sprintf("overload at a capacity of %v", capacity), modelResult{rate: 0.95 * capacity, maxLatency: time.Second}, func(*rand.Rand) clusterModel {
			return clusterModel{
				interval: 120 * ms, start: changeTime, end: 30 * time.Second,
				getLoad: newPulse(time.Second, endTime, 10*capacity, 0), getCapacity: newConstant(capacity), getDelay: newConstant(20 * ms),
			}
		}})
	}
	return append(scenarios, scenario{"overload after slow links have recovered", modelResult{rate: 0.95 * 5000, maxLatency: time.Second}, func(*rand.Rand) clusterModel {
		return clusterModel{start: 20 * time.Second, end: 30 * time.Second, getLoad: newConstant(10_000.0), getCapacity: newConstant(5000.0), getDelay: newPulse(time.Second, changeTime, time.Second, 4*ms)}
	}}, scenario{"overload of a long pipeline", modelResult{rate: 0.75 * 20_000, maxLatency: 1200 * ms}, func(*rand.Rand) clusterModel {
		return clusterModel{start: changeTime, end: 30 * time.Second, getLoad: newConstant(25_000.0), getCapacity: newConstant(20_000.0), extraStageCount: 2, getDelay: newConstant(40 * ms)}
	}}, scenario{"overload with a wait for memory after each block", modelResult{rate: 0.9 * 8000, maxLatency: 2 * time.Second}, func(*rand.Rand) clusterModel {
		return clusterModel{start: changeTime, end: 30 * time.Second, getLoad: newConstant(20_000.0), getCapacity: newConstant(16_000.0), cleanupShare: 2}
	}}, scenario{"overload with pauses", modelResult{rate: 0.88 * 5000, maxLatency: 1500 * ms}, func(random *rand.Rand) clusterModel {
		// The pauses take 9% of the time on average.
		return clusterModel{start: changeTime, end: 90 * time.Second, getLoad: newConstant(10_000.0), getCapacity: newConstant(5000.0), getPause: newPauses(random, 200*ms, 500*ms)}
	}}, scenario{"short overload with pauses", modelResult{rate: 0.85 * 5000, maxLatency: 1500 * ms}, func(random *rand.Rand) clusterModel {
		return clusterModel{start: changeTime, end: 30 * time.Second, getLoad: newConstant(10_000.0), getCapacity: newConstant(5000.0), getPause: newPauses(random, 200*ms, 500*ms)}
	}})
}

// listDelays returns scenarios with enough capacity, in which the window must not hold writes back for long.
func listDelays() []scenario {
	scenarios := []scenario{
		{"checkpoints", modelResult{maxWait: 700 * ms}, func(random *rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(26_000.0), getPause: newPauses(random, 200*ms, 500*ms)}
		}},
		{"stalls of 1s", modelResult{maxWait: 1200 * ms}, func(random *rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(20_000.0), getPause: newPauses(random, 900*ms, time.Second)}
		}},
		{"a disk whose speed varies", modelResult{p99: time.Second}, func(random *rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(20_000.0), getCapacity: newVaryingCapacity(random, 16_000, 50_000), blockCost: 15 * ms}
		}},
		{"a long pipeline on a disk whose speed varies", modelResult{p99: time.Second}, func(random *rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(20_000.0), getCapacity: newVaryingCapacity(random, 26_000, 50_000), extraStageCount: 2, getDelay: newConstant(40 * ms)}
		}},
		{"blocks with a high fixed cost", modelResult{maxWait: time.Second}, func(*rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(5000.0), blockCost: 120 * ms}
		}},
		{"a load that starts", modelResult{maxWait: 600 * ms}, func(*rand.Rand) clusterModel {
			return clusterModel{getLoad: newPulse(changeTime, endTime, 30_000.0, 0)}
		}},
		{"a load that starts on a large cluster", modelResult{maxWait: time.Second}, func(random *rand.Rand) clusterModel {
			getDelay := func(time.Duration) time.Duration { return drawDuration(random, 50*ms, 150*ms) }
			return clusterModel{interval: 120 * ms, getLoad: newPulse(changeTime, endTime, 20_000.0, 0), getDelay: getDelay}
		}},
		{"execution that becomes late", modelResult{maxWait: 1200 * ms}, func(random *rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(350.0), getDelay: newPulse(changeTime, endTime, drawDuration(random, 400*ms, 900*ms), 4*ms)}
		}},
		{"links that become slow", modelResult{maxWait: 1200 * ms}, func(*rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(5000.0), getDelay: newPulse(changeTime, endTime, 800*ms, 4*ms)}
		}},
		{"1,000 voters", modelResult{maxWait: time.Second}, func(random *rand.Rand) clusterModel {
			getDelay := func(time.Duration) time.Duration { return drawDuration(random, 500*ms, 1200*ms) }
			return clusterModel{interval: 500 * ms, getLoad: newConstant(5000.0), getCapacity: newConstant(8000.0), getDelay: getDelay}
		}},
		{"certificates of 0.5s to 1.5s", modelResult{rate: 0.95 * 5500}, func(random *rand.Rand) clusterModel {
			getDelay := func(now time.Duration) time.Duration {
				return newPulse(time.Second, endTime, drawDuration(random, 500*ms, 1500*ms), 20*ms)(now)
			}
			return clusterModel{interval: 120 * ms, start: 30 * time.Second, end: time.Minute, getLoad: newConstant(5500.0), getCapacity: newConstant(11_000.0), getDelay: getDelay, isLoadSmooth: true}
		}},
		{"certificates that become 2s late", modelResult{maxWait: modelMaxWait}, func(*rand.Rand) clusterModel {
			return clusterModel{getLoad: newConstant(5000.0), getDelay: newPulse(changeTime, endTime, 2*time.Second, 4*ms)}
		}},
		{"a load that starts on 1,000 voters", modelResult{maxWait: modelMaxWait}, func(random *rand.Rand) clusterModel {
			getDelay := func(time.Duration) time.Duration { return drawDuration(random, 500*ms, 1200*ms) }
			return clusterModel{interval: 500 * ms, getLoad: newPulse(changeTime, endTime, 5000.0, 0), getCapacity: newConstant(8000.0), getDelay: getDelay}
		}},
		{"new leader with late execution", modelResult{maxWait: modelMaxWait}, func(random *rand.Rand) clusterModel {
			return clusterModel{start: 1, end: changeTime, getLoad: newPulse(tickInterval, 6*tickInterval, 11*350.0, 350), getDelay: newConstant(drawDuration(random, 300*ms, 900*ms))}
		}},
	}
	for index, listed := range scenarios {
		scenarios[index].newModel = func(random *rand.Rand) clusterModel {
			model := listed.newModel(random)
			if model.start, model.end = cmp.Or(model.start, changeTime), cmp.Or(model.end, 30*time.Second); model.getCapacity == nil {
				model.getCapacity = newConstant(modelCapacity)
			}
			return model
		}
	}
	return scenarios
}

// runSeeds returns the worst value of each field over seedCount runs.
func (s scenario) runSeeds(seedCount uint64) modelResult {
	worst := modelResult{rate: math.Inf(1)}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 1))
		result := s.newModel(random).run(random)
		worst = modelResult{
			min(worst.rate, result.rate), max(worst.maxLatency, result.maxLatency), max(worst.maxWait, result.maxWait), max(worst.p99, result.p99),
			max(worst.refusedCount, result.refusedCount),
		}
	}
	return worst
}

func (s scenario) check(t *testing.T) {
	worst, limits := s.runSeeds(100), s.limits
	exceeds := func(value, limit time.Duration) bool { return limit != 0 && value > limit }
	if t.Logf("%+v", worst); worst.rate < limits.rate || exceeds(worst.maxLatency, limits.maxLatency) || exceeds(worst.maxWait, limits.maxWait) ||
		exceeds(worst.p99, limits.p99) || (limits.maxWait+limits.p99 != 0 && worst.refusedCount > 0) {
		t.Errorf("expected the limits %+v", limits)
	}
}

func TestWindowScenarios(t *testing.T) {
	for _, current := range slices.Concat(listSlowdowns(), listOverloads(), listDelays(), listInterruptions()) {
		t.Run(current.name, current.check)
	}
}

func TestWritesThatBecomeExpensiveKeepTheLimits(t *testing.T) {
	for _, listed := range listSlowdowns() {
		t.Run(listed.name, listed.withExpensiveWrites().check)
	}
}

func (s scenario) withExpensiveWrites() scenario {
	return scenario{s.name, s.limits, func(random *rand.Rand) clusterModel {
		model := s.newModel(random)
		model.hasExpensiveWrites = true
		return model
	}}
}

func TestSteepRiseOfTheWorkDelaysNoCertificate(t *testing.T) {
	scenarios := listSlowdowns()
	burst := scenarios[slices.IndexFunc(scenarios, func(listed scenario) bool { return listed.name == "slowdown by 6 during a burst" })]
	if worst := burst.withExpensiveWrites().runSeeds(1200); worst.maxLatency > 3*time.Second {
		t.Errorf("the longest latency is %v, expected at most 3s", worst.maxLatency)
	}
}
