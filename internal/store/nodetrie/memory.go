package nodetrie

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// Memory holds the blocks of all trees of a store. It is a node.Allocator, and so is a slab.HeapCache of it, which suits
// loads and bulk builds: it is faster, and lists its blocks for a failure.
type Memory = slab.Heap

// NewMemory returns an empty Memory for about limitBytes.
func NewMemory(limitBytes int64) *Memory { return slab.NewHeap(limitBytes) }

// Block is the memory of one inner node, stub, delta or fragment, for Memory.Free.
type Block = slab.Extent

// BlockList is a list of blocks with their total size.
type BlockList struct {
	Blocks []Block
	// ByteCount is the amount by which Memory.GetUsedBytes falls when Blocks is freed.
	ByteCount int64
}

// Add appends the block that reference points to, and that of the delta of a stub.
func (l *BlockList) Add(reference node.Reference) {
	byteCount := node.InnerBytes
	switch reference.GetType() {
	case node.StubType:
		byteCount = reference.GetStub().GetAllocatedBytes()
		if delta := reference.GetStub().GetDeltaBlock(); delta != nil {
			l.addBlock(unsafe.Pointer(&delta[0]), len(delta))
		}
	case node.FragmentType:
		byteCount = fragment.Get(reference).GetAllocatedBytes()
	}
	l.addBlock(reference.GetPointer(), byteCount)
}

func (l *BlockList) addBlock(start unsafe.Pointer, byteCount int) {
	l.Blocks = append(l.Blocks, slab.NewExtent(start, byteCount))
	l.ByteCount += int64(slab.Round(byteCount))
}

func (l *BlockList) addInner(inner *node.Inner) {
	l.Blocks = append(l.Blocks, slab.NewExtent(unsafe.Pointer(inner), node.InnerBytes))
	l.ByteCount += int64(node.InnerBytes)
}

// AddSubtree appends all blocks of subtree, which may be 0, with its cached leaves.
func (l *BlockList) AddSubtree(subtree node.Reference) {
	if subtree == 0 {
		return
	}
	l.Add(subtree)
	switch subtree.GetType() {
	case node.InnerType:
		l.AddSubtree(subtree.GetInner().Children[0].Load())
		l.AddSubtree(subtree.GetInner().Children[1].Load())
	case node.StubType:
		l.AddSubtree(subtree.GetStub().Subtree.Load())
		l.AddSubtree(subtree.GetStub().Pruned.Load())
	}
}
