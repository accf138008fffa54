package pagestore

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// countGroups returns the number of groups below p, and of those without an expansion.
func countGroups(p *page) (groupCount, packedCount int) {
	for index := 0; p != nil && p.height > leafHeight && index < int(p.count); index++ {
		child := p.getResidentChild(index)
		groups, packed := countGroups(child)
		if groupCount, packedCount = groupCount+groups, packedCount+packed; p.height == bucketHeight {
			if groupCount++; child == nil {
				packedCount++
			}
		}
	}
	return groupCount, packedCount
}

func TestExpandedGroupsSurviveCommits(t *testing.T) {
	for _, scansOldSnapshot := range []bool{false, true} {
		g, options := newGenerator(1), newSmallOptions()
		options.CacheBytes = 1 << 30
		store, expected, name := openStore(t, options), storetest.NewModel(), storetest.GetTreeName(0)
		commit := func(value byte, indexes ...int) *Snapshot {
			batch := store.NewBatch()
			for _, index := range indexes {
				key := []byte{1, byte(index), 0x55}
				expected[0][string(key)] = trie.NewValue([]byte{value})
				batch.Tree(name, trie.Plain).Put(key, expected[0][string(key)])
			}
			snapshot, err := batch.Commit()
			requireNoError(t, err)
			return snapshot
		}
		scanned := commit(1, g.Perm(256)...)
		if scansOldSnapshot {
			// The latest tree has the other groups of that bucket, and takes their expansions.
			commit(2, 0)
			if groupCount, packedCount := countGroups(store.Latest().trees[name].top); packedCount != groupCount-1 {
				t.Errorf("%d of %d groups have no expansion, expected all but the changed one", packedCount, groupCount)
			}
		}
		requireNoError(t, scanned.Tree(name).Scan(trie.Range{}, false, func([]byte, trie.Value) bool { return true }))
		latest := commit(3, 100, 101, 200)
		if groupCount, packedCount := countGroups(latest.trees[name].top); groupCount != 32 || packedCount != 0 {
			t.Errorf("%d of %d groups have no expansion, expected 0 of 32", packedCount, groupCount)
		}
		g.checkSnapshot(t, latest, expected)
		checkBlocks(t, store)
	}
}

func TestPreloadExpandsGroups(t *testing.T) {
	g, options, expected, name := newGenerator(1), newSmallOptions(), storetest.NewModel(), storetest.GetTreeName(0)
	for index := range 256 {
		expected[0][string([]byte{1, byte(index), 0x55})] = trie.NewValue([]byte{1})
	}
	options.CacheBytes = 1 << 30
	store := loadStore(t, options, expected)
	requireNoError(t, store.Preload(t.Context()))
	if groupCount, packedCount := countGroups(store.Latest().trees[name].top); groupCount != 32 || packedCount != 0 {
		t.Errorf("%d of %d groups have no expansion, expected 0 of 32", packedCount, groupCount)
	}
	g.checkSnapshot(t, store.Latest(), expected)
	checkBlocks(t, store)
}
