package replica

import (
	"maps"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// throttleFactor is the number of writes that a throttled replica admits for each one that it has
	// acknowledged. It exceeds 1, so that the leader's pool never runs empty.
	throttleFactor = 1.5
	// exclusionPeriod is how long an account stays excluded. It is several times the
	// burstDelay that the leader needs to find the account's backlog again.
	exclusionPeriod = 10 * time.Second
)

// throttle refuses most of an overload before the signature checks, which would take the cores that
// execution needs. It starts when an overloaded leader refuses a write, and ends when neither has refused
// one for overloadTimeout. It needs no estimate of the capacity or of the number of replicas. It is not
// safe for concurrent use.
type throttle struct {
	end time.Time
	// credit is the number of writes that may be admitted before end. A request is admitted whole while
	// any is left.
	credit float64
	// exclusionEnds is indexed by account.
	exclusionEnds map[string]time.Time
}

// activate records that an overloaded leader has refused a write.
func (t *throttle) activate(now time.Time) {
	if !now.Before(t.end) {
		t.credit = 0
	}
	t.end = now.Add(overloadTimeout)
}

// excludeAccounts records that the leader has refused writes for the backlogs of their own accounts.
// Those accounts would otherwise take the credit, and keep the throttle active for all the others.
func (t *throttle) excludeAccounts(now time.Time, writes [][]byte) {
	if t.exclusionEnds == nil {
		t.exclusionEnds = make(map[string]time.Time)
	}
	maps.DeleteFunc(t.exclusionEnds, func(_ string, end time.Time) bool { return !now.Before(end) })
	for _, data := range writes {
		t.exclusionEnds[string(write.PeekAccount(data))] = now.Add(exclusionPeriod)
	}
}

func (t *throttle) addAcknowledged(writeCount int) {
	t.credit = min(t.credit+throttleFactor*float64(writeCount), maxHeldWriteCount)
}

// admit always admits a request at an idle replica, which has no other way to gain credit. The writes
// of excluded accounts cost no credit, and are admitted only beside others.
func (t *throttle) admit(now time.Time, writes [][]byte, isIdle bool) bool {
	if !now.Before(t.end) {
		return true
	}
	chargedCount := 0
	for _, data := range writes {
		if !now.Before(t.exclusionEnds[string(write.PeekAccount(data))]) {
			chargedCount++
		}
	}
	switch {
	case chargedCount == 0:
		return false
	case isIdle:
		t.credit = max(t.credit, 0)
	case t.credit <= 0:
		// Ending while the demand exceeds the credit would let the whole overload in at once.
		t.end = now.Add(overloadTimeout)
		return false
	}
	t.credit -= float64(chargedCount)
	return true
}
