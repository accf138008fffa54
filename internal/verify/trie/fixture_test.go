package trie_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

// generateBytes draws from few byte values, so that keys share prefixes and bounds hit keys.
func generateBytes(random *rand.Rand, length int) []byte {
	alphabet := []byte{1, 2, 3, 0x40, 0x41, 0x80, 0xfe, 0xff}
	data := make([]byte, length)
	for index := range data {
		data[index] = alphabet[random.IntN(len(alphabet))]
	}
	return data
}

func generateKey(random *rand.Rand) []byte {
	return append(generateBytes(random, random.IntN(4)+8*random.IntN(2)), 0)
}

func generateTree(random *rand.Rand, name string, kind trie.Kind, leafCount int) trie.TreeContent {
	tree, seen := trie.TreeContent{Name: name, Kind: kind}, map[string]bool{}
	for len(tree.Leaves) < leafCount {
		key := generateKey(random)
		if seen[string(key)] {
			continue
		}
		seen[string(key)] = true
		parts := make([][]byte, random.IntN(4))
		for index := range parts {
			parts[index] = bytes.Repeat(generateBytes(random, 1), []int{0, 1, 32, 33, 70}[random.IntN(5)])
		}
		tree.Leaves = append(tree.Leaves, trie.Leaf{Key: key, Value: trie.NewValue(parts...)})
	}
	return tree
}

func generateState(random *rand.Rand, maxLeafCount int) []trie.TreeContent {
	var trees []trie.TreeContent
	for index, name := range []string{"a", "a/b", "ab", "likes", "posts", "posts/topic"} {
		trees = append(trees, generateTree(random, name, trie.Kind(index%3), random.IntN(3)*random.IntN(maxLeafCount/2+1)))
	}
	return trees
}

// read is one call of a Reader, with its result rendered as text.
type read func(reader trie.Reader) (string, error)

func formatEntries(entries []trie.Entry, parts trie.PartMask, err error) (string, error) {
	var text []byte
	for _, entry := range entries {
		text = fmt.Appendf(text, "[%x", entry.Key)
		for index := range 4 {
			if parts>>index&1 != 0 {
				text = fmt.Appendf(text, " %x", entry.GetPart(index))
			}
		}
	}
	return string(text), err
}

func newScan(tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) read {
	return func(reader trie.Reader) (string, error) {
		entries, err := reader.Scan(nil, tree, r, descending, limit, parts)
		return formatEntries(entries, parts, err)
	}
}

func newLookup(tree string, parts trie.PartMask, keys ...[]byte) read {
	return func(reader trie.Reader) (string, error) {
		entries, err := reader.Lookup(nil, tree, keys, parts)
		return formatEntries(entries, parts, err)
	}
}

func newAggregate(tree trie.TreeContent, r trie.Range) read {
	return func(reader trie.Reader) (string, error) {
		totals, err := reader.Aggregate(nil, tree.Name, []trie.Range{r})
		return fmt.Sprint(totals), err
	}
}

func newSelect(tree string, r trie.Range, descending bool, offset int) read {
	return func(reader trie.Reader) (string, error) {
		key, err := reader.Select(tree, r, descending, uint64(offset))
		return fmt.Sprintf("%x", key), err
	}
}

func generateRead(random *rand.Rand, trees []trie.TreeContent) read {
	tree := trees[random.IntN(len(trees))]
	generateBound := func() []byte {
		key := generateKey(random)
		if len(tree.Leaves) > 0 && random.IntN(2) == 0 {
			key = tree.Leaves[random.IntN(len(tree.Leaves))].Key
		}
		return [][]byte{key, key, trie.AppendSuccessor(nil, key), key[:random.IntN(len(key))], nil}[random.IntN(5)]
	}
	r, descending, parts := trie.Range{Start: generateBound(), End: generateBound()}, random.IntN(2) == 0, trie.PartMask(random.IntN(8))
	switch choice := random.IntN(4); {
	case choice == 0 && tree.Kind != trie.Plain:
		return newAggregate(tree, r)
	case choice == 1 && tree.Kind != trie.Plain:
		return newSelect(tree.Name, r, descending, random.IntN(12))
	case choice == 2:
		return newLookup(tree.Name, parts, generateBound(), generateBound())
	default:
		return newScan(tree.Name, r, descending, random.IntN(12), parts)
	}
}

func newProver(t testing.TB, trees ...trie.TreeContent) *trietest.Prover {
	t.Helper()
	prover, err := trietest.NewProver(trees...)
	if err != nil {
		t.Fatal(err)
	}
	return prover
}

// proveReads returns the proof of reads and their true results.
func proveReads(t testing.TB, prover *trietest.Prover, reads ...read) (data []byte, expected []string) {
	t.Helper()
	prover.Reset()
	for _, run := range reads {
		result, err := run(prover)
		if err != nil {
			t.Fatal(err)
		}
		expected = append(expected, result)
	}
	data, err := prover.AppendProof(nil)
	if err != nil {
		t.Fatal(err)
	}
	return data, expected
}

// checkReads proves reads together, checks that the proof gives their true results, and returns it.
func checkReads(t testing.TB, prover *trietest.Prover, reads ...read) (*trie.Proof, []byte) {
	t.Helper()
	data, expected := proveReads(t, prover, reads...)
	var proof trie.Proof
	if err := proof.Verify(data, prover.Root()); err != nil {
		t.Fatal(err)
	}
	for index, run := range reads {
		if actual, err := run(&proof); err != nil || actual != expected[index] {
			t.Fatalf("read %d gives %q, error %v; expected %q", index, actual, err, expected[index])
		}
	}
	return &proof, data
}
