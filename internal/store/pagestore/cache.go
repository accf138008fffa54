package pagestore

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// pageSizes holds the size of some pages, and that of the inner ones among them.
type pageSizes struct{ totalBytes, innerBytes int64 }

func (s *pageSizes) addPage(p *page, sign int64) {
	if s.totalBytes += sign * int64(p.allocatedBytes); p.isInner() {
		s.innerBytes += sign * int64(p.allocatedBytes)
	}
}

// cache accounts for the pages of the latest tree. The rest of limitBytes, the reserve, is for the pages that
// wait for old snapshots, and for free blocks.
type cache struct {
	limitBytes                              int64
	residentBytes, innerBytes, reserveBytes atomic.Int64
	// commitBytes estimates the size of the pages that the next commit replaces.
	commitBytes atomic.Int64
	// commitTime is that of the last commit. Store.commitMutex guards it.
	commitTime time.Time
	// isComplete means that every page is in memory.
	isComplete atomic.Bool
	// evictionCount counts the evicted pages, and isBlocked means that the last eviction could not write one.
	evictionCount atomic.Int64
	isBlocked     atomic.Bool
	wake          engine.Signal
}

// getTargetBytes returns the size above which pages are evicted.
func (c *cache) getTargetBytes() int64 { return c.limitBytes - c.reserveBytes.Load() }

// getMaxInnerBytes returns the size above which inner pages are evicted too, because they leave the leaves too little.
func getMaxInnerBytes(targetBytes int64) int64 { return targetBytes / 8 * 5 }

// reserveHalfLife spans several checkpoints, during which old snapshots hold the most.
const reserveHalfLife = 2 * time.Minute

// recordCommit takes the size of the pages that a commit has replaced, and of all that old snapshots now hold.
// That grows with the write rate and not with the cache, so the reserve follows its recent peak. The upper
// bound keeps a slow reader from emptying the cache.
func (c *cache) recordCommit(now time.Time, replacedBytes, retainedBytes int64) {
	c.commitBytes.Store(max(replacedBytes, c.commitBytes.Load()*3/4))
	decayedBytes := int64(float64(c.reserveBytes.Load()) * math.Exp2(-float64(now.Sub(c.commitTime))/float64(reserveHalfLife)))
	neededBytes := retainedBytes + replacedBytes + c.limitBytes/64
	c.reserveBytes.Store(min(max(decayedBytes, neededBytes), c.limitBytes*2/5, 1<<30+c.limitBytes/32))
	c.commitTime = now
}

// isBehind reports whether pages arrive faster than their credits end, and take memory from old snapshots.
func (c *cache) isBehind() bool { return c.residentBytes.Load() > c.getTargetBytes()+c.limitBytes/64 }

// getMaxUsedBytes returns the limit of all pages, which leaves each size class some free blocks.
func (c *cache) getMaxUsedBytes() int64 { return c.limitBytes - c.limitBytes/64 }

func (c *cache) addSizes(growth pageSizes) {
	c.innerBytes.Add(growth.innerBytes)
	if c.residentBytes.Add(growth.totalBytes) > c.getTargetBytes() {
		c.wake.Send()
	}
}

func (c *cache) recordEviction() {
	c.evictionCount.Add(1)
	c.isComplete.Store(false)
}

// shouldCache decides for a page from disk, or for the expansion of a group.
func (s *Store) shouldCache(mode cachingMode, isExpansion bool) bool {
	c := &s.cache
	switch {
	case mode == cacheNever:
		return false
	case isExpansion:
		// An expansion saves microseconds, so it must not displace a leaf, which saves a disk read.
		return c.residentBytes.Load() < c.getTargetBytes()*3/4 && !s.exceedsLimit(0)
	case mode == cacheBelowLimit:
		return !s.exceedsLimit(0)
	default:
		return mode == cacheAlways || mode == cacheUnlessExhausted || s.recycler.evictedBytes.Load() < c.limitBytes/2
	}
}

// exceedsLimit reports whether the pages and addedBytes exceed Options.CacheBytes, for whatever cause.
func (s *Store) exceedsLimit(addedBytes int64) bool {
	return s.recycler.pool.GetUsedBytes()+addedBytes > s.cache.getMaxUsedBytes() || s.recycler.pool.GetTotalBytes() > s.cache.limitBytes
}

// isPoolExhausted reports whether the pages alone, without the free blocks, exceed Options.CacheBytes.
func (s *Store) isPoolExhausted() bool { return s.recycler.pool.GetUsedBytes() > s.cache.limitBytes }

// getLoadKeyCount returns the number of keys whose leaves a commit or a prefetch reads at once in each tree.
func (s *Store) getLoadKeyCount() int {
	const cacheDivisor, minCount = 128, 128
	return max(int(s.cache.limitBytes/cacheDivisor)/s.limits.leafBytes, minCount)
}

// IsResident reports whether every page is in memory, so that a prefetch would read nothing.
func (s *Store) IsResident() bool { return s.cache.isComplete.Load() }

// CanFitCommit reports whether the pages stay within Options.CacheBytes through another commit like the last ones.
func (s *Store) CanFitCommit() bool { return !s.exceedsLimit(s.cache.commitBytes.Load()) }

// IsFull reports whether a commit should wait, because the files or the pages have no room for a cause that
// passes without it: cleaning or eviction is behind, or a reader or a checkpoint holds an expired snapshot.
// The caller's own pin of base is no such cause.
func (s *Store) IsFull(base *Snapshot) bool {
	if s.cleaner.isBehind() && !s.cleaner.needsCommit() {
		return true
	}
	if s.CanFitCommit() {
		return false
	}
	isDelayed := s.recycler.recycleExpired(base.version)
	s.cache.wake.Send()
	return !s.CanFitCommit() && (isDelayed || s.cache.residentBytes.Load() > s.cache.getTargetBytes())
}
