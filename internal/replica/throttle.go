package replica

import "time"

// throttleFactor is the number of writes that a throttled replica admits for each one that it has
// acknowledged. It exceeds 1, so that the leader's pool never runs empty.
const throttleFactor = 1.5

// throttle refuses most of an overload before the signature checks, which would take the cores that
// execution needs. It starts when the leader refuses a write, and ends when neither has refused one
// for overloadTimeout, or on deactivate. It needs no estimate of the capacity or of the number of
// replicas. It is not safe for concurrent use.
type throttle struct {
	end time.Time
	// credit is the number of writes that may be admitted before end. A request is admitted whole while
	// any is left.
	credit float64
}

// activate records that an overloaded leader has refused a write.
func (t *throttle) activate(now time.Time) {
	if !now.Before(t.end) {
		t.credit = 0
	}
	t.end = now.Add(overloadTimeout)
}

// deactivate records that the leader refuses only the backlogs of single accounts. The throttle does not
// distinguish accounts, so one of those would otherwise keep it active for all the others.
func (t *throttle) deactivate() { t.end = time.Time{} }

func (t *throttle) addAcknowledged(writeCount int) {
	t.credit = min(t.credit+throttleFactor*float64(writeCount), maxHeldWriteCount)
}

// admit always admits a request at an idle replica, which has no other way to gain credit.
func (t *throttle) admit(now time.Time, writeCount int, isIdle bool) bool {
	if isIdle {
		t.credit = max(t.credit, 0)
	} else if now.Before(t.end) && t.credit <= 0 {
		// Ending while the demand exceeds the credit would let the whole overload in at once.
		t.end = now.Add(overloadTimeout)
		return false
	}
	t.credit -= float64(writeCount)
	return true
}
