package store

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// NeedsCheckpoint reports whether unsaved pages, which cannot be evicted, fill their share of the cache,
// or whether a file is damaged, which Checkpoint then reports.
func (s *Store) NeedsCheckpoint() bool {
	return s.getDirtyBytes() > s.cache.maxDirtyBytes || s.disk.corruption.Load() != nil
}

// IsFull reports whether unsaved pages take twice their share. Commits should then wait for a checkpoint.
func (s *Store) IsFull() bool { return s.getDirtyBytes() > 2*s.cache.maxDirtyBytes }

// Checkpoint stores snapshot and metadata atomically and durably. It may run beside later batches.
// snapshot must not be older than the last checkpoint. After an error that checkpoint is intact,
// and the call can be repeated.
func (s *Store) Checkpoint(snapshot *Snapshot, metadata []byte) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if snapshot.store != s || snapshot.view != nil {
		return fmt.Errorf("snapshot %x belongs to a view or to another store", snapshot.Root())
	}
	version, dirtyTotal, trees := snapshot.version, snapshot.dirtyTotal, snapshot.trees
	s.mutex.Lock()
	savedVersion := s.savedVersion
	obsolete := s.obsolete[:sort.Search(len(s.obsolete), func(index int) bool { return s.obsolete[index].version > version })]
	s.mutex.Unlock()
	if version < savedVersion {
		return fmt.Errorf("snapshot has version %d, expected at least that of the last checkpoint, %d", version, savedVersion)
	}
	if s.isClosed {
		return ErrClosed
	}
	if corruption := s.disk.corruption.Load(); corruption != nil {
		return fmt.Errorf("checkpoint: %w", *corruption)
	}
	pin, err := snapshot.Pin()
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.recycler.holdVersions(savedVersion, version)
	pin.Release()
	paths, err := s.writeChanges(trees, obsolete, savedVersion)
	s.recycler.holdVersions(0, 0)
	if err == nil {
		s.disk.waitForCompaction()
		err = s.disk.ingest(paths, trees, metadata)
	}
	if err != nil {
		s.disk.removeTables(paths)
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.mutex.Lock()
	s.savedVersion, s.savedDirtyTotal, s.metadata = version, dirtyTotal, bytes.Clone(metadata)
	s.obsolete = slices.Clone(s.obsolete[len(obsolete):])
	s.mutex.Unlock()
	s.cache.requestEviction()
	return nil
}

// maxWritesPerLoad is the number of dirty pages for each page loaded since the last checkpoint, below
// which a checkpoint expects its records to be read again.
const maxWritesPerLoad = 8

// changeWriter writes the dirty pages and the obsolete keys of a checkpoint in key order.
type changeWriter struct {
	tables       tableWriter
	records      recordWriter
	savedVersion uint32
	// writesParentsWhole saves reads at the cost of writes. A page of height 1 changes with each entry
	// below it, so its changed items would be spread over every level (journal/disk-layout.md). Higher
	// pages mostly stay in a cache.
	writesParentsWhole bool
	// obsolete holds the sorted keys that are still to be deleted or overwritten.
	obsolete [][]byte
	key, id  []byte
}

func (s *Store) writeChanges(trees map[string]treeState, obsolete []obsoleteKeys, savedVersion uint32) ([]string, error) {
	writer := changeWriter{tables: tableWriter{disk: s.disk}, savedVersion: savedVersion}
	for _, commit := range obsolete {
		writer.obsolete = append(writer.obsolete, commit.keys...)
	}
	slices.SortFunc(writer.obsolete, bytes.Compare)
	writer.obsolete = slices.CompactFunc(writer.obsolete, bytes.Equal)
	sortedTrees := sortTrees(trees)
	dirtyPages, dirtyCount := make([][]*page, len(sortedTrees)), 0
	for index, tree := range sortedTrees {
		dirtyPages[index] = slices.Concat(collectDirtyPages(nil, tree.top, savedVersion)...)
		dirtyCount += len(dirtyPages[index])
	}
	loadCount := s.disk.pageLoadCount.Load()
	writer.writesParentsWhole = (loadCount-s.checkpointLoadCount)*maxWritesPerLoad > int64(dirtyCount)
	s.checkpointLoadCount = loadCount
	for index, tree := range sortedTrees {
		for group := range slices.Chunk(dirtyPages[index], lookaheadCount) {
			prefetchChanges(group, savedVersion)
			for _, p := range group {
				writer.writePage(tree.name, p)
			}
		}
	}
	for _, key := range writer.obsolete {
		writer.tables.add(pebble.InternalKeyKindDelete, key, nil)
	}
	return writer.tables.finish()
}

