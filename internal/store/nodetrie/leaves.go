package nodetrie

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// canAbsorb reports whether the leaf of stub is cached and has room for changes, some of which are outside its label.
// Those keys would otherwise start a leaf of their own, and appends would leave a chain of small ones.
func (c *commit) canAbsorb(stub *node.Stub, changes fragment.Changes) bool {
	entryGrowth, byteGrowth := changes.SumGrowth()
	return stub.Subtree.Load() != 0 && c.limits.Leaf.IsWithin(int(stub.GetCount())+entryGrowth, int(stub.ByteCount)+byteGrowth)
}

// updateLeaf returns the part of the index that replaces old, whose whole or pruned leaf is cached.
func (c *commit) updateLeaf(old *node.Stub, changes fragment.Changes) nodehash.Subtree {
	old.PrefetchDelta() // It is read last.
	c.removeStub(old)
	if old.Subtree.Load() == 0 {
		return c.updatePrunedLeaf(old, changes)
	}
	subtree := c.updateSubtree(old.Subtree.Load(), changes, leafLayer)
	if subtree.Reference == 0 {
		return subtree
	}
	_, byteGrowth := changes.SumGrowth()
	byteCount := int(old.ByteCount) + byteGrowth
	if !c.isOneLeaf(subtree.Reference, byteCount) {
		return c.cutLeaves(subtree, old.Usage.Load())
	}
	// Any key has the label, and that of a change is in the CPU cache.
	key := changes[0].Key
	if changes[0].IsDeleted {
		key = fragment.GetFirstKey(subtree.Reference)
	}
	content := node.StubContent{ByteCount: uint32(byteCount), Usage: old.Usage.Load()}
	content.Location, content.Delta = c.deltas.extendDelta(old, changes, int(subtree.GetHeader().GetCount()))
	return c.addStub(subtree, key, &content)
}

func (c *commit) isOneLeaf(subtree node.Reference, byteCount int) bool {
	return subtree.GetType() == node.FragmentType || c.limits.Leaf.IsWithin(int(subtree.GetHeader().GetCount()), byteCount)
}

// cutLeaves returns subtree, which is inner nodes above fragments, with an unsaved stub above each largest part that is within the limit.
func (c *commit) cutLeaves(subtree nodehash.Subtree, usage uint32) nodehash.Subtree {
	key := fragment.GetFirstKey(subtree.Reference)
	if byteCount := countLeafBytes(subtree.Reference); c.isOneLeaf(subtree.Reference, byteCount) {
		return c.addStub(subtree, key, &node.StubContent{ByteCount: uint32(byteCount), Usage: usage})
	}
	inner := subtree.GetInner()
	c.result.Retired.Add(subtree.Reference)
	// The parent's level is at least that of either child.
	left := c.cutLeaves(nodehash.Subtree{Reference: inner.Children[0].Load(), Level: subtree.Level}, usage)
	right := c.cutLeaves(nodehash.Subtree{Reference: inner.Children[1].Load(), Level: subtree.Level}, usage)
	return c.newInner(key, int(inner.Bit), left, right)
}

func countLeafBytes(subtree node.Reference) int {
	if subtree.GetType() == node.FragmentType {
		return fragment.Get(subtree).CountBytes()
	}
	children := &subtree.GetInner().Children
	return countLeafBytes(children[0].Load()) + countLeafBytes(children[1].Load())
}

// getLabel returns the longest prefix that the keys of subtree share. key is one of them.
func getLabel(subtree node.Reference, key []byte) trie.Label {
	if subtree.GetType() == node.InnerType {
		return trie.Label{Key: key, Bits: int(subtree.GetInner().Bit)}
	}
	f := fragment.Get(subtree)
	if f.GetRoot().IsItem() {
		return trie.Label{Key: key, Bits: 8 * len(key)}
	}
	return trie.Label{Key: key, Bits: int(f.GetBranch(f.GetRoot().GetIndex()).Bit)}
}

// addStub returns a new stub for the leaf subtree, which holds key. It completes content from those.
func (c *commit) addStub(subtree nodehash.Subtree, key []byte, content *node.StubContent) nodehash.Subtree {
	content.Label = getLabel(subtree.Reference, key)
	content.Subtree = subtree.Reference
	return c.newStub(subtree, content)
}

// newStub returns the stub of content, whose whole or pruned leaf is subtree.
func (c *commit) newStub(subtree nodehash.Subtree, content *node.StubContent) nodehash.Subtree {
	content.Digest.Count = subtree.GetHeader().GetCount() // The scheduler sets the hash.
	content.Digest.Sum = subtree.GetHeader().Sum
	content.Version = c.version
	content.Usage |= node.UsedFlag
	stub := node.NewStub(&c.allocator, content)
	c.builder.Scheduler.AddStub(stub, subtree.Level)
	c.result.AddedStubs = append(c.result.AddedStubs, stub)
	return nodehash.Subtree{Reference: stub.GetReference(), Level: subtree.Level}
}

func (c *commit) removeStub(stub *node.Stub) {
	c.result.Retired.Add(stub.GetReference())
	c.result.RemovedStubs = append(c.result.RemovedStubs, stub)
	if stub.Version == c.version {
		c.result.Retired.AddSubtree(stub.Pruned.Load())
		c.recentStubs = append(c.recentStubs, stub)
	}
}

// dropIntermediateStubs removes from both lists the stubs that the commit has added and then removed.
func (c *commit) dropIntermediateStubs() {
	if len(c.recentStubs) == 0 {
		return
	}
	isIntermediate := make(map[*node.Stub]bool, len(c.recentStubs))
	for _, stub := range c.recentStubs {
		isIntermediate[stub] = false
	}
	c.result.AddedStubs = slices.DeleteFunc(c.result.AddedStubs, func(stub *node.Stub) bool {
		_, isRemoved := isIntermediate[stub]
		if isRemoved {
			isIntermediate[stub] = true
		}
		return isRemoved
	})
	c.result.RemovedStubs = slices.DeleteFunc(c.result.RemovedStubs, func(stub *node.Stub) bool { return isIntermediate[stub] })
}
