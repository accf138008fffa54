package fragment

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// FlatEntry locates an entry of a FlatTree. Its data ends where the next entry starts, or with FlatTree.Data.
type FlatEntry struct {
	Offset   uint32
	KeyBytes uint16
	// Bit is the first bit in which the key differs from the previous one.
	Bit uint16
	// GroupCount, unless it is 0, says that FlatTree.GroupHashes[GroupIndex] is the hash of the tree of that many entries
	// from this one on. It is at most that of a Group.
	GroupCount, GroupIndex uint16
}

// FlatTree is a leaf between its record and its fragments: sorted entries in one buffer, of which some groups have a known
// hash. ComputeDigest hashes only what the fragments need and the groups lack, and Build then writes the same blocks as a
// Builder would. Blocks are only reserved before Build, because an Allocator cannot free those of a wrong leaf.
// The zero value is ready for use. See journal/leaf-records.md.
type FlatTree struct {
	// Data has each entry's key and trie.Value. Entries is not empty.
	Data        []byte
	Entries     []FlatEntry
	GroupHashes []trie.Hash

	builder   *Builder
	scheduler *nodehash.Scheduler
	// children has those of each branch, and hashes those of the nodes that ComputeDigest has visited, by flatNode.
	children  [][2]flatNode
	hashes    []trie.Hash
	stack     []stackedBranch
	fragments []flatFragment
	root      flatSpan
	// blockLengths has the size of each block that Build will allocate, in order.
	blockLengths []int
	// builtCount is the number of fragments that Build has written.
	builtCount int
}

// flatNode numbers the nodes from left to right: entry i is 2i, and the branch between the entries i and i+1 is 2i+1.
type flatNode uint32

func (n flatNode) getIndex() int { return int(n >> 1) }

// flatSpan is a node with the entries below it, from start to end, exclusive.
type flatSpan struct {
	node       flatNode
	start, end int
}

// stackedBranch is a branch whose right child is not final.
type stackedBranch struct {
	bit  int32
	node flatNode
}

type flatFragment struct {
	flatSpan
	isSparse  bool
	hashMasks [2]uint64
	sum       int64
}

// GetEntry returns the key and the value of the entry at index. Both alias t.Data.
func (t *FlatTree) GetEntry(index int) ([]byte, trie.Value) {
	entry, end := &t.Entries[index], t.getOffset(index+1)
	valueOffset := int(entry.Offset) + int(entry.KeyBytes)
	return t.Data[entry.Offset:valueOffset:valueOffset], t.Data[valueOffset:end:end]
}

func (t *FlatTree) getOffset(index int) int {
	if index == len(t.Entries) {
		return len(t.Data)
	}
	return int(t.Entries[index].Offset)
}

func (t *FlatTree) countBytes(s flatSpan) int { return t.getOffset(s.end) - t.getOffset(s.start) }

func (t *FlatTree) getChildren(s flatSpan) (left, right flatSpan) {
	children, split := &t.children[s.node.getIndex()], s.node.getIndex()+1
	return flatSpan{children[0], s.start, split}, flatSpan{children[1], split, s.end}
}

// linkBranches sets t.children and t.root. The shape is the Cartesian tree of the crit bits of adjacent keys.
func (t *FlatTree) linkBranches() {
	// Comparing popCount elements at once replaces a loop whose length could not be predicted.
	const popCount = 4
	count := len(t.Entries)
	t.children = slices.Grow(t.children[:0], count)[:count]
	t.stack = slices.Grow(t.stack[:0], count+popCount)[:count+popCount]
	children, stack, top := t.children, t.stack, popCount-1
	// The element after the last branch is the parent of the root, and has a lower bit than any.
	for index := range popCount {
		stack[index] = stackedBranch{bit: -1, node: flatNode(2*count - 1)}
	}
	children[count-1][1] = 0
	for index, entry := range t.Entries[1:] {
		added, bit := flatNode(2*index+1), int32(entry.Bit)
		// The left child is the last element that is popped, or else the previous entry.
		stack[top+1].node = added - 1
		for poppedCount := popCount; poppedCount == popCount; top -= poppedCount {
			upper := (*[popCount]stackedBranch)(stack[top+1-popCount:])
			poppedCount = -int((bit-upper[0].bit)>>31 + (bit-upper[1].bit)>>31 + (bit-upper[2].bit)>>31 + (bit-upper[3].bit)>>31)
		}
		children[stack[top].node.getIndex()][1] = added
		top++
		children[index] = [2]flatNode{stack[top].node, added + 1}
		stack[top].bit = bit
		stack[top].node = added
	}
	t.root = flatSpan{children[count-1][1], 0, count}
}

