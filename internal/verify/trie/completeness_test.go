package trie_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

func TestRootEqualsNaiveRoot(t *testing.T) {
	for seed := range uint64(300) {
		trees := generateState(rand.New(rand.NewPCG(seed, 1)), int(seed%60))
		if actual, expected := newProver(t, trees...).Root(), trietest.ComputeRoot(trees...); actual != expected {
			t.Fatalf("seed %d: root is %x, expected %x", seed, actual, expected)
		}
	}
}

func TestMergedProofAnswersEachRead(t *testing.T) {
	for seed := range uint64(1500) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			trees := generateState(random, int(seed%80))
			reads := make([]read, random.IntN(8))
			for index := range reads {
				reads[index] = generateRead(random, trees)
			}
			checkReads(t, newProver(t, trees...), reads...)
		})
	}
}

func TestEveryBoundAndLimitOnSmallTrees(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for leafCount := range 17 {
		tree := generateTree(rand.New(rand.NewPCG(uint64(leafCount), 3)), "tree", trie.Summed, leafCount)
		prover, bounds := newProver(t, tree), [][]byte{nil, {0xff, 0xff, 0xff, 0xff}}
		for _, leaf := range tree.Leaves {
			bounds = append(bounds, leaf.Key, trie.AppendSuccessor(nil, leaf.Key))
		}
		for _, start := range bounds {
			for _, end := range bounds {
				r := trie.Range{Start: start, End: end}
				checkReads(t, prover, newAggregate(tree, r))
				for limit := 0; limit <= leafCount+1 && !r.IsEmpty(); limit++ {
					for _, descending := range []bool{false, true} {
						checkReads(t, prover, newScan(tree.Name, r, descending, limit, 1))
						checkReads(t, prover, newSelect(tree.Name, r, descending, limit))
					}
				}
			}
		}
	}
}

func newSequentialTree(leafCount int, getPart func(index int) []byte) trie.TreeContent {
	tree := trie.TreeContent{Name: "tree", Kind: trie.Counted}
	for index := range leafCount {
		tree.Leaves = append(tree.Leaves, trie.Leaf{Key: binary.BigEndian.AppendUint32(nil, uint32(index)), Value: trie.NewValue(getPart(index))})
	}
	return tree
}

func TestProofSizeIsLogarithmicInTheRange(t *testing.T) {
	measureProof := func(leafCount int) int {
		tree := newSequentialTree(leafCount, func(int) []byte { return nil })
		r := trie.Range{Start: tree.Leaves[leafCount/3].Key}
		_, data := checkReads(t, newProver(t, tree), newScan(tree.Name, r, false, 10, 1), newAggregate(tree, r), newSelect(tree.Name, r, true, leafCount/3))
		return len(data)
	}
	// Ten more levels add at most one pruned node of 40 bytes to each of two paths.
	if small, large := measureProof(1<<10), measureProof(1<<20); large > small+10*2*40 {
		t.Fatalf("proof has %d bytes for 2^10 leaves and %d bytes for 2^20", small, large)
	}
}

func TestEachLongPartIsSentOnce(t *testing.T) {
	const distinctCount = 1500 // enough to grow the writer's table
	getPart := func(index int) []byte { return fmt.Appendf(nil, "<%040d>", index%distinctCount) }
	tree := newSequentialTree(2*distinctCount, getPart)
	_, data := checkReads(t, newProver(t, tree), newScan(tree.Name, trie.Range{}, false, len(tree.Leaves), 1))
	for index := range distinctCount {
		if count := bytes.Count(data, getPart(index)); count != 1 {
			t.Fatalf("part %d occurs %d times, expected 1", index, count)
		}
	}
}

func TestLookupPartHashOfWithheldAndRevealedParts(t *testing.T) {
	part := bytes.Repeat([]byte{'x'}, 50)
	tree := newSequentialTree(1, func(int) []byte { return part })
	for _, parts := range []trie.PartMask{0, 1} {
		proof, data := checkReads(t, newProver(t, tree), newLookup(tree.Name, parts, tree.Leaves[0].Key))
		hash, found, err := proof.LookupPartHash(tree.Name, tree.Leaves[0].Key, 0)
		if hash != trie.HashPart(part) || !found || err != nil || bytes.Contains(data, part) != (parts == 1) {
			t.Errorf("parts %b: hash %x, found %v, error %v, proof %x", parts, hash, found, err, data)
		}
		if statistics := proof.GetStatistics(); len(statistics) != 1 || statistics[0] != (trie.TreeStatistics{Name: "tree", Bytes: len(data) - 2, LeafCount: 1}) {
			t.Errorf("parts %b: statistics are %+v for a proof of %d bytes", parts, statistics, len(data))
		}
	}
}

func TestDeepestTreeVerifies(t *testing.T) {
	tree := trie.TreeContent{Name: "tree"}
	for bit := range 8 * trie.MaxKeyBytes {
		key := make([]byte, trie.MaxKeyBytes)
		key[bit/8] = 0x80 >> (bit % 8)
		tree.Leaves = append(tree.Leaves, trie.Leaf{Key: key})
	}
	tree.Leaves = append(tree.Leaves, trie.Leaf{Key: make([]byte, trie.MaxKeyBytes)})
	checkReads(t, newProver(t, tree), newScan(tree.Name, trie.Range{}, false, 2, 0))
}

func TestMemoryStateRejectsPrefixKeys(t *testing.T) {
	if _, err := trie.NewMemoryState(trie.TreeContent{Name: "tree", Leaves: []trie.Leaf{{Key: []byte("ab")}, {Key: []byte("a")}}}); err == nil {
		t.Fatal("accepted a key that is a prefix of another")
	}
}
