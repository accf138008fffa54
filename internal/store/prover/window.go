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
		f := v.getSearchFragment(s)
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
	reference  node.Reference
	start, end uint64
	// node is noNode below one of windowScratch.wholeNodes.
	node nodeIndex
	// isInLeaf means that no stub is below the node.
	isInLeaf bool
}

// appendRun sets the fields one by one, because a composite literal would be built on the stack and copied.
func appendRun(runs []run, reference node.Reference, index nodeIndex, start, end uint64, isInLeaf bool) []run {
	runs = append(runs, run{})
	added := &runs[len(runs)-1]
	added.reference, added.node = reference, index
	added.start, added.end = start, end
	added.isInLeaf = isInLeaf
	return runs
}

// clipToFragment returns the fragment of r and the items of r in it.
func (r *run) clipToFragment() (f *fragment.Fragment, start, end int) {
	f = fragment.Get(r.reference)
	return f, int(r.start), int(min(r.end, f.GetCount()))
}

// windowScratch holds the state of locateWindows.
type windowScratch struct {
	// bounds has two searches for each window.
	bounds searchBatch
	// runs holds the fragments of the windows, each window's in key order.
	runs, nextRuns []run
	// wholeNodes holds the largest inner nodes of leaves that lie wholly in a window. Most nodes of a page are below one,
	// where they need no record of their own.
	wholeNodes []nodeIndex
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
		v.runs, v.wholeNodes = v.runs[:0], v.wholeNodes[:0]
		bounds := b.list
		for index := range windows {
			if !isEmptyWindow(&windows[index]) {
				v.locateWindow(&windows[index], descending, &bounds[0], &bounds[1])
				bounds = bounds[2:]
			}
		}
		if maxBytes == noByteLimit {
			v.splitRuns(v.findTree(root).IsView)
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
	v.runs = appendRun(v.runs, v.nodes[start.node].reference, start.node, start.offset.Count+near, start.offset.Count+far, false)
}

// splitRuns replaces v.runs by their fragments, one level in each round, so that the cache misses overlap. It requests the
// leaves that are missing.
func (v *traversal) splitRuns(isView bool) {
	for hasSplit := true; hasSplit; v.prefetches.flush() {
		next := v.nextRuns[:0]
		hasSplit = false
		for index := range v.runs {
			r := &v.runs[index]
			switch {
			case r.reference.GetType() == node.FragmentType:
				next = append(next, *r)
				continue
			case r.reference.GetType() == node.InnerType:
				r.isInLeaf = r.isInLeaf || !isView && v.nodes[r.node].stubState == enteredStub
				next = v.appendChildRuns(next, r)
			case v.nodes[r.node].reference != r.reference || v.enterStub(r.node):
				v.prefetches.addNode(v.nodes[r.node].reference)
				next = appendRun(next, v.nodes[r.node].reference, r.node, r.start, r.end, false)
			default:
				v.requestLoad(r.node)
			}
			v.prefetches.flushBatch()
			hasSplit = true
		}
		v.runs, v.nextRuns = next, v.runs
	}
}

// appendChildRuns appends the parts of r in the children of its inner node.
func (v *traversal) appendChildRuns(runs []run, r *run) []run {
	inner := r.reference.GetInner()
	left, right := inner.Children[0].Load(), inner.Children[1].Load()
	v.prefetches.addNode(left)
	v.prefetches.addNode(right)
	if r.start == 0 && r.end >= inner.GetCount() {
		if !r.isInLeaf {
			return v.appendChildRun(v.appendChildRun(runs, r, 0, 0, math.MaxUint64), r, 1, 0, math.MaxUint64)
		}
		if r.node != noNode {
			v.wholeNodes = append(v.wholeNodes, r.node)
		}
		return appendRun(appendRun(runs, left, noNode, 0, math.MaxUint64, true), right, noNode, 0, math.MaxUint64, true)
	}
	// The child that a bound has visited is in the CPU cache.
	var leftCount uint64
	if v.nodes[r.node].children[0] != noNode {
		leftCount = left.GetHeader().GetCount()
	} else {
		leftCount = inner.GetCount() - right.GetHeader().GetCount()
	}
	if r.start < leftCount {
		runs = v.appendChildRun(runs, r, 0, r.start, r.end)
	}
	if r.end > leftCount {
		runs = v.appendChildRun(runs, r, 1, max(r.start, leftCount)-leftCount, r.end-leftCount)
	}
	return runs
}

func (v *traversal) appendChildRun(runs []run, parent *run, side int, start, end uint64) []run {
	child := v.visitChild(parent.node, side)
	return appendRun(runs, v.nodes[child].reference, child, start, end, parent.isInLeaf)
}

// requestRuns requests the missing leaves among the first maxBytes of v.runs.
func (v *traversal) requestRuns(descending bool, maxBytes int) {
	for index := range v.runs {
		v.requestRun(&v.runs[index], descending, &maxBytes)
	}
}

// requestRun requests the missing leaves of r in the scan's order, and subtracts each leaf, missing or not, from remainingBytes.
func (v *traversal) requestRun(r *run, descending bool, remainingBytes *int) {
	if *remainingBytes <= 0 {
		return
	}
	r.reference = v.nodes[r.node].reference
	switch reference := r.reference; reference.GetType() {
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
			v.requestRun(&children[index], descending, remainingBytes)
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
