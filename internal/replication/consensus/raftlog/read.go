package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// CountEntryBytes returns the size that Read, Skip and FindTail charge for an entry with dataBytes.
func CountEntryBytes(dataBytes int) int { return dataBytes + frameBytes }

// Read returns the stored entries with an index above after and at most last.
// It stops after the entry that brings the size of their data to maxBytes.
func (l *Log) Read(after, last uint64, maxBytes int) ([]*raftpb.Entry, error) {
	var locations []location
	if _, err := l.visitLocations(after, last, maxBytes, func(stored location) { locations = append(locations, stored) }); err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	for offset, stored := range locations {
		index := after + 1 + uint64(offset)
		data, err := l.readData(stored)
		if err != nil {
			return nil, l.classifyReadError(index, err)
		}
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(stored.term), Type: stored.kind.Enum(), Data: data})
	}
	return entries, nil
}

// Skip returns the last entry that Read would for after.Index, last and byteCount, or after if there is none. excessBytes is
// how far that entry ends beyond byteCount, or 0.
func (l *Log) Skip(after Base, last uint64, byteCount int) (_ Base, excessBytes int, _ error) {
	remainingBytes, err := l.visitLocations(after.Index, last, byteCount, func(stored location) { after = Base{Index: after.Index + 1, Term: stored.term} })
	return after, max(-remainingBytes, 0), err
}

// FindTail returns the lowest index after which the entries have at most maxBytes. Before the checkpoint, it rounds up to the end of a span.
func (l *Log) FindTail(maxBytes int64) uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for index, stored := range slices.Backward(l.locations) {
		if maxBytes -= int64(CountEntryBytes(stored.length)); maxBytes < 0 {
			return l.checkpoint.Index + uint64(index) + 1
		}
	}
	for _, s := range slices.Backward(l.spans) {
		if maxBytes -= int64(s.byteCount); maxBytes < 0 {
			return s.lastIndex
		}
	}
	return l.base.Index
}

// MeasureSegmentsBefore returns the size of the entries in the segments that a compaction up to index deletes.
func (l *Log) MeasureSegmentsBefore(index uint64) (byteCount int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var segment uint64
	var segmentBytes int64
	// addEntries reports whether the compaction removes the entries up to lastIndex.
	addEntries := func(entrySegment, lastIndex uint64, entryBytes int64) bool {
		if entrySegment != segment {
			byteCount += segmentBytes
			segment, segmentBytes = entrySegment, 0
		}
		segmentBytes += entryBytes
		return lastIndex <= index
	}
	for _, s := range l.spans {
		if !addEntries(s.segment, s.lastIndex, int64(s.byteCount)) {
			return byteCount
		}
	}
	for offset, stored := range l.locations {
		if !addEntries(stored.segment, l.checkpoint.Index+uint64(offset)+1, int64(CountEntryBytes(stored.length))) {
			return byteCount
		}
	}
	return byteCount + segmentBytes
}

// visitLocations calls visit for each entry that Read returns, and returns maxBytes less their size. The entries
// after the checkpoint are visited under one lock, so they are from one version of the log.
func (l *Log) visitLocations(after, last uint64, maxBytes int, visit func(location)) (int, error) {
	visitAll := func(locations []location) {
		for index := 0; index < len(locations) && after < last && maxBytes > 0; index++ {
			visit(locations[index])
			after, maxBytes = after+1, maxBytes-CountEntryBytes(locations[index].length)
		}
	}
	for {
		l.mutex.RLock()
		firstIndex, spans, isIndexed := l.base.Index+1, l.spans, after >= l.checkpoint.Index
		if isIndexed {
			visitAll(l.locations[min(after, l.getLastIndex())-l.checkpoint.Index:])
		}
		l.mutex.RUnlock()
		if after < firstIndex-1 {
			return 0, fmt.Errorf("%w: requested index %d, first index %d", ErrCompacted, after+1, firstIndex)
		}
		if isIndexed || after >= last || maxBytes <= 0 {
			return maxBytes, nil
		}
		next := spans[sort.Search(len(spans), func(index int) bool { return spans[index].lastIndex > after })]
		locations, err := l.loadSpan(next)
		if err != nil {
			return 0, l.classifyReadError(after+1, err)
		}
		visitAll(locations[after+1-next.getFirstIndex():])
	}
}

// classifyReadError returns the result of a read of the entry at index that failed with err. The replica has no need
// for an entry up to the checkpoint, so its loss is that of a compaction. A concurrent Compact may also have deleted the file.
func (l *Log) classifyReadError(index uint64, err error) error {
	err = fmt.Errorf("read raft entry %d: %w", index, err)
	if index > l.GetCheckpoint().Index {
		return err
	}
	if l.OnDamage != nil && index > l.GetBase().Index {
		l.OnDamage(err)
	}
	return fmt.Errorf("%w: %w", ErrCompacted, err)
}

func (l *Log) readData(stored location) ([]byte, error) {
	if stored.length == 0 {
		return nil, nil
	}
	file, err := l.fileSystem.Open(l.getPath(stored.segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, stored.length)
	if _, err := file.ReadAt(data, stored.offset); err != nil {
		return nil, err
	}
	if actual := computeChecksum(data); actual != stored.checksum {
		return nil, fmt.Errorf("%w: %s at offset %d has checksum %08x, expected %08x",
			ErrCorrupt, l.getPath(stored.segment), stored.offset, actual, stored.checksum)
	}
	return data, nil
}
