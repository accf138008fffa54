package server

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// A transfer has stalled if it has not moved transferChunkBytes within stallTimeout.
const (
	transferChunkBytes = 64 << 10
	stallTimeout       = time.Second
)

// budget divides a fixed amount of memory among requests, so that those of one size cannot
// take the share of others. See journal/overload-control.md.
//
// Invariants:
//   - The reservations in holders have at most capacity bytes.
//   - The next waiter is from the sizeClass that would then hold the fewest bytes, and the oldest of that class.
//   - A waiter that does not fit evicts transfers that have stalled or are at least twice its size,
//     largest first, and only if that makes it fit. So transfers of similar size never evict each other
//     while they progress. A response is not evicted for its size within responseGracePeriod of its build.
//   - Partial reservations have at most half of capacity, so uploads never all wait for each other.
type budget struct {
	capacity int64

	mutex   sync.Mutex
	holders map[*reservation]struct{}
	// classes is indexed by twice the bit length of reservation.totalBytes, plus 1 for a build.
	classes   [2 * (bits.UintSize + 1)]sizeClass
	usedBytes int64
	// partialBytes is the size of the partial holders and waiters.
	partialBytes int64
	// buildBytes is the size of the holders that are builds.
	buildBytes int64
}

// sizeClass has the builds with their responses, or the other transfers, whose sizes are within one power of two.
type sizeClass struct {
	// waiters is sorted by arrival, so an upload keeps its position each time that it grows.
	waiters   []*reservation
	heldBytes int64
}

// usage is what a request does with its reservation.
type usage int

const (
	// transferUsage waits for the client. Only such a reservation can be evicted.
	transferUsage usage = iota
	// buildUsage builds a large response.
	buildUsage
	// writeUsage holds a body that waits for the replica: for a block, or for the memory of its next part.
	writeUsage
)

// reservation is a share of a budget, whose mutex guards its fields.
type reservation struct {
	budget *budget
	class  *sizeClass
	// totalBytes is the size of the whole transfer, as far as it is known, and arrival the time of its start.
	byteCount, totalBytes int64
	arrival               time.Time
	// isPartial means that an upload may need more than byteCount.
	isPartial    bool
	usage        usage
	progressTime time.Time
	// evict ends the request, which then frees its memory. It must not block.
	evict   func()
	granted chan struct{}
	// buildEnd is when a build became a response, or zero.
	buildEnd time.Time
}

// responseGracePeriod is the time after buildEnd in which a response is not evicted for its size, so that its first write can finish.
const responseGracePeriod = 100 * time.Millisecond

func newBudget(capacity int64) *budget {
	return &budget{capacity: capacity, holders: map[*reservation]struct{}{}}
}

// reserve waits for byteCount bytes until deadline or the end of ctx, and otherwise returns an
// *api.Refusal. With a deadline in the past it does not block.
func (b *budget) reserve(ctx context.Context, deadline time.Time, byteCount int, purpose usage, evict func()) (*reservation, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waitForGrant(ctx, deadline, &reservation{byteCount: int64(byteCount), totalBytes: int64(byteCount), arrival: time.Now(), usage: purpose, evict: evict})
}

// upload describes a body whose memory is reserved as it arrives.
type upload struct {
	arrival time.Time
	// maxBytes is the declared length if isLengthKnown, and otherwise the limit.
	maxBytes      int
	isLengthKnown bool
	evict         func()
}

// reserveUpload is reserve for the first byteCount bytes of body. If partial reservations have used up
// their share, it reserves body.maxBytes instead.
func (b *budget) reserveUpload(ctx context.Context, deadline time.Time, byteCount int, body *upload) (*reservation, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r := &reservation{byteCount: int64(body.maxBytes), totalBytes: int64(body.maxBytes), arrival: body.arrival, usage: transferUsage, evict: body.evict}
	if byteCount < body.maxBytes {
		// An upload on a slow link counts as stalled, so none is evicted while the whole body fits.
		if b.usedBytes-b.buildBytes+r.byteCount > b.capacity {
			b.evictTransfers(b.partialBytes+int64(byteCount)-b.capacity/2, func(holder *reservation) bool { return holder.isPartial && holder.hasStalled() })
		}
		if r.isPartial = b.partialBytes+int64(byteCount) <= b.capacity/2; r.isPartial {
			r.byteCount, b.partialBytes = int64(byteCount), b.partialBytes+int64(byteCount)
		}
	}
	if !body.isLengthKnown {
		r.totalBytes = r.byteCount
	}
	return b.waitForGrant(ctx, deadline, r)
}

