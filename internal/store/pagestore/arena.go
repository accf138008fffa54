package pagestore

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// arena allocates byte slices that share blocks. Its slices stay valid for as long as they are referenced.
type arena struct {
	block []byte
	// fullBytes is the size of the blocks that were filled since the last reset.
	fullBytes int
}

const (
	minArenaBlockBytes = 1 << 10
	maxArenaBlockBytes = 64 << 10
	// maxReusedArenaBytes bounds the block that reset allocates.
	maxReusedArenaBytes = 8 << 20
)

// allocate returns an empty slice with the given capacity.
func (a *arena) allocate(capacity int) []byte {
	if capacity > cap(a.block)-len(a.block) {
		a.fullBytes += len(a.block)
		a.block = make([]byte, 0, max(capacity, minArenaBlockBytes, min(2*cap(a.block), maxArenaBlockBytes)))
	}
	start := len(a.block)
	a.block = a.block[:start+capacity]
	return a.block[start:start:len(a.block)]
}

// reset invalidates the slices allocated so far, and keeps one block that would have held them all.
func (a *arena) reset() {
	if usedBytes := a.fullBytes + len(a.block); a.fullBytes > 0 && usedBytes <= maxReusedArenaBytes {
		a.block = make([]byte, 0, usedBytes+usedBytes/4)
	}
	a.block, a.fullBytes = a.block[:0], 0
}

// newEntryItem returns the item of an entry, with a copy of key and value.
func (a *arena) newEntryItem(key, value []byte) item {
	data := append(append(a.allocate(len(key)+len(value)), key...), value...)
	return item{data: data, keyLength: uint16(len(key)), bit: noBit, changed: true}
}

const maxSummaryBytes = 24

// newChildItem returns the item of a child, with a copy of id, hash and packedEntries, and without a link.
func (a *arena) newChildItem(kind trie.Kind, id []byte, height uint16, hash *trie.Hash, total summary, packedEntries []byte) item {
	data := a.allocate(trie.HashBytes + len(id) + maxSummaryBytes + len(packedEntries))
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
