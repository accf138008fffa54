package leaf

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A delta is a list of operations in key order. Each starts with a uvarint of its EditType, in the low editTypeBitCount bits,
// and the number of the record's entries that stay unchanged before it. An insertion continues with a key, relative to
// that of the previous insertion, and a patch of the empty value. An update continues with a patch of the record's next entry.
//
// Invariant: a delta has at most one operation for each entry of the record and one for each inserted entry that still exists,
// so its length depends on what differs from the record, and not on the number of changes.
const (
	// MaxDeltaBytes bounds the memory of a stub, and the copy that each change of its leaf makes.
	MaxDeltaBytes = 2 << 10

	editTypeBitCount = 2
	// minInsertionBytes has the type, the two lengths of the key, one byte of it and the mask.
	minInsertionBytes = 5
	maxSkipCount      = 1 << 24
)

// EditType is what an Edit does.
type EditType uint8

// The types of an Edit.
const (
	Insertion EditType = iota
	Deletion
	Update
)

// Edit is a change of one entry of a leaf.
type Edit struct {
	Type EditType
	// Ordinal is the number of entries with smaller keys in the leaf as it is before all edits of the same call.
	Ordinal int
	// Key is needed only by an Insertion.
	Key []byte
	// Value is the entry's whole value after an Insertion or an Update.
	Value trie.Value
	// ChangedParts has at least the parts that an Update changes. FindChangedParts returns them.
	ChangedParts trie.PartMask
}

// deltaReader decodes each operation in two steps, so that ExtendDelta can put edits before the one that it has found.
type deltaReader struct {
	reader codec.Reader
	delta  []byte
	// editType and skipCount are set by readHead.
	editType  EditType
	skipCount int
	// keyBuffer[:keyBytes] is the key of the last insertion that readBody has read.
	keyBytes  int
	keyBuffer [trie.MaxKeyBytes]byte
}

func (r *deltaReader) reset(delta []byte) {
	r.reader = codec.NewReader(delta)
	r.delta = delta
	r.keyBytes = 0
}

func (r *deltaReader) getKey() []byte { return r.keyBuffer[:r.keyBytes] }

// readHead starts the next operation. It returns false at the end, and after an error of r.reader.
func (r *deltaReader) readHead() bool {
	if r.reader.Remaining() == 0 {
		return false
	}
	head := r.reader.ReadCount("operation", maxSkipCount<<editTypeBitCount)
	r.skipCount = head >> editTypeBitCount
	r.editType = EditType(head & (1<<editTypeBitCount - 1))
	if r.editType > Update {
		r.reader.Failf("operation has type %d, expected at most %d", r.editType, Update)
	}
	return r.reader.Err() == nil
}

// readBody returns the rest of the operation, and the offset of the patch in it.
func (r *deltaReader) readBody() (body []byte, patchOffset int) {
	start := r.reader.Offset()
	if r.editType == Insertion {
		r.keyBytes = len(readKey(&r.reader, r.getKey()))
	}
	patchOffset = r.reader.Offset() - start
	if r.editType != Deletion {
		skipPatch(&r.reader)
	}
	return r.delta[start:r.reader.Offset()], patchOffset
}

// skipOperations passes the first operations of r.delta, which is valid, while they precede the entry at editOrdinal. It returns
// the ordinal after them. Most of a delta is passed or copied whole, so this omits the checks of readHead and readBody.
func (r *deltaReader) skipOperations(editOrdinal int) (ordinal int) {
	delta, end := r.delta, 0
	for end < len(delta) {
		head, offset := cutUvarint(delta, end)
		editType, skipCount := EditType(head&(1<<editTypeBitCount-1)), head>>editTypeBitCount
		if ordinal+skipCount >= editOrdinal+countDeleted(editType) {
			break
		}
		ordinal += skipCount + 1 - countDeleted(editType)
		var sharedBytes, length, mask int
		if editType == Insertion {
			sharedBytes, offset = cutUvarint(delta, offset)
			length, offset = cutUvarint(delta, offset)
			r.keyBytes = sharedBytes + copy(r.keyBuffer[sharedBytes:], delta[offset:offset+length])
			offset += length
		}
		if editType != Deletion {
			mask, offset = cutUvarint(delta, offset)
		}
		for ; mask != 0; mask &= mask - 1 {
			length, offset = cutUvarint(delta, offset)
			offset += length
		}
		end = offset
	}
	r.reader.ReadBytes(end)
	return ordinal
}

// cutUvarint returns the valid uvarint at offset, and the offset after it.
func cutUvarint(data []byte, offset int) (value, end int) {
	for shift := 0; ; shift += 7 {
		next := data[offset]
		offset++
		if value |= int(next&0x7f) << (shift & 63); next < 0x80 {
			return value, offset
		}
	}
}

// deltaMerger writes the operations of source and new edits, in key order.
type deltaMerger struct {
	source deltaReader
	output []byte
	// skipCount is the number of unchanged entries since the last operation of output.
	skipCount int
	// While areKeysEqual, the last insertions of output and source have the same key, so the next one is copied as it is.
	// Otherwise previousKey is that of output.
	areKeysEqual bool
	previousKey  []byte
}

