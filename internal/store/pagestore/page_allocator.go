package pagestore

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// pageAllocator is a source of memory for pages.
type pageAllocator interface {
	// allocateBlock returns at least blockBytes bytes, a size from slab.Round, with undefined content.
	allocateBlock(blockBytes int) (start unsafe.Pointer, block slab.Block)
}

// allocatePage returns a page of byteCount bytes, header included, without items and children.
func allocatePage(allocator pageAllocator, height uint16, byteCount int) *page {
	offset := getHeaderOffset(height)
	start, block := allocator.allocateBlock(slab.Round(offset + byteCount))
	clear(unsafe.Slice((*byte)(start), offset+headerBytes))
	p := (*page)(unsafe.Add(start, offset))
	p.height, p.allocatedBytes, p.slabNumber = height, block.ByteCount, block.Slab
	return p
}

// heapAllocator allocates pages that the garbage collector frees. It does not follow links, so a
// child of such a page needs another reference.
type heapAllocator struct{}

func (heapAllocator) allocateBlock(blockBytes int) (unsafe.Pointer, slab.Block) {
	return unsafe.Pointer(unsafe.SliceData(make([]byte, blockBytes))), slab.Block{ByteCount: uint32(blockBytes)}
}

// poolAllocator allocates the pages of the cache.
type poolAllocator struct{ *slab.Pool }

func (a poolAllocator) allocateBlock(blockBytes int) (unsafe.Pointer, slab.Block) {
	taken := a.Take(blockBytes)
	return taken.Start.GetPointer(), taken
}

// pageStock allocates many pages of the cache on one goroutine.
type pageStock struct{ slab.Stock }

func (s *pageStock) allocateBlock(blockBytes int) (unsafe.Pointer, slab.Block) {
	taken := s.Take(blockBytes)
	return taken.Start.GetPointer(), taken
}

// temporaryAllocator allocates pages that stay valid until its next reset.
type temporaryAllocator struct {
	memory arena
	// blocks keeps alive the pages that only links refer to.
	blocks [][]byte
}

func (a *temporaryAllocator) allocateBlock(blockBytes int) (unsafe.Pointer, slab.Block) {
	block := a.memory.Allocate(blockBytes)
	a.blocks = append(a.blocks, block)
	return unsafe.Pointer(unsafe.SliceData(block)), slab.Block{ByteCount: uint32(blockBytes)}
}

func (a *temporaryAllocator) reset() {
	clear(a.blocks)
	a.blocks = a.blocks[:0]
	a.memory.Reset()
}
