package transfer

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A listing is formatVersion and a record list with the start of each leaf's hash, by id. Nothing verifies it: a wrong
// one leads to a chunk that fails.

const (
	hashPrefixBytes = 8
	// maxListedCount exceeds the leaves of a chunk, and bounds the memory that an untrusted listing takes.
	maxListedCount = 1 << 17
)

// ListedLeaf is a leaf of the sender.
type ListedLeaf struct {
	ID         []byte
	hashPrefix [hashPrefixBytes]byte
}

// HasHash reports whether hash is most likely that of l.
func (l *ListedLeaf) HasHash(hash trie.Hash) bool {
	return l.hashPrefix == [hashPrefixBytes]byte(hash[:])
}

// AddLeaf appends leaf to a listing, unless it lies outside the requested ranges.
func (w *ChunkWriter) AddLeaf(leaf *Subtree) {
	if w.Overlaps(record.GetIDLabel(leaf.ID)) {
		w.list.Append(leaf.ID, leaf.Hash[:hashPrefixBytes])
	}
}

// ReadListing returns the leaves of an untrusted listing, which are disjoint and in key order.
func ReadListing(listing []byte) (leaves []ListedLeaf, err error) {
	var list record.Reader
	list.Reset(listing)
	readVersion(&list.Reader)
	for len(leaves) < maxListedCount && list.Next() {
		if !record.IsValidID(list.Key) || len(list.Payload) != hashPrefixBytes || len(leaves) > 0 && record.CompareIDs(leaves[len(leaves)-1].ID, list.Key) >= 0 {
			return nil, fmt.Errorf("listed leaf %x has %d bytes of hash, expected a valid id after the previous one, and %d bytes", list.Key, len(list.Payload), hashPrefixBytes)
		}
		leaves = append(leaves, ListedLeaf{bytes.Clone(list.Key), [hashPrefixBytes]byte(list.Payload)})
	}
	return leaves, list.Finish()
}
