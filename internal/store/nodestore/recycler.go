package nodestore

import (
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
)

// ExpireBefore lets commits reuse the memory of the snapshots older than oldest, once those have no
// pins. Without calls of it, every snapshot stays readable and nothing is ever freed.
func (s *Store) ExpireBefore(oldest *Snapshot) {
	s.recycler.mutex.Lock()
	defer s.recycler.mutex.Unlock()
	s.recycler.oldestVersion = max(s.recycler.oldestVersion, oldest.version)
}

// RequirePinsBefore declares that each reader of a snapshot older than newest holds a pin. An evicted leaf then waits only for the pins
// from before its eviction, and not for those snapshots to expire: a later reader loads it again.
func (s *Store) RequirePinsBefore(newest *Snapshot) {
	s.recycler.mutex.Lock()
	defer s.recycler.mutex.Unlock()
	s.recycler.unpinnedVersion = max(s.recycler.unpinnedVersion, newest.version)
}

// isBlockingCommits reports whether a pin of s, which was taken while startVersion was the latest, keeps memory that the next commit
// needs, and that would be free without it.
func (s *Snapshot) isBlockingCommits(startVersion uint32) bool {
	if s.view != nil || s.store.CanFitCommit() {
		return false
	}
	r := &s.store.recycler
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return s.version < r.oldestVersion || r.isDelayingLeavesLocked(startVersion)
}

// recycler frees the blocks that have left the latest trees. One that left while snapshot n was the latest is reachable
// from any snapshot up to n and from no later one, so it is free once all of those have expired.
//
// An evicted leaf that no other stub shares is reachable only by the readers that have already found it. So it is free once the pins
// that were taken up to snapshot n have ended, whichever snapshots they pin. See journal/evicted-leaves.md.
//
// A checkpoint runs for many commits, so it does not pin its snapshot: it calls holdIndex. Those leaves do not wait
// for that hold, and so an eviction makes room for the blocks that do.
type recycler struct {
	cache *cache
	// firstVersion is that of the oldest snapshot that may still have readers or a hold.
	firstVersion atomic.Uint32

	// mutex guards the fields below.
	mutex sync.Mutex
	// oldestVersion and unpinnedVersion are those of the arguments of ExpireBefore and RequirePinsBefore.
	oldestVersion, unpinnedVersion uint32
	// The leaves of the first freedCount of superseded are free. delayedBytes is the size of those of the others.
	freedCount   int
	delayedBytes int64
	// shrinkageVersion follows the last generation of which leaves were freed.
	shrinkageVersion uint32
	// superseded holds the snapshots before the latest that have not expired, oldest first. current is for the latest.
	superseded []*generation
	current    generation
	// heldSnapshot is the argument of holdIndex, or nil. held has the expired generations that wait for releaseIndex.
	heldSnapshot *Snapshot
	held         []*generation
}

// generation is a snapshot with what left the trees while it was the latest.
type generation struct {
	snapshot *Snapshot
	// residentBytes is the size of the latest trees when snapshot was made.
	residentBytes int64
	// leaves has the evicted blocks that no stub reaches, and blocks all others.
	leaves, blocks retiredBlocks
	// orphans has the stubs that were replaced while their leaves were not cached. A reader of an old snapshot may still load
	// one, and no other stub shares that subtree.
	orphans []*node.Stub
}

// retiredBlocks has several lists of blocks, with their total size.
type retiredBlocks struct {
	lists     [][]nodetrie.Block
	byteCount int64
}

func (b *retiredBlocks) add(c *cache, blocks nodetrie.BlockList) {
	b.lists = append(b.lists, blocks.Blocks)
	b.byteCount += blocks.ByteCount
	c.retiredBytes.Add(blocks.ByteCount)
}

func (b retiredBlocks) free(c *cache) {
	for _, blocks := range b.lists {
		c.retiredBytes.Add(-c.memory.Free(blocks))
	}
}

// retire takes over blocks that the latest trees do not reach.
func (r *recycler) retire(blocks nodetrie.BlockList, orphans []*node.Stub) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.blocks.add(r.cache, blocks)
	r.current.orphans = append(r.current.orphans, orphans...)
}

// isShared reports whether a snapshot that may still be read, or be held, can reach blocks of the whole leaf of stub through another stub.
// A SharedVersion from a multiple of 65,536 versions ago can give a false true, which only delays their reuse.
func (r *recycler) isShared(stub *node.Stub, latestVersion uint32) bool {
	firstVersion := r.firstVersion.Load()
	return stub.SharedVersion != 0 && uint32(stub.SharedVersion-uint16(firstVersion)-1) < latestVersion+2-firstVersion
}

// retireLeaves is retire for the blocks of evicted leaves that no stub reaches.
func (r *recycler) retireLeaves(blocks nodetrie.BlockList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.leaves.add(r.cache, blocks)
}

