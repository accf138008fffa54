package leaf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/verify/batchsha"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// wordBytes is the length of the copies of copyShortEntries, each of which overwrites the excess of the one before.
const wordBytes = 16

var (
	errTooLarge       = errors.New("the entries exceed the stub's count or bytes")
	errMalformedValue = errors.New("a value is malformed")
)

// entryMerger applies a delta to the entries of a record, and writes the result to a fragment.FlatTree.
type entryMerger struct {
	tree fragment.FlatTree
	// tree.Data and tree.Entries have their final capacity from the start, because hasher points into the first.
	maxBytes, maxCount int
	hasher             batchsha.Hasher
	parts              partList
	operations         deltaReader

	// list[offset:] is the entries from ordinal on. lengths and recordKey are those of the entry before them.
	list            []byte
	offset, ordinal int
	lengths         entryLengths
	recordKey       []byte
	keyBuffer       [trie.MaxKeyBytes]byte
	// groups is the record's groups from the entry at groupOrdinal on, and groupIndex that of their first hash.
	groups                   []byte
	groupOrdinal, groupIndex int

	// defersValues moves the value of each unchanged entry that has its own hash from tree.Data to deferredValues.
	defersValues   bool
	deferredValues []deferredValue
}

// merge sets m.tree to at most maxCount entries of maxBytes. A group keeps its hash if delta changes nothing inside it.
func (m *entryMerger) merge(body *recordBody, delta []byte, maxCount, maxBytes int) error {
	m.tree.Data = resetBuffer(m.tree.Data, maxBytes+wordBytes)
	m.tree.Entries = slices.Grow(m.tree.Entries[:0], maxCount)
	m.tree.GroupHashes = body.groupHashes
	m.maxBytes = maxBytes
	m.maxCount = maxCount
	m.list = body.list
	m.groups = body.groups
	m.lengths = entryLengths{}
	m.recordKey = nil
	m.offset, m.ordinal, m.groupOrdinal, m.groupIndex = 0, 0, 0, 0
	err := m.applyOperations(delta)
	if err == nil {
		err = m.copyEntries(math.MaxInt)
	}
	m.hasher.Flush()
	// They would keep the record of a large entry alive.
	m.list, m.groups = nil, nil
	clear(m.parts.parts[:])
	if err != nil {
		return fmt.Errorf("entry %d of the record: %w", m.ordinal, err)
	}
	return nil
}

func (m *entryMerger) applyOperations(delta []byte) error {
	operations := &m.operations
	for operations.reset(delta); operations.readHead(); {
		if err := m.copyEntries(operations.skipCount); err != nil {
			return err
		}
		body, patchOffset := operations.readBody()
		if operations.reader.Err() != nil {
			break
		}
		if err := m.applyOperation(operations.editType, body[patchOffset:]); err != nil {
			return err
		}
	}
	return operations.reader.Err()
}

func (m *entryMerger) applyOperation(editType EditType, patch []byte) error {
	key, storedValue := m.operations.getKey(), []byte(nil)
	if editType != Insertion {
		var err error
		if storedValue, err = m.readEntry(); err != nil || editType == Deletion {
			return err
		}
		key = m.recordKey
	}
	if !m.parts.setStoredValue(storedValue) {
		return errMalformedValue
	}
	reader := codec.NewReader(patch)
	m.parts.applyPatch(&reader)
	if err := m.startEntry(key); err != nil {
		return err
	}
	for mask, index := m.parts.mask, 0; mask != 0; mask, index = mask>>1, index+1 {
		var part trie.Part
		if mask&1 != 0 {
			part = m.parts.parts[index]
		}
		if !m.appendPart(part) {
			return errTooLarge
		}
	}
	return nil
}

