package server

import (
	"testing"
	"time"
)

// One client has all connections, and is busy on each. Only the address tells another client from it.
func TestKnownIssueClientBehindANATTakesTheConnectionsOfOthers(t *testing.T) {
	const sharedAddress = "192.0.2.1"
	for address, isAdmissionExpected := range map[string]bool{"192.0.2.2": true, sharedAddress: false} {
		now := time.Now()
		limit, _ := newReachedLimit(t, now, []openConnection{{sharedAddress, 0}, {sharedAddress, 0}, {sharedAddress, 0}})
		if isAdmitted := limit.admit(now, parseClient(address)); isAdmitted != isAdmissionExpected {
			t.Errorf("admission of another client at %s is %t, expected %t", address, isAdmitted, isAdmissionExpected)
		}
	}
}
