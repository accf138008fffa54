package formatv1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// keptPartLength, in place of a part's length in a merge operand, stands for that part of the previous
// version of the entry. No part is that long, so a record with such a part left over does not decode.
const keptPartLength = trie.MaxPartBytes + 1

// recordMerger is the pebble.ValueMerger of leaf pages: the union of the items, where the newer item
// of a key wins. Inner pages are never read, so their result is arbitrary.
type recordMerger struct {
	isLeafPage bool
	list       []byte
}

func newRecordMerger(key, value []byte) (pebble.ValueMerger, error) {
	return &recordMerger{isLeafPageKey(key), bytes.Clone(value)}, nil
}

// MergeNewer implements pebble.ValueMerger.
func (m *recordMerger) MergeNewer(value []byte) error { return m.merge(m.list, value) }

// MergeOlder implements pebble.ValueMerger.
func (m *recordMerger) MergeOlder(value []byte) error { return m.merge(value, m.list) }

// Finish implements pebble.ValueMerger.
func (m *recordMerger) Finish(bool) ([]byte, io.Closer, error) { return m.list, nil, nil }

func (m *recordMerger) merge(olderList, newerList []byte) error {
	if !m.isLeafPage {
		return nil
	}
	var older, newer record.Reader
	var writer record.Writer
	older.Reset(olderList)
	newer.Reset(newerList)
	for hasOlder, hasNewer := older.Next(), newer.Next(); hasOlder || hasNewer; {
		order := -1
		if !hasOlder {
			order = 1
		} else if hasNewer {
			order = bytes.Compare(older.Key, newer.Key)
		}
		switch {
		case order < 0:
			writer.Append(older.Key, older.Payload)
		case order == 0:
			writer.Append(newer.Key, mergeParts(older.Payload, newer.Payload))
		default:
			writer.Append(newer.Key, newer.Payload)
		}
		if order <= 0 {
			hasOlder = older.Next()
		}
		if order >= 0 {
			hasNewer = newer.Next()
		}
	}
	if err := errors.Join(older.Err(), newer.Err()); err != nil {
		return fmt.Errorf("%w: page record: %w", segment.ErrCorrupt, err)
	}
	m.list = writer.Bytes
	return nil
}

// mergeParts returns the payload newer, with each kept part replaced by that part of older.
func mergeParts(older, newer []byte) (merged []byte) {
	for len(newer) > 0 {
		var olderPart, part []byte
		var isKept bool
		olderPart, older, _ = cutEncodedPart(older)
		if part, newer, isKept = cutEncodedPart(newer); isKept && len(olderPart) > 0 {
			part = olderPart
		}
		merged = append(merged, part...)
	}
	return merged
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
