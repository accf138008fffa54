package replica

import (
	"slices"
	"testing"
	"time"
)

func TestColdReplayDetectsGrowingLag(t *testing.T) {
	for _, test := range []struct {
		name string
		// lagSeconds has the age of one block for each second.
		lagSeconds, expectedIndexes []int
	}{
		{"current", []int{0, 1, 2, 3, 4}, nil},
		{"catching up", []int{20, 21, 18, 15, 9}, nil},
		{"falling behind", []int{20, 21, 22, 23, 24}, []int{2}},
		{"falling behind later", []int{1, 5, 6, 7, 8}, []int{3}},
	} {
		var replay coldReplay
		var indexes []int
		for index, seconds := range test.lagSeconds {
			if replay.isFallingBehind(time.Unix(int64(index), 0), time.Duration(seconds)*time.Second) {
				indexes = append(indexes, index)
			}
		}
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s: blocks %v start a preload, expected %v", test.name, indexes, test.expectedIndexes)
		}
	}
}
