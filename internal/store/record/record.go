// Package record encodes lists of sorted items. Pages on disk, state transfers and backups hold them.
//
// An item is the length of the prefix that its key shares with the previous key, the rest of the key
// with its length, and a payload with its length. The first key shares nothing, so lists can be concatenated.
package record

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// MaxKeyBytes admits the id of a page, which is one byte longer than a key.
	MaxKeyBytes     = trie.MaxKeyBytes + 1
	maxPayloadBytes = trie.MaxPartCount * (trie.MaxPartBytes + 2*trie.HashBytes)
)

// Writer appends items to Bytes.
type Writer struct {
	Bytes       []byte
	previousKey []byte
}

// Reset starts a list at the end of destination.
func (w *Writer) Reset(destination []byte) { w.Bytes, w.previousKey = destination, w.previousKey[:0] }

// Append appends an item.
func (w *Writer) Append(key, payload []byte) {
	sharedLength := countSharedBytes(key, w.previousKey)
	w.Bytes = AppendItem(w.Bytes, sharedLength, key, payload)
	w.previousKey = append(w.previousKey[:sharedLength], key[sharedLength:]...)
}

// AppendItem appends to list an item whose key shares exactly sharedLength bytes with the previous one.
func AppendItem(list []byte, sharedLength int, key, payload []byte) []byte {
	return codec.AppendPrefixed(codec.AppendPrefixed(binary.AppendUvarint(list, uint64(sharedLength)), key[sharedLength:]), payload)
}

// Reader decodes items from untrusted input. Key is valid until the next item, and Payload aliases the input.
type Reader struct {
	codec.Reader
	Key, Payload []byte
}

// Reset starts to read list.
func (r *Reader) Reset(list []byte) { r.Reader, r.Key = codec.NewReader(list), r.Key[:0] }

// Next advances to the next item. It returns false at the end and after an error.
func (r *Reader) Next() bool {
	if r.Remaining() == 0 {
		return false
	}
	sharedLength := r.ReadCount("shared key length", len(r.Key))
	r.Key = append(r.Key[:sharedLength], r.ReadPrefixed("key suffix", MaxKeyBytes-sharedLength)...)
	r.Payload = r.ReadPrefixed("payload", maxPayloadBytes)
	return r.Err() == nil
}

// cutItem splits the first item off list. rest is empty if that is malformed.
func cutItem(list []byte) (sharedLength int, suffix, payload, rest []byte) {
	// In nearly every item of a group, each length has one byte.
	if len(list) > 2 && list[0]|list[1] < 0x80 {
		if start := 3 + int(list[1]); start <= len(list) && list[start-1] < 0x80 && start+int(list[start-1]) <= len(list) {
			end := start + int(list[start-1])
			return int(list[0]), list[2 : start-1], list[start:end:end], list[end:]
		}
	}
	reader := codec.NewReader(list)
	sharedLength = reader.ReadCount("shared key length", MaxKeyBytes)
	suffix, payload = reader.ReadPrefixed("key suffix", MaxKeyBytes), reader.ReadPrefixed("payload", maxPayloadBytes)
	return sharedLength, suffix, payload, list[len(list)-reader.Remaining():]
}

// Skip returns the bytes of list after its first count items.
func Skip(list []byte, count int) []byte {
	for ; count > 0 && len(list) > 0; count-- {
		_, _, _, list = cutItem(list)
	}
	return list
}

// Find returns the payload of key in list, or nil. It copies no key.
func Find(list, key []byte) []byte {
	// matchedLength is the length of the prefix that key shares with the current item's key.
	for matchedLength := 0; len(list) > 0; {
		sharedLength, suffix, payload, rest := cutItem(list)
		if list = rest; sharedLength < matchedLength {
			break
		}
		if sharedLength == matchedLength {
			if matchedLength += countSharedBytes(suffix, key[matchedLength:]); matchedLength == len(key) && len(key) == sharedLength+len(suffix) {
				return payload
			}
		}
	}
	return nil
}

func countSharedBytes(a, b []byte) int {
	if bit := trie.FindCritBit(a, b); bit >= 0 {
		return bit / 8
	}
	return min(len(a), len(b))
}
