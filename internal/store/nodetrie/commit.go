package nodetrie

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// commit is the state and the buffers of one call of Writer.Commit.
type commit struct {
	limits    node.Limits
	allocator slab.HeapCache
	builder   fragment.Builder
	sorter    changeSorter
	router    router
	deltas    deltaBuffers

	version uint32
	// result.Root is the tree after the batches so far. Its other lists are buffers.
	result Result
	// recentStubs has the removed stubs that this commit may have added.
	recentStubs []*node.Stub
	// upcoming has the fragments of the batch that are not prefetched yet.
	upcoming []node.Reference
	// path is a stack of the old nodes of updatePath.
	path    []*node.Inner
	entries []trie.Leaf
}

// configure prepares c for a commit of w.
func (c *commit) configure(w *Writer) {
	c.limits = w.options.Limits
	c.allocator.Heap = w.memory
	c.builder.Allocator = &c.allocator
	c.builder.Limit = c.limits.Fragment
	c.builder.AllowsSparse = w.options.AllowsSparse
	c.router.leafLimit = c.limits.Leaf
}

// run applies each of the sorted passes in turn. The lists of its result are valid until the next call.
func (c *commit) run(root node.Root, version uint32, source node.Source, passes ...[]*Change) (Result, error) {
	c.version = version
	c.router.version = version
	c.builder.Kind = root.Kind
	c.result = Result{
		Root: root, Retired: BlockList{Blocks: c.result.Retired.Blocks[:0]},
		AddedStubs: c.result.AddedStubs[:0], RemovedStubs: c.result.RemovedStubs[:0], Orphans: c.result.Orphans[:0],
	}
	c.recentStubs = c.recentStubs[:0]
	c.allocator.Allocated = c.allocator.Allocated[:0]
	defer c.allocator.ReturnSpareBlocks()
	for _, changes := range passes {
		if err := c.applyChanges(changes, source); errors.Is(err, ErrNoSpace) && len(passes) == 1 {
			for _, change := range c.router.deferred.changes {
				c.result.Remaining = append(c.result.Remaining, *change)
			}
		} else if err != nil {
			c.allocator.Heap.Free(c.allocator.Allocated)
			return Result{}, err
		}
	}
	c.dropIntermediateStubs()
	c.result.allocated = c.allocator.Allocated
	return c.result, nil
}

// applyChanges applies the sorted changes whose leaves are cached, loads the leaves of the others with one call of source, and then
// applies those. So only a change that needs a load takes more than one descent.
func (c *commit) applyChanges(changes []*Change, source node.Source) error {
	r := &c.router
	prefetched, _ := source.(PrefetchedSource)
	for {
		r.deferred = deferredChanges{isListed: map[node.Reference]bool{}}
		for len(changes) > 0 {
			count, err := r.routeBatch(c.result.Root.Reference, changes, prefetched)
			if err != nil {
				return err
			}
			c.applyBatch(r.batch)
			changes = changes[count:]
		}
		if changes = r.deferred.changes; len(changes) == 0 {
			return nil
		}
		if err := r.loadLeaves(source); err != nil {
			return err
		}
	}
}

// applyBatch makes the next root, with all its hashes. It copies the path between two batches twice, which costs less
// than an unfinished path would cost every other node.
func (c *commit) applyBatch(batch fragment.Changes) {
	if len(batch) == 0 {
		return
	}
	root := &c.result.Root
	c.upcoming = c.router.fragments
	c.prefetchFragments(prefetchDistance)
	_, byteGrowth := batch.SumGrowth()
	root.ByteCount += uint64(byteGrowth)
	root.Reference = c.updateSubtree(root.Reference, batch, indexLayer).Reference
	c.builder.Scheduler.Flush(root.Kind)
}

// prefetchDistance is the number of fragments that load while an earlier one is copied.
const prefetchDistance = 3

func (c *commit) prefetchFragments(count int) {
	for ; count > 0 && len(c.upcoming) > 0; count-- {
		fragment.Get(c.upcoming[0]).Prefetch()
		c.upcoming = c.upcoming[1:]
	}
}

// layer says on which side of the stubs a node is.
type layer bool

