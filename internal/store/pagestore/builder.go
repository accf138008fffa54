package pagestore

import (
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeBuilder writes the pages of a tree bottom-up from sorted items, in bounded memory. Its leaves are
// adjacent on disk, in key order.
type treeBuilder struct {
	name                    string
	leafStream, innerStream *segment.Stream
	// Items that reach maxHeight, if it is not 0, stay in the pending list of that level.
	maxHeight uint16
	// levels is indexed by height, and unused at bucketHeight.
	levels []*builderLevel
	// memory holds the pending items.
	memory arena
	packer
	pages   temporaryAllocator
	encoder pageEncoder
	// hasFailedWrite separates a fault of the disk from one of the input.
	hasFailedWrite bool
}

// builderLevel holds the items that wait for a page of one height.
type builderLevel struct {
	pending, packed []item
	pendingBytes    int
	// leftBit is the crit bit before the pending items. isStarted is false until a page is written.
	leftBit   int16
	isStarted bool
}

func (b *treeBuilder) getLevel(height uint16) *builderLevel {
	for len(b.levels) <= int(height) {
		b.levels = append(b.levels, &builderLevel{leftBit: noBit})
	}
	return b.levels[height]
}

func (b *treeBuilder) addEntry(key []byte, value trie.Value) error {
	return b.addItem(leafHeight, b.memory.newEntryItem(key, value))
}

// addItem appends an item for a page of this height. An item that is out of order changes nothing.
func (b *treeBuilder) addItem(height uint16, next item) error {
	level := b.getLevel(height)
	if count := len(level.pending); count > 0 {
		bit, err := findItemBit(height, level.pending[count-1].getKey(), next.getKey())
		if err != nil {
			return err
		}
		level.pending[count-1].bit = bit
	}
	next.bit = noBit
	level.pending, level.pendingBytes = append(level.pending, next), level.pendingBytes+len(next.data)
	// Several pages at once spread the cost of moving the remaining items.
	const pagesPerBatch = 8
	if !b.canFillPages(height, level.pending, level.pendingBytes, pagesPerBatch) || height == b.maxHeight && height > 0 {
		return nil
	}
	return b.writePages(height, false)
}

// canFillPages reports whether items of byteCount bytes, without the last, exceed pageCount pages of
// this height. No later item can change the first page then.
func (b *treeBuilder) canFillPages(height uint16, items []item, byteCount, pageCount int) bool {
	if height > leafHeight {
		return len(items)-1 > pageCount*b.limits.innerItemCount
	}
	return len(items)-1 > pageCount*b.limits.getMaxBucketEntryCount() || byteCount-len(items[len(items)-1].data) > pageCount*b.limits.leafBytes
}

// writePages packs the pending items, all of them if isLast, and passes the result to the next level.
func (b *treeBuilder) writePages(height uint16, isLast bool) error {
	level, pack := b.levels[height], b.getPackFunction(height)
	items := level.pending
	for len(items) > 0 && (isLast || b.canFillPages(height, items, level.pendingBytes, 1)) {
		packed, count, err := pack(level.packed[:0], items, level.leftBit)
		for index := 0; index < len(packed) && err == nil; index++ {
			packed[index], err = b.writeChild(packed[index])
		}
		b.scratch.Reset()
		b.pages.reset()
		for index := 0; index < len(packed) && err == nil; index++ {
			err = b.addItem(max(height+1, minInnerHeight), packed[index])
		}
		if err != nil {
			return err
		}
		for index := range count {
			level.pendingBytes -= len(items[index].data)
		}
		level.packed, level.leftBit, level.isStarted, items = packed, items[count-1].bit, true, items[count:]
	}
	level.pending = append(level.pending[:0], items...)
	return nil
}

// writeChild writes the page of child, if it has one, and returns an item that outlives it.
func (b *treeBuilder) writeChild(child item) (item, error) {
	p := child.child.getPage()
	if p == nil {
		return child, nil
	}
	stream := b.leafStream
	if p.isInner() {
		stream = b.innerStream
	}
	content, _ := b.encoder.encodeChildless(b.name, p)
	location, err := stream.Append(content, engine.GetTreeTag(b.name))
	child.child, b.hasFailedWrite = newDiskLink(location), b.hasFailedWrite || err != nil
	return copyChildItem(b.kind, child), err
}

// copyChildItem returns child in memory of its own. An arena would retain a block for each pending item.
func copyChildItem(kind trie.Kind, child item) item {
	memory := arena{engine.NewArena(trie.HashBytes + int(child.keyLength) + maxSummaryBytes)}
	result := memory.newChildItem(kind, child.getKey(), child.childHeight, child.hash, child.getSummary(), nil)
	result.child = child.child
	return result
}

// finishSubtree packs the pending items from minHeight up, and returns the root's item, or the
// items that reached maxHeight. They are valid until the builder receives another subtree.
func (b *treeBuilder) finishSubtree(minHeight uint16) ([]item, error) {
	for height := minHeight; ; height = max(height+1, minInnerHeight) {
		level := b.getLevel(height)
		if !level.isStarted && (len(level.pending) == 0 || height > 0 && (len(level.pending) == 1 || height == b.maxHeight)) {
			items := level.pending
			level.pending, level.pendingBytes = level.pending[:0], 0
			return items, nil
		}
		if err := b.writePages(height, true); err != nil {
			return nil, err
		}
		level.isStarted = false
	}
}
