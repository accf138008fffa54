package nodetrie_test

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

type model map[string]trie.Value

func applyToModel(old model, changes []nodetrie.Change) model {
	result := maps.Clone(old)
	for _, change := range changes {
		switch {
		case change.IsDeleted:
			delete(result, string(change.Key))
		case change.Parts != nil:
			result[string(change.Key)] = trie.AppendValue(nil, change.Parts...)
		default:
			result[string(change.Key)] = change.Value
		}
	}
	return result
}

// snapshot is a root with its expected entries, and the blocks that left the tree while it was the latest.
type snapshot struct {
	root    node.Root
	model   model
	retired nodetrie.BlockList
}

// fixture is one tree with poisoned memory, whose records are in a slice. It is the writer's node.Source.
type fixture struct {
	*testing.T
	options   nodetrie.Options
	memory    *nodetrie.Memory
	writer    *nodetrie.Writer
	version   uint32
	snapshots []*snapshot
	records   [][]byte
	decoder   leaf.Decoder
	// loadCounts has the number of leaves of each call of LoadSubtrees, which returns loadError.
	loadCounts []int
	loadError  error
	// prunedChangeCount is the number of pruned leaves that commits have changed without a load.
	prunedChangeCount int
}

func newFixture(t *testing.T, kind trie.Kind, options nodetrie.Options) *fixture {
	memory := nodetrie.NewMemory(0)
	memory.PoisonFreedBlocks()
	return &fixture{
		T: t, options: options, memory: memory, writer: nodetrie.NewWriter(memory, options),
		snapshots: []*snapshot{{root: node.Root{Kind: kind}, model: model{}}},
	}
}

func (f *fixture) getLatest() *snapshot { return f.snapshots[len(f.snapshots)-1] }

func (f *fixture) readLeaf(stub *node.Stub, allocator node.Allocator) node.Reference {
	builder := fragment.Builder{Allocator: allocator, Kind: f.getLatest().root.Kind, Limit: f.options.Limits.Fragment, AllowsSparse: len(f.records)%2 == 0}
	subtree, err := f.decoder.DecodeLeaf(stub, f.records[stub.GetLocation()-1], &builder)
	if err != nil {
		f.Fatal(err)
	}
	return subtree
}

func (f *fixture) LoadSubtrees(stubs []*node.Stub, subtrees []node.Reference) error {
	f.loadCounts = append(f.loadCounts, len(stubs))
	for index := 0; index < len(stubs) && f.loadError == nil; index++ {
		subtrees[index] = f.readLeaf(stubs[index], f.memory)
		stubs[index].Subtree.Store(subtrees[index])
	}
	return f.loadError
}

// readerSource loads leaves without caching them.
type readerSource struct {
	*fixture
	allocator node.HeapAllocator
}

func (s *readerSource) LoadSubtrees(stubs []*node.Stub, subtrees []node.Reference) error {
	for index, stub := range stubs {
		subtrees[index] = s.readLeaf(stub, &s.allocator)
	}
	return nil
}

func appendStubs(destination []*node.Stub, reference node.Reference) []*node.Stub {
	if reference == 0 {
		return destination
	}
	if reference.GetType() == node.StubType {
		return append(destination, reference.GetStub())
	}
	children := &reference.GetInner().Children
	return appendStubs(appendStubs(destination, children[0].Load()), children[1].Load())
}

func (f *fixture) listStubs() []*node.Stub { return appendStubs(nil, f.getLatest().root.Reference) }

// writeRecord returns the location of a new record with the entries of the leaf subtree.
func (f *fixture) writeRecord(subtree node.Reference) segment.Location {
	f.records = append(f.records, new(leaf.Encoder).EncodeRecord(nil, "t", subtree))
	return segment.Location(len(f.records))
}

func (f *fixture) retire(blocks nodetrie.BlockList) {
	retired := &f.getLatest().retired
	retired.Blocks = append(retired.Blocks, blocks.Blocks...)
	retired.ByteCount += blocks.ByteCount
}

// evictLeaves saves and evicts the cached leaves for which isEvicted holds.
func (f *fixture) evictLeaves(isEvicted func() bool) {
	for _, stub := range f.listStubs() {
		if found := nodetrie.FindStub(f.getLatest().root, stub.GetLabel().Key); found != stub {
			f.Fatalf("label %x leads to stub %p, expected %p", stub.GetLabel().Key, found, stub)
		}
		subtree := stub.Subtree.Load()
		if subtree == 0 || !isEvicted() {
			continue
		}
		if stub.GetLocation() == 0 {
			stub.SetLocation(f.writeRecord(subtree))
		}
		stub.Subtree.Store(0)
		f.getLatest().retired.AddSubtree(subtree)
	}
}

