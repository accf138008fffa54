package trie_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestProofOfOtherReadsNeverGivesAWrongResult(t *testing.T) {
	refusedCount, answeredCount := 0, 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 4))
		trees := generateState(random, 40)[:3]
		prover := newProver(t, trees...)
		proof, _ := checkReads(t, prover, generateRead(random, trees), generateRead(random, trees), generateRead(random, trees))
		for range 100 {
			run := generateRead(random, trees)
			expected, _ := run(prover)
			switch actual, err := run(proof); {
			case errors.Is(err, trie.ErrInvalidProof):
				refusedCount++
			case err != nil || actual != expected:
				t.Fatalf("seed %d: read gives %q, error %v; expected %q", seed, actual, err, expected)
			default:
				answeredCount++
			}
		}
	}
	if refusedCount < 1000 || answeredCount < 1000 {
		t.Fatalf("%d reads were refused and %d answered, expected at least 1000 of each", refusedCount, answeredCount)
	}
}

func TestIncompleteProofIsRefused(t *testing.T) {
	tree := newSequentialTree(64, func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 40) })
	prover := newProver(t, tree, trie.TreeContent{Name: "other", Leaves: tree.Leaves})
	getRange := func(start, end int) trie.Range {
		return trie.Range{Start: tree.Leaves[start].Key, End: tree.Leaves[end].Key}
	}
	page := newScan("tree", getRange(10, 50), false, 10, 1)
	proofs := map[string][]read{
		"nothing":         {},
		"another tree":    {newScan("other", getRange(10, 50), false, 10, 1)},
		"other direction": {newScan("tree", getRange(10, 50), true, 10, 1)},
		"withheld parts":  {newScan("tree", getRange(10, 50), false, 10, 0)},
		"only the count":  {newAggregate(tree, getRange(10, 50))},
	}
	for omitted := 10; omitted < 20; omitted++ {
		proofs[string(rune('a'+omitted))] = []read{newScan("tree", getRange(10, omitted), false, 64, 1), newScan("tree", getRange(omitted+1, 50), false, 64, 1)}
	}
	for name, reads := range proofs {
		proof, _ := checkReads(t, prover, reads...)
		if result, err := page(proof); !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("%s: page is %q, error %v; expected ErrInvalidProof", name, result, err)
		}
	}
}

func newSmallProof(t testing.TB, seed uint64) ([]byte, trie.Hash) {
	random := rand.New(rand.NewPCG(seed, 5))
	tree := generateTree(random, "tree", trie.Kind(seed%3), 12)
	prover := newProver(t, tree, generateTree(random, "other", trie.Summed, 3), generateTree(random, "third", trie.Counted, 3))
	_, data := checkReads(t, prover, newScan("tree", trie.Range{Start: []byte{2}}, false, 3, 1), newLookup("otter", 1, []byte{1}))
	return data, prover.Root()
}

func TestEveryChangedTruncatedOrExtendedProofFails(t *testing.T) {
	var proof trie.Proof
	for seed := range uint64(6) {
		data, root := newSmallProof(t, seed)
		checkRefused := func(variant []byte) {
			if err := proof.Verify(variant, root); !errors.Is(err, trie.ErrInvalidProof) {
				t.Fatalf("seed %d: error is %v for %x, a variant of %x", seed, err, variant, data)
			}
			if _, err := proof.Scan(nil, "tree", trie.Range{}, false, 1, 0); err == nil {
				t.Fatalf("seed %d: a refused proof answered a scan", seed)
			}
		}
		for offset := range data {
			checkRefused(data[:offset])
			checkRefused(slices.Insert(slices.Clone(data), offset+1, 0))
			for change := 1; change < 256; change += 1 + change/4 {
				variant := slices.Clone(data)
				variant[offset] ^= byte(change)
				checkRefused(variant)
			}
		}
	}
}

func TestUnknownVersionIsReported(t *testing.T) {
	data, root := newSmallProof(t, 0)
	data[0]++
	if err := new(trie.Proof).Verify(data, root); !errors.Is(err, trie.ErrUnknownVersion) {
		t.Fatalf("error is %v, expected ErrUnknownVersion", err)
	}
}

func TestAmbiguousContentHasDistinctRoots(t *testing.T) {
	long := bytes.Repeat([]byte{'x'}, 33)
	longHash := trie.HashPart(long)
	newTree := func(name string, kind trie.Kind, key string, parts ...[]byte) []trie.TreeContent {
		return []trie.TreeContent{{Name: name, Kind: kind, Leaves: []trie.Leaf{{Key: []byte(key), Value: trie.NewValue(parts...)}}}}
	}
	roots := map[trie.Hash]int{}
	for index, trees := range [][]trie.TreeContent{
		nil,
		newTree("t", trie.Plain, "ab", []byte("c")),
		newTree("t", trie.Counted, "ab", []byte("c")),
		newTree("t", trie.Summed, "ab", []byte("c")),
		newTree("ta", trie.Plain, "b", []byte("c")),
		newTree("t", trie.Plain, "ab\x01c"),
		newTree("t", trie.Plain, "a", []byte("bc")),
		newTree("t", trie.Plain, "a", []byte("b"), []byte("c")),
		newTree("t", trie.Plain, "a", []byte("b\x01c")),
		newTree("t", trie.Plain, "a", nil, []byte("bc")),
		newTree("t", trie.Plain, "a", long),
		newTree("t", trie.Plain, "a", longHash[:]),
	} {
		root := newProver(t, trees...).Root()
		if other, found := roots[root]; found {
			t.Errorf("states %d and %d have the same root", other, index)
		}
		roots[root] = index
	}
}

