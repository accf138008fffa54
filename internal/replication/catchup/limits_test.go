package catchup

import (
	"testing"
	"time"
)

// The timeout is what a dead source costs.
func TestFetchTimeoutStaysShortOnANarrowLink(t *testing.T) {
	for _, bytesPerSecond := range []time.Duration{250_000, 625_000, 2_000_000} {
		var limits fetchLimits
		getDuration := func() time.Duration { return time.Duration(limits.getPageBytes()) * time.Second / bytesPerSecond }
		for range 10 {
			limits.addWindow(getDuration()*time.Duration(limits.getPageCount()), 0)
		}
		if timeout := limits.getTimeout(); timeout <= getDuration() || timeout > 6*fetchTimeout {
			t.Errorf("at %d B/s, a fetch takes %v and has the timeout %v", bytesPerSecond, getDuration(), timeout)
		}
	}
}

const distantRoundTrip = 300 * time.Millisecond

// adaptToDistantLink returns the transfer time of a window and the timeout after ten windows at 800 KB/s.
func adaptToDistantLink() (transferTime, timeout time.Duration) {
	var limits fetchLimits
	for range 10 {
		transferTime = time.Duration(limits.getWindowBytes()) * time.Second / 800_000
		limits.addWindow(distantRoundTrip+transferTime, distantRoundTrip)
	}
	return transferTime, limits.getTimeout()
}

func TestFetchesKeepADistantLinkBusy(t *testing.T) {
	if transferTime, _ := adaptToDistantLink(); transferTime < 4*distantRoundTrip {
		t.Errorf("a transfer takes %v, expected at least four round trips", transferTime)
	}
}

func TestDistantReplicaLeavesADeadSourceInTime(t *testing.T) {
	if _, timeout := adaptToDistantLink(); timeout > 3*time.Second {
		t.Errorf("the timeout is %v, expected at most 3s", timeout)
	}
}
