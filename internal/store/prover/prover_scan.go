package prover

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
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
	if descending {
		slices.Reverse(runs)
	}
	for index := range min(len(runs), fragmentLookaheadCount) {
		p.prefetchRun(&runs[index])
	}
	for runIndex := range runs {
		if ahead := runIndex + fragmentLookaheadCount; ahead < len(runs) {
			p.prefetchRun(&runs[ahead])
		}
		r := &runs[runIndex]
		f := p.getFragment(r.node)
		start, end := int(r.start), int(min(r.end, f.GetCount()))
		index, step := start, 1
		if descending {
			index, step = end-1, -1
		}
		for range end - start {
			data, keyBytes := getItemData(f, index), f.CountKeyBytes(index)
			visitor.VisitEntry(data[:keyBytes:keyBytes], data[keyBytes:])
			index += step
		}
		p.openItems(r.node, start, end, parts)
	}
	return err
}

// fragmentLookaheadCount is the number of fragments by which prefetches precede a scan.
const fragmentLookaheadCount = 2

// prefetchRun loads a fragment, unless the run is one entry of it, as in a merge.
func (v *traversal) prefetchRun(r *run) {
	if r.end-r.start > 1 {
		v.getFragment(r.node).Prefetch()
	}
}
