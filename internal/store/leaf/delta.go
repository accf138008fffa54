package leaf

import (
	"encoding/binary"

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

// operation is an element of a delta.
type operation struct {
	editType  EditType
	skipCount int
	// key is that of the last insertion so far. patch is empty in a deletion.
	key, patch []byte
	mask       trie.PartMask
}

// deltaReader decodes one operation after another.
type deltaReader struct {
	operation
	reader codec.Reader
	delta  []byte
}

// readOperation returns false at the end, and after an error of r.reader.
func (r *deltaReader) readOperation() bool {
	if r.reader.Remaining() == 0 {
		return false
	}
	head := r.reader.ReadCount("operation", maxSkipCount<<editTypeBitCount)
	r.skipCount = head >> editTypeBitCount
	r.editType = EditType(head & (1<<editTypeBitCount - 1))
	if r.editType > Update {
		r.reader.Failf("operation has type %d, expected at most %d", r.editType, Update)
	}
	if r.editType == Insertion {
		r.key = readKey(&r.reader, r.key)
	}
	patchOffset := len(r.delta) - r.reader.Remaining()
	if r.editType != Deletion {
		r.mask = skipPatch(&r.reader)
	}
	r.patch = r.delta[patchOffset : len(r.delta)-r.reader.Remaining()]
	return r.reader.Err() == nil
}

func newDeltaReader(delta, keyBuffer []byte) deltaReader {
	return deltaReader{operation: operation{key: keyBuffer[:0]}, reader: codec.NewReader(delta), delta: delta}
}

// deltaWriter encodes one operation after another.
type deltaWriter struct {
	delta, previousKey []byte
	// skipCount is the number of unchanged entries since the last operation.
	skipCount int
}

// startOperation appends all of an operation but its patch.
func (w *deltaWriter) startOperation(editType EditType, key []byte) {
	w.delta = binary.AppendUvarint(w.delta, uint64(w.skipCount)<<editTypeBitCount|uint64(editType))
	w.skipCount = 0
	if editType == Insertion {
		w.delta = appendKey(w.delta, w.previousKey, key)
		w.previousKey = append(w.previousKey[:0], key...)
	}
}

func (w *deltaWriter) copyOperation(source *operation) {
	w.startOperation(source.editType, source.key)
	w.delta = append(w.delta, source.patch...)
}

func (w *deltaWriter) writeInsertion(key []byte, value trie.Value) {
	w.startOperation(Insertion, key)
	w.delta = appendPatch(w.delta, value, findPresentParts(value))
}

// writeRecordEdit appends the deletion or the update of the record's next entry, which already differed in earlierParts.
func (w *deltaWriter) writeRecordEdit(edit *Edit, earlierParts trie.PartMask) {
	if w.startOperation(edit.Type, nil); edit.Type == Update {
		w.delta = appendPatch(w.delta, edit.Value, edit.ChangedParts|earlierParts)
	}
}

// ExtendDelta appends to destination the delta that has the effect of delta followed by edits, which are in key order and
// have distinct keys. delta is empty for a leaf that equals its record. The caller then tests the result with CanKeepDelta.
func ExtendDelta(destination, delta []byte, edits []Edit) []byte {
	source, target := newDeltaReader(delta, nil), deltaWriter{delta: destination}
	hasOperation := source.readOperation()
	// ordinal is that of the next entry of the leaf before edits.
	for ordinal := 0; hasOperation || len(edits) > 0; {
		if len(edits) == 0 || hasOperation && ordinal+source.skipCount < edits[0].Ordinal+countDeleted(source.editType) {
			ordinal += source.skipCount + 1 - countDeleted(source.editType)
			target.skipCount += source.skipCount
			target.copyOperation(&source.operation)
			hasOperation = source.readOperation()
			continue
		}
		edit := &edits[0]
		edits = edits[1:]
		target.skipCount += edit.Ordinal - ordinal
		source.skipCount -= edit.Ordinal - ordinal
		ordinal = edit.Ordinal
		if edit.Type == Insertion {
			target.writeInsertion(edit.Key, edit.Value)
			continue
		}
		ordinal++
		if !hasOperation || source.skipCount > 0 {
			source.skipCount--
			target.writeRecordEdit(edit, 0)
			continue
		}
		if source.editType == Update {
			target.writeRecordEdit(edit, source.mask)
		} else if edit.Type == Update {
			target.writeInsertion(source.key, edit.Value)
		}
		hasOperation = source.readOperation()
	}
	return target.delta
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
	for reader := newDeltaReader(delta, nil); reader.readOperation(); {
		if reader.editType == Insertion {
			entryCount--
		}
	}
	return entryCount > 0
}
