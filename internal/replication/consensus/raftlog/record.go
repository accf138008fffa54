package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// A segment is a sequence of records:
//
//	body length (4) | body CRC-32C (4) | frame CRC-32C (4) | body
//
// The frame checksum covers the first 8 bytes, the segment number and the
// record's offset, so a record is valid at one location only. The first body
// is a segmentHead, and every later body is a State followed by entries.
//
// Version 2 adds the directory's end file, and version 3 the head's checkpoint and spans. Later
// versions must keep the first frame, and the version as the first byte of its body.
const (
	oldestFormatVersion = 1
	endFileVersion      = 2
	checkpointVersion   = 3
	formatVersion       = 3
	frameBytes          = 12
)

// segmentHead is the first record of a segment.
type segmentHead struct {
	// version is set by parseHead.
	version byte
	// oldestSegment is the lowest segment number that the log still needs.
	oldestSegment uint64
	// previousLength is the valid length of the preceding segment, which may
	// be followed by a torn record.
	previousLength uint64
	state          State
	base           Base
	// checkpoint and spans are those of logIndex. No entry after checkpoint is in a segment below tailSegment.
	checkpoint  Base
	spans       []span
	tailSegment uint64
}

// location describes one entry and where its data is stored.
type location struct {
	segment  uint64
	offset   int64
	length   int
	checksum uint32
	term     uint64
	kind     raftpb.EntryType
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func computeFrameChecksum(frame []byte, segment uint64, offset int64) uint32 {
	var input [24]byte
	copy(input[:8], frame)
	binary.BigEndian.PutUint64(input[8:], segment)
	binary.BigEndian.PutUint64(input[16:], uint64(offset))
	return computeChecksum(input[:])
}

// sealRecord fills in the first frameBytes of record.
func sealRecord(record []byte, segment uint64, offset int64) {
	binary.BigEndian.PutUint32(record, uint32(len(record)-frameBytes))
	binary.BigEndian.PutUint32(record[4:], computeChecksum(record[frameBytes:]))
	binary.BigEndian.PutUint32(record[8:], computeFrameChecksum(record, segment, offset))
}

// findRecord returns the body of the record at offset of a segment's data, or
// false if no valid record starts there.
func findRecord(data []byte, segment uint64, offset int) ([]byte, bool) {
	if len(data)-offset < frameBytes {
		return nil, false
	}
	frame := data[offset:]
	length := int(binary.BigEndian.Uint32(frame))
	if length == 0 || length > len(frame)-frameBytes ||
		binary.BigEndian.Uint32(frame[8:]) != computeFrameChecksum(frame, segment, int64(offset)) {
		return nil, false
	}
	body := frame[frameBytes : frameBytes+length]
	return body, binary.BigEndian.Uint32(frame[4:]) == computeChecksum(body)
}

// hasRecordAfter reports whether a valid record starts after offset.
func hasRecordAfter(data []byte, segment uint64, offset int) bool {
	for candidate := offset + 1; candidate < len(data); candidate++ {
		if _, valid := findRecord(data, segment, candidate); valid {
			return true
		}
	}
	return false
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

func appendState(destination []byte, state State) []byte {
	return appendUvarints(destination, uint64(state.Incarnation), state.Term, state.Vote, state.Commit)
}

func readState(reader *codec.Reader) State {
	return State{
		Incarnation: uint32(reader.ReadCount("incarnation", math.MaxInt32)),
		Term:        reader.ReadUvarint(),
		Vote:        reader.ReadUvarint(),
		Commit:      reader.ReadUvarint(),
	}
}

// appendHead appends the body of a segment's first record.
func appendHead(destination []byte, head segmentHead) []byte {
	destination = append(destination, formatVersion)
	destination = appendUvarints(destination, head.oldestSegment, head.previousLength)
	destination = appendState(destination, head.state)
	destination = appendBase(appendBase(destination, head.base), head.checkpoint)
	destination = appendUvarints(destination, head.tailSegment, uint64(len(head.spans)))
	for _, s := range head.spans {
		destination = appendUvarints(destination, s.segment, s.lastIndex, s.entryCount, s.byteCount, uint64(s.digest))
	}
	return destination
}

func appendBase(destination []byte, base Base) []byte {
	return codec.AppendPrefixed(appendUvarints(destination, base.Index, base.Term), base.Data)
}

func readBase(reader *codec.Reader) Base {
	base := Base{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}
	base.Data = append([]byte(nil), reader.ReadPrefixed("base data", reader.Remaining())...)
	return base
}

// parseHead decodes the body of a segment's first record, in any format up to formatVersion.
func parseHead(body []byte) (segmentHead, error) {
	reader := codec.NewReader(body[1:])
	head := segmentHead{version: body[0], oldestSegment: reader.ReadUvarint(), previousLength: reader.ReadUvarint(), state: readState(&reader)}
	head.base = readBase(&reader)
	if head.version < checkpointVersion {
		head.checkpoint, head.tailSegment = head.base, head.oldestSegment
		return head, reader.Finish()
	}
	head.checkpoint, head.tailSegment = readBase(&reader), reader.ReadUvarint()
	head.spans = make([]span, reader.ReadCount("span count", reader.Remaining()))
	nextIndex := head.checkpoint.Index + 1
	for index := range head.spans {
		head.spans[index] = span{
			segment: reader.ReadUvarint(), lastIndex: reader.ReadUvarint(), entryCount: reader.ReadUvarint(),
			byteCount: reader.ReadUvarint(), digest: uint32(reader.ReadUvarint()),
		}
	}
	for _, s := range slices.Backward(head.spans) {
		if s.lastIndex+1 != nextIndex || s.entryCount > s.lastIndex {
			reader.Failf("a span of %d entries ends at index %d, expected index %d", s.entryCount, s.lastIndex, nextIndex-1)
		}
		nextIndex = s.getFirstIndex()
	}
	if nextIndex-1 > head.base.Index || head.base.Index > head.checkpoint.Index {
		reader.Failf("the base has index %d, expected %d to %d", head.base.Index, nextIndex-1, head.checkpoint.Index)
	}
	return head, reader.Finish()
}

// appendEntries appends the body of a record that is not a segment's first.
func appendEntries(destination []byte, state State, entries []*raftpb.Entry) []byte {
	destination = appendState(destination, state)
	if len(entries) > 0 {
		destination = binary.AppendUvarint(destination, entries[0].GetIndex())
	}
	for _, entry := range entries {
		destination = appendUvarints(destination, entry.GetTerm(), uint64(entry.GetType()))
		destination = codec.AppendPrefixed(destination, entry.GetData())
	}
	return destination
}

// entriesRecord is the index of a record written by appendEntries.
type entriesRecord struct {
	state      State
	firstIndex uint64
	locations  []location
}

// replay applies r to locations, which describe the entries after the index after.
func (r entriesRecord) replay(locations []location, after uint64) []location {
	first, added := r.firstIndex, r.locations
	if first <= after {
		first, added = after+1, added[min(after-first+1, uint64(len(added))):]
	}
	// Entries that a later record replaces can start beyond the end.
	if len(r.locations) == 0 || first-after-1 > uint64(len(locations)) {
		return locations
	}
	return append(locations[:first-after-1], added...)
}

// parseEntries indexes a body that is stored at bodyOffset of a segment.
func parseEntries(body []byte, segment uint64, bodyOffset int64) (entriesRecord, error) {
	reader := codec.NewReader(body)
	record := entriesRecord{state: readState(&reader)}
	if reader.Remaining() > 0 {
		record.firstIndex = reader.ReadUvarint()
	}
	for reader.Remaining() > 0 {
		term := reader.ReadUvarint()
		kind := raftpb.EntryType(reader.ReadCount("entry type", int(raftpb.EntryConfChangeV2)))
		data := reader.ReadPrefixed("entry data", len(body))
		record.locations = append(record.locations, location{
			segment:  segment,
			offset:   bodyOffset + int64(reader.Offset()-len(data)),
			length:   len(data),
			checksum: computeChecksum(data),
			term:     term,
			kind:     kind,
		})
	}
	return record, reader.Finish()
}
