package nodestore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/stack"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// NeedsCheckpoint reports whether much disk space, a damaged segment or a purge waits for a checkpoint, or whether an
// eviction cannot write, which Checkpoint then reports. It is also true while IsShortOfSpace is.
func (s *Store) NeedsCheckpoint() bool {
	return s.cleaner.needsCheckpoint() || s.evictor.isBlocked.Load() || s.IsShortOfSpace()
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
	switch {
	case snapshot.store != s || snapshot.view != nil:
		return fmt.Errorf("snapshot %x belongs to a view or to another store", snapshot.Root())
	case snapshot.version < s.savedVersion:
		return fmt.Errorf("snapshot has version %d, expected at least that of the last checkpoint, %d", snapshot.version, s.savedVersion)
	case s.isClosed:
		return engine.ErrClosed
	}
	c := checkpoint{store: s, snapshot: snapshot, state: &indexlog.State{Metadata: metadata}}
	request := s.cleaner.request.Load()
	isRequested := request != nil && request.version <= snapshot.version
	if isRequested {
		c.visitLocation = request.visitLocation
	}
	if err := c.appendRecords(); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	if s.partial != nil {
		return s.partial.commitCheckpoint(s.segments, c.state)
	}
	needed := c.state.MeasureSegments()
	removed := slices.DeleteFunc(c.emptySegments, func(info segment.Info) bool {
		_, isNeeded := needed[info.Number]
		return isNeeded
	})
	removedNumbers := make([]uint32, len(removed))
	for index, info := range removed {
		removedNumbers[index] = info.Number
	}
	if err := s.segments.Commit(c.state.Encode(), removedNumbers); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.savedVersion = snapshot.version
	s.saved.Store(c.state)
	s.space.recordCheckpoint(needed, c.state.EstimateRewrites(), removed)
	if isRequested {
		s.cleaner.request.CompareAndSwap(request, nil)
	}
	s.cleaner.waitingBytes.Store(0)
	s.disk.rewriteBytes.Store(0)
	s.MeasureFreeSpace()
	s.cleaner.isDamageWaiting.Store(false)
	s.cleaner.wake.Send()
	return nil
}

// checkpoint is one call of Store.Checkpoint.
type checkpoint struct {
	store    *Store
	snapshot *Snapshot
	state    *indexlog.State
	// visitLocation is that of checkpointRequest.
	visitLocation func(segment.Location)
	// emptySegments has the segments to which no stub of snapshot or of a later one refers. isObsolete has those of them
	// that are worth rewriting the partitions that need them.
	emptySegments []segment.Info
	isObsolete    []bool

	// mutex guards savedLeaves, which has the new records that are not given to their stubs yet, and savedBytes, their size.
	mutex       sync.Mutex
	savedLeaves []leafUpdate
	savedBytes  int
}

// appendRecords writes the unsaved leaves and the changed partitions of the snapshot, and fills the state. Nothing that later commits
// retire is freed meanwhile.
func (c *checkpoint) appendRecords() error {
	if err := c.store.recycler.holdIndex(c.snapshot); err != nil {
		return err
	}
	defer c.store.recycler.releaseIndex()
	c.listEmptySegments()
	differ := &indexlog.Differ{MaxStubCount: c.store.limits.PartitionStubCount, IsObsolete: c.isObsolete}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(getBackgroundWorkerCount() + 1) // One more waits for the disk.
	trees := c.snapshot.sortTrees()
	// results has the partitions of each piece of each tree.
	results := make([][][]*indexlog.Partition, len(trees))
	for treeIndex, tree := range trees {
		pieces := differ.AppendPieces(nil, tree.root.Load(), c.listSavedPartitions(tree))
		results[treeIndex] = make([][]*indexlog.Partition, len(pieces))
		for index, piece := range pieces {
			if c.visitLocation != nil {
				piece.Base = nil
			}
			if differ.CanKeepBase(piece) {
				results[treeIndex][index] = []*indexlog.Partition{piece.Base}
			} else if ctx.Err() == nil {
				group.Go(func() (err error) {
					stack.Reserve()
					results[treeIndex][index], err = c.writePiece(tree, piece, differ)
					return err
				})
			}
		}
	}
	err := group.Wait()
	for index, tree := range trees {
		c.state.Trees = append(c.state.Trees, indexlog.Tree{Name: tree.name, Kind: tree.kind, Partitions: slices.Concat(results[index]...)})
	}
	c.store.applyUpdates(c.savedLeaves) // After an error too, so that the next attempt does not append them again.
	return err
}

