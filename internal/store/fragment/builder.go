package fragment

import (
	"math/bits"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A sparse fragment stores only the hashes of the branches whose parent has more than sparseGroupCount items. It suits
// entries of up to maxShortEntryBytes on average, which would otherwise be no larger than their two hashes.
const (
	sparseGroupCount   = 8
	maxShortEntryBytes = 96
)

// Builder builds cached leaves from sorted entries with prefix-free keys. It is not safe for concurrent use.
type Builder struct {
	Allocator node.Allocator
	Kind      trie.Kind
	Limit     node.SizeLimit
	// AllowsSparse makes fragments of short entries sparse. That halves them, and costs a proof a few hashes for each path.
	AllowsSparse bool

	entries   []trie.Leaf
	isSparse  bool
	branches  [MaxItemCount]Branch
	hashes    [2][MaxItemCount]trie.Hash
	hashMasks [2]uint64
}

// BuildSubtree returns inner nodes above fragments with a copy of entries, which is not empty.
func (b *Builder) BuildSubtree(entries []trie.Leaf) node.Reference {
	if b.Limit.CanHold(entries) {
		return b.buildFragment(entries).GetReference()
	}
	bit, split := node.FindSplit(entries)
	return node.NewInner(b.Allocator, b.Kind, entries[0].Key, bit, b.BuildSubtree(entries[:split]), b.BuildSubtree(entries[split:]))
}

func (b *Builder) buildFragment(entries []trie.Leaf) *Fragment {
	dataBytes := node.CountBytes(entries)
	b.entries = entries
	b.isSparse = b.AllowsSparse && dataBytes <= maxShortEntryBytes*len(entries)
	b.hashMasks = [2]uint64{}
	root, digest := b.hashItems(0, len(entries))
	b.entries = nil

	offset := getHashesOffset(len(entries))
	byteCount := offset + trie.HashBytes*(bits.OnesCount64(b.hashMasks[0])+bits.OnesCount64(b.hashMasks[1])) + dataBytes
	f := (*Fragment)(b.Allocator.Allocate(byteCount))
	*f = Fragment{hashMasks: b.hashMasks, byteCount: uint32(byteCount), itemCount: uint8(len(entries)), root: root}
	f.SetDigest(&digest)
	copy(unsafe.Slice(f.GetBranch(0), len(entries)-1), b.branches[:])
	block := unsafe.Slice((*byte)(unsafe.Pointer(f)), byteCount)
	for maskIndex, mask := range b.hashMasks {
		for ; mask != 0; mask &= mask - 1 {
			offset += copy(block[offset:], b.hashes[maskIndex][bits.TrailingZeros64(mask)][:])
		}
	}
	for index, entry := range entries {
		*f.getSlot(index) = slot{offset: uint16(offset), keyBytes: uint16(len(entry.Key))}
		offset += copy(block[offset:], entry.Key)
		offset += copy(block[offset:], entry.Value)
	}
	return f
}

// hashItems fills the branches and hashes below the items from start to end, exclusive.
func (b *Builder) hashItems(start, end int) (Position, trie.Digest) {
	first := b.entries[start]
	if end-start == 1 {
		return itemFlag | Position(start), hashEntry(b.Kind, first.Key, first.Value)
	}
	bit, leftCount := node.FindSplit(b.entries[start:end])
	split := start + leftCount
	left, leftDigest := b.hashItems(start, split)
	right, rightDigest := b.hashItems(split, end)
	b.keepHash(left, &leftDigest.Hash, end-start)
	b.keepHash(right, &rightDigest.Hash, end-start)
	b.branches[split-1] = Branch{Bit: uint16(bit), Children: [2]Position{b.markSmallItem(left, bit), b.markSmallItem(right, bit)}}
	return Position(split - 1), trie.HashInner(b.Kind, first.Key, bit, &leftDigest, &rightDigest)
}

func (b *Builder) keepHash(position Position, hash *trie.Hash, parentItemCount int) {
	if b.isSparse && (position.IsItem() || parentItemCount <= sparseGroupCount) {
		return
	}
	maskIndex := position / itemFlag
	b.hashes[maskIndex][position.GetIndex()] = *hash
	b.hashMasks[maskIndex] |= 1 << position.GetIndex()
}

func (b *Builder) markSmallItem(position Position, parentBit int) Position {
	if entry := b.entries[position.GetIndex()]; position.IsItem() && trie.IsSmallLeaf(parentBit+1, entry.Key, entry.Value) {
		return position | smallFlag
	}
	return position
}
