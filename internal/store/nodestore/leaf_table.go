package nodestore

import (
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeKey is what a record of a leaf needs to know of its tree.
type treeKey struct {
	name string
	kind trie.Kind
}

// leafTable lists the stubs of the latest trees whose leaves are cached. They are few of all stubs if the data exceeds the
// memory, so the evictor's clock passes over this table and not over the indexes.
//
// A stub leaves the table before it is retired. So one that is read from it stays valid for as long as a pin that was taken earlier.
type leafTable struct {
	// mutex guards all fields, the CacheSlot of each stub, and the setting of its removedFlag.
	mutex sync.Mutex
	// slots has no pointer for the garbage collector to follow. A stub's CacheSlot is its index plus 1.
	slots []leafSlot
	// freeIndexes is a stack, so a new leaf usually takes the slot that the hand has just passed.
	freeIndexes []uint32
	hand        int
	trees       []treeKey
	treeIndexes map[treeKey]uint32
}

type leafSlot struct {
	// stub is 0 in a free slot.
	stub      node.Reference
	treeIndex uint32
}

// removedFlag is the bit of node.Stub.Usage that marks a stub that has left the latest trees.
const removedFlag = 1 << 31

// isRemoved is stable under Store.writerMutex.
func isRemoved(stub *node.Stub) bool { return stub.Usage.Load()&removedFlag != 0 }

// recordChanges marks and drops the stubs in removed, and then lists those of added that are cached and still in the latest trees.
func (t *leafTable) recordChanges(tree treeKey, added, removed []*node.Stub) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stub := range removed {
		stub.Usage.Or(removedFlag)
		t.dropLocked(stub)
	}
	treeIndex := t.getTreeIndexLocked(tree)
	for _, stub := range added {
		if stub.CacheSlot != 0 || isRemoved(stub) || stub.Subtree.Load() == 0 {
			continue
		}
		index := uint32(len(t.slots))
		if last := len(t.freeIndexes) - 1; last >= 0 {
			index = t.freeIndexes[last]
			t.freeIndexes = t.freeIndexes[:last]
		} else {
			t.slots = append(t.slots, leafSlot{})
		}
		t.slots[index] = leafSlot{stub.GetReference(), treeIndex}
		stub.CacheSlot = index + 1
	}
}

func (t *leafTable) getTreeIndexLocked(tree treeKey) uint32 {
	index, isKnown := t.treeIndexes[tree]
	if !isKnown {
		index = uint32(len(t.trees))
		t.treeIndexes[tree] = index
		t.trees = append(t.trees, tree)
	}
	return index
}

func (t *leafTable) dropLocked(stub *node.Stub) {
	if stub.CacheSlot != 0 {
		t.slots[stub.CacheSlot-1] = leafSlot{}
		t.freeIndexes = append(t.freeIndexes, stub.CacheSlot-1)
		stub.CacheSlot = 0
	}
}

// evictLeaf clears the subtree of stub. The caller holds Store.writerMutex.
func (t *leafTable) evictLeaf(stub *node.Stub) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropLocked(stub)
	stub.Subtree.Store(0)
}

// advanceHand calls visit with the next cached leaves, until one returns false or the revolution is finished. It passes
// whole groups of slots, outside the mutex.
func (t *leafTable) advanceHand(visit func(tree treeKey, stub *node.Stub) bool) (isFinished bool) {
	var group [16]leafSlot
	for visitedCount, continues := 0, true; continues && !isFinished && visitedCount < maxStepStubCount; visitedCount += len(group) {
		t.mutex.Lock()
		count, trees := copy(group[:], t.slots[t.hand:]), t.trees
		t.hand += count
		if isFinished = t.hand == len(t.slots); isFinished {
			t.hand = 0
		}
		t.mutex.Unlock()
		for _, slot := range group[:count] {
			if slot.stub != 0 && !visit(trees[slot.treeIndex], slot.stub.GetStub()) {
				continues = false
			}
		}
	}
	return isFinished
}

// hasLeaf reports whether the evictor has anything to evict. The late loads of orphans count as resident too, and only commits free those.
func (t *leafTable) hasLeaf() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.slots) > len(t.freeIndexes)
}
