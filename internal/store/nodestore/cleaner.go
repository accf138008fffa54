package nodestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// cleaner frees the space of dead records. It selects segments by the exact counts of the segmentTable, and finds their live
// records by a sweep of the indexes, so it reads no dead one.
type cleaner struct {
	store *Store
	wake  engine.Signal
	// runLock is held for a pass, and purgeLock for a purge. Both have weight 1, and a wait for them ends with its context.
	runLock, purgeLock *semaphore.Weighted
	// stepMutex is held for each step of a pass.
	stepMutex sync.Mutex
	// waitingBytes is the size of the segments that only wait for a checkpoint.
	waitingBytes atomic.Int64
	// isDamageWaiting means that one of those is damaged.
	isDamageWaiting atomic.Bool
	cleanedBytes    atomic.Int64
	// sweptCount is the number of stubs that all sweeps have passed.
	sweptCount atomic.Int64
	// throttle is nil between passes.
	throttle atomic.Pointer[throttle]
	// reportedBytes is the count at which wakeIfDue last woke the cleaner.
	reportedBytes atomic.Int64
	// request, unless nil, is the checkpoint for which a purge waits.
	request atomic.Pointer[checkpointRequest]
}

// garbageRatio is the size of the dead records over that of the live ones, above which segments are cleaned. A lower ratio
// saves disk space and costs writes; see journal/node-cleaner.md.
const garbageRatio = 0.32

// minGarbageRatio replaces garbageRatio on a full disk. It bounds the bytes that are copied for each one freed, at 20.
const minGarbageRatio = 0.05

// getMinGarbageBytes returns the dead bytes that a small store keeps, because its segments mostly die by themselves.
func (c *cleaner) getMinGarbageBytes() int64 { return min(c.store.cache.limitBytes/2, 1<<30) }

// getPassBytes bounds the records that one pass copies, which exist twice until a checkpoint, and the segments that wait for that.
func (c *cleaner) getPassBytes() int64 { return c.limitByFreeSpace(c.getMaxPassBytes()) }

func (c *cleaner) getMaxPassBytes() int64 {
	return max(c.store.segments.GetStatistics().DiskBytes/32, c.getMinGarbageBytes())
}

// limitByFreeSpace lowers byteCount to a quarter of the free space, but not below one segment.
func (c *cleaner) limitByFreeSpace(byteCount int64) int64 {
	return min(byteCount, max(c.store.getFreeBytes()/4, c.store.segments.GetSegmentBytes()))
}

func (c *cleaner) needsCheckpoint() bool {
	return c.request.Load() != nil || c.isDamageWaiting.Load() || c.hasMuchWaiting()
}

func (c *cleaner) hasMuchWaiting() bool { return c.waitingBytes.Load() > c.getPassBytes() }

// wakeIfDue wakes the cleaner once records of a sixteenth of the garbage that it always allows have been written or have died. Each
// wake lists all segments, and most commits and evictions change few records or none.
func (c *cleaner) wakeIfDue() {
	byteCount := c.store.segments.GetStatistics().WrittenBytes + c.store.space.garbageBytes.Load()
	if byteCount-c.reportedBytes.Load() > c.limitByFreeSpace(c.getMinGarbageBytes())/16 {
		c.reportedBytes.Store(byteCount)
		c.wake.Send()
	}
}

