// Package raftlog stores a replica's Raft entries, term, vote and incarnation
// in checksummed, append-only segment files.
//
// Every record is synced, and then its end is synced to a separate file. Only a
// record after that end can be torn by a power loss. Any other invalid or
// missing record is reported as ErrCorrupt.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
)

var (
	// ErrCorrupt means that synced data is missing, is unreadable or fails its checksum.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrUnknownVersion means that a segment was written in a format that this code does not read.
	ErrUnknownVersion = errors.New("unknown raft log format version")
	// ErrCompacted means that the requested entries have been removed.
	ErrCompacted = errors.New("raft log entries are compacted")
)

// segmentBytes is the length after which Write starts a new segment.
const segmentBytes = 64 << 20

// State is what a replica must remember besides its entries.
type State struct {
	// Incarnation is the part of the Raft id that changes after a data loss.
	// It is 0 while the replica has no Raft id.
	Incarnation        uint32
	Term, Vote, Commit uint64
}

// Base describes the entry that precedes the first entry of the log.
type Base struct {
	Index, Term uint64
	// Data is opaque to this package.
	Data []byte
}

// Batch is the unit of writing.
type Batch struct {
	// Reset, if not nil, discards all entries and becomes the base.
	Reset *Base
	State State
	// Entries are consecutive. They replace all entries from their first
	// index on.
	Entries []*raftpb.Entry
}

// Log is a durable Raft log. One goroutine may call Write, Compact and Close
// while any number call the other methods. After an error from Write or
// Compact, the Log must be closed.
type Log struct {
	fileSystem vfs.FS
	directory  string
	// isReadOnly is set by Verify.
	isReadOnly bool

	// These fields belong to the writing goroutine.
	file          vfs.File
	endFile       *slotfile.File
	oldestSegment uint64
	segment       uint64
	length        int64
	buffer        []byte

	// mutex guards the fields below, which describe synced data only. It is
	// never held during a sync.
	mutex sync.RWMutex
	state State
	base  Base
	// locations[i] describes the entry at index base.Index+1+i.
	locations []location
}

// GetState returns the last State that was written.
func (l *Log) GetState() State {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state
}

// GetBase returns the base, whose Index is 0 in a new log.
func (l *Log) GetBase() Base {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.base
}

// HasEntry reports whether the log has an entry with the given index and term.
func (l *Log) HasEntry(index, term uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return index > l.base.Index && index <= l.getLastIndex() && l.locations[index-l.base.Index-1].term == term
}

func (l *Log) getLastIndex() uint64 {
	return l.base.Index + uint64(len(l.locations))
}

// Read returns the stored entries with an index above after and at most last.
// It stops after the entry that brings the size of their data to maxBytes.
func (l *Log) Read(after, last uint64, maxBytes int) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if after < l.base.Index {
		return nil, fmt.Errorf("%w: requested index %d, first index %d", ErrCompacted, after+1, l.base.Index+1)
	}
	var entries []*raftpb.Entry
	for index := after; index < min(last, l.getLastIndex()) && maxBytes > 0; index++ {
		stored := l.locations[index-l.base.Index]
		data, err := l.readData(stored)
		if err != nil {
			return nil, fmt.Errorf("read raft entry %d: %w", index+1, err)
		}
		entries = append(entries, &raftpb.Entry{Index: new(index + 1), Term: new(stored.term), Type: stored.kind.Enum(), Data: data})
		maxBytes -= CountEntryBytes(len(data))
	}
	return entries, nil
}

// CountEntryBytes returns the size that Read, Skip and FindTail charge for an entry with dataBytes.
func CountEntryBytes(dataBytes int) int { return dataBytes + frameBytes }

// Skip returns the last entry that Read would for after.Index, last and byteCount, or after if there is none. excessBytes is
// how far that entry ends beyond byteCount, or 0.
func (l *Log) Skip(after Base, last uint64, byteCount int) (_ Base, excessBytes int, _ error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if after.Index < l.base.Index {
		return after, 0, fmt.Errorf("%w: requested index %d, first index %d", ErrCompacted, after.Index+1, l.base.Index+1)
	}
	for byteCount > 0 && after.Index < min(last, l.getLastIndex()) {
		stored := l.locations[after.Index-l.base.Index]
		after = Base{Index: after.Index + 1, Term: stored.term}
		byteCount -= CountEntryBytes(stored.length)
	}
	return after, max(-byteCount, 0), nil
}

