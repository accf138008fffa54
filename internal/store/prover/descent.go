package prover

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// completeSearches ends all searches of b, with one round of loads for each level of stubs.
func (v *traversal) completeSearches(b *searchBatch) error {
	for v.advanceSearches(b); len(b.pending) > 0; v.advanceSearches(b) {
		for _, d := range b.pending {
			v.requestPath(d.node, v.getPathKey(b, d))
		}
		if err := v.loadRequested(); err != nil {
			return err
		}
	}
	return nil
}

// getPathKey returns the key whose path is all that the blocked descent d needs of its leaf, or nil.
func (v *traversal) getPathKey(b *searchBatch, d descent) []byte {
	first := &b.list[d.start]
	if d.end > d.start+1 || v.prunedLeaves[d.node] != 0 || v.precedesCommit && !first.isInside {
		return nil
	}
	return b.getKey(first)
}

// maxGroupLength is the number of searches at which a group of descents ends. Their nodes fit in the CPU's second-level cache.
const maxGroupLength = 128

// searchScratch holds a group of descents. It has at most one for each search, so a byte indexes them.
type searchScratch struct {
	descents     [256]activeDescent
	descentCount uint8
	// The lists hold the descents by their stage.
	descending, stopped                    descentList
	atStubs, atFragments, atItems, blocked []descent
}

// activeDescent is a descent with what a step reads.
type activeDescent struct {
	descent
	reference node.Reference
	// keyStart and keyEnd delimit the key of its first search in searchBatch.keys.
	keyStart, keyEnd uint32
}

// descentList holds indexes into searchScratch.descents.
type descentList struct {
	indexes [256]uint8
	count   uint8
}

func (l *descentList) add(index uint8) {
	l.indexes[l.count] = index
	l.count++
}

// startDescent adds d to the descents that pass inner nodes.
func (v *traversal) startDescent(b *searchBatch, d *descent) {
	active, first := &v.descents[v.descentCount], &b.list[d.start]
	active.node, active.start, active.end, active.sharedBits = d.node, d.start, d.end, d.sharedBits
	active.reference = v.nodes[d.node].reference
	active.keyStart = first.keyStart
	active.keyEnd = first.keyStart + first.keyBytes
	v.descending.add(v.descentCount)
	v.descentCount++
}

// advanceSearches ends the searches of b that need no load. Each stage runs for a whole group of descents, and prefetches
// what the next one reads, so that their cache misses overlap.
func (v *traversal) advanceSearches(b *searchBatch) {
	b.keys = binary.BigEndian.AppendUint64(b.keys, 0) // A word can be read from the end of any key.
	v.blocked = v.blocked[:0]
	for pending := b.pending; len(pending) > 0; {
		for searchCount := uint32(0); len(pending) > 0 && searchCount < maxGroupLength; pending = pending[1:] {
			searchCount += pending[0].end - pending[0].start
			v.startDescent(b, &pending[0])
		}
		for v.atFragments = v.atFragments[:0]; v.descending.count > 0; {
			v.descendInnerNodes(b)
			v.passStubs(b)
		}
		v.descendFragments(b)
		v.compareItems(b)
	}
	b.pending = append(b.pending[:0], v.blocked...)
}

// descendInnerNodes moves the descents to their stubs or fragments, one level in each round.
func (v *traversal) descendInnerNodes(b *searchBatch) {
	v.atStubs = v.atStubs[:0]
	for v.descending.count > 0 {
		v.stepDescents(b.keys)
		for _, index := range v.stopped.indexes[:v.stopped.count] {
			switch d := &v.descents[index]; d.reference.GetType() {
			case node.StubType:
				v.prefetches.add(slab.Address(d.reference) + cacheLineBytes)
				v.atStubs = append(v.atStubs, d.descent)
			case node.FragmentType:
				prefetchSkeleton(fragment.Get(d.reference), cacheLineBytes)
				v.atFragments = append(v.atFragments, d.descent)
			default:
				bitCount, end := int32(d.reference.GetHeader().Bit)+1, d.end
				d.end, d.sharedBits = b.findRunEnd(d.start, end, bitCount)
				for next := (descent{node: d.node, end: d.end}); next.end < end; v.startDescent(b, &next) {
					next.start = next.end
					next.end, next.sharedBits = b.findRunEnd(next.start, end, bitCount)
				}
				v.descending.add(index)
			}
		}
		v.stopped.count = 0
	}
	v.prefetches.flush()
	v.descentCount = 0
}

