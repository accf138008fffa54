package slab

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

// A Heap counts in cache lines. A block of more than maxLineCount is an object of the Go heap.
const (
	lineBytes    = 64
	maxLineCount = 256
	// Blocks of up to maxSmallLineCount have an arena of their own. They are inner nodes and stubs, which cannot be evicted,
	// and would keep the free memory between fragments from being joined.
	maxSmallLineCount = 2
)

func countLines(byteCount int) int { return (byteCount + lineBytes - 1) / lineBytes }

// Extent is a block of a Heap: its address, and its number of lines unless it is on the Go heap.
type Extent uint64

// NewExtent returns the extent of the block at start, for which byteCount bytes were requested.
func NewExtent(start unsafe.Pointer, byteCount int) Extent {
	lineCount := countLines(byteCount)
	if lineCount > maxLineCount {
		lineCount = 0
	}
	return newExtent(Address(start), lineCount)
}

func newExtent(start Address, lineCount int) Extent { return Extent(start)<<16 | Extent(lineCount) }

// GetStart returns the address of the block.
func (e Extent) GetStart() Address { return Address(e >> 16) }

func (e Extent) countLines() int { return int(uint16(e)) }

// Heap allocates blocks of any size, aligned to a cache line, outside the view of the garbage collector. Each must be
// freed exactly once, and is valid while the Heap is reachable. It splits and joins blocks, so what one size
// frees serves any other and no block has to move. It is safe for concurrent use. See journal/node-commit.md.
type Heap struct {
	limitBytes int64
	// totalBytes is the size of all chunks and large blocks, and usedBytes that of the allocated blocks.
	totalBytes, usedBytes atomic.Int64

	// mutex guards the fields below.
	mutex       SpinMutex
	arenas      [2]arena
	largeBlocks map[Address][]byte
	mapping     *mapping
	poisons     bool
}

// NewHeap returns an empty heap. Allocation never fails: while the heap exceeds limitBytes, it returns free chunks to the kernel.
func NewHeap(limitBytes int64) *Heap {
	heap := &Heap{limitBytes: limitBytes, largeBlocks: map[Address][]byte{}, mapping: newMapping(limitBytes)}
	runtime.AddCleanup(heap, (*mapping).unmap, heap.mapping)
	return heap
}

// SetLimit replaces the argument of NewHeap. No other goroutine may use h meanwhile.
func (h *Heap) SetLimit(limitBytes int64) { h.limitBytes = limitBytes }

// GetTotalBytes returns the memory that h holds, free blocks included.
func (h *Heap) GetTotalBytes() int64 { return h.totalBytes.Load() }

// GetUsedBytes returns the size of the allocated blocks, each rounded as by Round.
func (h *Heap) GetUsedBytes() int64 { return h.usedBytes.Load() }

// PoisonFreedBlocks makes each later Free overwrite its blocks, so that a test fails if it reads one.
func (h *Heap) PoisonFreedBlocks() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.poisons = true
}

// Allocate returns byteCount bytes, at least 1, with undefined content. A HeapCache is faster for many blocks.
func (h *Heap) Allocate(byteCount int) unsafe.Pointer {
	lineCount := countLines(byteCount)
	if lineCount > maxLineCount {
		return h.allocateLarge(Round(byteCount))
	}
	var taken [1]Address
	h.takeBlocks(taken[:], lineCount)
	return taken[0].GetPointer()
}

