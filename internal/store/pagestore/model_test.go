package pagestore

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

// model is the expected content of a store. The tree at each index has the kind with that number.
type model [3]map[string]trie.Value

func getTreeName(index int) string { return trie.Kind(index).String() }

func newModel() model { return model{{}, {}, {}} }

func (m model) clone() model { return model{maps.Clone(m[0]), maps.Clone(m[1]), maps.Clone(m[2])} }

func (m model) listLeaves(treeIndex int, r trie.Range) []trie.Leaf {
	var leaves []trie.Leaf
	for key, value := range m[treeIndex] {
		if r.Contains([]byte(key)) {
			leaves = append(leaves, trie.Leaf{Key: []byte(key), Value: value})
		}
	}
	slices.SortFunc(leaves, func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
	return leaves
}

func (m model) getContent() []trie.TreeContent {
	var trees []trie.TreeContent
	for index := range m {
		trees = append(trees, trie.TreeContent{Name: getTreeName(index), Kind: trie.Kind(index), Leaves: m.listLeaves(index, trie.Range{})})
	}
	return trees
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open("store", options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func (s *Store) evictPages(ctx context.Context, targetBytes int64) error {
	return s.evictAndMovePages(ctx, targetBytes, nil)
}

// generator draws keys from a small alphabet, so that they collide and share long prefixes.
type generator struct{ *rand.Rand }

func newGenerator(seed uint64) generator { return generator{rand.New(rand.NewPCG(seed, 0))} }

func (g generator) drawOptions() Options {
	return Options{
		FS:              vfs.NewCrashableMem(),
		CacheBytes:      []int64{1, 30 << 10, 1 << 30}[g.IntN(3)],
		ForkChangeCount: []int{2, 16, 0}[g.IntN(3)],
		EngineLimits:    []pageLimits{{1, 1, 2}, {3, 200, 3}, {2, 2000, 4}, {8, 1000, 5}, {}}[g.IntN(5)],
		ChunkBytes:      []uint64{1, 500, 5000, 0}[g.IntN(4)],
		SegmentBytes:    []int64{2000, 20 << 10, 0}[g.IntN(3)],
	}
}

// drawKey returns a key that ends with its only 0x55 byte, so that keys are prefix-free.
func (g generator) drawKey() []byte {
	key := bytes.Repeat([]byte{7}, g.IntN(2)*g.IntN(3)*4)
	for range g.IntN(6) {
		key = append(key, []byte{0, 1, 0x40, 0x80, 0xff}[g.IntN(5)])
	}
	return append(key, 0x55)
}

// drawBound returns a key, a prefix of one, or an extension of either.
func (g generator) drawBound() []byte {
	bound := g.drawKey()
	if g.IntN(2) == 0 {
		bound = bound[:g.IntN(len(bound))]
	}
	return append(bound, []byte{0, 0x80}[g.IntN(2):][:g.IntN(3)/2]...)
}

func (g generator) drawRange() trie.Range {
	r := trie.Range{Start: g.drawBound(), End: g.drawBound()}
	switch g.IntN(6) {
	case 0:
		return trie.NewPrefixRange(r.Start)
	case 1:
		r.End = nil
	case 2, 3, 4:
		if r.IsEmpty() {
			r.Start, r.End = r.End, r.Start
		}
	}
	return r
}

func (g generator) drawValue() trie.Value {
	parts := make([][]byte, g.IntN(4))
	for index := range parts {
		parts[index] = bytes.Repeat([]byte{byte(g.IntN(3))}, []int{0, 1, 9, 32, 33, 150}[g.IntN(6)])
	}
	return trie.NewValue(parts...)
}

// commitBatch makes random changes to store and expected.
func (g generator) commitBatch(t testing.TB, store *Store, expected model) *Snapshot {
	t.Helper()
	batch := store.NewBatch()
	deletePercent := []int{0, 20, 90}[g.IntN(3)]
	for range []int{0, 1, 5, 40, 400}[g.IntN(5)] {
		index := g.IntN(len(expected))
		tree, key := batch.Tree(getTreeName(index), trie.Kind(index)), g.drawKey()
		switch draw := g.IntN(400); {
		case draw == 0:
			r := g.drawRange()
			requireNoError(t, tree.DeleteRange(r))
			maps.DeleteFunc(expected[index], func(key string, _ trie.Value) bool { return r.Contains([]byte(key)) })
		case draw < 20:
			key = g.drawBound()
			fallthrough
		case g.IntN(100) < deletePercent:
			tree.Delete(key)
			delete(expected[index], string(key))
		case draw < 200 && len(expected[index][string(key)]) > 0:
			// The other parts stay, so a delta can omit them.
			parts := expected[index][string(key)].AppendParts(nil)
			parts[g.IntN(len(parts))] = g.drawValue().GetPart(0)
			expected[index][string(key)] = trie.AppendValue(nil, parts...)
			tree.PutParts(key, parts)
		default:
			expected[index][string(key)] = g.drawValue()
			tree.Put(key, expected[index][string(key)])
		}
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	return snapshot
}

func (g generator) checkReads(t testing.TB, tree Tree, expected model, treeIndex int) {
	t.Helper()
	key := g.drawBound()
	value, found, err := tree.Get(key)
	requireNoError(t, err)
	if expectedValue, exists := expected[treeIndex][string(key)]; found != exists || !bytes.Equal(value, expectedValue) {
		t.Fatalf("Get(%x) = %x, %t, expected %x, %t", key, value, found, expectedValue, exists)
	}
	if values, err := tree.GetAll(nil, [][]byte{g.drawKey(), key}); err != nil || (values[1] != nil) != found || !bytes.Equal(values[1], value) {
		t.Fatalf("GetAll with second key %x = %x, %v, expected %x", key, values, err, value)
	}
	r, descending, skipCount, limit := g.drawRange(), g.IntN(2) == 0, g.IntN(2)*g.IntN(40), 1+g.IntN(100)
	if g.IntN(2) == 0 {
		requireNoError(t, tree.PrefetchWindows([]ScanWindow{{Range: r, SkipCount: skipCount, Limit: limit}, {Range: g.drawRange(), Limit: limit}}, descending, 1<<20))
	}
	expectedLeaves := expected.listLeaves(treeIndex, r)
	var expectedTotal trie.Aggregate
	for _, leaf := range expectedLeaves {
		expectedTotal = expectedTotal.Add(trie.GetLeafAggregate(trie.Kind(treeIndex), leaf.Key))
	}
	if total, err := tree.Aggregate(r); err != nil || total != expectedTotal {
		t.Fatalf("Aggregate(%x) = %v, %v, expected %v", r, total, err, expectedTotal)
	}
	if descending {
		slices.Reverse(expectedLeaves)
	}
	var leaves []trie.Leaf
	requireNoError(t, tree.ScanFrom(r, descending, skipCount, func(key []byte, value trie.Value) bool {
		leaves = append(leaves, trie.Leaf{Key: key, Value: value})
		return len(leaves) < limit
	}))
	expectedLeaves = expectedLeaves[min(skipCount, len(expectedLeaves)):min(skipCount+limit, len(expectedLeaves))]
	if !slices.EqualFunc(leaves, expectedLeaves, func(a, b trie.Leaf) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		t.Fatalf("ScanFrom(%x, descending %t, skipCount %d) = %x, expected %x", r, descending, skipCount, leaves, expectedLeaves)
	}
	var keys [][]byte
	requireNoError(t, tree.ScanKeys(r, descending, skipCount, func(key []byte) bool {
		keys = append(keys, key)
		return len(keys) < limit
	}))
	if !slices.EqualFunc(keys, expectedLeaves, func(key []byte, leaf trie.Leaf) bool { return bytes.Equal(key, leaf.Key) }) {
		t.Fatalf("ScanKeys(%x, descending %t, skipCount %d) = %x, expected the keys of %x", r, descending, skipCount, keys, expectedLeaves)
	}
}

// runReads makes the reads that seed determines, and returns their results.
func runReads(t testing.TB, reader trie.Reader, seed uint64) (results [][]byte) {
	t.Helper()
	g := newGenerator(seed)
	for range g.IntN(6) {
		treeIndex, parts := g.IntN(4), trie.PartMask(g.IntN(8))
		tree, keys := getTreeName(treeIndex), make([][]byte, []int{0, 1, 4, 80}[g.IntN(4)])
		for index := range keys {
			keys[index] = g.drawBound()
		}
		var entries []trie.Entry
		var err error
		switch operation := g.IntN(5); {
		case operation == 0:
			entries, err = reader.Lookup(nil, tree, keys, parts)
		case operation == 1:
			err = reader.Include(tree, keys, parts)
		case operation == 2 || treeIndex == 0:
			entries, err = reader.Scan(nil, tree, g.drawRange(), g.IntN(2) == 0, g.IntN(40), parts)
		case operation == 3:
			var totals []trie.Aggregate
			totals, err = reader.Aggregate(nil, tree, []trie.Range{g.drawRange(), g.drawRange()})
			for _, total := range totals {
				results = append(results, summary{Aggregate: total}.append(nil, trie.Summed))
			}
		default:
			var key []byte
			key, err = reader.Select(tree, g.drawRange(), g.IntN(2) == 0, g.Uint64N(30))
			results = append(results, key)
		}
		requireNoError(t, err)
		for _, entry := range entries {
			results = append(results, entry.Key)
			for index, part := range entry.Parts {
				if parts>>index&1 != 0 {
					results = append(results, part)
				}
			}
		}
	}
	return results
}

// checkSnapshot compares the root, reads and proofs of snapshot with the reference implementation's.
func (g generator) checkSnapshot(t testing.TB, snapshot *Snapshot, expected model) {
	t.Helper()
	reference, err := trietest.NewProver(expected.getContent()...)
	requireNoError(t, err)
	if snapshot.Root() != reference.Root() {
		t.Fatalf("root is %x, expected %x", snapshot.Root(), reference.Root())
	}
	var prover Prover
	for index := range expected {
		g.checkReads(t, snapshot.Tree(getTreeName(index)), expected, index)
		seed := g.Uint64()
		prover.Reset(snapshot)
		reference.Reset()
		if results, expectedResults := runReads(t, &prover, seed), runReads(t, reference, seed); !slices.EqualFunc(results, expectedResults, bytes.Equal) {
			t.Fatalf("reads of seed %d returned %x, expected %x", seed, results, expectedResults)
		}
		proof, err := prover.AppendProof(nil)
		requireNoError(t, err)
		expectedProof, err := reference.AppendProof(nil)
		requireNoError(t, err)
		if !bytes.Equal(proof, expectedProof) {
			t.Fatalf("proof of %v is\n%x, expected\n%x", reference.Selections, proof, expectedProof)
		}
	}
}

// checkDisk verifies the last checkpoint.
func checkDisk(t testing.TB, store *Store) {
	t.Helper()
	view := openView(t, store)
	defer view.Close()
	requireNoError(t, view.Verify(t.Context()))
}

// cleanSegments cleans each sealed segment with probability 1 in divisor.
func (g generator) cleanSegments(t testing.TB, store *Store, divisor int) {
	t.Helper()
	requireNoError(t, store.cleaner.runLock.Acquire(t.Context(), 1))
	defer store.cleaner.runLock.Release(1)
	if g.IntN(2) == 0 {
		requireNoError(t, store.segments.Seal())
	}
	candidates := store.cleaner.listCandidates()
	store.waitForLinks() // A precondition of cleanSegment.
	for _, info := range candidates {
		if g.IntN(divisor) == 0 {
			requireNoError(t, store.cleanSegment(t.Context(), info))
		}
	}
}
