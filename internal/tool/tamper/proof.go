// Package tamper plays a lying replica for the demo and for tests: a proxy in front of an honest
// replica that edits its answers. It has no signing key, so it can do what any one server can.
package tamper

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Proof is an editable form of a proof. Encode writes whatever it holds, valid or not.
type Proof struct {
	// Trees holds the trees that the proof opens, in name order.
	Trees     []*Tree
	directory *Node
}

// Tree is one opened tree.
type Tree struct {
	Name string
	Kind trie.Kind
	Root *Node
}

// Node is a pruned node, an inner node or a leaf.
type Node struct {
	Type trie.NodeType
	// Digest belongs to a pruned node.
	Digest trie.Digest
	// Key is a leaf's key, or the prefix of an inner node that splits at Bit.
	Key         []byte
	Bit         int
	Left, Right *Node
	Parts       []Part
	// knownBits is the length of the node's label when it was decoded.
	knownBits int
	// tree belongs to a leaf of the directory.
	tree *Tree
}

// Part is a part of a leaf. If it is withheld, Data is its hash.
type Part struct {
	Data       []byte
	IsWithheld bool
}

// DecodeProof returns the editable form of a well-formed proof of a non-empty state.
func DecodeProof(data []byte) (*Proof, error) {
	// The verifier's decoder checks the syntax and bounds the depth, so this one need not.
	if _, err := trie.ComputeRoot(data); err != nil {
		return nil, err
	}
	d := decoder{reader: codec.NewReader(data[1:])}
	d.proof.directory = d.decodeNode(nil, trie.NodeType(d.reader.ReadUint8()), nil, 0)
	return &d.proof, d.reader.Finish()
}

type decoder struct {
	reader    codec.Reader
	proof     Proof
	longParts []Part
}

// decodeNode decodes a node of tree, or of the directory if tree is nil. path starts with its label.
func (d *decoder) decodeNode(tree *Tree, nodeType trie.NodeType, path []byte, knownBits int) *Node {
	node, start := &Node{Type: nodeType, knownBits: knownBits}, knownBits/8
	switch nodeType {
	case trie.PrunedNode:
		d.reader.ReadInto(node.Digest.Hash[:])
		if tree != nil && tree.Kind >= trie.Counted {
			node.Digest.Count = d.reader.ReadUvarint()
		}
		if tree != nil && tree.Kind == trie.Summed {
			node.Digest.Sum = d.reader.ReadVarint()
		}
	case trie.InnerNode:
		header := int(d.reader.ReadUvarint())
		if node.Key, node.Bit = path, knownBits+header/9; node.Bit > knownBits {
			node.Key = slices.Concat(path[:start], d.reader.ReadBytes((node.Bit+7)/8-start))
		}
		node.Left = d.decodeNode(tree, trie.NodeType(header/3%3), extendLabel(node, 0), node.Bit+1)
		node.Right = d.decodeNode(tree, trie.NodeType(header%3), extendLabel(node, 1), node.Bit+1)
	case trie.LeafNode:
		node.Key = slices.Concat(path[:start], d.reader.ReadPrefixed("key", trie.MaxKeyBytes))
		if tree == nil {
			node.tree = &Tree{Name: string(bytes.TrimSuffix(node.Key, []byte{0})), Kind: trie.Kind(d.reader.ReadUint8())}
			node.tree.Root = d.decodeNode(node.tree, trie.NodeType(d.reader.ReadUint8()), nil, 0)
			d.proof.Trees = append(d.proof.Trees, node.tree)
			break
		}
		partCount := d.reader.ReadUvarint()
		for index := range partCount % trie.PackedBodyFlag {
			node.Parts = append(node.Parts, d.decodePart(index == 0 && partCount > trie.PackedBodyFlag, node.Key))
		}
	default:
		d.reader.Failf("the state is empty")
	}
	return node
}

// extendLabel returns the label of the child of parent on the side of branchBit.
func extendLabel(parent *Node, branchBit byte) []byte {
	label := make([]byte, parent.Bit/8+1)
	copy(label, parent.Key)
	label[parent.Bit/8] |= branchBit << (7 - parent.Bit%8)
	return label
}

func (d *decoder) decodePart(isPacked bool, key []byte) Part {
	var part Part
	switch header := int(d.reader.ReadUvarint()); {
	case header%2 == 0:
		if part.Data = d.reader.ReadBytes(header / 2); isPacked {
			part.Data, _ = trie.AppendUnpackedBody(nil, key, part.Data)
		}
	case header == 1:
		part = Part{d.reader.ReadBytes(trie.HashBytes), true}
	default:
		return d.longParts[(header-3)/2]
	}
	if part.IsWithheld || len(part.Data) > trie.MaxInlinePartBytes {
		d.longParts = append(d.longParts, part)
	}
	return part
}

// Encode returns the wire form. It packs no body, and repeats equal parts instead of referring back to them.
func (p *Proof) Encode() []byte {
	return appendNode([]byte{trie.ProofVersion, byte(p.directory.Type)}, trie.Plain, p.directory, 0)
}

func appendNode(destination []byte, kind trie.Kind, node *Node, knownBits int) []byte {
	switch node.Type {
	case trie.PrunedNode:
		destination = append(destination, node.Digest.Hash[:]...)
		if kind >= trie.Counted {
			destination = binary.AppendUvarint(destination, node.Digest.Count)
		}
		if kind == trie.Summed {
			destination = binary.AppendVarint(destination, node.Digest.Sum)
		}
		return destination
	case trie.InnerNode:
		destination = binary.AppendUvarint(destination, uint64(9*(node.Bit-knownBits)+3*int(node.Left.Type)+int(node.Right.Type)))
		if node.Bit > knownBits {
			destination = append(destination, trie.Label{Key: node.Key, Bits: node.Bit}.AppendMinimum(nil)[knownBits/8:]...)
		}
		return appendNode(appendNode(destination, kind, node.Left, node.Bit+1), kind, node.Right, node.Bit+1)
	}
	destination = codec.AppendPrefixed(destination, node.Key[knownBits/8:])
	if tree := node.tree; tree != nil {
		return appendNode(append(destination, byte(tree.Kind), byte(tree.Root.Type)), tree.Kind, tree.Root, 0)
	}
	destination = append(destination, byte(len(node.Parts)))
	for _, part := range node.Parts {
		header := 2 * len(part.Data)
		if part.IsWithheld {
			header = 1
		}
		destination = append(binary.AppendUvarint(destination, uint64(header)), part.Data...)
	}
	return destination
}

// ListTerminals returns the leaves and pruned nodes below n, in key order.
func (n *Node) ListTerminals() []*Node {
	if n.Type != trie.InnerNode {
		return []*Node{n}
	}
	return append(n.Left.ListTerminals(), n.Right.ListTerminals()...)
}

// PruneLeaf replaces a leaf of a tree of this kind with its true digest, which keeps the root.
func (n *Node) PruneLeaf(kind trie.Kind) {
	parts := make([]trie.Part, len(n.Parts))
	for index, part := range n.Parts {
		if parts[index] = trie.NewPart(part.Data); part.IsWithheld {
			// A leaf's hash depends only on the hash of a long part.
			parts[index] = trie.Part{Data: make([]byte, trie.MaxInlinePartBytes+1), Hash: (*trie.Hash)(part.Data)}
		}
	}
	digest := trie.Digest{Hash: trie.HashLeaf(n.Key, trie.AppendValue(nil, parts...)), Aggregate: trie.GetLeafAggregate(kind, n.Key)}
	*n = Node{Type: trie.PrunedNode, Digest: digest}
}
