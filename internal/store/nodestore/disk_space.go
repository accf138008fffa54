package nodestore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// diskSpace is the one account of the file system's free space. The next checkpoint has the first claim on it, and the copies of the
// cleaner and of a purge the second. Old snapshots keep removed segments open only while neither needs their space.
// See journal/disk-space.md.
type diskSpace struct {
	// availableBytes is the last result of segment.Set.MeasureFreeBytes.
	availableBytes atomic.Int64
	// rewriteBytes is the size of the partitions that the next checkpoint rewrites for the segments that wait for it.
	rewriteBytes atomic.Int64
	// minVersion is that of the oldest snapshot that keeps no removed segment whose space is needed.
	minVersion atomic.Uint32
}

// getFreeBytes returns the space that the next checkpoint will leave.
func (s *Store) getFreeBytes() int64 {
	return max(s.disk.availableBytes.Load()-s.space.unsavedBytes.Load()-s.disk.rewriteBytes.Load(), 0)
}

// MeasureFreeSpace reads the free space of the file system and returns it. The store calls it after its own writes. Call it regularly
// if others write to that file system too.
func (s *Store) MeasureFreeSpace() (availableBytes int64) {
	availableBytes = s.segments.MeasureFreeBytes()
	s.disk.availableBytes.Store(availableBytes)
	if removedBytes, lastVersion := s.space.measureRemoved(); removedBytes > s.getFreeBytes()/2 {
		s.disk.minVersion.Store(lastVersion + 1)
	}
	return availableBytes
}

// RetainsNeededSpace reports whether s keeps removed segments open that take more than half as much as the disk has free. Its holder
// should then let it expire.
func (s *Snapshot) RetainsNeededSpace() bool {
	return s.store != nil && s.version < s.store.disk.minVersion.Load()
}

// IsShortOfSpace reports whether the unsaved leaves would take a third of the free space. Commits should then wait for a checkpoint,
// which may not fit after them.
func (s *Store) IsShortOfSpace() bool {
	const minUnsavedBytes = 1 << 20 // The padding and the parity of a smaller checkpoint would waste more than it saves.
	return s.space.unsavedBytes.Load() > max(s.disk.availableBytes.Load()/3, minUnsavedBytes)
}

// IsNearlyFull reports whether the disk leaves, beside the live records, less than the garbage that the cleaner allows on a large one
// and the space that cleaning needs. Garbage counts as free, so the result does not depend on the progress of the cleaner or a purge.
func (s *Store) IsNearlyFull() bool {
	var liveBytes, deadBytes int64
	for _, state := range s.space.describeSegments(s.segments.ListSealed()) {
		liveBytes += state.getLiveBytes()
		deadBytes += state.getDeadBytes()
	}
	_, workingBytes := s.EstimateReclaim()
	allowedBytes := max(int64(garbageRatio*float64(liveBytes))*3/2, s.cleaner.getMinGarbageBytes()) // Commits wait at 3/2 of garbageRatio.
	return s.MeasureFreeSpace() < allowedBytes+workingBytes-deadBytes-s.MeasureRemovedBytes()
}

// MeasureRemovedBytes returns the size of the files that only old snapshots and views keep on disk. Close frees them.
func (s *Store) MeasureRemovedBytes() int64 { return s.segments.MeasureAllRemoved() }

// EstimateReclaim returns about the space that ReclaimSpace can free, and the free space that it needs for that.
func (s *Store) EstimateReclaim() (garbageBytes, workingBytes int64) {
	const minSegmentCount, parityBytes = 4, 1 << 20
	for _, state := range s.space.describeSegments(s.segments.ListSealed()) {
		if deadBytes := state.getDeadBytes(); float64(deadBytes) > minGarbageRatio*float64(state.getLiveBytes()) {
			garbageBytes += deadBytes
		}
	}
	return garbageBytes, minSegmentCount*(s.segments.GetSegmentBytes()+parityBytes) + s.measureIndexBytes()
}

// EstimateReplay describes a replay of the commits since the last checkpoint, in a store that is opened again. Its checkpoints are
// smaller than the one that is due now, and the cleaner frees between them what they replace. It starts with unlistedBytes more
// free space than now, and can end with gainBytes more, which is negative if the latest snapshot needs more than the files have.
func (s *Store) EstimateReplay() (unlistedBytes, gainBytes int64) {
	garbageBytes, _ := s.EstimateReclaim()
	return s.segments.MeasureUnlisted(), s.MeasureRemovedBytes() + garbageBytes - s.space.estimateUnsavedRecords()
}

// measureIndexBytes returns the size of the last checkpoint's partitions with their parity, which bounds that of a whole new index.
func (s *Store) measureIndexBytes() (byteCount int64) {
	for _, tree := range s.saved.Load().Trees {
		for _, partition := range tree.Partitions {
			for _, location := range partition.Records {
				byteCount += int64(location.GetLength())
			}
		}
	}
	return segment.AddIndexParity(byteCount)
}

// ReclaimSpace cleans a store that has just been opened, and that nobody else uses yet. That has no unsaved leaf and no reader, so
// each pass needs space only for its own copies, and frees its segments at once. It expires every snapshot before the latest.
// It ends once it has freed as much as a pass on an empty disk copies, or when a pass frees less than minGarbageRatio of what it writes.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	c := &s.cleaner
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	before := s.segments.GetStatistics()
	for targetBytes := before.DiskBytes - c.getMaxPassBytes(); before.DiskBytes > targetBytes; {
		if err := c.removeGarbageLocked(ctx, 0, 0); err != nil {
			return err
		}
		if c.listCandidates(); c.waitingBytes.Load() == 0 {
			return nil
		}
		// A segment is released only after the snapshot in which it became empty.
		latest, err := s.NewBatch().Commit()
		if err == nil {
			err = s.Checkpoint(latest, s.Metadata())
		}
		if err != nil {
			return err
		}
		s.ExpireBefore(latest)
		s.recycler.recycleExpired(0)
		c.releaseExpiredLocked()
		after := s.segments.GetStatistics()
		if float64(before.DiskBytes-after.DiskBytes) <= minGarbageRatio*float64(after.WrittenBytes-before.WrittenBytes) {
			return nil
		}
		before = after
	}
	return nil
}

// PurgeExclusively is Purge for a store that has just been opened, and that nobody else uses yet. It makes the commits and the
// checkpoints for which Purge waits, and expires every snapshot before the latest.
func (s *Store) PurgeExclusively(ctx context.Context, scope engine.PurgeScope) error {
	group, ctx := errgroup.WithContext(ctx)
	var isFinished atomic.Bool
	group.Go(func() error {
		defer isFinished.Store(true)
		return s.Purge(ctx, scope)
	})
	group.Go(func() error {
		for ; !isFinished.Load() && ctx.Err() == nil; engine.Sleep(ctx, purgePollInterval) {
			latest, err := s.NewBatch().Commit()
			if err == nil && s.NeedsCheckpoint() {
				err = s.Checkpoint(latest, s.Metadata())
			}
			if err != nil {
				return err
			}
			s.ExpireBefore(latest)
		}
		return nil
	})
	return group.Wait()
}
