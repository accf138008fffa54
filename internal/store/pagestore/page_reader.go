package pagestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pageReader turns records and groups into pages, which it checks against their parents.
type pageReader struct {
	itemDecoder
	records   segment.Reader
	locations []segment.Location
	// deltas holds the deltas of a batch while their bases are read, and deltaMemory their bytes.
	deltas      []pendingDelta
	deltaMemory arena
}

type pendingDelta struct {
	load   *childLoad
	record pageRecord
}

var pageReaders = sync.Pool{New: func() any { return new(pageReader) }}

// readBatch reads the children of at most segment.MaxBatchLength loads, and passes each to its load's finish.
func readBatch(loads []*childLoad) error {
	store, readers := loads[0].tree.snapshot.store, loads[0].tree.readers
	readers.Acquire(len(loads)) // A batch that waits here holds no buffer.
	r := pageReaders.Get().(*pageReader)
	defer func() {
		r.records.Trim()
		clear(r.deltas)
		pageReaders.Put(r)
	}()
	readRecords := func() ([][]byte, error) {
		defer readers.Release(len(r.locations))
		return r.records.Read(store.segments, r.locations)
	}
	r.locations, r.deltas = r.locations[:0], r.deltas[:0]
	for _, load := range loads {
		r.locations = append(r.locations, load.source.getLocation())
	}
	store.pageLoadCount.Add(int64(len(loads)))
	contents, err := readRecords()
	r.deltaMemory.Reset()
	r.locations = r.locations[:0]
	for index := 0; index < len(contents) && err == nil; index++ {
		load, content := loads[index], contents[index]
		if !load.source.isDelta() {
			err = r.finishLoad(load, content, nil)
			continue
		}
		var delta pageRecord
		delta, err = parseRecord(append(r.deltaMemory.Allocate(len(content)), content...), &r.expanded)
		r.deltas, r.locations = append(r.deltas, pendingDelta{load, delta}), append(r.locations, delta.base.getLocation())
	}
	if err != nil || len(r.deltas) == 0 {
		return err
	}
	readers.Acquire(len(r.locations))
	contents, err = readRecords()
	for index := 0; index < len(contents) && err == nil; index++ {
		err = r.finishLoad(r.deltas[index].load, contents[index], &r.deltas[index].record)
	}
	return err
}

// finishLoad builds the page of a whole record and an optional delta.
func (r *pageReader) finishLoad(load *childLoad, content []byte, delta *pageRecord) error {
	height := load.holder.getSlot(load.holderIndex).childHeight
	items, err := r.decodeRecord(load.tree.kind, height, content, delta)
	if err == nil {
		load.checkPoolSpace() // The other loads of its round may have exhausted the pool since prepare.
		err = load.buildChild(&r.scratch, height, items)
	}
	if err != nil {
		return fmt.Errorf("%w: page %x of tree %q at %v: %w", ErrCorrupt, load.parent.getKey(load.index), load.tree.name, load.source.getLocation(), err)
	}
	if load.child.base.Store(uint64(load.source)); delta != nil {
		load.child.base.Store(uint64(delta.base | deltaFlag))
		load.child.delta.Store(uint64(load.source))
	}
	load.publishChild()
	return nil
}

// decodeRecord returns the items of a page with this height.
func (d *itemDecoder) decodeRecord(kind trie.Kind, height uint16, content []byte, delta *pageRecord) ([]item, error) {
	whole, err := parseRecord(content, &d.expanded)
	if err != nil {
		return nil, err
	}
	if whole.height != height || whole.kind == deltaRecord || delta != nil && (delta.kind != deltaRecord || delta.height != height || height >= minInnerHeight) {
		return nil, fmt.Errorf("record has height %d or is a misplaced delta, expected a page of height %d", whole.height, height)
	}
	items, err := d.decodeItems(kind, getItemForm(height), whole.list, getMaxItemCount(height))
	if err == nil && delta != nil {
		items, err = d.applyDelta(items, delta)
	}
	if minCount := min(int(height), 1) + 1; err == nil && (len(items) < minCount || len(items) > getMaxItemCount(height)) {
		err = fmt.Errorf("page has %d items, expected %d to %d", len(items), minCount, getMaxItemCount(height))
	}
	return items, err
}

// expandGroup builds the leaf page of a group.
func expandGroup(load *childLoad) (err error) {
	r := pageReaders.Get().(*pageReader)
	defer pageReaders.Put(r)
	r.scratch.Reset()
	if r.entries, err = r.unpackCheckedGroup(r.entries[:0], load.holder.getValue(load.holderIndex)); err == nil {
		err = linkItems(leafHeight, r.entries)
	}
	if err == nil {
		err = load.buildChild(&r.scratch, leafHeight, r.entries)
	}
	if err != nil {
		return fmt.Errorf("%w: group %x of tree %q: %w", ErrCorrupt, load.parent.getKey(load.index), load.tree.name, err)
	}
	load.publishChild()
	return nil
}

// unpackCheckedGroup is unpackGroup without changes that also checks each key and value.
func (k *packer) unpackCheckedGroup(entries []item, value []byte) (_ []item, err error) {
	start := len(entries)
	entries, err = k.unpackGroup(entries, value, 0)
	for index := start; index < len(entries) && err == nil; index++ {
		if err = engine.CheckKey(entries[index].getKey()); err == nil && !isValidValue(entries[index].getValue()) {
			err = fmt.Errorf("value of key %x is malformed or has a wrong part hash", entries[index].getKey())
		}
	}
	return entries, err
}

func isValidValue(value []byte) bool {
	for partCount := 1; len(value) > 0; partCount++ {
		length, start := binary.Uvarint(value)
		if start <= 0 || start > 1 && value[start-1] == 0 || length > trie.MaxPartBytes || partCount > trie.MaxPartCount {
			return false
		}
		hashStart := start
		if length > trie.MaxInlinePartBytes {
			start += trie.HashBytes
		}
		end := start + int(length)
		if end > len(value) || start > hashStart && trie.HashPart(value[start:end]) != trie.Hash(value[hashStart:start]) {
			return false
		}
		value = value[end:]
	}
	return true
}

// buildChild sets child to the page of items, unless that differs from what the holder commits to.
func (l *childLoad) buildChild(scratch *arena, height uint16, items []item) error {
	var allocator pageAllocator = heapAllocator{}
	pool := l.tree.snapshot.store.recycler.pool
	if l.isCached {
		allocator = poolAllocator{pool}
	}
	child, hash := buildPage(allocator, l.tree.kind, height, items, nil)
	actual, expectedHash := scratch.newPageItem(l.tree.kind, child, &hash), l.holder.getItemHash(l.holderIndex)
	expected := l.holder.getData(l.holderIndex)
	if expected = expected[:len(expected)-len(getPackedEntries(l.holder.getValue(l.holderIndex)))]; hash == *expectedHash && bytes.Equal(actual.data, expected) {
		l.child = child
		return nil
	}
	if l.isCached {
		pool.Free(child.getBlock())
	}
	return fmt.Errorf("hash is %x and description is %x, expected %x and %x", hash, actual.data, *expectedHash, expected)
}
