package nodestore

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxStepBytes is about the size of the leaves that a step of background work reads or writes.
const maxStepBytes = 16 << 20

// leafUpdate is a change of where a leaf is, and not of its entries. Its author holds a pin of a snapshot that has stub.
type leafUpdate struct {
	tree treeKey
	stub *node.Stub
	// needsRecord asks writeRecords for a record of the leaf's entries. location is that record, or 0 until it is written.
	needsRecord bool
	location    segment.Location
	// evicts replaces the pruned leaf of stub by pruned, which may be 0, and evictsWhole then clears its whole leaf. applyUpdates takes
	// over the memory of pruned.
	evicts, evictsWhole bool
	pruned              node.Reference
	// isRequired means that the old record must go even if a commit has replaced stub in the meantime.
	isRequired bool
}

// writeRecords gives a location to each of updates that needs a record. After an error, some have none. It caches no leaf.
//
// Damage is no error, and leaves the uncached leaves of its batch without a location. A read of a bad sector can take seconds, so
// it then reads no further required leaf; cleaner.recoverLeaves does that without a pin.
func (s *Store) writeRecords(updates []leafUpdate, stream *segment.Stream) error {
	var pending []*leafUpdate
	for index := range updates {
		if updates[index].needsRecord {
			pending = append(pending, &updates[index])
		}
	}
	var hasDamage atomic.Bool
	var group errgroup.Group
	group.SetLimit(getBackgroundWorkerCount() + 1) // One more waits for the disk.
	for batch := range slices.Chunk(pending, segment.MaxBatchLength) {
		group.Go(func() error {
			if hasDamage.Load() {
				batch = slices.DeleteFunc(batch, func(update *leafUpdate) bool { return update.isRequired && update.stub.Subtree.Load() == 0 })
			}
			if err := s.writeBatch(batch, stream); !errors.Is(err, engine.ErrCorrupt) {
				return err
			}
			hasDamage.Store(true)
			for _, update := range batch {
				if update.location == 0 && !update.isRequired {
					s.repairer.checkLeaf(update.tree.kind, update.stub)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// getBackgroundWorkerCount returns the number of processors that a checkpoint, the evictor or the cleaner may take.
func getBackgroundWorkerCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

func (s *Store) writeBatch(updates []*leafUpdate, stream *segment.Stream) (err error) {
	reader, writer := takeLeafReader(), s.takeLeafWriter()
	defer reader.release()
	defer writer.release()
	var uncached []*leafUpdate
	var locations []segment.Location
	for _, update := range updates {
		if subtree := update.stub.Subtree.Load(); subtree == 0 {
			uncached = append(uncached, update)
			locations = append(locations, update.stub.GetLocation())
		} else if update.location, err = writer.writeSubtree(stream, update.tree.name, subtree); err != nil {
			return err
		}
	}
	contents, err := reader.readRecords(s, s.backgroundReaders, locations)
	for index := 0; index < len(contents) && err == nil; index++ {
		update := uncached[index]
		if len(update.stub.GetDelta()) == 0 {
			// A valid checksum does not show that this is the stub's record.
			if err = reader.decoder.CheckRecord(update.stub, contents[index], update.tree.kind); err == nil {
				update.location, err = writer.appendRecord(stream, update.tree.name, contents[index], reader.decoder.ListEntries)
			}
			continue
		}
		var subtree node.Reference
		if subtree, err = reader.decodeOnHeap(s, update.tree.kind, update.stub, contents[index]); err == nil {
			update.location, err = writer.writeSubtree(stream, update.tree.name, subtree)
		}
	}
	return err
}

// applyUpdates applies updates to the latest trees, between two commits. It skips those whose stubs a commit has replaced.
func (s *Store) applyUpdates(updates []leafUpdate) {
	if len(updates) == 0 {
		return
	}
	changes := linkChanges{store: s, evicted: make([]evictedLeaf, 0, len(updates))}
	changes.prunedLeaves.Blocks = make([]nodetrie.Block, 0, len(updates))
	s.writerMutex.Lock()
	changes.latest = s.Latest()
	for group := range slices.Chunk(updates, prefetchGroupLength) {
		prefetchUpdates(group)
		for index := range group {
			changes.applyUpdate(&group[index])
			changes.prunedLeaves.AddSubtree(group[index].pruned)
		}
	}
	s.recordEvictions(len(changes.evicted) + len(changes.orphans))
	s.writerMutex.Unlock()
	// Listing the blocks misses the CPU cache for each, and the next commit need not wait for that.
	const usualBlockCount = 8
	leaves := nodetrie.BlockList{Blocks: make([]nodetrie.Block, 0, usualBlockCount*len(changes.evicted))}
	var subtrees []node.Reference
	for group := range slices.Chunk(changes.evicted, prefetchGroupLength) {
		subtrees = subtrees[:0]
		for _, evicted := range group {
			subtrees = append(subtrees, evicted.subtree)
		}
		subtrees = fragment.PrefetchLeaves(subtrees)
		for _, evicted := range group {
			if evicted.isShared {
				changes.retired.AddSubtree(evicted.subtree)
			} else {
				leaves.AddSubtree(evicted.subtree)
			}
		}
	}
	s.recycler.retireLeaves(leaves)
	s.recycler.retireLeaves(changes.prunedLeaves)
	s.recycler.retire(changes.retired, changes.orphans)
}

// prefetchGroupLength is the number of leaves whose cache misses overlap.
const prefetchGroupLength = 16

// prefetchUpdates starts to load the stubs of updates, and the headers of their pruned leaves.
func prefetchUpdates(updates []leafUpdate) {
	for index := range updates {
		slab.PrefetchRange(slab.GetAddress(updates[index].stub), 2*node.InnerBytes)
	}
	for index := range updates {
		if pruned := updates[index].stub.Pruned.Load(); pruned != 0 {
			slab.PrefetchRange(slab.Address(pruned), 2*node.InnerBytes)
		}
	}
}

// recordEvictions counts new stubs of the latest trees, or old ones, that have no cached leaf. The caller holds writerMutex.
func (s *Store) recordEvictions(count int) {
	if count > 0 {
		s.evictor.evictionCount.Add(int64(count))
		s.cache.isComplete.Store(false)
	}
}

// linkChanges collects what has left the latest trees during one call of applyUpdates.
type linkChanges struct {
	store   *Store
	latest  *Snapshot
	evicted []evictedLeaf
	// No stub reaches prunedLeaves, because stubs never share a pruned leaf.
	retired, prunedLeaves nodetrie.BlockList
	orphans               []*node.Stub
}

type evictedLeaf struct {
	subtree  node.Reference
	isShared bool
}

func (c *linkChanges) applyUpdate(update *leafUpdate) {
	stub, tree := update.stub, c.latest.trees[update.tree.name]
	if isRemoved(stub) {
		if update.isRequired && tree != nil {
			c.dropSuccessorRecord(tree, stub)
		}
		return
	}
	hasDelta := len(stub.GetDelta()) > 0
	if update.location != 0 && !hasDelta {
		c.store.space.moveRecord(stub, update.location, c.latest.version)
		stub.SetLocation(update.location)
	}
	// In this order, so that a replaced stub does not keep the evicted leaf for older snapshots.
	if c.evictLeaf(update); update.location != 0 && hasDelta {
		c.replaceStub(tree, stub, update.location)
	}
}

func (c *linkChanges) evictLeaf(update *leafUpdate) {
	stub := update.stub
	// A leaf that was used after its selection may have been prefetched for the next commit.
	isIdle := stub.Usage.Load()&node.UsedFlag == 0
	// The other worker of the evictor may have evicted it.
	if !update.evicts || !isIdle || !isCached(stub) || stub.GetLocation() == 0 {
		return
	}
	subtree := stub.Subtree.Load()
	evictsWhole := update.evictsWhole && subtree != 0
	if evictsWhole {
		c.evicted = append(c.evicted, evictedLeaf{subtree, c.store.recycler.isShared(stub, c.latest.version)})
		stub.SharedVersion = 0
	}
	c.setPrunedLeaf(stub, update.pruned, evictsWhole)
	update.pruned = 0
}

// setPrunedLeaf is that of leafTable, and retires the former pruned leaf.
func (c *linkChanges) setPrunedLeaf(stub *node.Stub, pruned node.Reference, clearsSubtree bool) {
	c.prunedLeaves.AddSubtree(c.store.cache.leaves.setPrunedLeaf(stub, pruned, clearsSubtree))
}

// dropSuccessorRecord makes the leaf that has inherited the record of removed unsaved, if it is still cached. A leaf that
// every commit changes would otherwise never lose that record. If it is pruned, it is evicted, so that the next commit loads it.
func (c *linkChanges) dropSuccessorRecord(tree *treeState, removed *node.Stub) {
	successor := nodetrie.FindStub(tree.getRoot(), removed.GetLabel().Key)
	if successor.GetLocation() != removed.GetLocation() {
		return
	}
	if successor.Subtree.Load() == 0 {
		requireWholeLoad(successor)
	}
	if c.setPrunedLeaf(successor, 0, false); successor.Subtree.Load() != 0 {
		c.replaceStub(tree, successor, 0)
	}
}

// replaceStub replaces old, which is in tree, by a stub with location and without a delta.
func (c *linkChanges) replaceStub(tree *treeState, old *node.Stub, location segment.Location) {
	subtree, pruned := old.Subtree.Load(), old.Pruned.Load()
	stub := node.NewStub(c.store.cache.memory, &node.StubContent{
		Digest: old.GetDigest(), Label: old.GetLabel(), Subtree: subtree, Pruned: pruned,
		Location: location, ByteCount: old.ByteCount, Version: old.Version,
	})
	if stub.Usage.Store(old.Usage.Load()); subtree != 0 {
		stub.ShareBelow(c.latest.version + 1)
	}
	findLink(&tree.root, old.GetLabel()).Store(stub.GetReference())
	added, removed := []*node.Stub{stub}, []*node.Stub{old}
	c.store.cache.leaves.recordChanges(tree.treeKey, added, removed)
	if pruned == 0 {
		c.retired.AddSubtree(old.Pruned.Load()) // A reader may have set it since.
	} else {
		old.Pruned.Store(0)
	}
	c.store.accountStubs(added, removed, c.latest.version)
	if c.retired.Add(old.GetReference()); subtree == 0 {
		c.orphans = append(c.orphans, old)
	}
}

// findLink returns the link below root to the stub or the inner node that has label, if there is one.
func findLink(root *node.Link, label trie.Label) *node.Link {
	link := root
	for subtree := link.Load(); subtree.GetType() == node.InnerType && int(subtree.GetInner().Bit) < label.Bits; subtree = link.Load() {
		link = &subtree.GetInner().Children[trie.GetBit(label.Key, int(subtree.GetInner().Bit))]
	}
	return link
}
