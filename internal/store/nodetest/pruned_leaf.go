package nodetest

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// MarkPath marks the path of the non-empty key in the cached leaf subtree, as a search does.
func MarkPath(subtree node.Reference, key []byte) {
	for subtree.GetType() == node.InnerType {
		inner := subtree.GetInner()
		subtree = inner.Children[trie.GetBit(key, min(int(inner.Bit), 8*len(key)-1))].Load()
	}
	f := fragment.Get(subtree)
	f.MarkUsed(f.FindItem(key))
}

// checkPrunedLeaf checks the pruned leaf f of stub against the entries of the whole leaf.
func (c *checker) checkPrunedLeaf(stub *node.Stub, f *fragment.Fragment, entries []trie.Leaf) {
	if f.GetRoot().IsItem() || f.GetDigest() != stub.GetDigest() || stub.GetLocation() == 0 {
		c.failf("stub %x has a pruned leaf with digest %+v, expected a branch with digest %+v, and a record", stub.GetLabel().Key, f.GetDigest(), stub.GetDigest())
		return
	}
	c.checkPrunedPosition(f, f.GetRoot(), 0, f.CountItems(), -1, entries)
}

// checkPrunedPosition checks the items from start to end, exclusive, which stand for entries, and reports whether one is an entry.
func (c *checker) checkPrunedPosition(f *fragment.Fragment, position fragment.Position, start, end, parentBit int, entries []trie.Leaf) (hasEntry bool) {
	first := entries[0]
	if position.IsItem() {
		key, value := f.GetEntry(start)
		isSmall := len(entries) == 1 && trie.IsSmallLeaf(parentBit+1, first.Key, first.Value)
		hasEntry = !f.IsPrunedItem(start)
		isEqual := bytes.Equal(key, first.Key) && bytes.Equal(value, first.Value)
		if position.IsSmallItem() != isSmall || (isSmall || hasEntry) && !isEqual {
			c.failf("item %d of a pruned leaf has key %x and the mark %t as small, expected key %x and %t", start, key, position.IsSmallItem(), first.Key, isSmall)
		}
	} else {
		branch, middle := f.GetBranch(position.GetIndex()), position.GetIndex()+1
		bit, split := node.FindSplit(entries)
		hasLeftEntry := c.checkPrunedPosition(f, branch.Children[0], start, middle, bit, entries[:split])
		hasEntry = c.checkPrunedPosition(f, branch.Children[1], middle, end, bit, entries[split:]) || hasLeftEntry
		if int(branch.Bit) != bit || !hasEntry {
			c.failf("the branch above key %x in a pruned leaf has bit %d, expected bit %d and an entry below it", first.Key, branch.Bit, bit)
			return hasEntry
		}
	}
	if actual, expected := f.ComputeDigest(c.kind, position, start, end), computeDigest(c.kind, entries); actual != expected {
		c.failf("the items %d to %d of a pruned leaf have digest %+v, expected %+v", start, end, actual, expected)
	}
	return hasEntry
}

func computeDigest(kind trie.Kind, entries []trie.Leaf) trie.Digest {
	if len(entries) == 1 {
		return trie.Digest{Hash: trie.HashLeaf(entries[0].Key, entries[0].Value), Aggregate: trie.GetLeafAggregate(kind, entries[0].Key)}
	}
	bit, split := node.FindSplit(entries)
	left, right := computeDigest(kind, entries[:split]), computeDigest(kind, entries[split:])
	return trie.HashInner(kind, entries[0].Key, bit, &left, &right)
}
