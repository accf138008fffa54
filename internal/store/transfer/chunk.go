package transfer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// An item of a chunk is one of these:
//
//	an entry  its key; its value without hashes
//	a run     an empty key; the ordinal of one of Request.KnownEntries, and the number of entries from there

// maxChunkBytes bounds the answer to an untrusted request. It exceeds the largest entry.
const maxChunkBytes = 48 << 20

// ChunkWriter encodes the chunk or the listing for one request.
type ChunkWriter struct {
	TreeName string
	// Range reaches from the first requested range to the last.
	Range trie.Range

	// ranges loses each range that the entries have passed.
	ranges   []trie.Range
	ordinals map[uint64]uint32
	// runStart and runLength are those of the run that is not in list yet.
	runStart, runLength uint32

	list    record.Writer
	start   int
	payload []byte
}

// AppendChunk appends the chunk or the listing that request names, which may be untrusted. addItems passes the items to the
// writer in order, and calls CheckSize after each leaf or partition. expectedBytes is the usual size of the result.
func AppendChunk(destination, request []byte, expectedBytes uint64, hasTree func(name string) bool, addItems func(*ChunkWriter) error) ([]byte, error) {
	name, ranges, ordinals, err := decodeRequest(request)
	if err != nil {
		return destination, err
	}
	if !hasTree(name) {
		return destination, fmt.Errorf("chunk request names tree %q, expected an existing tree", name)
	}
	writer := &ChunkWriter{TreeName: name, Range: trie.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}, ranges: ranges, ordinals: ordinals, start: len(destination)}
	writer.list.Reset(append(slices.Grow(destination, int(expectedBytes)), formatVersion))
	if err := addItems(writer); err != nil {
		return destination, fmt.Errorf("read chunk of tree %q: %w", name, err)
	}
	writer.finishRun()
	return writer.list.Bytes, nil
}

// Reserve makes room for a chunk of byteCount bytes, unless the receiver has most of its entries.
func (w *ChunkWriter) Reserve(byteCount uint64) {
	if len(w.ordinals) == 0 {
		w.list.Bytes = slices.Grow(w.list.Bytes, max(w.start+int(byteCount)-len(w.list.Bytes), 0))
	}
}

// Overlaps reports whether a requested range that the entries have not passed has a key with label.
func (w *ChunkWriter) Overlaps(label trie.Label) bool {
	index := sort.Search(len(w.ranges), func(index int) bool {
		return w.ranges[index].End == nil || label.Locate(w.ranges[index].End) != trie.Before
	})
	return index < len(w.ranges) && label.Overlaps(w.ranges[index])
}

// AddEntry appends an entry to a chunk, unless it lies outside the requested ranges.
func (w *ChunkWriter) AddEntry(key []byte, value trie.Value) {
	for len(w.ranges) > 0 && w.ranges[0].End != nil && bytes.Compare(key, w.ranges[0].End) >= 0 {
		w.ranges = w.ranges[1:]
	}
	if len(w.ranges) == 0 || bytes.Compare(key, w.ranges[0].Start) < 0 {
		return
	}
	if len(w.ordinals) > 0 {
		if ordinal, isKnown := w.ordinals[computeFingerprint(key, value)]; isKnown {
			if ordinal != w.runStart+w.runLength {
				w.finishRun()
				w.runStart = ordinal
			}
			w.runLength++
			return
		}
		w.finishRun()
	}
	w.payload = value.AppendStripped(w.payload[:0])
	w.list.Append(key, w.payload)
}

func (w *ChunkWriter) finishRun() {
	if w.runLength > 0 {
		w.payload = binary.AppendUvarint(binary.AppendUvarint(w.payload[:0], uint64(w.runStart)), uint64(w.runLength))
		w.list.Append(nil, w.payload)
		w.runLength = 0
	}
}

// CheckSize returns an error once the result is longer than any chunk that a manifest describes.
func (w *ChunkWriter) CheckSize() error {
	if len(w.list.Bytes)-w.start > maxChunkBytes {
		return fmt.Errorf("chunk exceeds the limit of %d bytes", maxChunkBytes)
	}
	return nil
}

// chunkReader yields the entries of an untrusted chunk. key and value are valid until the next one.
type chunkReader struct {
	list record.Reader
	// run is the rest of the current run of knownEntries.
	knownEntries, run []trie.Leaf
	key               []byte
	value, buffer     trie.Value
	// byteCount is the size of the keys and values so far. Shared prefixes and hashes make that far larger than a crafted chunk.
	byteCount int
}

// readEntry returns false at the end and after an error.
func (r *chunkReader) readEntry() bool {
	for len(r.run) == 0 {
		if !r.list.Next() {
			return false
		}
		if len(r.list.Key) > 0 {
			var err error
			r.buffer, err = trie.AppendUnhashed(r.buffer[:0], r.list.Payload)
			r.key, r.value = r.list.Key, r.buffer
			r.byteCount += len(r.key) + len(r.value)
			if err = cmp.Or(err, engine.CheckKey(r.key)); err != nil {
				r.list.Failf("%v", err)
			} else if r.byteCount > maxChunkBytes {
				r.list.Failf("the entries exceed the limit of %d bytes", maxChunkBytes)
			}
			return r.list.Err() == nil
		}
		payload := codec.NewReader(r.list.Payload)
		start := payload.ReadCount("ordinal", len(r.knownEntries))
		r.run = r.knownEntries[start:][:payload.ReadCount("entry count", len(r.knownEntries)-start)]
		if payload.Finish() != nil || len(r.run) == 0 {
			r.list.Failf("run is %.16x, expected some of the %d known entries", r.list.Payload, len(r.knownEntries))
			return false
		}
	}
	r.key, r.value, r.run = r.run[0].Key, r.run[0].Value, r.run[1:]
	return true
}

// ReadChunk decodes an untrusted chunk. For each of subtrees, it passes the entries to addEntry, which checks their order, copies
// them and hashes their parts, and then compares the result of finishSubtree with the subtree's hash. That is the hash of those entries
// with any that the receiver did not request, or the zero hash if there was none.
func ReadChunk(chunk []byte, subtrees []Subtree, knownEntries []trie.Leaf, addEntry func(key []byte, value trie.Value) error, finishSubtree func() (trie.Hash, error)) error {
	reader := chunkReader{knownEntries: knownEntries}
	reader.list.Reset(chunk)
	readVersion(&reader.list.Reader)
	hasEntry := reader.readEntry()
	for _, subtree := range subtrees {
		for r := record.GetIDRange(subtree.ID); hasEntry && r.Contains(reader.key); hasEntry = reader.readEntry() {
			if err := addEntry(reader.key, reader.value); err != nil {
				return err
			}
		}
		hash, err := finishSubtree()
		if err = cmp.Or(err, reader.list.Err()); err != nil {
			return err
		}
		if hash != subtree.Hash {
			return fmt.Errorf("entries of subtree %x do not have the expected hash %x", subtree.ID, subtree.Hash)
		}
	}
	if hasEntry {
		return fmt.Errorf("key %x lies outside the requested subtrees or is out of order", reader.key)
	}
	return nil
}

// GetEmptyChunk returns the chunk without entries.
func GetEmptyChunk() []byte { return []byte{formatVersion} }
