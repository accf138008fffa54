package server

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// newestFirstDelay is that of a small read.
const newestFirstDelay = minQueueTimeout / newestFirstDivisor

// describePops queues reads of the given ages, and pops until the queue returns none or maxCount execute. It
// returns for each read 'a' if it was admitted, 'r' if it was refused and '-' if it still waits.
func describePops(maxCount int, ages ...time.Duration) string {
	now, queue, indexes := time.Now(), admissionQueue{processorCount: 1}, map[*task]int{}
	class := queue.addClass()
	class.activeCount = 1 // The first task of a class needs no capacity.
	for index, age := range ages {
		queued := &task{class: class, enqueueTime: now.Add(-age)}
		indexes[queued] = index
		queue.push(queued)
	}
	outcomes := []byte(strings.Repeat("-", len(ages)))
	for next, hasTimedOut := queue.pop(now, maxCount > 0, 0); next != nil; next, hasTimedOut = queue.pop(now, maxCount > 0, 0) {
		if outcomes[indexes[next]] = 'r'; !hasTimedOut {
			outcomes[indexes[next]], maxCount = 'a', maxCount-1
		}
	}
	return string(outcomes)
}

func TestReadQueueOrder(t *testing.T) {
	for _, test := range []struct {
		ages     []time.Duration
		maxCount int
		expected string
	}{
		{[]time.Duration{3, 2, 1}, 2, "aa-"},
		{[]time.Duration{newestFirstDelay + 1, 2, 1}, 2, "-aa"},
		{[]time.Duration{minQueueTimeout + 1, 3, 2, 1}, 2, "raa-"},
		{[]time.Duration{3, 2, 1}, 1, "a--"},
		{[]time.Duration{minQueueTimeout, 0}, 0, "r-"},
	} {
		if actual := describePops(test.maxCount, test.ages...); actual != test.expected {
			t.Errorf("reads of ages %v with room for %d: outcomes are %q, expected %q", test.ages, test.maxCount, actual, test.expected)
		}
	}
}

func TestBurstThatDrainsIsRefusedOnlyAtTheLongestTimeout(t *testing.T) {
	if outcomes := describePops(4, maxQueueTimeout, maxQueueTimeout-1, maxQueueTimeout-2, maxQueueTimeout-3); outcomes != "raaa" {
		t.Errorf("the outcomes are %q, expected %q", outcomes, "raaa")
	}
}

func TestALongQueueHoldsReadsLonger(t *testing.T) {
	ages := slices.Repeat([]time.Duration{2 * minQueueTimeout}, 2*int(maxQueueTimeout/refusalInterval))
	ages[0], ages[len(ages)-1] = maxQueueTimeout, 0
	if outcomes := describePops(0, ages...); outcomes != "r"+strings.Repeat("-", len(ages)-1) {
		t.Errorf("%d reads were refused, expected only the one of age %s", strings.Count(outcomes, "r"), maxQueueTimeout)
	}
}

// serveBacklogs runs the tasks of costs one at a time for duration, and queues each again. It returns the time of each.
func serveBacklogs(queue *admissionQueue, costs map[*task]time.Duration, duration time.Duration) map[*task]time.Duration {
	usedTimes := map[*task]time.Duration{}
	for queued := range costs {
		queue.push(queued)
	}
	for duration > 0 {
		next, _ := queue.pop(time.Time{}, true, 0)
		queue.finish(next, costs[next]-taskOverhead)
		usedTimes[next] += costs[next]
		duration -= costs[next]
		queue.push(next)
	}
	for queued := range costs {
		queue.remove(queued)
	}
	return usedTimes
}

func TestClassesAndTheirFlowsShareTimeWhateverTheirCosts(t *testing.T) {
	queue := &admissionQueue{processorCount: 1}
	reads, lookups := queue.addClass(), queue.addClass()
	feed, receipt, flood := &task{class: reads}, &task{class: lookups}, &task{class: lookups, flowKey: 1}
	// The time that it has used alone is no debt, and the others have saved none.
	serveBacklogs(queue, map[*task]time.Duration{flood: 5 * time.Millisecond}, time.Minute)
	usedTimes := serveBacklogs(queue, map[*task]time.Duration{feed: 100 * time.Microsecond, receipt: 50 * time.Microsecond, flood: 5 * time.Millisecond}, 4*time.Second)
	for served, expected := range map[*task]time.Duration{feed: 2 * time.Second, receipt: time.Second, flood: time.Second} {
		if (usedTimes[served] - expected).Abs() > 20*time.Millisecond {
			t.Errorf("the feeds, receipts and flood used %s, %s and %s, expected 2s, 1s and 1s", usedTimes[feed], usedTimes[receipt], usedTimes[flood])
		}
	}
}