// holdIndex keeps the indexes of snapshot and its unsaved leaves until releaseIndex, or returns ErrExpired. There is one hold at a
// time. A leaf may be saved and evicted at any moment, so the holder reads it only under a pin of the latest snapshot, and only if
// its stub was still unsaved after that pin was taken.
func (r *recycler) holdIndex(snapshot *Snapshot) error {
	pin, err := snapshot.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.heldSnapshot = snapshot
	return nil
}

func (r *recycler) releaseIndex() {
	r.mutex.Lock()
	released := r.held
	r.heldSnapshot = nil
	r.held = nil
	if len(released) > 0 {
		r.firstVersion.Store(released[len(released)-1].snapshot.version + 1)
	}
	r.mutex.Unlock()
	for _, expired := range released {
		r.freeBlocks(expired)
		r.cache.heldBytes.Add(-expired.blocks.byteCount)
	}
}

// supersede ends the generation of the latest snapshot, and returns the size of the blocks that wait for it to expire.
func (r *recycler) supersede(snapshot *Snapshot) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ended := r.current
	ended.snapshot = snapshot
	r.superseded = append(r.superseded, &ended)
	r.current = generation{residentBytes: r.cache.getResidentBytes()}
	r.delayedBytes += ended.leaves.byteCount
	return ended.blocks.byteCount
}

// getTurnoverBytes returns the size of the blocks that wait for unexpired snapshots, as far as new blocks have replaced them.
// It omits the amount by which the latest trees have shrunk, or the evictions for a larger reserve would enlarge it further.
func (r *recycler) getTurnoverBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := &r.current
	if len(r.superseded) > 0 {
		firstVersion := r.superseded[0].snapshot.version
		if index := int(max(r.shrinkageVersion, firstVersion) - firstVersion); index < len(r.superseded) {
			oldest = r.superseded[index]
		}
	}
	shrinkageBytes := max(oldest.residentBytes-r.cache.getResidentBytes(), 0)
	return r.cache.retiredBytes.Load() - r.cache.heldBytes.Load() - shrinkageBytes
}

func (r *recycler) listSnapshots() (snapshots []*Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, superseded := range r.superseded {
		snapshots = append(snapshots, superseded.snapshot)
	}
	return snapshots
}

// isDelayingLeavesLocked reports whether a pin from while startVersion was the latest has kept many evicted leaves for several commits.
func (r *recycler) isDelayingLeavesLocked(startVersion uint32) bool {
	const minCommitCount, cacheDivisor = 2, 48
	return startVersion+minCommitCount < r.unpinnedVersion && r.delayedBytes > r.cache.limitBytes/cacheDivisor
}

// recycleLeaves frees the evicted leaves of the oldest generations, up to the first whose readers may still use them. It reports whether
// a pin from before belowVersion keeps many.
func (r *recycler) recycleLeaves(belowVersion uint32) (isDelayed bool) {
	for {
		r.mutex.Lock()
		if r.freedCount == len(r.superseded) {
			r.mutex.Unlock()
			return false
		}
		next := r.superseded[r.freedCount]
		version := next.snapshot.version
		if version >= max(r.oldestVersion, r.unpinnedVersion) || !next.snapshot.leafReaders.Expire() {
			defer r.mutex.Unlock()
			return version < belowVersion && r.isDelayingLeavesLocked(version)
		}
		leaves := next.leaves
		next.leaves = retiredBlocks{}
		r.freedCount++
		if r.delayedBytes -= leaves.byteCount; leaves.byteCount > 0 {
			r.shrinkageVersion = version + 1
		}
		r.mutex.Unlock()
		leaves.free(r.cache)
	}
}

// recycleExpired frees the evicted leaves that no reader can use, and the oldest generations, up to the first that is still needed.
// It reports whether the hold, or a pin from before belowVersion, keeps any.
func (r *recycler) recycleExpired(belowVersion uint32) (isDelayed bool) {
	isDelayed = r.recycleLeaves(belowVersion)
	for {
		r.mutex.Lock()
		isExpired := len(r.superseded) > 0 && r.superseded[0].snapshot.version < r.oldestVersion
		if !isExpired || r.freedCount == 0 || !r.superseded[0].snapshot.readers.Expire() {
			defer r.mutex.Unlock()
			return isDelayed || len(r.held) > 0 || isExpired && r.superseded[0].snapshot.version < belowVersion
		}
		oldest := r.superseded[0]
		r.superseded[0] = nil
		r.superseded = r.superseded[1:]
		r.freedCount--
		isHeld := r.heldSnapshot != nil && r.heldSnapshot.version <= oldest.snapshot.version
		if isHeld {
			r.held = append(r.held, oldest)
			r.cache.heldBytes.Add(oldest.blocks.byteCount)
		} else {
			r.firstVersion.Store(oldest.snapshot.version + 1)
		}
		if r.mutex.Unlock(); !isHeld {
			r.freeBlocks(oldest)
		}
	}
}

func (r *recycler) freeBlocks(expired *generation) {
	var lateLoads nodetrie.BlockList
	for _, stub := range expired.orphans {
		lateLoads.AddSubtree(stub.Subtree.Load())
	}
	r.cache.memory.Free(lateLoads.Blocks)
	expired.blocks.free(r.cache)
}
