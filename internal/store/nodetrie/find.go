package nodetrie

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// FindStub returns the only stub of root that can hold key, or that can have it as the Key of its label. It compares no
// prefix, and returns nil only for the empty tree.
func FindStub(root node.Root, key []byte) *node.Stub {
	stub, _ := findStub(root.Reference, key)
	return stub
}

// findStub is FindStub with the crit bit of the stub's parent, which is -1 for the root.
func findStub(root node.Reference, key []byte) (stub *node.Stub, parentBit int) {
	parentBit = -1
	for root != 0 && root.GetType() == node.InnerType {
		inner, side := root.GetInner(), 0
		if parentBit = int(inner.Bit); parentBit < 8*len(key) {
			side = trie.GetBit(key, parentBit)
		}
		root = inner.Children[side].Load()
	}
	return root.GetStub(), parentBit
}
