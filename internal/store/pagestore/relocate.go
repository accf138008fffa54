package pagestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// liveRecord is a record of a segment that is being cleaned, to which the latest tree may refer.
type liveRecord struct {
	treeName string
	// key leads to the record's page.
	key    []byte
	source link
	// target is the link of a copy of the record, or 0 if its page is to be written from memory.
	target link
	// isBlocked means that a turn has found a page on the path missing from memory.
	isBlocked bool
}

// waitForLinks returns once each record that has been appended so far is linked from its page, or never will be.
// A checkpoint, an eviction and a commit append a record before they link it, and until then it looks dead.
func (s *Store) waitForLinks() {
	waitForHolder(&s.checkpointMutex)
	waitForHolder(&s.maintenanceMutex)
	waitForHolder(&s.commitMutex)
}

func waitForHolder(mutex *sync.Mutex) {
	mutex.Lock()
	mutex.Unlock() //nolint:staticcheck // Only the wait matters.
}

// cleanSegment removes every reference of the latest tree to a segment that was sealed before a call of
// waitForLinks. It copies the leaves that are on disk only, and marks the other pages as unsaved.
func (s *Store) cleanSegment(ctx context.Context, info segment.Info) error {
	var live []liveRecord
	err := s.segments.Scan(info.Number, func(locations []segment.Location, contents [][]byte) (err error) {
		if live, err = s.appendLiveRecords(live, locations, contents); err == nil {
			err = ctx.Err()
		}
		return err
	})
	for isFinished := false; !isFinished && err == nil; {
		// A turn pauses the evictor, and may load pages.
		for (s.cache.isBehind() && !s.cache.isBlocked.Load() || s.cleaner.needsCommit()) && ctx.Err() == nil {
			s.cache.wake.Send()
			engine.Sleep(ctx, time.Millisecond)
		}
		if live, err = s.redirectTurn(info, live); err == nil && len(live) > 0 {
			err = ctx.Err()
		}
		isFinished = len(live) == 0
	}
	if err != nil {
		return s.Latest().recordError(fmt.Errorf("clean segment %d: %w", info.Number, err))
	}
	return nil
}

