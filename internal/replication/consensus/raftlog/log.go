// Package raftlog stores a replica's Raft entries, term, vote and incarnation
// in checksummed, append-only segment files.
//
// Every record is synced, and then its end is synced to a separate file. Only a
// record after that end can be torn by a power loss. Any other invalid or
// missing record is reported as ErrCorrupt.
//
// Open reads only the segments with entries after the last checkpoint. Earlier
// entries are kept for peers, and are indexed and checked when they are read.
package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
)

var (
	// ErrCorrupt means that synced data is missing, is unreadable or fails its checksum.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrUnknownVersion means that a segment was written in a format that this code does not read.
	ErrUnknownVersion = errors.New("unknown raft log format version")
	// ErrCompacted means that the requested entries have been removed, or that they precede the checkpoint and are damaged.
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

// Base describes a committed entry: the one that precedes the first entry of the log, or a checkpoint.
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
	// OnDamage, unless nil, receives each failed read of an entry up to the checkpoint. It must be set before the first read.
	OnDamage func(error)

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

	spanCache spanCache

	// mutex guards the fields below, which describe synced data only. It is
	// never held during a sync or a read of a file.
	mutex sync.RWMutex
	state State
	// headSegment is the newest segment with a durable head.
	headSegment uint64
	logIndex
}

// logIndex locates the entries after base. Only those after checkpoint can be replaced or are needed at a start,
// so only they have a location each.
type logIndex struct {
	base, checkpoint Base
	// spans cover the entries after base and up to checkpoint, in order. The first may start earlier.
	spans []span
	// locations[i] describes the entry at index checkpoint.Index+1+i.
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

// GetCheckpoint returns the newest checkpoint that Compact has stored, or else the base.
func (l *Log) GetCheckpoint() Base {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.checkpoint
}

// HasEntry reports whether the log has an entry with the given index and term after its checkpoint.
func (l *Log) HasEntry(index, term uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return index > l.checkpoint.Index && index <= l.getLastIndex() && l.locations[index-l.checkpoint.Index-1].term == term
}

func (l *Log) getLastIndex() uint64 {
	return l.checkpoint.Index + uint64(len(l.locations))
}

// Write stores batch and returns when it is durable.
func (l *Log) Write(batch Batch) error {
	if batch.Reset != nil {
		if err := l.startSegment(batch.State, logIndex{base: *batch.Reset, checkpoint: *batch.Reset}); err != nil {
			return err
		}
	} else if l.length >= segmentBytes {
		if err := l.startSegment(l.state, l.logIndex); err != nil {
			return err
		}
	}
	if len(batch.Entries) > 0 {
		if first := batch.Entries[0].GetIndex(); first <= l.checkpoint.Index || first > l.getLastIndex()+1 {
			return fmt.Errorf("first entry has index %d, expected %d to %d", first, l.checkpoint.Index+1, l.getLastIndex()+1)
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
		l.locations = append(l.locations[:record.firstIndex-l.checkpoint.Index-1], record.locations...)
	}
	return nil
}

// Compact stores checkpoint, if it describes an entry after the current one. It removes the entries up to base.Index, and
// deletes the segments that hold no later entry. Both arguments must be committed. It also starts a segment, so
// that a later call can delete the current one. It does nothing if base precedes the current base or follows the checkpoint.
func (l *Log) Compact(base, checkpoint Base) error {
	if !l.HasEntry(checkpoint.Index, checkpoint.Term) {
		checkpoint = l.checkpoint
	}
	if base.Index < l.base.Index || base.Index > checkpoint.Index {
		return nil
	}
	count, spans := checkpoint.Index-l.checkpoint.Index, slices.Clone(l.spans)
	for firstIndex, remaining := l.checkpoint.Index+1, l.locations[:count]; len(remaining) > 0; {
		length := 1
		for length < len(remaining) && remaining[length].segment == remaining[0].segment {
			length++
		}
		added := newSpan(firstIndex, remaining[:length])
		l.spanCache.add(added, slices.Clone(remaining[:length])) // A peer that lags slightly needs it next.
		spans, firstIndex, remaining = append(spans, added), added.lastIndex+1, remaining[length:]
	}
	spans = slices.DeleteFunc(spans, func(s span) bool { return s.lastIndex <= base.Index })
	return l.startSegment(l.state, logIndex{base: base, checkpoint: checkpoint, spans: spans, locations: slices.Clone(l.locations[count:])})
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

// startSegment atomically replaces the state and the index by creating the
// next segment, then deletes the segments that are no longer needed.
func (l *Log) startSegment(state State, index logIndex) error {
	if err := l.closeSegment(); err != nil {
		return fmt.Errorf("close raft log segment: %w", err)
	}
	head := segmentHead{previousLength: uint64(l.length), state: state, base: index.base, checkpoint: index.checkpoint, spans: index.spans, tailSegment: l.segment + 1}
	if len(index.locations) > 0 {
		head.tailSegment = index.locations[0].segment
	}
	if head.oldestSegment = head.tailSegment; len(index.spans) > 0 {
		head.oldestSegment = index.spans[0].segment
	}
	file, err := l.fileSystem.Create(l.getPath(l.segment+1), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create raft log segment: %w", err)
	}
	l.file, l.segment, l.length = file, l.segment+1, 0
	if err := l.writeRecord(appendHead(make([]byte, frameBytes), head)); err != nil {
		return err
	}
	if err := replaceable.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	if err := l.writeEnd(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.state, l.headSegment, l.logIndex = state, l.segment, index
	l.mutex.Unlock()
	for ; l.oldestSegment < head.oldestSegment; l.oldestSegment++ {
		if err := l.fileSystem.Remove(l.getPath(l.oldestSegment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete raft log segment: %w", err)
		}
	}
	return nil
}
