// Package record encodes lists of sorted items. The pages of formats 2 and 3, state transfers and backups hold them.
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
	w.Bytes = codec.AppendPrefixed(codec.AppendPrefixed(binary.AppendUvarint(w.Bytes, uint64(sharedLength)), key[sharedLength:]), payload)
	w.previousKey = append(w.previousKey[:sharedLength], key[sharedLength:]...)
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

func countSharedBytes(a, b []byte) int {
	if bit := trie.FindCritBit(a, b); bit >= 0 {
		return bit / 8
	}
	return min(len(a), len(b))
}