// redirectTurn redirects some of records, and returns the others. A turn delays a commit by a few
// milliseconds, so the pages that it needs from disk are read before it, while the evictor pauses.
func (s *Store) redirectTurn(info segment.Info, records []liveRecord) (remaining []liveRecord, err error) {
	const maxTurnLength, maxBlockedTurnLength = 4096, 256
	turn := records[:min(len(records), maxTurnLength)]
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if len(turn) > 0 && turn[0].isBlocked {
		turn = turn[:min(len(turn), maxBlockedTurnLength)]
		latest, pin := s.pinLatest()
		residentBytes := s.cache.residentBytes.Load()
		err = completeSearches(advanceInMemory(startSearches(latest, turn)), latest, cacheAlways)
		s.cleaner.loadedBytes.Add(max(s.cache.residentBytes.Load()-residentBytes, 0))
		if pin.Release(); err != nil {
			return nil, err
		}
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if remaining = slices.Concat(records[len(turn):], s.redirectLinks(turn)); len(remaining) == 0 {
		s.cleaner.addCleaned(info, s.Latest().version)
	}
	return remaining, nil
}

// appendLiveRecords appends the records that are or may become live. A dead record stays dead.
func (s *Store) appendLiveRecords(live []liveRecord, locations []segment.Location, contents [][]byte) ([]liveRecord, error) {
	latest, pin := s.pinLatest()
	defer pin.Release()
	var tree Tree
	var items record.Reader
	var expanded []byte
	var keys arena
	searches := make([]referenceSearch, len(contents))
	for index, content := range contents {
		parsed, err := parseRecord(content, &expanded)
		if items.Reset(parsed.list); err == nil && !items.Next() {
			err = fmt.Errorf("%w: record at %v has no item", ErrCorrupt, locations[index])
		}
		if err != nil {
			return nil, err
		}
		if tree.snapshot == nil || tree.name != string(parsed.tree) {
			tree = latest.Tree(string(parsed.tree))
		}
		key := append(keys.Allocate(len(items.Key)), items.Key...)
		searches[index] = referenceSearch{liveRecord: liveRecord{treeName: tree.name, key: key, source: newDiskLink(locations[index])}, parent: tree.top}
	}
	if err := completeSearches(advanceInMemory(searches), latest, cacheBelowLimit); err != nil {
		return nil, err
	}
	for index, search := range searches {
		if search.parent == nil {
			continue
		}
		if search.parent.getLink(search.index) == search.source && !isInnerChild(search.parent, search.index) {
			location, err := s.coldStream.Append(contents[index], engine.GetTreeTag(search.treeName))
			if err != nil {
				return nil, err
			}
			search.target = newDiskLink(location)
			s.cleaner.cleanedBytes.Add(int64(len(contents[index])))
		}
		live = append(live, search.liveRecord)
	}
	return live, nil
}

// referenceSearch looks for the page that is saved in a record. It ends with that page at index of
// parent, or with a nil parent.
type referenceSearch struct {
	liveRecord
	parent *page
	index  int
	// needsPage means that the page must be in memory.
	needsPage bool
}

// startSearches returns the searches for records that are to be redirected.
func startSearches(snapshot *Snapshot, records []liveRecord) []referenceSearch {
	searches := make([]referenceSearch, len(records))
	for index, live := range records {
		searches[index] = referenceSearch{liveRecord: live, parent: snapshot.trees[live.treeName].top, needsPage: live.target == 0}
	}
	return searches
}

// searchGroupLength is the number of searches whose cache misses overlap.
const searchGroupLength = 16

// advanceInMemory advances searches in turn from their trees' top pages, so that their cache misses
// overlap. It returns those that need a page from disk.
func advanceInMemory(searches []referenceSearch) (blocked []*referenceSearch) {
	for group := range slices.Chunk(searches, searchGroupLength) {
		var buffer [searchGroupLength]*referenceSearch
		active := buffer[:0]
		for index := range group {
			if group[index].parent != nil {
				active = append(active, &group[index])
			}
		}
		for len(active) > 0 {
			for _, search := range active {
				search.index = search.parent.findItem(search.key)
				if child := search.parent.getResidentChild(search.index); child != nil {
					child.prefetch(-getHeaderOffset(search.parent.getSlot(search.index).childHeight), searchBytes/2)
				}
			}
			active = slices.DeleteFunc(active, func(search *referenceSearch) bool {
				isDone, isBlocked := search.advance(nil)
				if isBlocked {
					blocked = append(blocked, search)
				}
				return isDone || isBlocked
			})
		}
	}
	return blocked
}

// completeSearches completes blocked searches with concurrent reads.
func completeSearches(blocked []*referenceSearch, snapshot *Snapshot, caching cachingMode) error {
	for len(blocked) > 0 {
		var loads loadList
		loadIndexes := make([]int, len(blocked))
		for index, search := range blocked {
			tree := snapshot.store.getBackgroundTree(snapshot, search.treeName)
			tree.caching = caching
			loadIndexes[index] = loads.add(&tree, search.parent, search.index)
		}
		if err := loadChildren(loads.loads); err != nil {
			return err
		}
		remaining := blocked[:0]
		for index, search := range blocked {
			isDone, isBlocked := search.advance(loads.loads[loadIndexes[index]].child)
			for !isDone && !isBlocked {
				search.index = search.parent.findItem(search.key)
				isDone, isBlocked = search.advance(nil)
			}
			if isBlocked {
				remaining = append(remaining, search)
			}
		}
		blocked = remaining
	}
	return nil
}

// advance examines the child at index, which is loaded or nil, and enters it if it is an inner page. A
// leaf that a commit has reached, or that has been moved, ends the search too: its successor may have
// inherited a base that the leaf no longer has.
func (s *referenceSearch) advance(loaded *page) (isDone, isBlocked bool) {
	target := s.parent.getLink(s.index)
	child := cmp.Or(loaded, target.getPage())
	switch {
	case child == nil && target == s.source && !s.needsPage:
	case child == nil && (target == s.source || target.isDelta() || isInnerChild(s.parent, s.index)):
		return false, true // Only a delta knows its base.
	case child == nil:
		s.parent = nil
	case link(child.base.Load())&^deltaFlag == s.source || link(child.delta.Load())&^deltaFlag == s.source:
	case child.isInner():
		s.parent = child
		return false, false
	case !s.parent.guard.has(guardVisited|guardSealed) && !child.guard.has(guardSealed):
		s.parent = nil
	}
	return true, false
}

// redirectLinks makes the latest tree independent of records, except those that need a page from disk,
// which it returns. Neither a commit nor an eviction is running.
func (s *Store) redirectLinks(records []liveRecord) (blocked []liveRecord) {
	searches := startSearches(s.Latest(), records)
	for _, search := range advanceInMemory(searches) {
		search.isBlocked, search.parent = true, nil
		blocked = append(blocked, search.liveRecord)
	}
	for _, search := range searches {
		parent, index := search.parent, search.index
		if parent == nil {
			continue
		}
		if search.target != 0 {
			parent.getChildren()[index].CompareAndSwap(uint64(search.source), uint64(search.target))
		}
		if child := parent.getResidentChild(index); child != nil {
			child.delta.CompareAndSwap(uint64(search.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(search.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(search.source), 0)
		}
		s.markPathUnsaved(search.treeName, search.key)
	}
	return blocked
}
