package prover

import (
	"math"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// cut is the position of a bound: after the entries of a node that offset summarizes, and before the others.
type cut struct {
	node   nodeIndex
	offset trie.Aggregate
	// unknownCount is the number of entries after offset that may also be below the bound, because their leaf is not loaded.
	unknownCount uint64
}

// findCut returns the position of the bound of s, which has ended or is blocked.
func (v *traversal) findCut(kind trie.Kind, s *search) cut {
	result := cut{node: s.node}
	for int32(v.nodes[result.node].labelBits) > s.sharedBits {
		result.node = v.nodes[result.node].parent
	}
	reference := v.nodes[result.node].reference
	switch header := reference.GetHeader(); {
	case s.isInFragment && result.node == s.node:
		f := fragment.Get(reference)
		result.offset = f.ComputeAggregate(kind, 0, countItemsBefore(f, int(s.itemIndex), s.comparison))
	case s.isInside:
		result.unknownCount = header.GetCount()
	case s.isAfter:
		result.offset = trie.Aggregate{Count: header.GetCount(), Sum: header.Sum}
	}
	return result
}

// findCuts returns the positions of two bounds, relative to their lowest common ancestor.
func (v *traversal) findCuts(kind trie.Kind, startSearch, endSearch *search) (start, end cut) {
	if endSearch.isRedundant {
		endSearch.searchResult = startSearch.searchResult
		endSearch.isRedundant = true
	}
	start, end = v.findCut(kind, startSearch), v.findCut(kind, endSearch)
	for start.node != end.node {
		if start.node > end.node {
			v.moveToParent(&start)
		} else {
			v.moveToParent(&end)
		}
	}
	return start, end
}

// moveToParent derives the aggregate of a left sibling from the nodes on the path, which are in the CPU cache.
func (v *traversal) moveToParent(c *cut) {
	visited := &v.nodes[c.node]
	parent := &v.nodes[visited.parent]
	var mask uint64
	if parent.children[1] == c.node {
		mask = math.MaxUint64
	}
	parentHeader, header := parent.reference.GetHeader(), visited.reference.GetHeader()
	c.offset.Count += (parentHeader.GetCount() - header.GetCount()) & mask
	c.offset.Sum += (parentHeader.Sum - header.Sum) & int64(mask)
	c.node = visited.parent
}

// computeAggregate returns the aggregate of the entries between the bounds of two ended searches.
func (v *traversal) computeAggregate(kind trie.Kind, startSearch, endSearch *search) trie.Aggregate {
	start, end := v.findCuts(kind, startSearch, endSearch)
	return trie.Aggregate{Count: end.offset.Count - start.offset.Count, Sum: end.offset.Sum - start.offset.Sum}
}

// run is the entries of a node from the ordinal start to end, exclusive. end may exceed their number.
type run struct {
	node       nodeIndex
	start, end uint64
}

// windowScratch holds the state of locateWindows.
type windowScratch struct {
	// bounds has two searches for each window.
	bounds searchBatch
	// runs holds the fragments of the windows, each window's in key order.
	runs, nextRuns []run
	// reachesLastBound means that the last window has fewer entries than its limit.
	reachesLastBound bool
}

const noByteLimit = math.MaxInt

// locateWindows loads the leaves of windows, up to maxBytes. With noByteLimit, it also lists their fragments in v.runs. The
// counts locate the leaves before any is read. Only a bound inside a missing leaf makes the ends of its window uncertain,
// and then those take a second round.
func (v *traversal) locateWindows(root nodeIndex, windows []engine.ScanWindow, descending bool, maxBytes int) error {
	b := &v.bounds
	b.reset()
	for _, window := range windows {
		if !isEmptyWindow(&window) {
			b.addBounds(root, window.Range, descending)
		}
	}
	for {
		v.advanceSearches(b)
		v.runs = v.runs[:0]
		bounds := b.list
		for index := range windows {
			if !isEmptyWindow(&windows[index]) {
				v.locateWindow(&windows[index], descending, &bounds[0], &bounds[1])
				bounds = bounds[2:]
			}
		}
		if maxBytes == noByteLimit {
			v.splitRuns()
		} else {
			v.requestRuns(descending, maxBytes)
		}
		if len(v.requests) == 0 {
			return nil
		}
		if err := v.loadRequested(); err != nil {
			return err
		}
	}
}

func isEmptyWindow(window *engine.ScanWindow) bool {
	return window.Limit <= 0 || window.Range.IsEmpty()
}

// locateWindow adds the run of the entries that are certain to be in window, and requests the leaves of the bounds that it needs.
func (v *traversal) locateWindow(window *engine.ScanWindow, descending bool, first, last *search) {
	start, end := v.findCuts(trie.Plain, first, last)
	// The distances count entries from the earliest position that the first bound may have, in the scan's direction.
	firstUnknownCount, lastUnknownCount := start.unknownCount, end.unknownCount
	if descending {
		first, last = last, first
		firstUnknownCount, lastUnknownCount = lastUnknownCount, firstUnknownCount
	}
	maxCount := end.offset.Count + end.unknownCount - start.offset.Count
	lastDistance := maxCount - lastUnknownCount
	skipCount := min(uint64(window.SkipCount), maxCount)
	limitDistance := skipCount + uint64(window.Limit)
	if first.isBlocked {
		v.requestLoad(first.node)
	}
	if v.reachesLastBound = lastDistance < limitDistance; v.reachesLastBound && last.isBlocked {
		v.requestLoad(last.node)
	}
	near, far := firstUnknownCount+skipCount, min(limitDistance, lastDistance)
	if near >= far {
		return
	}
	if descending {
		near, far = maxCount-far, maxCount-near
	}
	v.runs = append(v.runs, run{node: start.node, start: start.offset.Count + near, end: start.offset.Count + far})
}

// splitRuns replaces v.runs by their fragments, one level in each round, so that the cache misses overlap. It requests the
// leaves that are missing.
func (v *traversal) splitRuns() {
	for hasSplit := true; hasSplit; v.prefetches.flush() {
		next := v.nextRuns[:0]
		hasSplit = false
		for _, r := range v.runs {
			switch v.nodes[r.node].reference.GetType() {
			case node.FragmentType:
				next = append(next, r)
				continue
			case node.InnerType:
				next = v.appendChildRuns(next, r)
			default:
				if !v.enterStub(r.node) {
					v.requestLoad(r.node)
					continue
				}
				v.prefetches.addNode(v.nodes[r.node].reference)
				next = append(next, r)
			}
			hasSplit = true
		}
		v.runs, v.nextRuns = next, v.runs
	}
}

// appendChildRuns appends the parts of r in the children of its inner node.
func (v *traversal) appendChildRuns(runs []run, r run) []run {
	inner := v.nodes[r.node].reference.GetInner()
	left, right := inner.Children[0].Load(), inner.Children[1].Load()
	v.prefetches.addNode(left)
	v.prefetches.addNode(right)
	v.prefetches.flushBatch()
	if r.start == 0 && r.end >= inner.GetCount() {
		return append(runs, run{v.visitChild(r.node, 0), 0, math.MaxUint64}, run{v.visitChild(r.node, 1), 0, math.MaxUint64})
	}
	// The child that a bound has visited is in the CPU cache.
	var leftCount uint64
	if v.nodes[r.node].children[0] != noNode {
		leftCount = left.GetHeader().GetCount()
	} else {
		leftCount = inner.GetCount() - right.GetHeader().GetCount()
	}
	if r.start < leftCount {
		runs = append(runs, run{v.visitChild(r.node, 0), r.start, r.end})
	}
	if r.end > leftCount {
		runs = append(runs, run{v.visitChild(r.node, 1), max(r.start, leftCount) - leftCount, r.end - leftCount})
	}
	return runs
}

// requestRuns requests the missing leaves among the first maxBytes of v.runs.
func (v *traversal) requestRuns(descending bool, maxBytes int) {
	for _, r := range v.runs {
		v.requestRun(r, descending, &maxBytes)
	}
}

// requestRun requests the missing leaves of r in the scan's order, and subtracts each leaf, missing or not, from remainingBytes.
func (v *traversal) requestRun(r run, descending bool, remainingBytes *int) {
	if *remainingBytes <= 0 {
		return
	}
	switch reference := v.nodes[r.node].reference; reference.GetType() {
	case node.FragmentType:
		f := fragment.Get(reference)
		*remainingBytes -= len(f.GetItemsData(0, f.CountItems()))
	case node.InnerType:
		var buffer [2]run
		children := v.appendChildRuns(buffer[:0], r)
		for index := range children {
			if descending {
				index = len(children) - 1 - index
			}
			v.requestRun(children[index], descending, remainingBytes)
		}
	default:
		if v.enterStub(r.node) {
			v.requestRun(r, descending, remainingBytes)
		} else {
			*remainingBytes -= int(reference.GetStub().ByteCount)
			v.requestLoad(r.node)
		}
	}
}
