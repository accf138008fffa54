package nodetrie_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TestCommitsOnPrunedLeavesMatchTheModel prunes the leaves to the paths of most keys of the next commit.
func TestCommitsOnPrunedLeavesMatchTheModel(t *testing.T) {
	prunedChangeCount := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		options := drawOptions(random)
		options.Limits.Leaf = node.SizeLimit{EntryCount: 5 + random.IntN(40), ByteCount: 16 << 10}
		f := newFixture(t, trie.Kind(seed%3), options)
		candidates := nodetest.GenerateEntries(random, []int{20, 120}[random.IntN(2)])
		var initial []nodetrie.Change
		for _, index := range random.Perm(len(candidates))[len(candidates)/2:] {
			initial = append(initial, nodetrie.Change{Key: candidates[index].Key, Value: candidates[index].Value})
		}
		f.commit(initial...)
		for range 25 {
			changes := drawChanges(random, candidates)
			changes = changes[:min(len(changes), 1+random.IntN(100))]
			if random.IntN(4) > 0 {
				changes = slices.DeleteFunc(changes, func(change nodetrie.Change) bool { return change.IsDeleted })
			}
			var keys [][]byte
			for index := range changes {
				if key := changes[index].Key; random.IntN(20) > 0 {
					keys = append(keys, key)
				}
			}
			switch f.pruneLeaves(keys...); random.IntN(10) {
			case 0:
				f.expectNoEffect(func() { f.writer.Discard(f.mustCommit(changes)) })
			case 1:
				f.checkPrefixError(random, changes)
			default:
				f.commit(changes...)
			}
			f.checkSnapshot(f.snapshots[random.IntN(len(f.snapshots))])
			f.expire(random.IntN(4))
		}
		prunedChangeCount += f.prunedChangeCount
	}
	if prunedChangeCount < 200 {
		t.Errorf("the commits changed %d pruned leaves, expected at least 200", prunedChangeCount)
	}
}

func TestPrunedLeafIsLoadedOnlyForAChangeThatNeedsIt(t *testing.T) {
	put := func(number uint64, value string) nodetrie.Change { return listPuts(number, number+1, 1, value)[0] }
	large := string(make([]byte, 3000))
	for name, test := range map[string]struct {
		change    nodetrie.Change
		loadCount int
	}{
		"replacement":         {put(40, "new"), 0},
		"adjacent insertion":  {put(41, "new"), 0},
		"pruned path":         {put(90, "new"), 1},
		"deletion":            {nodetrie.Change{Key: put(40, "").Key, IsDeleted: true}, 1},
		"delta above limit":   {put(40, large), 1},
		"sibling of the leaf": {put(128, "new"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, trie.Counted, nodetrie.Options{Limits: node.GetDefaultLimits()})
			f.commit(listPuts(0, 128, 2, "a value that makes its entry no small one")...)
			f.pruneLeaves(put(40, "").Key)
			if f.commit(test.change); len(f.loadCounts) != test.loadCount || f.prunedChangeCount != 1-test.loadCount {
				t.Errorf("the commit loaded %v leaves and changed %d pruned ones, expected %d loads", f.loadCounts, f.prunedChangeCount, test.loadCount)
			}
		})
	}
}

// TestChangesOfAPrunedLeafShareABatch has so many changes that batches would end inside leaves.
func TestChangesOfAPrunedLeafShareABatch(t *testing.T) {
	const count = 6000
	limits := node.GetDefaultLimits()
	limits.Leaf.EntryCount = 40
	f := newFixture(t, trie.Summed, nodetrie.Options{Limits: limits})
	f.commit(listPuts(0, count, 1, "a value that makes its entry no small one")...)
	changes := listPuts(0, count-count%32, 3, "new")
	var keys [][]byte
	for _, change := range changes {
		keys = append(keys, change.Key)
	}
	f.pruneLeaves(keys...)
	if f.commit(changes...); len(f.loadCounts) > 0 || f.prunedChangeCount != count/32 {
		t.Errorf("the commit loaded %v leaves and changed %d pruned ones, expected none and %d", f.loadCounts, f.prunedChangeCount, count/32)
	}
}

// TestPrefixKeyDefersTheLaterChangesOfItsLeaf deletes an absent key that sorts before all others, and whose descent ends at the last leaf.
func TestPrefixKeyDefersTheLaterChangesOfItsLeaf(t *testing.T) {
	const start, value = 1 << 16, "a value that makes its entry no small one"
	f := newDefaultFixture(t)
	f.commit(listPuts(start, start+1024, 1, value)...)
	uncached, covered := newPut(start+5, "new"), newPut(start+1000, "new")
	f.pruneLeaves(covered.Key)
	f.commit(nodetrie.Change{Key: covered.Key[:len(covered.Key)-2], IsDeleted: true}, uncached, covered)
	if !slices.Equal(f.loadCounts, []int{2}) || f.prunedChangeCount != 0 {
		t.Errorf("the commit loaded %v leaves and changed %d pruned ones, expected one load of 2 and none", f.loadCounts, f.prunedChangeCount)
	}
}
