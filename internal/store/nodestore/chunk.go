package nodestore

import (
	"errors"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Manifest returns the description of the chunks, for NewImporter. It depends on this store's
// layout, but AppendChunk of any store with the same root can serve its chunks.
func (v *View) Manifest() ([]byte, error) {
	chunkBytes := v.snapshot.store.options.ChunkBytes
	manifest := transfer.StartManifest(chunkBytes)
	for _, tree := range v.state.Trees {
		// A partition that exceeds a chunk has to be read.
		pieces := make([][]transfer.Subtree, len(tree.Partitions))
		var group errgroup.Group
		group.SetLimit(getBackgroundWorkerCount() + 1)
		for index, partition := range tree.Partitions {
			if partition.ByteCount <= chunkBytes {
				pieces[index] = []transfer.Subtree{partition.Subtree}
				continue
			}
			group.Go(func() error {
				return v.visitPartition(tree.Kind, partition, func(subtree node.Reference) error {
					pieces[index], _ = appendChunkSubtrees(nil, subtree, chunkBytes)
					return nil
				})
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		manifest = transfer.AppendTree(manifest, tree.Name, tree.Kind, slices.Concat(pieces...))
	}
	return manifest, nil
}

// appendChunkSubtrees appends the largest subtrees of the index root that have at most maxBytes or are a leaf. It also returns
// the size of root.
func appendChunkSubtrees(destination []transfer.Subtree, root node.Reference, maxBytes uint64) (_ []transfer.Subtree, byteCount uint64) {
	start, header := len(destination), root.GetHeader()
	var key []byte
	if root.GetType() == node.StubType {
		key = root.GetStub().GetLabel().Key
		byteCount = uint64(root.GetStub().ByteCount)
	} else {
		for side := range root.GetInner().Children {
			var childBytes uint64
			destination, childBytes = appendChunkSubtrees(destination, root.GetInner().Children[side].Load(), maxBytes)
			byteCount += childBytes
		}
		if byteCount > maxBytes {
			return destination, byteCount
		}
		key = destination[start].ID
	}
	subtree := transfer.Subtree{ID: record.AppendID(nil, key, int(header.Bit)), Digest: header.GetDigest(), ByteCount: byteCount}
	return append(destination[:start], subtree), byteCount
}

// AppendChunk appends the chunk, of at most about 8 MiB, that request names. request may be untrusted.
func (v *View) AppendChunk(destination, request []byte) ([]byte, error) {
	return v.appendResponse(destination, request, func(chunk *transfer.ChunkWriter, kind trie.Kind, partition *indexlog.Partition) error {
		chunk.Reserve(min(v.snapshot.trees[chunk.TreeName].byteCount, v.snapshot.store.options.ChunkBytes))
		return v.visitLeaves(treeKey{chunk.TreeName, kind}, partition, chunk.Overlaps, (*leaf.Decoder).ReadEntries, func(entries []trie.Leaf) error {
			for _, entry := range entries {
				chunk.AddEntry(entry.Key, entry.Value)
			}
			return chunk.CheckSize()
		})
	})
}

// AppendListing appends the listing that request, which may be untrusted, names. It reads only the index.
func (v *View) AppendListing(destination, request []byte) ([]byte, error) {
	if len(request) == 0 || request[0] == 0 {
		return destination, errors.New("listing request has no leaf count, expected at least 1")
	}
	return v.appendResponse(destination, request[1:], func(listing *transfer.ChunkWriter, kind trie.Kind, partition *indexlog.Partition) error {
		store := v.snapshot.store
		groups := indexBuilder{cutter: cutter[indexlog.Leaf]{limit: node.SizeLimit{EntryCount: int(request[0])}, emit: func(leaves []indexlog.Leaf) error {
			listing.AddSubtree(&transfer.Subtree{ID: indexlog.CombineIDs(leaves), Digest: combineLeaves(kind, leaves)})
			return listing.CheckSize()
		}}}
		return store.readPartition(store.viewReaders, partition, func(leaves []indexlog.Leaf) error {
			for _, next := range leaves {
				if err := groups.addLeaf(next); err != nil {
					return err
				}
			}
			return groups.cutter.finish()
		})
	})
}

func (v *View) appendResponse(destination, request []byte, addPartition func(*transfer.ChunkWriter, trie.Kind, *indexlog.Partition) error) ([]byte, error) {
	if v.isClosed() {
		return destination, engine.ErrClosed
	}
	hasTree := func(name string) bool { return v.snapshot.trees[name] != nil }
	return transfer.AppendChunk(destination, request, 0, hasTree, func(writer *transfer.ChunkWriter) error {
		tree := v.state.FindTree(writer.TreeName)
		start := sort.Search(len(tree.Partitions), func(index int) bool {
			return record.GetIDLabel(tree.Partitions[index].ID).Locate(writer.Range.Start) != trie.After
		})
		for _, partition := range tree.Partitions[start:] {
			label := record.GetIDLabel(partition.ID)
			if !label.Overlaps(writer.Range) {
				break
			}
			if !writer.Overlaps(label) {
				continue
			}
			if err := addPartition(writer, tree.Kind, partition); err != nil {
				return err
			}
		}
		return nil
	})
}
