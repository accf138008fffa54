// Package slab provides the memory of cached pages. It cuts it from slabs that the garbage collector
// does not manage, so each block must be freed exactly once. A block is valid while its Pool is reachable.
// See journal/page-memory.md.
package slab

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Address is a pointer into a slab that the garbage collector does not follow. Heap objects
// never move, so it may point to one that something else keeps alive.
type Address uintptr

// GetAddress returns the address of pointer.
func GetAddress[T any](pointer *T) Address { return Address(unsafe.Pointer(pointer)) }

// GetPointer returns a as a pointer.
func (a Address) GetPointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Blocks up to maxClassBytes have a size class for each multiple of classStepBytes. A larger block is
// a slab by itself, on the Go heap.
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
	// freeCount is scratch space of Reclaim. In a slab that is being drained, it counts the free blocks.
	freeCount, capacity int32
}

// Pool allocates blocks. At its limit, it gives out a larger block rather than add a slab. Take never fails, so
// the caller keeps the pool within the limit by freeing blocks, and calls Reclaim if only small ones are free.
type Pool struct {
	slabBytes  int
	limitBytes int64
	// totalBytes is the size of all slabs, and usedBytes that of the taken blocks.
	totalBytes, usedBytes atomic.Int64

	// mutex guards the fields below.
	mutex sync.Mutex
	// slabs and isDraining are indexed by number. The slabs at unusedNumbers have no memory.
	slabs         []slab
	isDraining    []bool
	unusedNumbers []uint32
	// free holds the free blocks of each class, except those of the slabs that are being drained.
	free    [classCount][]Block
	mapping *mapping
}

// NewPool returns an empty pool for about limitBytes.
func NewPool(limitBytes int64) *Pool {
	// Each class has a partly used slab. The smallest is a multiple of every kernel's page size.
	const minSlabBytes, maxSlabBytes, slabsPerPool = 64 << 10, 2 << 20, 16384
	slabBytes := min(max(limitBytes/slabsPerPool, minSlabBytes), maxSlabBytes) &^ (minSlabBytes - 1)
	pool := &Pool{slabBytes: int(slabBytes), limitBytes: limitBytes, slabs: []slab{{}}, isDraining: []bool{false}, mapping: newMapping(limitBytes)}
	runtime.AddCleanup(pool, (*mapping).unmap, pool.mapping)
	return pool
}

// GetTotalBytes returns the size of all slabs.
func (p *Pool) GetTotalBytes() int64 { return p.totalBytes.Load() }

// GetUsedBytes returns the size of the taken blocks.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// Take returns a block of at least this rounded size, with undefined content.
func (p *Pool) Take(blockBytes int) Block {
	var taken [1]Block
	p.takeBlocks(taken[:], blockBytes)
	return taken[0]
}

