package flow

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The loads are 65 to 95% of the model's capacity. Its first certificate follows the outage by a few blocks.
func TestFailuresEndSoonAfterACrashNearTheCapacity(t *testing.T) {
	for _, load := range []float64{0.6, 0.7, 0.8, 0.875} {
		for seed := range uint64(loopSeedCount) {
			if result := newCrash(load, 7*time.Second, 1).run(seed); result.lastFailure > callTimeout+time.Second {
				t.Errorf("load %v, seed %d: the result is %+v, expected no failure from 11s after the outage", load, seed, result)
			}
		}
	}
}

// getFirstRefusalTime returns when the queue first refuses an account without a backlog after an outage, or 0 if it does not within a minute.
// load writes arrive in each testInterval, also during the outage, and a block takes 100. One account adds importedCount.
func getFirstRefusalTime(outage time.Duration, load, importedCount int) time.Duration {
	d := newQueueDriver()
	d.ReportCertificate(d.now)
	d.now = d.now.Add(outage)
	d.addRequest(listNames("importer/", importedCount)...)
	d.addRequest(listNames("outage", load*int(outage/testInterval))...)
	for elapsed := testInterval; elapsed < time.Minute; elapsed += testInterval {
		d.addRequest(listNames(fmt.Sprint(elapsed), load)...)
		if d.takeAfter(testInterval, 100); slices.ContainsFunc(d.lastRefusals, func(refusal Refusal) bool { return !refusal.IsAccountOnly }) {
			return elapsed
		}
	}
	return 0
}

func TestBacklogOfAnOutageIsRefusedEarlyOrNotAtAll(t *testing.T) {
	for _, test := range []struct {
		outage              time.Duration
		load, importedCount int
		isRefusalExpected   bool
	}{
		{7 * time.Second, 95, 0, true},
		{7 * time.Second, 100, 0, true},
		{7 * time.Second, 110, 0, true},
		{3 * time.Second, 115, 0, true},
		{7 * time.Second, 80, 0, false},
		{7 * time.Second, 50, 9999, false},
		{3 * time.Second, 100, 0, false},
	} {
		refusalTime := getFirstRefusalTime(test.outage, test.load, test.importedCount)
		if (refusalTime > 0) != test.isRefusalExpected || refusalTime > drainCheckDelay+2*testInterval {
			t.Errorf("%+v: the first refusal time is %v, expected 0 for none, or else at most 5.2s", test, refusalTime)
		}
	}
}

func TestBacklogOfAnOutageIsNotRefusedLateAtAnyLoadNearTheCapacity(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 7 * time.Second} {
		for load := 90; load <= 120; load++ {
			if refusalTime := getFirstRefusalTime(outage, load, 0); refusalTime > drainCheckDelay+2*testInterval {
				t.Errorf("outage %v, load %d: the first refusal time is %v, expected 0 for none, or else at most 5.2s", outage, load, refusalTime)
			}
		}
	}
}

// The backlog takes up to 9 s at the rate before the check, which is still rising.
func TestBacklogPassesTheCheckWhileTheCacheWarmsUp(t *testing.T) {
	model := newCrash(0.5, 7*time.Second, 2)
	model.end = changeTime + 40*time.Second
	for seed := range uint64(30) {
		if result := model.run(seed); result.failedCount > 0 {
			t.Errorf("seed %d: the result is %+v, expected no failure", seed, result)
		}
	}
}

// newDriverAfterOutage returns a queueDriver whose next certificate ends an outage of maxStall.
func newDriverAfterOutage() *queueDriver {
	d := newQueueDriver()
	d.ReportCertificate(d.now)
	d.now = d.now.Add(maxStall)
	return d
}

func TestExtendedWaitShrinksWithTheBacklog(t *testing.T) {
	// The queue is never empty, but its wait is 0.2 s until the load doubles at 10 s.
	getLoad := func(elapsed time.Duration) int {
		if elapsed == 0 {
			return 300
		}
		return newPulse(0, 10*time.Second, 100, 200)(elapsed)
	}
	if elapsed := newDriverAfterOutage().measureTimeToRefusal(time.Minute, getLoad); elapsed < 12*time.Second || elapsed > 14*time.Second {
		t.Errorf("the first refusal is after %v, expected about 13s, when the wait has grown by burstWait", elapsed)
	}
}

func TestExpiryAfterTheCheckEndsTheExtendedWait(t *testing.T) {
	// The backlog of 3 s passes the check, and grows by a tenth of the capacity until the calls of 3.7 s expire.
	getLoad := func(elapsed time.Duration) int {
		if elapsed == 0 {
			return 3000
		}
		return 110
	}
	if elapsed := newDriverAfterOutage().measureTimeToRefusal(3700*ms, getLoad); elapsed < maxStall || elapsed > 12*time.Second {
		t.Errorf("the first refusal is after %v, expected from 7s to 12s, with the first expiry", elapsed)
	}
}

// The backlog of 4 s passes the check, and no call expires in the queue. A full window delays each receipt by 0.7 s or more.
func TestBacklogIsRefusedEarlyIfItsCallsWouldTimeOutBeforeTheirReceipts(t *testing.T) {
	for timeout, isRefusalExpected := range map[time.Duration]bool{4500 * ms: true, 5500 * ms: false} {
		d := newDriverAfterOutage()
		d.forecast = Forecast{testCost, testCost.getWork(windowTime), windowTime}
		elapsed := d.measureTimeToRefusal(timeout, newPulse(0, testInterval, 4000, 100))
		if isRefusalExpected && elapsed >= drainCheckDelay || !isRefusalExpected && elapsed < time.Minute {
			t.Errorf("timeout %v: the first refusal is after %v, expected one before 5s to be %t, and no later one", timeout, elapsed, isRefusalExpected)
		}
	}
}
