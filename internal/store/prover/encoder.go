package prover

import (
	"cmp"
	"math"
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
	defer p.restoreStubs()
	if err := p.openDeferred(); err != nil {
		return destination, err
	}
	if p.propagateOpenings(); p.hasReadDisk {
		p.prefetchOpened()
	}
	e := &p.encoder
	e.prover = p
	e.maxBytes = cmp.Or(p.MaxProofBytes, math.MaxInt)
	e.writer.HeldParts, e.writer.PacksBodies = p.HeldParts, p.PacksBodies
	e.spans = appendZeros(e.spans[:0], len(p.selectedNames))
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
	// stack holds the right children of the branches whose left subtree is being written.
	stack [fragment.MaxItemCount]pendingPosition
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
	// Only for a count of 1 does the subtraction wrap around. A branch could not be predicted.
	return trie.InnerNode + trie.NodeType((reference.GetHeader().GetCount()-2)>>63)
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
	header := reference.GetHeader()
	if e.writer.AppendHash(&header.Hash); e.kind != trie.Plain {
		e.writer.AppendAggregate(e.kind, trie.Aggregate{Count: header.GetCount(), Sum: header.Sum})
	}
}

// getChildType returns the form in which the proof holds a node. visited is its index, or noNode.
func (e *proofEncoder) getChildType(child node.Reference, visited nodeIndex, labelBits int) (childType trie.NodeType) {
	if e.prover.nodes[visited].opening.opensLabel(labelBits) {
		childType = trie.InnerNode
	}
	if child.GetHeader().GetCount() == 1 && (childType != trie.PrunedNode || isSmallLeaf(child, labelBits)) {
		return trie.LeafNode
	}
	return childType
}

// appendNode writes a node that is opened or is a small leaf.
func (e *proofEncoder) appendNode(index nodeIndex) error {
	for p := e.prover; ; {
		visited := &p.nodes[index]
		switch visited.reference.GetType() {
		case node.FragmentType:
			return e.appendFragment(fragment.Get(visited.reference), &p.fragments[visited.children[0]], int(visited.labelBits))
		case node.StubType:
			if !p.enterStub(index) {
				if err := p.loadSmallLeaves(); err != nil {
					return err
				}
			}
			continue
		}
		below := &p.witnesses[uint32(visited.opening)]
		if visited.isWhole() {
			return e.appendWholeSubtree(visited.reference, below.key, below.wholeParts, int(visited.labelBits))
		}
		inner := visited.reference.GetInner()
		left, right, bit := inner.Children[0].Load(), inner.Children[1].Load(), int(inner.Bit)
		leftType, rightType := e.getChildType(left, visited.children[0], bit+1), e.getChildType(right, visited.children[1], bit+1)
		e.writer.AppendInner(int(visited.labelBits), bit, below.key, leftType, rightType)
		if leftType == trie.PrunedNode {
			e.appendPruned(left)
		} else if err := e.appendNode(p.visitChild(index, 0)); err != nil {
			return err
		}
		if rightType == trie.PrunedNode {
			e.appendPruned(right)
			return nil
		}
		index = p.visitChild(index, 1)
	}
}

// appendWholeSubtree writes a node of a leaf with all its entries. firstKey is the first of their keys, or nil.
func (e *proofEncoder) appendWholeSubtree(reference node.Reference, firstKey []byte, parts trie.PartMask, labelBits int) error {
	for reference.GetType() == node.InnerType {
		if firstKey == nil {
			firstKey = getFirstData(reference)
		}
		inner := reference.GetInner()
		left, right := inner.Children[0].Load(), inner.Children[1].Load()
		if e.prover.hasReadDisk && right.GetType() == node.FragmentType {
			prefetchFragment(right)
		}
		e.writer.AppendInner(labelBits, int(inner.Bit), firstKey, getOpenedType(left), getOpenedType(right))
		labelBits = int(inner.Bit) + 1
		if err := e.appendWholeSubtree(left, firstKey, parts, labelBits); err != nil {
			return err
		}
		reference, firstKey = right, nil
	}
	return e.appendWholeFragment(fragment.Get(reference), parts, labelBits)
}

// loadSmallLeaves loads all missing small leaves of the proof in one round.
func (s *openedSet) loadSmallLeaves() error {
	for index := range nodeIndex(len(s.nodes)) {
		visited := s.nodes[index]
		if !visited.opening.opensLabel(int(visited.labelBits)) || visited.reference.GetType() != node.InnerType || visited.isWhole() {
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