// ComputeDigest returns the digest of the entries, with the settings of builder, which Build then uses too. It uses no known hash
// unless builder.AllowsSparse. scheduler is apart from builder, so that a caller can choose one whose buffers are in the CPU cache.
func (t *FlatTree) ComputeDigest(builder *Builder, scheduler *nodehash.Scheduler) trie.Digest {
	t.builder = builder
	t.scheduler = scheduler
	t.linkBranches()
	t.hashes = slices.Grow(t.hashes[:0], 2*len(t.Entries))[:2*len(t.Entries)]
	t.fragments = t.fragments[:0]
	var root nodehash.Operand
	t.blockLengths = t.blockLengths[:0]
	t.scheduleHash(t.root, nil, &root)
	reserveBlocks(builder.Allocator, t.blockLengths)
	t.scheduler.Flush(builder.Kind)
	return trie.Digest{Hash: *root.Hash, Aggregate: root.Aggregate}
}

// reserveBlocks lets allocator take the blocks of a leaf, and load them into the CPU cache while the leaf is hashed.
func reserveBlocks(allocator node.Allocator, blockLengths []int) {
	if reserving, canReserve := allocator.(node.ReservingAllocator); canReserve {
		reserving.Reserve(blockLengths)
	}
}

// scheduleHash sets result to the pending digest of s. owner is the fragment of its parent, or nil above the fragments.
func (t *FlatTree) scheduleHash(s flatSpan, owner *flatFragment, result *nodehash.Operand) {
	b, count := t.builder, s.end-s.start
	if owner == nil && b.Limit.IsWithin(count, t.countBytes(s)) {
		t.scheduleFragment(s, result)
		return
	}
	result.Hash = &t.hashes[s.node]
	result.Count = uint64(count)
	first := &t.Entries[s.start]
	if isKnown := int(first.GroupCount) == count; isKnown && owner != nil && (owner.isSparse || count == 1 && b.AllowsSparse) {
		nodehash.CopyHash(result.Hash, &t.GroupHashes[first.GroupIndex])
		result.Sum = t.sumWeights(s, b.Kind)
		result.Level = 0
		return
	}
	if count == 1 {
		key, value := t.GetEntry(s.start)
		result.Sum = trie.GetLeafAggregate(b.Kind, key).Sum
		result.Level = t.scheduler.AddEntry(result.Hash, key, value)
		return
	}
	var leftDigest, rightDigest nodehash.Operand
	left, right := t.getChildren(s)
	t.scheduleHash(left, owner, &leftDigest)
	t.scheduleHash(right, owner, &rightDigest)
	if owner == nil {
		t.blockLengths = append(t.blockLengths, node.InnerBytes)
	} else if count > sparseGroupCount {
		owner.hashMasks[0] |= uint64(left.node&1)<<((left.node.getIndex()-owner.start)&63) | uint64(right.node&1)<<((right.node.getIndex()-owner.start)&63)
	}
	result.Sum = leftDigest.Sum + rightDigest.Sum
	result.Level = t.scheduler.AddInner(result.Hash, t.Data[first.Offset:], int(t.Entries[right.start].Bit), &leftDigest, &rightDigest)
}

func (t *FlatTree) scheduleFragment(s flatSpan, result *nodehash.Operand) {
	count := s.end - s.start
	t.fragments = append(t.fragments, flatFragment{flatSpan: s, isSparse: t.builder.AllowsSparse && hasShortEntries(count, t.countBytes(s))})
	added := &t.fragments[len(t.fragments)-1]
	t.scheduleHash(s, added, result)
	added.sum = result.Sum
	if !added.isSparse && count > 1 {
		added.hashMasks[0] = (1<<(count-1) - 1) &^ (1 << (s.node.getIndex() - s.start))
		added.hashMasks[1] = 1<<count - 1
	}
	t.blockLengths = append(t.blockLengths, added.getDataOffset()+t.countBytes(s))
}

