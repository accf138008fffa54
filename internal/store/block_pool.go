package store

import (
	"slices"
	"sync"
	"unsafe"
)

// address is a pointer into a slab that the garbage collector does not follow. blockPool keeps the
// slab alive, and heap objects never move.
type address uintptr

func getAddress[T any](pointer *T) address { return address(unsafe.Pointer(pointer)) }

func (a address) getPointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Blocks up to maxClassBytes have a size class for each multiple of classStepBytes. A larger block is
// a slab by itself.
const (
	classStepBytes = 128
	maxClassBytes  = 6 << 10
	classCount     = maxClassBytes / classStepBytes
)

func roundToClass(byteCount int) int {
	return (byteCount + classStepBytes - 1) &^ (classStepBytes - 1)
}

// getClass returns the index of the class of blocks with this rounded size, which may be classCount or more.
func getClass(blockBytes int) int { return blockBytes/classStepBytes - 1 }

// block is the memory of one page.
type block struct {
	start     address
	byteCount uint32
}

// blockPool provides the memory of the cached pages. It cuts it from byte slices, its slabs, so the
// garbage collector marks one object for hundreds of pages and scans none. In return, each block must
// be freed exactly once. See journal/page-memory.md.
type blockPool struct {
	slabBytes int
	// surplusBytes is the size of the free blocks from which the pool looks for empty slabs.
	surplusBytes int64

	// mutex guards the fields below.
	mutex sync.Mutex
	slabs map[address]*byte
	// Blocks are taken from the end of free, and freed to recent, which replaces an empty free.
	free, recent [classCount][]address
	// totalBytes is the size of the blocks of all slabs, and freeBytes that of the free ones.
	totalBytes, freeBytes int64
	// takenBytes and takenCounts count the blocks taken since the last search for empty slabs.
	takenBytes  int64
	takenCounts [classCount]int
	// isSorting is set for the class of which that search has most free blocks. sorted signals their return.
	isSorting [classCount]bool
	sorted    sync.Cond
}

func newBlockPool(cacheBytes int64) *blockPool {
	// Small slabs become empty sooner, and each slab costs every collection about a microsecond.
	const minSlabBytes, maxSlabBytes, slabsPerCache, surplusDivisor = 64 << 10, 2 << 20, 16384, 8
	pool := &blockPool{
		slabBytes: int(min(max(cacheBytes/slabsPerCache, minSlabBytes), maxSlabBytes)), surplusBytes: cacheBytes / surplusDivisor,
		slabs: map[address]*byte{},
	}
	pool.sorted.L = &pool.mutex
	return pool
}

func (p *blockPool) getSlabBytes(blockBytes int) int {
	if blockBytes > maxClassBytes {
		return blockBytes
	}
	return p.slabBytes - p.slabBytes%blockBytes
}

// takeBlocks fills a prefix of destination with blocks of this rounded size, and returns its length,
// which is at least 1. Their bytes are undefined.
func (p *blockPool) takeBlocks(destination []address, blockBytes int) int {
	class := getClass(blockBytes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A new slab would lengthen the next sort, and so each search would add more of them.
	for class < classCount && p.isSorting[class] && p.countFreeLocked(class) == 0 {
		p.sorted.Wait()
	}
	if class >= classCount || p.countFreeLocked(class) == 0 {
		p.mutex.Unlock() // Zeroing new memory takes page faults.
		slab := make([]byte, p.getSlabBytes(blockBytes))
		p.mutex.Lock()
		start := getAddress(&slab[0])
		p.slabs[start], p.totalBytes = &slab[0], p.totalBytes+int64(len(slab))
		if class >= classCount {
			destination[0] = start
			return 1
		}
		for offset := len(slab) - blockBytes; offset >= 0; offset -= blockBytes {
			p.freeLocked(block{start + address(offset), uint32(blockBytes)})
		}
	}
	if len(p.free[class]) == 0 {
		p.free[class], p.recent[class] = p.recent[class], p.free[class]
	}
	free := p.free[class]
	count := copy(destination, free[max(0, len(free)-len(destination)):])
	p.free[class], p.freeBytes = free[:len(free)-count], p.freeBytes-int64(count*blockBytes)
	p.takenBytes, p.takenCounts[class] = p.takenBytes+int64(count*blockBytes), p.takenCounts[class]+count
	return count
}

func (p *blockPool) countFreeLocked(class int) int { return len(p.free[class]) + len(p.recent[class]) }

// freeBlocks takes back blocks that no goroutine can reach.
func (p *blockPool) freeBlocks(blocks ...block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, freed := range blocks {
		p.freeLocked(freed)
	}
}

func (p *blockPool) freeLocked(freed block) {
	if class := getClass(int(freed.byteCount)); class < classCount {
		p.recent[class], p.freeBytes = append(p.recent[class], freed.start), p.freeBytes+int64(freed.byteCount)
	} else {
		p.dropSlabLocked(freed.start, int(freed.byteCount))
	}
}

func (p *blockPool) dropSlabLocked(start address, slabBytes int) {
	delete(p.slabs, start)
	p.totalBytes -= int64(slabBytes)
}

// dropEmptySlabs returns a surplus to the garbage collector, so that another class can use it.
func (p *blockPool) dropEmptySlabs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if min(p.freeBytes, p.takenBytes) <= p.surplusBytes {
		return
	}
	for class := range classCount {
		// A reserve stays available, so that takeBlocks rarely waits for the sort.
		const takenPerReserved = 8
		free, recent, reserveCount := p.free[class], p.recent[class], p.takenCounts[class]/takenPerReserved
		if len(free) < min(reserveCount, len(recent)) {
			free, recent = recent, free
		}
		reserveStart := max(0, len(free)-reserveCount)
		p.free[class], p.recent[class], p.isSorting[class] = slices.Clone(free[reserveStart:]), nil, true
		p.mutex.Unlock() // Sorting the blocks of a large cache would stall each load for 100 ms.
		free = append(free[:reserveStart], recent...)
		slices.Sort(free)
		p.mutex.Lock()
		kept := p.dropClassSlabsLocked(free, (class+1)*classStepBytes)
		// The lowest addresses are then used first, so the highest slabs empty over time.
		slices.Reverse(kept)
		p.free[class], p.recent[class] = append(kept, p.free[class]...), append(recent[:0], p.recent[class]...)
		p.isSorting[class], p.takenCounts[class] = false, 0
		p.sorted.Broadcast()
	}
	p.takenBytes = 0
}

// dropClassSlabsLocked drops the slabs of which free, in ascending order, has all blocks. It returns the other blocks.
func (p *blockPool) dropClassSlabsLocked(free []address, blockBytes int) []address {
	slabBytes := p.getSlabBytes(blockBytes)
	lastOffset, kept := slabBytes/blockBytes-1, free[:0]
	for index := 0; index < len(free); index++ {
		start := free[index]
		if index+lastOffset < len(free) && free[index+lastOffset] == start+address(slabBytes-blockBytes) && p.slabs[start] != nil {
			p.dropSlabLocked(start, slabBytes)
			index, p.freeBytes = index+lastOffset, p.freeBytes-int64(slabBytes)
		} else {
			kept = append(kept, start)
		}
	}
	return kept
}

func (p *blockPool) getSizes() (totalBytes, freeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.totalBytes, p.freeBytes
}
