package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/slab"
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
	pool *slab.Pool
	// evictedBytes is the size of evicted.
	evictedBytes atomic.Int64
	// firstVersion is that of the oldest snapshot that may still have readers.
	firstVersion atomic.Uint32

	// mutex guards the fields below.
	mutex         sync.Mutex
	oldestVersion uint32
	// retired holds the superseded snapshots that have not expired, oldest first.
	retired []retiredSnapshot
	// evicted lists the pages that were evicted since the last commit.
	evicted []slab.Block
}

// retiredSnapshot is a snapshot with the pages that left the tree while it was the latest.
type retiredSnapshot struct {
	snapshot *Snapshot
	blocks   []slab.Block
}

// addEvicted receives a page that the latest tree does not hold.
func (r *recycler) addEvicted(p *page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evicted = append(r.evicted, p.getBlock())
	r.evictedBytes.Add(int64(p.allocatedBytes))
}

// retire records that updates have superseded snapshot, and returns the size of the pages that wait for it.
func (r *recycler) retire(snapshot *Snapshot, updates []*treeUpdate) (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lists := [][]slab.Block{r.evicted}
	for _, update := range updates {
		lists = append(lists, update.replaced)
	}
	blocks := slices.Concat(lists...)
	r.retired, r.evicted = append(r.retired, retiredSnapshot{snapshot, blocks}), r.evicted[:0]
	r.evictedBytes.Store(0)
	for _, retired := range blocks {
		byteCount += int64(retired.ByteCount)
	}
	return byteCount
}

// recycleExpired frees the pages of the oldest snapshots, up to the first that is still needed. It
// reports whether only a pin keeps that one.
func (r *recycler) recycleExpired() (isPinned bool) {
	for {
		r.mutex.Lock()
		isExpired := len(r.retired) > 0 && r.retired[0].snapshot.version < r.oldestVersion
		if !isExpired || !r.retired[0].snapshot.pin.readerCount.CompareAndSwap(0, math.MinInt64) {
			r.mutex.Unlock()
			return isExpired
		}
		oldest := r.retired[0]
		r.retired = slices.Delete(r.retired, 0, 1)
		r.firstVersion.Store(oldest.snapshot.version + 1)
		r.mutex.Unlock()
		r.pool.Free(oldest.blocks...)
	}
}
