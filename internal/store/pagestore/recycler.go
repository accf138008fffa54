package pagestore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// Pin returns a pin that the caller must release, or ErrExpired.
func (s *Snapshot) Pin() (*Pin, error) { return s.pin.Acquire() }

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
	evicted []retiredPage
	// A running checkpoint reads pages whose version is below heldBelow and whose tree has one of heldTags.
	// held lists those of them that would otherwise be free.
	heldBelow uint32
	heldTags  uint64
	held      [][]retiredPage
}

// retiredPage is a page that has left the latest tree. Its fields save a cache miss.
type retiredPage struct {
	slab.Block
	version uint32
	treeTag uint64
}

// retiredSnapshot is a snapshot with the pages that left the tree while it was the latest.
type retiredSnapshot struct {
	snapshot *Snapshot
	pages    []retiredPage
}

// addEvicted receives a page that the latest tree does not hold.
func (r *recycler) addEvicted(treeName string, p *page) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evicted = append(r.evicted, retiredPage{p.getBlock(), p.version, engine.GetTreeTag(treeName)})
	r.evictedBytes.Add(int64(p.allocatedBytes))
}

// retire records that updates have superseded snapshot, and returns the size of the pages that wait for it.
func (r *recycler) retire(snapshot *Snapshot, updates []*treeUpdate) (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lists := [][]retiredPage{r.evicted}
	for _, update := range updates {
		lists = append(lists, update.replaced)
	}
	pages := slices.Concat(lists...)
	r.retired, r.evicted = append(r.retired, retiredSnapshot{snapshot, pages}), r.evicted[:0]
	r.evictedBytes.Store(0)
	for _, retired := range pages {
		byteCount += int64(retired.ByteCount)
	}
	return byteCount
}

// holdPages keeps the pages that the snapshots below a version can reach in the trees with one of tags, and
// frees the others that an earlier call kept. Unlike a pin, it lets the pages of later commits be reused.
func (r *recycler) holdPages(belowVersion uint32, tags uint64) {
	r.mutex.Lock()
	held := r.held
	r.heldBelow, r.heldTags, r.held = belowVersion, tags, nil
	r.unlockAndFree(held...)
}

// unlockAndFree frees the pages that are not to be held, and takes over lists. The caller holds the mutex.
func (r *recycler) unlockAndFree(lists ...[]retiredPage) {
	for listIndex, pages := range lists {
		heldCount := 0
		for index, retired := range pages {
			if retired.version < r.heldBelow && retired.treeTag&r.heldTags != 0 {
				pages[index], pages[heldCount] = pages[heldCount], retired
				heldCount++
			}
		}
		if lists[listIndex] = pages[heldCount:]; heldCount > 0 {
			r.held = append(r.held, pages[:heldCount])
		}
	}
	r.mutex.Unlock()
	var buffer [256]slab.Block
	for _, free := range lists {
		for group := range slices.Chunk(free, len(buffer)) {
			for index := range group {
				buffer[index] = group[index].Block
			}
			r.pool.Free(buffer[:len(group)]...)
		}
	}
}

// recycleExpired frees the pages of the oldest snapshots, up to the first that is still needed. It
// reports whether a hold, or a pin of a version below belowVersion, keeps pages of an expired one.
func (r *recycler) recycleExpired(belowVersion uint32) (isDelayed bool) {
	for {
		r.mutex.Lock()
		isExpired := len(r.retired) > 0 && r.retired[0].snapshot.version < r.oldestVersion
		if !isExpired || !r.retired[0].snapshot.pin.Expire() {
			defer r.mutex.Unlock()
			return isExpired && r.retired[0].snapshot.version < belowVersion || len(r.held) > 0
		}
		oldest := r.retired[0]
		r.retired = slices.Delete(r.retired, 0, 1)
		r.firstVersion.Store(oldest.snapshot.version + 1)
		r.unlockAndFree(oldest.pages)
	}
}
