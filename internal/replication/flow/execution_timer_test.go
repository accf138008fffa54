package flow

import (
	"math"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

// testAllowance takes 100 ms at testCost.
const testAllowance = 100_000 - blockWork

func requireCost(t *testing.T, actual, expected Cost) {
	t.Helper()
	if math.Abs(float64(actual/expected)-1) > 0.05 {
		t.Errorf("the cost is %.0f, expected %.0f", actual, expected)
	}
}

// runBlocks starts blocks interval apart, each of which ends latency later, and returns the end of the last.
func runBlocks(timer *ExecutionTimer, start, interval, latency time.Duration, usedWork work.Units) (end time.Duration) {
	const blockCount = 40
	end = start + (blockCount-1)*interval + latency
	for now := start; now <= end; now += ms {
		if elapsed := now - start - latency; elapsed >= 0 && elapsed%interval == 0 {
			timer.FinishBlock(toTime(now), usedWork)
		}
		if elapsed := now - start; elapsed < blockCount*interval && elapsed%interval == 0 {
			timer.StartBlock(toTime(now), testAllowance)
		}
	}
	return end
}

func TestCostExcludesIdleTimeAndTheOverlapOfStages(t *testing.T) {
	for _, blocks := range []struct{ interval, latency time.Duration }{{time.Second, 100 * ms}, {100 * ms, 300 * ms}} {
		var timer ExecutionTimer
		end := runBlocks(&timer, 0, blocks.interval, blocks.latency, testAllowance/2)
		requireCost(t, timer.getCost(toTime(end+time.Hour)), testCost)
	}
}

func TestUnusedAllowancesMakeNoVoterSeemFast(t *testing.T) {
	var timer ExecutionTimer
	end := runBlocks(&timer, 0, time.Second, ms, testAllowance/100)
	requireCost(t, timer.costFloor, Cost(ms)/Cost(blockWork+maxAllowanceFactor*testAllowance/100))
	// The full use of such a window would take 100 times as long as its blocks have.
	windowWork := Histogram{timer.GetReport(toTime(end), 0): 1}.GetPace(1).QuorumCost.getWork(windowTime + testInterval)
	if fullTime := testCost.getTime(windowWork); fullTime > 2400*ms {
		t.Errorf("the allowances of the window take %v, expected at most 2.4s", fullTime)
	}
}

func TestCostFloorFollowsASlowerVoter(t *testing.T) {
	const usedWork = testAllowance / 100
	const countedWork = Cost(blockWork + maxAllowanceFactor*usedWork)
	var timer ExecutionTimer
	end := runBlocks(&timer, 0, time.Second, ms, usedWork)
	end = runBlocks(&timer, end+time.Second, time.Second, 8*ms, usedWork)
	requireCost(t, timer.costFloor, Cost(8*ms)/countedWork)
	// One block that outlasts the window raises it at once, here to the average with the earlier blocks.
	timer.StartBlock(toTime(end), testAllowance)
	timer.FinishBlock(toTime(end+4*time.Second), usedWork)
	requireCost(t, timer.costFloor, (1-historyWeight)*Cost(4*time.Second)/countedWork)
}

// The writes use a 28th of their allowances, as puts of a profile without posts do.
func TestWaitsForACoreDoNotShrinkBlocksWithUnusedAllowances(t *testing.T) {
	const unusedFactor, coreWait, expectedLimit = 28, 50 * ms, work.Units(25_000)
	window, timer, now := newOpenWindow(Pace{}), &ExecutionTimer{}, toTime(0)
	for number := range 200 {
		allowance := window.GetBlockLimit(now)
		timer.StartBlock(now, allowance)
		if now = now.Add(testCost.getTime(allowance / unusedFactor)); number >= 10 {
			now = now.Add(coreWait)
		}
		timer.FinishBlock(now, allowance/unusedFactor)
		window.SetPace(Histogram{timer.GetReport(now, 0): 1}.GetPace(1), testInterval)
		if now = now.Add(testInterval - coreWait); number > 0 && allowance < expectedLimit {
			t.Fatalf("block %d has %d units, expected at least %d", number, allowance, expectedLimit)
		}
	}
}

func TestCostRisesDuringASlowBlockAndRecovers(t *testing.T) {
	var timer ExecutionTimer
	requireCost(t, timer.getCost(toTime(0)), initialCost)
	start := runBlocks(&timer, 0, time.Second, 100*ms, testAllowance)
	timer.StartBlock(toTime(start), testAllowance)
	requireCost(t, timer.getCost(toTime(start+time.Second)), 10*testCost)
	timer.FinishBlock(toTime(start+time.Minute), testAllowance)
	requireCost(t, timer.getCost(toTime(start+time.Minute)), 600*testCost)
	requireCost(t, timer.getCost(toTime(runBlocks(&timer, start+time.Minute, time.Second, 100*ms, testAllowance))), testCost)
}

func TestOnlyALagOfExecutionLimitsTheRate(t *testing.T) {
	var timer ExecutionTimer
	now := toTime(runBlocks(&timer, 0, time.Second, 100*ms, testAllowance))
	getMinCost := func() Cost {
		return Histogram{newReport(testCost, 0): 3, timer.GetReport(now, time.Second): 1}.GetPace(3).MinCost
	}
	if cost := getMinCost(); cost != 0 {
		t.Errorf("MinCost is %v for a voter without a block, expected 0", cost)
	}
	timer.StartBlock(now, testAllowance)
	requireCost(t, getMinCost(), testCost/pacedShare)
}
