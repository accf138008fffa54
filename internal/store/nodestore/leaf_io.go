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
	records segment.Reader
	// decoder is held only from the end of a read, so each processor keeps using one whose buffers are in its cache.
	decoder   *leaf.Decoder
	builder   fragment.Builder
	allocator slab.ReservingCache
	locations []segment.Location
}

var (
	leafReaders  = sync.Pool{New: func() any { return new(leafReader) }}
	leafDecoders = sync.Pool{New: func() any { return new(leaf.Decoder) }}
)

func takeLeafReader() *leafReader { return leafReaders.Get().(*leafReader) }

func (r *leafReader) release() {
	r.records.Trim()
	r.releaseDecoder()
	r.builder.Allocator = nil
	r.allocator.Heap = nil
	leafReaders.Put(r)
}

func (r *leafReader) releaseDecoder() {
	if r.decoder != nil {
		leafDecoders.Put(r.decoder)
		r.decoder = nil
	}
}

// readRecords returns the records at up to segment.MaxBatchLength locations. They are valid until the next call.
func (r *leafReader) readRecords(s *Store, readers *engine.ReaderPool, locations []segment.Location) ([][]byte, error) {
	if len(locations) == 0 {
		return nil, nil
	}
	r.releaseDecoder()
	readers.Acquire(len(locations))
	defer readers.Release(len(locations))
	contents, err := r.records.ReadOnce(s.segments, locations)
	r.decoder = leafDecoders.Get().(*leaf.Decoder)
	return contents, err
}

// decodeOnHeap returns the leaf of stub for a caller that writes it again. It is valid until the next call or release.
func (r *leafReader) decodeOnHeap(s *Store, kind trie.Kind, stub *node.Stub, content []byte) (node.Reference, error) {
	r.builder.Allocator = new(node.HeapAllocator)
	r.builder.Kind = kind
	r.builder.Limit = s.limits.Fragment
	r.builder.AllowsSparse = true
	return r.decoder.DecodeLeaf(stub, content, &r.builder)
}

// leafWriter has the buffers with which one goroutine encodes leaves and partitions.
type leafWriter struct {
	encoder leaf.Encoder
	content []byte
	index   indexlog.Writer
	// getFingerprinter is nil if the records get wildcards.
	getFingerprinter func() engine.Fingerprinter
	fingerprints     []segment.Fingerprint
	entries          []trie.Leaf
}

var leafWriters = sync.Pool{New: func() any { return new(leafWriter) }}

func (s *Store) takeLeafWriter() *leafWriter {
	writer := leafWriters.Get().(*leafWriter)
	writer.getFingerprinter = s.getFingerprinter
	return writer
}

func (w *leafWriter) release() {
	w.index.Streams = indexlog.Streams{}
	w.getFingerprinter = nil
	leafWriters.Put(w)
}

// writeSubtree appends the record of a cached leaf.
func (w *leafWriter) writeSubtree(stream *segment.Stream, treeName string, subtree node.Reference) (segment.Location, error) {
	w.content = w.encoder.EncodeRecord(w.content[:0], treeName, subtree)
	defer func() { clear(w.entries) }()
	return w.appendRecord(stream, treeName, w.content, func() []trie.Leaf {
		w.entries = fragment.AppendEntries(w.entries[:0], subtree)
		return w.entries
	})
}

// appendRecord appends content, which is the record of the result of listEntries, with its fingerprints. No record of a leaf may lack those.
func (w *leafWriter) appendRecord(stream *segment.Stream, treeName string, content []byte, listEntries func() []trie.Leaf) (segment.Location, error) {
	var fingerprinter engine.Fingerprinter
	if w.getFingerprinter != nil {
		fingerprinter = w.getFingerprinter()
	}
	w.fingerprints = appendFingerprints(w.fingerprints[:0], fingerprinter, treeName, listEntries)
	return stream.AppendRecord(content, engine.GetTreeTag(treeName), w.fingerprints)
}
