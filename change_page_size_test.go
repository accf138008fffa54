package proofjoin

import (
	"slices"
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

func TestKeyLimitDoublesUpToTheKeysOfAPlainPage(t *testing.T) {
	sizer := changePageSizer{size: 1}
	sizer.addFailure(DefaultTimeout, DefaultTimeout, true)
	var keyLimits []int
	for range 13 {
		keyLimits = append(keyLimits, sizer.getKeyLimit())
		if sizer.getKeyLimit() == 0 && sizer.getWindow() != 0 {
			t.Errorf("the window is %d after the key limits %v, expected a plain page", sizer.getWindow(), keyLimits)
		}
		sizer.addPage(sizer.getWindow(), true, time.Millisecond, DefaultTimeout, DefaultMaxAge)
	}
	if expected := []int{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 0}; !slices.Equal(keyLimits, expected) {
		t.Errorf("the key limits are %v, expected %v", keyLimits, expected)
	}
}
