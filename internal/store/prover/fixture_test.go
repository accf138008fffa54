package prover

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testStub is a stub with its content, which a test can cache or evict.
type testStub struct {
	stub *node.Stub
	// subtrees holds two layouts of the content.
	subtrees [2]node.Reference
	pruned   [4]node.Reference
	// first and last are its smallest and its largest key, and labelBits is the length of its label in a proof.
	first, last []byte
	labelBits   int
	isPartition bool
}

// testTree is a node.Source that records its loads.
type testTree struct {
	trie.TreeContent
	root   node.Root
	isView bool
	stubs  []*testStub
	byStub map[*node.Stub]*testStub

	mutex      sync.Mutex
	loads      []*testStub
	roundCount int
	err        error
}

func (t *testTree) LoadSubtrees(stubs []*node.Stub, subtrees []node.Reference) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.roundCount++
	for index, stub := range stubs {
		t.loads = append(t.loads, t.byStub[stub])
		subtrees[index] = t.byStub[stub].subtrees[len(t.loads)%2]
	}
	return t.err
}

func (t *testTree) getTree() Tree { return Tree{Root: t.root, Source: t, IsView: t.isView} }

func (t *testTree) resetLoads() { t.loads, t.roundCount = nil, 0 }

// cacheLeaves caches each leaf with this probability, and evicts the others.
func (t *testTree) cacheLeaves(random *rand.Rand, probability float64) {
	for _, stub := range t.stubs {
		if random.Float64() < probability {
			stub.stub.Subtree.Store(stub.subtrees[random.IntN(2)])
		} else {
			stub.stub.Subtree.Store(0)
		}
	}
}

// layout says where a test tree is cut. A partitionCount of 0 means no nested stubs.
type layout struct {
	leaf           node.SizeLimit
	builders       [2]*fragment.Builder
	partitionCount int
}

func generateLayout(t testing.TB, random *rand.Rand, kind trie.Kind, isNested bool) layout {
	allocator := new(node.HeapAllocator)
	t.Cleanup(func() { runtime.KeepAlive(allocator) })
	limits := node.GetDefaultLimits()
	result := layout{leaf: limits.Leaf}
	result.leaf.EntryCount = []int{1, 2, 5, 20, 256}[random.IntN(5)]
	for index := range result.builders {
		limits.Fragment.EntryCount = []int{1, 2, 3, 9, fragment.MaxItemCount}[random.IntN(5)]
		result.builders[index] = &fragment.Builder{Allocator: allocator, Kind: kind, Limit: limits.Fragment, AllowsSparse: random.IntN(2) == 0}
	}
	if isNested {
		result.partitionCount = result.leaf.EntryCount * (1 + random.IntN(8))
	}
	return result
}

func newTestTree(content trie.TreeContent, l layout) *testTree {
	t := &testTree{TreeContent: content, byStub: map[*node.Stub]*testStub{}, isView: l.partitionCount > 0}
	t.root = node.Root{Kind: content.Kind, ByteCount: uint64(node.CountBytes(content.Leaves))}
	if len(content.Leaves) > 0 {
		t.root.Reference = t.buildIndex(l, content.Leaves, 0)
	}
	return t
}

func (t *testTree) buildIndex(l layout, entries []trie.Leaf, labelBits int) node.Reference {
	added := &testStub{first: entries[0].Key, last: entries[len(entries)-1].Key, labelBits: labelBits}
	switch {
	case len(entries) <= l.partitionCount:
		l.partitionCount = 0
		subtree := t.buildIndex(l, entries, labelBits)
		added.subtrees, added.isPartition = [2]node.Reference{subtree, subtree}, true
	case l.leaf.CanHold(entries):
		added.subtrees = [2]node.Reference{l.builders[0].BuildSubtree(entries), l.builders[1].BuildSubtree(entries)}
		added.pruned = buildPrunedLeaves(l.builders[0], entries)
	default:
		bit, split := node.FindSplit(entries)
		left, right := t.buildIndex(l, entries[:split], bit+1), t.buildIndex(l, entries[split:], bit+1)
		return node.NewInner(l.builders[0].Allocator, t.Kind, entries[0].Key, bit, left, right)
	}
	added.stub = node.NewStub(l.builders[0].Allocator, &node.StubContent{
		Digest:    added.subtrees[0].GetHeader().GetDigest(),
		Label:     node.GetSharedLabel(added.first, added.last),
		Subtree:   added.subtrees[0],
		ByteCount: uint32(node.CountBytes(entries)),
	})
	t.stubs = append(t.stubs, added)
	t.byStub[added.stub] = added
	return added.stub.GetReference()
}

