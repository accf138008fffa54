package fragment

import "github.com/proofjoin/proofjoin/internal/store/slab"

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
