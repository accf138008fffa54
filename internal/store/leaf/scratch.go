package leaf

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// scratchAllocator holds a subtree until its hash is known to be right, because a node.Allocator cannot free a wrong one.
type scratchAllocator struct {
	// chunks keeps the blocks alive. Only the last chunk takes more.
	chunks [][]byte
}

// reset frees all blocks. It keeps the last chunk.
func (a *scratchAllocator) reset() {
	if len(a.chunks) > 0 {
		last := resetBuffer(a.chunks[len(a.chunks)-1], 0)
		clear(a.chunks)
		a.chunks = append(a.chunks[:0], last)
	}
}

// Allocate implements node.Allocator.
func (a *scratchAllocator) Allocate(byteCount int) unsafe.Pointer {
	const minChunkBytes = 64 << 10
	alignedBytes := (byteCount + 7) &^ 7
	last := len(a.chunks) - 1
	if last < 0 || cap(a.chunks[last])-len(a.chunks[last]) < alignedBytes {
		a.chunks = append(a.chunks, make([]byte, 0, max(minChunkBytes, alignedBytes)))
		last++
	}
	offset := len(a.chunks[last])
	a.chunks[last] = a.chunks[last][:offset+alignedBytes]
	return unsafe.Pointer(&a.chunks[last][offset])
}

// copySubtree returns a copy of the inner nodes and fragments of subtree.
func copySubtree(allocator node.Allocator, subtree node.Reference) node.Reference {
	if subtree.GetType() == node.FragmentType {
		byteCount := fragment.Get(subtree).GetAllocatedBytes()
		block := allocator.Allocate(byteCount)
		copy(unsafe.Slice((*byte)(block), byteCount), unsafe.Slice((*byte)(subtree.GetPointer()), byteCount))
		return (*fragment.Fragment)(block).GetReference()
	}
	inner := (*node.Inner)(allocator.Allocate(node.InnerBytes))
	inner.Header = subtree.GetInner().Header
	for index := range inner.Children {
		inner.Children[index].Initialize(copySubtree(allocator, subtree.GetInner().Children[index].Load()))
	}
	return node.NewReference(&inner.Header, node.InnerType)
}
