package proofjoin

import (
	"testing"
	"time"
)

func TestFollowerKeepsItsPageSizeOnALongRoundTrip(t *testing.T) {
	sizer := changePageSizer{size: 2 * plainPageSize}
	for range 20 {
		if sizer.addPage(sizer.getWindow(), true, 3*time.Second, 10*time.Second, DefaultMaxAge); sizer.getLimit(0) != 0 {
			t.Fatalf("the limit is %d, expected none before a page has failed", sizer.getLimit(0))
		}
	}
}
