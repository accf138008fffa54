package nodestore

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
)

// cache divides Options.CacheBytes. The latest trees may take the target. The rest, the reserve, is for the blocks that wait for
// old snapshots, and for free blocks.
type cache struct {
	memory     *nodetrie.Memory
	limitBytes int64
	// retiredBytes is the size of the blocks that the recycler holds, and indexBytes that of the latest indexes.
	retiredBytes, indexBytes atomic.Int64
	// heldBytes is the part of retiredBytes that waits only for a checkpoint.
	heldBytes atomic.Int64
	// turnoverBytes is the recent peak of what is allocated between the eviction of a leaf and the reuse of its memory.
	turnoverBytes atomic.Int64
	// stubCount and deltaBytes describe the latest indexes.
	stubCount, deltaBytes atomic.Int64
	leaves                leafTable
	// loadingBytes is the estimated size of the leaves that are being read for the cache.
	loadingBytes atomic.Int64
	// missedBytes is the size of all leaves that queries have missed. It is the clock of node.Stub.MissTime.
	missedBytes atomic.Int64
	// commitBytes estimates the size of the blocks that the next commit replaces.
	commitBytes atomic.Int64
	// commitTime is that of the last commit. Store.writerMutex guards it.
	commitTime time.Time
	// isComplete means that every leaf is cached.
	isComplete atomic.Bool
	// wakeEvictor is sent when the latest trees exceed the target.
	wakeEvictor engine.Signal
}

func (c *cache) initialize(limitBytes int64) {
	c.memory = nodetrie.NewMemory(limitBytes)
	c.limitBytes = limitBytes
	c.leaves.treeIndexes = map[treeKey]uint32{}
	c.wakeEvictor = engine.NewSignal()
	c.turnoverBytes.Store(limitBytes / 8) // A replica may start under load.
	c.commitTime = time.Now()
}

// getResidentBytes returns the size of the latest trees, and of what a running commit has made.
func (c *cache) getResidentBytes() int64 { return c.memory.GetUsedBytes() - c.retiredBytes.Load() }

// getMaxUsedBytes returns the limit of all blocks. Memory joins its free blocks once they are a sixteenth of it.
func (c *cache) getMaxUsedBytes() int64 { return c.limitBytes - c.limitBytes/16 }

// getTargetBytes returns the size above which leaves are evicted. It is above that of the indexes, which cannot be evicted,
// without the deltas that the evictor can merge.
func (c *cache) getTargetBytes() int64 {
	return max(c.getMaxUsedBytes()-c.getReserveBytes(), c.indexBytes.Load()-max(c.getExcessDeltaBytes(), 0)+c.limitBytes/64)
}

// getExcessBytes returns the size of the leaves that should be evicted, or at most 0.
func (c *cache) getExcessBytes() int64 { return c.getResidentBytes() - c.getTargetBytes() }

// getExcessDeltaBytes returns the size of the deltas that should be merged, or at most 0. Deltas stay in memory with their stubs, so
// once they take a third of what the indexes leave of the cache, they are worth a read and a write each.
func (c *cache) getExcessDeltaBytes() int64 {
	return c.deltaBytes.Load() - max((c.getMaxUsedBytes()-c.getBaseIndexBytes())/3, c.limitBytes/16)
}

// getBaseIndexBytes returns the size of the latest indexes without their deltas.
func (c *cache) getBaseIndexBytes() int64 { return c.indexBytes.Load() - c.deltaBytes.Load() }

func (c *cache) evictIfNeeded() {
	if c.getExcessBytes() > 0 {
		c.wakeEvictor.Send()
	}
}

// getReserveBytes returns the memory that the latest trees leave to old snapshots. That grows with the write rate and not with the
// cache. The upper bound keeps a slow reader or checkpoint from emptying the cache.
func (c *cache) getReserveBytes() int64 {
	return min(c.heldBytes.Load()+c.turnoverBytes.Load()+c.limitBytes/64, c.limitBytes*2/5, 1<<30+c.limitBytes/32)
}

// turnoverHalfLife spans many blocks, whose sizes vary.
const turnoverHalfLife = 5 * time.Second

