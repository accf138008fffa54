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

// isBlockingCommits reports whether a pin of s keeps memory that the next commit needs, and that would be free without it.
func (s *Snapshot) isBlockingCommits() bool {
	if s.view != nil || s.store.CanFitCommit() {
		return false
	}
	r := &s.store.recycler
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return s.version < r.oldestVersion
}

// recycler frees the blocks that have left the latest trees. One that left while snapshot n was the latest is reachable
// from any snapshot up to n and from no later one, so it is free once all of those have expired.
//
// A checkpoint runs for many commits, so it does not pin its snapshot: it calls holdIndex. Evicted leaves do not wait
// for that hold, and so an eviction makes room for the blocks that do.
type recycler struct {
	cache *cache
	// firstVersion is that of the oldest snapshot that may still have readers or a hold.
	firstVersion atomic.Uint32

	// mutex guards the fields below.
	mutex         sync.Mutex
	oldestVersion uint32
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
	// leaves has the evicted blocks that no hold needs, and blocks all others.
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

// canRetireLeaf reports whether the blocks of the leaf of stub, which is in the latest trees, may go to retireLeaves. A held
// snapshot has no use for them if stub is saved, and if no earlier version of the leaf, which shares them, can be in that snapshot.
func (r *recycler) canRetireLeaf(stub *node.Stub) bool {
	return stub.GetLocation() != 0 && stub.Version <= r.firstVersion.Load()
}

// retireLeaves is retire for blocks below stubs for which canRetireLeaf is true.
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

// supersede ends the generation of the latest snapshot, and returns the size of its blocks.
func (r *recycler) supersede(snapshot *Snapshot) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ended := r.current
	ended.snapshot = snapshot
	r.superseded = append(r.superseded, &ended)
	r.current = generation{residentBytes: r.cache.getResidentBytes()}
	return ended.blocks.byteCount + ended.leaves.byteCount
}

// getTurnoverBytes returns the size of the blocks that wait for unexpired snapshots, as far as new blocks have replaced them.
// It omits the amount by which the latest trees have shrunk, or the evictions for a larger reserve would enlarge it further.
func (r *recycler) getTurnoverBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := &r.current
	if len(r.superseded) > 0 {
		oldest = r.superseded[0]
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

// recycleExpired frees the oldest generations, up to the first that is still needed. It reports whether the hold, or a pin of an
// expired snapshot below belowVersion, keeps any.
func (r *recycler) recycleExpired(belowVersion uint32) (isDelayed bool) {
	for {
		r.mutex.Lock()
		isExpired := len(r.superseded) > 0 && r.superseded[0].snapshot.version < r.oldestVersion
		if !isExpired || !r.superseded[0].snapshot.pin.Expire() {
			defer r.mutex.Unlock()
			return len(r.held) > 0 || isExpired && r.superseded[0].snapshot.version < belowVersion
		}
		oldest := r.superseded[0]
		r.superseded[0] = nil
		r.superseded = r.superseded[1:]
		isHeld := r.heldSnapshot != nil && r.heldSnapshot.version <= oldest.snapshot.version
		if isHeld {
			r.held = append(r.held, oldest)
			r.cache.heldBytes.Add(oldest.blocks.byteCount)
		} else {
			r.firstVersion.Store(oldest.snapshot.version + 1)
		}
		r.mutex.Unlock()
		oldest.leaves.free(r.cache)
		if oldest.leaves.lists = nil; !isHeld {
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
