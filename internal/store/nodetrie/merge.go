package nodetrie

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
)

func hasShrinkage(changes fragment.Changes) bool {
	for index := range changes {
		if changes[index].ByteGrowth < 0 {
			return true
		}
	}
	return false
}

// isWorthMerging reports whether two siblings with these totals fill at most three quarters of limit. A merge rehashes a
// fragment or rewrites a record, which a size that varies around the limit would otherwise repeat.
func isWorthMerging(limit node.SizeLimit, entryCount uint64, byteCount int) bool {
	return 4*entryCount <= 3*uint64(limit.EntryCount) && 4*byteCount <= 3*limit.ByteCount
}

// mergeSiblings is newInner for two stubs or two fragments. It returns one in their place if both are cached and small.
func (c *commit) mergeSiblings(key []byte, bit int, left, right nodehash.Subtree) nodehash.Subtree {
	entryCount := left.GetHeader().GetCount() + right.GetHeader().GetCount()
	if left.GetType() == node.FragmentType {
		if isWorthMerging(c.limits.Fragment, entryCount, countLeafBytes(left.Reference)+countLeafBytes(right.Reference)) {
			return c.mergeFragments(left.Reference, right.Reference)
		}
		return c.newInner(key, bit, left, right)
	}
	leftStub, rightStub := left.GetStub(), right.GetStub()
	leftLeaf := nodehash.Subtree{Reference: leftStub.Subtree.Load(), Level: left.Level}
	rightLeaf := nodehash.Subtree{Reference: rightStub.Subtree.Load(), Level: right.Level}
	byteCount := int(leftStub.ByteCount + rightStub.ByteCount)
	if leftLeaf.Reference == 0 || rightLeaf.Reference == 0 || !isWorthMerging(c.limits.Leaf, entryCount, byteCount) {
		return c.newInner(key, bit, left, right)
	}
	c.removeStub(leftStub)
	c.removeStub(rightStub)
	join := c.newInner
	if leftLeaf.GetType() == node.FragmentType && rightLeaf.GetType() == node.FragmentType {
		join = c.mergeSiblings
	}
	merged := join(key, bit, leftLeaf, rightLeaf)
	return c.addStub(merged, fragment.GetFirstKey(merged.Reference), &node.StubContent{ByteCount: uint32(byteCount), Usage: leftStub.Usage.Load()})
}

func (c *commit) mergeFragments(left, right node.Reference) nodehash.Subtree {
	c.result.Retired.Add(left)
	c.result.Retired.Add(right)
	c.entries = fragment.AppendEntries(fragment.AppendEntries(c.entries[:0], left), right)
	return c.builder.InsertEntries(c.entries)
}
