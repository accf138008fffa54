package pagestore

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A state is transferred as a manifest and chunks, each of which starts with transferVersion.
//
// The manifest cuts each tree into subtrees, and lists their ids, hashes and summaries, from which
// the receiver recomputes the root. A request names a tree and the first and last of some adjacent
// subtrees. Its chunk is the record of their entries, without hashes. So each chunk is verified by
// itself, and any store with the same root can serve it, however its own pages are cut.

const transferVersion = 1

// maxChunkBytes bounds the answer to an untrusted request. It exceeds the largest entry.
const maxChunkBytes = 48 << 20

// Manifest returns the description of the chunks, for NewImporter. It depends on this store's page
// layout, but AppendChunk of any store with the same root can serve its chunks.
func (v *View) Manifest() ([]byte, error) {
	chunkBytes := v.snapshot.store.options.ChunkBytes
	manifest := binary.AppendUvarint([]byte{transferVersion}, chunkBytes)
	var encoder pageEncoder
	for _, state := range sortTrees(v.snapshot.trees) {
		tree := v.Tree(state.name)
		subtrees, err := tree.listSubtrees(chunkBytes)
		if err != nil {
			return nil, err
		}
		encoder.Reset(encoder.Bytes[:0])
		for _, subtree := range subtrees {
			encoder.appendSubtree(subtree.getKey(), subtree.getValue(), subtree.childHeight, subtree.hash, 0)
		}
		manifest = treeRecord{tree.name, tree.kind, encoder.Bytes}.append(manifest)
	}
	return manifest, nil
}

// chunkPlan is adjacent subtrees of one tree.
type chunkPlan struct {
	tree     treeRecord
	subtrees []item
}

func (c chunkPlan) encodeRequest() []byte {
	request := codec.AppendPrefixed([]byte{transferVersion}, c.tree.name)
	return codec.AppendPrefixed(codec.AppendPrefixed(request, c.subtrees[0].getKey()), c.subtrees[len(c.subtrees)-1].getKey())
}

func readTransferVersion(reader *codec.Reader) {
	if version := reader.ReadUint8(); version != transferVersion {
		reader.Failf("format version is %d, expected %d", version, transferVersion)
	}
}

// planChunks verifies manifest against root and groups its subtrees into chunks.
func planChunks(root trie.Hash, manifest []byte) ([]chunkPlan, error) {
	reader := codec.NewReader(manifest)
	readTransferVersion(&reader)
	chunkBytes := reader.ReadUvarint()
	trees, err := readTreeRecords(&reader)
	if err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", ErrInvalidChunk, err)
	}
	var plans []chunkPlan
	var roots []trie.TreeRoot
	for _, tree := range trees {
		subtrees, err := new(itemDecoder).decodeItems(tree.kind, subtreeForm, tree.list, math.MaxInt)
		if err != nil {
			return nil, fmt.Errorf("%w: manifest of tree %q: %w", ErrInvalidChunk, tree.name, err)
		}
		roots = append(roots, trie.TreeRoot{Name: tree.name, Kind: tree.kind, Digest: hashItems(tree.kind, minInnerHeight, subtrees, nil)})
		for len(subtrees) > 0 {
			count, byteCount := 1, subtrees[0].getSummary().byteCount
			for ; count < len(subtrees); count++ {
				if byteCount += subtrees[count].getSummary().byteCount; byteCount > chunkBytes {
					break
				}
			}
			plans, subtrees = append(plans, chunkPlan{tree, subtrees[:count]}), subtrees[count:]
		}
	}
	if actual := trie.NewDirectory(roots).Root(); actual != root {
		return nil, fmt.Errorf("%w: manifest has root %x, expected %x", ErrInvalidChunk, actual, root)
	}
	return plans, nil
}

// ListChunkRequests verifies manifest against root and returns the request of each chunk.
func ListChunkRequests(root trie.Hash, manifest []byte) ([][]byte, error) {
	plans, err := planChunks(root, manifest)
	requests := make([][]byte, len(plans))
	for index, plan := range plans {
		requests[index] = plan.encodeRequest()
	}
	return requests, err
}

// AppendChunk appends the chunk, of at most about 8 MiB, that request names. request may be
// untrusted.
func (v *View) AppendChunk(destination, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	readTransferVersion(&reader)
	name := string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
	firstID, lastID := readID(&reader), readID(&reader)
	if err := reader.Finish(); err != nil {
		return destination, fmt.Errorf("chunk request: %w", err)
	}
	tree, r := v.Tree(name), trie.Range{Start: getIDRange(firstID).Start, End: getIDRange(lastID).End}
	if tree.top == nil || r.IsEmpty() {
		return destination, fmt.Errorf("chunk request names pages %x to %x of tree %q, expected a range of an existing tree", firstID, lastID, name)
	}
	var encoder pageEncoder
	encoder.Reset(append(slices.Grow(destination, int(v.snapshot.store.options.ChunkBytes)), transferVersion))
	w := walk{tree: tree, shouldLoad: isAnyChild, visit: func(_ *page, _ int, child *page) error {
		if encoder.appendEntries(child, r); len(encoder.Bytes)-len(destination) > maxChunkBytes {
			return fmt.Errorf("chunk exceeds the limit of %d bytes", maxChunkBytes)
		}
		return nil
	}}
	if err := w.visitAll(r); err != nil {
		return destination, fmt.Errorf("read chunk of tree %q: %w", name, err)
	}
	return encoder.Bytes, nil
}

// appendEntries appends the entries in r of p, unless that is an inner page. It expands no group,
// because the receiver hashes them.
func (e *pageEncoder) appendEntries(p *page, r trie.Range) {
	for index := 0; !p.isInner() && index < int(p.count); index++ {
		if p.height == leafHeight {
			if r.Contains(p.getKey(index)) {
				e.appendEntry(p.getKey(index), p.getValue(index))
			}
			continue
		}
		for e.reader.Reset(getPackedEntries(p.getValue(index))); e.reader.Next(); {
			if r.Contains(e.reader.Key) {
				e.appendEntry(e.reader.Key, e.reader.Payload)
			}
		}
	}
}

func readID(reader *codec.Reader) []byte {
	id := reader.ReadPrefixed("page id", record.MaxKeyBytes)
	if !isValidID(id) {
		reader.Failf("page id %x is invalid", id)
	}
	return id
}
