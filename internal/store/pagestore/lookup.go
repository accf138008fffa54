package pagestore

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// lookupGroupSize is the number of descents whose cache misses overlap.
const lookupGroupSize = 128

// Prefetch loads the pages that a commit of keys will change, with concurrent disk reads. It stops when the cache has no space.
func (t Tree) Prefetch(keys [][]byte) (err error) {
	store := t.snapshot.store
	for chunk := range slices.Chunk(keys, store.getLoadKeyCount()) {
		if err == nil && !store.isPoolExhausted() {
			err = t.findLeaves(chunk, make([]*page, len(chunk)), (*page).canChildReceive)
		}
	}
	return err
}

// childFilter reports whether a descent for key needs the child at index of p, to which its crit bits lead.
type childFilter func(p *page, index int, key []byte) bool

// canChildReceive reports whether a commit passes key to the child at index. Unlike canChildHold, it admits
// a key outside the child's id, such as one with a later timestamp than all of the child's.
func (p *page) canChildReceive(index int, key []byte) bool {
	return countSharedBits(key, p.getKey(index)) >= p.getLabelBits(index)
}

// findLeaves sets each element of leaves to the leaf of the key with the same index, or to nil if
// needsChild rejects a page on disk.
func (t *Tree) findLeaves(keys [][]byte, leaves []*page, needsChild childFilter) error {
	if t.top == nil {
		clear(leaves)
		return nil
	}
	if t.descendInMemory(keys, leaves) {
		return nil
	}
	return t.descendOnDisk(keys, leaves, needsChild)
}

// descendInMemory sets each element of pages to the last page in memory on the path of its key, and
// reports whether all are leaves.
func (t *Tree) descendInMemory(keys [][]byte, pages []*page) bool {
	isComplete := true
	for start := 0; start < len(keys); start += lookupGroupSize {
		end := min(start+lookupGroupSize, len(keys))
		isComplete = t.descendGroup(keys[start:end], pages[start:end]) && isComplete
	}
	return isComplete
}

// descendGroup advances all descents by one page in each round, so that their cache misses overlap.
func (t *Tree) descendGroup(keys [][]byte, pages []*page) (isComplete bool) {
	var buffer [lookupGroupSize]uint8
	active, first := buffer[:len(keys)], t.descendSharedPath(keys)
	for index := range keys {
		active[index], pages[index] = uint8(index), first
	}
	for isComplete = true; len(active) > 0; {
		remaining := active[:0]
		var previous *page
		previousIndex := 0
		for _, keyIndex := range active {
			p := pages[keyIndex]
			index := p.findItem(keys[keyIndex])
			isRepeated := p == previous && index == previousIndex
			if p != previous {
				p.markUsed()
			}
			previous, previousIndex = p, index
			if !p.isInner() {
				if start := int(p.getSlot(index).offset); !isRepeated {
					p.prefetch(start, min(int(p.getSlot(index+1).offset), start+maxPrefetchedItemBytes))
				}
				continue
			}
			child := p.getResidentChild(index)
			if child == nil {
				isComplete = false
				continue
			}
			if pages[keyIndex], remaining = child, append(remaining, keyIndex); isRepeated {
				continue
			} else if p.getSlot(index).childHeight > 0 {
				child.prefetch(-childLinkBytes, searchBytes)
			} else {
				child.prefetch(0, searchBytes)
			}
		}
		active = remaining
	}
	return isComplete
}

const maxPrefetchedItemBytes = 1 << 10

// descendSharedPath returns a page on the paths of all keys, such as the one above a user's likes.
func (t *Tree) descendSharedPath(keys [][]byte) *page {
	first, sharedBits := keys[0], 8*len(keys[0])
	for _, key := range keys[1:] {
		sharedBits = min(sharedBits, countSharedBits(first, key))
	}
	p := t.top
	for p.isInner() {
		index := p.findItem(first)
		child := p.getResidentChild(index)
		if child == nil || p.getLabelBits(index) > sharedBits {
			break
		}
		p.markUsed()
		p = child
	}
	return p
}

// descendOnDisk finishes the descents of pages, with one round of concurrent reads for each missing level.
func (t *Tree) descendOnDisk(keys [][]byte, pages []*page, needsChild childFilter) error {
	var loads loadList
	// loadIndexes holds the load that each descent waits for, or -1.
	loadIndexes := make([]int, len(keys))
	for {
		loads.reset()
		for keyIndex, p := range pages {
			for loadIndexes[keyIndex] = -1; p != nil && p.isInner() && loadIndexes[keyIndex] < 0; {
				index := p.findItem(keys[keyIndex])
				if child := p.getResidentChild(index); child != nil {
					p = child
					p.markUsed()
				} else if needsChild(p, index, keys[keyIndex]) {
					loadIndexes[keyIndex] = loads.add(t, p, index)
				} else {
					p = nil
				}
			}
			pages[keyIndex] = p
		}
		if len(loads.loads) == 0 {
			return nil
		}
		if err := loadChildren(loads.loads); err != nil {
			return err
		}
		for keyIndex, loadIndex := range loadIndexes {
			if loadIndex >= 0 {
				pages[keyIndex] = loads.loads[loadIndex].child
			}
		}
	}
}

// GetAll appends the value of each of keys, or nil if it is absent. Unlike calls to Get, its cache
// misses and disk reads overlap.
func (t Tree) GetAll(destination []trie.Value, keys [][]byte) ([]trie.Value, error) {
	leaves := make([]*page, len(keys))
	if err := t.findLeaves(keys, leaves, (*page).canChildHold); err != nil {
		return destination, err
	}
	for keyIndex, leaf := range leaves {
		destination = append(destination, leaf.findValue(keys[keyIndex]))
	}
	return destination, nil
}