// copyEntries copies the next count entries of the record, or all if there are fewer.
func (m *entryMerger) copyEntries(count int) error {
	startOrdinal, startIndex := m.ordinal, len(m.tree.Entries)
	for m.ordinal-startOrdinal < count && m.offset < len(m.list) {
		m.passGroups(startOrdinal, startIndex)
		value, err := m.readEntry()
		if err == nil {
			err = m.startEntry(m.recordKey)
		}
		if err != nil {
			return err
		}
		if m.defersValues && len(m.groups) > 0 && m.groups[0] == hashedGroupFlag|1 {
			m.deferredValues = append(m.deferredValues, deferredValue{len(m.tree.Entries) - 1, value})
			continue
		}
		if err := m.appendStoredValue(value); err != nil {
			return err
		}
		m.copyShortEntries(count - (m.ordinal - startOrdinal))
	}
	m.passGroups(startOrdinal, startIndex)
	return nil
}

// passGroups passes the groups that end by m.ordinal. The entries from startOrdinal on are unchanged, and start at startIndex of
// the tree, so their groups keep their hashes.
func (m *entryMerger) passGroups(startOrdinal, startIndex int) {
	for ; len(m.groups) > 0; m.groups = m.groups[1:] {
		entryCount, hasHash := parseGroup(m.groups[0])
		if m.groupOrdinal+entryCount > m.ordinal {
			break
		}
		if hasHash && m.groupOrdinal >= startOrdinal {
			first := &m.tree.Entries[startIndex+m.groupOrdinal-startOrdinal]
			first.GroupCount = uint16(entryCount)
			first.GroupIndex = uint16(m.groupIndex)
		}
		if m.groupOrdinal += entryCount; hasHash {
			m.groupIndex++
		}
	}
}

// copyShortEntries copies up to count entries, directly after one. It stops at the first entry that has a long part, a
// number of several bytes or an error, and near the end of the list.
func (m *entryMerger) copyShortEntries(count int) {
	list, offset, keyBytes, valueBytes := m.list, m.offset, m.lengths.keyBytes, m.lengths.valueBytes
	data, end := m.tree.Data[:m.maxBytes+wordBytes], len(m.tree.Data)
	index := len(m.tree.Entries)
	entries := m.tree.Entries[:index+min(count, m.maxCount-index)]
	previousOffset := int(entries[index-1].Offset)
	for ; index < len(entries) && offset+wordBytes < len(list); index++ {
		head, start := (*[3]byte)(list[offset:]), offset+1
		sharedBytes, nextKeyBytes, nextValueBytes := int(head[0]>>1), keyBytes, valueBytes
		if head[0]&1 != 0 {
			if (head[1]|head[2])&0x80 != 0 {
				break
			}
			nextKeyBytes = int(head[1])
			nextValueBytes = int(head[2])
			start += 2
		}
		restBytes := nextKeyBytes - sharedBytes + nextValueBytes
		if head[0]&0x80 != 0 || sharedBytes >= min(keyBytes, nextKeyBytes) || start+restBytes+wordBytes > len(list) || end+sharedBytes+restBytes+wordBytes > len(data) {
			break
		}
		previousByte, nextByte := data[previousOffset+sharedBytes], list[start]
		if nextByte <= previousByte || !hasOnlyInlineParts(list[start+restBytes-nextValueBytes:start+restBytes]) {
			break
		}
		copyWords(data, end, data, previousOffset, sharedBytes)
		copyWords(data, end+sharedBytes, list, start, restBytes)
		entries[index] = fragment.FlatEntry{Offset: uint32(end), KeyBytes: uint16(nextKeyBytes), Bit: uint16(8*sharedBytes + bits.LeadingZeros8(previousByte^nextByte))}
		previousOffset = end
		end += sharedBytes + restBytes
		offset = start + restBytes
		keyBytes = nextKeyBytes
		valueBytes = nextValueBytes
	}
	m.ordinal += index - len(m.tree.Entries)
	m.offset = offset
	m.lengths = entryLengths{keyBytes, valueBytes}
	m.recordKey = data[previousOffset : previousOffset+keyBytes]
	m.tree.Data = data[:end]
	m.tree.Entries = entries[:index]
}

// copyWords copies byteCount bytes, and up to wordBytes more.
func copyWords(target []byte, targetOffset int, source []byte, sourceOffset, byteCount int) {
	for offset := 0; ; {
		word := [wordBytes]byte(source[sourceOffset+offset:])
		*(*[wordBytes]byte)(target[targetOffset+offset:]) = word
		if offset += wordBytes; offset >= byteCount {
			return
		}
	}
}

