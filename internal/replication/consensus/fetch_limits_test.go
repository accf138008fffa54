package consensus

import (
	"testing"
	"time"
)

// The timeout is what a dead source costs.
func TestFetchTimeoutStaysShortOnANarrowLink(t *testing.T) {
	for _, bytesPerSecond := range []time.Duration{250_000, 625_000, 2_000_000} {
		var limits fetchLimits
		getDuration := func() time.Duration { return time.Duration(limits.getMaxBytes()) * time.Second / bytesPerSecond }
		for range 10 {
			limits.addResponse(&message{}, false, getDuration())
		}
		if timeout := limits.getTimeout(); timeout <= getDuration() || timeout > 6*fetchTimeout {
			t.Errorf("at %d B/s, a fetch takes %v and has the timeout %v", bytesPerSecond, getDuration(), timeout)
		}
	}
}

func TestFetchesKeepADistantLinkBusy(t *testing.T) {
	const roundTrip, bytesPerSecond = 300 * time.Millisecond, 800_000
	var limits fetchLimits
	getTransferTime := func() time.Duration { return time.Duration(limits.getMaxBytes()) * time.Second / bytesPerSecond }
	for range 10 {
		limits.addResponse(&message{roundTrip: roundTrip}, false, roundTrip+getTransferTime())
	}
	if getTransferTime() < 4*roundTrip {
		t.Errorf("a transfer takes %v, expected at least four round trips", getTransferTime())
	}
}
