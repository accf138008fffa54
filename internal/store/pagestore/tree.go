package pagestore

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Tree reads one tree of a snapshot. Keys and values that it returns are read-only, and valid
// until the snapshot expires.
type Tree struct {
	treeState
	snapshot *Snapshot
	readers  *engine.ReaderPool
	caching  cachingMode
	// beforeRead, unless nil, is called before each batch of disk reads, which its error cancels.
	beforeRead func([]*childLoad) error
}

// Get returns the value of key.
func (t Tree) Get(key []byte) (value trie.Value, found bool, err error) {
	leaf, err := t.findLeaf(t.top, key)
	value = leaf.findValue(key)
	return value, value != nil, err
}

// findValue returns the value of key in the leaf p, or nil. p may be nil.
func (p *page) findValue(key []byte) trie.Value {
	if p == nil {
		return nil
	}
	index := p.findItem(key)
	if p.height == bucketHeight {
		return record.Find(getPackedEntries(p.getValue(index)), key)
	}
	if bytes.Equal(p.getKey(index), key) {
		return p.getValue(index)
	}
	return nil
}

// findLeaf returns the leaf below p that can hold key, or nil if an id shows that none can.
func (t *Tree) findLeaf(p *page, key []byte) (_ *page, err error) {
	for p != nil && p.isInner() {
		index := p.findItem(key)
		if p.getResidentChild(index) == nil && !p.canChildHold(index, key) {
			return nil, nil
		}
		if p, err = t.getChild(p, index); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *page) canChildHold(index int, key []byte) bool {
	label := record.GetIDLabel(p.getKey(index))
	return countSharedBits(key, label.Key) >= label.Bits
}

// span is the items of a page that overlap a range, from start to end, exclusive. first and last
// keep the bounds that cut the first and the last of them.
type span struct {
	start, end  int
	first, last []byte
	// startPath and endPath hold the positions whose labels the range's Start and End lie inside.
	startPath, endPath positionSet
}

func (p *page) findSpan(r trie.Range) span {
	result := span{end: int(p.count)}
	var inside bool
	if len(r.Start) > 0 {
		if result.start, inside, result.startPath = p.locate(r.Start); inside {
			result.first = r.Start
		}
	}
	if inside && r.End != nil && countSharedBits(r.Start, r.End) >= record.GetIDLabel(p.getKey(result.start)).Bits {
		result.end, result.last, result.endPath = result.start+1, r.End, result.startPath
	} else if r.End != nil {
		if result.end, inside, result.endPath = p.locate(r.End); inside {
			result.end, result.last = result.end+1, r.End
		}
	}
	return result
}

// getChildRange returns the bounds that still apply below the item at index.
func (s *span) getChildRange(index int) (r trie.Range) {
	if index == s.start {
		r.Start = s.first
	}
	if index == s.end-1 {
		r.End = s.last
	}
	return r
}

// Aggregate returns the aggregate of r. Count is valid for every kind of tree.
func (t Tree) Aggregate(r trie.Range) (trie.Aggregate, error) {
	if t.top == nil || r.IsEmpty() {
		return trie.Aggregate{}, nil
	}
	return t.aggregatePage(t.top, r)
}

func (t *Tree) aggregatePage(p *page, r trie.Range) (total trie.Aggregate, err error) {
	items := p.findSpan(r)
	if p.height == 0 {
		return p.summarize(t.kind, items.start, items.end).Aggregate, nil
	}
	for index := items.start; index < items.end; index++ {
		part := decodeSummary(p.getValue(index)).Aggregate
		if childRange := items.getChildRange(index); childRange.Start != nil || childRange.End != nil {
			child, err := t.getChild(p, index)
			if err == nil {
				part, err = t.aggregatePage(child, childRange)
			}
			if err != nil {
				return trie.Aggregate{}, err
			}
		}
		total = total.Add(part)
	}
	return total, nil
}

// selectKey returns the key that follows the first offset keys of r, or nil.
func (t *Tree) selectKey(r trie.Range, descending bool, offset uint64) ([]byte, error) {
	inRange, err := t.Aggregate(r)
	if err != nil || offset >= inRange.Count {
		return nil, err
	}
	below, err := t.Aggregate(trie.Range{End: append([]byte{}, r.Start...)})
	if err != nil {
		return nil, err
	}
	rank := below.Count + offset
	if descending {
		rank = below.Count + inRange.Count - 1 - offset
	}
	p := t.top
	for p.height > 0 {
		index := 0
		for ; rank >= decodeSummary(p.getValue(index)).Count; index++ {
			rank -= decodeSummary(p.getValue(index)).Count
		}
		if p, err = t.getChild(p, index); err != nil {
			return nil, err
		}
	}
	return p.getKey(int(rank)), nil
}

// listSubtrees cuts the tree into the largest subtrees of pages that hold at most maxBytes or are
// a leaf. The items point to no page.
func (t *Tree) listSubtrees(maxBytes uint64) ([]item, error) {
	var subtrees []item
	var memory arena
	var visit func(p *page) error
	visit = func(p *page) error {
		for index := range int(p.count) {
			total, height := decodeSummary(p.getValue(index)), p.getSlot(index).childHeight
			if total.byteCount > maxBytes && height >= minInnerHeight {
				child, err := t.getChild(p, index)
				if err != nil {
					return err
				}
				if height = child.height; child.isInner() {
					if err := visit(child); err != nil {
						return err
					}
					continue
				}
			}
			subtrees = append(subtrees, memory.newChildItem(t.kind, p.getKey(index), height, p.getItemHash(index), total, nil))
		}
		return nil
	}
	if t.top == nil {
		return nil, nil
	}
	err := visit(t.top)
	return subtrees, err
}
