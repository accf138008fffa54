package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// A transfer has stalled if it has not moved transferChunkBytes within stallTimeout.
const (
	transferChunkBytes = 64 << 10
	stallTimeout       = time.Second
)

// budget divides a fixed amount of memory among requests, so that a large or slow one cannot
// take the share of a smaller one. See journal/overload-control.md.
//
// Invariants:
//   - The reservations in holders have at most capacity bytes, and at most maxBuildCount are builds.
//   - Waiters are served smallest first, and in their order of arrival within one size.
//   - A waiter that does not fit evicts transfers that have stalled or are at least twice its size,
//     largest first, and only if that makes it fit. So transfers of similar size never evict each other
//     while they progress.
type budget struct {
	capacity      int64
	maxBuildCount int

	mutex     sync.Mutex
	holders   map[*reservation]struct{}
	waiters   []*reservation // in ascending order of byteCount
	usedBytes int64
	// buildCount of the holders are builds, with buildBytes in total.
	buildCount int
	buildBytes int64
}

// usage is what a request does with its reservation.
type usage int

const (
	// transferUsage waits for the client. Only such a reservation can be evicted.
	transferUsage usage = iota
	// buildUsage builds a large response, which also takes a processor.
	buildUsage
	// writeUsage holds a body while its writes wait for a block.
	writeUsage
)

// reservation is a share of a budget, whose mutex guards its fields.
type reservation struct {
	budget       *budget
	byteCount    int64
	usage        usage
	progressTime time.Time
	// evict ends the request, which then frees its memory. It must not block.
	evict   func()
	granted chan struct{}
}

func newBudget(capacity int64, maxBuildCount int) *budget {
	return &budget{capacity: capacity, maxBuildCount: maxBuildCount, holders: map[*reservation]struct{}{}}
}

// reserve waits for byteCount bytes until deadline or the end of ctx, and otherwise returns an
// *api.Refusal. With a deadline in the past it does not block.
func (b *budget) reserve(ctx context.Context, deadline time.Time, byteCount int, purpose usage, evict func()) (*reservation, error) {
	r := &reservation{budget: b, byteCount: int64(byteCount), usage: purpose, evict: evict, granted: make(chan struct{})}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(b.waiters, r.byteCount+1, func(waiter *reservation, byteCount int64) int { return cmp.Compare(waiter.byteCount, byteCount) })
	b.waiters = slices.Insert(b.waiters, index, r)
	for {
		b.grantWaiters()
		if !r.progressTime.IsZero() {
			return r, nil
		}
		remaining := time.Until(deadline)
		if remaining <= 0 || ctx.Err() != nil {
			b.waiters = slices.DeleteFunc(b.waiters, func(waiter *reservation) bool { return waiter == r })
			return nil, api.Refusef(api.Overloaded, "the replica has no capacity for another request or response of up to %d bytes", byteCount)
		}
		b.mutex.Unlock()
		select {
		case <-r.granted:
		case <-ctx.Done():
		case <-time.After(min(remaining, stallTimeout)): // A holder may have stalled by then.
		}
		b.mutex.Lock()
	}
}

func (b *budget) grantWaiters() {
	for index := 0; index < len(b.waiters); {
		waiter := b.waiters[index]
		if waiter.usage == buildUsage && b.buildCount == b.maxBuildCount {
			index++
			continue
		}
		// A build soon shrinks to its response, so its bytes are no reason to evict.
		b.evictTransfers(b.usedBytes-b.buildBytes+waiter.byteCount-b.capacity, waiter.byteCount)
		if b.usedBytes+waiter.byteCount > b.capacity {
			return
		}
		b.waiters = slices.Delete(b.waiters, index, index+1)
		b.addHolder(waiter)
		close(waiter.granted)
	}
}

// evictTransfers frees missingBytes for a waiter of waiterBytes, or frees nothing.
func (b *budget) evictTransfers(missingBytes, waiterBytes int64) {
	if missingBytes <= 0 {
		return
	}
	var victims []*reservation
	evictableBytes, stallTime := int64(0), time.Now().Add(-stallTimeout)
	for holder := range b.holders {
		if holder.usage == transferUsage && (holder.byteCount >= 2*waiterBytes || holder.progressTime.Before(stallTime)) {
			victims, evictableBytes = append(victims, holder), evictableBytes+holder.byteCount
		}
	}
	if evictableBytes < missingBytes {
		return
	}
	slices.SortFunc(victims, func(first, second *reservation) int {
		return cmp.Or(cmp.Compare(second.byteCount, first.byteCount), first.progressTime.Compare(second.progressTime))
	})
	for ; missingBytes > 0; victims = victims[1:] {
		missingBytes -= victims[0].byteCount
		b.removeHolder(victims[0])
		victims[0].evict()
	}
}

func (b *budget) addHolder(r *reservation) {
	b.holders[r], b.usedBytes, r.progressTime = struct{}{}, b.usedBytes+r.byteCount, time.Now()
	if r.usage == buildUsage {
		b.buildCount, b.buildBytes = b.buildCount+1, b.buildBytes+r.byteCount
	}
}

// removeHolder reports whether r was a holder, which it no longer is after its eviction.
func (b *budget) removeHolder(r *reservation) bool {
	if _, isHolder := b.holders[r]; !isHolder {
		return false
	}
	delete(b.holders, r)
	b.usedBytes -= r.byteCount
	if r.usage == buildUsage {
		b.buildCount, b.buildBytes = b.buildCount-1, b.buildBytes-r.byteCount
	}
	return true
}

func (b *budget) getUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// shrink keeps byteCount of the reserved bytes for purpose, which is not buildUsage. It reports
// false if r has been evicted.
func (r *reservation) shrink(byteCount int, purpose usage) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if !r.budget.removeHolder(r) {
		return false
	}
	r.byteCount, r.usage = int64(byteCount), purpose
	r.budget.addHolder(r)
	r.budget.grantWaiters()
	return true
}

// recordProgress notes that transferChunkBytes have moved.
func (r *reservation) recordProgress() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.progressTime = time.Now()
}

// transfer calls move, which sends or fills a whole chunk, for each chunk of data.
func (r *reservation) transfer(data []byte, move func(chunk []byte) (int, error)) error {
	for chunk := range slices.Chunk(data, transferChunkBytes) {
		if _, err := move(chunk); err != nil {
			return err
		}
		r.recordProgress()
	}
	return nil
}

// release accepts a nil or an evicted reservation.
func (r *reservation) release() {
	if r == nil {
		return
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.budget.removeHolder(r) {
		r.budget.grantWaiters()
	}
}
