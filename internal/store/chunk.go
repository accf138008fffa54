package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A state is transferred as a manifest and chunks, each of which starts with formatVersion.
//
// The manifest cuts each tree into subtrees, and lists their ids, hashes and summaries, from which
// the receiver recomputes the root. A request names a tree and the first and last of some adjacent
// subtrees. Its chunk is the record of their entries, without hashes. So each chunk is verified by
// itself, and any store with the same root can serve it, however its own pages are cut.

// maxChunkBytes bounds the answer to an untrusted request. It exceeds the largest entry.
const maxChunkBytes = 48 << 20

// Manifest returns the description of the chunks, for NewImporter. It depends on this store's page
// layout, but AppendChunk of any store with the same root can serve its chunks.
func (v *View) Manifest() ([]byte, error) {
	chunkBytes := v.snapshot.store.chunkBytes
	manifest := binary.AppendUvarint([]byte{formatVersion}, chunkBytes)
	var writer recordWriter
	for _, state := range sortTrees(v.snapshot.trees) {
		tree := v.Tree(state.name)
		subtrees, err := tree.listSubtrees(chunkBytes)
		if err != nil {
			return nil, err
		}
		writer.reset()
		for _, subtree := range subtrees {
			writer.appendChild(subtree.getKey(), subtree.childHeight, subtree.hash, subtree.getSummary())
		}
		manifest = treeRecord{tree.name, tree.kind, writer.record}.append(manifest)
	}
	return manifest, nil
}

// chunkPlan is adjacent subtrees of one tree.
type chunkPlan struct {
	tree     treeRecord
	subtrees []item
}

func (c chunkPlan) encodeRequest() []byte {
	request := codec.AppendPrefixed([]byte{formatVersion}, c.tree.name)
	return codec.AppendPrefixed(codec.AppendPrefixed(request, c.subtrees[0].getKey()), c.subtrees[len(c.subtrees)-1].getKey())
}

func readFormatVersion(reader *codec.Reader) {
	if version := reader.ReadUint8(); version != formatVersion {
		reader.Failf("format version is %d, expected %d", version, formatVersion)
	}
}

// planChunks verifies manifest against root and groups its subtrees into chunks.
func planChunks(root trie.Hash, manifest []byte) ([]chunkPlan, error) {
	reader := codec.NewReader(manifest)
	readFormatVersion(&reader)
	chunkBytes := reader.ReadUvarint()
	trees, err := readTreeRecords(&reader)
	if err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", ErrInvalidChunk, err)
	}
	var plans []chunkPlan
	var roots []trie.TreeRoot
	for _, tree := range trees {
		subtrees, err := new(itemDecoder).decodeItems(tree.kind, 1, tree.record, math.MaxInt)
		if err != nil {
			return nil, fmt.Errorf("%w: manifest of tree %q: %w", ErrInvalidChunk, tree.name, err)
		}
		roots = append(roots, trie.TreeRoot{Name: tree.name, Kind: tree.kind, Digest: hashSubtrees(tree.kind, subtrees)})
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

// hashSubtrees returns the digest of the tree that sorted, disjoint subtrees form.
func hashSubtrees(kind trie.Kind, subtrees []item) trie.Digest {
	first := &subtrees[0]
	if len(subtrees) == 1 {
		return trie.Digest{Hash: *first.hash, Aggregate: first.getSummary().Aggregate}
	}
	bit := trie.FindCritBit(first.getKey(), subtrees[len(subtrees)-1].getKey())
	split := sort.Search(len(subtrees), func(index int) bool { return trie.GetBit(subtrees[index].getKey(), bit) == 1 })
	left, right := hashSubtrees(kind, subtrees[:split]), hashSubtrees(kind, subtrees[split:])
	return trie.HashInner(kind, first.getKey(), bit, &left, &right)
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
// untrusted. It copies the stored entries and hashes nothing, because the receiver does.
func (v *View) AppendChunk(destination, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	readFormatVersion(&reader)
	name := string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
	firstID, lastID := readID(&reader), readID(&reader)
	if err := reader.Finish(); err != nil {
		return destination, fmt.Errorf("chunk request: %w", err)
	}
	tree, r := v.Tree(name), trie.Range{Start: getIDRange(firstID).Start, End: getIDRange(lastID).End}
	if tree.top == nil || r.IsEmpty() {
		return destination, fmt.Errorf("chunk request names pages %x to %x of tree %q, expected a range of an existing tree", firstID, lastID, name)
	}
	firstKey, err := tree.findLeafKey(r, false)
	if err != nil {
		return destination, err
	}
	lastKey, err := tree.findLeafKey(r, true)
	if err != nil {
		return destination, err
	}
	writer := recordWriter{record: append(slices.Grow(destination, int(v.snapshot.store.chunkBytes)), formatVersion)}
	var items recordReader
	err = tree.snapshot.store.disk.scanRecords(v.snapshot.view, firstKey, trie.AppendSuccessor(nil, lastKey), func(key, record []byte) error {
		if bytes.Equal(key, firstKey) || bytes.Equal(key, lastKey) {
			for items.reset(record); items.readItem(); {
				if r.Contains(items.key) {
					writer.appendItem(items.key, items.payload)
				}
			}
			if items.Err() != nil {
				return fmt.Errorf("%w: page record: %w", ErrCorrupt, items.Err())
			}
		} else if isLeafPageKey(key) {
			// The first key of a record shares no prefix, so records can be concatenated.
			writer.record, writer.previousKey = append(writer.record, record...), writer.previousKey[:0]
		}
		if len(writer.record)-len(destination) > maxChunkBytes {
			return fmt.Errorf("chunk exceeds the limit of %d bytes", maxChunkBytes)
		}
		return nil
	})
	if err != nil {
		return destination, fmt.Errorf("read chunk of tree %q: %w", name, err)
	}
	return writer.record, nil
}

func readID(reader *codec.Reader) []byte {
	id := reader.ReadPrefixed("page id", maxIDBytes)
	if !isValidID(id) {
		reader.Failf("page id %x is invalid", id)
	}
	return id
}

// findLeafKey returns the disk key of the first or last leaf page that overlaps r.
func (t *Tree) findLeafKey(r trie.Range, last bool) (_ []byte, err error) {
	for p := t.top; ; {
		items := p.findSpan(r)
		index := min(items.start, int(p.count)-1)
		if last {
			index = max(items.end-1, 0)
		}
		if p.getSlot(index).childHeight == 0 {
			return appendPageKey(nil, t.name, 0, p.getKey(index)), nil
		}
		if p, err = t.getChild(p, index); err != nil {
			return nil, err
		}
	}
}

// scanRecords calls visit for the records from start to end, exclusive.
func (d *disk) scanRecords(view *diskView, start, end []byte, visit func(key, record []byte) error) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	return d.useVersion(view, func(reader pebble.Reader) error {
		iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			var record []byte
			if record, err = iterator.ValueAndErr(); err == nil {
				err = visit(iterator.Key(), record)
			}
		}
		if closeError := iterator.Close(); closeError != nil {
			return closeError
		}
		return err
	})
}
