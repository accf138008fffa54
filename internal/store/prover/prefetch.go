package prover

import "github.com/proofjoin/proofjoin/internal/store/fragment"

const cacheLineBytes = 64

// prefetchQueue collects addresses for the CPU cache, because a call of an assembly function costs more than a prefetch.
type prefetchQueue struct {
	addresses [32]uintptr
	count     uint
}

func (q *prefetchQueue) add(address uintptr) {
	if q.count == uint(len(q.addresses)) {
		q.flush()
	}
	q.addresses[q.count%uint(len(q.addresses))] = address
	q.count++
}

func (q *prefetchQueue) flush() {
	prefetchAddresses(&q.addresses[0], q.count)
	q.count = 0
}

// addSkeleton queues the branches and the slots of f, whose header is in the CPU cache.
func (q *prefetchQueue) addSkeleton(f *fragment.Fragment) {
	prefetchRange(uintptr(f.GetReference())+cacheLineBytes, 8*int(f.GetCount())+cacheLineBytes/4)
}

const maxPrefetchedItemBytes = 1 << 10

// addItem queues the start of an item.
func (q *prefetchQueue) addItem(f *fragment.Fragment, index int) {
	data := getItemData(f, index)
	prefetchRange(getAddress(data), min(len(data), maxPrefetchedItemBytes))
}
