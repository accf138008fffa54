package slab

import "unsafe"

// ReservingCache is a HeapCache for a caller that needs a few blocks of different sizes at a time, and knows those in advance. A
// HeapCache would lock the heap for nearly each, and prefetch spare blocks in place of them. See journal/load-cost.md.
//
// Invariant: the blocks in reserved from nextIndex on count as used, and are not in Allocated.
type ReservingCache struct {
	HeapCache
	reserved  []Extent
	nextIndex int
}

// Reserve takes the blocks of the next calls of Allocate under one lock, and starts to load them into the CPU cache.
func (c *ReservingCache) Reserve(byteCounts []int) {
	c.returnReservedBlocks()
	var usedBytes int64
	h := c.Heap
	h.mutex.Lock()
	for _, byteCount := range byteCounts {
		if lineCount := countLines(byteCount); lineCount <= maxLineCount {
			var taken [1]Address
			h.takeBlocksLocked(taken[:], lineCount)
			c.reserved = append(c.reserved, newExtent(taken[0], lineCount))
			usedBytes += int64(lineCount * lineBytes)
		}
	}
	h.usedBytes.Add(usedBytes)
	h.mutex.Unlock()
	for _, block := range c.reserved {
		PrefetchRange(block.GetStart(), block.countLines()*lineBytes)
	}
}

// Allocate is HeapCache.Allocate, which returns the next reserved block if that has the size.
func (c *ReservingCache) Allocate(byteCount int) unsafe.Pointer {
	if c.nextIndex == len(c.reserved) || c.reserved[c.nextIndex].countLines() != countLines(byteCount) {
		return c.HeapCache.Allocate(byteCount)
	}
	block := c.reserved[c.nextIndex]
	c.nextIndex++
	c.Allocated = append(c.Allocated, block)
	return block.GetStart().GetPointer()
}

// ReturnSpareBlocks frees the blocks that Allocate has not returned.
func (c *ReservingCache) ReturnSpareBlocks() {
	c.returnReservedBlocks()
	if len(c.usedLineCounts) > 0 {
		c.HeapCache.ReturnSpareBlocks()
	}
}

func (c *ReservingCache) returnReservedBlocks() {
	if c.nextIndex < len(c.reserved) {
		c.Heap.Free(c.reserved[c.nextIndex:])
	}
	c.reserved = c.reserved[:0]
	c.nextIndex = 0
}
