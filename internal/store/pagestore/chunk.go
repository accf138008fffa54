package pagestore

import (
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Manifest returns the description of the chunks, for NewImporter. It depends on this store's page
// layout, but AppendChunk of any store with the same root can serve its chunks.
func (v *View) Manifest() ([]byte, error) {
	chunkBytes := v.snapshot.store.options.ChunkBytes
	manifest := transfer.StartManifest(chunkBytes)
	for _, state := range sortTrees(v.snapshot.trees) {
		tree := v.Tree(state.name)
		items, err := tree.listSubtrees(chunkBytes)
		if err != nil {
			return nil, err
		}
		subtrees := make([]transfer.Subtree, len(items))
		for index, next := range items {
			total := next.getSummary()
			subtrees[index] = transfer.Subtree{ID: next.getKey(), Digest: trie.Digest{Hash: *next.hash, Aggregate: total.Aggregate}, ByteCount: total.byteCount, Height: next.childHeight}
		}
		manifest = transfer.AppendTree(manifest, tree.name, tree.kind, subtrees)
	}
	return manifest, nil
}

// AppendChunk appends the chunk, of at most about 8 MiB, that request names. request may be
// untrusted.
func (v *View) AppendChunk(destination, request []byte) ([]byte, error) {
	hasTree := func(name string) bool { return v.Tree(name).top != nil }
	return transfer.AppendChunk(destination, request, v.snapshot.store.options.ChunkBytes, hasTree, func(chunk *transfer.ChunkWriter) error {
		var reader record.Reader
		w := walk{tree: v.Tree(chunk.TreeName), shouldLoad: isAnyChild, visit: func(_ *page, _ int, child *page) error {
			appendEntries(chunk, &reader, child)
			return chunk.CheckSize()
		}}
		return w.visitAll(chunk.Range)
	})
}

// appendEntries appends the entries of p, unless that is an inner page. It expands no group,
// because the receiver hashes them.
func appendEntries(chunk *transfer.ChunkWriter, reader *record.Reader, p *page) {
	for index := 0; !p.isInner() && index < int(p.count); index++ {
		if p.height == leafHeight {
			chunk.AddEntry(p.getKey(index), p.getValue(index))
			continue
		}
		for reader.Reset(getPackedEntries(p.getValue(index))); reader.Next(); {
			chunk.AddEntry(reader.Key, reader.Payload)
		}
	}
}
