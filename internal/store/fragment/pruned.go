package fragment

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A pruned leaf is one fragment with the paths to some entries of a leaf. Each subtree beside those paths is a pruned item: it
// has no key, its hash is stored, and its data is its count as a uvarint, followed by its sum as a varint unless that is 0.
// No other hash is stored, so a pruned item takes 41 bytes with its branch. See journal/pruned-fragments.md.
//
// Invariants: the root is a branch. Each branch has an entry below it, whose key supplies the prefix that the branch's hash
// covers. A small entry is never pruned, because a proof opens it with its parent.

// IsPrunedItem reports whether the item at index stands for a subtree that f lacks.
func (f *Fragment) IsPrunedItem(index int) bool { return f.getSlot(index).keyBytes == 0 }

func (f *Fragment) getPrunedAggregate(index int) trie.Aggregate {
	_, data := f.GetEntry(index)
	count, countBytes := binary.Uvarint(data)
	sum, _ := binary.Varint(data[countBytes:])
	return trie.Aggregate{Count: count, Sum: sum}
}

func appendPrunedAggregate(destination []byte, aggregate trie.Aggregate) []byte {
	if destination = binary.AppendUvarint(destination, aggregate.Count); aggregate.Sum != 0 {
		return binary.AppendVarint(destination, aggregate.Sum)
	}
	return destination
}

// findFirstEntry returns the index of the first item from start on that is not pruned. A branch starts at start.
func (f *Fragment) findFirstEntry(start int) int {
	for f.IsPrunedItem(start) {
		start++
	}
	return start
}

// FindEntry returns the index of an entry of the pruned leaf f that shares the longest prefix with key among all entries of
// the whole leaf. isCovered is false if key leads into a pruned item, so that only the whole leaf can tell.
func (f *Fragment) FindEntry(key []byte) (index int, isCovered bool) {
	parent, current := span{}, f.getRootSpan()
	for lastBit := 8*len(key) - 1; !current.position.IsItem(); {
		parent = current
		left, right := f.getChildren(parent)
		if current = left; lastBit >= 0 && trie.GetBit(key, min(f.getBit(parent), lastBit)) == 1 {
			current = right
		}
	}
	if !f.IsPrunedItem(int(current.start)) {
		return int(current.start), true
	}
	// A key that ends or diverges before the parent's crit bit is equally close to all entries below the parent.
	index, parentBit := f.findFirstEntry(int(parent.start)), f.getBit(parent)
	entryKey, _ := f.GetEntry(index)
	critBit := trie.FindCritBit(entryKey, key)
	return index, 8*len(key) <= parentBit || critBit >= 0 && critBit < parentBit
}

// CountLabelBits returns the crit bit of the parent of the item at index plus 1, or 0 for the only item.
func (f *Fragment) CountLabelBits(index int) (labelBits int) {
	for branch := max(index-1, 0); branch <= index && branch+1 < f.CountItems(); branch++ {
		labelBits = max(labelBits, int(f.GetBranch(branch).Bit)+1)
	}
	return labelBits
}

// findFragment returns the fragment of the cached leaf subtree that has the entry with key.
func findFragment(subtree node.Reference, key []byte) *Fragment {
	for subtree.GetType() == node.InnerType {
		subtree = subtree.GetInner().Children[trie.GetBit(key, int(subtree.GetInner().Bit))].Load()
	}
	return Get(subtree)
}

// Prune returns the pruned leaf with the marked paths of subtree, which is a whole or a pruned leaf of b.Kind. It returns 0 if no
// path is marked, or if the result would prune nothing or exceed maxBytes. The paths are known in the result, and not used.
func (b *Builder) Prune(subtree node.Reference, maxBytes int) node.Reference {
	list := &b.items
	list.reset()
	if !hasMarks(subtree) || !list.addSubtree(b.Kind, subtree, -1) {
		return 0
	}
	if len(list.items) == 1 || list.getPrunedItems() == 0 || list.countBytes() > min(maxBytes, MaxDataBytes) {
		return 0
	}
	f := list.write(b.Allocator)
	digest := subtree.GetHeader().GetDigest()
	f.SetDigest(&digest)
	return f.GetReference()
}

func hasMarks(subtree node.Reference) bool {
	if subtree.GetType() == node.FragmentType {
		return Get(subtree).getMarkedItems() != 0
	}
	children := &subtree.GetInner().Children
	return hasMarks(children[0].Load()) || hasMarks(children[1].Load())
}

// addSubtree appends the items of a node of a leaf whose parent has parentBit, and reports whether a fragment can hold them.
func (l *itemList) addSubtree(kind trie.Kind, subtree node.Reference, parentBit int) bool {
	if subtree.GetType() == node.FragmentType {
		f := Get(subtree)
		markedItems := f.getMarkedItems()
		if markedItems != 0 {
			f.Prefetch()
		}
		return l.addSpan(kind, f, f.getRootSpan(), markedItems, parentBit)
	}
	if !hasMarks(subtree) {
		return l.addPruned(subtree.GetHeader().GetDigest())
	}
	inner, start := subtree.GetInner(), len(l.items)
	if !l.addSubtree(kind, inner.Children[0].Load(), int(inner.Bit)) {
		return false
	}
	l.nextBit = inner.Bit
	// A scan can replace the marks that hasMarks has seen.
	return l.addSubtree(kind, inner.Children[1].Load(), int(inner.Bit)) && slices.ContainsFunc(l.items[start:], listItem.isEntry)
}

// addSpan is addSubtree for the span s of f.
func (l *itemList) addSpan(kind trie.Kind, f *Fragment, s span, markedItems uint64, parentBit int) bool {
	hasMarks := getBitRange(markedItems, s.start, s.end-s.start) != 0
	if index := int(s.start); s.position.IsItem() && !f.IsPrunedItem(index) {
		if key, value := f.GetEntry(index); hasMarks || trie.IsSmallLeaf(parentBit+1, key, value) {
			return l.add(listItem{key: key, value: value, isKnown: hasMarks})
		}
	}
	if !hasMarks {
		return l.addPruned(f.ComputeDigest(kind, s.position, int(s.start), int(s.end)))
	}
	bit := f.getBit(s)
	left, right := f.getChildren(s)
	if !l.addSpan(kind, f, left, markedItems, bit) {
		return false
	}
	l.nextBit = uint16(bit)
	return l.addSpan(kind, f, right, markedItems, bit)
}
