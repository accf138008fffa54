package prover

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// checkLoads checks that no leaf was loaded twice, and that the label of each overlaps one of ranges.
func checkLoads(t *testing.T, tree *testTree, ranges ...trie.Range) {
	t.Helper()
	for index, load := range tree.loads {
		isNeeded := slices.ContainsFunc(ranges, func(r trie.Range) bool { return !r.IsEmpty() && load.stub.GetLabel().Overlaps(r) })
		if !isNeeded || slices.Contains(tree.loads[:index], load) {
			t.Fatalf("leaf %x was loaded twice, or for the ranges %x, expected neither", load.first, ranges)
		}
	}
	tree.resetLoads()
}

func checkScan(t *testing.T, tree *testTree, r trie.Range, descending bool, skipCount, limit int) {
	t.Helper()
	tree.resetLoads()
	expected := tree.listEntries(r, descending)
	expected = expected[min(skipCount, len(expected)):]
	expected = expected[:min(limit, len(expected))]
	var actual []trie.Leaf
	must(0, tree.getTree().ScanFrom(r, descending, skipCount, func(key []byte, value trie.Value) bool {
		actual = append(actual, trie.Leaf{Key: key, Value: value})
		return len(actual) < limit
	}))
	if !slices.EqualFunc(actual, expected, func(a, b trie.Leaf) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		t.Fatalf("the scan of %x, descending %t, after %d entries returned %x, expected %x", r, descending, skipCount, actual, expected)
	}
	checkLoads(t, tree, r)
}

func checkTreeReads(t *testing.T, random *rand.Rand, tree *testTree) {
	t.Helper()
	r, keys := tree.generateRange(random), tree.generateKeys(random)
	checkScan(t, tree, r, random.IntN(2) == 0, random.IntN([]int{1, 5, 200}[random.IntN(3)]), []int{1, 30, math.MaxInt}[random.IntN(3)])

	var expected trie.Aggregate
	for _, entry := range tree.listEntries(r, false) {
		expected = expected.Add(trie.GetLeafAggregate(tree.Kind, entry.Key))
	}
	if actual := must(tree.getTree().Aggregate(r)); actual != expected {
		t.Fatalf("the aggregate of %x is %+v, expected %+v", r, actual, expected)
	}
	checkLoads(t, tree, r)

	var keyRanges []trie.Range
	for _, key := range keys {
		keyRanges = append(keyRanges, trie.NewKeyRange(key))
	}
	values := must(tree.getTree().GetAll(nil, keys))
	checkLoads(t, tree, keyRanges...)
	for index, key := range keys {
		position, exists := slices.BinarySearchFunc(tree.Leaves, key, func(entry trie.Leaf, key []byte) int { return bytes.Compare(entry.Key, key) })
		value, found, err := tree.getTree().Get(key)
		isRight := func(value trie.Value) bool {
			return (value != nil) == exists && (!exists || bytes.Equal(value, tree.Leaves[position].Value))
		}
		if err != nil || found != exists || !isRight(value) || !isRight(values[index]) {
			t.Fatalf("key %x: Get returned %x, %t and %v, and GetAll %x, expected an entry: %t", key, value, found, err, values[index], exists)
		}
		checkLoads(t, tree, keyRanges[index])
	}
}

func TestTreeReadsEqualTheModel(t *testing.T) {
	runSeeds(t, 150, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, random.IntN(3) == 0)
		for range 30 {
			state.cacheLeaves(random, float64(random.IntN(3))/2)
			checkTreeReads(t, random, state.trees[random.IntN(len(state.trees))])
		}
	})
}

func TestPrefetchWindowsLoadsWhatTheScansNeed(t *testing.T) {
	runSeeds(t, 300, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, false)
		tree, descending := state.trees[random.IntN(len(state.trees))], random.IntN(2) == 0
		state.cacheLeaves(random, 0.3)
		windows, ranges := make([]engine.ScanWindow, 3), make([]trie.Range, 3)
		for index := range windows {
			ranges[index] = tree.generateRange(random)
			windows[index] = engine.ScanWindow{Range: ranges[index], SkipCount: random.IntN(30), Limit: 1 + random.IntN(30)}
		}
		if must(0, tree.getTree().PrefetchWindows(windows, descending, []int{1 << 30, math.MaxInt}[random.IntN(2)])); tree.roundCount > 2 {
			t.Errorf("the prefetch took %d rounds, expected at most 2", tree.roundCount)
		}
		for _, load := range tree.loads {
			load.stub.Subtree.Store(load.subtrees[0])
		}
		checkLoads(t, tree, ranges...)
		for _, window := range windows {
			must(0, tree.getTree().ScanKeys(window.Range, descending, window.SkipCount, func([]byte) bool {
				window.Limit--
				return window.Limit > 0
			}))
		}
		if len(tree.loads) > 0 {
			t.Errorf("the scans loaded %d leaves, expected none", len(tree.loads))
		}
	})
}

func TestTreeLoadsFewLeavesInFewRounds(t *testing.T) {
	tree := newEvictedState(t, "a").trees[0]
	leafBytes := node.CountBytes(tree.Leaves[:16])
	keys := [][]byte{encodeNumber(1), encodeNumber(2), encodeNumber(900), encodeNumber(5000)}
	visitAll := func([]byte) bool { return true }
	for name, test := range map[string]struct {
		read                  func(Tree) error
		loadCount, roundCount int
	}{
		"Get":           {func(t Tree) error { _, _, err := t.Get(keys[0]); return err }, 1, 1},
		"GetAll":        {func(t Tree) error { _, err := t.GetAll(nil, keys); return err }, 2, 1},
		"Aggregate":     {func(t Tree) error { _, err := t.Aggregate(newNumberRange(5, 900)); return err }, 2, 1},
		"Prefetch":      {func(t Tree) error { return t.Prefetch(keys) }, 2, 1},
		"PrefetchScans": {func(t Tree) error { return t.PrefetchScans([]trie.Range{{}, newNumberRange(64, 900)}, false, 32) }, 4, 1},
		"skipping scan": {func(t Tree) error { return t.ScanKeys(trie.Range{}, true, 4096-20, visitAll) }, 2, 2},
		"view":          {func(t Tree) error { t.IsView = true; return t.ScanKeys(newNumberRange(0, 1600), false, 0, visitAll) }, 100, 1},
		"maxBytes": {func(t Tree) error {
			return t.PrefetchWindows([]engine.ScanWindow{{Limit: 4000}}, true, 3*leafBytes)
		}, 3, 1},
		"MaxPrefetchBytes": {func(t Tree) error {
			t.MaxPrefetchBytes = 5 * leafBytes
			return t.PrefetchScans([]trie.Range{{}}, true, 4000)
		}, 5, 1},
	} {
		tree.resetLoads()
		if tree.err = nil; test.read(tree.getTree()) != nil || len(tree.loads) != test.loadCount || tree.roundCount != test.roundCount {
			t.Errorf("%s: %d loads took %d rounds, expected %d in %d and no error", name, len(tree.loads), tree.roundCount, test.loadCount, test.roundCount)
		}
		tree.err = errors.New("read failed")
		if err := test.read(tree.getTree()); !errors.Is(err, tree.err) {
			t.Errorf("%s: error is %v, expected %v", name, err, tree.err)
		}
	}
}
