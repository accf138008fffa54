package store

import (
	"bytes"
	"context"
	"fmt"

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
	for index, content := range contents {
		parsed, err := parseRecord(content)
		if items.Reset(parsed.list); err == nil && !items.Next() {
			err = fmt.Errorf("%w: record at %v has no item", ErrCorrupt, locations[index])
		}
		if err != nil {
			return nil, err
		}
		if tree.snapshot == nil || tree.name != string(parsed.tree) {
			tree = s.getBackgroundTree(latest, string(parsed.tree))
		}
		candidate := liveRecord{treeName: tree.name, key: items.Key, source: newDiskLink(locations[index])}
		parent, childIndex, err := tree.findReference(&candidate, true)
		if err != nil {
			return nil, err
		}
		if parent == nil {
			continue
		}
		if parent.getLink(childIndex) == candidate.source && parsed.height < minInnerHeight {
			location, err := s.coldStream.Append(content, getTreeTag(tree.name))
			if err != nil {
				return nil, err
			}
			candidate.target = newDiskLink(location)
			s.cleaner.cleanedBytes.Add(int64(len(content)))
		}
		candidate.key = bytes.Clone(candidate.key)
		live = append(live, candidate)
	}
	return live, nil
}

// findReference returns the position of the page that is saved in the record, or a nil parent. If a
// commit may be running, it also returns a leaf that the commit has reached, because its next version
// may inherit a base that the leaf no longer has.
func (t *Tree) findReference(candidate *liveRecord, mayBeCommitting bool) (parent *page, index int, err error) {
	for parent = t.top; parent != nil; {
		index = parent.findItem(candidate.key)
		target := parent.getLink(index)
		child := target.getPage()
		if child == nil {
			if target == candidate.source {
				return parent, index, nil
			}
			// Only a delta knows its base.
			if !target.isDelta() && !isInnerChild(parent, index) {
				break
			}
			if child, err = t.loadChild(parent, index); err != nil {
				return nil, 0, err
			}
		}
		if link(child.base.Load())&^deltaFlag == candidate.source || link(child.delta.Load())&^deltaFlag == candidate.source {
			return parent, index, nil
		}
		if !child.isInner() {
			if mayBeCommitting && parent.guard.has(guardVisited|guardSealed) {
				return parent, index, nil
			}
			break
		}
		parent = child
	}
	return nil, 0, nil
}

// redirectLinks makes the latest tree independent of records. Neither a commit nor an eviction is running.
func (s *Store) redirectLinks(records []liveRecord) error {
	latest := s.Latest()
	var tree Tree
	for _, live := range records {
		if tree.snapshot == nil || tree.name != live.treeName {
			tree = latest.Tree(live.treeName)
			tree.caching = cacheAlways
		}
		parent, index, err := tree.findReference(&live, false)
		if err != nil {
			return err
		}
		if parent == nil {
			continue
		}
		if live.target == 0 || !parent.getChildren()[index].CompareAndSwap(uint64(live.source), uint64(live.target)) {
			child := parent.getResidentChild(index)
			if child == nil {
				if child, err = tree.loadChild(parent, index); err != nil {
					return err
				}
			}
			child.delta.CompareAndSwap(uint64(live.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(live.source|deltaFlag), 0)
			child.base.CompareAndSwap(uint64(live.source), 0)
		}
		s.markPathUnsaved(live.treeName, live.key)
	}
	return nil
}
