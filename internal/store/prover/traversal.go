package prover

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// nodeIndex is an index into traversal.nodes. A parent's index is below those of its children.
type nodeIndex uint32

const noNode nodeIndex = 0

// visitedNode is an inner node, a stub or a fragment that a read has reached.
type visitedNode struct {
	// reference changes from a stub to that stub's subtree, which is the same node of the Merkle tree.
	reference node.Reference
	// opening is the strongest one of the reads that ended here. AppendProof raises it to that of the whole subtree.
	opening opening
	// children holds the visited children of an inner node. In a fragment, children[0] is an index into Prover.fragments.
	children [2]nodeIndex
	parent   nodeIndex
	// labelBits is the length of the node's label: its parent's crit bit plus 1, or 0 for a root.
	labelBits uint16
	stubState stubState
}

// stubState says what a traversal has done with a stub.
type stubState uint8

const (
	// missingStub was found without its subtree. The traversal loads it even if the writer has installed one since.
	missingStub stubState = iota + 1
	// requestedStub is missing, and in traversal.requests.
	requestedStub
	// repeatedStub is requestedStub for several reads, which need its whole leaf.
	repeatedStub
	// enteredStub has been replaced by its subtree.
	enteredStub
)

// initialize sets the fields one by one, because a composite literal would be built on the stack and copied.
func (n *visitedNode) initialize(reference node.Reference, parent nodeIndex, parentBit uint32) {
	*n = visitedNode{}
	n.reference = reference
	n.parent = parent
	n.labelBits = uint16(parentBit + 1)
}

// traversal remembers the paths that a group of reads has followed, in any number of trees. It reads each link once, so
// the reads agree on one layout while the writer evicts and installs leaves, and no leaf is loaded twice.
type traversal struct {
	// nodes[noNode] is unused.
	nodes []visitedNode
	trees []visitedTree
	// loadsNeighbors makes a search load each leaf whose label in a proof it starts with, because a proof opens that leaf's
	// root. Otherwise it loads only a leaf that may hold its key.
	loadsNeighbors bool
	// precedesCommit makes a search load the whole leaf that its key is beside, which a commit needs to widen the label, or
	// whose pruned leaf cannot take the change. The traversal then has one tree.
	precedesCommit bool
	// skipsIndex lets findEntries start a search at its stub. No later read of the traversal may need that leaf.
	skipsIndex bool
	// prunedLeaves holds those of the missing stubs.
	prunedLeaves map[nodeIndex]node.Reference
	// requests holds the stubs that the next call of loadRequested replaces.
	requests []loadRequest
	// beforeLoad, unless nil, is called before each round of loads, which its error cancels.
	beforeLoad func(byteCount int) error

	searches searchBatch
	searchScratch
	windowScratch
	lookupScratch
	prefetches prefetchQueue
}

// loadRequest asks for the leaf of a missing stub. Unless key is nil, a pruned leaf that covers it will do.
type loadRequest struct {
	node nodeIndex
	key  []byte
}

type visitedTree struct {
	Tree
	root nodeIndex
	// The remaining fields describe the tree's share of a round of loads.
	requests         []nodeIndex
	stubs            []*node.Stub
	keys             [][]byte
	subtrees, pruned []node.Reference
}

func (v *traversal) reset() {
	for index := range v.trees {
		v.trees[index].Tree = Tree{}
	}
	v.nodes = append(v.nodes[:0], visitedNode{})
	v.trees = v.trees[:0]
	v.requests = v.requests[:0]
	v.loadsNeighbors = false
	v.precedesCommit = false
	v.skipsIndex = false
	clear(v.prunedLeaves)
	// A server recovers from a panic, such as one between two stages, and reuses its prover.
	v.descentCount, v.descending.count, v.stopped.count = 0, 0, 0
	v.searches.reset()
	v.bounds.reset()
	clear(v.entries)
	v.entries = v.entries[:0]
}

// addTree returns the root of t, or noNode if it is empty.
func (v *traversal) addTree(t *Tree) nodeIndex {
	v.trees = slices.Grow(v.trees, 1)[:len(v.trees)+1]
	added := &v.trees[len(v.trees)-1]
	added.Tree = *t
	added.root = noNode
	if t.Root.Reference != 0 {
		added.root = nodeIndex(len(v.nodes))
		v.nodes = append(v.nodes, visitedNode{reference: t.Root.Reference})
	}
	return added.root
}

