package nodestore

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// evictor keeps the latest trees within the cache's target. It selects and writes leaves beside the commits, and takes the
// writer's place only to change the links.
type evictor struct {
	store  *Store
	policy evictionPolicy
	// stepMutex is held for the whole of a step, and guards deltaSweep.
	stepMutex  sync.Mutex
	deltaSweep sweep
	// evictionCount is the sum of the arguments of Store.recordEvictions.
	evictionCount atomic.Int64
	// isBlocked means that the last step could not write a leaf.
	isBlocked atomic.Bool
}

// retryDelay follows a failure of background work.
const retryDelay = time.Second

func (e *evictor) run(ctx context.Context) {
	c := &e.store.cache
	for {
		select {
		case <-c.wakeEvictor:
		case <-ctx.Done():
			return
		}
		if c.getExcessBytes() <= 0 {
			continue
		}
		// Going a little further makes the steps long enough to be worth the wait for the writer.
		err := e.evictLeaves(ctx, func() int64 { return c.getExcessBytes() + c.limitBytes/512 })
		if e.isBlocked.Store(err != nil); err != nil && ctx.Err() == nil {
			e.store.options.Logger.Error("eviction failed", "error", err)
			engine.Sleep(ctx, retryDelay)
			c.wakeEvictor.Send()
		}
	}
}

// evictLeaves evicts until getExcessBytes returns at most 0, or only leaves in constant use remain. If it cannot write
// some, it evicts others, and returns the error only if those are not enough.
func (e *evictor) evictLeaves(ctx context.Context, getExcessBytes func() int64) (err error) {
	for revolutionCount := 0; revolutionCount <= maxCredit+2 && ctx.Err() == nil; {
		excessBytes := getExcessBytes()
		if excessBytes <= 0 {
			return nil
		}
		isFinished, stepErr := e.runStep(excessBytes, err == nil)
		if err = cmp.Or(err, stepErr); isFinished {
			revolutionCount++
		}
	}
	return err
}

// runStep evicts about excessBytes. Unless canWrite, it passes over the leaves that need a new record.
func (e *evictor) runStep(excessBytes int64, canWrite bool) (isFinished bool, err error) {
	e.stepMutex.Lock()
	defer e.stepMutex.Unlock()
	s, c := e.store, &e.store.cache
	latest, pin, err := s.pinLatest()
	if err != nil {
		return true, err
	}
	defer pin.Release()
	isUrgent := excessBytes > c.limitBytes/32
	remainingBytes := min(excessBytes, max(c.limitBytes/32, maxStepBytes))
	var updates []leafUpdate
	isFinished = c.leaves.advanceHand(func(tree treeKey, stub *node.Stub) bool {
		if e.policy.ShouldEvict(stub, isUrgent) && (canWrite || stub.GetLocation() != 0) {
			needsRecord := stub.GetLocation() == 0 || canWrite && len(stub.GetDelta()) >= s.limits.MergedDeltaBytes
			updates = append(updates, leafUpdate{tree: tree, stub: stub, needsRecord: needsRecord, evicts: true})
			remainingBytes -= estimateCachedBytes(stub)
		}
		return remainingBytes > 0
	})
	if canWrite && c.getExcessDeltaBytes() > 0 {
		updates = e.appendDeltaMerges(updates, latest, min(excessBytes, maxStepBytes))
	}
	err = s.writeRecords(updates, s.evictedStream)
	s.applyUpdates(updates)
	s.cleaner.wake.Send()
	return isFinished, err
}

// appendDeltaMerges appends updates for about leafBytes of uncached leaves whose deltas are above the mean.
func (e *evictor) appendDeltaMerges(updates []leafUpdate, latest *Snapshot, leafBytes int64) []leafUpdate {
	c := &e.store.cache
	meanBytes := c.deltaBytes.Load() / max(c.stubCount.Load(), 1)
	e.deltaSweep.advance(latest, allTags, func(tree *treeState, stub *node.Stub) bool {
		if deltaBytes := int64(len(stub.GetDelta())); deltaBytes >= max(meanBytes, 1) && stub.Subtree.Load() == 0 {
			updates = append(updates, leafUpdate{tree: tree.treeKey, stub: stub, needsRecord: true})
			leafBytes -= estimateCachedBytes(stub)
		}
		return leafBytes > 0
	})
	return updates
}
