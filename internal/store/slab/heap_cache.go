package slab

import (
	"slices"
	"unsafe"
)

// HeapCache allocates many blocks of a Heap on one goroutine, and lists them. It takes several of one size under one lock,
// which count as used until ReturnSpareBlocks. It prefetches each before its turn, because a store that misses the cache holds up
// all later ones.
type HeapCache struct {
	Heap *Heap
	// Allocated has the blocks that Allocate has returned. The owner may change it.
	Allocated []Extent

	classes [maxLineCount + 1]spareBlocks
	// usedLineCounts has the index of each element of classes that is not reset.
	usedLineCounts []int
	returned       []Extent
}

// spareBlocks is a stack of blocks of one size. Each refill is twice as long as the last, so a short commit takes few.
type spareBlocks struct {
	addresses    []Address
	refillLength int
}

const (
	// maxRefillLineCount bounds the spare memory of one size.
	maxRefillLineCount = 256
	// lineDistance is the number of blocks of one line that are prefetched, because a path takes several in a row.
	lineDistance = 12
)

// Allocate is Heap.Allocate.
func (c *HeapCache) Allocate(byteCount int) unsafe.Pointer {
	lineCount := countLines(byteCount)
	if lineCount == 1 {
		return c.AllocateLine()
	}
	if lineCount > maxLineCount {
		block := c.Heap.Allocate(byteCount)
		c.Allocated = append(c.Allocated, NewExtent(block, byteCount))
		return block
	}
	spare := &c.classes[lineCount]
	if len(spare.addresses) <= 1 {
		c.refill(spare, lineCount)
	}
	if next := len(spare.addresses) - 2; next >= 0 {
		PrefetchRange(spare.addresses[next], lineCount*lineBytes)
	}
	return c.pop(spare, lineCount)
}

// AllocateLine is Allocate for one cache line.
func (c *HeapCache) AllocateLine() unsafe.Pointer {
	spare := &c.classes[1]
	if len(spare.addresses) <= lineDistance {
		c.refill(spare, 1)
	}
	prefetchLine(spare.addresses[len(spare.addresses)-1-lineDistance])
	return c.pop(spare, 1)
}

func (c *HeapCache) pop(spare *spareBlocks, lineCount int) unsafe.Pointer {
	last := len(spare.addresses) - 1
	start := spare.addresses[last]
	spare.addresses = spare.addresses[:last]
	c.Allocated = append(c.Allocated, newExtent(start, lineCount))
	return start.GetPointer()
}

// refill puts blocks below those of spare, which are prefetched.
func (c *HeapCache) refill(spare *spareBlocks, lineCount int) {
	if spare.refillLength == 0 {
		c.usedLineCounts = append(c.usedLineCounts, lineCount)
	}
	spare.refillLength = min(max(2*spare.refillLength, 2*lineDistance/lineCount, 1), maxRefillLineCount/lineCount)
	keptCount := len(spare.addresses)
	spare.addresses = slices.Grow(spare.addresses, spare.refillLength)[:keptCount+spare.refillLength]
	copy(spare.addresses[spare.refillLength:], spare.addresses[:keptCount])
	c.Heap.takeBlocks(spare.addresses[:spare.refillLength], lineCount)
}

// ReturnSpareBlocks frees the blocks that Allocate has not returned.
func (c *HeapCache) ReturnSpareBlocks() {
	c.returned = c.returned[:0]
	for _, lineCount := range c.usedLineCounts {
		spare := &c.classes[lineCount]
		for _, start := range spare.addresses {
			c.returned = append(c.returned, newExtent(start, lineCount))
		}
		*spare = spareBlocks{addresses: spare.addresses[:0]}
	}
	c.usedLineCounts = c.usedLineCounts[:0]
	c.Heap.Free(c.returned)
}
