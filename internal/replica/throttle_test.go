package replica

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

func encodeTestWrites(names ...string) (writes [][]byte) {
	for _, name := range names {
		writes = append(writes, encodeTestWrite(name))
	}
	return writes
}

// countAdmitted offers requestCount requests of one write at a replica that is not idle.
func countAdmitted(limit *throttle, now time.Time, requestCount int) (admittedCount int) {
	for range requestCount {
		if limit.admit(now, encodeTestWrites("ann"), false) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestThrottleFollowsAcknowledgementsAndEndsWithTheOverload(t *testing.T) {
	const offeredCount, roundTrip = 1000, overloadTimeout / 2
	limit, now := &throttle{}, time.Now()
	if count := countAdmitted(limit, now, offeredCount); count != offeredCount {
		t.Fatalf("an inactive throttle admitted %d writes, expected all %d", count, offeredCount)
	}
	limit.addAcknowledged(10 * offeredCount)
	limit.activate(now)
	if count := countAdmitted(limit, now, offeredCount); count != 0 || !limit.admit(now, encodeTestWrites("ann"), true) {
		t.Fatalf("a new throttle admitted %d writes, expected only one at an idle replica", count)
	}
	// The leader refuses nothing from here on, and the admitted writes grow until they meet the demand.
	acknowledgedCount := 2
	for range 20 {
		now = now.Add(roundTrip)
		limit.addAcknowledged(acknowledgedCount)
		count := countAdmitted(limit, now, offeredCount)
		if count > 2*acknowledgedCount {
			t.Fatalf("the throttle admitted %d writes after %d were acknowledged, expected at most twice as many", count, acknowledgedCount)
		}
		acknowledgedCount = count
	}
	if count := countAdmitted(limit, now.Add(overloadTimeout), 100*offeredCount); count != 100*offeredCount {
		t.Errorf("the throttle admitted %d writes after the overload, expected all %d", count, 100*offeredCount)
	}
}

func TestRefusalOfOneAccountsBacklogExcludesOnlyThatAccount(t *testing.T) {
	r := &Replica{intake: &intake{heldCount: 1}, forwarded: forwardedRequests{byID: map[uint64]*forwardedRequest{}}}
	request := r.forwarded.open(encodeTestWrites("ann", "flooder"))
	refuseWrite := func(kind, index byte) {
		r.receiveForwarded(relay.Message{Payload: append(binary.BigEndian.AppendUint64([]byte{kind}, request.id), index)})
	}
	requireAdmission := func(expected bool, names ...string) {
		t.Helper()
		if err := r.intake.reserve(encodeTestWrites(names...)); (err == nil) != expected {
			t.Fatalf("the request %q has the error %v, expected admission to be %v", names, err, expected)
		}
	}
	refuseWrite(kindRefusal, 1)
	requireAdmission(true, "flooder")
	refuseWrite(kindOverload, 0)
	refuseWrite(kindRefusal, 1)
	refuseWrite(kindRefusal, 2) // The request has no such index.
	requireAdmission(false, "ann")
	r.intake.release(nil, 1)
	requireAdmission(false, "flooder")
	requireAdmission(true, "flooder", "flooder", "ann")
	requireAdmission(true, "ann")
	requireAdmission(false, "ann")
}

// floodResult counts the writes of the last minute of runFlood.
type floodResult struct{ admittedCount, proposedCount, otherProposedCount, otherThrottledCount int }

// runFlood offers otherCount writes of different accounts and floodCount of one account in each
// interval to a replica that is throttled at first, and whose leader proposes capacity writes in each.
func runFlood(seed uint64, capacity, otherCount, floodCount int) (result floodResult) {
	const warmUpBlockCount, blockCount = 200, 800
	d, limit, random := newPoolDriver(), &throttle{}, rand.New(rand.NewPCG(seed, 1))
	limit.activate(d.now)
	var uncertifiedCounts [4]int
	heldCount := 0
	for number := range blockCount {
		if number == warmUpBlockCount {
			result = floodResult{}
		}
		for index := range otherCount + floodCount {
			name, isFlood := fmt.Sprint("user", number, ".", index), random.IntN(otherCount+floodCount) < floodCount
			if isFlood {
				name = "flooder/" + name
			}
			if limit.admit(d.now, encodeTestWrites(name), heldCount == 0) {
				d.addRequest(name)
				heldCount, result.admittedCount = heldCount+1, result.admittedCount+1
			} else if !isFlood {
				result.otherThrottledCount++
			}
		}
		proposed, refused := d.takeAfter(testInterval, capacity)
		certifiedCount := &uncertifiedCounts[number%len(uncertifiedCounts)]
		limit.addAcknowledged(*certifiedCount)
		heldCount, *certifiedCount = heldCount-*certifiedCount-len(refused), len(proposed)
		result.proposedCount += len(proposed)
		for _, name := range proposed {
			if strings.HasPrefix(name, "user") {
				result.otherProposedCount++
			}
		}
		if len(refused) > 0 && d.isOverloaded() {
			limit.activate(d.now)
		} else {
			limit.excludeAccounts(d.now, encodeTestWrites(refused...))
		}
	}
	return result
}

func TestFloodingAccountDoesNotEndTheThrottleOfAnOverload(t *testing.T) {
	const capacity = 40
	for seed, counts := range [][2]int{{120, 120}, {120, 360}, {80, 400}} {
		result := runFlood(uint64(seed), capacity, counts[0], counts[1])
		t.Logf("%d writes of other accounts and %d of the flooder in each interval: %+v", counts[0], counts[1], result)
		if result.admittedCount > 2*result.proposedCount || result.otherProposedCount < result.proposedCount*3/4 {
			t.Error("expected at most 2 admitted writes for each proposed one, and 75% of the blocks for the other accounts")
		}
	}
}

func TestFloodingAccountDoesNotProlongTheThrottle(t *testing.T) {
	const capacity = 40
	for seed, counts := range [][2]int{{10, 120}, {30, 400}} {
		if result := runFlood(uint64(seed), capacity, counts[0], counts[1]); result.otherThrottledCount > 0 || result.proposedCount == result.otherProposedCount {
			t.Errorf("%v writes in each interval give %+v, expected no throttled write of the other accounts, and some proposed ones of the flooder", counts, result)
		}
	}
}
