package fragment

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// maxPrefetchBytes covers every fragment but one of a single large entry, which is replaced and not copied.
const maxPrefetchBytes = 12 << 10

// PrefetchDirectory starts to load the branches and the slots of f. It reads only the first cache line.
func (f *Fragment) PrefetchDirectory() {
	slab.PrefetchRange(slab.GetAddress(f), getHashesOffset(int(f.GetCount())))
}

// PrefetchEntry starts to load the item at index.
func (f *Fragment) PrefetchEntry(index int) {
	offset := f.getOffset(uint8(index))
	slab.PrefetchRange(slab.GetAddress(f)+slab.Address(offset), min(f.getOffset(uint8(index+1))-offset, maxPrefetchBytes))
}

// Prefetch starts to load all of f.
func (f *Fragment) Prefetch() {
	slab.PrefetchRange(slab.GetAddress(f), min(f.GetAllocatedBytes(), maxPrefetchBytes))
}

// PrefetchLeaves loads the inner nodes of the cached leaves subtrees and the start of their fragments, one level in each round, so
// that the cache misses overlap. It appends to subtrees, and returns that for reuse.
func PrefetchLeaves(subtrees []node.Reference) []node.Reference {
	const startBytes = 64
	for _, subtree := range subtrees {
		slab.PrefetchRange(slab.Address(subtree), 1+startBytes*int(subtree.GetType()))
	}
	for index := 0; index < len(subtrees); index++ {
		for side := 0; side < 2 && subtrees[index].GetType() == node.InnerType; side++ {
			child := subtrees[index].GetInner().Children[side].Load()
			slab.PrefetchRange(slab.Address(child), 1+startBytes*int(child.GetType()))
			subtrees = append(subtrees, child)
		}
	}
	return subtrees
}
