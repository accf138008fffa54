package pagestore

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The largest numbers of items that the layout of a page supports: of any page, and of an inner page.
const (
	maxItemCount  = 32
	maxChildCount = 16
)

// The heights of pages. A leaf page and a bucket are the leaves of a tree: each is one record on disk.
const (
	// leafHeight is that of a leaf page, whose items are entries.
	leafHeight = 0
	// bucketHeight is that of a bucket, a leaf with more entries than a leaf page takes. Its items are
	// groups: leaf pages that it holds in packed form, without their hashes.
	bucketHeight = 1
	// minInnerHeight is the lowest height of an inner page, whose items are leaves and inner pages.
	minInnerHeight = 2
	// topHeight is that of the page above a tree's root page.
	topHeight = math.MaxUint16
)

func getMaxItemCount(height uint16) int {
	if height > 0 {
		return maxChildCount
	}
	return maxItemCount
}

// page is a connected piece of a crit-bit tree: sorted items and the inner nodes between them.
// Node i lies between items i and i+1. An item is an entry or a child. The key of a child is its id, and
// the value is its summary, which in a bucket its packed entries follow.
//
// A page is one block of bytes, so that a visit follows no pointer and the garbage collector never
// scans it. This struct is its header, and only this file depends on the layout:
//
//	child links (unless a leaf page) | header | nodes | slots | node hashes | item hashes | keys and values
//
// Once a page is published, only its atomic fields and its child links change.
type page struct {
	// base and delta are links that say where the page is on disk; see getSavedLink.
	base, delta atomic.Uint64
	// usage belongs to the eviction policy.
	usage atomic.Uint32
	guard pageGuard
	// allocatedBytes and slabNumber describe the page's block. slabNumber is 0 outside the pool.
	allocatedBytes, slabNumber uint32
	// version is the commit that made the page, or 0 if it was loaded.
	version uint32
	height  uint16
	count   uint8
	root    reference
	// hasItemHashes is false for a page of short entries, whose hashes are recomputed on demand.
	hasItemHashes bool
}

func (p *page) isInner() bool { return p.height >= minInnerHeight }

// reference names a node or an item of a page.
type reference uint8

const (
	itemFlag reference = maxItemCount
	// smallLeafFlag marks an item that is a single entry for which trie.IsSmallLeaf holds.
	smallLeafFlag reference = 2 * maxItemCount
)

func (r reference) isItem() bool { return r&itemFlag != 0 }
func (r reference) index() int   { return int(r &^ (itemFlag | smallLeafFlag)) }

// node is an inner node of the crit-bit tree.
type node struct {
	bit      uint16
	children [2]reference
}

// slot locates an item. A page has one more slot than items, whose offset ends the last item.
type slot struct {
	// offset is the distance from the page header to the key, which the value follows.
	offset uint32
	// changes marks what differs from the page's base record: bit i is part i of an entry, or entry i of a group.
	changes     uint32
	keyLength   uint16
	childHeight uint16
}

// childLinks holds a link for each child.
type childLinks [maxChildCount]atomic.Uint64

const (
	headerBytes    = int(unsafe.Sizeof(page{}))
	nodeBytes      = int(unsafe.Sizeof(node{}))
	slotBytes      = int(unsafe.Sizeof(slot{}))
	childLinkBytes = int(unsafe.Sizeof(childLinks{}))
)

func getHashOffset(count int) int { return headerBytes + count*nodeBytes + (count+1)*slotBytes }

func getDataOffset(count int, hasItemHashes bool) int {
	if hasItemHashes {
		return getHashOffset(count) + (2*count-1)*trie.HashBytes
	}
	return getHashOffset(count) + (count-1)*trie.HashBytes
}

// getHeaderOffset returns the distance from the start of a page's block to its header.
func getHeaderOffset(height uint16) int {
	if height > 0 {
		return childLinkBytes
	}
	return 0
}

func (p *page) getBlock() slab.Block {
	return slab.Block{Start: slab.GetAddress(p) - slab.Address(getHeaderOffset(p.height)), Slab: p.slabNumber, ByteCount: p.allocatedBytes}
}

// clone returns an unpublished and unsaved copy of a page whose child links are final.
func (p *page) clone(allocator pageAllocator) *page {
	return p.copyWithEdits(allocator, int(p.getSlot(int(p.count)).offset), nil, nil)
}

// copyWithEdits is clone for a result of byteCount bytes, in which each of edits
// replaces the key and the value of one item with those of one of items.
func (p *page) copyWithEdits(allocator pageAllocator, byteCount int, edits []edit, items []item) *page {
	result := allocatePage(allocator, p.height, byteCount)
	result.version, result.count, result.root, result.hasItemHashes = p.version, p.count, p.root, p.hasItemHashes
	if p.height > 0 {
		*(*[childLinkBytes]byte)(unsafe.Pointer(result.getChildren())) = *(*[childLinkBytes]byte)(unsafe.Pointer(p.getChildren()))
	}
	content, source, offset := result.getBytes(0, byteCount), headerBytes, headerBytes
	for position, next := range edits {
		offset += copy(content[offset:], p.getBytes(source, int(p.getSlot(next.index).offset)))
		offset += copy(content[offset:], items[next.start].data)
		source = int(p.getSlot(next.index + 1).offset)
		lastIndex := int(p.count)
		if position+1 < len(edits) {
			lastIndex = edits[position+1].index
		}
		for index := next.index + 1; index <= lastIndex && offset != source; index++ {
			result.getSlot(index).offset += uint32(offset - source)
		}
	}
	copy(content[offset:], p.getBytes(source, source+byteCount-offset))
	return result
}

