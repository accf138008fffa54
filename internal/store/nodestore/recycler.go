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

// recycler frees the blocks that have left the latest trees. One that left while snapshot n was the latest is reachable
// from any snapshot up to n and from no later one, so it is free once all of those have expired.
type recycler struct {
	cache *cache
	// firstVersion is that of the oldest snapshot that may still have readers.
	firstVersion atomic.Uint32

	// mutex guards the fields below.
	mutex         sync.Mutex
	oldestVersion uint32
	// superseded holds the snapshots before the latest that have not expired, oldest first. current is for the latest.
	superseded []generation
	current    generation
}

// generation is a snapshot with what left the trees while it was the latest.
type generation struct {
	snapshot  *Snapshot
	blocks    [][]nodetrie.Block
	byteCount int64
	// orphans has the stubs that were replaced while their leaves were not cached. A reader of an old snapshot may still load
	// one, and no other stub shares that subtree.
	orphans []*node.Stub
}

// retire takes over blocks that the latest trees do not reach.
func (r *recycler) retire(blocks nodetrie.BlockList, orphans []*node.Stub) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.blocks = append(r.current.blocks, blocks.Blocks)
	r.current.byteCount += blocks.ByteCount
	r.current.orphans = append(r.current.orphans, orphans...)
	r.cache.retiredBytes.Add(blocks.ByteCount)
}

// supersede ends the generation of the latest snapshot, and returns the size of its blocks.
func (r *recycler) supersede(snapshot *Snapshot) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ended := r.current
	ended.snapshot = snapshot
	r.superseded = append(r.superseded, ended)
	r.current = generation{}
	return ended.byteCount
}

func (r *recycler) listSnapshots() (snapshots []*Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, superseded := range r.superseded {
		snapshots = append(snapshots, superseded.snapshot)
	}
	return snapshots
}

// recycleExpired frees the oldest generations, up to the first that is still needed. It reports whether a pin of an expired
// snapshot below belowVersion keeps that one.
func (r *recycler) recycleExpired(belowVersion uint32) (isDelayed bool) {
	for {
		r.mutex.Lock()
		isExpired := len(r.superseded) > 0 && r.superseded[0].snapshot.version < r.oldestVersion
		if !isExpired || !r.superseded[0].snapshot.pin.Expire() {
			defer r.mutex.Unlock()
			return isExpired && r.superseded[0].snapshot.version < belowVersion
		}
		oldest := r.superseded[0]
		r.superseded[0] = generation{}
		r.superseded = r.superseded[1:]
		r.firstVersion.Store(oldest.snapshot.version + 1)
		r.mutex.Unlock()
		r.freeGeneration(&oldest)
	}
}

func (r *recycler) freeGeneration(expired *generation) {
	var lateLoads nodetrie.BlockList
	for _, stub := range expired.orphans {
		lateLoads.AddSubtree(stub.Subtree.Load())
	}
	r.cache.memory.Free(lateLoads.Blocks)
	for _, blocks := range expired.blocks {
		r.cache.retiredBytes.Add(-r.cache.memory.Free(blocks))
	}
}
