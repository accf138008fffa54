package pagestore

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// retryDelay is the pause after a background write has failed.
const retryDelay = 200 * time.Millisecond

// evictor keeps the pool within its limit. Its clock hand moves through the trees in key order, so the
// leaves that it writes are adjacent on disk and share few parents. maintenanceMutex guards its fields.
type evictor struct {
	store   *Store
	hand    sweepPosition
	walk    walk
	encoder pageEncoder
	// moves lists, for the current step, a key below each page whose child has a new link on disk.
	moves      []move
	lastParent *page
	// err is the first failed write of the current step.
	err error
}

type move struct {
	treeName string
	key      []byte
}

func (s *Store) runEviction(ctx context.Context) {
	for c := &s.cache; ; {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		// Some slack lets the next call start after many pages, not after one.
		err := s.evictAndMovePages(ctx, c.getTargetBytes()-c.limitBytes/256, s.selectSparseSlabs())
		if c.isBlocked.Swap(err != nil) != (err != nil) && err != nil {
			s.options.Logger.Error("eviction failed", "error", err)
		}
		if err != nil {
			time.AfterFunc(retryDelay, c.wake.Send)
			engine.Sleep(ctx, retryDelay)
		}
	}
}

// evictAndMovePages evicts pages until targetBytes remain, and moves the others out of the slabs that isSparse
// marks by number, in the same revolution. It returns an error if those that it could not write are too many.
func (s *Store) evictAndMovePages(ctx context.Context, targetBytes int64, isSparse []bool) (err error) {
	// Every credit ends within this many revolutions, unless the page is in use.
	const maxRevolutionCount = maxCredit + 3
	c, e := &s.cache, &s.evictor
	isAboveTarget := func() bool { return c.residentBytes.Load() > targetBytes }
	visit := func(parent *page, index int, child *page) {
		if (!child.isInner() || c.innerBytes.Load() > getMaxInnerBytes(targetBytes)) && isAboveTarget() && child.ageUsage(c.isBehind()) {
			e.evictPage(parent, index, child)
		}
		if int(child.slabNumber) < len(isSparse) && isSparse[child.slabNumber] && parent.getResidentChild(index) == child {
			e.movePage(parent, index, child)
		}
		if isSparse == nil && !isAboveTarget() {
			e.walk.budget = 0
		}
	}
	start := e.getHand()
	for ctx.Err() == nil && (isAboveTarget() || isSparse != nil) {
		err = cmp.Or(e.runStep(visit), err)
		switch revolutionCount := e.getHand().countRevolutions(start); {
		case revolutionCount >= maxRevolutionCount:
			return err
		case revolutionCount > 0:
			isSparse = nil
		}
	}
	return nil
}

func (e *evictor) getHand() sweepPosition {
	e.store.maintenanceMutex.Lock()
	defer e.store.maintenanceMutex.Unlock()
	return e.hand
}

// runStep calls visit for the next pages in memory, after it has dropped the expansions of a bucket.
func (e *evictor) runStep(visit func(parent *page, index int, child *page)) error {
	e.store.maintenanceMutex.Lock()
	defer e.store.maintenanceMutex.Unlock()
	e.moves, e.err = e.moves[:0], nil
	e.walk = walk{visit: func(parent *page, index int, child *page) error {
		if child == nil {
			return nil
		}
		for group := 0; child.height == bucketHeight && group < int(child.count); group++ {
			if expanded := child.getResidentChild(group); expanded != nil {
				e.removePage(child, group, expanded, func() (link, bool) { return 0, true })
			}
		}
		visit(parent, index, child)
		return nil
	}}
	_ = e.store.advanceSweep(&e.hand, &e.walk) // The walk reads no disk.
	for _, moved := range e.moves {
		e.store.markPathUnsaved(moved.treeName, moved.key)
	}
	e.walk, e.lastParent = walk{}, nil
	return e.err
}

// evictPage writes child unless its whole record is on disk, so that a later load takes one read.
func (e *evictor) evictPage(parent *page, index int, child *page) {
	if parent.guard.has(guardVisited|guardSealed) || child.hasResidentChild() {
		return
	}
	target, name := link(child.base.Load()), e.walk.tree.name
	isSaved := target.isOnDisk() && !target.isDelta()
	if !isSaved {
		if e.err != nil {
			return
		}
		content, isChildless := e.encoder.encodeChildless(name, child)
		if !isChildless {
			return
		}
		location, err := e.store.leafStream.Append(content, engine.GetTreeTag(name))
		if target, e.err = newDiskLink(location), err; err != nil {
			return
		}
	}
	e.store.cache.recordEviction()
	if e.removePage(parent, index, child, func() (link, bool) { return target, !child.hasResidentChild() }) && !isSaved {
		e.recordMove(parent, index)
	}
}

func (e *evictor) removePage(parent *page, index int, child *page, getLink func() (link, bool)) bool {
	if !parent.replaceChild(index, child, getLink) {
		return false
	}
	var growth pageSizes
	growth.addPage(child, -1)
	e.store.cache.innerBytes.Add(growth.innerBytes)
	e.store.cache.residentBytes.Add(growth.totalBytes)
	e.store.recycler.addEvicted(e.walk.tree.name, child)
	return true
}

// recordMove marks parent as unsaved, and its ancestors at the end of the step.
func (e *evictor) recordMove(parent *page, index int) {
	if parent.base.Store(0); parent != e.lastParent {
		e.moves, e.lastParent = append(e.moves, move{e.walk.tree.name, bytes.Clone(parent.getKey(index))}), parent
	}
}

// isFragmented reports whether the pool has grown beyond its limit although it holds many free blocks.
func (s *Store) isFragmented() bool {
	totalBytes := s.recycler.pool.GetTotalBytes()
	return totalBytes > s.cache.getMaxUsedBytes()+s.cache.limitBytes/128 && totalBytes-s.recycler.pool.GetUsedBytes() > s.cache.limitBytes/32
}

// selectSparseSlabs marks, by number, the slabs whose pages must move to reduce the fragmentation, or returns nil.
func (s *Store) selectSparseSlabs() []bool {
	if !s.isFragmented() {
		return nil
	}
	// A moved page is retained like a replaced one, so a revolution moves no more than the limit requires.
	return s.recycler.pool.Reclaim(s.cache.getMaxUsedBytes())
}

// movePage replaces child with a copy in another slab.
func (e *evictor) movePage(parent *page, index int, child *page) {
	var moved *page
	if e.removePage(parent, index, child, func() (link, bool) {
		moved = child.clone(poolAllocator{e.store.recycler.pool})
		moved.usage.Store(child.usage.Load())
		moved.base.Store(child.base.Load())
		moved.delta.Store(child.delta.Load())
		return newMemoryLink(moved), true
	}) {
		var growth pageSizes
		growth.addPage(moved, 1)
		e.store.cache.addSizes(growth)
		// A checkpoint may be about to save child, and the copy would not learn of that.
		e.recordMove(parent, index)
	}
}
