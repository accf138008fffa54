package nodestore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
)

// NeedsCheckpoint reports whether much disk space or a purge waits for a checkpoint, or whether a
// file is damaged or an eviction cannot write, which Checkpoint then reports.
func (s *Store) NeedsCheckpoint() bool {
	return s.cleaner.needsCheckpoint() || s.corruption.Load() != nil || s.evictor.isBlocked.Load()
}

// Checkpoint stores snapshot and metadata atomically and durably. It may run beside later batches.
// snapshot must not be older than the last checkpoint. After an error that checkpoint is intact,
// and the call can be repeated.
func (s *Store) Checkpoint(snapshot *Snapshot, metadata []byte) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	return s.checkpointLocked(snapshot, bytes.Clone(metadata))
}

func (s *Store) checkpointLocked(snapshot *Snapshot, metadata []byte) error {
	switch corruption := s.CheckIntact(); {
	case snapshot.store != s || snapshot.view != nil:
		return fmt.Errorf("snapshot %x belongs to a view or to another store", snapshot.Root())
	case snapshot.version < s.savedVersion:
		return fmt.Errorf("snapshot has version %d, expected at least that of the last checkpoint, %d", snapshot.version, s.savedVersion)
	case s.isClosed:
		return engine.ErrClosed
	case corruption != nil:
		return fmt.Errorf("checkpoint: %w", corruption)
	}
	c := checkpoint{store: s, snapshot: snapshot, state: &indexlog.State{Metadata: metadata}}
	request := s.cleaner.request.Load()
	if err := c.appendRecords(); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	needed := c.state.MeasureSegments()
	removed := slices.DeleteFunc(c.emptySegments, func(number uint32) bool {
		_, isNeeded := needed[number]
		return isNeeded
	})
	if err := s.segments.Commit(c.state.Encode(), removed); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.savedVersion = snapshot.version
	s.saved.Store(c.state)
	s.space.recordCheckpoint(needed, removed)
	if request != nil && request.version <= snapshot.version {
		s.cleaner.request.CompareAndSwap(request, nil)
	}
	s.cleaner.waitingBytes.Store(0)
	s.cleaner.wake.Send()
	return nil
}

// checkpoint is one call of Store.Checkpoint.
type checkpoint struct {
	store    *Store
	snapshot *Snapshot
	state    *indexlog.State
	// emptySegments has the segments to which no stub of snapshot or of a later one refers. isObsolete has those of them
	// that are worth rewriting the partitions that need them.
	emptySegments []uint32
	isObsolete    []bool

	// mutex guards savedLeaves, which has the new records that are not given to their stubs yet.
	mutex       sync.Mutex
	savedLeaves []leafUpdate
}

// appendRecords writes the unsaved leaves and the changed partitions of the snapshot, and fills the state. The snapshot is pinned
// meanwhile, so nothing that later commits retire is freed.
func (c *checkpoint) appendRecords() error {
	pin, err := c.snapshot.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	c.listEmptySegments()
	isObsolete := func(number uint32) bool { return int(number) < len(c.isObsolete) && c.isObsolete[number] }
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(getBackgroundWorkerCount() + 1) // One more waits for the disk.
	for _, tree := range c.snapshot.sortTrees() {
		differ := indexlog.NewDiffer(c.store.saved.Load().FindTree(tree.name), c.store.limits.PartitionStubCount, isObsolete)
		subtrees := differ.ListSubtrees(tree.root.Load())
		partitions := make([]*indexlog.Partition, len(subtrees))
		c.state.Trees = append(c.state.Trees, indexlog.Tree{Name: tree.name, Kind: tree.kind, Partitions: partitions})
		for index, subtree := range subtrees {
			if partitions[index] = differ.FindUnchanged(subtree); partitions[index] == nil && ctx.Err() == nil {
				group.Go(func() (err error) {
					partitions[index], err = c.writePartition(tree, subtree, differ)
					return err
				})
			}
		}
	}
	err = group.Wait()
	c.store.applyUpdates(c.savedLeaves) // After an error too, so that the next attempt does not append them again.
	return err
}

func (c *checkpoint) listEmptySegments() {
	for _, state := range c.store.listSettledSegments() {
		if state.leafBytes == 0 && state.version <= c.snapshot.version {
			c.emptySegments = append(c.emptySegments, state.Number)
			// The numbers ascend.
			c.isObsolete = append(c.isObsolete, make([]bool, int(state.Number)-len(c.isObsolete))...)
			c.isObsolete = append(c.isObsolete, state.awaitsCheckpoint())
		}
	}
}

func (c *checkpoint) writePartition(tree *treeState, subtree node.Reference, differ *indexlog.Differ) (*indexlog.Partition, error) {
	writer := takeLeafWriter()
	defer writer.release()
	var saved []leafUpdate
	defer func() { c.addSavedLeaves(saved) }()
	leaves := writer.leaves[:0]
	for _, stub := range listStubs(subtree) {
		// In this order, because an eviction sets the location before it clears the subtree.
		cached := stub.Subtree.Load()
		location := stub.GetLocation()
		if location == 0 {
			var err error
			if location, err = writer.writeSubtree(c.store.hotStream, tree.name, cached); err != nil {
				return nil, err
			}
			saved = append(saved, leafUpdate{tree: tree.treeKey, stub: stub, location: location})
		}
		label := stub.GetLabel()
		id := record.AppendID(writer.arena.Allocate(len(label.Key)+1), label.Key, label.Bits)
		leaves = append(leaves, indexlog.Leaf{
			Subtree: transfer.Subtree{ID: id, Digest: stub.GetDigest(), ByteCount: uint64(stub.ByteCount)}, Location: location, Delta: stub.GetDelta(),
		})
	}
	writer.leaves = leaves
	writer.index.Stream = c.store.indexStream
	return writer.index.WritePartition(tree.name, subtree.GetHeader().GetDigest(), leaves, differ.FindBase(leaves))
}

// addSavedLeaves gives the stubs their records in batches. A stub that gets its record early lets more commits extend a delta.
func (c *checkpoint) addSavedLeaves(saved []leafUpdate) {
	const batchLength = 8192
	var batch []leafUpdate
	c.mutex.Lock()
	if c.savedLeaves = append(c.savedLeaves, saved...); len(c.savedLeaves) >= batchLength {
		batch = c.savedLeaves
		c.savedLeaves = nil
	}
	c.mutex.Unlock()
	c.store.applyUpdates(batch)
}