func (f *flatFragment) getDataOffset() int {
	return getHashesOffset(f.end-f.start) + trie.HashBytes*(bits.OnesCount64(f.hashMasks[0])+bits.OnesCount64(f.hashMasks[1]))
}

func (t *FlatTree) sumWeights(s flatSpan, kind trie.Kind) (sum int64) {
	for index := s.start; kind == trie.Summed && index < s.end; index++ {
		key, _ := t.GetEntry(index)
		sum += trie.GetWeight(key)
	}
	return sum
}

// Build returns inner nodes above fragments with a copy of the entries, after ComputeDigest.
func (t *FlatTree) Build() node.Reference {
	t.builtCount = 0
	return t.buildSpan(t.root)
}

func (t *FlatTree) buildSpan(s flatSpan) node.Reference {
	if next := &t.fragments[t.builtCount]; next.node == s.node {
		t.builtCount++
		return t.buildFragment(next)
	}
	leftSpan, rightSpan := t.getChildren(s)
	left, right := t.buildSpan(leftSpan), t.buildSpan(rightSpan)
	inner := (*node.Inner)(t.builder.Allocator.Allocate(node.InnerBytes))
	nodehash.CopyHash(&inner.Hash, &t.hashes[s.node])
	inner.Sum = left.GetHeader().Sum + right.GetHeader().Sum
	inner.Bit = t.Entries[rightSpan.start].Bit
	inner.SetCount(uint64(s.end - s.start))
	inner.Children[0].Initialize(left)
	inner.Children[1].Initialize(right)
	return node.NewReference(&inner.Header, node.InnerType)
}

// getPosition returns the position of n in the fragment that starts with the entry at start, with smallFlag if n is an
// item and isSmall is set.
func (n flatNode) getPosition(start int, isSmall bool) Position {
	flags := itemFlag
	if isSmall {
		flags |= smallFlag
	}
	return Position(n.getIndex()-start) | flags&(Position(n&1)-1)
}

func (t *FlatTree) buildFragment(source *flatFragment) node.Reference {
	start, count := source.start, source.end-source.start
	data, hashOffset := t.Data[t.getOffset(start):t.getOffset(source.end)], getHashesOffset(count)
	dataOffset := source.getDataOffset()
	f := (*Fragment)(t.builder.Allocator.Allocate(dataOffset + len(data)))
	*f = Fragment{hashMasks: source.hashMasks, byteCount: uint32(dataOffset + len(data)), itemCount: uint8(count), root: source.node.getPosition(start, false)}
	nodehash.CopyHash(&f.Hash, &t.hashes[source.node])
	f.Sum = source.sum
	f.SetCount(uint64(count))
	copy(f.getBlock()[dataOffset:], data)

	entries := t.Entries[start:source.end]
	slots, branches, shift := unsafe.Slice(f.getSlot(0), count), unsafe.Slice(f.GetBranch(0), count-1), uint32(dataOffset)-entries[0].Offset
	// An item that is a child of a branch is next to it, so one pass from the right has the lengths of both.
	rightBytes := t.getOffset(source.end) - int(entries[count-1].Offset)
	for index := count - 1; index > 0; index-- {
		entry, children, branch := &entries[index], &t.children[start+index-1], &branches[index-1]
		leftBytes := int(entry.Offset - entries[index-1].Offset)
		slots[index] = slot{offset: uint16(entry.Offset + shift), keyBytes: entry.KeyBytes}
		branch.Bit = entry.Bit
		branch.Children[0] = children[0].getPosition(start, trie.IsSmallLeafLength(int(entry.Bit)+1, leftBytes))
		branch.Children[1] = children[1].getPosition(start, trie.IsSmallLeafLength(int(entry.Bit)+1, rightBytes))
		rightBytes = leftBytes
	}
	slots[0] = slot{offset: uint16(dataOffset), keyBytes: entries[0].KeyBytes}

	for maskIndex, mask := range source.hashMasks {
		for ; mask != 0; mask &= mask - 1 {
			nodehash.CopyHash((*trie.Hash)(f.getPointer(hashOffset)), &t.hashes[2*(start+bits.TrailingZeros64(mask))+1-maskIndex])
			hashOffset += trie.HashBytes
		}
	}
	return f.GetReference()
}
