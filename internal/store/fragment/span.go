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
func (f *Fragment) getChildren(s span) [2]span {
	index := s.position.GetIndex()
	children, split := f.GetBranch(index).Children, uint8(index+1)
	return [2]span{{children[0], s.start, split}, {children[1], split, s.end}}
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

// fork is the top node of an old span after its changes, unless one side turns out empty.
type fork struct {
	bit     int
	spans   [2]span
	changes [2]Changes
}

// findFork returns the node above old and changes. Together they have at least two keys. f may be nil if old is empty.
func (f *Fragment) findFork(result *fork, old span, changes Changes) {
	result.spans = [2]span{}
	if old.countItems() == 0 {
		result.bit = changes.findCritBit()
	} else {
		bit, side := NoBit, 0
		if len(changes) > 0 {
			bit, side = changes.FindDivergence()
		}
		if result.bit = f.getBit(old); bit < result.bit {
			result.bit = bit
			result.spans[1-side] = old
		} else {
			result.spans = f.getChildren(old)
		}
	}
	result.changes = changes.Split(result.bit)
}

// CountItemsBefore returns the number of items whose keys are less than that of change, which reaches f.
func (f *Fragment) CountItemsBefore(change *Change) int {
	current := f.getRootSpan()
	for bit := f.getBit(current); bit < int(change.Bit); bit = f.getBit(current) {
		current = f.getChildren(current)[trie.GetBit(change.Key, bit)]
	}
	if change.Bit != NoBit && trie.GetBit(change.Key, int(change.Bit)) == 1 {
		return int(current.end)
	}
	return int(current.start)
}
