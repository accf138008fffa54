package transfer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxChunkBytes bounds the answer to an untrusted request. It exceeds the largest entry.
const maxChunkBytes = 48 << 20

// ChunkWriter encodes the chunk of the entries in Range of one tree.
type ChunkWriter struct {
	TreeName string
	Range    trie.Range

	list    record.Writer
	start   int
	payload []byte
}

// AppendChunk appends the chunk that request names, which may be untrusted. addEntries passes the entries to the writer in
// order, and calls CheckSize after each leaf. expectedBytes is the usual size of a chunk.
func AppendChunk(destination, request []byte, expectedBytes uint64, hasTree func(name string) bool, addEntries func(*ChunkWriter) error) ([]byte, error) {
	reader := codec.NewReader(request)
	readVersion(&reader)
	name := string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
	firstID := readID(&reader)
	lastID := readID(&reader)
	if err := reader.Finish(); err != nil {
		return destination, fmt.Errorf("chunk request: %w", err)
	}
	r := trie.Range{Start: record.GetIDRange(firstID).Start, End: record.GetIDRange(lastID).End}
	if !hasTree(name) || r.IsEmpty() {
		return destination, fmt.Errorf("chunk request names subtrees %x to %x of tree %q, expected a range of an existing tree", firstID, lastID, name)
	}
	writer := &ChunkWriter{TreeName: name, Range: r, start: len(destination)}
	writer.list.Reset(append(slices.Grow(destination, int(expectedBytes)), formatVersion))
	if err := addEntries(writer); err != nil {
		return destination, fmt.Errorf("read chunk of tree %q: %w", name, err)
	}
	return writer.list.Bytes, nil
}

func readID(reader *codec.Reader) []byte {
	id := reader.ReadPrefixed("subtree id", record.MaxKeyBytes)
	if !record.IsValidID(id) {
		reader.Failf("subtree id %x is invalid", id)
	}
	return id
}

// AddEntry appends an entry, unless it lies outside Range.
func (w *ChunkWriter) AddEntry(key []byte, value trie.Value) {
	if w.Range.Contains(key) {
		w.payload = value.AppendStripped(w.payload[:0])
		w.list.Append(key, w.payload)
	}
}

// CheckSize returns an error once the chunk is longer than any that a manifest describes.
func (w *ChunkWriter) CheckSize() error {
	if len(w.list.Bytes)-w.start > maxChunkBytes {
		return fmt.Errorf("chunk exceeds the limit of %d bytes", maxChunkBytes)
	}
	return nil
}

// ReadChunk decodes the untrusted chunk of p. For each subtree, it passes the entries to addEntry, which checks their order and
// must copy them, and then compares the result of finishSubtree with the manifest. That is the hash of those entries, or
// the zero hash if there was none.
func (p *Plan) ReadChunk(chunk []byte, addEntry func(key []byte, value trie.Value) error, finishSubtree func() (trie.Hash, error)) error {
	var list record.Reader
	list.Reset(chunk)
	readVersion(&list.Reader)
	var value trie.Value
	hasEntry := list.Next()
	for _, subtree := range p.subtrees {
		for r := record.GetIDRange(subtree.ID); hasEntry && r.Contains(list.Key); hasEntry = list.Next() {
			err := engine.CheckKey(list.Key)
			if err == nil {
				value, err = trie.AppendRehashed(value[:0], list.Payload)
			}
			if err == nil {
				err = addEntry(list.Key, value)
			}
			if err != nil {
				return err
			}
		}
		hash, err := finishSubtree()
		if err = cmp.Or(err, list.Err()); err != nil {
			return err
		}
		if hash != subtree.Hash {
			return fmt.Errorf("entries of subtree %x do not have the expected hash %x", subtree.ID, subtree.Hash)
		}
	}
	if hasEntry {
		return fmt.Errorf("key %x lies outside the requested subtrees or is out of order", list.Key)
	}
	return nil
}
