package pagestore

import (
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// provenScan is a scan that opens what it selects: the entries that it returns, their ancestors, and
// the nodes that a bound lies inside. It ends when expectedCount is 0.
type provenScan struct {
	scanner
	prover  *Prover
	parts   trie.PartMask
	visitor trie.EntryVisitor
	// The first nextBytes of next, the leaf after the one being read, are still to be prefetched.
	next      *page
	nextBytes int
}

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
func (p *Prover) Scan(destination []trie.Entry, tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	p.collector = entryCollector{p, destination}
	err := p.VisitScan(&p.collector, tree, r, descending, limit, parts)
	destination, p.collector = p.collector.entries, entryCollector{}
	return destination, err
}

// VisitScan implements trie.StreamingReader.
func (p *Prover) VisitScan(visitor trie.EntryVisitor, tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) error {
	if limit <= 0 || r.IsEmpty() {
		return nil
	}
	top := p.opened.selectTree(p.snapshot, tree)
	if top == noPage {
		return nil
	}
	scan := provenScan{scanner: scanner{tree: *p.opened.getTree(top), descending: descending, expectedCount: limit}, prover: p, parts: parts, visitor: visitor}
	return scan.scanPage(top, r)
}

// usualInnerBytes is the length of a full inner page with short keys, from its header on.
const usualInnerBytes = 1792

func (s *provenScan) scanPage(current pageIndex, r trie.Range) error {
	set := &s.prover.opened
	p := set.pages[current].page
	items := p.findSpan(r)
	firstPath, lastPath := items.startPath, items.endPath
	if s.descending {
		firstPath, lastPath = lastPath, firstPath
	}
	stepCount := items.end - items.start
	if p.height == 0 {
		stepCount = min(stepCount, s.expectedCount)
		s.readEntries(&set.pages[current], &items, stepCount)
	} else if err := s.scanChildren(current, &items, &stepCount); err != nil {
		return err
	}
	if s.expectedCount == 0 {
		// The scan selects the range only up to its last entry.
		lastPath = p.getItemPath(s.getIndex(&items, stepCount-1))
	}
	visited := getRunSet(items.start, items.start+stepCount)
	if s.descending {
		visited = getRunSet(items.end-stepCount, items.end)
	}
	set.pages[current].positions |= firstPath | visited | lastPath
	// A bound can lie inside the label of an item and outside the longer prefix that its keys share.
	for unvisited := ((firstPath | lastPath) &^ visited).getItems(); unvisited != 0 && p.height > 0; unvisited &= unvisited - 1 {
		if _, err := set.openChild(current, bits.TrailingZeros32(unvisited), &leafWindow{}); err != nil {
			return err
		}
	}
	return nil
}

// readEntries prefetches a share of the next leaf for each entry. A burst of prefetches would stall the
// processor until memory has answered most of them.
func (s *provenScan) readEntries(leaf *openedPage, items *span, count int) {
	shareBytes := s.nextBytes/max(count, 1) + 1
	for step := range count {
		if s.nextBytes > 0 {
			s.next.prefetchToLevel2(step*shareBytes, (step+1)*shareBytes)
		}
		index := s.getIndex(items, step)
		leaf.revealParts(index, s.parts)
		s.visitor.VisitEntry(leaf.page.getKey(index), leaf.page.getValue(index))
	}
	s.expectedCount, s.nextBytes = s.expectedCount-count, 0
}

// prepareLeaf loads the leaf at step, unless that has been done, and selects the one that readEntries prefetches.
func (s *provenScan) prepareLeaf(parent *page, items *span, step int, window *leafWindow) error {
	getLeaf := func(step int) (leaf *page, byteCount int) {
		index := s.getIndex(items, step)
		if leaf = parent.getResidentChild(index); leaf == nil {
			return nil, 0
		}
		return leaf, getPrefetchedLeafBytes(decodeSummary(parent.getValue(index)))
	}
	if step >= window.headerEnd {
		if err := s.loadHeaders(parent, items, step, window); err != nil {
			return err
		}
		if leaf, byteCount := getLeaf(step); leaf != nil {
			leaf.prefetchToLevel2(0, byteCount)
		}
	}
	if step+1 < window.headerEnd {
		s.next, s.nextBytes = getLeaf(step + 1)
	}
	return nil
}

// scanChildren scans stepCount children, and lowers stepCount if the scan ends before the last.
func (s *provenScan) scanChildren(current pageIndex, items *span, stepCount *int) error {
	p := s.prover.opened.pages[current].page
	var window leafWindow
	for step := range *stepCount {
		index := s.getIndex(items, step)
		if p.getSlot(index).childHeight >= minInnerHeight {
			if s.prefetchInnerChild(p, index); p.getSlot(index).childHeight == minInnerHeight && s.expectedCount > 1 && step+1 < *stepCount {
				s.prefetchInnerChild(p, s.getIndex(items, step+1))
			}
		} else if err := s.prepareLeaf(p, items, step, &window); err != nil {
			return err
		}
		child, err := s.prover.opened.openChild(current, index, &window)
		if err == nil {
			err = s.scanPage(child, items.getChildRange(index))
		}
		if err != nil || s.expectedCount == 0 {
			*stepCount = step + 1
			return err
		}
	}
	return nil
}

// prefetchInnerChild loads a whole page, because a search and a proof would miss the cache in turn.
func (s *provenScan) prefetchInnerChild(parent *page, index int) {
	if child := parent.getResidentChild(index); child != nil {
		child.prefetchToLevel2(-childLinkBytes, usualInnerBytes)
	}
}