func (m *deltaMerger) writeHead(editType EditType) {
	m.output = binary.AppendUvarint(m.output, uint64(m.skipCount)<<editTypeBitCount|uint64(editType))
	m.skipCount = 0
}

// copyOperation copies the operation whose head source has read, up to its patch, which it returns.
func (m *deltaMerger) copyOperation() (patch []byte) {
	m.skipCount += m.source.skipCount
	m.writeHead(m.source.editType)
	body, patchOffset := m.source.readBody()
	if m.source.editType == Insertion && !m.areKeysEqual {
		m.output = appendKey(m.output, m.previousKey, m.source.getKey())
		m.areKeysEqual = true
	} else {
		m.output = append(m.output, body[:patchOffset]...)
	}
	return body[patchOffset:]
}

func (m *deltaMerger) writeInsertion(edit *Edit) {
	m.writeHead(Insertion)
	if m.areKeysEqual {
		m.output = appendKey(m.output, m.source.getKey(), edit.Key)
	} else {
		m.output = appendKey(m.output, m.previousKey, edit.Key)
	}
	m.output = appendPatch(m.output, edit.Value, findPresentParts(edit.Value))
	m.areKeysEqual = false
	m.previousKey = edit.Key
}

// coalesce applies edit to the entry of the insertion or the update whose head source has read.
func (m *deltaMerger) coalesce(edit *Edit) {
	switch isInserted := m.source.editType == Insertion; {
	case edit.Type == Update && isInserted:
		m.copyOperation()
		m.output = appendPatch(m.output, edit.Value, findPresentParts(edit.Value))
	case edit.Type == Update:
		earlierParts, _ := binary.Uvarint(m.copyOperation())
		m.output = appendPatch(m.output, edit.Value, edit.ChangedParts|trie.PartMask(earlierParts))
	case isInserted:
		if m.areKeysEqual {
			m.areKeysEqual = false
			m.previousKey = slices.Clone(m.source.getKey())
		}
		m.source.readBody()
	default:
		m.source.readBody()
		m.writeHead(Deletion)
	}
}

// ExtendDelta appends to destination the delta that has the effect of delta followed by edits, which are in key order and
// have distinct keys. delta is empty for a leaf that equals its record, and otherwise a result of this function or one that
// Decoder has accepted. The caller then tests the result with CanKeepDelta.
func ExtendDelta(destination, delta []byte, edits []Edit) []byte {
	var m deltaMerger
	m.output = destination
	m.areKeysEqual = true
	source := &m.source
	source.reset(delta)
	// ordinal is that of the next entry of the leaf before edits.
	ordinal := 0
	if len(edits) > 0 {
		ordinal = source.skipOperations(edits[0].Ordinal)
		m.output = append(m.output, delta[:source.reader.Offset()]...)
	}
	hasOperation := source.readHead()
	for index := range edits {
		edit := &edits[index]
		for ; hasOperation && ordinal+source.skipCount < edit.Ordinal+countDeleted(source.editType); hasOperation = source.readHead() {
			ordinal += source.skipCount + 1 - countDeleted(source.editType)
			patch := m.copyOperation()
			m.output = append(m.output, patch...)
		}
		m.skipCount += edit.Ordinal - ordinal
		source.skipCount -= edit.Ordinal - ordinal
		ordinal = edit.Ordinal
		if edit.Type == Insertion {
			m.writeInsertion(edit)
			continue
		}
		if ordinal++; hasOperation && source.skipCount == 0 {
			m.coalesce(edit)
			hasOperation = source.readHead()
			continue
		}
		source.skipCount--
		if m.writeHead(edit.Type); edit.Type == Update {
			m.output = appendPatch(m.output, edit.Value, edit.ChangedParts)
		}
	}
	for ; hasOperation; hasOperation = source.readHead() {
		patch := m.copyOperation()
		if m.output = append(m.output, patch...); m.areKeysEqual {
			break // The other operations keep their bytes.
		}
	}
	return append(m.output, delta[source.reader.Offset():]...)
}

// countDeleted returns 1 for a deletion, which has no entry in the leaf and so precedes an edit at the same ordinal.
func countDeleted(editType EditType) int {
	if editType == Deletion {
		return 1
	}
	return 0
}

// CanKeepDelta reports whether the stub of a leaf of entryCount entries may have delta. Otherwise the leaf needs a new record.
// At least one entry of the record must remain, or the labels of the record and the stub might not overlap, as Header promises.
func CanKeepDelta(delta []byte, entryCount int) bool {
	if len(delta) > MaxDeltaBytes {
		return false
	}
	if len(delta) < minInsertionBytes*entryCount {
		return true
	}
	var reader deltaReader
	for reader.reset(delta); reader.readHead(); reader.readBody() {
		if reader.editType == Insertion {
			entryCount--
		}
	}
	return entryCount > 0
}
