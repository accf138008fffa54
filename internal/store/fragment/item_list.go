package fragment

import (
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// listItem is an entry, or a pruned item if key is empty.
type listItem struct {
	key, value []byte
	// hash is that of a pruned item.
	hash trie.Hash
	// leftBit is the crit bit between the item and the one before it.
	leftBit         uint16
	isUsed, isKnown bool
}

func (i listItem) isEntry() bool { return len(i.key) > 0 }

// itemList describes a pruned leaf before it has memory. The crit bits between adjacent items determine its branches.
type itemList struct {
	items []listItem
	// nextBit is the leftBit of the next item.
	nextBit uint16
	// aggregates has the values of the pruned items.
	aggregates []byte
}

func (l *itemList) reset() {
	clear(l.items)
	l.items = l.items[:0]
	l.aggregates = l.aggregates[:0]
}

// add appends item, and reports whether a fragment can hold the list.
func (l *itemList) add(item listItem) bool {
	item.leftBit = l.nextBit
	l.items = append(l.items, item)
	return len(l.items) <= MaxItemCount
}

func (l *itemList) addPruned(digest trie.Digest) bool {
	start := len(l.aggregates)
	l.aggregates = appendPrunedAggregate(l.aggregates, digest.Aggregate)
	return l.add(listItem{value: l.aggregates[start:], hash: digest.Hash})
}

func (l *itemList) getPrunedItems() (mask uint64) {
	for index := range l.items {
		if len(l.items[index].key) == 0 {
			mask |= 1 << index
		}
	}
	return mask
}

func (l *itemList) getDataOffset() int {
	return getHashesOffset(len(l.items)) + trie.HashBytes*bits.OnesCount64(l.getPrunedItems())
}

// countBytes returns the size of the fragment.
func (l *itemList) countBytes() int {
	byteCount := l.getDataOffset()
	for index := range l.items {
		byteCount += len(l.items[index].key) + len(l.items[index].value)
	}
	return byteCount
}

// write returns the fragment of at least two items, without its digest.
func (l *itemList) write(allocator node.Allocator) *Fragment {
	byteCount := l.countBytes()
	f := (*Fragment)(allocator.Allocate(byteCount))
	slab.PrefetchRange(slab.GetAddress(f), byteCount)
	*f = Fragment{hashMasks: [2]uint64{0, l.getPrunedItems()}, byteCount: uint32(byteCount), itemCount: uint8(len(l.items))}
	block, hashOffset, offset := f.getBlock(), getHashesOffset(len(l.items)), l.getDataOffset()
	var used, known uint64
	for index := range l.items {
		item := &l.items[index]
		*f.getSlot(index) = slot{offset: uint16(offset), keyBytes: uint16(len(item.key))}
		offset += copy(block[offset:], item.key)
		offset += copy(block[offset:], item.value)
		if len(item.key) == 0 {
			hashOffset += copy(block[hashOffset:], item.hash[:])
		}
		if item.isUsed {
			used |= 1 << index
		}
		if item.isKnown {
			known |= 1 << index
		}
	}
	f.initializeUsage(used, known)
	f.root = l.writeBranches(f, 0, len(l.items), -1)
	return f
}

// writeBranches returns the position above the items from start to end, exclusive, whose parent has parentBit.
func (l *itemList) writeBranches(f *Fragment, start, end, parentBit int) Position {
	if item := &l.items[start]; end-start == 1 && len(item.key) > 0 && trie.IsSmallLeaf(parentBit+1, item.key, item.value) {
		return Position(start) | itemFlag | smallFlag
	} else if end-start == 1 {
		return Position(start) | itemFlag
	}
	split := start + 1
	for index := split + 1; index < end; index++ {
		if l.items[index].leftBit < l.items[split].leftBit {
			split = index
		}
	}
	branch := f.GetBranch(split - 1)
	branch.Bit = l.items[split].leftBit
	branch.Children[0] = l.writeBranches(f, start, split, int(branch.Bit))
	branch.Children[1] = l.writeBranches(f, split, end, int(branch.Bit))
	return Position(split - 1)
}

// ChangePrunedLeaf returns the pruned leaf old after changes, which are insertions and replacements that old covers. The caller
// has checked that the items fit in MaxItemCount and MaxDataBytes.
func (b *Builder) ChangePrunedLeaf(old *Fragment, changes Changes) nodehash.Subtree {
	list := &b.items
	list.reset()
	list.addFragment(old)
	for index := range changes {
		list.applyChange(&changes[index])
	}
	f := list.write(b.Allocator)
	root := b.scheduleHashes(f, f.getRootSpan(), &f.Hash)
	f.Sum = root.Sum
	f.SetCount(root.Count)
	return nodehash.Subtree{Reference: f.GetReference(), Level: root.Level}
}

func (l *itemList) addFragment(f *Fragment) {
	used, known := f.usedItems.Load(), f.knownItems.Load()
	for index := range f.CountItems() {
		item := listItem{isUsed: used>>index&1 != 0, isKnown: known>>index&1 != 0}
		if item.key, item.value = f.GetEntry(index); len(item.key) == 0 {
			item.hash = *f.FindHash(Position(index) | itemFlag)
		}
		if index > 0 {
			l.nextBit = f.GetBranch(index - 1).Bit
		}
		l.add(item)
	}
}

// applyChange inserts or replaces an entry. An earlier change may have inserted the closest one, so it ignores change.Bit.
func (l *itemList) applyChange(change *Change) {
	closest, critBit := 0, -1
	for index := range l.items {
		item := &l.items[index]
		if len(item.key) == 0 {
			continue
		}
		if bit := trie.FindCritBit(item.key, change.Key); bit > critBit {
			closest = index
			critBit = bit
		} else if bit < 0 {
			item.value = change.Value
			item.isUsed = true
			return
		}
	}
	// The new entry is the sibling of the items that share more than critBit bits with the closest one.
	added, index := listItem{key: change.Key, value: change.Value, leftBit: uint16(critBit), isUsed: true, isKnown: true}, closest
	if trie.GetBit(change.Key, critBit) == 1 {
		for index++; index < len(l.items) && int(l.items[index].leftBit) > critBit; {
			index++
		}
	} else {
		for index > 0 && int(l.items[index].leftBit) > critBit {
			index--
		}
		added.leftBit = l.items[index].leftBit
		l.items[index].leftBit = uint16(critBit)
	}
	l.items = slices.Insert(l.items, index, added)
}

// scheduleHashes returns the pending digest of the span s of the pruned leaf f. output is nil for a hash that f does not store.
func (b *Builder) scheduleHashes(f *Fragment, s span, output *trie.Hash) nodehash.Operand {
	start := int(s.start)
	if s.position.IsItem() && f.IsPrunedItem(start) {
		return nodehash.Operand{Hash: f.FindHash(s.position), Aggregate: f.getPrunedAggregate(start)}
	}
	if output == nil {
		output = b.Scheduler.TakeScratch()
	}
	if s.position.IsItem() {
		key, value := f.GetEntry(start)
		return nodehash.Operand{Hash: output, Aggregate: trie.GetLeafAggregate(b.Kind, key), Level: b.Scheduler.AddEntry(output, key, value)}
	}
	leftSpan, rightSpan := f.getChildren(s)
	left, right := b.scheduleHashes(f, leftSpan, nil), b.scheduleHashes(f, rightSpan, nil)
	level := b.Scheduler.AddInner(output, f.getBlock()[f.getSlot(f.findFirstEntry(start)).offset:], f.getBit(s), &left, &right)
	return nodehash.Operand{Hash: output, Aggregate: trie.Aggregate{Count: left.Count + right.Count, Sum: left.Sum + right.Sum}, Level: level}
}