// stepDescents moves each descent down one level, or to v.stopped if it has left the inner nodes or has to split.
func (v *traversal) stepDescents(keys []byte) {
	count := int(v.descending.count)
	v.descending.count = 0
	// A sole descent takes many levels, because nothing could overlap its misses.
	levelCount := 1
	if count == 1 {
		levelCount = maxSoleLevelCount
	}
	v.nodes = slices.Grow(v.nodes, count*levelCount)
	for _, index := range v.descending.indexes[:count] {
		if v.stepDescent(&v.descents[index], keys, levelCount) {
			v.descending.add(index)
		} else {
			v.stopped.add(index)
		}
		v.prefetches.flushBatch()
	}
	v.prefetches.flush()
}

const maxSoleLevelCount = 8

// stepDescent moves d down by up to levelCount new nodes, and reports whether it can continue. Visited nodes are in the CPU
// cache, so it does not count them. It calls no function, so that its state stays in registers, and requires room in v.nodes.
func (v *traversal) stepDescent(d *activeDescent, keys []byte, levelCount int) (canContinue bool) {
	reference, index := d.reference, d.node
	for reference.GetType() == node.InnerType {
		inner := reference.GetInner()
		bit := uint32(inner.Bit)
		if int32(bit) >= d.sharedBits {
			break
		}
		// Past the end of a key, either child leads to a closest entry.
		side := keys[min(d.keyStart+bit>>3, d.keyEnd)] >> (^bit & 7) & 1
		link := &v.nodes[index].children[side]
		if *link != noNode {
			index = *link
			reference = v.nodes[index].reference
			continue
		}
		child := len(v.nodes)
		*link = nodeIndex(child)
		reference = inner.Children[side].Load()
		v.nodes = v.nodes[:child+1]
		v.nodes[child].initialize(reference, index, bit)
		index = nodeIndex(child)
		v.prefetches.addPair(slab.Address(reference), slab.Address(inner.Children[side^1].Load()), v.loadsNeighbors)
		if levelCount--; levelCount == 0 {
			canContinue = true
			break
		}
	}
	d.reference = reference
	d.node = index
	return canContinue
}

// passStubs compares the descents with the labels of their stubs. Each ends, is blocked, or continues in the leaf.
func (v *traversal) passStubs(b *searchBatch) {
	for _, rest := range v.atStubs {
		visited := &v.nodes[rest.node]
		reference := visited.reference
		if reference.GetType() != node.StubType { // Another descent has entered it.
			v.startDescent(b, &rest)
			continue
		}
		stub := reference.GetStub()
		for label := stub.GetLabel(); rest.start < rest.end; {
			d, first := rest, &b.list[rest.start]
			result := compareKey(b.getKey(first), int(first.maxLabelBits), label, stub.GetCount())
			needsLeaf := result.isInside || v.loadsNeighbors && min(result.sharedBits, first.maxLabelBits) >= int32(visited.labelBits)
			if needsLeaf && (visited.reference != reference || v.enterStub(d.node)) {
				v.prefetches.addNode(visited.reference)
				v.prefetches.flushBatch()
				v.startDescent(b, &d)
				break
			}
			first.searchResult = searchResult{node: d.node, comparison: result, stub: reference, isBlocked: needsLeaf}
			if needsLeaf && (!v.precedesCommit || result.isInside && v.trees[0].canChangePath(stub, b.getKey(first))) {
				v.searchPrunedLeaf(first, b.getKey(first))
			}
			d.end, d.sharedBits = b.findRunEnd(d.start, d.end, first.sharedBits+1)
			if rest.start = d.end; first.isBlocked {
				v.blocked = append(v.blocked, d)
			}
			for index := d.start + 1; index < d.end; index++ {
				b.list[index].isRedundant = true
			}
		}
	}
	v.prefetches.flush()
}

