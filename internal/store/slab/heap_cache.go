package slab

import "unsafe"

// HeapCache allocates many blocks of a Heap on one goroutine, and lists them. It takes several of one size under one lock,
// which count as used until ReturnSpareBlocks.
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

// maxRefillLineCount bounds the spare memory of one size.
const maxRefillLineCount = 256

// Allocate is Heap.Allocate.
func (c *HeapCache) Allocate(byteCount int) (block unsafe.Pointer) {
	if lineCount := countLines(byteCount); lineCount > maxLineCount {
		block = c.Heap.Allocate(byteCount)
	} else {
		spare := &c.classes[lineCount]
		if len(spare.addresses) == 0 {
			c.refill(spare, lineCount)
		}
		last := len(spare.addresses) - 1
		block = spare.addresses[last].GetPointer()
		spare.addresses = spare.addresses[:last]
	}
	c.Allocated = append(c.Allocated, NewExtent(block, byteCount))
	return block
}

func (c *HeapCache) refill(spare *spareBlocks, lineCount int) {
	if spare.refillLength == 0 {
		c.usedLineCounts = append(c.usedLineCounts, lineCount)
	}
	spare.refillLength = min(max(2*spare.refillLength, 1), maxRefillLineCount/lineCount)
	spare.addresses = append(spare.addresses, make([]Address, spare.refillLength)...)
	c.Heap.takeBlocks(spare.addresses, lineCount)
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
