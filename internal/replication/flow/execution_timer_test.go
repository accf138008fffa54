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
		requireCost(t, timer.GetCost(toTime(end+time.Hour)), testCost)
	}
}

func TestUnusedAllowancesMakeNoVoterSeemFast(t *testing.T) {
	var timer ExecutionTimer
	end := runBlocks(&timer, 0, time.Second, ms, testAllowance/100)
	requireCost(t, timer.GetCost(toTime(end)), Cost(ms)/Cost(blockWork+maxAllowanceFactor*testAllowance/100))
}

func TestCostRisesDuringASlowBlockAndRecovers(t *testing.T) {
	var timer ExecutionTimer
	requireCost(t, timer.GetCost(toTime(0)), initialCost)
	start := runBlocks(&timer, 0, time.Second, 100*ms, testAllowance)
	timer.StartBlock(toTime(start), testAllowance)
	requireCost(t, timer.GetCost(toTime(start+time.Second)), 10*testCost)
	timer.FinishBlock(toTime(start+time.Minute), testAllowance)
	requireCost(t, timer.GetCost(toTime(start+time.Minute)), 600*testCost)
	requireCost(t, timer.GetCost(toTime(runBlocks(&timer, start+time.Minute, time.Second, 100*ms, testAllowance))), testCost)
}
