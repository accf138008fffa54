package fragment

import (
	"math/bits"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The accessors in this file serve proofs, which call them for each node. None has a branch, because none could be predicted.

// ClassCount bounds the result of Position.GetClass.
const ClassCount = 4

// GetClass returns 0 for a branch, 1 for an item, and 3 for a small item.
func (p Position) GetClass() uint8 { return uint8(p / itemFlag) }

// GetItemsData returns the keys and values of the items from start to end, exclusive, which is not empty. It aliases f.
func (f *Fragment) GetItemsData(start, end int) []byte {
	itemCount := int(f.itemCount)
	slots := unsafe.Add(unsafe.Pointer(f), fixedBytes-branchBytes+branchBytes*itemCount)
	// The key of the first item follows the last slot, and a block has an even size, so the read stays inside it.
	startOffset, endOffset := uint32(*(*uint16)(unsafe.Add(slots, slotBytes*start))), uint32(*(*uint16)(unsafe.Add(slots, slotBytes*end)))
	if byteCount := f.byteCount; end == itemCount {
		endOffset = byteCount
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(f), startOffset)), endOffset-startOffset)
}

// CountKeyBytes returns the length of the key of the item at index.
func (f *Fragment) CountKeyBytes(index int) int { return int(f.getSlot(index).keyBytes) }

// LocateHash returns the address of the hash of position, which is not the root, and whether f stores that hash.
func (f *Fragment) LocateHash(position Position) (address slab.Address, isStored bool) {
	isItem, index := uint64(position/itemFlag%2), position%MaxItemCount
	mask := f.hashMasks[isItem]
	rank := bits.OnesCount64(f.hashMasks[0]&-isItem) + bits.OnesCount64(mask&(1<<index-1))
	return slab.GetAddress(f) + slab.Address(fixedBytes-branchBytes+(branchBytes+slotBytes)*int(f.itemCount)+trie.HashBytes*rank), mask>>index&1 != 0
}

// CountSkeletonBytes returns the length of the start of a fragment of itemCount items, up to its hashes.
func CountSkeletonBytes(itemCount int) int { return getHashesOffset(itemCount) }
