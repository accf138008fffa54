package prover

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// buildPrunedLeaves returns no pruned leaf, and pruned leaves of entries with more and more paths.
func buildPrunedLeaves(builder *fragment.Builder, entries []trie.Leaf) (pruned [4]node.Reference) {
	random, subtree := rand.New(rand.NewPCG(uint64(node.CountBytes(entries)), 0)), builder.BuildSubtree(entries)
	for index := 1; index < len(pruned); index++ {
		for range index * index {
			nodetest.MarkPath(subtree, entries[random.IntN(len(entries))].Key)
		}
		pruned[index] = builder.Prune(subtree, math.MaxInt)
	}
	return pruned
}

// pruneLeaves gives each stub one of its pruned leaves.
func (t *testTree) pruneLeaves(random *rand.Rand) {
	for _, stub := range t.stubs {
		stub.stub.Pruned.Store(stub.pruned[random.IntN(len(stub.pruned))])
	}
}

func TestRandomReadsOfPrunedLeavesEqualTheModel(t *testing.T) {
	var p Prover
	var prunedCount, reloadedCount int
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, false)
		for range 20 {
			state.cacheLeaves(random, float64(random.IntN(2))/4)
			for _, tree := range state.trees {
				tree.pruneLeaves(random)
			}
			checkReads(t, &p, state, generateReads(random, state)...)
			for _, deferred := range p.deferred.list {
				if p.nodes[deferred.node].stubState == enteredStub {
					reloadedCount++
				} else {
					prunedCount++
				}
			}
			checkTreeReads(t, random, state.trees[random.IntN(len(state.trees))])
		}
	})
	if prunedCount < 500 || reloadedCount < 500 {
		t.Errorf("%d paths were proved from pruned leaves and %d from leaves that were loaded later, expected at least 500 each", prunedCount, reloadedCount)
	}
}

func TestRepeatedSearchesNeedOnlyThePrunedLeaves(t *testing.T) {
	state := newEvictedState(t, "a")
	tree, present, absent := state.trees[0], encodeNumber(77), append(encodeNumber(900), 1)
	reads := []read{newLookup("a", 1, present, absent), newAggregate("a", newNumberRange(1005, 2001))}
	for _, stub := range tree.stubs {
		stub.stub.Subtree.Store(stub.subtrees[0])
	}
	var p Prover
	checkReads(t, &p, state, reads...)
	var allocator node.HeapAllocator
	builder := fragment.Builder{Allocator: &allocator, Kind: tree.Kind}
	for _, stub := range tree.stubs {
		stub.stub.Pruned.Store(builder.Prune(stub.subtrees[0], math.MaxInt))
		stub.stub.Subtree.Store(0)
	}
	checkReads(t, &p, state, reads...)
	must(0, tree.getTree().Prefetch([][]byte{present}))
	if _, found, err := tree.getTree().Get(present); !found || err != nil || len(tree.loads) > 0 {
		t.Errorf("Get returned %t and %v after %d loads, expected the entry without a load", found, err, len(tree.loads))
	}
	if checkReads(t, &p, state, newLookup("a", 1, present), newLookup("a", 1, encodeNumber(66))); len(tree.loads) != 1 {
		t.Errorf("a pruned path took %d loads, expected 1", len(tree.loads))
	}
	runtime.KeepAlive(&allocator)
}
