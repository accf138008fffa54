package nodestore

import (
	"sync"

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

var pathDecoders = sync.Pool{New: func() any { return new(leaf.PathDecoder) }}

// loadPaths sets the pruned result of those of loads that have a key, unless the whole leaf has to be loaded after all. contents is
// parallel to loads. If isCached, r.builder allocates from r.allocator, and the results go to the stubs.
func (s *source) loadPaths(r *leafReader, loads []leafLoad, contents [][]byte, isCached bool) error {
	decoder := pathDecoders.Get().(*leaf.PathDecoder)
	defer pathDecoders.Put(decoder)
	var pending [leaf.MaxPendingPathCount]*leafLoad
	for next := 0; next < len(loads); {
		count := 0
		for ; next < len(loads) && count < len(pending); next++ {
			if load := &loads[next]; load.pruned != nil {
				isAdded, err := decoder.AddPath(load.stub, contents[next], load.key, &r.builder)
				if err != nil {
					decoder.ResetPaths(&r.builder)
					return err
				}
				if pending[count] = load; isAdded {
					count++
				}
			}
		}
		if err := s.buildPaths(r, decoder, pending[:count], isCached); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) buildPaths(r *leafReader, decoder *leaf.PathDecoder, pending []*leafLoad, isCached bool) error {
	defer decoder.ResetPaths(&r.builder)
	for index, load := range pending {
		r.allocator.Allocated = r.allocator.Allocated[:0]
		pruned, err := decoder.BuildPath(index, &r.builder)
		if err != nil {
			return err
		}
		if !isCached || s.snapshot.store.cache.leaves.addPrunedLeaf(s.tree, load.stub, fragment.Get(pruned)) {
			*load.pruned = pruned
		} else {
			r.allocator.Heap.Free(r.allocator.Allocated)
		}
	}
	return nil
}