func TestConcurrentTasksPayForADiskStallOnce(t *testing.T) {
	const stalledCount, stall, duration = 20, 500 * time.Millisecond, 2500 * time.Millisecond
	for _, sharesClass := range []bool{false, true} {
		queue := &admissionQueue{processorCount: 1}
		stalled, flood := &task{class: queue.addClass()}, &task{class: queue.addClass(), flowKey: 1}
		if sharesClass {
			flood.class = stalled.class
		}
		for range stalledCount {
			queue.push(stalled)
			queue.pop(time.Time{}, true, 0)
		}
		for range stalledCount {
			queue.finish(stalled, stall)
		}
		usedTimes := serveBacklogs(queue, map[*task]time.Duration{flood: time.Millisecond, stalled: time.Millisecond}, duration)
		if expected := (duration - stall) / 2; (usedTimes[stalled] - expected).Abs() > 20*time.Millisecond {
			t.Errorf("with sharesClass %t, the stalled flow got %v of the next %v, expected %v", sharesClass, usedTimes[stalled], duration, expected)
		}
	}
}

func TestContinuationPrecedesNewRequestsAndOutlastsTheirTimeout(t *testing.T) {
	now, queue := time.Now(), &admissionQueue{processorCount: 1}
	class := queue.addClass()
	continuation := &task{class: class, isContinuation: true, enqueueTime: now.Add(-2 * minQueueTimeout)}
	queue.push(&task{class: class, enqueueTime: now})
	queue.push(continuation)
	if next, hasTimedOut := queue.pop(now, true, 0); next != continuation || hasTimedOut {
		t.Fatalf("the next task is %+v with hasTimedOut %t, expected the continuation to start", next, hasTimedOut)
	}
	queue.pop(now, true, 0)
	queue.push(continuation)
	if next, hasTimedOut := queue.pop(now.Add(maxQueueTimeout), false, 0); next != continuation || !hasTimedOut {
		t.Errorf("the next task is %+v with hasTimedOut %t, expected the continuation to time out", next, hasTimedOut)
	}
}

// countRequestsInProgress serves a backlog of requests of stepCount steps in each flow, and returns the most that had begun at once.
func countRequestsInProgress(stepCount int, stepTime time.Duration) (maxCount int) {
	queue, stepCounts := &admissionQueue{processorCount: 1}, map[*task]int{}
	class := queue.addClass()
	for index := range 10 * flowCount {
		queue.push(&task{class: class, flowKey: flowKey(index)})
	}
	for queue.length > 0 {
		next, _ := queue.pop(time.Time{}, true, 0)
		queue.finish(next, stepTime)
		stepCounts[next]++
		if maxCount = max(maxCount, len(stepCounts)); stepCounts[next] == stepCount {
			delete(stepCounts, next)
		} else {
			next.isContinuation = true
			queue.push(next)
		}
	}
	return maxCount
}

func TestShortRequestFinishesBeforeOtherFlowsBeginTheirs(t *testing.T) {
	if count := countRequestsInProgress(10, continuationLead/20); count != 1 {
		t.Errorf("%d short requests were in progress at once, expected 1", count)
	}
	if count := countRequestsInProgress(100, continuationLead/20); count != flowCount {
		t.Errorf("%d long requests were in progress at once, expected one for each of the %d flows", count, flowCount)
	}
}

func TestClassWithoutAnActiveTaskNeedsNoCapacity(t *testing.T) {
	queue := &admissionQueue{processorCount: 1}
	class := queue.addClass()
	queue.push(&task{class: class})
	queue.push(&task{class: class})
	first, _ := queue.pop(time.Time{}, false, 0)
	second, _ := queue.pop(time.Time{}, false, 0)
	if first == nil || second != nil {
		t.Errorf("the started tasks are %v and %v, expected only the first", first, second)
	}
}

func TestFlowsSeparateAddressesAndSizes(t *testing.T) {
	client, used := netip.MustParseAddr("2001:db8::1"), map[int]bool{}
	if getFlowKey(client, 100) == getFlowKey(client, smallBodyBytes) || getFlowKey(client, 100) != getFlowKey(client.Next(), 200) {
		t.Error("one /64 has the wrong flows, expected one for each size class")
	}
	queue := &admissionQueue{processorCount: 1}
	class := queue.addClass()
	for _, address := range listAddresses(10_000) {
		queued := &task{class: class, flowKey: getFlowKey(address, 100)}
		queue.push(queued)
		used[queued.flowIndex] = true
	}
	if len(used) != flowCount {
		t.Errorf("10,000 addresses use %d flows, expected %d", len(used), flowCount)
	}
}

func listAddresses(count int) (addresses []netip.Addr) {
	for address := netip.MustParseAddr("10.1.0.0"); len(addresses) < count; address = address.Next() {
		addresses = append(addresses, address)
	}
	return addresses
}

