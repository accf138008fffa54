package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// Pin keeps later commits from reusing the pages of a snapshot.
type Pin struct {
	// readerCount is negative from the moment that the snapshot's pages may be reused.
	readerCount atomic.Int64
}

// Pin returns a pin that the caller must release, or ErrExpired.
func (s *Snapshot) Pin() (*Pin, error) {
	if s.pin.readerCount.Add(1) <= 0 {
		return nil, ErrExpired
	}
	return &s.pin, nil
}

// Release ends one call of Snapshot.Pin.
func (p *Pin) Release() { p.readerCount.Add(-1) }

// pinLatest returns the latest snapshot, and its pin.
func (s *Store) pinLatest() (*Snapshot, *Pin) {
	for {
		latest := s.Latest()
		if pin, err := latest.Pin(); err == nil {
			return latest, pin
		}
	}
}

// ExpireBefore lets commits reuse the pages of the snapshots older than oldest, once those have no
// pins. Without calls of it, every snapshot stays readable and no page is ever freed.
func (s *Store) ExpireBefore(oldest *Snapshot) {
	s.recycler.mutex.Lock()
	defer s.recycler.mutex.Unlock()
	s.recycler.oldestVersion = max(s.recycler.oldestVersion, oldest.version)
}

// recycler frees the pages that have left the latest tree. One that left while snapshot n was the
// latest is reachable from any snapshot up to n and from no later one, so it is free once all of
// those have expired.
type recycler struct {
	pool *blockPool
	// evictedBytes is the size of evicted.
	evictedBytes atomic.Int64

	// mutex guards the fields below.
	mutex         sync.Mutex
	oldestVersion uint32
	// retired holds the superseded snapshots that have not expired, oldest first.
	retired []retiredSnapshot
	// evicted lists the pages that were evicted since the last commit.
	evicted []block
	// A running checkpoint reads the pages whose version is above heldAfter and at most heldUpTo.
	// held lists those of them that would otherwise be free.
	heldAfter, heldUpTo uint32
	held                []block
}

// retiredSnapshot is a snapshot with the pages that left the tree while it was the latest.
type retiredSnapshot struct {
	snapshot *Snapshot
	replaced []replacedPage
	evicted  []block
}

func (r *recycler) addEvicted(p *page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evicted = append(r.evicted, p.getBlock())
	r.evictedBytes.Add(int64(p.allocatedBytes))
}

// retire records that a commit has superseded snapshot, and returns the size of the pages that wait for it.
func (r *recycler) retire(snapshot *Snapshot, replaced []replacedPage, replacedBytes int64) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retired, r.evicted = append(r.retired, retiredSnapshot{snapshot, replaced, r.evicted}), nil
	return replacedBytes + r.evictedBytes.Swap(0)
}

// holdVersions keeps the pages that the commits after one version and up to another made. Unlike a
// pin, it lets the pages of later commits be reused. Equal versions end the hold.
func (r *recycler) holdVersions(after, upTo uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pool.freeBlocks(r.held...)
	r.heldAfter, r.heldUpTo, r.held = after, upTo, r.held[:0]
}

// recycleExpired frees the pages of the oldest snapshots, up to the first that is still needed.
func (r *recycler) recycleExpired() {
	defer r.pool.dropEmptySlabs() // After the unlock, because it may be slow.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var buffer [256]block
	expiredCount := 0
	for _, oldest := range r.retired {
		if oldest.snapshot.version >= r.oldestVersion || !oldest.snapshot.pin.readerCount.CompareAndSwap(0, math.MinInt64) {
			break
		}
		free := buffer[:0]
		for _, replaced := range oldest.replaced {
			if replaced.version > r.heldAfter && replaced.version <= r.heldUpTo {
				r.held = append(r.held, replaced.getBlock())
			} else if free = append(free, replaced.getBlock()); len(free) == len(buffer) {
				r.pool.freeBlocks(free...)
				free = free[:0]
			}
		}
		r.pool.freeBlocks(free...)
		r.pool.freeBlocks(oldest.evicted...)
		expiredCount++
	}
	r.retired = slices.Delete(r.retired, 0, expiredCount)
}
