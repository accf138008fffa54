package pagestore

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Prover is a trie.Reader over a snapshot that proves what was read. The zero value is ready for
// Reset, and must not be copied afterwards. Once its buffers have grown, it allocates only to read from disk.
//
// Each read marks the nodes that its trie.Selection opens while it passes them, so the proof is
// encoded without a second search.
type Prover struct {
	// MaxProofBytes, unless 0, makes AppendProof fail with ErrProofTooLarge once its output is longer.
	MaxProofBytes int
	// MaxLoadBytes, unless 0, makes a call fail with ErrProofTooLarge before the entries that the proof has read from
	// disk exceed it. They stay in memory until Reset, whether or not the cache has room.
	MaxLoadBytes int
	// BeforeWait, unless nil, is called on the calling goroutine before each wait for the disk.
	BeforeWait func()
	// HeldParts and PacksBodies are as in trie.Writer.
	HeldParts   trie.HeldParts
	PacksBodies bool
	// OmitsLookups allows Lookup to select nothing, for a reader whose proof is never requested. This engine ignores it.
	OmitsLookups bool

	loadedBytes uint64

	snapshot *Snapshot
	opened   openedSet
	searches searchBatch
	parts    [][]byte
	encoder  proofEncoder
	// collector is set during Scan.
	collector entryCollector
}

var (
	_ trie.Reader          = (*Prover)(nil)
	_ trie.Prefetcher      = (*Prover)(nil)
	_ trie.StreamingReader = (*Prover)(nil)
)

// Reset starts a new proof. Call Reset(nil) before a prover is pooled, so that it retains no pages.
func (p *Prover) Reset(snapshot *Snapshot) {
	clear(p.parts)
	p.snapshot, p.parts, p.loadedBytes = snapshot, p.parts[:0], 0
	if p.opened.reset(); p.opened.beforeRead == nil {
		p.opened.beforeRead = p.recordReads
	}
	p.searches.reset()
}

func (p *Prover) recordReads(reads []*childLoad) error {
	for _, read := range reads {
		if read.parent.getSlot(read.index).childHeight < minInnerHeight {
			p.loadedBytes += decodeSummary(read.parent.getValue(read.index)).byteCount
		}
	}
	if p.MaxLoadBytes != 0 && p.loadedBytes > uint64(p.MaxLoadBytes) {
		return fmt.Errorf("%w: it needs %d bytes from disk, expected at most %d", ErrProofTooLarge, p.loadedBytes, p.MaxLoadBytes)
	}
	if p.opened.hasReadDisk = true; p.BeforeWait != nil {
		p.BeforeWait()
	}
	return nil
}

func (p *Prover) newEntry(key []byte, value trie.Value) trie.Entry {
	start := len(p.parts)
	p.parts = value.AppendData(p.parts)
	return trie.Entry{Key: key, Parts: p.parts[start:len(p.parts):len(p.parts)]}
}

// PrefersPrefetch implements trie.Prefetcher. Until a scan has waited for the disk, prefetching is a loss.
func (p *Prover) PrefersPrefetch() bool { return p.HasReadDisk() }

// HasReadDisk reports whether a read since Reset has waited for the disk.
func (p *Prover) HasReadDisk() bool { return p.opened.hasReadDisk }

// PrefetchScans implements trie.Prefetcher.
func (p *Prover) PrefetchScans(tree string, ranges []trie.Range, descending bool, limit int) error {
	return p.opened.newTree(p.snapshot, tree).PrefetchScans(ranges, descending, limit)
}

// Lookup implements trie.Reader.
func (p *Prover) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	start := len(destination)
	destination = append(destination, make([]trie.Entry, len(keys))...)
	return destination, p.addKeys(tree, keys, parts, destination[start:])
}

// Include implements trie.Reader. Its searches wait for others with which their cache misses and
// disk reads can overlap, so a later call may return their error.
func (p *Prover) Include(tree string, keys [][]byte, parts trie.PartMask) error {
	return p.addKeys(tree, keys, parts, nil)
}

// getCountedTree returns a tree without selecting it.
func (p *Prover) getCountedTree(name string) (Tree, error) {
	tree := p.opened.newTree(p.snapshot, name)
	if tree.top != nil && tree.kind == trie.Plain {
		return tree, fmt.Errorf("tree %q is %v, expected it to have counts", name, tree.kind)
	}
	return tree, nil
}

// Aggregate implements trie.Reader.
func (p *Prover) Aggregate(destination []trie.Aggregate, name string, ranges []trie.Range) ([]trie.Aggregate, error) {
	tree, err := p.getCountedTree(name)
	if err != nil {
		return destination, err
	}
	// The searches bring the pages into the CPU cache.
	for group := range slices.Chunk(ranges, lookupGroupSize/2) {
		if err := p.searchBounds(name, group...); err != nil {
			return destination, err
		}
		for _, r := range group {
			total, err := tree.Aggregate(r)
			if err != nil {
				return destination, err
			}
			destination = append(destination, total)
		}
	}
	return destination, nil
}

// Select implements trie.Reader.
func (p *Prover) Select(name string, r trie.Range, descending bool, offset uint64) ([]byte, error) {
	tree, err := p.getCountedTree(name)
	if err != nil {
		return nil, err
	}
	key, err := tree.selectKey(r, descending, offset)
	if key != nil {
		if err = p.Include(name, [][]byte{key}, 0); descending {
			r.Start = key
		} else {
			r.End = key
		}
	}
	return key, cmp.Or(err, p.searchBounds(name, r))
}

// AppendProof appends the proof of the reads since Reset.
func (p *Prover) AppendProof(destination []byte) ([]byte, error) {
	if err := p.runSearches(nil); err != nil {
		return destination, err
	}
	e := &p.encoder
	e.opened, e.maxBytes = &p.opened, cmp.Or(p.MaxProofBytes, math.MaxInt)
	e.writer.HeldParts, e.spans = p.HeldParts, append(e.spans[:0], make([]TreeSpan, len(p.opened.names))...)
	e.writer.PacksBodies = p.PacksBodies
	return p.snapshot.directory.AppendProof(destination, &e.writer, p.opened.names, e.appendTree)
}

// GetTreeSpan describes the last call of AppendProof. It returns the zero value unless the tree exists and was read.
func (p *Prover) GetTreeSpan(name string) TreeSpan {
	if index := slices.Index(p.opened.names, name); index >= 0 {
		return p.encoder.spans[index]
	}
	return TreeSpan{}
}
