package nodestore

import (
	"sync"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/node"
)

type scratchChunk [16 << 10 / 8]uint64

var scratchChunks = sync.Pool{New: func() any { return new(scratchChunk) }}

// scratchAllocator is a node.Allocator for leaves that no cache keeps, and whose last use is known. It leaves no
// garbage, which at the rate of disk reads would keep the collector running. The zero value is ready for use.
type scratchAllocator struct {
	chunks []*scratchChunk
	// free is the rest of the last chunk.
	free  []uint64
	large node.HeapAllocator
}

// Allocate implements node.Allocator.
func (a *scratchAllocator) Allocate(byteCount int) unsafe.Pointer {
	wordCount := (byteCount + 7) / 8
	if wordCount > len(scratchChunk{}) {
		return a.large.Allocate(byteCount)
	}
	if wordCount > len(a.free) {
		chunk := scratchChunks.Get().(*scratchChunk)
		a.chunks = append(a.chunks, chunk)
		a.free = chunk[:]
	}
	block := unsafe.Pointer(&a.free[0])
	a.free = a.free[wordCount:]
	return block
}

// release ends the use of all blocks, and of every key and value in them.
func (a *scratchAllocator) release() {
	for _, chunk := range a.chunks {
		scratchChunks.Put(chunk)
	}
	*a = scratchAllocator{}
}
