package flow

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// admit passes a request with valid signatures through gate, as a replica does.
func admit(gate *Gate, now time.Time, writes [][]byte) bool {
	return gate.MayAdmit(now, writes) && gate.Admit(now, writes)
}

// countAdmitted offers requestCount requests of one write.
func countAdmitted(gate *Gate, now time.Time, requestCount int) (admittedCount int) {
	writes := encodeWrites("ann")
	for range requestCount {
		if admit(gate, now, writes) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestGateFollowsResultsAndOpensAfterTheOverload(t *testing.T) {
	const offeredCount, roundTrip = 1000, probeInterval
	gate, now := &Gate{}, time.Now()
	if count := countAdmitted(gate, now, offeredCount); count != offeredCount {
		t.Fatalf("the gate admitted %d writes before a refusal, expected all %d", count, offeredCount)
	}
	gate.AddResults(now, encodeWrites(listNames("", offeredCount)...))
	gate.AddRefusal(now, encodeWrites("bob")[0], false)
	if count := countAdmitted(gate, now, offeredCount); count != 0 {
		t.Fatalf("the gate admitted %d writes after a refusal, expected none", count)
	}
	// The leader refuses nothing from here on, and the admitted writes grow until they meet the demand.
	resultCount := 0
	for range 20 {
		now = now.Add(roundTrip)
		gate.AddResults(now, encodeWrites(listNames("", resultCount)...))
		count := countAdmitted(gate, now, offeredCount)
		if count > max(2*resultCount, 1) {
			t.Fatalf("the gate admitted %d writes after %d results, expected at most twice as many", count, resultCount)
		}
		resultCount = count
	}
	if count := countAdmitted(gate, now.Add(overloadPeriod), 100*offeredCount); resultCount != offeredCount || count != 100*offeredCount {
		t.Errorf("the gate admitted %d writes in the last round trip and %d after the overload, expected all", resultCount, count)
	}
}

func TestLimitOutlastsThePenaltyOfAClient(t *testing.T) {
	for idleTime, expectedCount := range map[time.Duration]int{3200 * ms: 1, maxIdleTime: 100} {
		gate, now := &Gate{}, time.Now()
		gate.AddRefusal(now, nil, false)
		if count := countAdmitted(gate, now.Add(idleTime), 100); count != expectedCount {
			t.Errorf("the gate admitted %d writes after %v without a request, expected %d", count, idleTime, expectedCount)
		}
	}
}

func TestRefusalOfOneAccountsBacklogLimitsOnlyThatAccount(t *testing.T) {
	gate, now := &Gate{}, time.Now()
	requireAdmission := func(expected bool, names ...string) {
		t.Helper()
		if admit(gate, now, encodeWrites(names...)) != expected {
			t.Fatalf("admission of the request %q is %v, expected %v", names, !expected, expected)
		}
	}
	gate.AddRefusal(now, encodeWrites("flooder")[0], true)
	requireAdmission(false, "flooder")
	requireAdmission(true, "ann")
	gate.AddRefusal(now, encodeWrites("ann")[0], false)
	requireAdmission(false, "ann")
	gate.AddResults(now, encodeWrites("bob", "carol"))
	requireAdmission(false, "flooder")
	requireAdmission(true, "flooder", "flooder", "ann")
	requireAdmission(true, "ann")
	requireAdmission(false, "ann")
}

// floodResult counts the writes of the last minute of runFlood.
type floodResult struct{ admittedCount, proposedCount, otherProposedCount, otherGatedCount int }

// runFlood offers otherCount writes of different accounts and floodCount of one account in each
// interval to a replica that has just had a refusal, and whose leader proposes capacity writes in each.
func runFlood(seed uint64, capacity, otherCount, floodCount int) (result floodResult) {
	const warmUpBlockCount, blockCount = 200, 800
	d, gate, random := newQueueDriver(), &Gate{}, rand.New(rand.NewPCG(seed, 1))
	gate.AddRefusal(d.now, nil, false)
	var uncertified [4][]string
	for number := range blockCount {
		if number == warmUpBlockCount {
			result = floodResult{}
		}
		for index := range otherCount + floodCount {
			name, isFlood := fmt.Sprint("user", number, ".", index), random.IntN(otherCount+floodCount) < floodCount
			if isFlood {
				name = "flooder/" + name
			}
			if admit(gate, d.now, encodeWrites(name)) {
				d.addRequest(name)
				result.admittedCount++
			} else if !isFlood {
				result.otherGatedCount++
			}
		}
		proposed, refused := d.takeAfter(testInterval, capacity)
		gate.AddResults(d.now, encodeWrites(uncertified[number%len(uncertified)]...))
		uncertified[number%len(uncertified)], result.proposedCount = proposed, result.proposedCount+len(proposed)
		for _, name := range proposed {
			if strings.HasPrefix(name, "user") {
				result.otherProposedCount++
			}
		}
		for index, data := range encodeWrites(refused...) {
			gate.AddRefusal(d.now, data, d.lastRefusals[index].IsAccountOnly)
		}
	}
	return result
}

func TestGateSparesMostSignatureChecksOfAnOverloadWithAFloodingAccount(t *testing.T) {
	const capacity = 40
	for seed, counts := range [][2]int{{120, 0}, {120, 120}, {120, 360}, {80, 400}, {60, 400}} {
		result := runFlood(uint64(seed), capacity, counts[0], counts[1])
		t.Logf("%d writes of other accounts and %d of the flooder in each interval: %+v", counts[0], counts[1], result)
		if result.admittedCount > result.proposedCount*5/4 || result.otherProposedCount < result.proposedCount*3/4 || result.proposedCount < 600*capacity*95/100 {
			t.Error("expected full blocks, at most 1.25 admitted writes for each proposed one, and 75% of the blocks for the other accounts")
		}
	}
}

func TestFloodingAccountLimitsNoOtherAccount(t *testing.T) {
	const capacity = 40
	for seed, counts := range [][2]int{{10, 120}, {30, 400}} {
		result := runFlood(uint64(seed), capacity, counts[0], counts[1])
		t.Logf("%d writes of other accounts and %d of the flooder in each interval: %+v", counts[0], counts[1], result)
		if result.otherGatedCount > 0 || result.proposedCount == result.otherProposedCount || result.admittedCount > result.proposedCount*5/4 {
			t.Error("expected no refused write of the other accounts, some proposed ones of the flooder, and at most 1.25 admitted writes for each proposed one")
		}
	}
}

func TestUnverifiedWritesSpendNoCredit(t *testing.T) {
	gate, now, writes := &Gate{}, time.Unix(1e9, 0), encodeWrites("ann")
	gate.AddRefusal(now, nil, false)
	if gate.MayAdmit(now, writes) {
		t.Fatal("a request passed the limit without credit")
	}
	gate.AddResults(now, writes)
	if !gate.MayAdmit(now, encodeWrites(listNames("ann/", 1000)...)) || !admit(gate, now, writes) {
		t.Error("a request was refused, expected the credit of one result to remain for the verified write")
	}
}

func TestLimitOfASigningKeyDoesNotApplyToTheRecoveryKey(t *testing.T) {
	gate, now, recovery := &Gate{}, time.Now(), encodeWrites("ann/recovery")
	gate.AddRefusal(now, encodeWrites("ann/1")[0], true)
	if admit(gate, now, encodeWrites("ann/2")) {
		t.Error("the gate admitted the signing key after its refusal, expected a limit")
	}
	if !admit(gate, now, recovery) {
		t.Error("the gate refused the recovery key, expected no limit")
	}
}

func TestCreditOfOneKeyAdmitsNoOtherWritesInAnOverload(t *testing.T) {
	gate, now, busy := &Gate{}, time.Now(), encodeWrites("busy")
	gate.AddRefusal(now, busy[0], true)
	gate.AddRefusal(now, nil, false)
	gate.AddResults(now, busy)
	if admit(gate, now, encodeWrites("busy", "ann", "bob")) || !admit(gate, now, busy) {
		t.Error("expected the credit of a key to admit its write only without those of other keys")
	}
}

func TestConcurrentSignatureChecksAreChargedToTheCredit(t *testing.T) {
	const requestCount = 10
	gate, now, writes := &Gate{}, time.Now(), encodeWrites("ann")
	gate.AddRefusal(now, nil, false)
	gate.AddResults(now, writes)
	for range requestCount {
		if !gate.MayAdmit(now, writes) {
			t.Fatal("a request was refused, expected none before the first has spent the credit")
		}
	}
	for range requestCount {
		if !gate.Admit(now, writes) {
			t.Fatal("a request was refused after its signature check")
		}
	}
	if gate.AddResults(now, encodeWrites(listNames("", requestCount-1)...)); gate.MayAdmit(now, writes) {
		t.Errorf("a request passed after %d results, expected those to repay the debt", requestCount-1)
	}
}

// A write without a valid key can name any account, and so passes MayAdmit.
func TestUnauthorizedWriteDoesNotLiftTheLimitOfAKey(t *testing.T) {
	gate, now, flood := &Gate{}, time.Now(), encodeWrites("flooder")
	gate.AddRefusal(now, flood[0], true)
	if !gate.MayAdmit(now, encodeWrites("flooder", "ann")) || gate.Admit(now, flood) {
		t.Error("expected the request to be refused once only the flooder's write is authorized")
	}
}