// appendStoredValue appends a value of a record as a trie.Value.
func (m *entryMerger) appendStoredValue(value []byte) error {
	// The parts from copiedOffset on are as in a trie.Value.
	copiedOffset := 0
	for offset := 0; offset < len(value); {
		if length := int(value[offset]); length <= trie.MaxInlinePartBytes && offset+length < len(value) {
			offset += 1 + length
			continue
		}
		start, end := findStoredPart(value, offset)
		if end > len(value) {
			return errMalformedValue
		}
		if isHashOmitted(end - start) {
			if !m.appendBytes(value[copiedOffset:offset]) || !m.appendPart(trie.Part{Data: value[start:end]}) {
				return errTooLarge
			}
			copiedOffset = end
		}
		offset = end
	}
	if !m.appendBytes(value[copiedOffset:]) {
		return errTooLarge
	}
	return nil
}

// readEntry passes the record's next entry. It sets m.recordKey, and returns the stored value.
func (m *entryMerger) readEntry() ([]byte, error) {
	head, offset := readUvarint(m.list, m.offset)
	if head&1 != 0 {
		m.lengths.keyBytes, offset = readUvarint(m.list, offset)
		m.lengths.valueBytes, offset = readUvarint(m.list, offset)
	}
	sharedBytes, keyBytes := head>>1, m.lengths.keyBytes
	valueOffset := offset + keyBytes - sharedBytes
	end := valueOffset + m.lengths.valueBytes
	if sharedBytes > min(len(m.recordKey), keyBytes) || keyBytes > trie.MaxKeyBytes || end > len(m.list) {
		return nil, fmt.Errorf("the key shares %d of %d bytes and the value ends at %d, expected a valid entry within %d bytes", sharedBytes, keyBytes, end, len(m.list))
	}
	m.recordKey = append(append(m.keyBuffer[:0], m.recordKey[:sharedBytes]...), m.list[offset:valueOffset]...)
	m.offset = end
	m.ordinal++
	return m.list[valueOffset:end], nil
}

// startEntry appends an entry with key and no part.
func (m *entryMerger) startEntry(key []byte) error {
	bit, isOrdered := 0, len(key) > 0
	if count := len(m.tree.Entries); count > 0 {
		previous := &m.tree.Entries[count-1]
		bit = trie.FindCritBit(m.tree.Data[previous.Offset:][:previous.KeyBytes], key)
		isOrdered = bit >= 0 && trie.GetBit(key, bit) == 1
	}
	if !isOrdered {
		return fmt.Errorf("key is %x, expected ascending keys of which none is a prefix of another", bytes.Clone(key))
	}
	offset := len(m.tree.Data)
	if len(m.tree.Entries) == m.maxCount || !m.appendBytes(key) {
		return errTooLarge
	}
	m.tree.Entries = append(m.tree.Entries, fragment.FlatEntry{Offset: uint32(offset), KeyBytes: uint16(len(key)), Bit: uint16(bit)})
	return nil
}

// appendBytes appends to m.tree.Data, or returns false if that would exceed m.maxBytes.
func (m *entryMerger) appendBytes(data []byte) bool {
	if len(m.tree.Data)+len(data) > m.maxBytes {
		return false
	}
	m.tree.Data = append(m.tree.Data, data...)
	return true
}

// appendPart is appendBytes for a part of a trie.Value. If a long part has no hash, that is pending in m.hasher.
func (m *entryMerger) appendPart(part trie.Part) bool {
	var buffer [binary.MaxVarintLen32 + trie.HashBytes]byte
	head := binary.AppendUvarint(buffer[:0], uint64(len(part.Data)))
	if len(part.Data) <= trie.MaxInlinePartBytes {
		return m.appendBytes(head) && m.appendBytes(part.Data)
	}
	if !m.appendBytes(head[:len(head)+trie.HashBytes]) {
		return false
	}
	if hash := (*trie.Hash)(m.tree.Data[len(m.tree.Data)-trie.HashBytes:]); part.Hash != nil {
		*hash = *part.Hash
	} else {
		m.hasher.Submit(part.Data, hash)
	}
	return m.appendBytes(part.Data)
}
