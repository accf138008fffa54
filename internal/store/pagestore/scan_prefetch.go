package pagestore

import (
	"bytes"
	"math"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// PrefetchScans loads the pages that hold the first limit entries of each range, with concurrent disk reads.
func (t Tree) PrefetchScans(ranges []trie.Range, descending bool, limit int) error {
	windows := make([]ScanWindow, len(ranges))
	for index, r := range ranges {
		windows[index] = ScanWindow{Range: r, Limit: limit}
	}
	return t.PrefetchWindows(windows, descending, math.MaxInt)
}

// maxPrefetchRoundCount ends a prefetch whose pages the cache does not keep. One round reads the leaves
// at the bounds, whose counts then locate the others.
const maxPrefetchRoundCount = 4

// prefetchCacheDivisor is the ratio of the cache to the leaves of one prefetch, which are all in memory at once.
const prefetchCacheDivisor = 8

// PrefetchWindows loads the pages that ScanFrom needs for each window, with concurrent disk reads. It stops
// after leaves with maxBytes of keys and values, or fewer in a small cache.
func (t Tree) PrefetchWindows(windows []ScanWindow, descending bool, maxBytes int) error {
	if t.top == nil || t.caching == cacheNever {
		return nil
	}
	// These descents overlap the cache misses of the paths to the first entries.
	bounds := make([][]byte, len(windows))
	for index, window := range windows {
		if bounds[index] = window.Range.Start; descending {
			bounds[index] = getPredecessorBound(window.Range.End)
		}
	}
	if t.descendInMemory(bounds, make([]*page, len(windows))); t.snapshot.store.IsResident() {
		return nil
	}
	var loads loadList
	for range maxPrefetchRoundCount {
		var unfinished []ScanWindow
		remainingBytes := min(int64(maxBytes), t.snapshot.store.cache.limitBytes/prefetchCacheDivisor)
		for _, window := range windows {
			scan := scanner{tree: t, descending: descending, skipCount: window.SkipCount, expectedCount: window.Limit}
			if !window.Range.IsEmpty() && scan.listMissing(t.top, window.Range, &loads, &remainingBytes) {
				unfinished = append(unfinished, window)
			}
		}
		if err := loadChildren(loads.loads); err != nil || len(unfinished) == 0 {
			return err
		}
		windows = unfinished
		loads.reset()
	}
	return nil
}

// listMissing adds the pages below p that the scan would read from disk, as far as the counts in
// memory show them, and reports whether there is one. It counts a group at a bound whole. It subtracts
// each leaf, missing or not, from remainingBytes.
func (s *scanner) listMissing(p *page, r trie.Range, loads *loadList, remainingBytes *int64) (hasMissing bool) {
	items := p.findSpan(r)
	if !p.isInner() {
		s.passEntries(p.summarize(trie.Plain, items.start, max(items.start, items.end)))
		return false
	}
	for step := 0; step < items.end-items.start && s.expectedCount > 0 && *remainingBytes > 0; step++ {
		index := s.getIndex(&items, step)
		if s.skipItem(p, &items, index) {
			continue
		}
		if p.getSlot(index).childHeight < minInnerHeight {
			*remainingBytes -= int64(decodeSummary(p.getValue(index)).byteCount)
		}
		childRange := items.getChildRange(index)
		if child := p.getResidentChild(index); child != nil {
			child.markUsed()
			hasMissing = s.listMissing(child, childRange, loads, remainingBytes) || hasMissing
			continue
		}
		loads.add(&s.tree, p, index)
		if hasMissing = true; s.skipCount > 0 && (childRange.Start != nil || childRange.End != nil) {
			s.expectedCount = 0 // The position of the window depends on this page.
		}
		s.passEntries(decodeSummary(p.getValue(index)))
	}
	return hasMissing
}

func (s *scanner) passEntries(passed summary) {
	skippedCount := min(s.skipCount, int(passed.Count))
	s.skipCount, s.expectedCount = s.skipCount-skippedCount, s.expectedCount-(int(passed.Count)-skippedCount)
}

// getPredecessorBound returns a byte string that is just below end, or near the maximum for a nil end.
func getPredecessorBound(end []byte) []byte {
	bound := bytes.Clone(bytes.TrimRight(end, "\x00"))
	if len(bound) > 0 {
		bound[len(bound)-1]--
	}
	return append(bound, "\xff\xff\xff\xff\xff\xff\xff\xff"...)
}
