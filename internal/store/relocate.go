package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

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
}

// cleanSegment removes every reference of the latest tree to a sealed segment. It copies the leaves that
// are on disk only, and marks the other pages as unsaved.
func (s *Store) cleanSegment(ctx context.Context, info segment.Info) error {
	var live []liveRecord
	err := s.segments.Scan(info.Number, func(locations []segment.Location, contents [][]byte) (err error) {
		if live, err = s.appendLiveRecords(live, locations, contents); err == nil {
			err = ctx.Err()
		}
		return err
	})
	// Each turn delays a commit by about a millisecond.
	const recordsPerTurn = 2048
	for isFinished := false; !isFinished && err == nil; {
		turn := live[:min(len(live), recordsPerTurn)]
		live, isFinished = live[len(turn):], len(turn) == len(live)
		s.commitMutex.Lock()
		s.maintenanceMutex.Lock()
		if err = s.redirectLinks(turn); err == nil && isFinished {
			s.cleaner.addCleaned(info, s.Latest().version)
		}
		s.maintenanceMutex.Unlock()
		s.commitMutex.Unlock()
	}
	if err != nil {
		return s.Latest().recordError(fmt.Errorf("clean segment %d: %w", info.Number, err))
	}
	return nil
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
		key := append(keys.allocate(len(items.Key)), items.Key...)
		searches[index] = referenceSearch{liveRecord: liveRecord{treeName: tree.name, key: key, source: newDiskLink(locations[index])}, parent: tree.top}
	}
	if err := findReferences(searches, func(name string) Tree { return s.getBackgroundTree(latest, name) }); err != nil {
		return nil, err
	}
	for index, search := range searches {
		if search.parent == nil {
			continue
		}
		if search.parent.getLink(search.index) == search.source && !isInnerChild(search.parent, search.index) {
			location, err := s.coldStream.Append(contents[index], getTreeTag(search.treeName))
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
}

// searchGroupLength is the number of searches whose cache misses overlap.
const searchGroupLength = 16

// findReferences completes searches, which start at their trees' top pages. They advance in turn, so that
// their cache misses and disk reads overlap.
func findReferences(searches []referenceSearch, getTree func(name string) Tree) error {
	var blocked []*referenceSearch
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
	for len(blocked) > 0 {
		var loads loadList
		loadIndexes := make([]int, len(blocked))
		for index, search := range blocked {
			loadIndexes[index] = loads.add(new(getTree(search.treeName)), search.parent, search.index)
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
// leaf that a commit has reached ends the search too, because its next version may inherit a base that
// the leaf no longer has.
func (s *referenceSearch) advance(loaded *page) (isDone, isBlocked bool) {
	target := s.parent.getLink(s.index)
	child := cmp.Or(loaded, target.getPage())
	switch {
	case child == nil && target == s.source:
	case child == nil && (target.isDelta() || isInnerChild(s.parent, s.index)):
		return false, true // Only a delta knows its base.
	case child == nil:
		s.parent = nil
	case link(child.base.Load())&^deltaFlag == s.source || link(child.delta.Load())&^deltaFlag == s.source:
	case child.isInner():
		s.parent = child
		return false, false
	case !s.parent.guard.has(guardVisited | guardSealed):
		s.parent = nil
	}
	return true, false
}

// redirectLinks makes the latest tree independent of records. Neither a commit nor an eviction is running.
func (s *Store) redirectLinks(records []liveRecord) error {
	latest := s.Latest()
	getTree := func(name string) Tree {
		tree := latest.Tree(name)
		tree.caching = cacheAlways
		return tree
	}
	searches := make([]referenceSearch, len(records))
	for index, live := range records {
		searches[index] = referenceSearch{liveRecord: live, parent: latest.trees[live.treeName].top}
	}
	if err := findReferences(searches, getTree); err != nil {
		return err
	}
	for _, search := range searches {
		parent, index := search.parent, search.index
		if parent == nil {
			continue
		}
		if search.target == 0 || !parent.getChildren()[index].CompareAndSwap(uint64(search.source), uint64(search.target)) {
			child := parent.getResidentChild(index)
			if child == nil {
				var err error
				if child, err = new(getTree(search.treeName)).loadChild(parent, index); err != nil {
					return err
				}
			}
			child.delta.CompareAndSwap(uint64(search.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(search.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(search.source), 0)
		}
		s.markPathUnsaved(search.treeName, search.key)
	}
	return nil
}
