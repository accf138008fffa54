package flow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// journal/window-limits.md has the attempts to fix the cases in this file.

func runSeed(seed uint64, newModel func(*rand.Rand) clusterModel) modelResult {
	random := rand.New(rand.NewPCG(seed, 1))
	return newModel(random).run(random)
}

func TestKnownIssueSteepLossOfCapacityDelaysACertificate(t *testing.T) {
	scenarios := listSlowdowns()
	burst := scenarios[slices.IndexFunc(scenarios, func(listed scenario) bool { return listed.name == "slowdown by 6 during a burst" })]
	if result := runSeed(1174, burst.newModel); result.maxLatency <= 3*time.Second {
		t.Errorf("the longest latency is %v, expected the known issue", result.maxLatency)
	}
}

func TestKnownIssueWritesAreRefusedBelowTheCapacity(t *testing.T) {
	for name, newModel := range map[string]func(*rand.Rand) clusterModel{
		"certificates become 2s late": func(*rand.Rand) clusterModel {
			return clusterModel{end: 30 * time.Second, getLoad: newConstant(5000.0), getCapacity: newConstant(modelCapacity), getDelay: newPulse(changeTime, endTime, 2*time.Second, 4*ms)}
		},
		"a load starts on 1,000 voters": func(random *rand.Rand) clusterModel {
			getDelay := func(time.Duration) time.Duration { return drawDuration(random, 500*ms, 1200*ms) }
			return clusterModel{interval: 500 * ms, end: 30 * time.Second, getLoad: newPulse(changeTime, endTime, 5000.0, 0), getCapacity: newConstant(8000.0), getDelay: getDelay}
		},
	} {
		if runSeed(0, newModel).refusedCount == 0 {
			t.Errorf("%s: no write was refused, expected the known issue", name)
		}
	}
}

// The pauses of seed 50 leave 87.8% of the capacity. Every other seed must meet the limits.
func TestKnownIssueShortOverloadWithPausesLosesThroughput(t *testing.T) {
	for seed := range uint64(100) {
		result := runSeed(seed, func(random *rand.Rand) clusterModel {
			return clusterModel{start: changeTime, end: 30 * time.Second, getLoad: newConstant(10_000.0), getCapacity: newConstant(5000.0), getPause: newPauses(random, 200*ms, 500*ms)}
		})
		if (result.rate < 0.85*5000) != (seed == 50) || result.maxLatency > 1500*ms {
			t.Errorf("seed %d: %+v, expected a latency of at most 1.5s, and a rate below 85%% of the capacity only for seed 50", seed, result)
		}
	}
}

// The smallest window holds over 2 s of these writes, and a new leader can add a second one.
func TestKnownIssueElectionsDelayAnOverloadOfExpensiveWrites(t *testing.T) {
	result := runSeed(0, newExpensiveOverloadWithElections)
	if result.maxLatency <= 3*time.Second {
		t.Errorf("the longest latency is %v, expected the known issue", result.maxLatency)
	}
}

// The rate grows once in a round trip, and each term has about two.
func TestKnownIssueShortTermsFailWritesBelowTheCapacity(t *testing.T) {
	result := runSeed(0, func(random *rand.Rand) clusterModel {
		return clusterModel{
			start: changeTime, end: 40 * time.Second, getLoad: newConstant(150.0), getCapacity: newConstant(500.0), getDelay: newConstant(300 * ms), writeBytes: 2700,
			interruptions: drawSeries(random, election, 1500*ms, 400*ms, 10),
		}
	})
	if result.refusedCount == 0 {
		t.Error("no write was refused, expected the known issue")
	}
}

// Without the room for recurring stalls, over 90 of the seeds have refusals.
func TestKnownIssueStallsWithShortGapsCanRefuseALightLoad(t *testing.T) {
	refusingCount := 0
	for seed := range uint64(100) {
		refusingCount += min(runSeed(seed, flappingLinks{850 * ms, 100 * ms, 20 * ms}.newModel).refusedCount, 1)
	}
	if refusingCount == 0 || refusingCount > 40 {
		t.Errorf("%d of 100 seeds had a refusal, expected the known issue in 1 to 40", refusingCount)
	}
}

// The gaps are too short to show that the quorum is saturated before the window has grown.
func TestKnownIssueStallsWithShortGapsCanDelayACertificate(t *testing.T) {
	worst := scenario{newModel: func(random *rand.Rand) clusterModel {
		model := flappingLinks{800 * ms, 300 * ms, 10 * ms}.newModel(random)
		model.getLoad, model.getCapacity, model.getPause = newConstant(4500.0), newConstant(5000.0), newPauses(random, 200*ms, 500*ms)
		return model
	}}.runSeeds(100)
	if worst.maxLatency <= 3*time.Second {
		t.Errorf("the longest latency is %v, expected the known issue", worst.maxLatency)
	}
	t.Logf("%+v", worst)
}

// countRefusalsAfterACrash returns how many of the writes that arrive in the 2 minutes after an outage of 6 s are refused.
// load arrive in each testInterval, and a block takes 100, or coldCapacity in the first 15 s.
func countRefusalsAfterACrash(load, coldCapacity int) (refusedCount int) {
	const outage, coldTime = 6 * time.Second, 15 * time.Second
	d, getCapacity := newQueueDriver(), newPulse(0, coldTime, coldCapacity, 100)
	d.ReportCertificate(d.now)
	d.now = d.now.Add(outage)
	d.addRequest(listNames("backlog", load*int(outage/testInterval))...)
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += testInterval {
		d.addRequest(listNames(fmt.Sprint(elapsed), load)...)
		_, refused := d.takeAfter(testInterval, getCapacity(elapsed))
		refusedCount += len(slices.DeleteFunc(refused, func(name string) bool { return strings.HasPrefix(name, "backlog") }))
	}
	return refusedCount
}

// A replica with a cold cache has about half of its capacity. journal/bugs/slow-restarts.md has the runs of real clusters.
func TestKnownIssueCrashNearTheCapacityFailsWrites(t *testing.T) {
	for _, current := range []struct {
		load, coldCapacity int
		isRefusalExpected  bool
	}{{98, 100, true}, {90, 50, true}, {90, 100, false}, {50, 50, false}} {
		if count := countRefusalsAfterACrash(current.load, current.coldCapacity); (count > 0) != current.isRefusalExpected {
			t.Errorf("%d writes were refused, expected %+v", count, current)
		}
	}
}
