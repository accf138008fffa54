package raftlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
)

// maxCachedSpans bounds the spans whose locations are in memory. Each peer that catches up uses one or two at a time.
const maxCachedSpans = 32

// span summarizes consecutive committed entries of one segment. Every head lists all spans, so neither a start nor a
// compaction reads an old segment, and damage in one affects no other.
type span struct {
	segment, lastIndex, entryCount, byteCount uint64
	// digest covers the locations. A truncated segment could otherwise yield entries that its lost records replaced.
	digest uint32
}

// newSpan summarizes locations, which are in one segment and not empty.
func newSpan(firstIndex uint64, locations []location) span {
	s := span{segment: locations[0].segment, lastIndex: firstIndex + uint64(len(locations)) - 1, entryCount: uint64(len(locations))}
	var encoded []byte
	for _, stored := range locations {
		s.byteCount += uint64(CountEntryBytes(stored.length))
		encoded = appendUvarints(encoded, uint64(stored.offset), stored.term, uint64(stored.kind), uint64(stored.checksum))
	}
	s.digest = computeChecksum(encoded)
	return s
}

func (s span) getFirstIndex() uint64 { return s.lastIndex - s.entryCount + 1 }

// spanCache holds the locations of the most recently used spans, the newest last. They are never modified.
type spanCache struct {
	mutex   sync.Mutex
	entries []cachedSpan
}

type cachedSpan struct {
	span      span
	locations []location
}

func (c *spanCache) get(s span) []location {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry cachedSpan) bool { return entry.span == s })
	if index < 0 {
		return nil
	}
	entry := c.entries[index]
	c.entries = append(slices.Delete(c.entries, index, index+1), entry)
	return entry.locations
}

func (c *spanCache) add(s span, locations []location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) == maxCachedSpans {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedSpan{s, locations})
}

// loadSpan returns the locations of s. It holds one record of the segment in memory at a time.
func (l *Log) loadSpan(s span) ([]location, error) {
	if locations := l.spanCache.get(s); locations != nil {
		return locations, nil
	}
	path := l.getPath(s.segment)
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var locations []location
	body, err := readRecord(file, s.segment, 0, nil)
	for offset := int64(frameBytes + len(body)); err == nil; offset += int64(frameBytes + len(body)) {
		var record entriesRecord
		if body, err = readRecord(file, s.segment, offset, body); err == nil {
			record, err = parseEntries(body, s.segment, offset+frameBytes)
		}
		if err != nil {
			break
		}
		locations = record.replay(locations, s.getFirstIndex()-1)
		if uint64(len(locations)) >= s.entryCount && newSpan(s.getFirstIndex(), locations[:s.entryCount]) == s {
			l.spanCache.add(s, locations[:s.entryCount])
			return locations[:s.entryCount], nil
		}
	}
	return nil, fmt.Errorf("%w: %s lacks the entries %d to %d: %w", ErrCorrupt, path, s.getFirstIndex(), s.lastIndex, err)
}

// readRecord returns the body of the record at offset, in buffer if that is large enough.
func readRecord(file io.ReaderAt, segment uint64, offset int64, buffer []byte) ([]byte, error) {
	var frame [frameBytes]byte
	if _, err := file.ReadAt(frame[:], offset); err != nil {
		return nil, fmt.Errorf("read the record at offset %d: %w", offset, err)
	}
	length := int(binary.BigEndian.Uint32(frame[:]))
	if length == 0 || binary.BigEndian.Uint32(frame[8:]) != computeFrameChecksum(frame[:], segment, offset) {
		return nil, fmt.Errorf("the record at offset %d has an invalid frame", offset)
	}
	body := slices.Grow(buffer[:0], length)[:length]
	if _, err := file.ReadAt(body, offset+frameBytes); err != nil {
		return nil, fmt.Errorf("read the record at offset %d: %w", offset, err)
	}
	if actual, expected := computeChecksum(body), binary.BigEndian.Uint32(frame[4:]); actual != expected {
		return nil, fmt.Errorf("the record at offset %d has checksum %08x, expected %08x", offset, actual, expected)
	}
	return body, nil
}

// ListCheckpoints returns the checkpoints after the base that Compact has stored, in ascending order. It reads the
// head of each segment until ctx ends, and omits the checkpoints of damaged ones.
func (l *Log) ListCheckpoints(ctx context.Context) []Base {
	l.mutex.RLock()
	previous, spans, newestSegment := l.base, l.spans, l.headSegment
	l.mutex.RUnlock()
	if len(spans) == 0 {
		return nil
	}
	var checkpoints []Base
	for segment := spans[0].segment; segment <= newestSegment && ctx.Err() == nil; segment++ {
		if head, err := l.readHead(segment); err == nil && head.checkpoint.Index > previous.Index {
			previous, checkpoints = head.checkpoint, append(checkpoints, head.checkpoint)
		}
	}
	return checkpoints
}

func (l *Log) readHead(segment uint64) (segmentHead, error) {
	file, err := l.fileSystem.Open(l.getPath(segment))
	if err != nil {
		return segmentHead{}, err
	}
	defer file.Close()
	body, err := readRecord(file, segment, 0, nil)
	if err != nil {
		return segmentHead{}, err
	}
	return parseHead(body)
}