// visitChild returns a child of the inner node parent. It invalidates pointers into v.nodes.
func (v *traversal) visitChild(parent nodeIndex, side int) nodeIndex {
	link := &v.nodes[parent].children[side&1]
	if *link != noNode {
		return *link
	}
	child, inner := nodeIndex(len(v.nodes)), v.nodes[parent].reference.GetInner()
	*link = child
	v.nodes = append(v.nodes, visitedNode{})
	v.nodes[child].initialize(inner.Children[side&1].Load(), parent, uint32(inner.Bit))
	return child
}

func (v *traversal) getFragment(index nodeIndex) *fragment.Fragment {
	return fragment.Get(v.nodes[index].reference)
}

// enterStub replaces the stub at index by its subtree and reports true, if that is cached. It is the one place where a
// traversal finds that it needs the disk.
func (v *traversal) enterStub(index nodeIndex) bool {
	visited := &v.nodes[index]
	if visited.stubState != 0 && visited.stubState != enteredStub {
		return false
	}
	subtree := visited.reference.GetStub().UseSubtree()
	if subtree == 0 {
		visited.stubState = missingStub
		return false
	}
	visited.reference = subtree
	visited.stubState = enteredStub
	return true
}

// requestLoad adds the missing stub at index to the next round of loads.
func (v *traversal) requestLoad(index nodeIndex) { v.requestPath(index, nil) }

// requestPath is requestLoad with loadRequest.key.
func (v *traversal) requestPath(index nodeIndex, key []byte) {
	switch visited := &v.nodes[index]; visited.stubState {
	case missingStub:
		visited.stubState = requestedStub
		v.requests = append(v.requests, loadRequest{index, key})
	case requestedStub:
		visited.stubState = repeatedStub
	}
}

func (v *traversal) findTree(index nodeIndex) *visitedTree {
	for v.nodes[index].parent != noNode {
		index = v.nodes[index].parent
	}
	position := 0
	for v.trees[position].root != index {
		position++
	}
	return &v.trees[position]
}

// loadRequested replaces the requested stubs by their subtrees, or finds their pruned leaves, in one round.
// It calls the sources of several trees concurrently.
func (v *traversal) loadRequested() error {
	if len(v.requests) == 0 {
		return nil
	}
	var trees []*visitedTree
	byteCount := 0
	for _, request := range v.requests {
		index := request.node
		tree, stub := v.findTree(index), v.nodes[index].reference.GetStub()
		if !slices.Contains(trees, tree) {
			trees = append(trees, tree)
			tree.requests, tree.stubs, tree.keys = tree.requests[:0], tree.stubs[:0], tree.keys[:0]
		}
		if v.nodes[index].stubState == repeatedStub {
			request.key = nil
		}
		tree.requests = append(tree.requests, index)
		tree.stubs = append(tree.stubs, stub)
		tree.keys = append(tree.keys, request.key)
		v.nodes[index].stubState = missingStub
		byteCount += int(stub.ByteCount)
	}
	if v.requests = v.requests[:0]; v.beforeLoad != nil {
		if err := v.beforeLoad(byteCount); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, tree := range trees[1:] {
		group.Go(tree.loadStubs)
	}
	if err := cmp.Or(trees[0].loadStubs(), group.Wait()); err != nil {
		return err
	}
	for _, tree := range trees {
		for position, index := range tree.requests {
			if subtree := tree.subtrees[position]; subtree != 0 {
				v.nodes[index].reference = subtree
				v.nodes[index].stubState = enteredStub
			} else {
				v.setPrunedLeaf(index, tree.pruned[position])
			}
		}
	}
	return nil
}

func (t *visitedTree) canChangePath(stub *node.Stub, key []byte) bool {
	source, hasPaths := t.Source.(node.PathSource)
	return !hasPaths || source.CanChangePath(stub, key)
}

func (t *visitedTree) loadStubs() error {
	defer clear(t.stubs)
	t.subtrees = appendZeros(t.subtrees[:0], len(t.stubs))
	t.pruned = appendZeros(t.pruned[:0], len(t.stubs))
	if source, hasPaths := t.Source.(node.PathSource); hasPaths {
		return source.LoadPaths(t.stubs, t.keys, t.subtrees, t.pruned)
	}
	return t.Source.LoadSubtrees(t.stubs, t.subtrees)
}
