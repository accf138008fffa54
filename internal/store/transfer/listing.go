package transfer

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A listing is formatVersion and a record list with the start of each subtree's hash, by id. Nothing verifies it: a wrong
// one leads to a chunk that fails. Its request is one byte, the greatest number of leaves in a subtree, and a Request.

const (
	hashPrefixBytes = 8
	// MaxListedCount bounds the memory that an untrusted listing takes. A chunk can have more leaves, and then takes several requests.
	MaxListedCount = 1 << 17
)

// ListedSubtree is a leaf, or a subtree of a few leaves, of the sender.
type ListedSubtree struct {
	ID         []byte
	hashPrefix [hashPrefixBytes]byte
}

// HasHash reports whether hash is most likely that of l.
func (l *ListedSubtree) HasHash(hash trie.Hash) bool {
	return l.hashPrefix == [hashPrefixBytes]byte(hash[:])
}

// AddSubtree appends subtree to a listing, unless it lies outside the requested ranges.
func (w *ChunkWriter) AddSubtree(subtree *Subtree) {
	if w.Overlaps(record.GetIDLabel(subtree.ID)) {
		w.list.Append(subtree.ID, subtree.Hash[:hashPrefixBytes])
	}
}

// ReadListing returns the subtrees of an untrusted listing, which are disjoint and in key order.
func ReadListing(listing []byte) (subtrees []ListedSubtree, err error) {
	var list record.Reader
	list.Reset(listing)
	readVersion(&list.Reader)
	for len(subtrees) < MaxListedCount && list.Next() {
		if !record.IsValidID(list.Key) || len(list.Payload) != hashPrefixBytes || len(subtrees) > 0 && record.CompareIDs(subtrees[len(subtrees)-1].ID, list.Key) >= 0 {
			return nil, fmt.Errorf("listed subtree %x has %d bytes of hash, expected a valid id after the previous one, and %d bytes", list.Key, len(list.Payload), hashPrefixBytes)
		}
		subtrees = append(subtrees, ListedSubtree{bytes.Clone(list.Key), [hashPrefixBytes]byte(list.Payload)})
	}
	return subtrees, list.Finish()
}
