package pagestore

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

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
		tags = math.MaxUint64
	}
	if err := s.cleanTagged(ctx, tags); err != nil {
		return fmt.Errorf("purge: %w", err)
	}
	return nil
}

// cleanTagged cleans and removes the segments that have one of tags. Between them it cleans as usual,
// because a purge of a large store takes hours.
func (s *Store) cleanTagged(ctx context.Context, tags uint64) error {
	c := &s.cleaner
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	err := s.segments.Seal()
	for _, info := range c.listCandidates() {
		c.purged[info.Number] = info.Tags&tags != 0
	}
	s.waitForLinks()
	c.runLock.Release(1)
	for isFinished := false; !isFinished && err == nil; {
		if isFinished, err = c.cleanNextPurged(ctx); err == nil && c.needsCheckpoint() {
			err = s.waitForRemoval(ctx)
		}
	}
	if err != nil {
		return err
	}
	return s.waitForRemoval(ctx)
}

// cleanNextPurged cleans one segment of a purge, unless none is left.
func (c *cleaner) cleanNextPurged(ctx context.Context) (isFinished bool, err error) {
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer c.runLock.Release(1)
	for _, info := range c.listCandidates() {
		if c.purged[info.Number] {
			return false, c.store.cleanSegment(ctx, info)
		}
	}
	return true, nil
}

// waitForRemoval returns once a checkpoint has removed the segments that are cleaned now.
func (s *Store) waitForRemoval(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	c := &s.cleaner
	c.isUrgent.Store(true)
	defer c.isUrgent.Store(false)
	for version := s.Latest().version; len(c.listRemovable(version)) > 0 && ctx.Err() == nil; engine.Sleep(ctx, pollInterval) {
		if err := s.repeatCheckpoint(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// repeatCheckpoint writes the last checkpoint again if it is that of the latest snapshot.
func (s *Store) repeatCheckpoint() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	latest, pin := s.pinLatest()
	defer pin.Release()
	if latest.version != s.savedVersion && !s.isClosed {
		return nil
	}
	return s.checkpointLocked(latest, s.Metadata())
}
