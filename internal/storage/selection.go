package storage

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// selectionSet holds the selections of one tree as sorted bounds and the intervals between them.
// A selection opens a label exactly if one of its bounds lies inside the label or if it covers the
// interval that the label lies in, so a descent needs only the range of bounds inside each label.
type selectionSet struct {
	bounds []bound
	// ranges are the selections that cover intervals: neither single keys nor aggregates.
	ranges []trie.Selection
	// intervals[i] describes the keys below bounds[i] and at least bounds[i-1]. It is set by sort.
	intervals []interval
	sorter    keySorter
	unsorted  []bound
}

// bound is a bound of a range. A single key needs only one, its successor.
type bound struct {
	key []byte
	// parts is what a lookup of the predecessor of key reveals.
	parts trie.PartMask
}

type interval struct {
	covered bool
	parts   trie.PartMask
}

func (s *selectionSet) reset() { s.bounds, s.ranges = s.bounds[:0], s.ranges[:0] }

func (s *selectionSet) addKey(successor []byte, parts trie.PartMask) {
	s.bounds = append(s.bounds, bound{key: successor, parts: parts})
}

func (s *selectionSet) addRange(selection trie.Selection) {
	if len(selection.Start) > 0 {
		s.bounds = append(s.bounds, bound{key: selection.Start})
	}
	if selection.End != nil {
		s.bounds = append(s.bounds, bound{key: selection.End})
	}
	if !selection.AggregateOnly {
		s.ranges = append(s.ranges, selection)
	}
}

func (s *selectionSet) sort() {
	s.unsorted, s.bounds = s.bounds, s.unsorted[:0]
	for _, entry := range s.sorter.sort(len(s.unsorted), func(index int) []byte { return s.unsorted[index].key }) {
		s.bounds = append(s.bounds, s.unsorted[entry])
	}
	s.intervals = slices.Grow(s.intervals[:0], len(s.bounds)+1)[:len(s.bounds)+1]
	clear(s.intervals)
	for _, selection := range s.ranges {
		for index := s.findInterval(selection.Start, 0, len(s.bounds)); index < len(s.intervals); index++ {
			if index > 0 && selection.End != nil && bytes.Compare(s.bounds[index-1].key, selection.End) >= 0 {
				break
			}
			s.intervals[index] = interval{true, s.intervals[index].parts | selection.Parts}
		}
	}
}

// findInterval returns the interval of key, given that it lies between low and high, inclusive.
func (s *selectionSet) findInterval(key []byte, low, high int) int {
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(s.bounds[middle].key, key) > 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// boundRange is the bounds inside a label, from low to high, exclusive. If there is none, the label
// lies in interval low.
type boundRange struct{ low, high int }

func (s *selectionSet) opens(r boundRange) bool { return r.low < r.high || s.intervals[r.low].covered }

// getRevealedParts returns the parts to reveal of the leaf with this key and these bounds.
func (s *selectionSet) getRevealedParts(key []byte, r boundRange) trie.PartMask {
	index := s.findInterval(key, r.low, r.high)
	parts := s.intervals[index].parts
	for ; index < r.high; index++ {
		successor := s.bounds[index].key
		if len(successor) != len(key)+1 || successor[len(key)] != 0 || !bytes.Equal(successor[:len(key)], key) {
			break
		}
		parts |= s.bounds[index].parts
	}
	return parts
}

// narrow returns the bounds of r that lie inside label.
func (s *selectionSet) narrow(r boundRange, label trie.Label) boundRange {
	for r.low < r.high {
		position := label.Locate(s.bounds[r.low].key)
		if position == trie.After {
			return boundRange{r.low, r.low}
		}
		if position == trie.Inside {
			break
		}
		r.low++
	}
	for r.low+1 < r.high && label.Locate(s.bounds[r.high-1].key) == trie.After {
		r.high--
	}
	return r
}

// split returns the bounds of each child of a node that splits at bit. The bounds of r lie inside
// the node's prefix.
func (s *selectionSet) split(r boundRange, bit int) (left, right boundRange) {
	low, high := r.low, r.high
	for low < high {
		if middle := (low + high) / 2; trie.GetBit(s.bounds[middle].key, bit) == 1 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return s.skipMinimum(boundRange{r.low, low}, bit), s.skipMinimum(boundRange{low, r.high}, bit)
}

// skipMinimum drops the bounds that equal the smallest member of the label that ends with bit.
func (s *selectionSet) skipMinimum(r boundRange, bit int) boundRange {
	for ; r.low < r.high; r.low++ {
		if key := s.bounds[r.low].key; len(key) != bit>>3+1 || key[bit>>3]&(0x7f>>(bit&7)) != 0 {
			break
		}
	}
	return r
}
