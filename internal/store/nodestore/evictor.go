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

// evictionPolicy chooses the leaves to evict. Its state is in the bits of node.Stub.Usage other than removedFlag.
type evictionPolicy interface {
	// RecordChange receives each stub that a commit has added.
	RecordChange(stub *node.Stub)
	// ShouldEvict is called for each cached leaf in each revolution of the evictor. isUrgent means that memory is running out.
	ShouldEvict(stub *node.Stub, isUrgent bool) bool
}

// creditPolicy is a clock. Above node.UsedFlag, a stub has a credit: the revolutions that its leaf stays without a visit.
// journal/state-store.md compares other policies.
type creditPolicy struct{}

const (
	// Each revolution with a visit, however many, adds creditBytes over the leaf's size. A miss costs one read whatever its
	// size, so small leaves stay longer.
	creditBytes = 48 << 10
	// firstCreditDivisor reduces the first credit, because most leaves from disk are not visited again.
	firstCreditDivisor = 4
	maxCredit          = 32
)

func (creditPolicy) RecordChange(stub *node.Stub) { stub.Usage.Or(node.UsedFlag) }

func (creditPolicy) ShouldEvict(stub *node.Stub, isUrgent bool) bool {
	usage := stub.Usage.Load()
	credit, gain := usage&^removedFlag>>1, uint32(max(creditBytes/estimateCachedBytes(stub), 1))
	switch isUsed := usage&node.UsedFlag != 0; {
	case isUsed && credit == 0:
		credit = max(gain/firstCreditDivisor, 1)
	case isUsed:
		credit = min(credit+gain, maxCredit)
	case isUrgent:
		credit /= 4
	default:
		credit = max(credit, 1) - 1
	}
	return stub.Usage.CompareAndSwap(usage, usage&removedFlag|min(credit, maxCredit)<<1) && credit == 0
}

// evictor keeps the latest trees within the cache's target. It selects and writes leaves beside the commits, and takes the
// writer's place only to change the links.
type evictor struct {
	store  *Store
	policy evictionPolicy
	// stepMutex is held for the whole of a step, and guards hand.
	stepMutex sync.Mutex
	hand      sweep
	// evictionCount counts the evicted leaves, and the stubs that were replaced by one without a cached leaf. Store.writerMutex guards its changes.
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
	// Deltas stay in memory with their stubs. Once they crowd out the leaves, they are worth a read and a write each.
	isIndexLarge := c.indexBytes.Load() > c.getMaxUsedBytes()/2
	remainingBytes := min(excessBytes, max(c.limitBytes/32, maxStepBytes))
	var updates []leafUpdate
	isFinished = e.hand.advance(latest, allTags, func(tree *treeState, stub *node.Stub) bool {
		update := leafUpdate{tree: tree, stub: stub}
		deltaBytes := len(stub.GetDelta())
		if stub.Subtree.Load() != 0 {
			update.evicts = e.policy.ShouldEvict(stub, isUrgent)
			update.needsRecord = update.evicts && (stub.GetLocation() == 0 || canWrite && deltaBytes >= s.limits.MergedDeltaBytes)
		} else {
			update.needsRecord = isIndexLarge && deltaBytes >= max(s.limits.MergedDeltaBytes/4, 1)
		}
		if update.needsRecord && canWrite || update.evicts && !update.needsRecord {
			updates = append(updates, update)
			remainingBytes -= estimateCachedBytes(stub)
		}
		return remainingBytes > 0
	})
	err = s.writeRecords(updates, s.evictedStream)
	s.applyUpdates(updates)
	s.cleaner.wake.Send()
	return isFinished, err
}
