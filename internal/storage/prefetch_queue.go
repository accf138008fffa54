package storage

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

func (q *prefetchQueue) flush() {
	prefetchHashes(q.addresses[:q.count])
	q.count = 0
}
