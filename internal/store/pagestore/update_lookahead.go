package pagestore

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// lookaheadCount is the number of changes whose descents overlap.
	lookaheadCount = 32
	// leadCount is the number of changes by which the prefetches may precede the commit.
	leadCount = 6
	// stepBytes is about what memory delivers to one core during one hash. A larger burst stalls the core.
	stepBytes = 1 << 10
)

// lookahead brings what a commit reads and writes into the CPU cache. It finds the pages of many changes at once, by
// their headers. Their contents, and the blocks for their next versions, follow in a small step before each hash.
// See journal/write-path.md.
type lookahead struct {
	stock *slab.Stock
	// changes are sorted. The commit is at position, and the pages of the first foundCount have been queued.
	changes              []change
	position, foundCount int
	// pages[nextPage:] are in the order of the commit. ranges is a stack of what remains of the page before them.
	pages    []queuedPage
	nextPage int
	ranges   []memoryRange
	// found is scratch space of queuePaths.
	found []queuedPage
}

// queuedPage is a page with the position of the first change that reaches it.
type queuedPage struct {
	page     *page
	position int
}

type memoryRange struct {
	address   uintptr
	byteCount int
}

func getMemoryRange[T any](elements []T) memoryRange {
	return memoryRange{uintptr(unsafe.Pointer(unsafe.SliceData(elements))), len(elements) * int(unsafe.Sizeof(*new(T)))}
}

func (l *lookahead) reset(changes []change) {
	clear(l.pages[:cap(l.pages)])
	clear(l.found[:cap(l.found)])
	*l = lookahead{stock: l.stock, changes: changes, pages: l.pages[:0], found: l.found, ranges: l.ranges[:0]}
}

// advance is called before the commit visits a page for the first of its last remainingCount changes.
func (l *lookahead) advance(tree *Tree, remainingCount int) {
	l.position = len(l.changes) - remainingCount
	if l.foundCount < min(l.position+leadCount, len(l.changes)) {
		start := max(l.foundCount, l.position)
		l.foundCount = min(start+lookaheadCount, len(l.changes))
		l.queuePaths(tree, start)
	}
	for l.nextPage < len(l.pages) && l.pages[l.nextPage].position <= l.position {
		l.step()
	}
}

// queuePaths queues the pages in memory of the changes from start to foundCount.
// All descents advance by one page in each round.
func (l *lookahead) queuePaths(tree *Tree, start int) {
	var buffer [lookaheadCount]queuedPage
	active := buffer[:l.foundCount-start]
	for index := range active {
		prefetchLines(getMemoryRange(l.changes[start+index].data).address, 1)
		if parts := getMemoryRange(l.changes[start+index].parts); parts.byteCount > 0 {
			prefetchLines(parts.address, parts.byteCount)
		}
	}
	first := tree.descendSharedPath([][]byte{l.changes[start].getKey(), l.changes[l.foundCount-1].getKey()})
	for index := range active {
		active[index] = queuedPage{first, start + index}
	}
	found := l.found[:0]
	var starts [lookaheadCount + 1]int
	for len(active) > 0 {
		remaining := active[:0]
		var previous, previousChild *page
		for _, descent := range active {
			p := descent.page
			if p != previous {
				found, previous = append(found, descent), p
				starts[descent.position-start+1]++
			}
			if p.height == leafHeight {
				continue
			}
			child := p.getResidentChild(p.findItem(l.changes[descent.position].getKey()))
			if child == nil {
				continue
			}
			if remaining = append(remaining, queuedPage{child, descent.position}); child != previousChild {
				child.prefetch(-childLinkBytes, searchBytes)
			}
			previousChild = child
		}
		active = remaining
	}
	// A counting sort by position keeps each path in order.
	starts[0] = copy(l.pages, l.pages[l.nextPage:])
	l.pages, l.nextPage, l.found = append(l.pages[:starts[0]], found...), 0, found
	for index := range lookaheadCount {
		starts[index+1] += starts[index]
	}
	for _, next := range found {
		l.pages[starts[next.position-start]] = next
		starts[next.position-start]++
	}
}

// step prefetches the next stepBytes. l may be nil.
func (l *lookahead) step() {
	for remainingBytes := stepBytes; l != nil && remainingBytes > 0 && (len(l.ranges) > 0 || l.pushRanges()); {
		top := &l.ranges[len(l.ranges)-1]
		byteCount := min(top.byteCount, remainingBytes)
		prefetchToLevel2(top.address, byteCount)
		top.address, top.byteCount, remainingBytes = top.address+uintptr(byteCount), top.byteCount-byteCount, remainingBytes-byteCount
		if top.byteCount == 0 {
			l.ranges = l.ranges[:len(l.ranges)-1]
		}
	}
}

// pushRanges takes the next page from the queue, unless that is too far ahead.
func (l *lookahead) pushRanges() bool {
	if l.nextPage == len(l.pages) || l.pages[l.nextPage].position > l.position+leadCount {
		return false
	}
	next := l.pages[l.nextPage]
	l.nextPage++
	p, change := next.page, &l.changes[next.position]
	byteCount := int(p.getSlot(int(p.count)).offset)
	// The next version of an inner page or of a long entry usually has the same size. Short entries are usually new.
	blockBytes := getHeaderOffset(p.height) + byteCount
	if p.height == bucketHeight {
		blockBytes += int(change.keyLength)
	} else if !p.hasItemHashes {
		blockBytes += nodeBytes + slotBytes + trie.HashBytes + len(change.data)
	}
	if address := l.stock.Reserve(slab.Round(blockBytes)); address != 0 {
		l.ranges = append(l.ranges, memoryRange{uintptr(address), blockBytes})
	}
	for index := 0; p.height == leafHeight && index < len(change.parts); index++ {
		if part := getMemoryRange(change.parts[index].Data); change.parts[index].Hash != nil {
			l.ranges = append(l.ranges, memoryRange{part.address - trie.HashBytes, min(part.byteCount+trie.HashBytes, maxPrefetchedItemBytes)})
		}
	}
	l.ranges = append(l.ranges, getMemoryRange(p.getBytes(0, min(byteCount, maxReadAheadBytes))))
	return true
}
