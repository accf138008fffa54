// Package nodetest builds and checks trees of package node by direct recursion, for the tests of the packages that use them.
package nodetest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// BuildTree returns the tree of the sorted entries, whose leaves are cached and unsaved. builder.Limit cuts its fragments.
func BuildTree(builder *fragment.Builder, leafLimit node.SizeLimit, entries []trie.Leaf) node.Root {
	root := node.Root{Kind: builder.Kind, ByteCount: uint64(node.CountBytes(entries))}
	if len(entries) > 0 {
		root.Reference = buildIndex(builder, leafLimit, entries)
	}
	return root
}

func buildIndex(builder *fragment.Builder, leafLimit node.SizeLimit, entries []trie.Leaf) node.Reference {
	if !leafLimit.CanHold(entries) {
		bit, split := node.FindSplit(entries)
		left, right := buildIndex(builder, leafLimit, entries[:split]), buildIndex(builder, leafLimit, entries[split:])
		return node.NewInner(builder.Allocator, builder.Kind, entries[0].Key, bit, left, right)
	}
	subtree := builder.BuildSubtree(entries)
	return node.NewStub(builder.Allocator, &node.StubContent{
		Digest:    subtree.GetHeader().GetDigest(),
		Label:     node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key),
		Subtree:   subtree,
		ByteCount: uint32(node.CountBytes(entries)),
	}).GetReference()
}

// CheckTree returns the entries of root, or an error if a hash, a count, a label or the layering is not that of those entries.
// source may be nil if every leaf is cached.
func CheckTree(root node.Root, source node.Source) ([]trie.Leaf, error) {
	c := checker{kind: root.Kind, source: source}
	if root.Reference != 0 {
		c.checkSubtree(root.Reference, false)
	}
	if byteCount := uint64(node.CountBytes(c.entries)); byteCount != root.ByteCount {
		c.failf("the root has %d bytes, expected %d", root.ByteCount, byteCount)
	}
	return c.entries, c.err
}

// checker collects the entries in key order, and the first error.
type checker struct {
	kind    trie.Kind
	source  node.Source
	entries []trie.Leaf
	err     error
}

func (c *checker) failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// checkSubtree returns the digest that it computed from the entries alone.
func (c *checker) checkSubtree(reference node.Reference, isInLeaf bool) (digest trie.Digest) {
	start, header := len(c.entries), reference.GetHeader()
	switch referenceType := reference.GetType(); {
	case referenceType == node.InnerType:
		left := c.checkSubtree(reference.GetInner().Children[0].Load(), isInLeaf)
		right := c.checkSubtree(reference.GetInner().Children[1].Load(), isInLeaf)
		digest = c.checkSplit(start, len(c.entries), int(header.Bit), &left, &right)
	case referenceType == node.StubType && !isInLeaf:
		digest = c.checkStub(reference.GetStub())
	case referenceType == node.FragmentType && isInLeaf:
		c.entries = fragment.AppendEntries(c.entries, reference)
		f := fragment.Get(reference)
		digest = c.checkPosition(f, f.GetRoot(), 0, f.CountItems(), -1)
	default:
		c.failf("entry %d is below a reference of type %d, expected one stub and then one fragment", start, referenceType)
	}
	if header.GetDigest() != digest {
		c.failf("the entries %d to %d have digest %+v, expected %+v", start, len(c.entries), header.GetDigest(), digest)
	}
	return digest
}

func (c *checker) checkSplit(start, end, bit int, left, right *trie.Digest) trie.Digest {
	if c.err != nil {
		return trie.Digest{}
	}
	split := start + int(left.Count)
	expectedBit := trie.FindCritBit(c.entries[start].Key, c.entries[end-1].Key)
	lastLeft, firstRight := c.entries[split-1].Key, c.entries[split].Key
	if bit != expectedBit || trie.FindCritBit(lastLeft, firstRight) != bit || bytes.Compare(lastLeft, firstRight) >= 0 {
		c.failf("bit %d separates key %x from key %x, expected ascending keys that differ in bit %d", bit, lastLeft, firstRight, expectedBit)
		return trie.Digest{}
	}
	return trie.HashInner(c.kind, firstRight, bit, left, right)
}

func (c *checker) checkStub(stub *node.Stub) trie.Digest {
	start, subtrees := len(c.entries), []node.Reference{stub.Subtree.Load()}
	if subtrees[0] == 0 {
		if err := c.source.LoadSubtrees([]*node.Stub{stub}, subtrees); err != nil {
			c.failf("load the leaf of entry %d: %w", start, err)
			return trie.Digest{}
		}
	}
	digest := c.checkSubtree(subtrees[0], true)
	if c.err != nil {
		return digest
	}
	entries := c.entries[start:]
	label, expected := stub.GetLabel(), node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key)
	if label.Bits != expected.Bits || !slices.Equal(label.Key, expected.AppendMinimum(nil)) {
		c.failf("a stub has label %x of %d bits, expected %d bits of %x", label.Key, label.Bits, expected.Bits, expected.Key)
	}
	if pruned := stub.Pruned.Load(); pruned != 0 {
		c.checkPrunedLeaf(stub, fragment.Get(pruned), entries)
	}
	if byteCount := node.CountBytes(entries); int(stub.ByteCount) != byteCount {
		c.failf("stub %x has %d bytes, expected %d", label.Key, stub.ByteCount, byteCount)
	}
	return digest
}

// checkPosition checks the items from start to end, exclusive, of the fragment whose entries are the last ones.
// parentBit is -1 for its root.
func (c *checker) checkPosition(f *fragment.Fragment, position fragment.Position, start, end, parentBit int) (digest trie.Digest) {
	first, index := len(c.entries)-f.CountItems(), position.GetIndex()
	if position.IsItem() {
		key, value := f.GetEntry(index)
		digest = trie.Digest{Hash: trie.HashLeaf(key, value), Aggregate: trie.GetLeafAggregate(c.kind, key)}
		if isSmall := parentBit >= 0 && trie.IsSmallLeaf(parentBit+1, key, value); position.IsSmallItem() != isSmall {
			c.failf("the mark of key %x as small is %t, expected %t", key, position.IsSmallItem(), isSmall)
		}
	} else {
		branch := f.GetBranch(index)
		left := c.checkPosition(f, branch.Children[0], start, index+1, int(branch.Bit))
		right := c.checkPosition(f, branch.Children[1], index+1, end, int(branch.Bit))
		digest = c.checkSplit(first+start, first+end, int(branch.Bit), &left, &right)
	}
	if actual := f.ComputeDigest(c.kind, position, start, end); actual != digest {
		c.failf("the items %d to %d of a fragment have digest %+v, expected %+v", start, end, actual, digest)
	}
	return digest
}