const maxPrefetchedItemBytes = 1 << 10

// descendFragments moves the descents to their items. It prefetches those, and the hashes beside their paths.
func (v *traversal) descendFragments(b *searchBatch) {
	v.atItems = v.atItems[:0]
	for index := range v.atFragments {
		whole := &v.atFragments[index]
		f := v.getFragment(whole.node)
		for start := whole.start; start < whole.end; {
			first := &b.list[start]
			first.searchResult = searchResult{}
			first.node = whole.node
			first.isInFragment = true
			v.followKey(f, b.keys[first.keyStart:], first)
			f.MarkUsed(int(first.itemIndex))
			if data := getItemData(f, int(first.itemIndex)); first.parts != 0 {
				slab.PrefetchRange(getAddress(data), min(len(data), maxPrefetchedItemBytes))
			} else {
				v.prefetches.add(getAddress(data))
				v.prefetches.add(getAddress(data) + slab.Address(min(len(data), cacheLineBytes)-1))
			}
			v.prefetches.flushBatch()
			end, _ := b.findRunEnd(start, whole.end, int32(first.itemLabelBits))
			v.atItems = append(v.atItems, descent{start: start, end: end})
			start = end
		}
	}
	v.prefetches.flush()
}

// followKey sets the item and the path of s. key is that of s, followed by at least a word.
func (v *traversal) followKey(f *fragment.Fragment, key []byte, s *search) {
	// Each step waits for the one before it, so the key's bits are kept in a register.
	var window, path uint64
	position, bit, windowStart := f.GetRoot(), -1, -64
	count := v.prefetches.count
	for !position.IsItem() {
		branch := f.GetBranch(position.GetIndex())
		if bit = int(branch.Bit); bit-windowStart >= 64 {
			window = binary.BigEndian.Uint64(key[min(bit>>3, int(s.keyBytes)):])
			windowStart = bit &^ 7
		}
		left, difference := branch.Children[0], branch.Children[0]^branch.Children[1]
		path |= 1 << position.GetIndex()
		position = left ^ difference&fragment.Position(int64(window<<((bit-windowStart)&63))>>63)
		v.prefetches.addresses[count], _ = f.LocateHash(position ^ difference)
		count++
	}
	if v.loadsNeighbors {
		v.prefetches.count = count
	}
	s.itemIndex = uint8(position.GetIndex())
	s.itemLabelBits = uint16(bit + 1)
	s.path = path
}

// compareItems ends the descents that have reached their items.
func (v *traversal) compareItems(b *searchBatch) {
	for position := range v.atItems {
		start, end := v.atItems[position].start, v.atItems[position].end
		previous := &b.list[start]
		itemKey := getItemKey(v.getFragment(previous.node), int(previous.itemIndex))
		for index := start; index < end; index++ {
			s := &b.list[index]
			if index > start {
				if s.isRedundant = s.previousBits > previous.sharedBits; s.isRedundant {
					continue
				}
				s.searchResult = previous.searchResult
				previous = s
			}
			s.compareWithEntry(b.getKey(s), itemKey)
		}
	}
}

// getFoundEntry returns the entry with the key of the ended search s, or nil.
func (v *traversal) getFoundEntry(s *search) ([]byte, trie.Value) {
	if !s.isFound {
		return nil, nil
	}
	data := getItemData(v.getSearchFragment(s), int(s.itemIndex))
	return data[:s.keyBytes:s.keyBytes], data[s.keyBytes:]
}
