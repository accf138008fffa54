package node

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	stubFixedBytes = int(unsafe.Sizeof(Stub{}))
	// usualStubBytes is the block of a stub with a label of usual length. A delta that does not fit in it gets a block of its own, so
	// the next version of a stub can reuse the memory of an earlier one. A larger stub would leave a hole among the inner nodes that
	// no leaf can use. See journal/baseline-cpu.md.
	usualStubBytes = 2 * InnerBytes
	addressBytes   = 8
)

// Stub is the entry of a leaf in the index. Its label and its delta, or the address of that, follow it in memory. It has the
// leaf's digest and label, so that a proof can prune the leaf, and a search can rule it out, without a read.
//
// Invariant: the leaf's entries are in Subtree, or are the record at the location with the delta applied, or both.
// A stub without a location is unsaved: it has no delta, and its Subtree must stay until a checkpoint or an eviction
// has written the record. So a commit writes nothing, and a leaf that every block changes is written once a checkpoint.
//
// Any goroutine may fill an empty Subtree, also during a commit. So a commit leaves the Subtree of a removed stub set: a
// late load then finds the link taken, and cannot attach memory that nothing would retire. A stub that is removed with an empty
// Subtree is an orphan, whose late load the store frees.
type Stub struct {
	Header
	// Subtree is the cached leaf, or 0. It has no stub below it.
	Subtree Link
	// Usage belongs to the store's eviction policy, apart from UsedFlag. A commit passes it on to the stubs that replace
	// this one, with UsedFlag set. Each read loads it, so it is in the first cache line.
	Usage atomic.Uint32
	// ByteCount is the total length of the leaf's keys and values.
	ByteCount uint32
	location  atomic.Uint64
	// Pruned is a fragment with some paths of the leaf, or 0. It serves searches while Subtree is 0, so a load takes no link
	// from a commit. Only a stub with a location has one. A reader may set an empty link until the store has marked the stub as
	// removed, so the store retires its target only then. The store replaces and clears it between commits.
	Pruned Link
	// Version is that of the snapshot whose commit made the stub, which tells a checkpoint whether the previous one has it.
	Version    uint32
	deltaBytes uint16
	// SharedVersion has the low bits of the version below which snapshots may reach blocks of Subtree through another stub. It is 0 if
	// Subtree is empty or was loaded for this stub. Only the writer uses it.
	SharedVersion uint16
	// CacheSlot belongs to the store, which lists the cached leaves. It is 0 in a new stub.
	CacheSlot uint32
	// MissTime belongs to the store, which admits the leaves that queries miss again soon. It is 0 in a new stub.
	MissTime atomic.Uint32
}

// UsedFlag is the bit of Stub.Usage that each read of the cached leaf sets.
const UsedFlag = 1

// UseSubtree returns the cached leaf, or 0, for a reader whose visit should postpone its eviction.
func (s *Stub) UseSubtree() Reference {
	if s.Usage.Load()&UsedFlag == 0 {
		s.Usage.Or(UsedFlag)
	}
	return s.Subtree.Load()
}

// StubContent is the argument of NewStub, which copies Label and Delta.
type StubContent struct {
	Digest trie.Digest
	// Label is the longest prefix that the leaf's keys share, which is the whole key of a single entry.
	Label     trie.Label
	Subtree   Reference
	Pruned    Reference
	Location  segment.Location
	Delta     []byte
	ByteCount uint32
	Version   uint32
	Usage     uint32
}

// NewStub returns the stub with content. It may take two blocks, so a pointer to it does not replace one to a HeapAllocator.
func NewStub(allocator Allocator, content *StubContent) *Stub {
	byteCount, hasDeltaBlock := getStubLayout(content.Label.Bits, len(content.Delta))
	stub := (*Stub)(allocator.Allocate(byteCount))
	*stub = Stub{ByteCount: content.ByteCount, Version: content.Version, deltaBytes: uint16(len(content.Delta))}
	stub.SetDigest(&content.Digest)
	stub.Bit = uint16(content.Label.Bits)
	if stub.Subtree.Initialize(content.Subtree); content.Subtree != 0 {
		stub.ShareBelow(content.Version)
	}
	stub.Pruned.Initialize(content.Pruned)
	*(*segment.Location)(unsafe.Pointer(&stub.location)) = content.Location // As in Link.Initialize.
	*(*uint32)(unsafe.Pointer(&stub.Usage)) = content.Usage
	content.Label.AppendMinimum(stub.GetLabel().Key[:0])
	if hasDeltaBlock {
		binary.NativeEndian.PutUint64(stub.getTail(addressBytes), uint64(uintptr(allocator.Allocate(len(content.Delta)))))
	}
	copy(stub.GetDelta(), content.Delta)
	return stub
}

