package statetest

import (
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// BuildActivitySets returns the sorted leaves of the activity tree of index, which has these entries.
func BuildActivitySets(index *schema.Index, entries []trie.Leaf) (leaves []trie.Leaf) {
	counts := map[activity.Bucket]map[uint32]int64{}
	for _, entry := range entries {
		bucket, fingerprint := index.LocateActivity(entry.Key)
		if counts[bucket] == nil {
			counts[bucket] = map[uint32]int64{}
		}
		counts[bucket][fingerprint]++
	}
	for _, bucket := range slices.Sorted(maps.Keys(counts)) {
		var elements []activity.Element
		for _, fingerprint := range slices.Sorted(maps.Keys(counts[bucket])) {
			elements = append(elements, activity.Element{Fingerprint: fingerprint, Count: counts[bucket][fingerprint]})
		}
		leaves = append(leaves, trie.Leaf{Key: bucket.AppendKey(nil), Value: activity.EncodeSet(elements)})
	}
	return leaves
}