// waitForGrant needs the mutex, and releases it while it waits.
func (b *budget) waitForGrant(ctx context.Context, deadline time.Time, r *reservation) (*reservation, error) {
	classIndex := 2 * bits.Len64(uint64(r.totalBytes))
	if r.usage == buildUsage {
		classIndex++
	}
	r.budget, r.class, r.granted = b, &b.classes[classIndex], make(chan struct{})
	index := sort.Search(len(r.class.waiters), func(index int) bool { return r.class.waiters[index].arrival.After(r.arrival) })
	r.class.waiters = slices.Insert(r.class.waiters, index, r)
	for {
		b.grantWaiters()
		if !r.progressTime.IsZero() {
			return r, nil
		}
		remaining := time.Until(deadline)
		if remaining <= 0 || ctx.Err() != nil {
			r.class.waiters = slices.DeleteFunc(r.class.waiters, func(waiter *reservation) bool { return waiter == r })
			b.endPartial(r)
			b.grantWaiters()
			return nil, api.Refusef(api.Overloaded, "the replica has no capacity for another request or response of up to %d bytes", r.totalBytes)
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
	for waiter := b.selectWaiter(); waiter != nil; waiter = b.selectWaiter() {
		// A build soon shrinks to its response, so its bytes are no reason to evict.
		b.evictTransfers(b.usedBytes-b.buildBytes+waiter.byteCount-b.capacity, func(holder *reservation) bool {
			return holder.byteCount >= 2*waiter.totalBytes && time.Since(holder.buildEnd) > responseGracePeriod || holder.hasStalled()
		})
		if b.usedBytes+waiter.byteCount > b.capacity {
			return
		}
		waiter.class.waiters = slices.Delete(waiter.class.waiters, 0, 1)
		b.addHolder(waiter)
		close(waiter.granted)
	}
}

// selectWaiter returns nil if there is no waiter.
func (b *budget) selectWaiter() (selected *reservation) {
	var minBytes int64
	for index := range b.classes {
		class := &b.classes[index]
		if len(class.waiters) == 0 {
			continue
		}
		if shareBytes := class.heldBytes + class.waiters[0].byteCount; selected == nil || shareBytes < minBytes {
			selected, minBytes = class.waiters[0], shareBytes
		}
	}
	return selected
}

// evictTransfers frees missingBytes from the transfers that are isEvictable, or frees nothing.
func (b *budget) evictTransfers(missingBytes int64, isEvictable func(*reservation) bool) {
	if missingBytes <= 0 {
		return
	}
	var victims []*reservation
	var evictableBytes int64
	for holder := range b.holders {
		if holder.usage == transferUsage && isEvictable(holder) {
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
		b.endPartial(victims[0])
		victims[0].evict()
	}
}

func (b *budget) addHolder(r *reservation) {
	b.holders[r], b.usedBytes, r.progressTime = struct{}{}, b.usedBytes+r.byteCount, time.Now()
	r.class.heldBytes += r.byteCount
	if r.usage == buildUsage {
		b.buildBytes += r.byteCount
	}
}

// removeHolder reports whether r was a holder, which it no longer is after its eviction.
func (b *budget) removeHolder(r *reservation) bool {
	if _, isHolder := b.holders[r]; !isHolder {
		return false
	}
	delete(b.holders, r)
	b.usedBytes, r.class.heldBytes = b.usedBytes-r.byteCount, r.class.heldBytes-r.byteCount
	if r.usage == buildUsage {
		b.buildBytes -= r.byteCount
	}
	return true
}

// endPartial accepts any reservation.
func (b *budget) endPartial(r *reservation) {
	if r.isPartial {
		r.isPartial, b.partialBytes = false, b.partialBytes-r.byteCount
	}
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
	r.budget.endPartial(r)
	if r.usage == buildUsage {
		r.buildEnd = time.Now()
	}
	r.byteCount, r.usage = int64(byteCount), purpose
	r.budget.addHolder(r)
	r.budget.grantWaiters()
	return true
}

// pauseUpload keeps r from being evicted while its upload waits for more memory.
func (r *reservation) pauseUpload() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.usage = writeUsage
}

func (r *reservation) hasStalled() bool { return time.Since(r.progressTime) > stallTimeout }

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
		r.budget.endPartial(r)
		r.budget.grantWaiters()
	}
}
