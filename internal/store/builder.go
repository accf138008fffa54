package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeBuilder writes the pages of a tree bottom-up from sorted items, in bounded memory. Each
// section has its own tables, in which the pages are in key order.
type treeBuilder struct {
	disk   *disk
	name   string
	kind   trie.Kind
	limits pageLimits
	// Items that reach maxHeight, if it is not 0, stay in the pending list of that level.
	maxHeight uint16
	levels    []*builderLevel
	arena     arena
	records   recordWriter
	key, id   []byte
}

// builderLevel holds the items that wait for a page of one height.
type builderLevel struct {
	pending []item
	// leftBit is the crit bit before the pending items. isStarted is false until a page is written.
	leftBit   int16
	isStarted bool
	tables    tableWriter
}

// builderBatchCount is the number of pending items at which a level writes pages.
const builderBatchCount = 2 * maxItemCount

func (b *treeBuilder) getLevel(height uint16) *builderLevel {
	for len(b.levels) <= int(height) {
		b.levels = append(b.levels, &builderLevel{leftBit: noBit, tables: tableWriter{disk: b.disk, level: lowestLevel}})
	}
	return b.levels[height]
}

func (b *treeBuilder) addEntry(key []byte, value trie.Value) error {
	return b.addItem(0, b.arena.newEntryItem(key, value))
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
	if level.pending = append(level.pending, next); len(level.pending) < builderBatchCount || height == b.maxHeight && height > 0 {
		return nil
	}
	return b.writePages(height, maxItemCount)
}

// writePages packs pending items until at most keepCount remain. A page may still grow while it is
// within maxItemCount of the end.
func (b *treeBuilder) writePages(height uint16, keepCount int) error {
	level := b.levels[height]
	items := level.pending
	for len(items) > keepCount {
		count := b.limits.countGroup(height, items, level.leftBit)
		packed := items[0]
		if height == 0 || count > 1 {
			p, hash := buildPage(heapAllocator{}, b.kind, height, items[:count])
			if packed = b.arena.newPageItem(b.kind, p, &hash); height == 0 {
				packed.child = p // It is written with its parent.
			} else {
				b.writePage(&level.tables, p, items[:count])
			}
		} else {
			b.writeLeafPage(&packed)
		}
		level.leftBit, level.isStarted, items = items[count-1].bit, true, items[count:]
		if err := errors.Join(classifyError(level.tables.err), b.addItem(height+1, packed)); err != nil {
			return err
		}
	}
	level.pending = append(level.pending[:0], items...)
	return nil
}

// writePage writes the inner page p, and those of its children that wait for it, in key order.
func (b *treeBuilder) writePage(tables *tableWriter, p *page, children []item) {
	for index := range children {
		if b.writeLeafPage(&children[index]); p.root == reference(index) {
			b.writeRecord(tables, p)
		}
	}
}

func (b *treeBuilder) writeLeafPage(leaf *item) {
	if leaf.child != nil {
		b.writeRecord(&b.levels[1].tables, leaf.child)
		leaf.child = nil
	}
}

func (b *treeBuilder) writeRecord(tables *tableWriter, p *page) {
	b.id = p.appendID(b.id[:0])
	b.key = appendPageKey(b.key[:0], b.name, p.height, b.id)
	tables.add(pebble.InternalKeyKindSet, b.key, b.records.encodePage(p))
}

// finishSubtree packs the pending items from minHeight up, and returns the root's item, or the
// items that reached maxHeight. They are valid until the builder receives another subtree.
func (b *treeBuilder) finishSubtree(minHeight uint16) ([]item, error) {
	for height := minHeight; ; height++ {
		level := b.getLevel(height)
		isTop := !level.isStarted && (len(level.pending) == 0 || height > 0 && (len(level.pending) == 1 || height == b.maxHeight))
		if isTop {
			items := level.pending
			if level.pending = level.pending[:0]; len(items) == 1 {
				b.writeLeafPage(&items[0])
			}
			return items, nil
		}
		if err := b.writePages(height, 0); err != nil {
			return nil, err
		}
		level.isStarted = false
	}
}

// finishTables returns the paths of all tables.
func (b *treeBuilder) finishTables() ([]string, error) {
	var paths []string
	for _, level := range b.levels {
		levelPaths, err := level.tables.finish()
		if err != nil {
			return nil, err
		}
		paths = append(paths, levelPaths...)
	}
	return paths, nil
}

func (b *treeBuilder) hasFailedTable() bool {
	return slices.ContainsFunc(b.levels, func(level *builderLevel) bool { return level.tables.err != nil })
}

// abort removes all tables.
func (b *treeBuilder) abort() {
	for _, level := range b.levels {
		level.tables.abort()
	}
}
