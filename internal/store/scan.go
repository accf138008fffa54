package store

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Scan calls visit for the entries of r in order, until it returns false.
func (t Tree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	scan := scanner{tree: t, descending: descending}
	return scan.run(r, visit)
}

// scanner is one scan.
type scanner struct {
	tree       Tree
	descending bool
	// expectedCount is the number of entries that the caller will still take, if it is known.
	expectedCount int
}

// maxReadAheadBytes bounds the entries that a scan prefetches at once.
const maxReadAheadBytes = 256 << 10

func (s *scanner) run(r trie.Range, visit func(key []byte, value trie.Value) bool) error {
	if s.tree.top == nil || r.IsEmpty() {
		return nil
	}
	_, err := s.scanPage(s.tree.top, r, visit)
	return err
}

// getIndex returns the item of items that the scan visits at step.
func (s *scanner) getIndex(items *span, step int) int {
	if s.descending {
		return items.end - 1 - step
	}
	return items.start + step
}

func (s *scanner) scanPage(p *page, r trie.Range, visit func(key []byte, value trie.Value) bool) (more bool, err error) {
	items := p.findSpan(r)
	var window leafWindow
	for step := range items.end - items.start {
		index := s.getIndex(&items, step)
		if p.height == 0 {
			if s.expectedCount--; !visit(p.getKey(index), p.getValue(index)) {
				return false, nil
			}
			continue
		}
		if s.expectedCount > 0 && p.getSlot(index).childHeight == 0 {
			if err = s.readAhead(p, &items, step, &window); err != nil {
				return false, err
			}
		}
		child, err := s.tree.getChild(p, index)
		if err != nil {
			return false, err
		}
		if more, err = s.scanPage(child, items.getChildRange(index), visit); !more {
			return false, err
		}
	}
	return true, nil
}

// leafLookaheadCount is the number of leaf pages by which prefetches precede a scan. The CPU drops
// prefetches that arrive faster than memory answers them.
const leafLookaheadCount = 2

// leafWindow holds the steps up to which a scan has loaded the headers and the bodies of leaf pages.
type leafWindow struct{ headerEnd, bodyEnd int }

// readAhead prefetches the leaf pages that the scan will visit from step on, which is one of them.
func (s *scanner) readAhead(parent *page, items *span, step int, window *leafWindow) (err error) {
	if step >= window.headerEnd {
		window.bodyEnd = step
		window.headerEnd, err = s.loadHeaders(parent, items, step)
	}
	for ; window.bodyEnd < min(window.headerEnd, step+1+leafLookaheadCount); window.bodyEnd++ {
		index := s.getIndex(items, window.bodyEnd)
		if child := parent.getChildren()[index].Load(); child != nil {
			child.prefetch(0, getPrefetchedLeafBytes(decodeSummary(parent.getValue(index))))
		}
	}
	return err
}

func getPrefetchedLeafBytes(size summary) int {
	return getDataOffset(int(size.Count), true) + int(min(size.byteCount, maxReadAheadBytes))
}

// loadHeaders brings the adjacent leaf pages that the scan will visit from step on into memory and
// their headers into the CPU cache, and returns the step after them.
func (s *scanner) loadHeaders(parent *page, items *span, step int) (int, error) {
	var buffer [maxChildCount]uint8
	missing, addresses := buffer[:0], make([]uintptr, 0, 2*maxChildCount)
	for total := (summary{}); step < items.end-items.start && total.Count < uint64(s.expectedCount) && total.byteCount < maxReadAheadBytes; step++ {
		index := s.getIndex(items, step)
		if parent.getSlot(index).childHeight > 0 {
			break
		}
		size := decodeSummary(parent.getValue(index))
		if child := parent.getChildren()[index].Load(); child != nil {
			// The end is often in the next page of virtual memory, whose translation takes as long as a miss.
			start := uintptr(getAddress(child))
			addresses = append(addresses, start, start+uintptr(getPrefetchedLeafBytes(size)-trie.HashBytes))
		} else {
			missing = append(missing, uint8(index))
		}
		total = total.add(size)
	}
	if prefetchHashes(addresses); len(missing) < 2 || s.tree.snapshot.view != nil {
		return step, nil
	}
	return step, s.tree.loadChildren(parent, buffer, len(missing))
}

// loadChildren reads the children of parent at the first count indexes.
func (t Tree) loadChildren(parent *page, indexes [maxChildCount]uint8, count int) error {
	callBeforeWait(t.beforeWait)
	return t.readers.run(count, func(position int) error {
		_, err := t.getChild(parent, int(indexes[position]))
		return err
	})
}

// PrefetchScans loads the pages that hold the first limit entries of each range, with concurrent disk reads.
func (t Tree) PrefetchScans(ranges []trie.Range, descending bool, limit int) error {
	if t.top == nil || limit <= 0 {
		return nil
	}
	// The first leaf page of a scan is about the one that its first bound leads to. If that is in
	// memory, the others probably are.
	bounds, pages := make([][]byte, len(ranges)), make([]*page, len(ranges))
	for index, r := range ranges {
		if bounds[index] = r.Start; descending {
			bounds[index] = getPredecessorBound(r.End)
		}
	}
	t.descendInMemory(bounds, pages, prefetchItem)
	var cold []trie.Range
	for index, p := range pages {
		if p.height > 0 {
			cold = append(cold, ranges[index])
		}
	}
	callBeforeWait(t.beforeWait)
	return t.readers.run(len(cold), func(index int) error {
		scan := scanner{tree: t, descending: descending, expectedCount: limit}
		return scan.run(cold[index], func([]byte, trie.Value) bool { return scan.expectedCount > 0 })
	})
}

// getPredecessorBound returns a byte string that is just below end, or near the maximum for a nil end.
func getPredecessorBound(end []byte) []byte {
	bound := bytes.Clone(bytes.TrimRight(end, "\x00"))
	if len(bound) > 0 {
		bound[len(bound)-1]--
	}
	return append(bound, "\xff\xff\xff\xff\xff\xff\xff\xff"...)
}