// takeBlocks fills a prefix of destination, and returns its length, which is at least 1.
func (p *Pool) takeBlocks(destination []Block, blockBytes int) (count int) {
	class := getClass(blockBytes)
	var ownMemory []byte
	if class >= classCount {
		ownMemory = make([]byte, blockBytes)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ownMemory != nil {
		destination[0], count = Block{GetAddress(&ownMemory[0]), p.addSlabLocked(ownMemory, blockBytes), uint32(blockBytes)}, 1
	} else {
		if len(p.free[class]) == 0 && p.totalBytes.Load() >= p.limitBytes {
			if offset := slices.IndexFunc(p.free[class:min(2*class, classCount)], func(free []Block) bool { return len(free) > 0 }); offset > 0 {
				class += offset
			}
		}
		if len(p.free[class]) == 0 {
			memory := p.mapping.takeSlab(p.slabBytes)
			number := p.addSlabLocked(memory, blockBytes)
			for offset := 0; offset+blockBytes <= len(memory); offset += blockBytes {
				p.free[class] = append(p.free[class], Block{GetAddress(&memory[offset]), number, uint32(blockBytes)})
			}
		}
		free := p.free[class]
		count = copy(destination, free[max(0, len(free)-len(destination)):])
		p.free[class] = free[:len(free)-count]
	}
	p.usedBytes.Add(int64(count) * int64(destination[0].ByteCount))
	return count
}

func (p *Pool) addSlabLocked(memory []byte, blockBytes int) (number uint32) {
	if last := len(p.unusedNumbers) - 1; last >= 0 {
		number, p.unusedNumbers = p.unusedNumbers[last], p.unusedNumbers[:last]
	} else {
		number, p.slabs, p.isDraining = uint32(len(p.slabs)), append(p.slabs, slab{}), append(p.isDraining, false)
	}
	p.slabs[number] = slab{memory: memory, capacity: int32(len(memory) / blockBytes)}
	p.addTotalLocked(len(memory))
	return number
}

// addTotalLocked keeps idle slabs resident while all memory is within a sixty-fourth above the limit.
func (p *Pool) addTotalLocked(byteCount int) {
	p.mapping.releaseIdle(p.limitBytes + p.limitBytes/64 - p.totalBytes.Add(int64(byteCount)))
}

func (p *Pool) dropSlabLocked(number uint32) {
	dropped := p.slabs[number]
	if dropped.capacity > 1 {
		p.mapping.idle = append(p.mapping.idle, dropped.memory)
	}
	p.slabs[number], p.isDraining[number], p.unusedNumbers = slab{}, false, append(p.unusedNumbers, number)
	p.addTotalLocked(-len(dropped.memory))
}

// Free takes back blocks that no goroutine can reach.
func (p *Pool) Free(blocks ...Block) {
	var byteCount int64
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, freed := range blocks {
		if class := getClass(int(freed.ByteCount)); class < classCount && !p.isDraining[freed.Slab] {
			p.free[class] = append(p.free[class], freed)
		} else if p.slabs[freed.Slab].freeCount++; p.slabs[freed.Slab].freeCount == p.slabs[freed.Slab].capacity {
			p.dropSlabLocked(freed.Slab)
		}
		byteCount += int64(freed.ByteCount)
	}
	p.usedBytes.Add(-byteCount)
}

// Reclaim gives up slabs until at most targetBytes remain, or the free blocks of no class fill one. It
// prefers the emptiest. One that has taken blocks is drained: it is dropped once the caller has moved
// or freed those. The result is indexed by number and marks all slabs that are being drained, or is nil
// if this call added none.
func (p *Pool) Reclaim(targetBytes int64) []bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	excessBytes := p.totalBytes.Load() - targetBytes
	for number, isDraining := range p.isDraining {
		if isDraining {
			excessBytes -= int64(p.slabBytes)
		} else {
			p.slabs[number].freeCount = 0
		}
	}
	type candidate struct {
		number uint32
		class  int
	}
	var candidates []candidate
	// spareCounts holds the free blocks of each class that no selected slab has or needs.
	var spareCounts [classCount]int32
	for class := 0; class < classCount && excessBytes > 0; class++ {
		spareCounts[class] = int32(len(p.free[class]))
		for _, free := range p.free[class] {
			if p.slabs[free.Slab].freeCount++; p.slabs[free.Slab].freeCount == 1 {
				candidates = append(candidates, candidate{free.Slab, class})
			}
		}
	}
	getFreeBytes := func(c candidate) int { return int(p.slabs[c.number].freeCount) * (c.class + 1) }
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(getFreeBytes(b), getFreeBytes(a)) })
	var selected []uint32
	for _, next := range candidates {
		if capacity := p.slabs[next.number].capacity; excessBytes > 0 && spareCounts[next.class] >= capacity {
			spareCounts[next.class], excessBytes = spareCounts[next.class]-capacity, excessBytes-int64(p.slabBytes)
			p.isDraining[next.number], selected = true, append(selected, next.number)
		}
	}
	for class := 0; class < classCount && len(selected) > 0; class++ {
		p.free[class] = slices.DeleteFunc(p.free[class], func(free Block) bool { return p.isDraining[free.Slab] })
	}
	needsMoves := false
	for _, number := range selected {
		if p.slabs[number].freeCount == p.slabs[number].capacity {
			p.dropSlabLocked(number)
		} else {
			needsMoves = true
		}
	}
	if !needsMoves {
		return nil
	}
	return slices.Clone(p.isDraining)
}

// Discard returns the memory of all slabs to the kernel. No block may be used afterwards.
func (p *Pool) Discard() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, region := range p.mapping.regions {
		releaseMemory(region)
	}
}

// ClearFreeBlocks zeroes the free blocks, so that a test fails if it reads a page that was freed too early.
func (p *Pool) ClearFreeBlocks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, free := range slices.Concat(p.free[:]...) {
		clear(unsafe.Slice((*byte)(free.Start.GetPointer()), free.ByteCount))
	}
}
