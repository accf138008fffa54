package nodestore

import (
	"bytes"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeResult is the outcome of the commit of one tree.
type treeResult struct {
	nodetrie.Result
	// allocated has the blocks to free if the commit is abandoned.
	allocated []nodetrie.Block
	// evictedCount is the number of new stubs whose leaves are not cached, beside the successors of Orphans.
	evictedCount int
}

// slicedCommit commits changes whose leaves do not fit in the cache, a slice at a time.
//
// A leaf that is loaded into a stub of a snapshot stays in memory until that snapshot expires. So each slice first replaces the
// stubs that it will load by copies that no reader can reach. It can then free their leaves, and the new versions of those, at once.
type slicedCommit struct {
	store  *Store
	base   *Snapshot
	tree   treeKey
	writer *nodetrie.Writer

	root node.Link
	// result has what has left the base. Its Root lacks the reference, which is in root.
	result treeResult
	// ownBlocks and ownStubs have what this commit has made and not yet freed.
	ownBlocks map[nodetrie.Block]bool
	ownStubs  map[*node.Stub]bool
}

// commitInSlices continues the commit that has returned partial with its remaining changes, which it reorders.
func (s *Store) commitInSlices(base *Snapshot, tree treeKey, writer *nodetrie.Writer, partial treeResult) (treeResult, error) {
	c := &slicedCommit{store: s, base: base, tree: tree, writer: writer, ownBlocks: map[nodetrie.Block]bool{}, ownStubs: map[*node.Stub]bool{}}
	c.addResult(partial.Result)
	changes := partial.Remaining
	slices.Reverse(changes) // The last change of a key is then the one that CompactFunc keeps.
	slices.SortStableFunc(changes, func(a, b nodetrie.Change) int { return bytes.Compare(a.Key, b.Key) })
	var deletions, puts []nodetrie.Change
	for _, change := range slices.CompactFunc(changes, func(a, b nodetrie.Change) bool { return bytes.Equal(a.Key, b.Key) }) {
		if change.IsDeleted {
			deletions = append(deletions, change)
		} else {
			puts = append(puts, change)
		}
	}
	// A new key may be a prefix of a deleted one.
	err := c.applyChanges(deletions)
	if err == nil {
		err = c.applyChanges(puts)
	}
	c.result.Root = c.getRoot()
	c.result.allocated = slices.Collect(maps.Keys(c.ownBlocks))
	c.result.AddedStubs = slices.Collect(maps.Keys(c.ownStubs))
	return c.result, err
}

func (c *slicedCommit) getRoot() node.Root {
	root := c.result.Root
	root.Reference = c.root.Load()
	return root
}

// findUncached returns the stub in or beside whose leaf key lies, or nil if that leaf is cached or the tree is empty.
func (c *slicedCommit) findUncached(key []byte) *node.Stub {
	if stub := nodetrie.FindStub(c.getRoot(), key); stub != nil && stub.Subtree.Load() == 0 {
		return stub
	}
	return nil
}

// applyChanges commits the sorted changes of cached leaves together, and those leaves stay cached. The others follow in slices.
func (c *slicedCommit) applyChanges(changes []nodetrie.Change) error {
	var cached, uncached []nodetrie.Change
	for _, change := range changes {
		if c.findUncached(change.Key) == nil {
			cached = append(cached, change)
		} else {
			uncached = append(uncached, change)
		}
	}
	if _, err := c.commitSlice(cached); err != nil {
		return err
	}
	for len(uncached) > 0 {
		// Every tree may be in a slice at once.
		remainingBytes, count := c.store.cache.limitBytes/256, 0
		var stubs []*node.Stub
		for ; count < len(uncached) && remainingBytes >= 0; count++ {
			if stub := c.findUncached(uncached[count].Key); stub != nil && !slices.Contains(stubs[max(len(stubs)-1, 0):], stub) {
				stubs = append(stubs, c.copyStub(stub))
				remainingBytes -= estimateCachedBytes(stub)
			}
		}
		added, err := c.commitSlice(uncached[:count])
		if err != nil {
			return err
		}
		// A copy remains if its changes had no effect.
		c.evictLeaves(append(slices.DeleteFunc(stubs, func(stub *node.Stub) bool { return !c.ownStubs[stub] }), added...))
		uncached = uncached[count:]
	}
	return nil
}

// copyStub makes the uncached stub old, and the path to it, private to this commit.
func (c *slicedCommit) copyStub(old *node.Stub) *node.Stub {
	if c.ownStubs[old] {
		return old
	}
	memory, link := c.store.cache.memory, &c.root
	for subtree := link.Load(); subtree.GetType() == node.InnerType; subtree = link.Load() {
		inner := subtree.GetInner()
		if !c.ownBlocks[slab.NewExtent(subtree.GetPointer(), node.InnerBytes)] {
			original := inner
			inner = (*node.Inner)(memory.Allocate(node.InnerBytes))
			inner.Header = original.Header
			inner.Children[0].Initialize(original.Children[0].Load())
			inner.Children[1].Initialize(original.Children[1].Load())
			c.replaceBlock(link, node.NewReference(&inner.Header, node.InnerType))
		}
		link = &inner.Children[trie.GetBit(old.GetLabel().Key, int(inner.Bit))]
	}
	stub := node.NewStub(memory, &node.StubContent{
		Digest: old.GetDigest(), Label: old.GetLabel(), Location: old.GetLocation(), Delta: old.GetDelta(), ByteCount: old.ByteCount, Version: old.Version,
	})
	c.replaceBlock(link, stub.GetReference())
	c.ownStubs[stub] = true
	c.result.RemovedStubs = append(c.result.RemovedStubs, old)
	c.result.Orphans = append(c.result.Orphans, old)
	return stub
}

// replaceBlock retires the block of the base to which link points, and stores its copy there.
func (c *slicedCommit) replaceBlock(link *node.Link, copied node.Reference) {
	c.result.Retired.Add(link.Load())
	link.Initialize(copied)
	var list nodetrie.BlockList
	list.Add(copied)
	c.addOwnBlocks(list.Blocks)
}

func (c *slicedCommit) addOwnBlocks(blocks []nodetrie.Block) {
	for _, block := range blocks {
		c.ownBlocks[block] = true
	}
}

// dropBlocks frees those of dropped that this commit has made, and retires those of the base.
func (c *slicedCommit) dropBlocks(dropped nodetrie.BlockList) {
	var own []nodetrie.Block
	for _, block := range dropped.Blocks {
		if c.ownBlocks[block] {
			delete(c.ownBlocks, block)
			own = append(own, block)
		} else {
			c.result.Retired.Blocks = append(c.result.Retired.Blocks, block)
		}
	}
	c.result.Retired.ByteCount += dropped.ByteCount - c.store.cache.memory.Free(own)
}

// commitSlice returns the stubs that changes have added.
func (c *slicedCommit) commitSlice(changes []nodetrie.Change) ([]*node.Stub, error) {
	result, err := c.writer.Commit(c.getRoot(), changes, c.base.version+1, c)
	if err != nil {
		return nil, err
	}
	c.addResult(result)
	return result.AddedStubs, nil
}

// addResult makes result, which started from c.root, a part of c.
func (c *slicedCommit) addResult(result nodetrie.Result) {
	c.result.Root = result.Root
	c.root.Initialize(result.Root.Reference)
	c.result.Orphans = append(c.result.Orphans, result.Orphans...)
	for _, stub := range result.RemovedStubs {
		if c.ownStubs[stub] {
			delete(c.ownStubs, stub)
		} else {
			c.result.RemovedStubs = append(c.result.RemovedStubs, stub)
		}
	}
	for _, stub := range result.AddedStubs {
		c.ownStubs[stub] = true
	}
	c.addOwnBlocks(result.GetAllocatedBlocks())
	c.dropBlocks(result.Retired)
}

// LoadSubtrees implements node.Source. The stubs are nearly always copies, but a slice can change which leaf a later key is beside.
func (c *slicedCommit) LoadSubtrees(stubs []*node.Stub, subtrees []node.Reference) error {
	own := slices.DeleteFunc(slices.Clone(stubs), func(stub *node.Stub) bool { return !c.ownStubs[stub] || stub.Subtree.Load() != 0 })
	source := takeSource(c.base, c.tree, sliceRead)
	defer source.release()
	source.unlisted = c.ownStubs
	err := source.LoadSubtrees(stubs, subtrees)
	var loaded nodetrie.BlockList
	for _, stub := range own {
		loaded.AddSubtree(stub.Subtree.Load())
	}
	c.addOwnBlocks(loaded.Blocks)
	return err
}

// evictLeaves writes and frees the leaves of stubs, which this commit has made. One that the disk does not take stays cached, and so
// does one whose record may be damaged: no peer has the version between two slices.
func (c *slicedCommit) evictLeaves(stubs []*node.Stub) {
	writer := c.store.takeLeafWriter()
	defer writer.release()
	for _, stub := range stubs {
		subtree := stub.Subtree.Load()
		if subtree != 0 && stub.GetLocation() == 0 {
			location, _ := writer.writeSubtree(c.store.evictedStream, c.tree.name, subtree) // The evictor reports a lasting error.
			stub.SetLocation(location)
		}
		if subtree != 0 && stub.GetLocation() != 0 && !c.store.space.isDamaged(stub.GetLocation().GetSegment()) {
			var blocks nodetrie.BlockList
			blocks.AddSubtree(subtree)
			stub.Subtree.Initialize(0)
			c.dropBlocks(blocks)
			c.result.evictedCount++
		}
	}
}
