// Package slab provides the memory of cached pages. It cuts it from byte slices, its slabs, so the
// garbage collector marks one object for hundreds of pages and scans none. In return, each block must
// be freed exactly once. See journal/page-memory.md.
package slab

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Address is a pointer into a slab that the garbage collector does not follow. The Pool keeps the
// slab alive, and heap objects never move.
type Address uintptr

// GetAddress returns the address of pointer.
func GetAddress[T any](pointer *T) Address { return Address(unsafe.Pointer(pointer)) }

// GetPointer returns a as a pointer.
func (a Address) GetPointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Blocks up to maxClassBytes have a size class for each multiple of classStepBytes. A larger block is
// a slab by itself.
const (
	classStepBytes = 64
	maxClassBytes  = 8 << 10
	classCount     = maxClassBytes / classStepBytes
)

// Round returns the size of the block that holds byteCount bytes.
func Round(byteCount int) int { return (byteCount + classStepBytes - 1) &^ (classStepBytes - 1) }

// getClass returns the class of a rounded size, which may be classCount or more.
func getClass(blockBytes int) int { return blockBytes/classStepBytes - 1 }

// Block is the memory of one page.
type Block struct {
	Start Address
	// Slab is the number of the block's slab, which is never 0.
	Slab, ByteCount uint32
}

// slab holds blocks of one size.
type slab struct {
	memory []byte
	// free lists the offsets of the free blocks, in units of classStepBytes.
	free                         []uint16
	number, capacity, blockBytes uint32
	// position is the slab's index in Pool.partial, or -1. A slab that is being drained has free blocks and -1.
	position   int32
	isDraining bool
}

// Pool allocates blocks. An empty slab serves any class, and is dropped while the pool is above its
// limit. Take never fails: the caller keeps the pool within the limit by freeing blocks, and by moving
// those of the slabs that SelectSparse names.
type Pool struct {
	slabBytes  int
	limitBytes int64
	// totalBytes is the size of all slabs, and usedBytes that of the taken blocks.
	totalBytes, usedBytes atomic.Int64

	// mutex guards the fields below.
	mutex sync.Mutex
	// slabs is indexed by number, and has nil at each of unusedNumbers.
	slabs         []*slab
	unusedNumbers []uint32
	// partial holds the slabs of each class from which blocks are taken.
	partial [classCount][]*slab
	empty   []*slab
}

// NewPool returns an empty pool.
func NewPool(limitBytes int64) *Pool {
	// Each class has a partly used slab, and each slab costs every collection about a microsecond.
	const minSlabBytes, maxSlabBytes, slabsPerPool = 4 * maxClassBytes, 2 << 20, 16384
	slabBytes := min(max(limitBytes/slabsPerPool, minSlabBytes), maxSlabBytes) &^ (maxClassBytes - 1)
	return &Pool{slabBytes: int(slabBytes), limitBytes: limitBytes, slabs: []*slab{nil}}
}

// GetTotalBytes returns the size of all slabs.
func (p *Pool) GetTotalBytes() int64 { return p.totalBytes.Load() }

// GetUsedBytes returns the size of the taken blocks.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// Take returns a block of this rounded size, with undefined content.
func (p *Pool) Take(blockBytes int) Block {
	var taken [1]Block
	p.takeBlocks(taken[:], blockBytes)
	return taken[0]
}

