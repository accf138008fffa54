// Package fragment packs the lowest levels of a tree: up to 64 entries, with the nodes above them, in one block.
//
// A node of its own for each entry would take 64 bytes beside a like of 40, and a cache miss for each level. In a
// fragment it takes 4 bytes, and a proof is encoded in place. See journal/node-store.md.
package fragment

import (
	"math/bits"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// MaxItemCount lets a set of items, or of branches, fit in one word.
const MaxItemCount = 64

// MaxDataBytes bounds the keys and values of a fragment of several items, so that 16 bits hold every offset.
const MaxDataBytes = 32 << 10

// Position names a branch or an item of a fragment. Branch i lies between the items i and i+1, so the items below a
// position are consecutive, and a descent knows their range without stored counts.
type Position uint8

const (
	indexMask Position = MaxItemCount - 1
	itemFlag  Position = 64
	smallFlag Position = 128
)

// IsItem reports whether p is an item, and not a branch.
func (p Position) IsItem() bool { return p&itemFlag != 0 }

// IsSmallItem reports whether p is an item below a branch for which trie.IsSmallLeaf holds, so that a proof opens it with that branch.
func (p Position) IsSmallItem() bool { return p&smallFlag != 0 }

// GetIndex returns the index of the item or of the branch.
func (p Position) GetIndex() int { return int(p & indexMask) }

// Branch is an inner node of the tree that lies inside a fragment.
type Branch struct {
	Bit      uint16
	Children [2]Position
}

// slot locates an item. Its data ends where the next item starts, or with the fragment.
type slot struct{ offset, keyBytes uint16 }

// Fragment is the start of a block with this layout, for n items:
//
//	Fragment | n-1 branches | n slots | the hashes that hashMasks select, branches first | each item's key and trie.Value
//
// The hash of the root is in the header. Only a fragment of one item exceeds 64 KiB, so 16 bits hold every offset.
type Fragment struct {
	node.Header
	// hashMasks has the branches, then the items, whose hashes are stored. The others are computed when they are needed.
	hashMasks [2]uint64
	byteCount uint32
	itemCount uint8
	root      Position
	usage
}

const (
	fixedBytes  = int(unsafe.Sizeof(Fragment{}))
	branchBytes = int(unsafe.Sizeof(Branch{}))
	slotBytes   = int(unsafe.Sizeof(slot{}))
)

// Get returns the target of reference, which has node.FragmentType.
func Get(reference node.Reference) *Fragment { return (*Fragment)(reference.GetPointer()) }

// GetReference returns the reference to f.
func (f *Fragment) GetReference() node.Reference {
	return node.NewReference(&f.Header, node.FragmentType)
}

// GetAllocatedBytes returns the size of the whole block.
func (f *Fragment) GetAllocatedBytes() int { return int(f.byteCount) }

// CountItems returns the number of items.
func (f *Fragment) CountItems() int { return int(f.itemCount) }

// GetRoot returns the position above all items.
func (f *Fragment) GetRoot() Position { return f.root }

func (f *Fragment) getPointer(offset int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(f), offset)
}

// GetBranch returns the branch between the items index and index+1.
func (f *Fragment) GetBranch(index int) *Branch {
	return (*Branch)(f.getPointer(fixedBytes + branchBytes*index))
}

func (f *Fragment) getSlot(index int) *slot {
	return (*slot)(f.getPointer(fixedBytes + branchBytes*(f.CountItems()-1) + slotBytes*index))
}

func getHashesOffset(itemCount int) int {
	return fixedBytes + branchBytes*(itemCount-1) + slotBytes*itemCount
}

// GetEntry returns the key and the value of the item at index. Both alias f.
func (f *Fragment) GetEntry(index int) ([]byte, trie.Value) {
	item := f.getSlot(index)
	end := int(f.byteCount)
	if index+1 < f.CountItems() {
		end = int(f.getSlot(index + 1).offset)
	}
	data := unsafe.Slice((*byte)(f.getPointer(int(item.offset))), end-int(item.offset))
	return data[:item.keyBytes:item.keyBytes], data[item.keyBytes:]
}

// FindItem returns the index of an item that shares the longest prefix with key, which is not empty.
func (f *Fragment) FindItem(key []byte) int {
	position := f.root
	for lastBit := 8*len(key) - 1; !position.IsItem(); {
		// Past the end of key, either child leads to a closest item.
		branch := f.GetBranch(position.GetIndex())
		position = branch.Children[trie.GetBit(key, min(int(branch.Bit), lastBit))]
	}
	return position.GetIndex()
}

// FindHash returns the hash of position, or nil if f does not store it.
func (f *Fragment) FindHash(position Position) *trie.Hash {
	if position == f.root {
		return &f.Hash
	}
	mask, rank := f.hashMasks[0], 0
	if position.IsItem() {
		mask, rank = f.hashMasks[1], bits.OnesCount64(mask)
	}
	bit := uint64(1) << position.GetIndex()
	if mask&bit == 0 {
		return nil
	}
	rank += bits.OnesCount64(mask & (bit - 1))
	return (*trie.Hash)(f.getPointer(getHashesOffset(f.CountItems()) + trie.HashBytes*rank))
}

// ComputeDigest returns the digest of position, which is above the items from start to end, exclusive.
func (f *Fragment) ComputeDigest(kind trie.Kind, position Position, start, end int) trie.Digest {
	if hash := f.FindHash(position); hash != nil {
		return trie.Digest{Hash: *hash, Aggregate: f.ComputeAggregate(kind, start, end)}
	}
	key, value := f.GetEntry(f.findFirstEntry(start))
	if position.IsItem() {
		return hashEntry(kind, key, value)
	}
	branch, split := f.GetBranch(position.GetIndex()), position.GetIndex()+1
	left := f.ComputeDigest(kind, branch.Children[0], start, split)
	right := f.ComputeDigest(kind, branch.Children[1], split, end)
	return trie.HashInner(kind, key, int(branch.Bit), &left, &right)
}

func hashEntry(kind trie.Kind, key []byte, value trie.Value) trie.Digest {
	return trie.Digest{Hash: trie.HashLeaf(key, value), Aggregate: trie.GetLeafAggregate(kind, key)}
}

// ComputeAggregate returns the aggregate of the items from start to end, exclusive.
func (f *Fragment) ComputeAggregate(kind trie.Kind, start, end int) trie.Aggregate {
	if kind != trie.Summed && f.GetCount() == uint64(f.itemCount) {
		return trie.Aggregate{Count: uint64(end - start)}
	}
	return f.addAggregates(kind, start, end)
}

func (f *Fragment) addAggregates(kind trie.Kind, start, end int) (total trie.Aggregate) {
	for index := start; index < end; index++ {
		var item trie.Aggregate
		if key, _ := f.GetEntry(index); len(key) > 0 {
			item = trie.GetLeafAggregate(kind, key)
		} else {
			item = f.getPrunedAggregate(index)
		}
		total.Count += item.Count
		total.Sum += item.Sum
	}
	return total
}

// AppendEntries appends the entries of the cached leaf subtree, in key order. They alias its fragments.
func AppendEntries(destination []trie.Leaf, subtree node.Reference) []trie.Leaf {
	if subtree.GetType() == node.InnerType {
		children := &subtree.GetInner().Children
		return AppendEntries(AppendEntries(destination, children[0].Load()), children[1].Load())
	}
	f := Get(subtree)
	for index := range f.CountItems() {
		key, value := f.GetEntry(index)
		destination = append(destination, trie.Leaf{Key: key, Value: value})
	}
	return destination
}
