package trie

import (
	"cmp"
	"slices"
	"strings"
)

// MaxTreeNameBytes is the length of the longest tree name. A name has no 0x00 byte.
const MaxTreeNameBytes = 255

// TreeRoot is the root of one non-empty tree.
type TreeRoot struct {
	Name string
	Kind Kind
	Digest
}

// Directory is the immutable tree whose leaves are the roots of a state's trees. The key of a leaf
// is the tree's name and a 0x00 byte.
type Directory struct {
	trees []TreeRoot
	root  *staticNode
}

// NewDirectory returns the directory of trees, which have distinct names and any order.
func NewDirectory(trees []TreeRoot) *Directory {
	directory := &Directory{trees: slices.Clone(trees)}
	slices.SortFunc(directory.trees, func(a, b TreeRoot) int { return strings.Compare(a.Name, b.Name) })
	leaves := make([]staticNode, len(trees))
	for index, tree := range directory.trees {
		key := appendDirectoryKey(nil, tree.Name)
		leaves[index] = staticNode{digest: Digest{Hash: hashDirectoryLeaf(key, tree.Kind, &tree.Digest)}, key: key, leafIndex: index}
	}
	if len(leaves) > 0 {
		directory.root = buildStaticTree(Plain, leaves)
	}
	return directory
}

// Root returns the state root.
func (d *Directory) Root() Hash {
	if d.root == nil {
		return hashEmptyState()
	}
	return d.root.digest.Hash
}

// AppendProof appends a whole proof that covers the trees in names, present or absent, in any order.
//
// It calls appendTree, in name order, for each of those trees that exists, with its index in names.
// appendTree calls writer.AppendRootType and then appends the tree's nodes. A proof that exceeds a
// limit of the verifier is ErrProofTooLarge.
func (d *Directory) AppendProof(destination []byte, writer *Writer, names []string, appendTree func(nameIndex int) error) ([]byte, error) {
	writer.reset(destination)
	defer func() { writer.buffer = nil }()
	if d.root == nil {
		writer.AppendRootType(emptyNode)
		return writer.buffer, nil
	}
	prover := staticProver{
		opens: func(node *staticNode, knownBits int) bool {
			return slices.ContainsFunc(names, func(name string) bool { return isNameInLabel(name, Label{node.key, knownBits}) })
		},
		appendLeaf: func(leaf *staticNode, knownBits int) error {
			tree := &d.trees[leaf.leafIndex]
			writer.logNode(writer.Len(), DirectoryLeafForm)
			writer.appendKeySuffix(knownBits, leaf.key)
			writer.buffer = append(writer.buffer, byte(tree.Kind))
			if nameIndex := slices.Index(names, tree.Name); nameIndex >= 0 {
				return appendTree(nameIndex)
			}
			writer.AppendRootType(PrunedNode)
			writer.AppendPruned(tree.Kind, &tree.Digest)
			return nil
		},
	}
	err := prover.appendTree(writer, d.root)
	return writer.buffer, cmp.Or(err, writer.checkLimits())
}

func appendDirectoryKey(destination []byte, name string) []byte {
	return append(append(destination, name...), 0)
}

func isNameInLabel(name string, label Label) bool {
	var buffer [64]byte
	bit := FindCritBit(appendDirectoryKey(buffer[:0], name), label.Key)
	return bit < 0 || bit >= label.Bits
}
