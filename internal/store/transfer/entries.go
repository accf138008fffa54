package transfer

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// DecodeEntries returns the entries of an untrusted chunk, for a receiver without a store. They are unverified, and alias
// knownEntries. visitNew receives each entry whose bytes the chunk itself holds.
func DecodeEntries(chunk []byte, knownEntries []trie.Leaf, visitNew func(trie.Leaf)) ([]trie.Leaf, error) {
	reader := chunkReader{knownEntries: knownEntries}
	reader.list.Reset(chunk)
	readVersion(&reader.list.Reader)
	entries := make([]trie.Leaf, 0, len(knownEntries))
	var arena engine.Arena
	for reader.readEntry() {
		entry := trie.Leaf{Key: reader.key, Value: reader.value}
		if isNew := len(reader.list.Key) > 0; isNew {
			value, err := trie.AppendRehashed(reader.buffer[:0], reader.list.Payload)
			if err != nil {
				return nil, err
			}
			entry = trie.Leaf{Key: arena.Copy(entry.Key), Value: arena.Copy(value)}
			visitNew(entry)
		}
		entries = append(entries, entry)
	}
	return entries, reader.list.Finish()
}

// HashEntries returns the hash of the subtree that entries form, or the zero hash if they are none or out of order.
func HashEntries(kind trie.Kind, entries []trie.Leaf) trie.Hash {
	leaves := make([]Subtree, len(entries))
	for index, entry := range entries {
		if index > 0 && (bytes.Compare(entries[index-1].Key, entry.Key) >= 0 || bytes.HasPrefix(entry.Key, entries[index-1].Key)) {
			return trie.Hash{}
		}
		leaves[index] = Subtree{ID: entry.Key, Digest: trie.Digest{Hash: trie.HashLeaf(entry.Key, entry.Value), Aggregate: trie.GetLeafAggregate(kind, entry.Key)}}
	}
	if len(leaves) == 0 {
		return trie.Hash{}
	}
	return CombineDigests(kind, leaves).Hash
}
