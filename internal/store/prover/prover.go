package prover

import (
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Snapshot is the state that a Prover reads.
type Snapshot interface {
	// GetQueryTree returns the tree with this name, which is empty if it does not exist. A Prover calls it once for each
	// tree and proof, and may call the sources of different trees concurrently.
	GetQueryTree(name string) Tree
	GetDirectory() *trie.Directory
}

// Prover is a trie.Reader over a snapshot that proves what was read. The zero value is ready for Reset, and must not be
// copied afterwards. Once its buffers have grown, it allocates only to read from disk.
//
// Each read leaves an opening at the node where it ends, so the proof is encoded without a second search.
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
	// OmitsLookups makes Lookup select nothing, which is faster, for a reader whose proof is never requested.
	OmitsLookups bool

	snapshot Snapshot
	// treeNames is parallel to traversal.trees. selectedNames holds those that the proof covers.
	treeNames, selectedNames []string
	loadedBytes              int
	hasReadDisk              bool

	openedSet
	encoder        proofEncoder
	prefixPrefetch prefixPrefetch
	parts          [][]byte
	windows        []engine.ScanWindow
	// collector is set during Scan.
	collector entryCollector
}

var (
	_ trie.Reader           = (*Prover)(nil)
	_ trie.Prefetcher       = (*Prover)(nil)
	_ trie.StreamingReader  = (*Prover)(nil)
	_ trie.PrefixPrefetcher = (*Prover)(nil)
)

// Reset starts a new proof. Call Reset(nil) before a prover is pooled, so that it retains no leaves.
func (p *Prover) Reset(snapshot Snapshot) {
	p.snapshot = snapshot
	p.treeNames, p.selectedNames = p.treeNames[:0], p.selectedNames[:0]
	p.loadedBytes = 0
	p.hasReadDisk = false
	p.prefixPrefetch.reference = 0
	clear(p.parts)
	p.parts = p.parts[:0]
	if p.reset(); p.beforeLoad == nil {
		p.beforeLoad = p.recordLoad
	}
}

func (p *Prover) recordLoad(byteCount int) error {
	if p.loadedBytes += byteCount; p.MaxLoadBytes != 0 && p.loadedBytes > p.MaxLoadBytes {
		return fmt.Errorf("%w: it needs %d bytes from disk, expected at most %d", engine.ErrProofTooLarge, p.loadedBytes, p.MaxLoadBytes)
	}
	if p.hasReadDisk = true; p.BeforeWait != nil {
		p.BeforeWait()
	}
	return nil
}

// getTree returns a tree without selecting it. The result is valid until the next call.
func (p *Prover) getTree(name string) *visitedTree {
	index := slices.Index(p.treeNames, name)
	if index < 0 {
		tree := p.snapshot.GetQueryTree(name)
		index = len(p.treeNames)
		p.treeNames = append(p.treeNames, name)
		p.addTree(&tree)
	}
	return &p.trees[index]
}

// selectTree adds a tree to the proof, and returns its root, or noNode if it is empty.
func (p *Prover) selectTree(name string) nodeIndex {
	if !slices.Contains(p.selectedNames, name) {
		p.selectedNames = append(p.selectedNames, name)
	}
	return p.getTree(name).root
}

func (p *Prover) checkCounted(name string) error {
	if tree := p.getTree(name); tree.root != noNode && tree.Root.Kind == trie.Plain {
		return fmt.Errorf("tree %q is %v, expected it to have counts", name, tree.Root.Kind)
	}
	return nil
}

func (p *Prover) newEntry(key []byte, value trie.Value) trie.Entry {
	start := len(p.parts)
	p.parts = value.AppendData(p.parts)
	return trie.Entry{Key: key, Parts: p.parts[start:len(p.parts):len(p.parts)]}
}

// PrefersPrefetch implements trie.Prefetcher. Even in memory, a descent has many cache misses that only others can overlap.
func (p *Prover) PrefersPrefetch() bool { return true }

// HasReadDisk reports whether a read since Reset has waited for the disk.
func (p *Prover) HasReadDisk() bool { return p.hasReadDisk }

