package nodetrie

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Replacements collects the effects of the swaps that the writer makes between commits. Each changes one link of the latest
// tree in place, to a subtree with the same hash, so readers of any snapshot may run meanwhile. The zero value is ready for use.
type Replacements struct {
	// Retired may be freed once every snapshot up to the latest has expired.
	Retired BlockList
	// AddedStubs[i] has replaced RemovedStubs[i].
	AddedStubs, RemovedStubs []*node.Stub
}

// findStubLink returns the stub whose leaf key would be in or beside, and the link to it, which is nil for the root.
func findStubLink(root node.Reference, key []byte) (stub *node.Stub, link *node.Link) {
	for root != 0 && root.GetType() == node.InnerType {
		inner, side := root.GetInner(), 0
		if bit := int(inner.Bit); bit < 8*len(key) {
			side = trie.GetBit(key, bit)
		}
		link = &inner.Children[side]
		root = link.Load()
	}
	return root.GetStub(), link
}

// FindStub returns the only stub of root that can hold key, or that can have it as the Key of its label. It compares no
// prefix, and returns nil only for the empty tree.
func FindStub(root node.Root, key []byte) *node.Stub {
	stub, _ := findStubLink(root.Reference, key)
	return stub
}

// InstallLeaf caches the loaded leaf subtree, whose blocks are in the tree's Memory, and returns its stub. If root has no
// stub with its hash, or has cached that leaf, it retires subtree and returns nil.
func (r *Replacements) InstallLeaf(root node.Root, subtree node.Reference) *node.Stub {
	stub := FindStub(root, fragment.GetFirstKey(subtree))
	if stub == nil || stub.Hash != subtree.GetHeader().Hash || stub.Subtree.Load() != 0 {
		r.Retired.AddSubtree(subtree)
		return nil
	}
	stub.Subtree.Store(subtree)
	return stub
}

// EvictLeaf retires the cached leaf of stub, which is in the latest tree. It reports false, and does nothing, if the leaf is
// not cached or is unsaved.
func (r *Replacements) EvictLeaf(stub *node.Stub) bool {
	subtree := stub.Subtree.Load()
	if subtree == 0 || stub.GetLocation() == 0 {
		return false
	}
	stub.Subtree.Store(0)
	r.Retired.AddSubtree(subtree)
	return true
}

// Relocation is where a stub finds its leaf on disk from now on.
type Relocation struct {
	// Location is 0 to make a cached leaf unsaved.
	Location segment.Location
	// Delta turns the record at Location into the leaf's entries. It may alias the old stub.
	Delta []byte
	// Version is that of the new stub.
	Version uint32
}

// RelocateLeaf replaces old by a stub with the same leaf and with target, and returns that, or nil if old has left
// root. old is not freed yet. *root changes only if old is the tree's only stub, and the next commit must then start from it.
func (r *Replacements) RelocateLeaf(allocator node.Allocator, root *node.Root, old *node.Stub, target Relocation) (*node.Stub, error) {
	current, link := findStubLink(root.Reference, old.GetLabel().Key)
	if current != old {
		return nil, nil
	}
	subtree := old.Subtree.Load()
	if target.Location == 0 && (subtree == 0 || len(target.Delta) > 0) {
		return nil, fmt.Errorf("leaf %x would have no location, expected it to be cached and to have no delta", old.GetLabel().Key)
	}
	stub := node.NewStub(allocator, &node.StubContent{
		Digest: old.GetDigest(), Label: old.GetLabel(), Subtree: subtree, ByteCount: old.ByteCount,
		Location: target.Location, Delta: target.Delta, Version: target.Version,
	})
	if link == nil {
		root.Reference = stub.GetReference()
	} else {
		link.Store(stub.GetReference())
	}
	r.Retired.Add(old.GetReference())
	r.AddedStubs = append(r.AddedStubs, stub)
	r.RemovedStubs = append(r.RemovedStubs, old)
	return stub, nil
}
