package pagestore

import (
	"fmt"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// item is an entry or a child page on its way into a new page.
type item struct {
	// data is the key and the value, concatenated.
	data []byte
	// hash is nil for an entry whose hash is not known.
	hash *trie.Hash
	// nodeHash is the hash of the node between this item and the next in the page that held them.
	nodeHash *trie.Hash
	// child is 0 for an entry.
	child link
	// changes is that of the item's slot.
	changes     uint32
	keyLength   uint16
	childHeight uint16
	// bit is the crit bit between this item and the next, or noBit for the last item.
	bit int16
	// changed means that the nodes above the item, and the crit bits beside it, must be recomputed.
	changed bool
}

const noBit = -1

func (i *item) getKey() []byte      { return i.data[:i.keyLength] }
func (i *item) getValue() []byte    { return i.data[i.keyLength:] }
func (i *item) getSummary() summary { return decodeSummary(i.getValue()) }

// appendItems appends the page's items from start to end, exclusive, with the changes in keptChanges.
func (p *page) appendItems(items []item, start, end int, keptChanges uint32) []item {
	for index := start; index < end; index++ {
		slot := p.getSlot(index)
		items = append(items, item{data: p.getData(index), changes: slot.changes & keptChanges, keyLength: slot.keyLength, childHeight: slot.childHeight, bit: noBit})
		next := &items[len(items)-1]
		if index+1 < int(p.count) {
			next.bit, next.nodeHash = int16(p.getNode(index).bit), p.getNodeHash(index)
		}
		if p.hasItemHashes {
			next.hash = p.getItemHash(index)
		}
		if p.height > 0 {
			next.child = p.getLink(index)
		}
	}
	return items
}

// findItemBit returns the crit bit between the keys of adjacent items of a page with this height.
// It fails unless the items are in order and disjoint.
func findItemBit(height uint16, left, right []byte) (int16, error) {
	bit := trie.FindCritBit(left, right)
	if bit < 0 || trie.GetBit(left, bit) != 0 || height > 0 && bit >= min(record.GetIDLabel(left).Bits, record.GetIDLabel(right).Bits) {
		return 0, fmt.Errorf("key %x follows key %x, expected increasing keys of which none is a prefix of another", right, left)
	}
	return int16(bit), nil
}

// linkItems sets the crit bits beside the changed items.
func linkItems(height uint16, items []item) (err error) {
	for index := range len(items) - 1 {
		if left, right := &items[index], &items[index+1]; left.changed || right.changed {
			if left.bit, err = findItemBit(height, left.getKey(), right.getKey()); err != nil {
				return err
			}
		}
	}
	items[len(items)-1].bit = noBit
	return nil
}

// minHashedItemBytes is the mean entry length from which a leaf page stores its entries' hashes.
// A shorter entry is hashed in at most two SHA-256 blocks, and its hash would nearly double its size.
const minHashedItemBytes = 96

func needsItemHashes(height uint16, dataBytes, count int) bool {
	return height > 0 || dataBytes >= minHashedItemBytes*count
}

// buildPage returns the page that holds items, which are linked and form a whole subtree, and its hash. ahead may be nil.
func buildPage(allocator pageAllocator, kind trie.Kind, height uint16, items []item, ahead *lookahead) (*page, trie.Hash) {
	dataBytes := 0
	for index := range items {
		dataBytes += len(items[index].data)
	}
	hasItemHashes := needsItemHashes(height, dataBytes, len(items))
	offset := getDataOffset(len(items), hasItemHashes)
	p := allocatePage(allocator, height, offset+dataBytes)
	p.count, p.hasItemHashes = uint8(len(items)), hasItemHashes
	content := p.getBytes(0, offset+dataBytes)
	var changed uint64
	for index := range items {
		source := &items[index]
		p.getSlot(index).offset = uint32(offset)
		p.setItem(index, source)
		offset += copy(content[offset:], source.data)
		if source.changed {
			changed |= 1 << index
		} else if source.nodeHash != nil && index+1 < len(items) {
			*p.getNodeHash(index) = *source.nodeHash
		}
	}
	p.getSlot(len(items)).offset = uint32(offset)
	p.linkNodes(items)
	var digest trie.Digest
	p.rehash(&digest, kind, p.root, 0, len(items), changed, ahead)
	return p, digest.Hash
}

// setItem sets all that an unpublished page holds of the item at index, other than its data and that data's offset.
func (p *page) setItem(index int, source *item) {
	target := p.getSlot(index)
	target.changes, target.keyLength, target.childHeight = source.changes, source.keyLength, source.childHeight
	if p.hasItemHashes && source.hash != nil {
		hash := *source.hash // A direct assignment would call memmove.
		*p.getItemHash(index) = hash
	} else if p.hasItemHashes {
		*p.getItemHash(index) = trie.HashLeaf(source.getKey(), source.getValue())
	}
	if p.height > 0 {
		p.initializeChild(index, source.child)
	}
}

// setItemReference updates the smallLeafFlag of the item at index, which source replaces.
func (p *page) setItemReference(index int, source *item) {
	if labelBits := p.getLabelBits(index); labelBits > 0 {
		// The item is the left child of the node after it, or the right child of the node before it.
		side := 0
		if index > 0 && int(p.getNode(index-1).bit) == labelBits-1 {
			side = 1
		}
		p.getNode(index - side).children[side] = p.newItemReference(source, index, uint16(labelBits-1))
	}
}

// linkNodes builds the Cartesian tree of the items' crit bits. spine is the path to the last node.
func (p *page) linkNodes(items []item) {
	var spine [maxItemCount]reference
	depth := 0
	for index := range len(items) - 1 {
		bit := uint16(items[index].bit)
		left := p.newItemReference(&items[index], index, bit)
		for depth > 0 && p.getNode(int(spine[depth-1])).bit > bit {
			depth--
			left = spine[depth]
		}
		if depth > 0 {
			p.getNode(int(spine[depth-1])).children[1] = reference(index)
		}
		*p.getNode(index) = node{bit, [2]reference{left, p.newItemReference(&items[index+1], index+1, bit)}}
		spine[depth] = reference(index)
		depth++
	}
	if p.root = spine[0]; depth == 0 {
		p.root = itemFlag
	}
}

func (p *page) newItemReference(source *item, index int, parentBit uint16) reference {
	leafBytes := len(source.data)
	if p.height > 0 {
		child := source.getSummary()
		if child.Count > 1 {
			return itemFlag | reference(index)
		}
		leafBytes = int(child.byteCount)
	}
	if trie.IsSmallLeafLength(int(parentBit)+1, leafBytes) {
		return itemFlag | smallLeafFlag | reference(index)
	}
	return itemFlag | reference(index)
}

// hashItems returns the digest of the subtree that sorted items of a page with this height form.
func hashItems(kind trie.Kind, height uint16, items []item, ahead *lookahead) trie.Digest {
	first := &items[0]
	switch {
	case len(items) == 1 && height > 0:
		return trie.Digest{Hash: *first.hash, Aggregate: first.getSummary().Aggregate}
	case len(items) == 1:
		return trie.Digest{Hash: trie.HashLeaf(first.getKey(), first.getValue()), Aggregate: trie.GetLeafAggregate(kind, first.getKey())}
	}
	bit := trie.FindCritBit(first.getKey(), items[len(items)-1].getKey())
	split := 1 + sort.Search(len(items)-2, func(offset int) bool { return trie.GetBit(items[1+offset].getKey(), bit) == 1 })
	left, right := hashItems(kind, height, items[:split], ahead), hashItems(kind, height, items[split:], ahead)
	ahead.step()
	return trie.HashInner(kind, first.getKey(), bit, &left, &right)
}
