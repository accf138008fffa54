package storage

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// recyclerDivisor limits the pages that wait for their readers, and the free ones, each to a quarter of the cache.
const recyclerDivisor = 4

// Pin keeps later commits from reusing the pages of a snapshot. It does not keep the snapshot alive.
type Pin struct {
	// readerCount is negative from the moment that the snapshot's pages may be reused.
	readerCount atomic.Int64
}

// Pin returns a pin that the caller must release, or ErrExpired.
func (s *Snapshot) Pin() (*Pin, error) {
	if s.pin.readerCount.Add(1) <= 0 {
		return nil, ErrExpired
	}
	return s.pin, nil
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
// pins. Without calls of it, no snapshot expires and the garbage collector frees every page.
func (s *Store) ExpireBefore(oldest *Snapshot) {
	s.recycler.mutex.Lock()
	defer s.recycler.mutex.Unlock()
	s.recycler.oldestVersion = max(s.recycler.oldestVersion, oldest.version)
}

// recycler moves the pages that commits replace to the free lists. A commit then allocates almost
// nothing, so garbage collections are rare. See journal/page-recycling.md.
//
// A page that commit n replaced is reachable from any snapshot before n, and from no later one. So it
// is free once all of those have expired. Whatever exceeds the limit is left to the garbage collector,
// as are evicted pages.
type recycler struct {
	limitBytes int64
	freeLists  freeLists

	// mutex guards the fields below.
	mutex         sync.Mutex
	oldestVersion uint32
	// retired holds the superseded snapshots that have not expired, oldest first. The first
	// droppedCount have no pages, and retiredBytes is the size of the others'.
	retired      []retiredSnapshot
	droppedCount int
	retiredBytes int64
}

// retiredSnapshot is a snapshot with the pages that the next commit replaced.
type retiredSnapshot struct {
	version   uint32
	pin       *Pin
	pages     []replacedPage
	byteCount int64
}

func (r *recycler) retire(snapshot retiredSnapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retired, r.retiredBytes = append(r.retired, snapshot), r.retiredBytes+snapshot.byteCount
	if r.retiredBytes > r.limitBytes {
		r.dropFreePages()
	}
	for ; r.retiredBytes > r.limitBytes; r.droppedCount++ {
		oldest := &r.retired[r.droppedCount]
		r.retiredBytes, oldest.pages, oldest.byteCount = r.retiredBytes-oldest.byteCount, nil, 0
	}
}

// dropFreePages empties all lists. A free inner page still points to its old children, so it would
// keep any dropped page alive.
func (r *recycler) dropFreePages() {
	r.freeLists.mutex.Lock()
	defer r.freeLists.mutex.Unlock()
	clear(r.freeLists.pages[:])
}

// recycleExpired frees the pages of the oldest snapshots, up to the first that is still needed.
func (r *recycler) recycleExpired() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lists := &r.freeLists
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	// The demand for each class drifts, so a surplus builds up in some.
	if lists.countBytes() > r.limitBytes {
		clear(lists.pages[:])
	}
	expiredCount := 0
	for _, oldest := range r.retired {
		if oldest.version >= r.oldestVersion || !oldest.pin.readerCount.CompareAndSwap(0, math.MinInt64) {
			break
		}
		for _, replaced := range oldest.pages {
			if replaced.class != oversizedClass {
				lists.pages[replaced.class] = append(lists.pages[replaced.class], replaced.page)
			}
		}
		expiredCount, r.retiredBytes = expiredCount+1, r.retiredBytes-oldest.byteCount
	}
	r.retired, r.droppedCount = slices.Delete(r.retired, 0, expiredCount), max(0, r.droppedCount-expiredCount)
}
