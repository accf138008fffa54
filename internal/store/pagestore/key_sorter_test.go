package pagestore

import (
	"bytes"
	"slices"
	"testing"
)

func TestKeySorterIsStable(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, g generator) {
		var sorter keySorter
		for _, count := range []int{0, 1, 63, 64, 3000} {
			keys, expected := make([][]byte, count), make([]sortEntry, count)
			for index := range keys {
				keys[index], expected[index] = slices.Concat(g.DrawBound(), g.DrawBound()), sortEntry(index)
			}
			slices.SortStableFunc(expected, func(a, b sortEntry) int { return bytes.Compare(keys[a], keys[b]) })
			if actual := sorter.sort(count, func(index int) []byte { return keys[index] }); !slices.Equal(actual, expected) {
				t.Errorf("order of %d keys is %v, expected %v", count, actual, expected)
			}
		}
	})
}
