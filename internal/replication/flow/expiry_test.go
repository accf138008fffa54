package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// The load is twice the capacity from 4.5 s after the outage. Without refusals, no failure is other than a timeout.
func TestOverloadIsRefusedWhateverTimeTheCallsHaveLeft(t *testing.T) {
	for _, model := range []closedLoop{
		{outage: 7 * time.Second, timeout: 5 * time.Second},
		{outage: 7 * time.Second, timeout: 2 * time.Second},
		{outage: 7 * time.Second, slotCount: 900},
		{outage: 7 * time.Second, slotCount: 600},
		{timeout: 1200 * ms},
		{slotCount: 400},
	} {
		model.load, model.laterLoad, model.laterLoadDelay, model.end = 0.1, 2, 4500*ms, changeTime+45*time.Second
		for seed := range uint64(loopSeedCount) {
			if result := model.run(seed); result.share < 0.55 || 3*result.timeoutCount > result.failedCount {
				t.Errorf("%+v, seed %d: the result is %+v, expected a share of 0.55 and at most a third of the failures to be timeouts", model, seed, result)
			}
		}
	}
}

// measureTimeToRefusal returns when d first refuses a write, or a minute if it does not. In each testInterval,
// getLoad writes arrive with timeout, and a block takes 100.
func (d *queueDriver) measureTimeToRefusal(timeout time.Duration, getLoad func(elapsed time.Duration) int) (elapsed time.Duration) {
	for ; elapsed < time.Minute; elapsed += testInterval {
		for _, name := range listNames(fmt.Sprint(elapsed), getLoad(elapsed)) {
			d.addCall(timeout, name)
		}
		if _, refused := d.takeAfter(testInterval, 100); len(refused) > 0 {
			break
		}
	}
	return elapsed
}

func TestShortTimeoutsDoNotChangeWhenAnOverloadIsRefused(t *testing.T) {
	for _, load := range []int{110, 200, 500} {
		getLoad := func(time.Duration) int { return load }
		expected := newQueueDriver().measureTimeToRefusal(time.Minute, getLoad)
		for _, timeout := range []time.Duration{500 * ms, time.Second, 1400 * ms} {
			if actual := newQueueDriver().measureTimeToRefusal(timeout, getLoad); (actual - expected).Abs() > expected/4 {
				t.Errorf("load %d, timeout %v: the first refusal is after %v, expected about %v", load, timeout, actual, expected)
			}
		}
	}
}

func TestExpiredWritesOfBurstsCauseNoRefusal(t *testing.T) {
	// Each burst would wait for up to 1 s, and drains within its period of 5 s.
	getLoad := func(elapsed time.Duration) int { return newPulse(0, time.Second, 200, 50)(elapsed % (5 * time.Second)) }
	if elapsed := newQueueDriver().measureTimeToRefusal(500*ms, getLoad); elapsed < time.Minute {
		t.Errorf("the first refusal is after %v, expected none", elapsed)
	}
}

// Each block has room for the writes that expire before it.
func TestExpiredWritesBelowTheCapacityStartNoOverload(t *testing.T) {
	d := newQueueDriver()
	for round := range 50 {
		for _, name := range listNames(fmt.Sprint(round), 20) {
			d.addCall(30*ms, name)
		}
		if d.takeAfter(testInterval, 100); d.isOverloaded {
			t.Fatalf("block %d has started an overload at a fifth of the capacity, expected none", round)
		}
	}
}

func TestCallsWithShortTimeoutsKeepMostOfTheCapacityInAnOverload(t *testing.T) {
	for timeout, minShare := range map[time.Duration]float64{500 * ms: 0.5, 750 * ms: 0.75, time.Second: 0.8} {
		for _, load := range []float64{1.2, 3} {
			for seed := range uint64(loopSeedCount) {
				model := closedLoop{load: load, meanWait: 5 * ms, timeout: timeout, end: 30 * time.Second}
				if result := model.run(seed); result.share < minShare {
					t.Errorf("load %v, timeout %v, seed %d: the result is %+v, expected a share of %v", load, timeout, seed, result, minShare)
				}
			}
		}
	}
}