// copyWithGap returns an unpublished and unsaved copy of the leaf page p with data as one more item, at index. The caller
// sets the nodes, the rest of that item, and the hash of the new node at nodeIndex.
func (p *page) copyWithGap(allocator pageAllocator, index, nodeIndex int, data []byte) *page {
	count := int(p.count)
	start, split, end := int(p.getSlot(0).offset), int(p.getSlot(index).offset), int(p.getSlot(count).offset)
	growth := getDataOffset(count+1, p.hasItemHashes) - start
	result := allocatePage(allocator, leafHeight, end+growth+len(data))
	result.count, result.hasItemHashes = p.count+1, p.hasItemHashes
	for position := range count + 1 {
		source := *p.getSlot(position)
		if source.offset += uint32(growth); position <= index {
			*result.getSlot(position) = source
		}
		if source.offset += uint32(len(data)); position >= index {
			*result.getSlot(position + 1) = source
		}
	}
	content, source, offset := result.getBytes(0, end+growth+len(data)), getHashOffset(count), getHashOffset(count+1)
	copyUpTo := func(sourceEnd, gapBytes int) {
		offset, source = offset+copy(content[offset:], p.getBytes(source, sourceEnd))+gapBytes, sourceEnd
	}
	if copyUpTo(source+nodeIndex*trie.HashBytes, trie.HashBytes); p.hasItemHashes {
		copyUpTo(getHashOffset(count)+(count-1+index)*trie.HashBytes, trie.HashBytes)
	}
	copyUpTo(split, len(data))
	copy(content[offset-len(data):], data)
	copyUpTo(end, 0)
	return result
}

// initializeChild sets a child of an unpublished page.
func (p *page) initializeChild(index int, child link) {
	*(*link)(unsafe.Pointer(&p.getChildren()[index])) = child
}

// initializeUsage and initializeBase set fields of an unpublished page. An atomic store would wait until the whole page
// has reached the CPU cache.
func (p *page) initializeUsage(usage uint32) { *(*uint32)(unsafe.Pointer(&p.usage)) = usage }
func (p *page) initializeBase(base link)     { *(*link)(unsafe.Pointer(&p.base)) = base }

func (p *page) getChildren() *childLinks {
	return (*childLinks)(unsafe.Add(unsafe.Pointer(p), -childLinkBytes))
}

func (p *page) getBytes(start, end int) []byte {
	// Slicing from the header never forms a pointer past the end of the allocation.
	return (*[1 << 30]byte)(unsafe.Pointer(p))[start:end:end]
}

func (p *page) getNode(index int) *node {
	return (*node)(unsafe.Add(unsafe.Pointer(p), headerBytes+index*nodeBytes))
}

func (p *page) getSlot(index int) *slot {
	return (*slot)(unsafe.Add(unsafe.Pointer(p), headerBytes+int(p.count)*nodeBytes+index*slotBytes))
}

func (p *page) getNodeHash(index int) *trie.Hash {
	return (*trie.Hash)(unsafe.Add(unsafe.Pointer(p), getHashOffset(int(p.count))+index*trie.HashBytes))
}

// getItemHash requires hasItemHashes.
func (p *page) getItemHash(index int) *trie.Hash { return p.getNodeHash(int(p.count) - 1 + index) }

// getData returns an item's key and value, concatenated.
func (p *page) getData(index int) []byte {
	return p.getBytes(int(p.getSlot(index).offset), int(p.getSlot(index+1).offset))
}

func (p *page) getKey(index int) []byte {
	slot := p.getSlot(index)
	return p.getBytes(int(slot.offset), int(slot.offset)+int(slot.keyLength))
}

func (p *page) getValue(index int) []byte {
	slot := p.getSlot(index)
	return p.getBytes(int(slot.offset)+int(slot.keyLength), int(p.getSlot(index+1).offset))
}

// searchBytes is the usual length of what findItem and getSlot read.
const searchBytes = 256

// prefetch starts to load the page's bytes from start to end, exclusive, into the CPU cache.
func (p *page) prefetch(start, end int) {
	prefetchLines(uintptr(unsafe.Pointer(p))+uintptr(start), end-start)
}

// getHashIndex returns the index of a position's hash in a page with item hashes, without a branch.
func (p *page) getHashIndex(position reference) int {
	return position.index() + (int(p.count)-1)&-int(position/itemFlag&1)
}

// getBranch returns a bit of key, or 0 past its end.
func getBranch(key []byte, bit uint16) byte {
	if offset := int(bit >> 3); offset < len(key) {
		return key[offset] >> (7 - bit&7) & 1
	}
	return 0
}

