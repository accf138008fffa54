package transfer

import (
	"testing"
	"time"
)

func TestPageLimitFollowsTheBandwidthAndNotTheRoundTrip(t *testing.T) {
	for _, link := range []struct {
		roundTrip, rowTime time.Duration
		expected           int
	}{{0, 0, 1000}, {1200 * time.Millisecond, 0, 1000}, {3 * time.Second, 0, 1000}, {0, 100 * time.Millisecond, 40}} {
		limit := 1
		for range 30 {
			limit = chooseNextPageLimit(limit, 1000*limit, link.roundTrip+time.Duration(limit)*link.rowTime)
		}
		if limit != link.expected {
			t.Errorf("%+v: limit is %d", link, limit)
		}
	}
}