// countTimeouts serves one task in each millisecond for 20 s, while listArrivals supplies the keys of the new ones.
func countTimeouts(t *testing.T, listArrivals func(millisecond int) []flowKey) map[flowKey]int {
	queue, timeoutCounts := &admissionQueue{processorCount: 1}, map[flowKey]int{}
	class := queue.addClass()
	for millisecond := 0; millisecond < 20_000 || queue.length > 0; millisecond++ {
		now := time.UnixMilli(int64(millisecond))
		if millisecond < 20_000 {
			for _, key := range listArrivals(millisecond) {
				queue.push(&task{class: class, flowKey: key, enqueueTime: now})
			}
		}
		next, hasTimedOut := queue.pop(now, true, 0)
		for ; hasTimedOut; next, hasTimedOut = queue.pop(now, true, 0) {
			timeoutCounts[next.flowKey]++
		}
		if next != nil {
			queue.finish(next, time.Millisecond)
		}
	}
	if len(class.assignments) > 0 {
		t.Errorf("an empty class has %d assignments, expected none", len(class.assignments))
	}
	return timeoutCounts
}

// The other clients arrive in bursts that exceed the flows, and all prefer the flow of the flood.
func TestFloodFromOneClientFailsNoRequestOfAnother(t *testing.T) {
	const floodKey, burstLength = flowKey(7), 4 * flowCount
	timeoutCounts := countTimeouts(t, func(millisecond int) []flowKey {
		keys := []flowKey{floodKey, floodKey, floodKey}
		for index := 1; index <= burstLength && millisecond%500 == 499; index++ {
			keys = append(keys, floodKey+flowKey(index*flowCount))
		}
		return keys
	})
	if timeoutCounts[floodKey] == 0 || len(timeoutCounts) != 1 {
		t.Errorf("%d clients have timeouts, with %d of the flood, expected only the flood", len(timeoutCounts), timeoutCounts[floodKey])
	}
}

// No request tells a phone from a flood whose addresses each have one request too.
func TestKnownIssueFloodFromManyAddressesFailsOtherRequestsOfItsKind(t *testing.T) {
	addresses, phoneKey := listAddresses(60_000), getFlowKey(netip.MustParseAddr("192.0.2.1"), 100)
	timeoutCounts := countTimeouts(t, func(millisecond int) (keys []flowKey) {
		if millisecond%100 == 0 {
			keys = append(keys, phoneKey)
		}
		for _, address := range addresses[3*millisecond:][:3] {
			keys = append(keys, getFlowKey(address, 100))
		}
		return keys
	})
	if timeoutCounts[phoneKey] == 0 {
		t.Error("no request of the phone has timed out, so the known issue is gone")
	}
}

func TestMovedTaskTakesASlotOfALimitedClassOnlyIfNoneWaits(t *testing.T) {
	queue := &admissionQueue{processorCount: 1}
	feeds, largeReads := queue.addClass(), queue.addClass()
	largeReads.maxActiveCount = 1
	first, second, largeRead := &task{class: feeds}, &task{class: feeds}, &task{class: largeReads}
	for _, feed := range []*task{first, second} {
		queue.push(feed)
		queue.pop(time.Time{}, true, 0)
	}
	if !queue.tryMove(first, 0, largeReads) || queue.tryMove(second, 0, largeReads) {
		t.Fatal("expected that only the first task moves to a class with one slot")
	}
	queue.push(largeRead)
	if next, _ := queue.pop(time.Time{}, true, 0); next != nil {
		t.Fatal("a large read has started, expected it to wait for the moved task")
	}
	if queue.finish(first, 0); queue.tryMove(second, 0, largeReads) {
		t.Error("the second task has moved, expected the waiting large read to precede it")
	}
	if next, _ := queue.pop(time.Time{}, true, 0); next != largeRead || queue.activeCount != 2 || feeds.activeCount != 1 {
		t.Errorf("the next task is %v, with %d active ones and %d feeds, expected the large read, 2 and 1", next, queue.activeCount, feeds.activeCount)
	}
}

// The queue limits the number of refusals, and not their cost. That of an upload includes reading its whole body.
func TestKnownIssueRefusalsOfLargeBodiesAreAsFrequentAsSmallOnes(t *testing.T) {
	key := getFlowKey(netip.MustParseAddr("192.0.2.1"), api.MaxRequestBytes)
	timeoutCounts := countTimeouts(t, func(int) []flowKey { return []flowKey{key, key, key} })
	if minCount := int(20 * time.Second / refusalInterval); timeoutCounts[key] < minCount {
		t.Errorf("%d uploads were refused, expected at least %d; the known issue may be gone", timeoutCounts[key], minCount)
	}
}
