package pagestore

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// search opens the nodes whose labels a key or a bound starts with.
type search struct {
	// keyStart and keyEnd delimit the key in searchBatch.keyBytes.
	keyStart, keyEnd uint32
	// maxLabelBits is the length of the longest label that the search opens.
	maxLabelBits int32
	// sharedBits is the number of leading bits in which the search acts like the one before it.
	sharedBits int32
	parts      trie.PartMask
	// resultIndex selects the element of the results that receives the entry, or is -1.
	resultIndex int32
}

// descent is a run of adjacent searches that the crit bits of a page lead to the same item. The
// keys of one query often share long prefixes, and then a run costs little more than one search.
type descent struct {
	path       positionSet
	page       pageIndex
	start, end int32
	// loadIndex is the load that a blocked descent waits for.
	loadIndex int32
	// labelBits is the length of the item's label, or 0 if the item is the page's root.
	labelBits uint16
	item      uint8
}

// searchBatch holds searches of any trees. They advance in turn by one page, and each step
// prefetches what the next one reads, so that their cache misses overlap.
type searchBatch struct {
	searches []search
	keyBytes []byte
	// queue holds the descents in the order of their steps. blocked holds those whose child is on disk or packed.
	queue, blocked []descent
	loads          loadList
	prefetches     prefetchQueue
}

func (b *searchBatch) reset() {
	b.searches, b.keyBytes, b.queue, b.blocked = b.searches[:0], b.keyBytes[:0], b.queue[:0], b.blocked[:0]
}

func (b *searchBatch) getKey(index int32) []byte {
	return b.keyBytes[b.searches[index].keyStart:b.searches[index].keyEnd]
}

// add appends a search. The searches of one tree are adjacent, and the first has a nil previousKey.
func (b *searchBatch) add(key, previousKey []byte, maxLabelBits int, parts trie.PartMask, resultIndex int) {
	sharedBits := 0
	if previousKey != nil {
		sharedBits = min(countSharedBits(key, previousKey), maxLabelBits, int(b.searches[len(b.searches)-1].maxLabelBits))
	}
	start := len(b.keyBytes)
	b.keyBytes, b.searches = append(b.keyBytes, key...), append(b.searches, search{})
	added := &b.searches[len(b.searches)-1]
	added.keyStart, added.keyEnd, added.maxLabelBits, added.sharedBits = uint32(start), uint32(len(b.keyBytes)), int32(maxLabelBits), int32(sharedBits)
	added.parts, added.resultIndex = parts, int32(resultIndex)
}

// start queues the descent of the last count searches from the top page of their tree.
func (b *searchBatch) start(top pageIndex, count int) {
	if end := len(b.searches); count > 0 {
		b.queue = append(b.queue, descent{path: itemFlag.getSet(), page: top, start: int32(end - count), end: int32(end)})
	}
}

// maxBatchSearchCount keeps the pages of a batch within the CPU's second-level cache.
const maxBatchSearchCount = 256

