package store

import (
	"sync"
	"sync/atomic"
)

const (
	// epochsPerLimit is the number of epochs in which the cache turns over once.
	epochsPerLimit = 32
	// maxAge is the age in epochs from which pages count as equally old.
	maxAge = 255
	// entryOverheadBytes is about what pages add to the key and value of each entry.
	entryOverheadBytes = 64
)

// cache approximates LRU without a list or a lock. A visit stamps a page with the current epoch,
// and eviction clears the pointers to the oldest saved pages of the latest snapshot.
type cache struct {
	// limitBytes bounds the pages. One eviction frees evictionBytes, which amortizes its traversal.
	limitBytes, evictionBytes int64
	// maxDirtyBytes is the size of the unsaved pages that makes a checkpoint due.
	maxDirtyBytes int64
	// residentBytes is exact after an eviction, and estimated from loads and commits in between.
	residentBytes atomic.Int64
	addedBytes    atomic.Int64
	epoch         atomic.Uint32
	// thresholdBytes is the size that starts an eviction. It exceeds limitBytes while dirty pages do.
	thresholdBytes atomic.Int64
	// evictionMutex keeps an older version of a page from replacing a newer one in the record cache.
	evictionMutex sync.Mutex
	wake          chan struct{}
	stop, stopped chan struct{}
}

func (c *cache) addBytes(byteCount int64) {
	if byteCount > 0 {
		epochBytes := c.limitBytes/epochsPerLimit + 1
		if total := c.addedBytes.Add(byteCount); total/epochBytes != (total-byteCount)/epochBytes {
			c.epoch.Add(1)
		}
	}
	if c.residentBytes.Add(byteCount) > c.thresholdBytes.Load() {
		c.requestEviction()
	}
}

func (c *cache) requestEviction() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// getTargetBytes returns the size to which an eviction reduces the pages.
func (c *cache) getTargetBytes() int64 { return c.limitBytes - c.evictionBytes }

// estimateStateBytes returns about the size of all pages of the latest snapshot.
func (s *Store) estimateStateBytes() (byteCount int64) {
	for _, size := range s.Latest().ListTrees() {
		byteCount += int64(size.ByteCount + size.EntryCount*entryOverheadBytes)
	}
	return byteCount
}

// divideCache sets the limits of the cache. A state whose pages would take one and a half times
// cacheBytes gets a record cache, unless the kernel's cache already holds the records. That is decided
// once, because the pool could not return its slabs.
func (s *Store) divideCache(cacheBytes int64) {
	c := &s.cache
	c.limitBytes, c.maxDirtyBytes, c.evictionBytes = cacheBytes, cacheBytes/4, cacheBytes/16
	if stateBytes := s.estimateStateBytes(); stateBytes > cacheBytes+cacheBytes/2 && !s.disk.tables.usesKernelCache() {
		c.limitBytes, c.maxDirtyBytes, c.evictionBytes = cacheBytes*3/8, cacheBytes*3/16, cacheBytes*3/64
		s.disk.records = newRecordCache(cacheBytes-c.limitBytes, stateBytes)
	}
	c.thresholdBytes.Store(c.limitBytes)
}

func (s *Store) startEviction() {
	c := &s.cache
	c.wake, c.stop, c.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(c.stopped)
		for {
			select {
			case <-c.wake:
				if c.residentBytes.Load() > c.limitBytes {
					s.evictPages(c.getTargetBytes())
				}
			case <-c.stop:
				return
			}
		}
	}()
}

func (s *Store) stopEviction() {
	close(s.cache.stop)
	<-s.cache.stopped
}

// eviction is one pass over the pages in memory.
type eviction struct {
	recycler            *recycler
	epoch, savedVersion uint32
	totalBytes          int64
	// bytesByAge counts the saved pages.
	bytesByAge [maxAge + 1]int64
	// Saved pages older than cutoffAge are evicted, and cutoffBytes of those of that age.
	cutoffAge   uint32
	cutoffBytes int64

	// records, unless nil, receives the evicted pages of the tree named treeName.
	records  *recordCache
	treeName string
	writer   recordWriter
	key      []byte
}

