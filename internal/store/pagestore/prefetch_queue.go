package pagestore

import "github.com/proofjoin/proofjoin/internal/store/slab"

// prefetchQueue collects addresses, because a call of an assembly function costs more than a prefetch.
type prefetchQueue struct {
	addresses [2 * maxItemCount]uintptr
	count     int
}

// reserve returns the space for more addresses. The caller adds the number that it wrote to count.
func (q *prefetchQueue) reserve() *[maxItemCount]uintptr {
	if q.count > maxItemCount {
		q.flush()
	}
	return (*[maxItemCount]uintptr)(q.addresses[q.count:])
}

// addHeader queues what a search reads first in a page: its nodes, slots and child pointers.
func (q *prefetchQueue) addHeader(p *page, height uint16) {
	// Each address lies just before the end of a cache line, so it loads two.
	const lineBytes = 64
	addresses, first := q.reserve(), uintptr(slab.GetAddress(p))+lineBytes-1
	addresses[0], addresses[1], addresses[2], addresses[3] = first, first+2*lineBytes, first+4*lineBytes, first-uintptr(childLinkBytes*int(min(height, 1)))
	q.count += 4
}

func (q *prefetchQueue) flush() {
	prefetchHashes(q.addresses[:q.count])
	q.count = 0
}

// prefetchToLevel2 is prefetch for a caller that has many other misses in progress.
func (p *page) prefetchToLevel2(start, end int) {
	prefetchToLevel2(uintptr(slab.GetAddress(p))+uintptr(start), end-start)
}