// listSavedPartitions returns the partitions of tree in the previous checkpoint. Those of a deleted tree with the same name and another
// kind must not be reused: a single entry has the same hash in both, but not the same sum.
func (c *checkpoint) listSavedPartitions(tree *treeState) []*indexlog.Partition {
	if saved := c.store.saved.Load().FindTree(tree.name); saved.Kind == tree.kind {
		return saved.Partitions
	}
	return nil
}

func (c *checkpoint) listEmptySegments() {
	for _, state := range c.store.listSettledSegments() {
		if state.leafBytes == 0 && state.version <= c.snapshot.version {
			c.emptySegments = append(c.emptySegments, state.Info)
			// The numbers ascend.
			c.isObsolete = append(c.isObsolete, make([]bool, int(state.Number)-len(c.isObsolete))...)
			c.isObsolete = append(c.isObsolete, state.awaitsCheckpoint())
		}
	}
}

// writePiece writes the changed stubs of piece, and the leaves of those that are unsaved.
func (c *checkpoint) writePiece(tree *treeState, piece indexlog.Piece, differ *indexlog.Differ) ([]*indexlog.Partition, error) {
	writer := c.store.takeLeafWriter()
	defer writer.release()
	savedLocations := map[*node.Stub]segment.Location{}
	writer.index.Streams = c.store.indexStreams
	return writer.index.WritePiece(tree.name, differ, piece, func(stub *node.Stub) (segment.Location, error) {
		if stub.GetLocation() == 0 && savedLocations[stub] == 0 {
			location, err := c.writeUnsavedLeaf(writer, tree, stub)
			if location != 0 || err != nil {
				savedLocations[stub] = location
				return location, err
			}
		}
		location := stub.GetLocation()
		if c.visitLocation != nil {
			c.visitLocation(location)
		}
		return cmp.Or(location, savedLocations[stub]), nil
	})
}

// writeUnsavedLeaf returns the new record of stub, or 0 if that has one by now. Its pin, which recycler.holdIndex requires, lasts for one
// leaf: a piece can have all that was inserted since the last checkpoint, and commits would wait for memory until that is written.
func (c *checkpoint) writeUnsavedLeaf(writer *leafWriter, tree *treeState, stub *node.Stub) (segment.Location, error) {
	_, pin, err := c.store.pinLatest()
	if err != nil {
		return 0, err
	}
	defer pin.Release()
	// In this order, because an eviction sets the location before it clears the subtree.
	cached := stub.Subtree.Load()
	if stub.GetLocation() != 0 {
		return 0, nil
	}
	location, err := writer.writeSubtree(c.store.hotStream, tree.name, cached)
	if err == nil {
		c.addSavedLeaf(leafUpdate{tree: tree.treeKey, stub: stub, location: location})
	}
	return location, err
}

// addSavedLeaf gives the stubs their records in batches. A stub that gets its record early lets more commits extend a delta, and
// is evicted without a second record.
func (c *checkpoint) addSavedLeaf(saved leafUpdate) {
	var batch []leafUpdate
	c.mutex.Lock()
	c.savedLeaves = append(c.savedLeaves, saved)
	if c.savedBytes += saved.location.GetLength(); c.savedBytes >= maxStepBytes {
		batch = c.savedLeaves
		c.savedLeaves, c.savedBytes = nil, 0
	}
	c.mutex.Unlock()
	c.store.applyUpdates(batch)
}
