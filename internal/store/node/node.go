// Package node defines the memory layout of a tree, on which commits, reads and checkpoints agree.
//
// A tree is a crit-bit Merkle tree in two layers. Its index is inner nodes above stubs, and is always in memory. Each stub
// stands for a leaf: a subtree of a few hundred entries that is one record on disk. A cached leaf is inner nodes above
// fragments, which package fragment defines. So the path to an entry is: inner nodes, one stub, inner nodes, one fragment.
// A stub may also have a pruned leaf, which is one fragment with the paths to some of its entries.
//
// A commit copies the paths that it changes, so readers take no lock. Once a node is reachable, only its atomic fields
// change, and never so that a hash changes. See journal/node-store.md.
package node

import (
	"sync/atomic"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Type is what a Reference points to.
type Type uintptr

// The types. Each fits in the low bits of an aligned address.
const (
	InnerType Type = iota
	FragmentType
	StubType

	typeMask = 3
)

// Reference is an address plus the Type at it, so that a descent knows where it ends without another cache miss. It is 0
// for an empty tree and for a leaf that is not cached. The garbage collector does not follow it: the Allocator keeps
// the memory alive.
type Reference uintptr

// NewReference returns the reference to the block that starts with header.
func NewReference(header *Header, referenceType Type) Reference {
	return Reference(slab.GetAddress(header)) | Reference(referenceType)
}

// GetType returns the type of the non-zero reference r.
func (r Reference) GetType() Type { return Type(r & typeMask) }

// GetPointer returns the address in r.
func (r Reference) GetPointer() unsafe.Pointer { return slab.Address(r &^ typeMask).GetPointer() }

// GetHeader returns the header of the non-zero reference r.
func (r Reference) GetHeader() *Header { return (*Header)(r.GetPointer()) }

// GetInner returns the target of r, which has InnerType.
func (r Reference) GetInner() *Inner { return (*Inner)(r.GetPointer()) }

// GetStub returns the target of r, which has StubType.
func (r Reference) GetStub() *Stub { return (*Stub)(r.GetPointer()) }

// Header starts an inner node, a stub and a fragment alike, so that the digest of a sibling takes one cache line and no branch.
// Every tree has counts, whatever its kind, because scans and deltas locate entries by ordinal.
type Header struct {
	Hash trie.Hash
	// Sum is 0 unless the tree is trie.Summed.
	Sum int64
	// Bit is the crit bit of an inner node, and the length of a stub's label. A fragment leaves it 0.
	Bit       uint16
	countHigh uint16
	countLow  uint32
}

// GetCount returns the number of entries in the subtree.
func (h *Header) GetCount() uint64 { return uint64(h.countHigh)<<32 | uint64(h.countLow) }

// SetCount sets the number of entries in the subtree, which is below 2^48.
func (h *Header) SetCount(count uint64) {
	h.countHigh = uint16(count >> 32)
	h.countLow = uint32(count)
}

// GetDigest returns the hash and the aggregate of the subtree.
func (h *Header) GetDigest() trie.Digest {
	return trie.Digest{Hash: h.Hash, Aggregate: trie.Aggregate{Count: h.GetCount(), Sum: h.Sum}}
}

// SetDigest sets the hash and the aggregate of the subtree.
func (h *Header) SetDigest(digest *trie.Digest) {
	h.Hash = digest.Hash
	h.Sum = digest.Sum
	h.SetCount(digest.Count)
}

// Link is a reference that the writer may replace, while readers run, by one to a subtree with the same hash.
type Link struct{ value atomic.Uintptr }

// Load returns the reference.
func (l *Link) Load() Reference { return Reference(l.value.Load()) }

// Store replaces the reference of a reachable link.
func (l *Link) Store(reference Reference) { l.value.Store(uintptr(reference)) }

// StoreIfEmpty stores reference and returns true, unless the link has a reference.
func (l *Link) StoreIfEmpty(reference Reference) bool {
	return l.value.CompareAndSwap(0, uintptr(reference))
}

// Initialize sets the reference of a link that no reader can reach yet, without the memory barrier of Store.
func (l *Link) Initialize(reference Reference) { *(*Reference)(unsafe.Pointer(l)) = reference }

// InnerBytes is the size of an Inner, which is one cache line.
const InnerBytes = int(unsafe.Sizeof(Inner{}))

// Inner is a node with two children. It has no room for the key prefix that its hash covers: that is the first Bit bits of
// any stub's label or any key below it.
type Inner struct {
	Header
	Children [2]Link
}

// NewInner returns the hashed node that splits at bit. key is any key or label below it.
func NewInner(allocator Allocator, kind trie.Kind, key []byte, bit int, left, right Reference) Reference {
	leftDigest, rightDigest := left.GetHeader().GetDigest(), right.GetHeader().GetDigest()
	digest := trie.HashInner(kind, key, bit, &leftDigest, &rightDigest)
	inner := (*Inner)(allocator.Allocate(InnerBytes))
	inner.SetDigest(&digest)
	inner.Bit = uint16(bit)
	inner.Children[0].Initialize(left)
	inner.Children[1].Initialize(right)
	return NewReference(&inner.Header, InnerType)
}

// Root is one version of a tree. The zero Reference is the empty tree.
type Root struct {
	Reference
	Kind trie.Kind
	// ByteCount is the total length of the keys and values, which inner nodes have no room for.
	ByteCount uint64
}
