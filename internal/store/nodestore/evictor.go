package nodestore

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// evictor keeps the latest trees within the cache's target. It selects and writes leaves beside the commits, and takes the
// writer's place only to change the links.
type evictor struct {
	store *Store
	// Each step holds stepMutex for reading from start to end, so a lock of it waits for all steps.
	stepMutex sync.RWMutex
	// selectionMutex guards the next four fields, and the hand of the leafTable.
	selectionMutex sync.Mutex
	policy         evictionPolicy
	builder        fragment.Builder
	allocator      slab.HeapCache
	deltaSweep     sweep
	// selectedBytes is the size that the steps in progress are about to free.
	selectedBytes atomic.Int64
	// evictionCount is the sum of the arguments of Store.recordEvictions.
	evictionCount atomic.Int64
	// isBlocked means that the last step could not write a leaf.
	isBlocked atomic.Bool
}

func (e *evictor) initialize(store *Store) {
	e.store = store
	e.allocator.Heap = store.cache.memory
	e.builder.Allocator = &e.allocator
}

// retryDelay follows a failure of background work.
const retryDelay = time.Second

// getUnselectedBytes returns the size of the leaves that should be evicted and that no step has selected, or at most 0.
func (e *evictor) getUnselectedBytes() int64 {
	return e.store.cache.getExcessBytes() - e.selectedBytes.Load()
}

// run has two workers, so that one selects leaves while the other waits for the disk or for a commit.
func (e *evictor) run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { e.runWorker(ctx) })
	e.runWorker(ctx)
	workers.Wait()
}

func (e *evictor) runWorker(ctx context.Context) {
	c := &e.store.cache
	for {
		select {
		case <-c.wakeEvictor:
		case <-ctx.Done():
			return
		}
		if e.getUnselectedBytes() <= 0 {
			continue
		}
		// Going a little further makes the steps long enough to be worth the wait for the writer.
		err := e.evictLeaves(ctx, func() int64 { return e.getUnselectedBytes() + c.limitBytes/512 })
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
	// An idle leaf is gone after two lifetimes in each form.
	for tickCount := 0; tickCount <= 10*maxHalfTickCount && ctx.Err() == nil; {
		if getExcessBytes() <= 0 {
			return nil
		}
		stepTickCount, stepErr := e.runStep(getExcessBytes, err == nil)
		err = cmp.Or(err, stepErr)
		tickCount += stepTickCount
	}
	return err
}

// runStep evicts about the result of getExcessBytes, and returns the number of ticks that have passed. Unless canWrite, it passes
// over the leaves that need a new record.
func (e *evictor) runStep(getExcessBytes func() int64, canWrite bool) (tickCount int, err error) {
	e.stepMutex.RLock()
	defer e.stepMutex.RUnlock()
	s := e.store
	latest, pin, err := s.pinLatest()
	if err != nil {
		return maxHalfTickCount, err
	}
	defer pin.Release()
	buffer := updateBuffers.Get().(*[]leafUpdate)
	defer updateBuffers.Put(buffer)
	updates, selectedBytes, tickCount := e.selectLeaves((*buffer)[:0], latest, getExcessBytes, canWrite)
	*buffer = updates
	err = s.writeRecords(updates, s.evictedStream)
	s.applyUpdates(updates)
	e.selectedBytes.Add(-selectedBytes)
	s.cleaner.wakeIfDue()
	return tickCount, err
}

var updateBuffers = sync.Pool{New: func() any { return new([]leafUpdate) }}

// selectLeaves is the first part of runStep. It appends to updates, and adds selectedBytes to e.selectedBytes.
func (e *evictor) selectLeaves(updates []leafUpdate, latest *Snapshot, getExcessBytes func() int64, canWrite bool) (_ []leafUpdate, selectedBytes int64, tickCount int) {
	e.selectionMutex.Lock()
	defer e.selectionMutex.Unlock()
	c := &e.store.cache
	stepBytes := min(getExcessBytes(), max(c.limitBytes/64, maxStepBytes))
	if stepBytes <= 0 {
		return updates, 0, 0
	}
	tickCount = c.leaves.advanceHand(func(due dueLeaf) bool {
		if verdict := e.policy.visitLeaf(due); verdict != keepLeaf && (canWrite || due.stub.GetLocation() != 0) {
			update, freedBytes := e.planEviction(due, verdict, canWrite)
			updates = append(updates, update)
			selectedBytes += freedBytes
		}
		return selectedBytes < stepBytes
	})
	e.allocator.ReturnSpareBlocks()
	e.selectedBytes.Add(selectedBytes)
	if canWrite && c.getExcessDeltaBytes() > 0 {
		updates = e.appendDeltaMerges(updates, latest, min(stepBytes, maxStepBytes))
	}
	return updates, selectedBytes, tickCount
}

// planEviction returns the update for a verdict other than keepLeaf, and about the size that it frees. The caller returns
// the spare blocks of e.allocator.
func (e *evictor) planEviction(due dueLeaf, verdict verdict, canWrite bool) (update leafUpdate, freedBytes int64) {
	s, stub := e.store, due.stub
	update = leafUpdate{tree: due.tree, stub: stub, evicts: true}
	e.allocator.Allocated = e.allocator.Allocated[:0]
	e.builder.Kind = due.tree.kind
	if subtree := stub.Subtree.Load(); subtree != 0 && verdict >= pruneLeaf {
		freedBytes = estimateCachedBytes(stub)
		update.pruned = e.builder.Prune(subtree, int(freedBytes/2)) // A larger one would not be worth its time.
		if update.pruned == 0 && verdict == pruneLeaf {
			return leafUpdate{tree: due.tree, stub: stub}, 0
		}
		update.evictsWhole = true
		update.needsRecord = stub.GetLocation() == 0 || canWrite && len(stub.GetDelta()) >= s.limits.MergedDeltaBytes
	} else if old := stub.Pruned.Load(); old != 0 {
		freedBytes = getPrunedBytes(old)
		if verdict == trimLeaf && subtree == 0 {
			update.pruned = e.builder.Prune(old, int(freedBytes))
		}
	}
	return update, freedBytes - getPrunedBytes(update.pruned)
}

func getPrunedBytes(pruned node.Reference) int64 {
	if pruned == 0 {
		return 0
	}
	return int64(fragment.Get(pruned).GetAllocatedBytes())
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
