package prover

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

const cacheLineBytes = 64

// prefetchBatchLength is the number of prefetches that are worth a call. A longer burst would stall the processor until
// memory has answered most of it.
const prefetchBatchLength = 16

// prefetchQueue collects addresses for the CPU cache, because a call of an assembly function costs more than a prefetch.
// It is a ring, so that add has no branch. Of more addresses than it holds between two flushes, some are lost.
type prefetchQueue struct {
	addresses [256]slab.Address
	count     uint8
}

func (q *prefetchQueue) add(address slab.Address) {
	q.addresses[q.count] = address
	q.count++
}

// addPair queues first, and second if needsSecond.
func (q *prefetchQueue) addPair(first, second slab.Address, needsSecond bool) {
	count := q.count
	q.addresses[count] = first
	q.addresses[count+1] = second
	if needsSecond {
		count++
	}
	q.count = count + 1
}

// addNode queues the first cache line of a node, and the second of a stub or a fragment.
func (q *prefetchQueue) addNode(reference node.Reference) {
	count := q.count
	q.addresses[count] = slab.Address(reference)
	q.addresses[count+1] = slab.Address(reference) + cacheLineBytes
	q.count = count + 1 + uint8((reference|reference>>1)&1)
}

func (q *prefetchQueue) flush() {
	if q.count > 0 {
		slab.PrefetchLines(q.addresses[:q.count])
		q.count = 0
	}
}

// flushBatch flushes a full batch.
func (q *prefetchQueue) flushBatch() {
	if q.count >= prefetchBatchLength {
		q.flush()
	}
}

// prefetchSkeleton loads the branches and the slots of f, from startOffset on.
func prefetchSkeleton(f *fragment.Fragment, startOffset int) {
	if byteCount := fragment.CountSkeletonBytes(int(f.GetCount())) - startOffset; byteCount > 0 {
		slab.PrefetchRange(slab.GetAddress(f)+slab.Address(startOffset), byteCount)
	}
}

// prefetchFullSkeleton loads as much as the branches and the slots of a full fragment take, without a wait for the header of f.
func prefetchFullSkeleton(f *fragment.Fragment) {
	slab.PrefetchRange(slab.GetAddress(f), fragment.CountSkeletonBytes(node.GetDefaultLimits().Fragment.EntryCount))
}

// maxPrefetchedFragmentBytes covers a full fragment of short entries.
const maxPrefetchedFragmentBytes = 2560

func prefetchFragment(reference node.Reference) {
	f := fragment.Get(reference)
	slab.PrefetchRange(slab.GetAddress(f), min(f.GetAllocatedBytes(), maxPrefetchedFragmentBytes))
}

// prefetchOpened loads what the encoder reads, whose misses would each wait for the one before. The reads have loaded all
// of it once, but after a wait for the disk it is no longer in the cache of the current core. See journal/feed-cpu.md.
func (s *openedSet) prefetchOpened() {
	nodes := s.nodes[noNode+1:]
	for index := range nodes {
		s.prefetches.add(slab.Address(nodes[index].reference))
		s.prefetches.flushBatch()
	}
	s.prefetches.flush()
	for index := range nodes {
		switch visited := &nodes[index]; {
		case !visited.opening.opensLabel(int(visited.labelBits)):
		case visited.reference.GetType() == node.FragmentType:
			prefetchFragment(visited.reference)
		case visited.reference.GetType() == node.InnerType:
			// Of a node on one path, this is the child beside it.
			s.prefetches.add(slab.Address(visited.reference.GetInner().Children[min(visited.children[0], 1)].Load()))
			s.prefetches.flushBatch()
		}
	}
	s.prefetches.flush()
}

func getAddress(data []byte) slab.Address { return slab.GetAddress(unsafe.SliceData(data)) }
