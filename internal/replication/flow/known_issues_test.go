package flow

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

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
	}{{98, 100, false}, {90, 50, true}, {90, 100, false}, {50, 50, false}} {
		if count := countRefusalsAfterACrash(current.load, current.coldCapacity); (count > 0) != current.isRefusalExpected {
			t.Errorf("%d writes were refused, expected %+v", count, current)
		}
	}
}

// At the check, the backlog of an outage of 1 s is still below burstWait, so nothing refuses it until it exceeds that.
func TestKnownIssueBacklogThatGrowsSlowlyIsRefusedLate(t *testing.T) {
	for load := 102; load <= 108; load++ {
		if refusalTime := getFirstRefusalTime(time.Second, load, 0); refusalTime <= drainCheckDelay+2*testInterval {
			t.Errorf("load %d: the first refusal time is %v, expected over 5.2s", load, refusalTime)
		}
	}
}

// The oldest calls have 2 s left for a retry and a receipt. These are the seeds below 600 with which one times out.
func TestKnownIssueLongOutageAtHalfTheCapacityFailsAnOldCall(t *testing.T) {
	for _, seed := range []uint64{81, 296, 339, 360, 368, 513} {
		if result := newCrash(0.5, 8*time.Second, 1.5).run(seed); result.failedCount != 1 || result.timeoutCount != 1 || result.lastFailure > 2*time.Second {
			t.Errorf("seed %d: the result is %+v, expected one timeout within 2s of the outage, and no other failure", seed, result)
		}
	}
}

// measureLongestRetryTime returns the longest time from a call's start to its proposal in a lasting overload of twice the capacity. One client
// sends large requests, and retries each that is refused at the next of replicaCount replicas, up to 8 attempts.
func measureLongestRetryTime(replicaCount int) (longestTime time.Duration) {
	const requestWriteCount, blockInterval, maxAttemptCount, warmUp = 40, 2 * testInterval, 8, 10 * time.Second
	type call struct {
		names                      []string
		start                      time.Time
		replicaIndex, attemptCount int
	}
	d, gates, byFirstName := newQueueDriver(), make([]Gate, replicaCount), map[string]*call{}
	sendCall := func(sent *call) {
		for sent.attemptCount < min(maxAttemptCount, replicaCount) {
			sent.replicaIndex, sent.attemptCount = (sent.replicaIndex+1)%replicaCount, sent.attemptCount+1
			if admit(&gates[sent.replicaIndex], d.now, encodeWrites(sent.names...)) {
				d.addRequest(sent.names...)
				return
			}
		}
	}
	for number := range int(3 * warmUp / testInterval) {
		added := &call{names: listNames(fmt.Sprint(number, "."), requestWriteCount), start: d.now, replicaIndex: 7 * number}
		byFirstName[added.names[0]] = added
		sendCall(added)
		proposed, refused := d.takeAfter(testInterval, requestWriteCount*(number%int(blockInterval/testInterval)))
		for _, name := range proposed {
			if finished := byFirstName[name]; finished != nil {
				if gates[finished.replicaIndex].AddResults(d.now, encodeWrites(finished.names...)); number > int(warmUp/testInterval) {
					longestTime = max(longestTime, d.now.Sub(finished.start))
				}
			}
		}
		for _, name := range refused {
			if retried := byFirstName[name]; retried != nil {
				gates[retried.replicaIndex].AddRefusal(d.now, nil, false)
				sendCall(retried)
			}
		}
	}
	return longestTime
}

// Each Gate admits a probe in each probeInterval. With many replicas those exceed the capacity, so most attempts wait for the leader's refusal.
func TestKnownIssueRetriesAtManyReplicasDelayWritesInAnOverload(t *testing.T) {
	if few, many := measureLongestRetryTime(4), measureLongestRetryTime(31); many < 2*few || many < burstWait {
		t.Errorf("the longest time is %v with 4 replicas and %v with 31, expected at least twice as long and 1.5s", few, many)
	}
}

// Successive blocks credit the same unused room of the window to the dropped writes, so they start no overload.
func TestKnownIssueSmallOverloadWithShortTimeoutsIsNotRefused(t *testing.T) {
	model := closedLoop{load: 1.2, meanWait: 5 * ms, timeout: time.Second, end: 30 * time.Second}
	if result := model.run(0); result.timeoutCount == 0 || result.timeoutCount < result.failedCount {
		t.Errorf("the result is %+v, expected every failure to be a timeout while the known issue exists", result)
	}
}

// After a partition has healed, the returning voters report before they can sign. The slow voter is still needed for each certificate.
func TestKnownIssueRecoveringVotersHideTheCostOfANeededVoter(t *testing.T) {
	const quorum = 31
	histogram := Histogram{newReport(testCost, 0): quorum - 1, newReport(2*testCost, 0): 1}
	neededCost := histogram.GetPace(quorum).QuorumCost
	histogram[newReport(testCost, 2*recoveringTime)] = 29
	if cost := histogram.GetPace(quorum).QuorumCost; neededCost < 2*testCost || cost >= neededCost {
		t.Errorf("QuorumCost is %v in the partition and %v after it, expected at least %v and then less while the known issue exists", neededCost, cost, 2*testCost)
	}
}