// pruneLeaves replaces each cached leaf by its marked paths, after marking those of keys.
func (f *fixture) pruneLeaves(keys ...[]byte) {
	root := f.getLatest().root
	for _, key := range keys {
		if stub := nodetrie.FindStub(root, key); stub != nil && stub.Subtree.Load() != 0 {
			nodetest.MarkPath(stub.Subtree.Load(), key)
		}
	}
	builder := fragment.Builder{Allocator: f.memory, Kind: root.Kind}
	for _, stub := range f.listStubs() {
		if subtree := stub.Subtree.Load(); subtree != 0 {
			f.getLatest().retired.AddSubtree(stub.Pruned.Load())
			stub.Pruned.Store(builder.Prune(subtree, math.MaxInt))
		}
	}
	f.evictLeaves(func() bool { return true })
}

func (f *fixture) mustCommit(changes []nodetrie.Change) nodetrie.Result {
	f.Helper()
	result, err := f.writer.Commit(f.getLatest().root, changes, f.version+1, f)
	if err != nil {
		f.Fatal(err)
	}
	return result
}

// commit makes the next snapshot, and checks it and the lists of its result.
func (f *fixture) commit(changes ...nodetrie.Change) nodetrie.Result {
	f.Helper()
	old, oldStubs, result := f.getLatest(), f.listStubs(), f.mustCommit(changes)
	f.version++
	f.prunedChangeCount += len(result.Orphans)
	for _, stub := range result.RemovedStubs {
		result.Retired.AddSubtree(stub.Pruned.Load())
	}
	f.retire(result.Retired)
	f.snapshots = append(f.snapshots, &snapshot{root: result.Root, model: applyToModel(old.model, changes)})
	f.checkSnapshot(f.getLatest())
	f.checkMemory()
	f.checkDifference("added", result.AddedStubs, f.listStubs(), oldStubs)
	f.checkDifference("removed", result.RemovedStubs, oldStubs, f.listStubs())
	for _, stub := range result.AddedStubs {
		if stub.GetLocation() != 0 {
			f.readLeaf(stub, new(node.HeapAllocator))
		}
		if stub.Version != f.version || !f.options.Limits.Leaf.IsWithin(int(stub.GetCount()), int(stub.ByteCount)) {
			f.Fatalf("a new stub has version %d, %d entries and %d bytes, expected version %d and the limit %+v", stub.Version, stub.GetCount(), stub.ByteCount, f.version, f.options.Limits.Leaf)
		}
	}
	return result
}

func newSet[T comparable](elements []T) map[T]bool {
	set := map[T]bool{}
	for _, element := range elements {
		set[element] = true
	}
	return set
}

func (f *fixture) checkDifference(name string, actual, all, excluded []*node.Stub) {
	f.Helper()
	expected := newSet(all)
	for _, stub := range excluded {
		delete(expected, stub)
	}
	if len(actual) != len(expected) || !maps.Equal(newSet(actual), expected) {
		f.Fatalf("the %d %s stubs differ from the expected %d", len(actual), name, len(expected))
	}
}

func (f *fixture) checkSnapshot(s *snapshot) {
	f.Helper()
	source := &readerSource{fixture: f}
	defer runtime.KeepAlive(source)
	actual, err := nodetest.CheckTree(s.root, source)
	if err != nil {
		f.Fatal(err)
	}
	var expected []trie.Leaf
	for _, key := range slices.Sorted(maps.Keys(s.model)) {
		expected = append(expected, trie.Leaf{Key: []byte(key), Value: s.model[key]})
	}
	if !slices.EqualFunc(actual, expected, areEntriesEqual) {
		f.Fatalf("the tree's %d entries differ from the expected %d", len(actual), len(expected))
	}
	if len(expected) == 0 || s != f.getLatest() {
		return
	}
	directory := trie.NewDirectory([]trie.TreeRoot{{Name: "t", Kind: s.root.Kind, Digest: s.root.GetHeader().GetDigest()}})
	if expectedRoot := trietest.ComputeRoot(trie.TreeContent{Name: "t", Kind: s.root.Kind, Leaves: expected}); directory.Root() != expectedRoot {
		f.Fatalf("root is %x, expected %x", directory.Root(), expectedRoot)
	}
}

// checkMemory requires each allocated block to be in the latest tree or retired, once.
func (f *fixture) checkMemory() {
	f.Helper()
	var all nodetrie.BlockList
	all.AddSubtree(f.getLatest().root.Reference)
	for _, s := range f.snapshots {
		all.Blocks = append(all.Blocks, s.retired.Blocks...)
		all.ByteCount += s.retired.ByteCount
	}
	if distinctCount := len(newSet(all.Blocks)); distinctCount != len(all.Blocks) || all.ByteCount != f.memory.GetUsedBytes() {
		f.Fatalf("%d blocks, of which %d are distinct, have %d bytes, expected the %d bytes in use", len(all.Blocks), distinctCount, all.ByteCount, f.memory.GetUsedBytes())
	}
}

// expire frees the snapshots before the latest, except for retainedCount.
func (f *fixture) expire(retainedCount int) {
	for len(f.snapshots) > retainedCount+1 {
		f.memory.Free(f.snapshots[0].retired.Blocks)
		f.snapshots = f.snapshots[1:]
	}
}

func (f *fixture) expectNoEffect(action func()) {
	f.Helper()
	action()
	f.checkSnapshot(f.getLatest())
	f.checkMemory()
}
