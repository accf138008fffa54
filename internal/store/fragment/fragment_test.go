package fragment_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

func newBuilder(t *testing.T, kind trie.Kind) *fragment.Builder {
	allocator := new(node.HeapAllocator)
	t.Cleanup(func() { runtime.KeepAlive(allocator) })
	return &fragment.Builder{Allocator: allocator, Kind: kind, Limit: node.GetDefaultLimits().Fragment}
}

func checkEntries(t *testing.T, root node.Root, expected []trie.Leaf) {
	t.Helper()
	actual, err := nodetest.CheckTree(root, nil)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(actual, expected, func(a, b trie.Leaf) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		t.Fatalf("the tree's %d entries differ from the expected %d", len(actual), len(expected))
	}
	directory := trie.NewDirectory([]trie.TreeRoot{{Name: "t", Kind: root.Kind, Digest: root.GetHeader().GetDigest()}})
	if expectedRoot := trietest.ComputeRoot(trie.TreeContent{Name: "t", Kind: root.Kind, Leaves: expected}); directory.Root() != expectedRoot {
		t.Fatalf("root is %x, expected %x", directory.Root(), expectedRoot)
	}
}

func TestEveryLayoutHasTheRootOfItsEntries(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		builder, limits := newBuilder(t, trie.Kind(seed%3)), node.GetDefaultLimits()
		builder.AllowsSparse = random.IntN(2) == 0
		if random.IntN(2) == 0 {
			builder.Limit.EntryCount = 1 + random.IntN(fragment.MaxItemCount)
			limits.Leaf.EntryCount = 1 + random.IntN(100)
		}
		entries := nodetest.GenerateEntries(random, 1+random.IntN(600))
		checkEntries(t, nodetest.BuildTree(builder, limits.Leaf, entries), entries)
	}
}

func TestLongListIsHashedInSeveralFlushes(t *testing.T) {
	builder, entries := newBuilder(t, trie.Summed), nodetest.GenerateEntries(rand.New(rand.NewPCG(1, 0)), 10_000)
	builder.AllowsSparse = true
	checkEntries(t, nodetest.BuildTree(builder, node.SizeLimit{EntryCount: len(entries), ByteCount: node.CountBytes(entries)}, entries), entries)
}

func TestEntryAboveEveryLimitIsAFragmentByItself(t *testing.T) {
	large := bytes.Repeat([]byte{7}, trie.MaxPartBytes)
	entries := []trie.Leaf{{Key: []byte("a")}, {Key: []byte("b"), Value: trie.NewValue(large, large)}, {Key: []byte("c")}}
	checkEntries(t, nodetest.BuildTree(newBuilder(t, trie.Counted), node.GetDefaultLimits().Leaf, entries), entries)
}

func TestFindItemReturnsAClosestKey(t *testing.T) {
	countSharedBits := func(a, b []byte) int {
		if bit := trie.FindCritBit(a, b); bit >= 0 {
			return bit
		}
		return 8 * min(len(a), len(b))
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		builder := newBuilder(t, trie.Plain)
		candidates := nodetest.GenerateEntries(random, 40)
		entries := slices.DeleteFunc(slices.Clone(candidates[1:]), func(trie.Leaf) bool { return random.IntN(2) == 0 })
		for !builder.Limit.CanHold(entries) {
			entries = entries[1:]
		}
		f := fragment.Get(builder.BuildSubtree(entries))
		for _, candidate := range candidates {
			key := candidate.Key[:len(candidate.Key)-random.IntN(min(3, len(candidate.Key)))]
			found := entries[f.FindItem(key)].Key
			for _, other := range entries {
				if countSharedBits(key, other.Key) > countSharedBits(key, found) {
					t.Fatalf("seed %d: the item for %x is %x, expected one as close as %x", seed, key, found, other.Key)
				}
			}
		}
	}
}

func TestSparseFragmentOfShortEntriesIsAtMostHalfAsLarge(t *testing.T) {
	var entries []trie.Leaf
	for index := range fragment.MaxItemCount {
		entries = append(entries, trie.Leaf{Key: append(make([]byte, 31), byte(index))})
	}
	builder := newBuilder(t, trie.Plain)
	builder.Limit = node.SizeLimit{EntryCount: fragment.MaxItemCount, ByteCount: fragment.MaxDataBytes}
	denseBytes := fragment.Get(builder.BuildSubtree(entries)).GetAllocatedBytes()
	builder.AllowsSparse = true
	if sparseBytes := fragment.Get(builder.BuildSubtree(entries)).GetAllocatedBytes(); 2*sparseBytes > denseBytes {
		t.Errorf("the sparse fragment has %d bytes, expected at most half of %d", sparseBytes, denseBytes)
	}
}

func TestCheckTreeFindsAChangedEntry(t *testing.T) {
	entries := []trie.Leaf{{Key: []byte("a"), Value: trie.NewValue([]byte("1"))}, {Key: []byte("b"), Value: trie.NewValue([]byte("2"))}}
	root := nodetest.BuildTree(newBuilder(t, trie.Plain), node.GetDefaultLimits().Leaf, entries)
	_, value := fragment.Get(root.GetStub().Subtree.Load()).GetEntry(1)
	value[1]++
	if _, err := nodetest.CheckTree(root, nil); err == nil {
		t.Error("error is nil, expected a wrong digest")
	}
}