// takeBlocks fills a prefix of destination, and returns its length, which is at least 1.
func (p *Pool) takeBlocks(destination []Block, blockBytes int) int {
	class := getClass(blockBytes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if class >= classCount {
		own := p.addSlabLocked(blockBytes)
		p.usedBytes.Add(int64(blockBytes))
		destination[0] = Block{GetAddress(&own.memory[0]), own.number, uint32(blockBytes)}
		return 1
	}
	if len(p.partial[class]) == 0 {
		p.listLocked(p.cutSlabLocked(blockBytes), class)
	}
	source := p.partial[class][len(p.partial[class])-1]
	start, count := GetAddress(&source.memory[0]), min(len(destination), len(source.free))
	for index, offset := range source.free[len(source.free)-count:] {
		destination[index] = Block{start + Address(offset)*classStepBytes, source.number, uint32(blockBytes)}
	}
	if source.free = source.free[:len(source.free)-count]; len(source.free) == 0 {
		p.unlistLocked(source, class)
	}
	p.usedBytes.Add(int64(count * blockBytes))
	return count
}

// cutSlabLocked returns an unlisted slab of free blocks of this size.
func (p *Pool) cutSlabLocked(blockBytes int) (result *slab) {
	if last := len(p.empty) - 1; last >= 0 {
		result = p.empty[last]
		p.empty = slices.Delete(p.empty, last, last+1)
	} else {
		result = p.addSlabLocked(p.slabBytes)
	}
	result.capacity, result.blockBytes, result.isDraining = uint32(p.slabBytes/blockBytes), uint32(blockBytes), false
	result.free = slices.Grow(result.free[:0], int(result.capacity))
	for index := int(result.capacity) - 1; index >= 0; index-- {
		result.free = append(result.free, uint16(index*blockBytes/classStepBytes))
	}
	return result
}

// addSlabLocked unlocks the mutex while it allocates, because zeroing new memory takes page faults.
func (p *Pool) addSlabLocked(byteCount int) *slab {
	p.totalBytes.Add(int64(byteCount))
	p.dropSurplusLocked()
	p.mutex.Unlock()
	added := &slab{memory: make([]byte, byteCount), position: -1}
	p.mutex.Lock()
	if last := len(p.unusedNumbers) - 1; last >= 0 {
		added.number, p.unusedNumbers = p.unusedNumbers[last], p.unusedNumbers[:last]
	} else {
		added.number, p.slabs = uint32(len(p.slabs)), append(p.slabs, nil)
	}
	p.slabs[added.number] = added
	return added
}

func (p *Pool) dropSurplusLocked() {
	for last := len(p.empty) - 1; last >= 0 && p.totalBytes.Load() > p.limitBytes; last-- {
		p.dropSlabLocked(p.empty[last])
		p.empty = slices.Delete(p.empty, last, last+1)
	}
}

func (p *Pool) dropSlabLocked(dropped *slab) {
	p.slabs[dropped.number], p.unusedNumbers = nil, append(p.unusedNumbers, dropped.number)
	p.totalBytes.Add(-int64(len(dropped.memory)))
}

func (p *Pool) listLocked(listed *slab, class int) {
	listed.position, p.partial[class] = int32(len(p.partial[class])), append(p.partial[class], listed)
}

func (p *Pool) unlistLocked(listed *slab, class int) {
	partial := p.partial[class]
	last := len(partial) - 1
	partial[listed.position], partial[last].position = partial[last], listed.position
	listed.position, partial[last], p.partial[class] = -1, nil, partial[:last]
}

// Free takes back blocks that no goroutine can reach.
func (p *Pool) Free(blocks ...Block) {
	// Short turns let concurrent calls of Take proceed.
	const blocksPerLock = 256
	for group := range slices.Chunk(blocks, blocksPerLock) {
		var byteCount int64
		p.mutex.Lock()
		for _, freed := range group {
			p.freeLocked(freed)
			byteCount += int64(freed.ByteCount)
		}
		p.usedBytes.Add(-byteCount)
		p.mutex.Unlock()
	}
}

func (p *Pool) freeLocked(freed Block) {
	owner, class := p.slabs[freed.Slab], getClass(int(freed.ByteCount))
	if class >= classCount {
		p.dropSlabLocked(owner)
		return
	}
	owner.free = append(owner.free, uint16((freed.Start-GetAddress(&owner.memory[0]))/classStepBytes))
	switch {
	case len(owner.free) == int(owner.capacity):
		if owner.position >= 0 {
			p.unlistLocked(owner, class)
		}
		p.empty = append(p.empty, owner)
		p.dropSurplusLocked()
	case owner.position < 0 && !owner.isDraining:
		p.listLocked(owner, class)
	}
}

// SelectSparse stops allocating from the slabs whose blocks fit into the other slabs of their class, and
// returns their numbers. It does nothing and returns nil unless they have at least minBytes together.
func (p *Pool) SelectSparse(minBytes int64) map[uint32]bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var selected []*slab
	var classes []int
	for class, partial := range p.partial {
		freeCount := 0
		for _, candidate := range partial {
			freeCount += len(candidate.free)
		}
		count := freeCount / (p.slabBytes / ((class + 1) * classStepBytes))
		for _, sparse := range slices.SortedFunc(slices.Values(partial), func(a, b *slab) int { return cmp.Compare(len(b.free), len(a.free)) })[:count] {
			selected, classes = append(selected, sparse), append(classes, class)
		}
	}
	if len(selected) == 0 || int64(len(selected)*p.slabBytes) < minBytes {
		return nil
	}
	for index, sparse := range selected {
		sparse.isDraining = true
		p.unlistLocked(sparse, classes[index])
	}
	// A slab of an earlier call stays selected, because the caller may have missed one of its blocks.
	numbers := map[uint32]bool{}
	for _, candidate := range p.slabs {
		if candidate != nil && candidate.isDraining && len(candidate.free) < int(candidate.capacity) {
			numbers[candidate.number] = true
		}
	}
	return numbers
}

// ClearFreeBlocks zeroes every free block, so that a test fails if it reads a page that was freed too early.
func (p *Pool) ClearFreeBlocks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, owner := range p.slabs {
		for index := 0; owner != nil && index < len(owner.free); index++ {
			clear(owner.memory[int(owner.free[index])*classStepBytes:][:owner.blockBytes])
		}
	}
}