// ShareBelow sets SharedVersion to version, or to the next one if its low bits are 0.
func (s *Stub) ShareBelow(version uint32) { s.SharedVersion = max(uint16(version), 1) }

// getStubLayout returns the size of the block of a stub, and whether its delta has a second one.
func getStubLayout(labelBitCount, deltaBytes int) (byteCount int, hasDeltaBlock bool) {
	byteCount = stubFixedBytes + countLabelBytes(labelBitCount)
	if deltaBytes > max(usualStubBytes-byteCount, addressBytes) {
		return byteCount + addressBytes, true
	}
	return byteCount + deltaBytes, false
}

// GetSharedLabel returns the label of a leaf with this first and last key. It aliases first.
func GetSharedLabel(first, last []byte) trie.Label {
	if bit := trie.FindCritBit(first, last); bit >= 0 {
		return trie.Label{Key: first, Bits: bit}
	}
	return trie.Label{Key: first, Bits: 8 * len(first)}
}

func countLabelBytes(bitCount int) int { return (bitCount + 7) / 8 }

// GetReference returns the reference to s.
func (s *Stub) GetReference() Reference { return NewReference(&s.Header, StubType) }

// GetAllocatedBytes returns the size that NewStub allocated for s, without GetDeltaBlock.
func (s *Stub) GetAllocatedBytes() int {
	byteCount, _ := getStubLayout(int(s.Bit), int(s.deltaBytes))
	return byteCount
}

// getTail returns the byteCount bytes after the label.
func (s *Stub) getTail(byteCount int) []byte {
	offset := stubFixedBytes + countLabelBytes(int(s.Bit))
	return unsafe.Slice((*byte)(unsafe.Pointer(s)), offset+byteCount)[offset:]
}

// GetLabel returns the longest prefix that the leaf's keys share, padded with zero bits. It aliases s.
func (s *Stub) GetLabel() trie.Label {
	return trie.Label{Key: unsafe.Slice((*byte)(unsafe.Pointer(s)), stubFixedBytes+countLabelBytes(int(s.Bit)))[stubFixedBytes:], Bits: int(s.Bit)}
}

// GetDeltaBlock returns the delta if NewStub allocated a block for it, which is freed with s, and otherwise nil.
func (s *Stub) GetDeltaBlock() []byte {
	if _, hasDeltaBlock := getStubLayout(int(s.Bit), int(s.deltaBytes)); !hasDeltaBlock {
		return nil
	}
	return unsafe.Slice((*byte)(slab.Address(binary.NativeEndian.Uint64(s.getTail(addressBytes))).GetPointer()), s.deltaBytes)
}

// GetDelta returns the leaf's changes since its record. It is valid for as long as s.
func (s *Stub) GetDelta() []byte {
	if block := s.GetDeltaBlock(); block != nil {
		return block
	}
	return s.getTail(int(s.deltaBytes))
}

// PrefetchDelta starts to load the delta into the CPU cache.
func (s *Stub) PrefetchDelta() {
	if block := s.GetDeltaBlock(); block != nil {
		slab.PrefetchRange(slab.GetAddress(&block[0]), len(block))
	}
}

// GetLocation returns the location of the leaf's record, or 0 if s is unsaved.
func (s *Stub) GetLocation() segment.Location { return segment.Location(s.location.Load()) }

// SetLocation gives s another record to which its delta applies. The store calls it between commits.
func (s *Stub) SetLocation(location segment.Location) { s.location.Store(uint64(location)) }

// Source loads the leaves that are not cached. It takes many at once, so that their disk reads overlap.
type Source interface {
	// LoadSubtrees sets each of subtrees to the leaf of the stub with the same index, after checking it against that stub.
	// A reader's source keeps the results alive for as long as the reader may use them, and need not cache them.
	// The writer's source stores each in its stub's Subtree, so that a commit can share and retire its fragments.
	LoadSubtrees(stubs []*Stub, subtrees []Reference) error
}

// PathSource is a reader's Source that can load a part of a leaf.
type PathSource interface {
	// LoadPaths is LoadSubtrees, except that for a stub whose element of keys is not nil, it may leave the element of subtrees 0 and
	// set that of pruned, to a pruned leaf that covers this key.
	LoadPaths(stubs []*Stub, keys [][]byte, subtrees, pruned []Reference) error
	// CanChangePath reports whether a pruned leaf of stub that covers key can probably take the next commit's change of key.
	CanChangePath(stub *Stub, key []byte) bool
}
