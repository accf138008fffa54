package prover

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// lookupGroupLength is the number of lookups whose cache misses overlap.
const lookupGroupLength = 64

// findEntries sets v.entries to the entry of each of keys, with a nil key for an absent one. It opens nothing, so it
// records a path only for a key whose leaf is not cached.
func (v *traversal) findEntries(root nodeIndex, keys [][]byte) error {
	clear(v.entries)
	v.entries = append(v.entries[:0], make([]trie.Leaf, len(keys))...)
	v.missingIndexes = v.missingIndexes[:0]
	b := &v.bounds
	b.reset()
	for start := 0; start < len(keys); start += lookupGroupLength {
		group := keys[start:min(start+lookupGroupLength, len(keys))]
		references := v.descendCached(v.nodes[root].reference, group)
		for index, reference := range references {
			if reference.GetType() == node.StubType {
				v.missingIndexes = append(v.missingIndexes, start+index)
				b.addKeys(root, group[index:index+1], 0)
			}
		}
		findItems(references, group, v.entries[start:])
	}
	if err := v.completeSearches(b); err != nil {
		return err
	}
	for position, index := range v.missingIndexes {
		v.entries[index].Key, v.entries[index].Value = v.getFoundEntry(&b.list[position])
	}
	return nil
}

// lookupScratch holds the state of findEntries.
type lookupScratch struct {
	entries        []trie.Leaf
	missingIndexes []int
	references     [lookupGroupLength]node.Reference
}

// descendCached returns the fragment of each key, or the stub of its leaf if that is not cached. The descents advance in
// lockstep.
func (v *traversal) descendCached(root node.Reference, keys [][]byte) []node.Reference {
	var active [lookupGroupLength]uint8
	var lines [lookupGroupLength]slab.Address
	count := 0
	for index, key := range keys {
		v.references[index] = root
		if len(key) > 0 && root.GetType() != node.FragmentType {
			active[count] = uint8(index)
			count++
		}
	}
	for count > 0 {
		const prefetchBatchLength = 8
		remainingCount := 0
		for start := 0; start < count; start += prefetchBatchLength {
			end := min(start+prefetchBatchLength, count)
			for position := start; position < end; position++ {
				index := active[position%lookupGroupLength] % lookupGroupLength
				var next node.Reference
				if reference, key := v.references[index], keys[index]; reference.GetType() == node.StubType {
					next = reference.GetStub().UseSubtree()
				} else { // Past the end of the key, either child leads to a closest entry.
					inner := reference.GetInner()
					next = inner.Children[key[min(int(inner.Bit>>3), len(key)-1)]>>(^inner.Bit&7)&1].Load()
				}
				if lines[position%lookupGroupLength] = slab.Address(next); next != 0 {
					v.references[index] = next
					active[remainingCount%lookupGroupLength] = index
					remainingCount += int(^next & node.Reference(node.FragmentType))
				}
			}
			slab.PrefetchLines(lines[start:end])
		}
		count = remainingCount
	}
	return v.references[:len(keys)]
}

// findItems sets the element of entries for each key that is in its fragment. Its three stages run a few keys apart.
func findItems(references []node.Reference, keys [][]byte, entries []trie.Leaf) {
	const distance = 6
	isSearched := func(index int) bool {
		return uint(index) < uint(len(keys)) && references[index].GetType() == node.FragmentType && len(keys[index]) > 0
	}
	for step := range len(keys) + 2*distance {
		if isSearched(step) {
			prefetchSkeleton(fragment.Get(references[step]), cacheLineBytes)
		}
		if index := step - distance; isSearched(index) {
			f := fragment.Get(references[index])
			itemIndex := f.FindItem(keys[index])
			data, keyBytes := getItemData(f, itemIndex), f.CountKeyBytes(itemIndex)
			slab.PrefetchRange(getAddress(data), min(len(data), keyBytes+cacheLineBytes))
			entries[index].Key, entries[index].Value = slices.Clip(data[:keyBytes]), data[keyBytes:]
		}
		if index := step - 2*distance; isSearched(index) && !bytes.Equal(entries[index].Key, keys[index]) {
			entries[index] = trie.Leaf{}
		}
	}
}
