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
		leaves[index] = staticNode{digest: Digest{hashDirectoryLeaf(key, tree.Kind, &tree.Digest), Aggregate{Count: 1}}, key: key, leafIndex: index}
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
	paths := make([]namePath, 0, 16)
	for _, name := range names {
		paths = append(paths, d.findPath(name))
	}
	prover := staticProver{
		opens: func(node *staticNode, knownBits int) bool {
			return slices.ContainsFunc(paths, func(path namePath) bool { return path.opens(node, knownBits) })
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

// namePath says that a name starts with the labels of up to sharedBits bits on the path to a leaf, and with no other label.
type namePath struct{ leafIndex, sharedBits int }

// opens reports whether the name starts with the label of node, which has knownBits bits.
func (p namePath) opens(node *staticNode, knownBits int) bool {
	return uint64(p.leafIndex-node.leafIndex) < node.digest.Count && p.sharedBits >= knownBits
}

// findPath requires a directory that is not empty.
func (d *Directory) findPath(name string) namePath {
	var buffer [64]byte
	key, closest := appendDirectoryKey(buffer[:0], name), d.root
	for closest.left != nil {
		if closest.bit < 8*len(key) && GetBit(key, closest.bit) == 1 {
			closest = closest.right
		} else {
			closest = closest.left
		}
	}
	if bit := FindCritBit(key, closest.key); bit >= 0 {
		return namePath{closest.leafIndex, bit}
	}
	return namePath{closest.leafIndex, 8 * len(key)}
}
