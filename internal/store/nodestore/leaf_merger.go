package nodestore

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// leafMerger shrinks indexes whose leaves were cut at a lower limit than the present one, because the state has grown, the cache
// has shrunk, or a Loader has written them, and indexes whose leaves have shrunk, since a commit joins only cached ones. It replaces
// each largest subtree of an index that is within the limit by one stub.
//
// That changes no hash, so a checkpoint may keep the old stubs until their segments are cleaned. It runs as a part of the cleaner,
// and cleaner.runLock guards its fields.
type leafMerger struct {
	store    *Store
	position sweep
	// writers has the limits of the sweep, and isFinished means that a sweep with those has ended.
	writers    *writerSet
	isFinished bool
	// hasShrunkLeaves keeps a sweep running to its end. minStubRatio is the least result of measureStubRatio since the last one ended.
	hasShrunkLeaves bool
	minStubRatio    float64
}

// leafMerge is a subtree of an index, and the leaf that replaces it.
type leafMerge struct {
	tree  *treeState
	stubs []*node.Stub
	// content has no location until the record is written.
	content node.StubContent
}

// measureStubRatio returns the number of leaves over that which their limits would give, and at least 1. A few cost nothing.
func (m *leafMerger) measureStubRatio() float64 {
	s := m.store
	expectedCount := int64(maxPartitionStubCount)
	for _, tree := range s.Latest().ListTrees() {
		expectedCount += estimateLeafCount(tree, s.limits.getLeafLimit(m.writers.raised, tree.Name))
	}
	return max(float64(s.cache.stubCount.Load())/float64(expectedCount), 1)
}

// mergeIfNeeded makes one step, and then wakes the cleaner for the next, if the indexes exceed their share of the cache after a limit
// was raised, or if the mean leaf has halved since the last sweep. So a state whose leaves cannot be merged costs one sweep.
func (m *leafMerger) mergeIfNeeded(ctx context.Context) error {
	s := m.store
	if err := s.cleaner.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cleaner.runLock.Release(1)
	if writers := s.writers.Load(); writers != m.writers {
		*m = leafMerger{store: s, writers: writers, minStubRatio: 1}
		if len(writers.raised) > 0 {
			m.minStubRatio = m.measureStubRatio() // The leaves of a former limit are worth merging only for isOverShare.
		}
	}
	ratio := m.measureStubRatio()
	m.minStubRatio = min(m.minStubRatio, ratio)
	m.hasShrunkLeaves = m.hasShrunkLeaves || ratio > 2*m.minStubRatio && s.limits.MaxLeafBytes > 0
	isOverShare := !m.isFinished && len(m.writers.raised) > 0 && s.cache.getBaseIndexBytes() > getMaxIndexBytes(s.cache.limitBytes)
	// The old records take their space until that checkpoint, which wakes the cleaner.
	if !m.hasShrunkLeaves && !isOverShare || s.cleaner.hasMuchWaiting() {
		return nil
	}
	if s.getFreeBytes()-s.cleaner.measurePendingBytes() < 2*min(maxStepBytes, s.segments.GetStatistics().DiskBytes) { // As in limitCopies.
		return nil
	}
	defer s.cleaner.wake.Send()
	position := m.position
	isFinished, err := m.runStep(&position, m.writers.raised)
	if err != nil {
		return err
	}
	if m.position = position; isFinished {
		*m = leafMerger{store: s, writers: m.writers, isFinished: true, minStubRatio: m.measureStubRatio()}
	}
	return nil
}

// runStep merges the next leaves of a sweep. It skips a subtree that a commit changes meanwhile, and the batch of a damaged leaf.
func (m *leafMerger) runStep(position *sweep, limits leafLimits) (isFinished bool, err error) {
	s := m.store
	s.cleaner.stepMutex.Lock()
	defer s.cleaner.stepMutex.Unlock()
	latest, pin, err := s.pinLatest()
	if err != nil {
		return false, err
	}
	defer pin.Release()
	var merges []leafMerge
	var skippedCount, byteCount int
	isFinished = position.advance(latest, allTags, func(tree *treeState, stub *node.Stub) bool {
		if skippedCount > 0 {
			skippedCount--
		} else if stubs := listMergeableStubs(tree.root.Load(), stub.GetLabel(), s.limits.getLeafLimit(limits, tree.name)); len(stubs) > 1 {
			merges = append(merges, leafMerge{tree: tree, stubs: stubs})
			skippedCount = len(stubs) - 1 - slices.Index(stubs, stub)
			byteCount += countLeafBytes(stubs)
		}
		return skippedCount > 0 || byteCount < maxStepBytes
	})
	var group errgroup.Group
	group.SetLimit(2 * getBackgroundWorkerCount()) // Half of them wait for the disk.
	const batchLength = 16
	for batch := range slices.Chunk(merges, batchLength) {
		group.Go(func() error { return m.writeRecords(latest, batch) })
	}
	err = group.Wait()
	m.applyMerges(merges)
	return isFinished, err
}

// listMergeableStubs returns the stubs of the largest subtree that is above label and within limit, or nil if no inner node is.
func listMergeableStubs(root node.Reference, label trie.Label, limit node.SizeLimit) []*node.Stub {
	if largest, _ := findMergeableSubtree(root, label, limit); largest.GetType() == node.InnerType {
		return listStubs(largest)
	}
	return nil
}

