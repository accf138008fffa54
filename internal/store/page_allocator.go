package store

import "unsafe"

// pageAllocator is a source of memory for pages.
type pageAllocator interface {
	// allocateBlock returns blockBytes bytes, a size from roundToClass, with undefined content.
	allocateBlock(blockBytes int) unsafe.Pointer
}

// freeUnpublished frees a page of allocator that no other goroutine has seen.
func freeUnpublished(allocator pageAllocator, p *page) {
	if pool, isPool := allocator.(*blockPool); isPool {
		pool.freeBlocks(p.getBlock())
	}
}

// allocatePage returns a page of byteCount bytes, header included, without items and children.
func allocatePage(allocator pageAllocator, height uint16, byteCount int) *page {
	offset := getHeaderOffset(height)
	blockBytes := roundToClass(offset + byteCount)
	start := allocator.allocateBlock(blockBytes)
	clear(unsafe.Slice((*byte)(start), offset+headerBytes))
	p := (*page)(unsafe.Add(start, offset))
	p.height, p.allocatedBytes = height, uint32(blockBytes)
	return p
}

// heapAllocator allocates pages that the garbage collector frees. It does not see their child
// pointers, so a child of such a page needs another reference.
type heapAllocator struct{}

func (heapAllocator) allocateBlock(blockBytes int) unsafe.Pointer {
	return unsafe.Pointer(unsafe.SliceData(make([]byte, blockBytes)))
}

func (p *blockPool) allocateBlock(blockBytes int) unsafe.Pointer {
	var taken [1]address
	p.takeBlocks(taken[:], blockBytes)
	return taken[0].getPointer()
}

// stockLength is the number of blocks of one class that a blockStock takes from its pool at once.
const stockLength = 16

// blockStock allocates many pages on one goroutine. A free block is in no CPU cache, so it prefetches
// the next one of each class.
type blockStock struct {
	pool    *blockPool
	classes [classCount]struct {
		count  int
		blocks [stockLength]address
	}
}

func (s *blockStock) allocateBlock(blockBytes int) unsafe.Pointer {
	class := getClass(blockBytes)
	if class >= classCount {
		return s.pool.allocateBlock(blockBytes)
	}
	stock := &s.classes[class]
	if stock.count == 0 {
		stock.count = s.pool.takeBlocks(stock.blocks[:], blockBytes)
	}
	stock.count--
	taken := stock.blocks[stock.count]
	if stock.count == 0 {
		stock.count = s.pool.takeBlocks(stock.blocks[:], blockBytes)
	}
	prefetchLines(uintptr(stock.blocks[stock.count-1]), blockBytes)
	return taken.getPointer()
}

// returnBlocks frees the unused blocks.
func (s *blockStock) returnBlocks() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	for class := range s.classes {
		stock := &s.classes[class]
		for _, start := range stock.blocks[:stock.count] {
			s.pool.freeLocked(block{start, uint32((class + 1) * classStepBytes)})
		}
		stock.count = 0
	}
}
