package pagestore

import (
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// arena makes items.
type arena struct{ engine.Arena }

// newEntryItem returns the item of an entry, with a copy of key and value.
func (a *arena) newEntryItem(key, value []byte) item {
	data := append(append(a.Allocate(len(key)+len(value)), key...), value...)
	return item{data: data, keyLength: uint16(len(key)), bit: noBit, changed: true}
}

const maxSummaryBytes = 24

// newChildItem returns the item of a child, with a copy of id, hash and packedEntries, and without a link.
func (a *arena) newChildItem(kind trie.Kind, id []byte, height uint16, hash *trie.Hash, total summary, packedEntries []byte) item {
	data := a.Allocate(trie.HashBytes + len(id) + maxSummaryBytes + len(packedEntries))
	data = append(total.append(append(append(data, hash[:]...), id...), kind), packedEntries...)
	return item{data: data[trie.HashBytes:], hash: (*trie.Hash)(data), keyLength: uint16(len(id)), childHeight: height, bit: noBit, changed: true}
}

// newPageItem returns the item of child.
func (a *arena) newPageItem(kind trie.Kind, child *page, hash *trie.Hash) item {
	return a.newSummarizedItem(kind, child, hash, child.summarize(kind, 0, int(child.count)))
}

// newSummarizedItem is newPageItem for a caller that knows the summary of child.
func (a *arena) newSummarizedItem(kind trie.Kind, child *page, hash *trie.Hash, total summary) item {
	var buffer [128]byte
	result := a.newChildItem(kind, child.appendID(buffer[:0]), child.height, hash, total, nil)
	result.child = newMemoryLink(child)
	return result
}