// evictPages evicts the least recently used saved pages until targetBytes remain.
func (s *Store) evictPages(targetBytes int64) {
	s.cache.evictionMutex.Lock()
	defer s.cache.evictionMutex.Unlock()
	s.mutex.Lock()
	latest, pin := s.pinLatest()
	defer pin.Release()
	trees := latest.trees
	pass := eviction{recycler: &s.recycler, epoch: s.cache.epoch.Load(), savedVersion: s.savedVersion, records: s.disk.records}
	estimatedBytes := s.cache.residentBytes.Load()
	s.mutex.Unlock()
	for _, tree := range trees {
		pass.measure(tree.top, 0)
	}
	pass.cutoffAge, pass.cutoffBytes = maxAge, pass.totalBytes-targetBytes
	for ; pass.cutoffAge > 0 && pass.cutoffBytes > pass.bytesByAge[pass.cutoffAge]; pass.cutoffAge-- {
		pass.cutoffBytes -= pass.bytesByAge[pass.cutoffAge]
	}
	if pass.totalBytes > targetBytes {
		pass.totalBytes = 0
		for _, tree := range trees {
			pass.treeName = tree.name
			pass.evict(tree.top, 0)
		}
	}
	s.cache.residentBytes.Add(pass.totalBytes - estimatedBytes)
	s.cache.thresholdBytes.Store(max(s.cache.limitBytes, pass.totalBytes+s.cache.evictionBytes))
}

// getAge returns the age of p, which is at least that of its parent. It halves with each height,
// because a higher page is likelier to be used again than its last use suggests.
func (e *eviction) getAge(p *page, parentAge uint32) uint32 {
	return max(parentAge, min(maxAge, (e.epoch-min(e.epoch, p.lastUse.Load()))>>p.height))
}

// visitResident calls visit for each child of parent that is in memory. A dirty child has age 0.
func (e *eviction) visitResident(parent *page, parentAge uint32, visit func(index int, child *page, age uint32, saved bool)) {
	for index := range int(parent.count) {
		if child := parent.getChildren()[index].Load(); child != nil && parent.getSlot(index).childHeight > 0 {
			child.prefetch(-childPointerBytes, searchBytes)
		} else if child != nil {
			child.prefetch(0, headerBytes)
		}
	}
	for index := range int(parent.count) {
		if child := parent.getChildren()[index].Load(); child == nil {
			continue
		} else if parent.getSlot(index).version <= e.savedVersion {
			visit(index, child, e.getAge(child, parentAge), true)
		} else {
			visit(index, child, 0, false)
		}
	}
}

func (e *eviction) measure(parent *page, parentAge uint32) {
	e.visitResident(parent, parentAge, func(_ int, child *page, age uint32, saved bool) {
		if e.totalBytes += int64(child.allocatedBytes); saved {
			e.bytesByAge[age] += int64(child.allocatedBytes)
		}
		if child.height > 0 {
			e.measure(child, age)
		}
	})
}

// evict visits children first, and evicts a page only once none of them is left.
func (e *eviction) evict(parent *page, parentAge uint32) (hasResidentChild bool) {
	e.visitResident(parent, parentAge, func(index int, child *page, age uint32, saved bool) {
		isNeeded := child.height > 0 && e.evict(child, age)
		if isNeeded || !saved || age < e.cutoffAge || age == e.cutoffAge && e.cutoffBytes <= 0 || !e.detachPage(parent, index, child) {
			e.totalBytes, hasResidentChild = e.totalBytes+int64(child.allocatedBytes), true
			return
		}
		if e.recycler.addEvicted(child); age == e.cutoffAge {
			e.cutoffBytes -= int64(child.allocatedBytes)
		}
	})
	return hasResidentChild
}

// detachPage is detachChild for a page that goes to the record cache. The record is replaced first,
// because a load may follow at once.
func (e *eviction) detachPage(parent *page, index int, child *page) bool {
	if e.records != nil {
		child.prefetch(0, int(min(child.allocatedBytes, maxReadAheadBytes)))
		e.key = appendPageKey(e.key[:0], e.treeName, child.height, parent.getKey(index))
		e.records.setRecord(e.key, e.writer.encodePage(child))
	}
	return parent.detachChild(index, child)
}