// recordCommit takes the size of the blocks that a commit has replaced, and the result of recycler.getTurnoverBytes.
func (c *cache) recordCommit(now time.Time, replacedBytes, turnoverBytes int64) {
	c.commitBytes.Store(max(replacedBytes, c.commitBytes.Load()*3/4))
	decayedBytes := int64(float64(c.turnoverBytes.Load()) * math.Exp2(-float64(now.Sub(c.commitTime))/float64(turnoverHalfLife)))
	c.turnoverBytes.Store(max(decayedBytes, turnoverBytes+replacedBytes))
	c.commitTime = now
	c.evictIfNeeded()
}

// isCongested reports whether so much memory waits for old snapshots that the cache should take fewer leaves. Each one that it takes
// evicts another, whose memory is free only some blocks later. So caching every miss can leave no memory for the leaves in use.
// See journal/cache-admission.md.
func (c *cache) isCongested() bool {
	return c.retiredBytes.Load() > (c.getMaxUsedBytes()-c.indexBytes.Load())/4
}

// admitQueryLoad records a query's miss of stub, and reports whether its leaf is worth caching. A congested cache takes only a leaf
// that was missed so recently that it would still be cached, had every miss been.
func (c *cache) admitQueryLoad(stub *node.Stub) bool {
	const unitBytes = 4 << 10
	now := uint32(c.missedBytes.Add(estimateCachedBytes(stub))/unitBytes) | 1
	previous := stub.MissTime.Swap(now)
	return !c.isCongested() || previous != 0 && int64(now-previous)*unitBytes < c.limitBytes/4
}

// reserveLoad counts a load of byteCount bytes until finishLoad, unless all blocks would then exceed maxBytes.
func (c *cache) reserveLoad(byteCount, maxBytes int64) bool {
	if c.loadingBytes.Add(byteCount)+c.memory.GetUsedBytes() > maxBytes {
		c.loadingBytes.Add(-byteCount)
		return false
	}
	return true
}

func (c *cache) finishLoad(byteCount int64) {
	c.loadingBytes.Add(-byteCount)
	c.evictIfNeeded()
}

// estimateCachedBytes returns about the size of a cached leaf with sparse fragments.
func estimateCachedBytes(stub *node.Stub) int64 {
	// A long entry keeps two hashes, and a short one a share of those of its group.
	const maxBytesPerEntry, minBytesPerEntry, bytesPerLeaf = 80, 24, 128
	byteCount, entryCount := int64(stub.ByteCount), int64(stub.GetCount())
	return byteCount + min(max(byteCount*3/4, minBytesPerEntry*entryCount), maxBytesPerEntry*entryCount) + bytesPerLeaf
}

// prefersSparse reports whether new fragments should be sparse. Dense ones save a proof microseconds, so they must not
// displace a leaf, which saves a disk read. They take up to denseFactor times the size of their keys and values.
func (s *Store) prefersSparse() bool {
	const denseFactor = 3
	return denseFactor*int64(s.Latest().stateBytes) > s.cache.getTargetBytes()
}

// IsResident reports whether every leaf is in memory, so that a prefetch would read nothing.
func (s *Store) IsResident() bool { return s.cache.isComplete.Load() }

// GetSpareBytes returns the memory that old snapshots may retain without displacing a leaf: while every leaf is cached, half of
// what the latest trees leave free. The other half is for commits and checkpoints.
func (s *Store) GetSpareBytes() int64 {
	if !s.IsResident() {
		return 0
	}
	return max(s.cache.getMaxUsedBytes()-s.cache.getResidentBytes(), 0) / 2
}

// CanFitCommit reports whether the trees stay within Options.CacheBytes through another commit like the last ones.
func (s *Store) CanFitCommit() bool {
	return s.cache.memory.GetUsedBytes()+s.cache.commitBytes.Load() <= s.cache.getMaxUsedBytes()
}

// IsFull reports whether a commit should wait, because the files or the memory have no room for a cause that
// passes without it: cleaning or eviction is behind, or a reader or a checkpoint holds an expired snapshot.
// The caller's own pin of base is no such cause.
func (s *Store) IsFull(base *Snapshot) bool {
	if s.cleaner.isBehind() {
		return true
	}
	if s.CanFitCommit() {
		return false
	}
	isDelayed := s.recycler.recycleExpired(base.version)
	s.cache.evictIfNeeded()
	return !s.CanFitCommit() && (isDelayed || s.cache.getExcessBytes() > 0 && s.cache.leaves.hasLeaf())
}

// ExpectCommits declares that the caller keeps committing. That changes nothing in this engine, whose cleaner caches
// no leaf and so never has to wait for a commit to free memory.
func (s *Store) ExpectCommits() {}
