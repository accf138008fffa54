package replica

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/relay"
)

// countAdmitted offers requestCount requests of one write at a replica that is not idle.
func countAdmitted(limit *throttle, now time.Time, requestCount int) (admittedCount int) {
	for range requestCount {
		if limit.admit(now, 1, false) {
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
	if count := countAdmitted(limit, now, offeredCount); count != 0 || !limit.admit(now, 1, true) {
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

func TestRefusalOfOneAccountsBacklogEndsTheThrottle(t *testing.T) {
	r := &Replica{intake: &intake{heldCount: 1}}
	for _, kind := range []byte{kindOverload, kindRefusal} {
		r.receiveForwarded(relay.Message{Payload: []byte{kind}})
		if err := r.intake.reserve(1); (err != nil) != (kind == kindOverload) {
			t.Errorf("after a message of kind %d the error is %v, expected one only after kind %d", kind, err, kindOverload)
		}
	}
}
