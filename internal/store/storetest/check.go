package storetest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

// Tree has the reads of the store's type of that name.
type Tree interface {
	Get(key []byte) (trie.Value, bool, error)
	GetAll(destination []trie.Value, keys [][]byte) ([]trie.Value, error)
	Aggregate(r trie.Range) (trie.Aggregate, error)
	PrefetchWindows(windows []engine.ScanWindow, descending bool, maxBytes int) error
	ScanFrom(r trie.Range, descending bool, skipCount int, visit func(key []byte, value trie.Value) bool) error
	ScanKeys(r trie.Range, descending bool, skipCount int, visit func(key []byte) bool) error
}

// Prover is a reader that proves its reads.
type Prover interface {
	trie.Reader
	AppendProof(destination []byte) ([]byte, error)
}

// State is a snapshot of any engine.
type State struct {
	Root       trie.Hash
	GetTree    func(name string) Tree
	StartProof func() Prover
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (g Generator) checkReads(t testing.TB, tree Tree, expected Model, treeIndex int) {
	t.Helper()
	key := g.DrawBound()
	value, found, err := tree.Get(key)
	requireNoError(t, err)
	if expectedValue, exists := expected[treeIndex][string(key)]; found != exists || !bytes.Equal(value, expectedValue) {
		t.Fatalf("Get(%x) = %x, %t, expected %x, %t", key, value, found, expectedValue, exists)
	}
	if values, err := tree.GetAll(nil, [][]byte{g.DrawKey(), key}); err != nil || (values[1] != nil) != found || !bytes.Equal(values[1], value) {
		t.Fatalf("GetAll with second key %x = %x, %v, expected %x", key, values, err, value)
	}
	r, descending, skipCount, limit := g.DrawRange(), g.IntN(2) == 0, g.IntN(2)*g.IntN(40), 1+g.IntN(100)
	if g.IntN(2) == 0 {
		requireNoError(t, tree.PrefetchWindows([]engine.ScanWindow{{Range: r, SkipCount: skipCount, Limit: limit}, {Range: g.DrawRange(), Limit: limit}}, descending, 1<<20))
	}
	expectedLeaves := expected.ListLeaves(treeIndex, r)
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

// RunReads makes the reads that seed determines, and returns their results.
func RunReads(t testing.TB, reader trie.Reader, seed uint64) (results [][]byte) {
	t.Helper()
	g := NewGenerator(seed)
	for range g.IntN(6) {
		treeIndex, parts := g.IntN(4), trie.PartMask(g.IntN(8))
		tree, keys := GetTreeName(treeIndex), make([][]byte, []int{0, 1, 4, 80}[g.IntN(4)])
		for index := range keys {
			keys[index] = g.DrawBound()
		}
		var entries []trie.Entry
		var err error
		switch operation := g.IntN(5); {
		case operation == 0:
			entries, err = reader.Lookup(nil, tree, keys, parts)
		case operation == 1:
			err = reader.Include(tree, keys, parts)
		case operation == 2 || treeIndex == 0:
			entries, err = reader.Scan(nil, tree, g.DrawRange(), g.IntN(2) == 0, g.IntN(40), parts)
		case operation == 3:
			var totals []trie.Aggregate
			totals, err = reader.Aggregate(nil, tree, []trie.Range{g.DrawRange(), g.DrawRange()})
			for _, total := range totals {
				results = append(results, fmt.Append(nil, total))
			}
		default:
			var key []byte
			key, err = reader.Select(tree, g.DrawRange(), g.IntN(2) == 0, g.Uint64N(30))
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

// CheckState compares the root, reads and proofs of state with the reference implementation's.
func (g Generator) CheckState(t testing.TB, state State, expected Model) {
	t.Helper()
	reference, err := trietest.NewProver(expected.GetContent()...)
	requireNoError(t, err)
	if state.Root != reference.Root() {
		t.Fatalf("root is %x, expected %x", state.Root, reference.Root())
	}
	for index := range expected {
		g.checkReads(t, state.GetTree(GetTreeName(index)), expected, index)
		seed := g.Uint64()
		prover := state.StartProof()
		reference.Reset()
		if results, expectedResults := RunReads(t, prover, seed), RunReads(t, reference, seed); !slices.EqualFunc(results, expectedResults, bytes.Equal) {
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