// findMergeableSubtree returns that subtree, or else the stub of label, and the bytes of its leaves. It grows the result
// from the stub upwards and stops at limit, so it visits only about one leaf's entries beside the path.
func findMergeableSubtree(subtree node.Reference, label trie.Label, limit node.SizeLimit) (largest node.Reference, byteCount int) {
	if subtree.GetType() != node.InnerType {
		return subtree, int(subtree.GetStub().ByteCount)
	}
	inner := subtree.GetInner()
	side := trie.GetBit(label.Key, int(inner.Bit))
	child := inner.Children[side].Load()
	largest, byteCount = findMergeableSubtree(child, label, limit)
	joinedBytes := byteCount
	if largest == child && inner.GetCount() <= uint64(limit.EntryCount) && visitStubs(inner.Children[1-side].Load(), func(stub *node.Stub) bool {
		joinedBytes += int(stub.ByteCount)
		return joinedBytes <= limit.ByteCount
	}) {
		return subtree, joinedBytes
	}
	return largest, byteCount
}

func countLeafBytes(stubs []*node.Stub) (byteCount int) {
	for _, stub := range stubs {
		byteCount += int(stub.ByteCount)
	}
	return byteCount
}

// writeRecords fills the content of each of merges, whose stubs are in the pinned snapshot.
func (m *leafMerger) writeRecords(snapshot *Snapshot, merges []leafMerge) error {
	for len(merges) > 0 {
		count := 1
		for count < len(merges) && merges[count].tree == merges[0].tree {
			count++
		}
		if err := m.writeTreeRecords(snapshot, merges[0].tree.treeKey, merges[:count]); err != nil && !errors.Is(err, engine.ErrCorrupt) {
			return err
		}
		merges = merges[count:]
	}
	return nil
}

func (m *leafMerger) writeTreeRecords(snapshot *Snapshot, tree treeKey, merges []leafMerge) error {
	source, writer := takeSource(snapshot, tree, mergeRead), m.store.takeLeafWriter()
	defer source.release()
	source.reusesMemory = true
	defer writer.release()
	var stubs []*node.Stub
	for _, merge := range merges {
		stubs = append(stubs, merge.stubs...)
	}
	leaves := make([]node.Reference, len(stubs))
	if err := source.LoadSubtrees(stubs, leaves); err != nil {
		return err
	}
	var allocator node.HeapAllocator
	defer runtime.KeepAlive(&allocator)
	for index := range merges {
		merge := &merges[index]
		subtree := joinLeaves(&allocator, tree.kind, merge.stubs, leaves)
		leaves = leaves[len(merge.stubs):]
		location, err := writer.writeSubtree(m.store.coldStream, tree.name, subtree)
		if err != nil {
			return err
		}
		merge.content = node.StubContent{
			Digest: subtree.GetHeader().GetDigest(), Label: trie.Label{Key: merge.stubs[0].GetLabel().Key, Bits: int(subtree.GetInner().Bit)},
			Location: location, ByteCount: uint32(countLeafBytes(merge.stubs)),
		}
	}
	return nil
}

// joinLeaves returns the subtree that stubs form, with the element of leaves in place of each.
func joinLeaves(allocator node.Allocator, kind trie.Kind, stubs []*node.Stub, leaves []node.Reference) node.Reference {
	if len(stubs) == 1 {
		return leaves[0]
	}
	key := stubs[0].GetLabel().Key
	bit := trie.FindCritBit(key, stubs[len(stubs)-1].GetLabel().Key)
	split := sort.Search(len(stubs), func(index int) bool { return trie.GetBit(stubs[index].GetLabel().Key, bit) == 1 })
	left, right := joinLeaves(allocator, kind, stubs[:split], leaves), joinLeaves(allocator, kind, stubs[split:], leaves[split:])
	return node.NewInner(allocator, kind, key, bit, left, right)
}

// applyMerges replaces, between two commits, each subtree of the latest trees that still has the hash of a written merge.
func (m *leafMerger) applyMerges(merges []leafMerge) {
	s := m.store
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	changes := linkChanges{store: s, latest: s.Latest()}
	for index := range merges {
		content, tree := &merges[index].content, changes.latest.trees[merges[index].tree.name]
		if content.Location == 0 || tree == nil {
			continue
		}
		if link := findLink(&tree.root, content.Label); link.Load().GetHeader().Hash == content.Digest.Hash {
			changes.replaceIndexSubtree(tree, link, content)
		}
	}
	s.recycler.retire(changes.retired, changes.orphans)
}

// replaceIndexSubtree replaces the target of link, which is in tree, by an uncached stub with content.
func (c *linkChanges) replaceIndexSubtree(tree *treeState, link *node.Link, content *node.StubContent) {
	content.Version = c.latest.version
	old, stub := link.Load(), node.NewStub(c.store.cache.memory, content)
	link.Store(stub.GetReference())
	removed := listStubs(old)
	c.store.cache.leaves.recordChanges(tree.treeKey, nil, removed)
	c.store.accountStubs([]*node.Stub{stub}, removed, c.latest.version)
	c.store.recordEvictions(1)
	c.retireIndexSubtree(old)
}

// retireIndexSubtree is nodetrie.BlockList.AddSubtree for a subtree whose uncached leaves readers may still load.
func (c *linkChanges) retireIndexSubtree(subtree node.Reference) {
	c.retired.Add(subtree)
	if subtree.GetType() == node.InnerType {
		c.retireIndexSubtree(subtree.GetInner().Children[0].Load())
		c.retireIndexSubtree(subtree.GetInner().Children[1].Load())
		return
	}
	stub := subtree.GetStub()
	c.retired.AddSubtree(stub.Pruned.Load())
	if cached := stub.Subtree.Load(); cached != 0 {
		c.retired.AddSubtree(cached)
	} else {
		c.orphans = append(c.orphans, stub)
	}
}