// findItem returns the only item that can hold key. It tests crit bits and compares no prefix.
func (p *page) findItem(key []byte) int {
	position := p.root
	for !position.isItem() {
		node := p.getNode(int(position))
		position = node.children[getBranch(key, node.bit)]
	}
	return position.index()
}

// getLabelBits returns the number of key bits that the nodes of p determine for the item at index.
func (p *page) getLabelBits(index int) (labelBits int) {
	if index > 0 {
		labelBits = int(p.getNode(index-1).bit) + 1
	}
	if index+1 < int(p.count) {
		labelBits = max(labelBits, int(p.getNode(index).bit)+1)
	}
	return labelBits
}

// getItemRange returns the items below position, from start to end, exclusive.
func (p *page) getItemRange(position reference) (start, end int) {
	first, last := position, position
	for !first.isItem() {
		first = p.getNode(int(first)).children[0]
	}
	for !last.isItem() {
		last = p.getNode(int(last)).children[1]
	}
	return first.index(), last.index() + 1
}

// appendID appends the id of the page: the bits that all its keys share, a 1 bit, and zero padding.
// An id names a node of the crit-bit tree, whatever happens above that node, and the ids of disjoint
// subtrees sort like their keys.
func (p *page) appendID(destination []byte) []byte {
	if p.root.isItem() {
		return record.AppendID(destination, p.getKey(0), 8*len(p.getKey(0)))
	}
	return record.AppendID(destination, p.getKey(0), int(p.getNode(int(p.root)).bit))
}

// summary describes the entries below a page. Hashes cover only what the tree's kind commits to.
type summary struct {
	trie.Aggregate
	// byteCount is the total length of the keys and values.
	byteCount uint64
}

func (s summary) add(other summary) summary {
	return summary{s.Add(other.Aggregate), s.byteCount + other.byteCount}
}

func (s summary) subtract(other summary) summary {
	return summary{trie.Aggregate{Count: s.Count - other.Count, Sum: s.Sum - other.Sum}, s.byteCount - other.byteCount}
}

// hasSumFlag, in the byteCount of an encoded summary, means that the sum follows.
const hasSumFlag = 1 << 63

func (s summary) append(destination []byte, kind trie.Kind) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, s.Count)
	if kind != trie.Summed {
		return binary.LittleEndian.AppendUint64(destination, s.byteCount)
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, s.byteCount|hasSumFlag), uint64(s.Sum))
}

// decodeSummary returns the summary that the value of a child starts with.
func decodeSummary(value []byte) summary {
	result := summary{trie.Aggregate{Count: binary.LittleEndian.Uint64(value)}, binary.LittleEndian.Uint64(value[8:])}
	if result.byteCount&hasSumFlag != 0 {
		result.byteCount, result.Sum = result.byteCount&^hasSumFlag, int64(binary.LittleEndian.Uint64(value[16:]))
	}
	return result
}

// getPackedEntries returns what follows the summary in the value of a child: a record list in a bucket,
// and nothing elsewhere.
func getPackedEntries(value []byte) []byte { return value[16+8*(value[15]>>7):] }

// summarize returns the summary of the items from start to end, exclusive.
func (p *page) summarize(kind trie.Kind, start, end int) summary {
	var total summary
	if p.height > 0 {
		for index := start; index < end; index++ {
			total = total.add(decodeSummary(p.getValue(index)))
		}
		return total
	}
	total.Count, total.byteCount = uint64(end-start), uint64(p.getSlot(end).offset-p.getSlot(start).offset)
	for index := start; kind == trie.Summed && index < end; index++ {
		total.Sum += trie.GetWeight(p.getKey(index))
	}
	return total
}

// readDigest sets digest to that of the subtree at position, which spans the items from start to
// end, exclusive.
func (p *page) readDigest(digest *trie.Digest, kind trie.Kind, position reference, start, end int) {
	switch {
	case !position.isItem():
		digest.Hash = *p.getNodeHash(int(position))
	case p.hasItemHashes:
		digest.Hash = *p.getItemHash(start)
	default:
		digest.Hash = trie.HashLeaf(p.getKey(start), p.getValue(start))
	}
	if kind != trie.Plain {
		digest.Aggregate = p.summarize(kind, start, end).Aggregate
	}
}

// rehash is readDigest for an unpublished page. It first recomputes the hashes of the nodes above
// the items whose bits are set in changed.
func (p *page) rehash(digest *trie.Digest, kind trie.Kind, position reference, start, end int, changed uint64, ahead *lookahead) {
	if position.isItem() || changed>>start&(1<<(end-start)-1) == 0 {
		p.readDigest(digest, kind, position, start, end)
		return
	}
	index := int(position)
	node := p.getNode(index)
	var left, right trie.Digest
	p.rehash(&left, kind, node.children[0], start, index+1, changed, ahead)
	p.rehash(&right, kind, node.children[1], index+1, end, changed, ahead)
	ahead.step()
	digest.SetInner(kind, p.getKey(index), int(node.bit), &left, &right)
	*p.getNodeHash(index) = digest.Hash
}