func (h *Heap) allocateLarge(blockBytes int) unsafe.Pointer {
	block := make([]byte, blockBytes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.largeBlocks[GetAddress(&block[0])] = block
	h.usedBytes.Add(int64(blockBytes))
	h.addTotalLocked(blockBytes)
	return unsafe.Pointer(&block[0])
}

func (h *Heap) getArena(lineCount int) *arena {
	if lineCount <= maxSmallLineCount {
		return &h.arenas[0]
	}
	return &h.arenas[1]
}

// takeBlocks fills destination with blocks of lineCount lines.
func (h *Heap) takeBlocks(destination []Address, lineCount int) {
	h.usedBytes.Add(int64(len(destination) * lineCount * lineBytes))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.takeBlocksLocked(destination, lineCount)
}

// takeBlocksLocked is takeBlocks that leaves h.usedBytes to the caller.
func (h *Heap) takeBlocksLocked(destination []Address, lineCount int) {
	source := h.getArena(lineCount)
	for destination = source.takeBlocks(destination, lineCount); len(destination) > 0; destination = source.takeBlocks(destination, lineCount) {
		if source.isCoalescingDue() {
			h.coalesceLocked(source)
		} else if !h.transferSurplusLocked(source) {
			source.addChunk(GetAddress(&h.mapping.takeSlab(chunkBytes)[0]))
			h.addTotalLocked(chunkBytes)
		}
	}
}

// transferSurplusLocked gives a free extent of the arena of large blocks to target and reports true, if target is the other arena and
// a new chunk would exceed the limit. A growing index displaces leaves, but every chunk of those keeps some live blocks, and so is never
// released. See journal/baseline-cpu.md.
func (h *Heap) transferSurplusLocked(target *arena) bool {
	large := h.getArena(maxLineCount)
	hasSurplus := large.freeLineCount > large.countLines()/coalescingDivisor
	return target != large && hasSurplus && h.totalBytes.Load()+chunkBytes > h.limitBytes && large.transferExtent(target, maxSmallLineCount)
}

func (h *Heap) coalesceLocked(source *arena) {
	for _, chunk := range source.coalesce() {
		h.mapping.idle = append(h.mapping.idle, unsafe.Slice((*byte)(chunk.GetPointer()), chunkBytes))
		h.addTotalLocked(-chunkBytes)
	}
}

// addTotalLocked keeps idle chunks resident while all memory is within the limit.
func (h *Heap) addTotalLocked(byteCount int) {
	h.mapping.releaseIdle(h.limitBytes - h.totalBytes.Add(int64(byteCount)))
}

// Free takes back blocks that no goroutine can reach, and returns their size.
func (h *Heap) Free(extents []Extent) (byteCount int64) {
	// Short turns with the mutex let a concurrent commit allocate.
	const turnLength = 256
	for ; len(extents) > 0; extents = extents[min(len(extents), turnLength):] {
		byteCount += h.freeExtents(extents[:min(len(extents), turnLength)])
	}
	h.usedBytes.Add(-byteCount)
	if h.totalBytes.Load() <= h.limitBytes {
		return byteCount
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range h.arenas {
		if h.totalBytes.Load() > h.limitBytes && h.arenas[index].isShrinkingDue() {
			h.coalesceLocked(&h.arenas[index])
		}
	}
	return byteCount
}

func (h *Heap) freeExtents(extents []Extent) (byteCount int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, extent := range extents {
		lineCount := extent.countLines()
		blockBytes := lineCount * lineBytes
		if lineCount == 0 {
			blockBytes = len(h.largeBlocks[extent.GetStart()])
		}
		if h.poisons {
			poison(unsafe.Slice((*uint64)(extent.GetStart().GetPointer()), blockBytes/8))
		}
		if lineCount == 0 {
			delete(h.largeBlocks, extent.GetStart())
			h.addTotalLocked(-blockBytes)
		} else {
			h.getArena(lineCount).free(extent.GetStart(), lineCount)
		}
		byteCount += int64(blockBytes)
	}
	return byteCount
}

func poison(words []uint64) {
	for index := range words {
		words[index] = 0xdbdbdbdbdbdbdbdb
	}
}

// Discard returns the memory of all blocks to the kernel. None may be used afterwards.
func (h *Heap) Discard() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.largeBlocks)
	for _, region := range h.mapping.regions {
		releaseMemory(region)
	}
}
