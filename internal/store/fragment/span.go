package fragment

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// span is a subtree inside a fragment: a position, and the items below it from start to end, exclusive.
// The zero value is the empty subtree.
type span struct {
	position   Position
	start, end uint8
}

func (s span) countItems() int { return int(s.end - s.start) }

func (f *Fragment) getRootSpan() span { return span{f.root, 0, f.itemCount} }

// getBit returns the crit bit of the non-empty span s, or NoBit if it is one item.
func (f *Fragment) getBit(s span) int {
	if s.position.IsItem() {
		return NoBit
	}
	return int(f.GetBranch(s.position.GetIndex()).Bit)
}

// getChildren returns the children of s, which is a branch.
func (f *Fragment) getChildren(s span) (left, right span) {
	index := s.position.GetIndex()
	branch, split := f.GetBranch(index), uint8(index+1)
	return span{branch.Children[0], s.start, split}, span{branch.Children[1], split, s.end}
}

// getOffset returns where the item at index starts, or the end of f for the index after the last.
func (f *Fragment) getOffset(index uint8) int {
	if index == f.itemCount {
		return int(f.byteCount)
	}
	return int(f.getSlot(int(index)).offset)
}

// countBytes returns the total length of the keys and values of s. f may be nil if s is empty.
func (f *Fragment) countBytes(s span) int {
	if s.countItems() == 0 {
		return 0
	}
	return f.getOffset(s.end) - f.getOffset(s.start)
}

// CountBytes returns the total length of the keys and values.
func (f *Fragment) CountBytes() int { return f.countBytes(f.getRootSpan()) }

// findFork returns the crit bit of old after changes, unless one side turns out empty, and the part of old on each side.
// Together they have at least two keys. f may be nil if old is empty.
func (f *Fragment) findFork(old span, changes Changes) (bit int, left, right span) {
	if old.countItems() == 0 {
		return changes.findCritBit(), span{}, span{}
	}
	bit = f.getBit(old)
	if len(changes) > 0 {
		if newBit, side := changes.FindDivergence(); newBit < bit && side == 0 {
			return newBit, span{}, old
		} else if newBit < bit {
			return newBit, old, span{}
		}
	}
	left, right = f.getChildren(old)
	return bit, left, right
}

// CountItemsBefore returns the number of items whose keys are less than that of change, which reaches f.
func (f *Fragment) CountItemsBefore(change *Change) int {
	current := f.getRootSpan()
	for bit := f.getBit(current); bit < int(change.Bit); bit = f.getBit(current) {
		left, right := f.getChildren(current)
		if current = left; trie.GetBit(change.Key, bit) == 1 {
			current = right
		}
	}
	if change.Bit != NoBit && trie.GetBit(change.Key, int(change.Bit)) == 1 {
		return int(current.end)
	}
	return int(current.start)
}
