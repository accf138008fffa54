package node

import "unsafe"

// Allocator provides the memory of nodes, stubs and fragments.
type Allocator interface {
	// Allocate returns byteCount bytes with undefined content, aligned to at least 8.
	Allocate(byteCount int) unsafe.Pointer
}

// ReservingAllocator is an Allocator that is faster if it knows the next blocks some microseconds before they are written.
type ReservingAllocator interface {
	// Reserve announces the arguments of the next calls of Allocate, which need not follow.
	Reserve(byteCounts []int)
}

// HeapAllocator allocates on the Go heap, for a leaf that one reader loads and no cache keeps. The blocks are valid while
// the allocator is reachable, and a slice of one keeps that block alive by itself. The zero value is ready for use.
type HeapAllocator struct{ blocks []unsafe.Pointer }

// Allocate implements Allocator.
func (a *HeapAllocator) Allocate(byteCount int) unsafe.Pointer {
	block := unsafe.Pointer(unsafe.SliceData(make([]uint64, (byteCount+7)/8)))
	a.blocks = append(a.blocks, block)
	return block
}