// generateKey returns a key of t, or a byte string near one.
func (t *testTree) generateKey(random *rand.Rand) []byte {
	if len(t.Leaves) == 0 {
		return []byte{byte(random.Uint32())}
	}
	key := bytes.Clone(t.Leaves[random.IntN(len(t.Leaves))].Key)
	offset := max(0, len(key)-1-random.IntN([]int{3, 15, len(key)}[random.IntN(3)]))
	switch random.IntN(8) {
	case 0:
		key = key[:offset]
	case 1:
		key[offset] ^= 1 << random.IntN(8)
	case 2:
		key = append(key, byte(random.IntN(2)))
	case 3:
		key = append(key[:offset], key[offset]&(0xff<<random.IntN(9)))
	case 4:
		key = append(key[:offset], 0, 0)
	}
	return key
}

func (t *testTree) generateKeys(random *rand.Rand) [][]byte {
	keys := make([][]byte, random.IntN([]int{3, 10, 10, 10, 300}[random.IntN(5)]))
	for index := range keys {
		keys[index] = t.generateKey(random)
	}
	return keys
}

func (t *testTree) generateRange(random *rand.Rand) trie.Range {
	r := trie.Range{Start: t.generateKey(random), End: t.generateKey(random)}
	switch random.IntN(8) {
	case 0:
		r.Start = nil
	case 1:
		r.End = nil
	case 2:
		r = trie.NewPrefixRange(r.Start)
	case 3:
		r = []trie.Range{{}, r}[random.IntN(2)]
	default:
		if r.IsEmpty() {
			r.Start, r.End = r.End, r.Start
		}
	}
	return r
}

// listEntries returns the entries of r in the order of a scan.
func (t *testTree) listEntries(r trie.Range, descending bool) []trie.Leaf {
	entries := slices.DeleteFunc(slices.Clone(t.Leaves), func(entry trie.Leaf) bool { return !r.Contains(entry.Key) })
	if descending {
		slices.Reverse(entries)
	}
	return entries
}

// testState is a Snapshot with its model.
type testState struct {
	trees     []*testTree
	directory *trie.Directory
	model     *trietest.Prover
}

func newTestState(trees ...*testTree) *testState {
	var roots []trie.TreeRoot
	var contents []trie.TreeContent
	for _, tree := range trees {
		if contents = append(contents, tree.TreeContent); tree.root.Reference != 0 {
			roots = append(roots, trie.TreeRoot{Name: tree.Name, Kind: tree.Kind, Digest: tree.root.GetHeader().GetDigest()})
		}
	}
	return &testState{trees: trees, directory: trie.NewDirectory(roots), model: must(trietest.NewProver(contents...))}
}

// generateState returns a tree of each kind, and an empty one.
func generateState(t testing.TB, random *rand.Rand, isNested bool) *testState {
	trees := []*testTree{newTestTree(trie.TreeContent{Name: "empty"}, layout{})}
	for _, kind := range []trie.Kind{trie.Plain, trie.Counted, trie.Summed} {
		entries := nodetest.GenerateEntries(random, 1+random.IntN([]int{3, 30, 400}[random.IntN(3)]))
		trees = append(trees, newTestTree(trie.TreeContent{Name: kind.String(), Kind: kind, Leaves: entries}, generateLayout(t, random, kind, isNested)))
	}
	return newTestState(trees...)
}

func (s *testState) GetQueryTree(name string) Tree {
	return s.trees[slices.IndexFunc(s.trees, func(tree *testTree) bool { return tree.Name == name })].getTree()
}

func (s *testState) GetDirectory() *trie.Directory { return s.directory }

func (s *testState) cacheLeaves(random *rand.Rand, probability float64) {
	for _, tree := range s.trees {
		tree.cacheLeaves(random, probability)
		tree.resetLoads()
	}
}