// run cleans, and merges leaves, whenever records have been written or have died, until ctx ends.
func (c *cleaner) run(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if hasRemaining := c.releaseExpired(); hasRemaining && c.store.recycler.firstVersion.Load() < c.store.disk.minVersion.Load() {
			retry = time.After(retryDelay / 20) // The disk needs their space.
		} else if hasRemaining {
			retry = time.After(retryDelay)
		}
		select {
		case <-c.wake:
			err := c.removeGarbage(ctx, garbageRatio, c.getMinGarbageBytes())
			if err == nil {
				err = c.store.merger.mergeIfNeeded(ctx)
			}
			if err != nil && ctx.Err() == nil {
				c.store.options.Logger.Error("cleaning failed", "error", err)
				engine.Sleep(ctx, retryDelay)
			}
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// releaseExpired closes the removed segments and frees the erased records that no snapshot can read, and reports whether others remain.
// That frees the numbers of the segments, so it waits for a purge, which holds lists of them.
func (c *cleaner) releaseExpired() (hasRemaining bool) {
	if !c.runLock.TryAcquire(1) {
		return true
	}
	defer c.runLock.Release(1)
	return c.releaseExpiredLocked()
}

func (c *cleaner) releaseExpiredLocked() (hasRemaining bool) {
	expired, hasRemaining := c.store.space.takeExpired(c.store.recycler.firstVersion.Load())
	for _, number := range expired {
		c.store.segments.Release(number)
		c.wake.Send() // A pass may wait for this space.
	}
	return c.store.erased.dropExpired(c.store.recycler.firstVersion.Load()) > 0 || hasRemaining
}

// listCandidates returns the sealed segments that need more than a checkpoint to be removed, and updates waitingBytes, isDamageWaiting
// and diskSpace.rewriteBytes.
func (c *cleaner) listCandidates() []segmentState {
	var waitingBytes, rewriteBytes int64
	isDamageWaiting := false
	candidates := slices.DeleteFunc(c.store.space.describeSegments(c.store.segments.ListSealed()), func(state segmentState) bool {
		if state.awaitsCheckpoint() {
			waitingBytes += state.ByteCount
			rewriteBytes += state.getCopyBytes()
			isDamageWaiting = isDamageWaiting || state.isDamaged
		}
		return state.awaitsCheckpoint()
	})
	c.waitingBytes.Store(waitingBytes)
	c.store.disk.rewriteBytes.Store(rewriteBytes)
	c.isDamageWaiting.Store(isDamageWaiting)
	return candidates
}

// measureCoarseRecords sets the field coarse of those of candidates that need it. The caller holds runLock.
func (c *cleaner) measureCoarseRecords(ctx context.Context, candidates []segmentState) (err error) {
	for index := 0; index < len(candidates) && err == nil; index++ {
		state := &candidates[index]
		if state.coarseBytes == 0 || state.coarse.Scale != 0 || state.isDamaged {
			continue
		}
		if state.coarse, err = c.store.segments.MeasureCoarseRecords(state.Number); errors.Is(err, engine.ErrCorrupt) {
			c.store.repairer.reportDamage(state.Number, err)
			err = nil
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			c.store.space.setCoarseRecords(state.Number, state.coarse)
		}
	}
	return err
}

// removeGarbage makes one pass if the dead bytes exceed both ratio of the live ones and minBytes, or else both minGarbageRatio
// of the live ones and the free space.
func (c *cleaner) removeGarbage(ctx context.Context, ratio float64, minBytes int64) error {
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	return c.removeGarbageLocked(ctx, ratio, minBytes)
}

func (c *cleaner) removeGarbageLocked(ctx context.Context, ratio float64, minBytes int64) error {
	candidates := c.listCandidates()
	c.store.MeasureFreeSpace()
	if err := c.measureCoarseRecords(ctx, candidates); err != nil {
		return err
	}
	var liveBytes, deadBytes int64
	// Cleaning a segment of a view frees nothing until that ends, so those copies leave half of the space that views keep too.
	retainedCopyBytes := (c.store.getFreeBytes() - c.waitingBytes.Load() - c.store.MeasureRemovedBytes()) / 2
	for _, candidate := range candidates {
		liveBytes += candidate.getLiveBytes()
	}
	candidates = slices.DeleteFunc(candidates, func(state segmentState) bool { return state.IsRetained && state.getCopyBytes() > retainedCopyBytes })
	for _, candidate := range candidates {
		deadBytes += candidate.getDeadBytes()
	}
	// Garbage may take half of the space that the live records leave, so the throttle keeps a quarter of that free.
	roomBytes := max(c.store.getFreeBytes()/2+(c.measurePendingBytes()+deadBytes)/2, int64(minGarbageRatio*float64(liveBytes)))
	allowedBytes := min(max(int64(ratio*float64(liveBytes)), minBytes), roomBytes)
	// Until that checkpoint, another pass would only add to the files.
	if deadBytes <= allowedBytes || c.hasMuchWaiting() {
		return nil
	}
	// The bytes freed for each one copied count by their age, because a young segment still empties by itself.
	getBenefit := func(state segmentState) float64 {
		return float64(state.AgeBytes+1) * float64(state.getDeadBytes()) / float64(state.getLiveBytes()+1)
	}
	slices.SortFunc(candidates, func(a, b segmentState) int { return cmp.Compare(getBenefit(b), getBenefit(a)) })
	candidates = slices.DeleteFunc(candidates, func(state segmentState) bool {
		if state.IsRetained {
			retainedCopyBytes -= state.getCopyBytes()
		}
		return state.IsRetained && retainedCopyBytes < 0
	})
	if candidates = c.limitCopies(candidates); len(candidates) == 0 {
		return nil
	}
	// Going further spreads the cost of the sweep.
	selected := c.takePass(candidates, deadBytes-allowedBytes*7/8)
	c.throttle.Store(c.newThrottle(selected, max(allowedBytes*3/2-deadBytes, 0)))
	defer c.throttle.Store(nil)
	defer c.wake.Send()
	return c.cleanSegments(ctx, selected)
}

// measurePendingBytes returns the size of the segments that need no more cleaning. They occupy the disk until a checkpoint has
// removed them and the older snapshots have expired. It omits those that only views keep, which can last for hours.
func (c *cleaner) measurePendingBytes() int64 {
	removedBytes, _ := c.store.space.measureRemoved()
	return c.waitingBytes.Load() + removedBytes
}

// limitCopies returns candidates in order, without each one whose copies would not fit beside those of the earlier ones.
//
// Invariant: the copies leave free at least half of the free and the pending space, for checkpoints and the log.
func (c *cleaner) limitCopies(candidates []segmentState) []segmentState {
	accepted, maxBytes := candidates[:0], (c.store.getFreeBytes()-c.measurePendingBytes())/2
	for _, candidate := range candidates {
		if copyBytes := candidate.getCopyBytes(); copyBytes <= maxBytes {
			accepted = append(accepted, candidate)
			maxBytes -= copyBytes
		}
	}
	return accepted
}

// takePass returns the first of candidates, until they have deadBytes of garbage or fill a pass.
func (c *cleaner) takePass(candidates []segmentState, deadBytes int64) []segmentState {
	remainingBytes := c.getPassBytes()
	for index, candidate := range candidates {
		remainingBytes -= candidate.getLiveBytes()
		if deadBytes -= candidate.getDeadBytes(); deadBytes <= 0 || remainingBytes <= 0 {
			return candidates[:index+1]
		}
	}
	return candidates
}

// cleanSegments makes one sweep that rewrites the leaves in segments. One that a commit changes meanwhile may remain, and so does a
// damaged one that no peer supplies, whose error it returns at the end. The caller holds runLock.
func (c *cleaner) cleanSegments(ctx context.Context, segments []segmentState) error {
	c.store.space.selectSegments(segments)
	var isSelected []bool
	var tags uint64
	for _, state := range segments {
		if state.leafBytes > 0 {
			isSelected = append(isSelected, make([]bool, max(int(state.Number)+1-len(isSelected), 0))...)
			isSelected[state.Number] = true
			tags |= state.Tags
		}
	}
	return c.runSweep(ctx, tags, func(stub *node.Stub) bool {
		location := stub.GetLocation()
		number := int(location.GetSegment())
		return location != 0 && number < len(isSelected) && isSelected[number]
	})
}

// runSweep is cleanSegments for the selected leaves of the trees that have one of tags.
func (c *cleaner) runSweep(ctx context.Context, tags uint64, isSelected func(*node.Stub) bool) error {
	var position sweep
	var err, damage error
	for isFinished := tags == 0; !isFinished && err == nil; err = cmp.Or(err, ctx.Err()) {
		var skipped []skippedLeaf
		if isFinished, skipped, err = c.runStep(&position, tags, isSelected); err == nil && len(skipped) > 0 {
			c.throttle.Store(nil) // Commits must not wait for bad sectors or for peers.
			err = c.recoverLeaves(ctx, skipped)
		}
		if errors.Is(err, engine.ErrUnrepaired) {
			damage, err = err, nil
		}
	}
	return cmp.Or(err, damage)
}

// runStep rewrites the next selected leaves, and returns those that it has skipped after damage.
func (c *cleaner) runStep(position *sweep, tags uint64, isSelected func(*node.Stub) bool) (isFinished bool, skipped []skippedLeaf, err error) {
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	s := c.store
	latest, pin, err := s.pinLatest()
	if err != nil {
		return false, nil, err
	}
	defer pin.Release()
	var updates []leafUpdate
	var byteCount, stubCount int64
	isFinished = position.advance(latest, tags, func(tree *treeState, stub *node.Stub) bool {
		if stubCount++; isSelected(stub) {
			updates = append(updates, leafUpdate{tree: tree.treeKey, stub: stub, needsRecord: true, isRequired: true})
			byteCount += int64(stub.GetLocation().GetLength())
		}
		return byteCount < maxStepBytes
	})
	c.sweptCount.Add(stubCount)
	err = s.writeRecords(updates, s.coldStream)
	for _, update := range updates {
		if update.location == 0 {
			skipped = append(skipped, skippedLeaf{update.tree, bytes.Clone(update.stub.GetLabel().Key), update.stub.GetLocation()})
		}
	}
	c.applyUpdates(updates)
	return isFinished, skipped, err
}

func (c *cleaner) applyUpdates(updates []leafUpdate) {
	c.store.applyUpdates(updates)
	for _, update := range updates {
		c.cleanedBytes.Add(int64(update.location.GetLength()))
	}
}
