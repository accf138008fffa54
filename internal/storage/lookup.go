package storage

// lookupGroupSize is the number of descents whose cache misses overlap.
const lookupGroupSize = 64

// Prefetch loads the pages that hold keys, with concurrent disk reads.
func (t Tree) Prefetch(keys [][]byte) error {
	return t.findLeafPages(keys, make([]*page, len(keys)))
}

// findLeafPages sets each element of leaves as findLeafPage would for the key with the same index.
// It advances the descents one page at a time, so that their cache misses and disk reads overlap.
func (t *Tree) findLeafPages(keys [][]byte, leaves []*page) error {
	if t.top == nil {
		clear(leaves)
		return nil
	}
	var cold []coldChild
	for start := 0; start < len(keys); start += lookupGroupSize {
		end := min(start+lookupGroupSize, len(keys))
		t.descendInMemory(keys[start:end], leaves[start:end])
	}
	var positions map[coldChildPosition]int
	for keyIndex, p := range leaves {
		if p.height == 0 {
			continue
		}
		position := coldChildPosition{p, p.findItem(keys[keyIndex])}
		if positions == nil {
			positions = map[coldChildPosition]int{}
		}
		if _, ok := positions[position]; !ok {
			positions[position], cold = len(cold), append(cold, coldChild{})
		}
		cold[positions[position]] = append(cold[positions[position]], keyIndex)
	}
	if cold == nil {
		return nil
	}
	return t.descendOnDisk(keys, leaves, cold)
}

type coldChildPosition struct {
	parent *page
	index  int
}

// coldChild lists the indexes of the keys that wait for one page that is not in memory.
type coldChild []int

// descendInMemory sets each element of pages to the last page in memory on the path of its key.
func (t *Tree) descendInMemory(keys [][]byte, pages []*page) {
	var buffer [lookupGroupSize]uint8
	active := buffer[:len(keys)]
	for index := range keys {
		active[index], pages[index] = uint8(index), t.top
	}
	for len(active) > 0 {
		remaining := active[:0]
		for _, index := range active {
			p := pages[index]
			if t.markUsed(p); p.height == 0 {
				continue
			}
			if child := p.getChildren()[p.findItem(keys[index])].Load(); child != nil {
				pages[index], remaining = child, append(remaining, index)
			}
		}
		active = remaining
	}
}

func (t Tree) descendOnDisk(keys [][]byte, pages []*page, cold []coldChild) error {
	return t.snapshot.store.readers.run(len(cold), func(index int) (err error) {
		for _, keyIndex := range cold[index] {
			if pages[keyIndex], err = t.findLeafPage(pages[keyIndex], keys[keyIndex]); err != nil {
				return err
			}
		}
		return nil
	})
}