func TestKnownIssueShortTimeoutsLoseCapacityInAnOverload(t *testing.T) {
	model := closedLoop{load: 3, meanWait: 5 * ms, timeout: 500 * ms, end: 30 * time.Second}
	if result := model.run(0); result.share >= 0.8 {
		t.Errorf("the result is %+v, expected a share below 0.8 while the known issue exists", result)
	}
}

func TestLateWriteIsRefusedOnlyForABacklogOrInAnOverload(t *testing.T) {
	const writeCount = 2 * backlogWriteCount
	fullWindow := Forecast{testCost, testCost.getWork(windowTime), windowTime}
	for name, test := range map[string]struct {
		prefix                      string
		timeout                     time.Duration
		forecast                    Forecast
		isOverloaded                bool
		proposedCount, refusedCount int
	}{
		"a backlog":          {"ann/", time.Second, fullWindow, false, 0, writeCount},
		"a backlog in time":  {"ann/", 2 * time.Second, fullWindow, false, writeCount, 0},
		"a burst":            {"", time.Second, fullWindow, false, 0, 0},
		"an overload":        {"", time.Second, fullWindow, true, 0, writeCount},
		"an overstated cost": {"", time.Second, Forecast{testCost, fullWindow.uncertifiedWork, 100 * ms}, true, writeCount, 0},
		"expired calls":      {"", -ms, Forecast{}, true, 0, 0},
	} {
		d, limit := newQueueDriver(), limitWrites(writeCount)
		if limit.Forecast = test.forecast; test.isOverloaded {
			d.startOverload(d.now)
		}
		d.addCall(test.timeout, listNames(test.prefix, writeCount)...)
		batch, refusals := d.TakeBlock(d.now, limit, math.MaxInt)
		if len(batch.Writes) != test.proposedCount || len(refusals) != test.refusedCount || d.isOverloaded != test.isOverloaded {
			t.Errorf("%s: %d writes were proposed and %d refused, and isOverloaded is %t, expected %+v", name, len(batch.Writes), len(refusals), d.isOverloaded, test)
		}
	}
}

// A stall gives both a huge cost and a huge latency.
func TestForecastAfterAStallIsAtMostThatOfAFullWindow(t *testing.T) {
	var window Window
	window.SetPace(Pace{QuorumCost: 1000 * testCost}, testInterval)
	window.AddProposal(toTime(0), 1, minBlockWork, false)
	window.AddCertificate(toTime(time.Minute), 1)
	if latency := window.GetForecast().getLatency(minBlockWork); latency != 0 {
		t.Errorf("without uncertified work the latency is %v, expected 0", latency)
	}
	window.AddProposal(toTime(time.Minute), 2, minBlockWork, false)
	if latency := window.GetForecast().getLatency(minBlockWork); latency != 1200*ms {
		t.Errorf("the latency is %v, expected 1.2s", latency)
	}
}

// The full window delays a receipt by about 800 ms, and forecastMargin makes that 1.2 s. Dropping the write would only give its room to the backlog.
func TestBacklogFailsNoCallWithAShortTimeout(t *testing.T) {
	d := newQueueDriver()
	d.forecast = Forecast{testCost, testCost.getWork(windowTime + testInterval), windowTime + testInterval}
	d.addRequest(listNames("ann/", 4*backlogWriteCount)...)
	d.addCall(1100*ms, "bob/short")
	d.addCall(1500*ms, "cy/long")
	if proposed, _ := d.takeAfter(0, backlogWriteCount); !slices.Contains(proposed, "bob/short") || !slices.Contains(proposed, "cy/long") {
		t.Errorf("the block has %v, expected bob/short and cy/long", proposed)
	}
}

// Such writes would take the room in which the backlog drains, so the window would stay full, and every later one would be late too.
func TestWriteThatCannotBeInTimeIsNotProposedBesideABacklog(t *testing.T) {
	d := newQueueDriver()
	d.forecast = Forecast{testCost, testCost.getWork(windowTime + testInterval), windowTime + testInterval}
	d.addRequest(listNames("ann/", 4*backlogWriteCount)...)
	d.addCall(500*ms, "bob/short")
	if proposed, _ := d.takeAfter(0, backlogWriteCount); len(proposed) == 0 || slices.Contains(proposed, "bob/short") {
		t.Errorf("the block has %v, expected only writes of ann", proposed)
	}
}
