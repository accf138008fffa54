package nodestore

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// Most leaves that a search misses are not visited for another key. So the first miss of a leaf in a full cache keeps only the
// path of its key, as the evictor would a little later, and a miss beside that path loads the whole leaf. See journal/path-loads.md.

// prefersPath reports whether the miss of key, which is the only one in the leaf of stub, should load only its path.
func (s *source) prefersPath(stub *node.Stub, key []byte) bool {
	if s.snapshot.view != nil || stub.Pruned.Load() != 0 || stub.GetCount() == 1 || !s.snapshot.store.cache.isNearTarget() {
		return false
	}
	return s.isQuery() || s.CanChangePath(stub, key)
}

// CanChangePath implements node.PathSource. It assumes a change of up to one and a half times the size of the mean entry.
func (s *source) CanChangePath(stub *node.Stub, key []byte) bool {
	changeBytes := 3*int(stub.ByteCount)/int(2*stub.GetCount()) + node.InnerBytes
	return len(stub.GetDelta())+changeBytes <= leaf.MaxDeltaBytes && !s.deletedKeys[string(key)] &&
		s.snapshot.store.getWriter(s.tree.name).GetLeafLimit().IsWithin(int(stub.GetCount())+1, int(stub.ByteCount)+changeBytes)
}

// isNearTarget reports whether further leaves would soon evict others.
func (c *cache) isNearTarget() bool { return c.getExcessBytes() > -c.limitBytes/4 }

// wholeLoadFlags is the state of an uncached stub that takes no path. No cached leaf has both flags.
const wholeLoadFlags = prunedFlag | scannedFlag

// requireWholeLoad makes the next load of stub, which has or is about to have no cached leaf, keep the whole leaf.
func requireWholeLoad(stub *node.Stub) { stub.Usage.Or(uint32(wholeLoadFlags)) }

func requiresWholeLoad(stub *node.Stub) bool {
	return leafState(stub.Usage.Load())&wholeLoadFlags == wholeLoadFlags
}

// estimatePathBytes returns about the size of a pruned leaf with one path.
func estimatePathBytes(stub *node.Stub) int64 {
	const siblingBytes = 400
	return siblingBytes + int64(stub.ByteCount)/int64(stub.GetCount())
}

// loadPaths sets the pruned result of those of loads that have a key, unless the whole leaf has to be loaded after all. contents is
// parallel to loads. If isCached, r.builder allocates from r.allocator, and the results go to the stubs.
func (s *source) loadPaths(r *leafReader, loads []leafLoad, contents [][]byte, isCached bool) error {
	for index, load := range loads {
		if load.pruned == nil {
			continue
		}
		r.allocator.Allocated = r.allocator.Allocated[:0]
		pruned, err := r.decoder.DecodePath(load.stub, contents[index], load.key, &r.builder)
		switch {
		case err != nil:
			return err
		case !isCached || pruned == 0 || s.snapshot.store.cache.leaves.addPrunedLeaf(s.tree, load.stub, fragment.Get(pruned)):
			*load.pruned = pruned
		default:
			r.allocator.Heap.Free(r.allocator.Allocated)
		}
	}
	return nil
}