const (
	indexLayer layer = false
	leafLayer  layer = true
)

// updateSubtree returns old, which may be 0, after changes, and retires what it replaces.
func (c *commit) updateSubtree(old node.Reference, changes fragment.Changes, oldLayer layer) nodehash.Subtree {
	if len(changes) == 0 {
		return nodehash.Subtree{Reference: old}
	}
	if old == 0 {
		subtree, _ := c.builder.ApplyChanges(nil, changes)
		if oldLayer == indexLayer {
			return c.cutLeaves(subtree, 0)
		}
		return subtree
	}
	if old.GetType() == node.FragmentType {
		c.prefetchFragments(1)
		subtree, keepsOld := c.builder.ApplyChanges(fragment.Get(old), changes)
		if !keepsOld {
			c.result.Retired.Add(old)
		}
		return subtree
	}
	bit, side := changes.FindDivergence()
	isOutside := bit < int(old.GetHeader().Bit)
	var oldLeft, oldRight node.Reference
	switch {
	case old.GetType() == node.StubType && (!isOutside || c.canAbsorb(old.GetStub(), changes)):
		return c.updateLeaf(old.GetStub(), changes)
	case isOutside && side == 0:
		oldRight = old
	case isOutside:
		oldLeft = old
	case len(changes) == 1:
		return c.updatePath(old, changes, oldLayer)
	default:
		inner := old.GetInner()
		bit = int(inner.Bit)
		oldLeft, oldRight = inner.Children[0].Load(), inner.Children[1].Load()
		c.result.Retired.addInner(inner)
	}
	leftChanges, rightChanges := changes.Split(bit)
	left, right := c.updateSubtree(oldLeft, leftChanges, oldLayer), c.updateSubtree(oldRight, rightChanges, oldLayer)
	return c.joinChildren(changes, bit, left, right)
}

// joinChildren returns the subtree that splits at bit into left and right, which changes have made. Either may be empty.
func (c *commit) joinChildren(changes fragment.Changes, bit int, left, right nodehash.Subtree) nodehash.Subtree {
	switch {
	case left.Reference == 0:
		return right
	case right.Reference == 0:
		return left
	case left.GetType() == right.GetType() && left.GetType() != node.InnerType && hasShrinkage(changes):
		return c.mergeSiblings(changes[0].Key, bit, left, right)
	}
	return c.newInner(changes[0].Key, bit, left, right)
}

// updatePath is updateSubtree for an inner node above one change, as most are. It takes no branch on the bits of the key,
// each of which would be mispredicted half of the time.
func (c *commit) updatePath(old node.Reference, changes fragment.Changes, oldLayer layer) nodehash.Subtree {
	change, start := &changes[0], len(c.path)
	for old.GetType() == node.InnerType && int32(old.GetInner().Bit) < change.Bit {
		inner := old.GetInner()
		c.path = append(c.path, inner)
		old = inner.Children[trie.GetBit(change.Key, int(inner.Bit))].Load()
	}
	subtree := c.updateSubtree(old, changes, oldLayer)
	for index := len(c.path) - 1; index >= start; index-- {
		inner := c.path[index]
		c.result.Retired.addInner(inner)
		side := trie.GetBit(change.Key, int(inner.Bit))
		if sibling := (nodehash.Subtree{Reference: inner.Children[side^1].Load()}); change.ByteGrowth >= 0 {
			subtree = c.builder.Scheduler.InitializeInner((*node.Inner)(c.allocator.AllocateLine()), change.Key, int(inner.Bit), side, subtree, sibling)
		} else if side == 0 {
			subtree = c.joinChildren(changes, int(inner.Bit), subtree, sibling)
		} else {
			subtree = c.joinChildren(changes, int(inner.Bit), sibling, subtree)
		}
	}
	c.path = c.path[:start]
	return subtree
}

// newInner returns the node that splits at bit. key starts with its prefix.
func (c *commit) newInner(key []byte, bit int, left, right nodehash.Subtree) nodehash.Subtree {
	return c.builder.Scheduler.InitializeInner((*node.Inner)(c.allocator.AllocateLine()), key, bit, 0, left, right)
}
