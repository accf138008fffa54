package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// keptPartLength, in place of a part's length in a delta, stands for that part of the previous version
// of the entry. No part is that long, so a record with such a part left over does not decode.
const keptPartLength = trie.MaxPartBytes + 1

// recordMerger is the pebble.ValueMerger of page records: the union of the items, where the newer
// item of a key wins.
type recordMerger struct {
	pool         *sync.Pool
	isLeafPage   bool
	record       []byte
	older, newer recordReader
	writer       recordWriter
}

func newRecordMerger() *pebble.Merger {
	pool := new(sync.Pool)
	pool.New = func() any { return &recordMerger{pool: pool} }
	return &pebble.Merger{
		Name: "proofjoin.page.v1",
		Merge: func(key, value []byte) (pebble.ValueMerger, error) {
			merger := pool.Get().(*recordMerger)
			merger.isLeafPage, merger.record = isLeafPageKey(key), append(merger.record[:0], value...)
			return merger, nil
		},
	}
}

// MergeNewer implements pebble.ValueMerger.
func (m *recordMerger) MergeNewer(value []byte) error { return m.merge(m.record, value) }

// MergeOlder implements pebble.ValueMerger.
func (m *recordMerger) MergeOlder(value []byte) error { return m.merge(value, m.record) }

// Finish implements pebble.ValueMerger.
func (m *recordMerger) Finish(bool) ([]byte, io.Closer, error) { return m.record, m, nil }

// Close implements io.Closer. Pebble calls it when it no longer uses the result of Finish.
func (m *recordMerger) Close() error {
	m.pool.Put(m)
	return nil
}

func (m *recordMerger) merge(olderRecord, newerRecord []byte) error {
	older, newer, writer := &m.older, &m.newer, &m.writer
	older.reset(olderRecord)
	newer.reset(newerRecord)
	writer.reset()
	for hasOlder, hasNewer := older.readItem(), newer.readItem(); hasOlder || hasNewer; {
		order := -1
		if !hasOlder {
			order = 1
		} else if hasNewer {
			order = bytes.Compare(older.key, newer.key)
		}
		switch {
		case order < 0:
			writer.appendItem(older.key, older.payload)
		case order == 0 && m.isLeafPage:
			writer.payload = appendMergedParts(writer.payload[:0], older.payload, newer.payload)
			writer.appendItem(newer.key, writer.payload)
		default:
			writer.appendItem(newer.key, newer.payload)
		}
		if order <= 0 {
			hasOlder = older.readItem()
		}
		if order >= 0 {
			hasNewer = newer.readItem()
		}
	}
	for _, err := range []error{older.Err(), newer.Err()} {
		if err != nil {
			return fmt.Errorf("%w: page record: %w", ErrCorrupt, err)
		}
	}
	m.record, writer.record = writer.record, m.record
	return nil
}

// appendShortParts appends the payload of value with each long part marked as kept.
func appendShortParts(destination []byte, value trie.Value) []byte {
	for len(value) > 0 {
		var part trie.Part
		if part, value = value.Cut(); part.Hash != nil {
			destination = binary.AppendUvarint(destination, keptPartLength)
		} else {
			destination = codec.AppendPrefixed(destination, part.Data)
		}
	}
	return destination
}

// appendMergedParts appends the payload newer, with each kept part replaced by that part of older.
func appendMergedParts(destination, older, newer []byte) []byte {
	for len(newer) > 0 {
		var olderPart, part []byte
		var isKept bool
		olderPart, older, _ = cutEncodedPart(older)
		if part, newer, isKept = cutEncodedPart(newer); isKept && len(olderPart) > 0 {
			part = olderPart
		}
		destination = append(destination, part...)
	}
	return destination
}

// cutEncodedPart returns the first part of payload with its length, and the rest. A malformed payload
// is one part, which the decoder rejects.
func cutEncodedPart(payload []byte) (part, rest []byte, isKept bool) {
	length, lengthBytes := binary.Uvarint(payload)
	if isKept = length == keptPartLength; isKept {
		length = 0
	}
	if lengthBytes <= 0 || length > uint64(len(payload)-lengthBytes) {
		return payload, nil, false
	}
	return payload[:lengthBytes+int(length)], payload[lengthBytes+int(length):], isKept
}

// hasNewLongPart reports whether value has a long part that differs from that part of previous.
func hasNewLongPart(previous, value trie.Value) bool {
	for len(value) > 0 {
		var previousPart, part trie.Part
		if len(previous) > 0 {
			previousPart, previous = previous.Cut()
		}
		if part, value = value.Cut(); part.Hash != nil && (previousPart.Hash == nil || *previousPart.Hash != *part.Hash) {
			return true
		}
	}
	return false
}