// prefetchChanges loads the ids and the changed items of pages into the CPU cache, with overlapping misses.
func prefetchChanges(pages []*page, savedVersion uint32) {
	for _, p := range pages {
		p.prefetch(0, searchBytes)
	}
	for _, p := range pages {
		for index := range int(p.count) {
			if slot := p.getSlot(index); index == 0 || slot.version > savedVersion {
				start := int(slot.offset)
				if p.prefetch(start, min(int(p.getSlot(index+1).offset), start+maxPrefetchedItemBytes)); p.height > 0 {
					prefetchLines(uintptr(getAddress(p.getItemHash(index))), trie.HashBytes)
				}
			}
		}
	}
}

// collectDirtyPages appends the pages below parent that are newer than savedVersion, and parent
// unless it is a top page, to the list of their section. Each list is in key order.
func collectDirtyPages(sections [][]*page, parent *page, savedVersion uint32) [][]*page {
	for len(sections) <= int(getSection(parent.height)) {
		sections = append(sections, nil)
	}
	for index := range int(parent.count) {
		if slot := parent.getSlot(index); slot.version > savedVersion && slot.childHeight > 0 {
			parent.getChildren()[index].Load().prefetch(-childPointerBytes, searchBytes)
		}
	}
	for index := range int(parent.count) {
		// Only dirty pages are held, so the pointer to any other child may dangle and must not be loaded.
		if slot := parent.getSlot(index); slot.version > savedVersion && slot.childHeight > 0 {
			sections = collectDirtyPages(sections, parent.getChildren()[index].Load(), savedVersion)
		} else if slot.version > savedVersion {
			sections[0] = append(sections[0], parent.getChildren()[index].Load())
		}
		// A page's id follows those on the left of its root node.
		if section := getSection(parent.height); parent.root == reference(index) {
			sections[section] = append(sections[section], parent)
		}
	}
	return sections
}

func (w *changeWriter) writePage(tree string, p *page) {
	w.id = p.appendID(w.id[:0])
	w.key = appendPageKey(w.key[:0], tree, p.height, w.id)
	for ; len(w.obsolete) > 0 && bytes.Compare(w.obsolete[0], w.key) <= 0; w.obsolete = w.obsolete[1:] {
		if !bytes.Equal(w.obsolete[0], w.key) {
			w.tables.add(pebble.InternalKeyKindDelete, w.obsolete[0], nil)
		}
	}
	if p.baseVersion <= w.savedVersion && (p.height != 1 || !w.writesParentsWhole) {
		// A whole record ends a later read at its level, which is worth up to twice the bytes.
		if delta := w.records.encodeDelta(p, w.savedVersion); len(delta) == 0 {
			return
		} else if 2*len(delta) < p.estimateRecordBytes() {
			w.tables.add(pebble.InternalKeyKindMerge, w.key, delta)
			return
		}
	}
	w.tables.add(pebble.InternalKeyKindSet, w.key, w.records.encodePage(p))
}

// estimateRecordBytes returns about the length of the record of p, without reading its items.
func (p *page) estimateRecordBytes() int {
	const childRecordBytes = 44
	if p.height > 0 {
		return int(p.count) * childRecordBytes
	}
	// Records share key prefixes and omit the hashes of long parts.
	return int(p.getSlot(int(p.count)).offset-p.getSlot(0).offset) * 3 / 4
}