// PrefetchScans implements trie.Prefetcher.
func (p *Prover) PrefetchScans(name string, ranges []trie.Range, descending bool, limit int) error {
	tree := p.getTree(name)
	if tree.root == noNode {
		return nil
	}
	p.windows = appendWindows(p.windows[:0], ranges, limit)
	defer clear(p.windows)
	return p.locateWindows(tree.root, p.windows, descending, noByteLimit)
}

// Include implements trie.Reader. Its searches wait for others with which their cache misses and disk reads can overlap,
// so a later call returns their error.
func (p *Prover) Include(name string, keys [][]byte, parts trie.PartMask) error {
	if len(keys) == 0 {
		return nil
	}
	if root := p.selectTree(name); root != noNode {
		p.searches.addKeys(root, keys, parts)
	}
	return nil
}

// runSearches ends the waiting searches and opens their paths. The caller resets them.
func (p *Prover) runSearches() error {
	if err := p.completeSearches(&p.searches); err != nil {
		return err
	}
	for index := range p.searches.list {
		if s := &p.searches.list[index]; !s.isRedundant {
			p.openSearch(&p.searches, s)
		}
	}
	return nil
}

// Lookup implements trie.Reader.
func (p *Prover) Lookup(destination []trie.Entry, name string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	start, firstSearch := len(destination), len(p.searches.list)
	destination = appendZeros(destination, len(keys))
	if p.OmitsLookups {
		return destination, p.lookUpUnselected(destination[start:], name, keys)
	}
	if err := p.Include(name, keys, parts); err != nil || len(p.searches.list) == firstSearch {
		return destination, err
	}
	defer p.searches.reset()
	if err := p.runSearches(); err != nil {
		return destination, err
	}
	for index := range keys {
		if key, value := p.getFoundEntry(&p.searches.list[firstSearch+index]); key != nil {
			destination[start+index] = p.newEntry(key, value)
		}
	}
	return destination, nil
}

func (p *Prover) lookUpUnselected(results []trie.Entry, name string, keys [][]byte) error {
	if len(keys) == 0 || p.getTree(name).root == noNode {
		return nil
	}
	if err := p.findEntries(p.getTree(name).root, keys); err != nil {
		return err
	}
	for index, entry := range p.entries {
		if entry.Key != nil {
			results[index] = p.newEntry(entry.Key, entry.Value)
		}
	}
	return nil
}

// Aggregate implements trie.Reader.
func (p *Prover) Aggregate(destination []trie.Aggregate, name string, ranges []trie.Range) ([]trie.Aggregate, error) {
	if err := p.checkCounted(name); err != nil {
		return destination, err
	}
	tree, firstSearch := p.getTree(name), len(p.searches.list)
	for _, r := range ranges {
		if !r.IsEmpty() && p.selectTree(name) != noNode {
			p.searches.addBounds(tree.root, r, false)
		}
	}
	defer p.searches.reset()
	if err := p.runSearches(); err != nil {
		return destination, err
	}
	bounds := p.searches.list[firstSearch:]
	for _, r := range ranges {
		var total trie.Aggregate
		if !r.IsEmpty() && tree.root != noNode {
			total = p.computeAggregate(tree.Root.Kind, &bounds[0], &bounds[1])
			bounds = bounds[2:]
		}
		destination = append(destination, total)
	}
	return destination, nil
}

// Select implements trie.Reader. It opens what a scan of one entry would open if it skipped offset entries unseen.
func (p *Prover) Select(name string, r trie.Range, descending bool, offset uint64) ([]byte, error) {
	if err := p.checkCounted(name); err != nil {
		return nil, err
	}
	runs, err := p.openWindow(name, engine.ScanWindow{Range: r, SkipCount: int(min(offset, math.MaxInt)), Limit: 1}, descending)
	if len(runs) == 0 {
		return nil, err
	}
	p.openItems(runs[0].node, int(runs[0].start), int(runs[0].start)+1, 0)
	f := p.getFragment(runs[0].node)
	f.MarkScanned()
	key, _ := f.GetEntry(int(runs[0].start))
	return key, nil
}
