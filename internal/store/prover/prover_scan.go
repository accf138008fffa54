package prover

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// entryCollector is the visitor of Prover.Scan.
type entryCollector struct {
	prover  *Prover
	entries []trie.Entry
}

// VisitEntry implements trie.EntryVisitor.
func (c *entryCollector) VisitEntry(key []byte, value trie.Value) {
	c.entries = append(c.entries, c.prover.newEntry(key, value))
}

// Scan implements trie.Reader.
func (p *Prover) Scan(destination []trie.Entry, name string, r trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	p.collector = entryCollector{p, destination}
	err := p.VisitScan(&p.collector, name, r, descending, limit, parts)
	destination, p.collector = p.collector.entries, entryCollector{}
	return destination, err
}

// openWindow opens the bounds that window depends on, and returns its fragments in key order.
func (p *Prover) openWindow(name string, window engine.ScanWindow, descending bool) ([]run, error) {
	if isEmptyWindow(&window) {
		return nil, nil
	}
	root := p.selectTree(name)
	if root == noNode {
		return nil, nil
	}
	if err := p.locateWindows(root, []engine.ScanWindow{window}, descending, noByteLimit); err != nil {
		return nil, err
	}
	first, last := &p.bounds.list[0], &p.bounds.list[1]
	if descending {
		first, last = last, first
	}
	if p.openSearch(&p.bounds, first); p.reachesLastBound {
		p.openSearch(&p.bounds, last)
	}
	return p.runs, nil
}

// VisitScan implements trie.StreamingReader.
func (p *Prover) VisitScan(visitor trie.EntryVisitor, name string, r trie.Range, descending bool, limit int, parts trie.PartMask) error {
	runs, err := p.openWindow(name, engine.ScanWindow{Range: r, Limit: limit}, descending)
	if len(runs) == 0 {
		return err
	}
	for _, index := range p.wholeNodes {
		p.wholeSubtrees = append(p.wholeSubtrees, wholeSubtree{index, parts})
	}
	if descending {
		slices.Reverse(runs)
	}
	for index := range min(len(runs), 2) {
		prefetchSkeleton(fragment.Get(runs[index].reference), 2*cacheLineBytes)
	}
	first := runs[0].getData()
	slab.PrefetchRange(getAddress(first), min(len(first), maxPrefetchedShareBytes))
	for runIndex := range runs {
		r := &runs[runIndex]
		f, start, end := r.clipToFragment()
		f.MarkScanned()
		// Each entry prefetches a share of the next fragment. A burst would stall the processor until memory has answered most of it.
		var next []byte
		if runIndex+1 < len(runs) {
			next = runs[runIndex+1].getData()
			prefetchSkeleton(fragment.Get(runs[min(runIndex+2, len(runs)-1)].reference), 2*cacheLineBytes)
		}
		shareBytes := min(int(uint32(len(next))/uint32(end-start))+1, maxPrefetchedShareBytes)
		for step := range end - start {
			if len(next) > 0 {
				slab.PrefetchRange(getAddress(next)+slab.Address(step*shareBytes), shareBytes)
			}
			index := start + step
			if descending {
				index = end - 1 - step
			}
			data, keyBytes := getItemData(f, index), f.CountKeyBytes(index)
			visitor.VisitEntry(data[:keyBytes:keyBytes], data[keyBytes:])
			if p.prefixPrefetch.reference != 0 {
				p.prefixPrefetch.advance()
			}
		}
		if r.node != noNode {
			p.openItems(r.node, start, end, parts)
		}
	}
	return nil
}

const maxPrefetchedShareBytes = 4 << 10

// getData returns the keys and values of a run in a fragment.
func (r *run) getData() []byte {
	f, start, end := r.clipToFragment()
	return f.GetItemsData(start, end)
}