func TestLeafCannotImitateAnInnerNode(t *testing.T) {
	// After their tags, both hash inputs are 00 00, then 1f and 31 bytes, twice.
	part := bytes.Repeat([]byte{0x1f}, trie.HashBytes)
	child := &trie.Digest{Hash: trie.Hash(part)}
	if trie.HashLeaf(nil, trie.NewValue(part[1:], part[1:])) == trie.HashInner(trie.Plain, nil, 0, child, child).Hash {
		t.Error("a leaf has the hash of an inner node")
	}
	if trie.HashLeaf(nil, nil) == newProver(t).Root() {
		t.Error("an empty leaf has the root of the empty state")
	}
}

func TestRepeatedLeafHasNoRoot(t *testing.T) {
	tree := newSequentialTree(3, func(int) []byte { return nil })
	tree.Leaves = append(tree.Leaves, tree.Leaves[2])
	if _, err := trie.NewMemoryState(tree); err == nil {
		t.Fatal("accepted a tree whose last leaf is repeated")
	}
}

func TestForgedCountsAndEmptinessAreRefused(t *testing.T) {
	const leafCount = 100
	tree, other := newSequentialTree(leafCount, func(int) []byte { return nil }), trie.TreeContent{Name: "other", Leaves: []trie.Leaf{{Key: []byte("k")}}}
	prover := newProver(t, tree, other)
	// The proof of the whole tree's count ends with its pruned root, whose last byte is that count.
	_, data := checkReads(t, prover, newAggregate(tree, trie.Range{}))
	countOffset := len(data) - 1
	if data[countOffset] != leafCount {
		t.Fatalf("proof %x does not end with the count %d", data, leafCount)
	}
	withoutTree, _ := proveReads(t, newProver(t, other), newAggregate(tree, trie.Range{}))
	emptyState, _ := proveReads(t, newProver(t), newAggregate(tree, trie.Range{}))
	forgeries := [][]byte{withoutTree, emptyState}
	for _, count := range []byte{0, leafCount - 1, leafCount + 1} {
		forgeries = append(forgeries, append(slices.Clone(data[:countOffset]), count))
	}
	for _, forged := range forgeries {
		if err := new(trie.Proof).Verify(forged, prover.Root()); !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("error is %v for %x, expected ErrInvalidProof", err, forged)
		}
	}
}

func TestOversizedProofsFailInBoundedMemory(t *testing.T) {
	// appendSubtree appends a complete tree of the given depth whose leaves have no parts.
	var appendSubtree func(data []byte, depth int) []byte
	appendSubtree = func(data []byte, depth int) []byte {
		if depth == 1 {
			return append(data, 2*3+2, 0, 0, 0, 0)
		}
		return appendSubtree(appendSubtree(append(data, 1*3+1), depth-1), depth-1)
	}
	for name, data := range map[string][]byte{
		"deep nesting": append([]byte{1, 1}, bytes.Repeat([]byte{1 * 3}, 1<<20)...),
		"wide tree":    appendSubtree([]byte{1, 2, 2, 't', 0, 0, 1, 9*3 + 1*3, 0}, 20),
		"huge part":    {1, 2, 2, 't', 0, 0, 2, 1, 'k', 1, 0xfe, 0xff, 0xff, 0x01},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := trie.ComputeRoot(data)
		runtime.ReadMemStats(&after)
		t.Logf("%s: %v", name, err)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, trie.ErrInvalidProof) || allocated > 256<<20 {
			t.Errorf("%s: error is %v after allocating %d bytes", name, err, allocated)
		}
	}
}

func FuzzProof(f *testing.F) {
	for seed := range uint64(6) {
		data, _ := newSmallProof(f, seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		root, err := trie.ComputeRoot(data)
		if err != nil {
			return
		}
		var proof trie.Proof
		if err := proof.Verify(data, root); err != nil {
			t.Fatal(err)
		}
		entries, _ := proof.Scan(nil, "tree", trie.Range{Start: []byte{2}}, false, 3, 0)
		if !slices.IsSortedFunc(entries, func(a, b trie.Entry) int { return bytes.Compare(a.Key, b.Key) }) {
			t.Fatalf("entries are not sorted: %x", entries)
		}
	})
}

func FuzzAppendRehashed(f *testing.F) {
	f.Add(trie.NewValue(nil, bytes.Repeat([]byte{1}, 40), []byte{2}).AppendStripped(nil))
	f.Fuzz(func(t *testing.T, stripped []byte) {
		value, err := trie.AppendRehashed(nil, stripped)
		if err == nil && (!bytes.Equal(value.AppendStripped(nil), stripped) || !bytes.Equal(value, trie.NewValue(value.AppendData(nil)...))) {
			t.Fatalf("%x decodes to %x, which is not its canonical value", stripped, value)
		}
	})
}
