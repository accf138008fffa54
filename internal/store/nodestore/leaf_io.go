package nodestore

import (
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// leafReader has the buffers with which one goroutine reads and decodes a batch of records.
type leafReader struct {
	records   segment.Reader
	decoder   leaf.Decoder
	builder   fragment.Builder
	allocator slab.HeapCache
	locations []segment.Location
}

var leafReaders = sync.Pool{New: func() any { return new(leafReader) }}

func takeLeafReader() *leafReader { return leafReaders.Get().(*leafReader) }

func (r *leafReader) release() {
	r.records.Trim()
	r.builder.Allocator = nil
	r.allocator.Heap = nil
	leafReaders.Put(r)
}

// readRecords returns the records at up to segment.MaxBatchLength locations. They are valid until the next call.
func (r *leafReader) readRecords(s *Store, readers *engine.ReaderPool, locations []segment.Location) ([][]byte, error) {
	if len(locations) == 0 {
		return nil, nil
	}
	readers.Acquire(len(locations))
	defer readers.Release(len(locations))
	return r.records.Read(s.segments, locations)
}

// leafWriter has the buffers with which one goroutine encodes leaves and partitions.
type leafWriter struct {
	encoder leaf.Encoder
	entries []trie.Leaf
	content []byte
	index   indexlog.Writer
	leaves  []indexlog.Leaf
	arena   engine.Arena
}

var leafWriters = sync.Pool{New: func() any { return new(leafWriter) }}

func takeLeafWriter() *leafWriter { return leafWriters.Get().(*leafWriter) }

func (w *leafWriter) release() {
	clear(w.entries[:cap(w.entries)])
	clear(w.leaves)
	w.index.Stream = nil
	w.arena.Reset()
	leafWriters.Put(w)
}

// writeSubtree appends the record of a cached leaf.
func (w *leafWriter) writeSubtree(stream *segment.Stream, treeName string, subtree node.Reference) (segment.Location, error) {
	w.entries = fragment.AppendEntries(w.entries[:0], subtree)
	return w.writeEntries(stream, treeName, w.entries)
}

func (w *leafWriter) writeEntries(stream *segment.Stream, treeName string, entries []trie.Leaf) (segment.Location, error) {
	w.content = w.encoder.EncodeRecord(w.content[:0], treeName, entries)
	return stream.Append(w.content, engine.GetTreeTag(treeName))
}
