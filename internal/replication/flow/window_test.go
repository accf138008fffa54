package flow

import (
	"math"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

// At testCost, the window holds testWindowWork.
const (
	testCost       Cost       = 1000
	testWindowWork work.Units = 800_000
)

// newOpenWindow returns the window of a leader whose first block, at timestamp 1, is certified, and whose slow start has ended.
func newOpenWindow(pace Pace) *Window {
	window := &Window{slowStart: slowStart{float64(100 * testWindowWork), toTime(endTime)}}
	window.SetPace(pace, testInterval)
	window.AddProposal(toTime(0), 1, 0, false)
	window.AddCertificate(toTime(0), 1)
	return window
}

func TestWindowClosesWithoutCertificates(t *testing.T) {
	for _, blockWork := range []work.Units{1, 10_000, math.MaxInt64} {
		window, total := newOpenWindow(Pace{QuorumCost: testCost}), work.Units(0)
		for now := testInterval; now < 10*time.Minute; now += testInterval {
			window.AddProposal(toTime(now), now.Microseconds(), min(window.GetBlockLimit(toTime(now)), blockWork), false)
		}
		for _, block := range window.blocks {
			total += block.work
		}
		if total < testWindowWork*3/4 || total > testWindowWork*101/100 {
			t.Errorf("blocks of %d: %d units were proposed without a certificate, expected three quarters to all of %d", blockWork, total, testWindowWork)
		}
		if window.AddCertificate(toTime(time.Hour), math.MaxInt64); window.GetBlockLimit(toTime(time.Hour)) <= 0 {
			t.Errorf("blocks of %d: the window is closed without uncertified work", blockWork)
		}
	}
}

func TestWindowHasRoomForOneBlockAtAnyCost(t *testing.T) {
	for _, cost := range []Cost{0, math.MaxInt64} {
		if limit := newOpenWindow(Pace{QuorumCost: newReport(cost, 0).getCost()}).GetBlockLimit(toTime(0)); limit < minBlockWork {
			t.Errorf("the limit at a cost of %v is %d, expected at least %d", cost, limit, minBlockWork)
		}
	}
}

func TestNewLeaderCountsTheBlocksOfEarlierTerms(t *testing.T) {
	window, now := newOpenWindow(Pace{QuorumCost: testCost}), toTime(0)
	requireRoom := func(when string, isExpected bool) {
		t.Helper()
		if limit := window.GetBlockLimit(now); limit > 0 != isExpected {
			t.Fatalf("%s, the limit is %d, expected room: %t", when, limit, isExpected)
		}
	}
	window.AddProposal(now, 100, testWindowWork, true) // It never commits.
	window.EndTerm()
	window.AddCommitted(2, testWindowWork/2)
	window.AddProposal(now, 10, 0, false)
	requireRoom("before execution reaches the new term", false)
	window.AddCommitted(3, testWindowWork/2)
	window.AddCommitted(10, 0)
	requireRoom("with a full window of the earlier term", false)
	window.AddCertificate(now, 2)
	requireRoom("after half of that is certified", true)
	window.AddProposal(now, 11, testWindowWork/4, false)
	window.AddCommitted(11, testWindowWork/4)
	requireRoom("after an own block has committed", true)
	if !window.IsStepDue(now) {
		t.Error("no step is due after the last one was lost")
	}
}

// A leader without a state, or with a late execution, reads no block.
func TestCertificateOpensTheWindowOfALaggingLeader(t *testing.T) {
	window := &Window{}
	window.AddProposal(toTime(0), 10, 0, false)
	if window.AddCertificate(toTime(0), 10); window.GetBlockLimit(toTime(0)) <= 0 {
		t.Error("the window is closed after the first certificate of the term")
	}
}

func TestMinCostLimitsTheRate(t *testing.T) {
	const duration, minCost = time.Minute, 2 * testCost
	window, total := newOpenWindow(Pace{QuorumCost: testCost, MinCost: minCost}), work.Units(0)
	for now := tickInterval; now < duration; now += tickInterval {
		limit := window.GetBlockLimit(toTime(now))
		total += limit
		window.AddProposal(toTime(now), now.Microseconds(), limit, false)
		window.AddCertificate(toTime(now), now.Microseconds())
	}
	if expected := minCost.getWork(duration); total < expected*98/100 || total > expected*102/100 {
		t.Errorf("%d units were proposed, expected %d", total, expected)
	}
}

// A step that is slower than the block interval must not make execution fall behind the log.
func TestJobStepsTakeAtMostHalfOfTheTime(t *testing.T) {
	const duration = time.Minute
	for _, stepTime := range []time.Duration{10 * ms, 130 * ms, 2 * time.Second} {
		window := newOpenWindow(Pace{QuorumCost: testCost})
		var busyTime, proposed, certified time.Duration
		for now := ms; now < duration; now += ms {
			if now == certified {
				window.AddCertificate(toTime(now), proposed.Microseconds())
			}
			if now%testInterval == 0 && window.IsStepDue(toTime(now)) {
				if now < certified {
					t.Fatalf("a step of %v starts at %v, expected none before the last one's certificate at %v", stepTime, now, certified)
				}
				window.AddProposal(toTime(now), now.Microseconds(), minBlockWork, true)
				busyTime, proposed, certified = busyTime+stepTime, now, now+stepTime
			}
		}
		if minTime := duration / (2*stepTime + testInterval) * stepTime; busyTime < minTime || busyTime > duration/2 {
			t.Errorf("steps of %v took %v, expected %v to %v", stepTime, busyTime, minTime, duration/2)
		}
	}
}

func TestStepsDoNotShrinkForATimeThatIsIndependentOfTheirSize(t *testing.T) {
	const fixedTime, unitCost, expectedAllowance = 400 * ms, Cost(1000), work.Units(100_000)
	window, timer, now := newOpenWindow(Pace{}), &ExecutionTimer{}, toTime(0)
	var allowance work.Units
	for range 20 {
		allowance = max(window.GetBlockLimit(now), window.GetSpareWork(now))
		timer.StartBlock(now, allowance)
		now = now.Add(fixedTime + unitCost.getTime(allowance))
		timer.FinishBlock(now, allowance/2)
		window.SetPace(Pace{QuorumCost: timer.getCost(now)}, testInterval)
	}
	if allowance < expectedAllowance {
		t.Errorf("steps with a fixed time of %v get %d units, expected at least %d", fixedTime, allowance, expectedAllowance)
	}
}

func TestStepAndWritesFitTheWindow(t *testing.T) {
	window, now := newOpenWindow(Pace{QuorumCost: testCost}), toTime(0)
	for timestamp, free := int64(2), testWindowWork; free > testWindowWork/4; timestamp++ {
		if total := window.GetBlockLimit(now) + window.GetSpareWork(now); total != free {
			t.Fatalf("a block and the spare work have %d units, expected the free %d", total, free)
		}
		window.AddProposal(now, timestamp, 100_000, false)
		free -= blockWork + 100_000
	}
}

func TestJobsContinueSoonAfterAnOutageDuringAStep(t *testing.T) {
	window := newOpenWindow(Pace{QuorumCost: testCost})
	window.AddProposal(toTime(0), 2, minBlockWork, true)
	if window.AddCertificate(toTime(time.Hour), 2); !window.IsStepDue(toTime(time.Hour + maxStepPause)) {
		t.Errorf("no step is due %v after the outage", maxStepPause)
	}
}

func TestCertificateWaitIsThatOfTheOldestWork(t *testing.T) {
	window, now := newOpenWindow(Pace{QuorumCost: testCost}), toTime(time.Minute)
	window.AddProposal(now.Add(-3*time.Second), 2, 0, false)
	window.AddProposal(now.Add(-2*time.Second), 3, 1, false)
	window.AddProposal(now.Add(-time.Second), 4, 1, false)
	for index, expected := range []time.Duration{2 * time.Second, time.Second, 0} {
		if window.AddCertificate(now, int64(2+index)); window.GetCertificateWait(now) != expected {
			t.Errorf("after block %d, the wait is %v, expected %v", 2+index, window.GetCertificateWait(now), expected)
		}
	}
}
