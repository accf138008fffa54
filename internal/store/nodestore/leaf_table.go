package nodestore

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeKey is what a record of a leaf needs to know of its tree.
type treeKey struct {
	name string
	kind trie.Kind
}

// leafTable lists the stubs of the latest trees whose whole or pruned leaves are cached. They are few of all stubs if the data exceeds the
// memory, so the evictor's clock passes over this table and not over the indexes.
//
// A stub leaves the table before it is retired. So one that is read from it stays valid for as long as a pin that was taken earlier.
type leafTable struct {
	// mutex guards all fields, the CacheSlot and the Pruned link of each stub, and the setting of its removedFlag.
	mutex slab.SpinMutex
	// slots has no pointer for the garbage collector to follow. A stub's CacheSlot is its index plus 1.
	slots []leafSlot
	// freeIndexes is a stack, so a new leaf usually takes the slot that the hand has just passed.
	freeIndexes []uint32
	hand        int
	// tick counts the revolutions. A revolution skips the idleTickCount ticks at which no leaf is due.
	tick          uint32
	idleTickCount int32
	trees         []treeKey
	treeIndexes   map[treeKey]uint32
}

type leafSlot struct {
	// stub is 0 in a free slot.
	stub      node.Reference
	treeIndex uint32
	// dueTick is a copy from the stub's leafState, so that the hand passes most slots without a cache miss.
	dueTick uint32
}

// removedFlag is the bit of node.Stub.Usage that marks a stub that has left the latest trees.
const removedFlag = 1 << 31

// isRemoved is stable under Store.writerMutex.
func isRemoved(stub *node.Stub) bool { return stub.Usage.Load()&removedFlag != 0 }

func isCached(stub *node.Stub) bool { return stub.Subtree.Load() != 0 || stub.Pruned.Load() != 0 }

// recordChanges marks and drops the stubs in removed, and then lists those of added that are cached and still in the latest trees.
func (t *leafTable) recordChanges(tree treeKey, added, removed []*node.Stub) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stub := range removed {
		if stub.CacheSlot != 0 {
			slab.PrefetchRange(slab.GetAddress(&t.slots[stub.CacheSlot-1]), 1) // Each atomic operation would wait for the previous miss.
		}
	}
	for _, stub := range removed {
		stub.Usage.Or(removedFlag)
		t.dropLocked(stub)
	}
	treeIndex := t.getTreeIndexLocked(tree)
	for _, stub := range added {
		t.listLocked(treeIndex, stub)
	}
}

// addPrunedLeaf gives pruned to stub and reports true, unless that is cached, has left the latest trees or requires a whole load.
func (t *leafTable) addPrunedLeaf(tree treeKey, stub *node.Stub, pruned *fragment.Fragment) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isRemoved(stub) || isCached(stub) || requiresWholeLoad(stub) {
		return false
	}
	resetState(stub)
	stub.Pruned.Store(pruned.GetReference())
	t.listLocked(t.getTreeIndexLocked(tree), stub)
	return true
}

func (t *leafTable) listLocked(treeIndex uint32, stub *node.Stub) {
	if stub.CacheSlot == 0 {
		if isRemoved(stub) || !isCached(stub) {
			return
		}
		index := uint32(len(t.slots))
		if last := len(t.freeIndexes) - 1; last >= 0 {
			index = t.freeIndexes[last]
			t.freeIndexes = t.freeIndexes[:last]
		} else {
			t.slots = append(t.slots, leafSlot{})
		}
		t.slots[index] = leafSlot{stub: stub.GetReference(), treeIndex: treeIndex}
		stub.CacheSlot = index + 1
	}
	t.scheduleLocked(stub)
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

// setPrunedLeaf replaces the pruned leaf of stub by pruned, which may be 0, and then clears its whole leaf if clearsSubtree. It
// returns the former pruned leaf. The caller holds Store.writerMutex.
func (t *leafTable) setPrunedLeaf(stub *node.Stub, pruned node.Reference, clearsSubtree bool) (former node.Reference) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	former = stub.Pruned.Load()
	stub.Pruned.Store(pruned)
	if clearsSubtree {
		stub.Subtree.Store(0)
		resetState(stub)
	}
	if !isCached(stub) {
		t.dropLocked(stub)
	} else if stub.CacheSlot != 0 {
		t.scheduleLocked(stub)
	}
	return former
}