// addKeys adds a search for each key. Unless results is nil, it runs them, and sets the elements
// of results whose keys exist.
func (p *Prover) addKeys(tree string, keys [][]byte, parts trie.PartMask, results []trie.Entry) error {
	if len(keys) == 0 {
		return nil
	}
	top := p.opened.selectTree(p.snapshot, tree)
	for start := 0; top != noPage && start < len(keys); start += maxBatchSearchCount {
		group := keys[start:min(start+maxBatchSearchCount, len(keys))]
		var previousKey []byte
		for index, key := range group {
			if results == nil {
				index = -1 - start
			}
			p.searches.add(key, previousKey, 8*len(key), parts, start+index)
			previousKey = key
		}
		if p.searches.start(top, len(group)); results != nil || len(p.searches.searches) >= maxBatchSearchCount {
			if err := p.runSearches(results); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchBounds opens the nodes that a bound of one of ranges lies inside.
func (p *Prover) searchBounds(tree string, ranges ...trie.Range) error {
	top, count := noPage, 0
	var previous []byte
	for _, r := range ranges {
		if r.IsEmpty() {
			continue
		}
		top = p.opened.selectTree(p.snapshot, tree)
		for _, bound := range [...][]byte{r.Start, r.End} {
			if top != noPage && len(bound) > 0 {
				p.searches.add(bound, previous, getMaxLabelBits(bound), 0, -1)
				previous, count = bound, count+1
			}
		}
	}
	p.searches.start(top, count)
	return p.runSearches(nil)
}

// runSearches completes all searches.
func (p *Prover) runSearches(results []trie.Entry) error {
	b := &p.searches
	defer b.reset()
	b.keyBytes = binary.BigEndian.AppendUint64(b.keyBytes, 0) // A word can be read from any key's end.
	for next := 0; next < len(b.queue); {
		// A round ends with the prefetches that the next one needs.
		for roundEnd := len(b.queue); next < roundEnd; next++ {
			p.advanceDescent(&b.queue[next], results)
		}
		if b.prefetches.flush(); next == len(b.queue) && len(b.blocked) > 0 {
			if err := p.loadBlockedChildren(); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceDescent compares the prefixes on the path of d, opens it, and enters its item.
func (p *Prover) advanceDescent(d *descent, results []trie.Entry) {
	b, opened, index := &p.searches, &p.opened.pages[d.page], int(d.item)
	current, key := opened.page, b.getKey(d.start)
	var sharedBits int
	if current.height == 0 {
		sharedBits = countSharedBits(key, current.getKey(index))
	} else {
		// Whole words are the fastest to compare. What follows the key and the id lies beyond the label.
		length, keyStart := min(int(d.labelBits)>>3, len(key))|7+1, int(b.searches[d.start].keyStart)
		sharedBits = countSharedBits(b.keyBytes[keyStart:keyStart+length], current.getData(index)[:length])
	}
	if labelBits := min(sharedBits, int(b.searches[d.start].maxLabelBits)); labelBits < int(d.labelBits) {
		// All searches of the run leave the tree at the same node.
		_, path, _ := current.followKey(key, labelBits)
		opened.positions, opened.comparedItems = opened.positions|path, opened.comparedItems|1<<index
		return
	}
	if opened.positions |= d.path; current.height == 0 {
		p.finishDescent(d, opened, sharedBits, results)
	} else if link := opened.links[index]; link != 0 {
		p.splitDescent(pageIndex(link), d.start, d.end)
	} else if child := current.getResidentChild(index); child != nil {
		child.markUsed()
		p.splitDescent(p.opened.linkChild(d.page, index, child), d.start, d.end)
	} else {
		b.blocked = append(b.blocked, *d)
	}
}

// splitDescent queues a descent for each run of the searches from start to end, exclusive, in a page
// whose label they start with.
func (p *Prover) splitDescent(index pageIndex, start, end int32) {
	b, current := &p.searches, p.opened.pages[index].page
	for start < end {
		position, path, labelBits := current.prefetchPath(b.getKey(start), &b.prefetches)
		item := position.index()
		if current.height > 0 {
			if child := current.getResidentChild(item); child != nil {
				b.prefetches.addHeader(child, current.getSlot(item).childHeight)
			}
		} else if b.searches[start].parts != 0 {
			offset := int(current.getSlot(item).offset)
			current.prefetchToLevel2(offset, min(int(current.getSlot(item+1).offset), offset+maxPrefetchedItemBytes))
		}
		runEnd := start + 1
		for runEnd < end && int(b.searches[runEnd].sharedBits) >= labelBits {
			runEnd++
		}
		b.queue = append(b.queue, descent{})
		added := &b.queue[len(b.queue)-1]
		added.path, added.page, added.start, added.end, added.labelBits, added.item = path, index, start, runEnd, uint16(labelBits), uint8(item)
		start = runEnd
	}
}

// finishDescent finds the searches of d whose key is that of its entry, with which the first shares sharedBits.
func (p *Prover) finishDescent(d *descent, leaf *openedPage, sharedBits int, results []trie.Entry) {
	b, key := &p.searches, leaf.page.getKey(int(d.item))
	for index := d.start; index < d.end; index++ {
		next := &b.searches[index]
		if index > d.start && int(next.sharedBits) <= sharedBits {
			sharedBits = countSharedBits(b.getKey(index), key)
		}
		if sharedBits == 8*len(key) && int(next.keyEnd-next.keyStart) == len(key) {
			if leaf.revealParts(int(d.item), next.parts); next.resultIndex >= 0 {
				results[next.resultIndex] = p.newEntry(key, leaf.page.getValue(int(d.item)))
			}
		}
	}
}

// loadBlockedChildren reads the children that the blocked descents wait for, concurrently, and
// queues those descents again.
func (p *Prover) loadBlockedChildren() error {
	b := &p.searches
	defer b.loads.reset()
	for index := range b.blocked {
		d := &b.blocked[index]
		d.loadIndex = int32(b.loads.add(p.opened.getTree(d.page), p.opened.pages[d.page].page, int(d.item)))
	}
	if err := loadChildren(b.loads.loads); err != nil {
		return err
	}
	for _, d := range b.blocked {
		if p.opened.pages[d.page].links[d.item] == 0 {
			p.opened.linkChild(d.page, int(d.item), b.loads.loads[d.loadIndex].child)
		}
	}
	b.queue, b.blocked = append(b.queue, b.blocked...), b.blocked[:0]
	return nil
}
