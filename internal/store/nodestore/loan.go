package nodestore

import (
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// SetLoanLimit offers a full cache offeredBytes beyond Options.CacheBytes, and returns how many it holds there. After a lower offer, the
// store evicts leaves for the difference, and releases that memory once the present snapshots have expired. See journal/memory-loan.md.
func (s *Store) SetLoanLimit(offeredBytes int64) (borrowedBytes int64) {
	borrowedBytes, hasRecalled := s.cache.memory.SetLoanLimit(offeredBytes)
	if hasRecalled {
		s.cache.evictIfNeeded()
		s.cache.wakeRelocator.Send()
	}
	return borrowedBytes
}

// shouldBorrow reports whether the cache is full. A state that fits leaves the idle memory to the garbage collector.
func (c *cache) shouldBorrow() bool { return c.getExcessBytes() > -c.limitBytes/32 }

// runRelocator moves the fragments of the latest trees out of the memory that SetLoanLimit has recalled. Evictions would not empty
// that: they cannot take a leaf that every commit changes, and one block keeps a whole chunk.
func (s *Store) runRelocator(ctx context.Context) {
	for {
		// A load that has allocated before the recall can install its leaf after a pass.
		var retry <-chan time.Time
		if s.cache.memory.GetRecalledBytes() > 0 {
			retry = time.After(retryDelay)
		}
		select {
		case <-s.cache.wakeRelocator:
		case <-retry:
		case <-ctx.Done():
			return
		}
		s.relocateLeaves(ctx)
	}
}

// relocateLeaves makes one pass over the leafTable. It searches beside the commits, and takes the writer's place only to change the links.
func (s *Store) relocateLeaves(ctx context.Context) {
	c := &s.cache
	c.leaves.trackListings(true)
	defer c.leaves.trackListings(false)
	stepBytes := c.limitBytes / 64
	for slotIndex, isFinished := uint32(0), false; !isFinished && c.memory.GetRecalledBytes() > 0 && ctx.Err() == nil; {
		c.waitForSpace(ctx, stepBytes)
		_, pin, err := s.pinLatest()
		if err != nil {
			return
		}
		var found []uint32
		found, slotIndex, isFinished = c.findRecalledLeaves(slotIndex, stepBytes)
		pin.Release()
		s.relocateSlots(found)
	}
}

// waitForSpace waits until evictions have freed byteCount bytes. It gives up after retryDelay, because the indexes may fill the cache.
func (c *cache) waitForSpace(ctx context.Context, byteCount int64) {
	ctx, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	for c.memory.GetUsedBytes()+byteCount > c.getMaxUsedBytes() && ctx.Err() == nil {
		engine.Sleep(ctx, retryDelay/100)
	}
}

// findRecalledLeaves returns the slots from start to end whose leaves have recalled blocks, of about maxBytes at most. The caller
// has pinned the latest snapshot.
func (c *cache) findRecalledLeaves(start uint32, maxBytes int64) (found []uint32, end uint32, isFinished bool) {
	var group [prefetchGroupLength]*node.Stub
	var subtrees []node.Reference
	for end = start; !isFinished && maxBytes >= 0 && end-start < maxStepStubCount; end += prefetchGroupLength {
		isFinished = c.leaves.copyStubs(group[:], end)
		subtrees = subtrees[:0]
		for _, stub := range group {
			if stub == nil {
				continue
			}
			if subtree := stub.Subtree.Load(); subtree != 0 {
				subtrees = append(subtrees, subtree)
			}
		}
		subtrees = fragment.PrefetchLeaves(subtrees)
		for index, stub := range group {
			remainingBytes := maxBytes
			c.visitRecalledLinks(stub, func(_ *node.Link, recalled *fragment.Fragment) { maxBytes -= int64(recalled.GetAllocatedBytes()) })
			if maxBytes < remainingBytes {
				found = append(found, end+uint32(index))
			}
		}
	}
	return found, end, isFinished
}

// visitRecalledLinks calls visit with each link from stub, which may be nil, or from its cached leaf to a recalled fragment.
func (c *cache) visitRecalledLinks(stub *node.Stub, visit func(link *node.Link, recalled *fragment.Fragment)) {
	if stub != nil {
		c.visitRecalledSubtree(&stub.Subtree, visit)
		c.visitRecalledSubtree(&stub.Pruned, visit)
	}
}

func (c *cache) visitRecalledSubtree(link *node.Link, visit func(link *node.Link, recalled *fragment.Fragment)) {
	switch subtree := link.Load(); {
	case subtree == 0:
	case subtree.GetType() == node.InnerType:
		c.visitRecalledSubtree(&subtree.GetInner().Children[0], visit)
		c.visitRecalledSubtree(&subtree.GetInner().Children[1], visit)
	case c.memory.IsRecalled(slab.Address(subtree)):
		visit(link, fragment.Get(subtree))
	}
}

// relocateSlots replaces the recalled fragments of the leaves in these slots by copies. It also takes the leaves that were listed since its
// last call, because a commit moves a leaf to a slot that the pass may have left behind. A reader changes only empty links.
func (s *Store) relocateSlots(slotIndexes []uint32) {
	c := &s.cache
	allocator := slab.HeapCache{Heap: c.memory}
	defer allocator.ReturnSpareBlocks()
	var retired nodetrie.BlockList
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	for _, stub := range c.leaves.takeListedStubs(slotIndexes) {
		c.visitRecalledLinks(stub, func(link *node.Link, recalled *fragment.Fragment) {
			retired.Add(recalled.GetReference())
			link.Store(recalled.Clone(&allocator).GetReference())
		})
	}
	s.recycler.retire(retired, nil)
}
