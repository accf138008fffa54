package pagestore

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Scan calls visit for the entries of r in order, until it returns false.
func (t Tree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	return t.ScanFrom(r, descending, 0, visit)
}

// ScanFrom is Scan without the first skipCount entries. It reads no leaf that it skips whole.
func (t Tree) ScanFrom(r trie.Range, descending bool, skipCount int, visit func(key []byte, value trie.Value) bool) error {
	scan := scanner{tree: t, descending: descending, skipCount: skipCount}
	if t.snapshot.view != nil {
		scan.expectedCount = math.MaxInt
	}
	return scan.run(r, visit)
}

// ScanKeys is ScanFrom for the keys alone. Like Get, it reads a group in place and does not hash it.
func (t Tree) ScanKeys(r trie.Range, descending bool, skipCount int, visit func(key []byte) bool) error {
	scan := scanner{tree: t, descending: descending, skipCount: skipCount, readsGroupsInPlace: true}
	return scan.run(r, func(key []byte, _ trie.Value) bool { return visit(key) })
}

// scanner is one scan.
type scanner struct {
	tree       Tree
	descending bool
	// expectedCount is the number of entries that the caller will still take after skipCount, if it is known.
	skipCount, expectedCount int
	readsGroupsInPlace       bool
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

// skipItem counts the item at index as skipped, if all of it is in the range and to be skipped.
func (s *scanner) skipItem(p *page, items *span, index int) bool {
	if r := items.getChildRange(index); s.skipCount == 0 || r.Start != nil || r.End != nil {
		return false
	}
	count := int(p.summarize(trie.Plain, index, index+1).Count)
	if count > s.skipCount {
		return false
	}
	s.skipCount -= count
	return true
}

func (s *scanner) scanPage(p *page, r trie.Range, visit func(key []byte, value trie.Value) bool) (more bool, err error) {
	items := p.findSpan(r)
	var window leafWindow
	for step := range items.end - items.start {
		index := s.getIndex(&items, step)
		if s.skipItem(p, &items, index) {
			continue
		}
		if p.height == leafHeight {
			if s.expectedCount--; !visit(p.getKey(index), p.getValue(index)) {
				return false, nil
			}
			continue
		}
		if s.readsGroupsInPlace && p.height == bucketHeight {
			if more, err = s.scanGroup(p.getValue(index), items.getChildRange(index), visit); !more {
				return false, err
			}
			continue
		}
		if s.expectedCount > 0 && s.skipCount == 0 && p.getSlot(index).childHeight < minInnerHeight {
			if err = s.readAhead(p, &items, step, &window); err != nil {
				return false, err
			}
		}
		child, err := window.getChild(&s.tree, p, index)
		if err != nil {
			return false, err
		}
		if more, err = s.scanPage(child, items.getChildRange(index), visit); !more {
			return false, err
		}
	}
	return true, nil
}

// scanGroup visits the keys of r in the group with this value, without their values.
func (s *scanner) scanGroup(value []byte, r trie.Range, visit func(key []byte, value trie.Value) bool) (more bool, err error) {
	groupReader := groupReaders.Get().(*record.Reader)
	defer groupReaders.Put(groupReader)
	var memory []byte
	keys := make([][]byte, 0, maxItemCount)
	for groupReader.Reset(getPackedEntries(value)); groupReader.Next(); {
		if key := groupReader.Key; r.Contains(key) {
			memory = append(memory, key...)
			keys = append(keys, slices.Clip(memory[len(memory)-len(key):]))
		}
	}
	if err := groupReader.Finish(); err != nil {
		return false, s.tree.snapshot.recordError(fmt.Errorf("%w: group of tree %q: %w", ErrCorrupt, s.tree.name, err))
	}
	if s.descending {
		slices.Reverse(keys)
	}
	skippedCount := min(s.skipCount, len(keys))
	s.skipCount -= skippedCount
	return !slices.ContainsFunc(keys[skippedCount:], func(key []byte) bool { return !visit(key, nil) }), nil
}

var groupReaders = sync.Pool{New: func() any { return new(record.Reader) }}

// leafLookaheadCount is the number of leaves by which prefetches precede a scan. The CPU drops
// prefetches that arrive faster than memory answers them.
const leafLookaheadCount = 2

// leafWindow holds the steps up to which a scan has loaded the headers and the bodies of one page's leaves.
type leafWindow struct {
	headerEnd, bodyEnd int
	// loaded holds, by index, the leaves that came from disk. The cache may not have taken them.
	loaded *[maxChildCount]*page
}

func (w *leafWindow) getChild(tree *Tree, parent *page, index int) (*page, error) {
	if w.loaded != nil && w.loaded[index] != nil {
		return w.loaded[index], nil
	}
	return tree.getChild(parent, index)
}

// readAhead prefetches the leaves that the scan will visit from step on, which is one of them.
func (s *scanner) readAhead(parent *page, items *span, step int, window *leafWindow) (err error) {
	if step >= window.headerEnd {
		window.bodyEnd = step
		err = s.loadHeaders(parent, items, step, window)
	}
	for ; window.bodyEnd < min(window.headerEnd, step+1+leafLookaheadCount); window.bodyEnd++ {
		index := s.getIndex(items, window.bodyEnd)
		if child := parent.getResidentChild(index); child != nil {
			child.prefetch(0, getPrefetchedLeafBytes(decodeSummary(parent.getValue(index))))
		}
	}
	return err
}

func getPrefetchedLeafBytes(size summary) int {
	if size.Count > maxItemCount {
		return searchBytes
	}
	return getDataOffset(int(size.Count), true) + int(min(size.byteCount, maxReadAheadBytes))
}

// loadHeaders brings the adjacent leaves that the scan will visit from step on into memory and their
// headers into the CPU cache, and moves the window's headerEnd past them.
func (s *scanner) loadHeaders(parent *page, items *span, step int, window *leafWindow) error {
	var loads []childLoad
	addresses := make([]uintptr, 0, 2*maxChildCount)
	for total := (summary{}); step < items.end-items.start && total.Count < uint64(s.expectedCount) && total.byteCount < maxReadAheadBytes; step++ {
		index := s.getIndex(items, step)
		if parent.getSlot(index).childHeight >= minInnerHeight {
			break
		}
		size := decodeSummary(parent.getValue(index))
		if child := parent.getResidentChild(index); child != nil {
			// The end is often in the next page of virtual memory, whose translation takes as long as a miss.
			start := uintptr(slab.GetAddress(child))
			addresses = append(addresses, start, start+uintptr(getPrefetchedLeafBytes(size)-trie.HashBytes))
		} else if parent.isInner() {
			loads = append(loads, childLoad{tree: s.tree, parent: parent, index: index})
		}
		total = total.add(size)
	}
	prefetchHashes(addresses)
	if window.headerEnd = step; len(loads) == 0 {
		return nil
	}
	err := loadChildren(loads)
	window.loaded = new([maxChildCount]*page)
	for _, load := range loads {
		window.loaded[load.index] = load.child
	}
	return err
}
