package prover

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// AppendProof appends the proof of the reads since Reset.
func (p *Prover) AppendProof(destination []byte) ([]byte, error) {
	err := p.runSearches()
	if p.searches.reset(); err != nil {
		return destination, err
	}
	p.propagateOpenings()
	e := &p.encoder
	e.prover = p
	e.maxBytes = cmp.Or(p.MaxProofBytes, math.MaxInt)
	e.writer.HeldParts, e.writer.PacksBodies = p.HeldParts, p.PacksBodies
	e.spans = append(e.spans[:0], make([]engine.TreeSpan, len(p.selectedNames))...)
	return p.snapshot.GetDirectory().AppendProof(destination, &e.writer, p.selectedNames, e.appendTree)
}

// GetTreeSpan describes the last call of AppendProof. It returns the zero value unless the tree exists and was read.
func (p *Prover) GetTreeSpan(name string) engine.TreeSpan {
	if index := slices.Index(p.selectedNames, name); index >= 0 {
		return p.encoder.spans[index]
	}
	return engine.TreeSpan{}
}

// proofEncoder writes the nodes of an openedSet, and the pruned nodes and small leaves beside them.
type proofEncoder struct {
	writer   trie.Writer
	prover   *Prover
	kind     trie.Kind
	maxBytes int
	// spans is parallel to Prover.selectedNames.
	spans []engine.TreeSpan
}

func (e *proofEncoder) appendTree(nameIndex int) (err error) {
	tree := e.prover.getTree(e.prover.selectedNames[nameIndex])
	e.kind = tree.Root.Kind
	start, longPartCount := e.writer.Len(), e.writer.CountLongParts()
	rootType := trie.PrunedNode
	if e.prover.nodes[tree.root].opening.opensLabel(0) {
		rootType = getOpenedType(tree.Root.Reference)
	}
	if e.writer.AppendRootType(rootType); rootType == trie.PrunedNode {
		e.appendPruned(tree.Root.Reference)
	} else {
		err = e.appendNode(tree.root)
	}
	e.spans[nameIndex] = engine.TreeSpan{Start: start, End: e.writer.Len(), HasLongParts: e.writer.CountLongParts() > longPartCount}
	return err
}

func getOpenedType(reference node.Reference) trie.NodeType {
	if reference.GetHeader().GetCount() == 1 {
		return trie.LeafNode
	}
	return trie.InnerNode
}

// isSmallLeaf reports whether a node is one entry that a proof opens with its parent.
func isSmallLeaf(reference node.Reference, labelBits int) bool {
	if reference.GetHeader().GetCount() != 1 {
		return false
	}
	if reference.GetType() == node.StubType {
		return trie.IsSmallLeafLength(labelBits, int(reference.GetStub().ByteCount))
	}
	return trie.IsSmallLeafLength(labelBits, len(getItemData(fragment.Get(reference), 0)))
}

func (e *proofEncoder) appendPruned(reference node.Reference) {
	digest := reference.GetHeader().GetDigest()
	e.writer.AppendPruned(e.kind, &digest)
}

// appendNode writes a node that is opened or is a small leaf.
func (e *proofEncoder) appendNode(index nodeIndex) error {
	p := e.prover
	for p.nodes[index].reference.GetType() == node.StubType {
		if !p.enterStub(index) {
			if err := p.loadSmallLeaves(); err != nil {
				return err
			}
		}
	}
	visited := p.nodes[index]
	if visited.reference.GetType() == node.FragmentType {
		return e.appendFragment(fragment.Get(visited.reference), &p.fragments[visited.children[0]], int(visited.labelBits))
	}
	inner := visited.reference.GetInner()
	var children [2]node.Reference
	var types [2]trie.NodeType
	for side := range children {
		children[side] = inner.Children[side].Load()
		if p.nodes[visited.children[side]].opening.opensLabel(int(inner.Bit)+1) || isSmallLeaf(children[side], int(inner.Bit)+1) {
			types[side] = getOpenedType(children[side])
		}
	}
	e.writer.AppendInner(int(visited.labelBits), int(inner.Bit), p.witnesses[uint32(visited.opening)], types[0], types[1])
	for side, child := range children {
		if types[side] == trie.PrunedNode {
			e.appendPruned(child)
		} else if err := e.appendNode(p.visitChild(index, side)); err != nil {
			return err
		}
	}
	return nil
}

// loadSmallLeaves loads all missing small leaves of the proof in one round.
func (s *openedSet) loadSmallLeaves() error {
	for index := range nodeIndex(len(s.nodes)) {
		visited := s.nodes[index]
		if !visited.opening.opensLabel(int(visited.labelBits)) || visited.reference.GetType() != node.InnerType {
			continue
		}
		inner := visited.reference.GetInner()
		for side := range inner.Children {
			if !isSmallLeaf(inner.Children[side].Load(), int(inner.Bit)+1) {
				continue
			}
			if child := s.visitChild(index, side); s.nodes[child].reference.GetType() == node.StubType && !s.enterStub(child) {
				s.requestLoad(child)
			}
		}
	}
	return s.loadRequested()
}

// getNodeType returns the form in which the proof holds a position. It has no branch, because none could be predicted.
func getNodeType(position fragment.Position, opened *[2]uint64) trie.NodeType {
	var isItem, isSmall uint64
	if position.IsItem() {
		isItem = 1
	}
	if position.IsSmallItem() {
		isSmall = 1
	}
	return trie.NodeType((opened[isItem]>>position.GetIndex()&1 | isSmall) << isItem)
}

// subtree is a position that waits for its turn, with the items below it, from start to end, exclusive.
type subtree struct {
	labelBits  uint16
	position   fragment.Position
	nodeType   trie.NodeType
	start, end uint8
}

// appendFragment writes a fragment whose root is opened or is a small leaf.
func (e *proofEncoder) appendFragment(f *fragment.Fragment, opened *openedFragment, labelBits int) error {
	// stack holds the right children of the branches whose left subtree is being written.
	var stack [fragment.MaxItemCount]subtree
	depth, position, nodeType, start, end := 0, f.GetRoot(), getOpenedType(f.GetReference()), 0, f.CountItems()
	for {
		for nodeType == trie.InnerNode {
			branch, split := f.GetBranch(position.GetIndex()), position.GetIndex()+1
			bit, rightType := int(branch.Bit), getNodeType(branch.Children[1], &opened.positions)
			nodeType = getNodeType(branch.Children[0], &opened.positions)
			e.writer.AppendInner(labelBits, bit, getItemData(f, start+bits.TrailingZeros64(opened.comparedItems>>(start&63))), nodeType, rightType)
			right := &stack[depth%fragment.MaxItemCount]
			right.labelBits, right.position, right.nodeType, right.start, right.end = uint16(bit+1), branch.Children[1], rightType, uint8(split), uint8(end)
			depth, labelBits, end, position = depth+1, bit+1, split, branch.Children[0]
		}
		if nodeType == trie.PrunedNode {
			digest := f.ComputeDigest(e.kind, position, start, end)
			e.writer.AppendPruned(e.kind, &digest)
		} else {
			key, value := f.GetEntry(start)
			if e.writer.AppendLeaf(labelBits, key, value, e.prover.getRevealedParts(opened, start)); e.writer.Len() > e.maxBytes {
				return fmt.Errorf("%w: expected at most %d bytes", engine.ErrProofTooLarge, e.maxBytes)
			}
		}
		if depth == 0 {
			return nil
		}
		depth--
		next := &stack[depth%fragment.MaxItemCount]
		labelBits, position, nodeType, start, end = int(next.labelBits), next.position, next.nodeType, int(next.start), int(next.end)
	}
}