// scheduleLocked copies the tick of the next visit of the listed stub to its slot.
func (t *leafTable) scheduleLocked(stub *node.Stub) {
	slot := &t.slots[stub.CacheSlot-1]
	slot.dueTick = leafState(stub.Usage.Load()).getDueTick(t.tick)
	t.idleTickCount = min(t.idleTickCount, int32(slot.dueTick-t.tick))
}

// dueLeaf is a leaf whose visit is due at tick.
type dueLeaf struct {
	tree      treeKey
	treeIndex uint32
	stub      *node.Stub
	tick      uint32
}

// advanceHand calls visit with the next leaves that are due, until one returns false or the revolution is finished. It visits whole
// groups, outside the mutex. It returns the number of ticks that have passed, which is 0 within a revolution.
func (t *leafTable) advanceHand(visit func(dueLeaf) bool) (tickCount int) {
	group, subtrees := make([]dueLeaf, 0, 16), []node.Reference(nil)
	for visitedCount, continues := 0, true; ; visitedCount += len(group) {
		t.mutex.Lock()
		for _, visited := range group {
			if visited.stub.CacheSlot != 0 {
				t.scheduleLocked(visited.stub)
			}
		}
		if t.hand == len(t.slots) {
			tickCount = int(max(t.idleTickCount, 1))
			t.tick += uint32(tickCount)
			t.idleTickCount = maxHalfTickCount
			t.hand = 0
		}
		if tickCount > 0 || !continues || visitedCount >= maxStepStubCount {
			t.mutex.Unlock()
			return tickCount
		}
		group = t.appendDueLocked(group[:0])
		t.mutex.Unlock()
		subtrees = prefetchDueLeaves(subtrees[:0], group)
		for _, due := range group {
			continues = visit(due) && continues
		}
	}
}

// prefetchDueLeaves starts to load the leaves that the visits of group will read. It returns buffer for reuse.
func prefetchDueLeaves(buffer []node.Reference, group []dueLeaf) []node.Reference {
	for _, due := range group {
		state, subtree := leafState(due.stub.Usage.Load()), due.stub.Subtree.Load()
		if subtree != 0 && !state.isIdleInFirstHalf() {
			buffer = append(buffer, subtree)
		} else if pruned := due.stub.Pruned.Load(); subtree == 0 && pruned != 0 {
			buffer = append(buffer, pruned)
		}
	}
	return fragment.PrefetchLeaves(buffer)
}

// appendDueLocked moves the hand until group is full, or for a few microseconds.
func (t *leafTable) appendDueLocked(group []dueLeaf) []dueLeaf {
	const maxSlotCount = 4096
	hand, idleTickCount := t.hand, t.idleTickCount
	for end := min(hand+maxSlotCount, len(t.slots)); hand < end && len(group) < cap(group); hand++ {
		slot := &t.slots[hand]
		if remainingCount := int32(slot.dueTick - t.tick); slot.stub != 0 && remainingCount > 0 {
			idleTickCount = min(idleTickCount, remainingCount)
		} else if slot.stub != 0 {
			slab.PrefetchRange(slab.Address(slot.stub), 2*node.InnerBytes)
			group = append(group, dueLeaf{t.trees[slot.treeIndex], slot.treeIndex, slot.stub.GetStub(), t.tick})
		}
	}
	t.hand = hand
	t.idleTickCount = idleTickCount
	return group
}

// hasLeaf reports whether the evictor has anything to evict. The late loads of orphans count as resident too, and only commits free those.
func (t *leafTable) hasLeaf() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.slots) > len(t.freeIndexes)
}
