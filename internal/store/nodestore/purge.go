package nodestore

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// checkpointRequest asks for a checkpoint of at least version that starts after the request.
type checkpointRequest struct{ version uint32 }

// Purge removes from disk every entry of trees, or of all trees if there are none, that the last
// checkpoint no longer holds. It first waits until the views that are open now are closed. If there
// are commits after that checkpoint, it waits for later ones too; see NeedsCheckpoint.
//
// It cleans every segment that holds a record of those trees. Their current keys would not be enough,
// because an overwritten entry, such as a former pin, may hold another copy of a deleted document.
func (s *Store) Purge(ctx context.Context, trees ...string) error {
	for _, view := range s.listViews() {
		select {
		case <-view.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var tags uint64
	for _, tree := range trees {
		tags |= engine.GetTreeTag(tree)
	}
	if len(trees) == 0 {
		tags = allTags
	}
	if err := s.cleaner.purgeTagged(ctx, tags); err != nil {
		return fmt.Errorf("purge: %w", err)
	}
	return nil
}

// purgeTagged removes the segments that have one of tags now. A later record has no bytes of an entry that was gone by then:
// a label is a prefix of present keys, and a delta names a deleted entry by its ordinal. Between its passes the cleaner works as
// usual, because a purge of a large store takes hours.
func (c *cleaner) purgeTagged(ctx context.Context, tags uint64) error {
	if err := c.purgeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.purgeLock.Release(1)
	err := c.markTagged(ctx, tags)
	for isFinished := false; !isFinished && err == nil; {
		if isFinished, err = c.cleanMarked(ctx); err == nil && c.needsCheckpoint() {
			err = c.waitForCheckpoint(ctx)
		}
	}
	if err != nil {
		return err
	}
	return c.waitForCheckpoint(ctx)
}

// markTagged seals and marks each segment that has one of tags. Every record that is appended later has the entries of a leaf of
// the last checkpoint or of a later snapshot, because no writer of records is at work meanwhile.
func (c *cleaner) markTagged(ctx context.Context, tags uint64) error {
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	s := c.store
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.evictor.stepMutex.Lock()
	defer s.evictor.stepMutex.Unlock()
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.segments.Seal(); err != nil {
		return err
	}
	s.space.selectSegments(slices.DeleteFunc(c.listCandidates(), func(state segmentState) bool { return state.Tags&tags == 0 }))
	return nil
}

// cleanMarked makes one pass over the selected segments that still have leaves, unless there is none.
func (c *cleaner) cleanMarked(ctx context.Context) (isFinished bool, err error) {
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer c.runLock.Release(1)
	remaining := slices.DeleteFunc(c.listCandidates(), func(state segmentState) bool { return !state.isSelected })
	if len(remaining) == 0 {
		return true, nil
	}
	defer c.listCandidates() // It updates waitingBytes.
	return false, c.cleanSegments(ctx, c.takePass(remaining, math.MaxInt64))
}

// waitForCheckpoint returns once a checkpoint has removed the segments that are empty now.
func (c *cleaner) waitForCheckpoint(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	// A commit reports its stubs before its snapshot becomes the latest.
	c.store.writerMutex.Lock()
	c.request.Store(&checkpointRequest{c.store.Latest().version})
	c.store.writerMutex.Unlock()
	defer c.request.Store(nil)
	for ; ctx.Err() == nil; engine.Sleep(ctx, pollInterval) {
		if err := c.store.repeatCheckpoint(); err != nil || c.request.Load() == nil {
			return err
		}
	}
	return ctx.Err()
}

// repeatCheckpoint writes the last checkpoint again if it is that of the latest snapshot, and a request is open.
func (s *Store) repeatCheckpoint() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	latest, pin, err := s.pinLatest()
	if err != nil {
		return err
	}
	defer pin.Release()
	if s.cleaner.request.Load() == nil || latest.version != s.savedVersion && !s.isClosed {
		return nil
	}
	return s.checkpointLocked(latest, s.Metadata())
}
