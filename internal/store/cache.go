package store

import (
	"sync/atomic"
)

// pageSizes holds the size of some pages, and that of the inner ones among them.
type pageSizes struct{ totalBytes, innerBytes int64 }

func (s *pageSizes) addPage(p *page, sign int64) {
	if s.totalBytes += sign * int64(p.allocatedBytes); p.isInner() {
		s.innerBytes += sign * int64(p.allocatedBytes)
	}
}

// cache accounts for the pages of the latest tree. The rest of limitBytes is for the pages that wait for
// old snapshots, and for free blocks.
type cache struct {
	limitBytes                int64
	residentBytes, innerBytes atomic.Int64
	// isComplete means that every page is in memory.
	isComplete atomic.Bool
	// evictionCount counts the evicted pages, and isBlocked means that the last eviction could not write one.
	evictionCount atomic.Int64
	isBlocked     atomic.Bool
	wake          signal
}

// getTargetBytes returns the size above which pages are evicted. What old snapshots hold grows with the
// write rate and not with the cache: at 20,000 writes/s it reaches about 800 MB during a checkpoint.
func (c *cache) getTargetBytes() int64 {
	return c.limitBytes - min(c.limitBytes/6, 1<<30+c.limitBytes/32)
}

// isBehind reports whether pages arrive faster than their credits end, and take memory from old snapshots.
func (c *cache) isBehind() bool { return c.residentBytes.Load() > c.getTargetBytes()+c.limitBytes/64 }

// getMaxUsedBytes returns the limit of all pages, which leaves each size class some free blocks.
func (c *cache) getMaxUsedBytes() int64 { return c.limitBytes - c.limitBytes/64 }

func (c *cache) addSizes(growth pageSizes) {
	c.innerBytes.Add(growth.innerBytes)
	if c.residentBytes.Add(growth.totalBytes) > c.getTargetBytes() {
		c.wake.send()
	}
}

// signal wakes a goroutine. Signals that it has not received yet count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// shouldCache decides for a page from disk, or for the expansion of a group.
func (s *Store) shouldCache(mode cachingMode, isExpansion bool) bool {
	c := &s.cache
	switch {
	case mode == cacheNever:
		return false
	case isExpansion:
		// An expansion saves microseconds, so it must not displace a leaf, which saves a disk read.
		return c.residentBytes.Load() < c.getTargetBytes()*3/4 && !s.IsOverLimit()
	case mode == cacheBelowLimit:
		return !s.IsOverLimit()
	default:
		return mode == cacheAlways || s.recycler.evictedBytes.Load() < c.limitBytes/2
	}
}

// IsOverLimit reports whether the pages exceed Options.CacheBytes, for whatever cause.
func (s *Store) IsOverLimit() bool {
	return s.recycler.pool.GetUsedBytes() > s.cache.getMaxUsedBytes() || s.recycler.pool.GetTotalBytes() > s.cache.limitBytes
}

// IsResident reports whether every page is in memory, so that a prefetch would read nothing.
func (s *Store) IsResident() bool { return s.cache.isComplete.Load() }

// IsFull reports whether the pages exceed Options.CacheBytes for a cause that passes without a commit:
// eviction is behind, or a reader or a checkpoint holds an expired snapshot. Commits should wait while it does.
func (s *Store) IsFull() bool {
	c := &s.cache
	if !s.IsOverLimit() {
		return false
	}
	isDelayed := s.recycler.recycleExpired()
	c.wake.send()
	return s.IsOverLimit() && (isDelayed || c.residentBytes.Load() > c.getTargetBytes())
}

// The usage of a page is usedFlag, which each visit sets, and a credit in units of creditUnit.
const (
	usedFlag   = 1
	creditUnit = 2
	maxCredit  = 4 * creditUnit
)

func (p *page) markUsed() {
	if p.usage.Load()&usedFlag == 0 {
		p.usage.Or(usedFlag)
	}
}

// ageUsage is one pass of a clock hand over p, and reports whether p should go. A page gains credit for
// each revolution in which it is used, however often, and spends it in those in which it is not.
func (p *page) ageUsage(ignoresCredit bool) bool {
	switch usage := p.usage.Load(); {
	case usage&usedFlag != 0:
		p.usage.Store(min(usage-usedFlag+creditUnit, maxCredit))
	case usage > creditUnit && !ignoresCredit:
		p.usage.Store(usage - creditUnit)
	default:
		return true
	}
	return false
}