// FindTail returns the lowest index after which the entries have at most maxBytes.
func (l *Log) FindTail(maxBytes int64) uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for index, stored := range slices.Backward(l.locations) {
		if maxBytes -= int64(CountEntryBytes(stored.length)); maxBytes < 0 {
			return l.base.Index + uint64(index) + 1
		}
	}
	return l.base.Index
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

// Write stores batch and returns when it is durable.
func (l *Log) Write(batch Batch) error {
	if batch.Reset != nil {
		if err := l.startSegment(batch.State, *batch.Reset, nil); err != nil {
			return err
		}
	} else if l.length >= segmentBytes {
		if err := l.startSegment(l.state, l.base, l.locations); err != nil {
			return err
		}
	}
	if len(batch.Entries) > 0 {
		if first := batch.Entries[0].GetIndex(); first <= l.base.Index || first > l.getLastIndex()+1 {
			return fmt.Errorf("first entry has index %d, expected %d to %d", first, l.base.Index+1, l.getLastIndex()+1)
		}
	}
	l.buffer = appendEntries(append(l.buffer[:0], make([]byte, frameBytes)...), batch.State, batch.Entries)
	record, err := parseEntries(l.buffer[frameBytes:], l.segment, l.length+frameBytes)
	if err != nil {
		return fmt.Errorf("encode raft entries: %w", err)
	}
	if err := l.writeRecord(l.buffer); err != nil {
		return err
	}
	if err := l.writeEnd(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state = batch.State
	if len(record.locations) > 0 {
		l.locations = append(l.locations[:record.firstIndex-l.base.Index-1], record.locations...)
	}
	return nil
}

// Compact removes the entries up to base.Index, which must be committed, and
// deletes the segments that hold no later entry. It also starts a segment, so
// that a later call can delete the current one. It does nothing unless base is
// the current base or describes an entry of the log.
func (l *Log) Compact(base Base) error {
	if base.Index != l.base.Index && !l.HasEntry(base.Index, base.Term) {
		return nil
	}
	return l.startSegment(l.state, base, slices.Clone(l.locations[base.Index-l.base.Index:]))
}

// Close closes the files.
func (l *Log) Close() error {
	err := l.closeSegment()
	if l.endFile != nil {
		err, l.endFile = errors.Join(err, l.endFile.Close()), nil
	}
	return err
}

func (l *Log) closeSegment() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}

func (l *Log) getPath(segment uint64) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf("%016x%s", segment, segmentSuffix))
}

// writeRecord seals record, appends it to the current segment and syncs it.
func (l *Log) writeRecord(record []byte) error {
	sealRecord(record, l.segment, l.length)
	if _, err := l.file.Write(record); err != nil {
		return fmt.Errorf("write raft log: %w", err)
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("sync raft log: %w", err)
	}
	l.length += int64(len(record))
	return nil
}

// startSegment atomically replaces the state, base and entries by creating the
// next segment, then deletes the segments that are no longer needed.
func (l *Log) startSegment(state State, base Base, locations []location) error {
	if err := l.closeSegment(); err != nil {
		return fmt.Errorf("close raft log segment: %w", err)
	}
	head := segmentHead{oldestSegment: l.segment + 1, previousLength: uint64(l.length), state: state, base: base}
	if len(locations) > 0 {
		head.oldestSegment = locations[0].segment
	}
	file, err := l.fileSystem.Create(l.getPath(l.segment+1), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create raft log segment: %w", err)
	}
	l.file, l.segment, l.length = file, l.segment+1, 0
	if err := l.writeRecord(appendHead(make([]byte, frameBytes), head)); err != nil {
		return err
	}
	if err := syncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	if err := l.writeEnd(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.state, l.base, l.locations = state, base, locations
	l.mutex.Unlock()
	for ; l.oldestSegment < head.oldestSegment; l.oldestSegment++ {
		if err := l.fileSystem.Remove(l.getPath(l.oldestSegment)); err != nil {
			return fmt.Errorf("delete raft log segment: %w", err)
		}
	}
	return nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}
