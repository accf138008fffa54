package pagestore

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// positionSet is a set of the nodes and items of one page: bit i is node i, and bit itemFlag+i is item i.
type positionSet uint64

// getSet returns the set that holds only r.
func (r reference) getSet() positionSet { return 1 << (r % smallLeafFlag) }

// getItems returns the items of s: bit i is item i.
func (s positionSet) getItems() uint32 { return uint32(s >> itemFlag) }

// getRunSet returns the items from start to end, exclusive, and the nodes between them.
func getRunSet(start, end int) positionSet {
	items := positionSet(1)<<end - 1<<start
	return items<<itemFlag | items&(items>>1)
}

// followKey follows the crit bits of key from the root, as far as the labels have at most
// maxLabelBits bits. It returns the last position, all that it visited, and the length of the last
// one's label, or 0 for the root. It compares no prefix.
func (p *page) followKey(key []byte, maxLabelBits int) (position reference, path positionSet, labelBits int) {
	for position = p.root; ; {
		if path |= position.getSet(); position.isItem() {
			return position, path, labelBits
		}
		node := p.getNode(int(position))
		if int(node.bit) >= maxLabelBits {
			return position, path, labelBits
		}
		left, right := node.children[0], node.children[1]
		position, labelBits = left^(left^right)&-reference(getBranch(key, node.bit)), int(node.bit)+1
	}
}

// prefetchPath is followKey without a limit that also queues the item's key and the hashes beside the
// path. It requires that a word can be read from the end of key.
func (p *page) prefetchPath(key []byte, queue *prefetchQueue) (position reference, path positionSet, labelBits int) {
	addresses, count, hashes := queue.reserve(), uint(0), uintptr(unsafe.Pointer(p.getNodeHash(0)))
	// Each step waits for the one before it, so the key's bits are kept in a register.
	var window uint64
	windowStart := -64
	for position = p.root; !position.isItem(); count++ {
		node := p.getNode(int(position))
		if labelBits = int(node.bit); labelBits-windowStart >= 64 {
			offset := min(labelBits>>3, len(key))
			window, windowStart = binary.BigEndian.Uint64(key[offset:offset+8]), labelBits&^7
		}
		left, difference := node.children[0], node.children[0]^node.children[1]
		path |= position.getSet()
		position = left ^ difference&reference(int64(window<<((labelBits-windowStart)&63))>>63)
		addresses[count%maxItemCount] = hashes + uintptr(p.getHashIndex(position^difference))*trie.HashBytes
	}
	addresses[count%maxItemCount] = uintptr(unsafe.Pointer(p)) + uintptr(p.getSlot(position.index()).offset)
	queue.count += int(count) + 1
	return position, path | position.getSet(), labelBits + int(min(count, 1))
}

// getItemPath returns the item at index and its ancestors.
func (p *page) getItemPath(index int) positionSet {
	position, path := p.root, p.root.getSet()
	for !position.isItem() {
		position = p.getNode(int(position)).children[uint(int(position)-index)>>(bits.UintSize-1)]
		path |= position.getSet()
	}
	return path
}

// getMaxLabelBits returns the length of the longest label that the non-empty bound lies inside. For
// a longer one, it is the smallest member.
func getMaxLabelBits(bound []byte) int {
	return 8*len(bound) - min(1+bits.TrailingZeros8(bound[len(bound)-1]), 8)
}

// locate returns the first item of p that is not wholly below bound, whether that item may also
// hold keys below bound, and the positions whose labels bound lies inside. It requires that bound
// lies inside the label of the root.
func (p *page) locate(bound []byte) (index int, inside bool, path positionSet) {
	position, path, labelBits := p.followKey(bound, math.MaxInt)
	index = position.index()
	key := p.getKey(index)
	keyBits := 8 * len(key)
	if p.height > 0 {
		keyBits = record.GetIDLabel(key).Bits
	}
	sharedBits, maxLabelBits := countSharedBits(bound, key), getMaxLabelBits(bound)
	if sharedBits < labelBits {
		position, path, labelBits = p.followKey(bound, sharedBits)
	}
	if maxLabelBits < labelBits {
		_, path, _ = p.followKey(bound, maxLabelBits)
	}
	switch {
	case sharedBits < keyBits:
		// All keys below the position at which the bound leaves the tree are on one side of it.
		start, end := p.getItemRange(position)
		if sharedBits < 8*len(bound) && trie.GetBit(bound, sharedBits) == 1 {
			return end, false, path
		}
		return start, false, path
	case p.height > 0:
		return index, keyBits <= maxLabelBits, path
	case len(bound) > len(key):
		return index + 1, false, path
	default:
		return index, false, path
	}
}
