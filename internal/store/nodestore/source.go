package nodestore

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/stack"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// readPurpose selects the queue of a disk read, and says how much memory its leaf may take.
type readPurpose uint8

const (
	// commitRead caches, because a commit shares and retires the fragments of a leaf. It first reserves the memory of all
	// the leaves and of their next versions, or fails with errCacheFull.
	commitRead readPurpose = iota
	// sliceRead is commitRead without a limit, for a slicedCommit.
	sliceRead
	// executionRead precedes a commit that is likely to need the same leaf, so it may take the memory that is meant to be free.
	executionRead
	// prefetchRead is executionRead for Store.PrefetchChanges. Its many reads must not delay the dependent ones of an execution or a commit.
	prefetchRead
	queryRead
	// lookupRead is queryRead without its priority at the disk, for the admission of writes and for large queries.
	lookupRead
	backgroundRead
	// mergeRead caches nothing, because the stub is about to be replaced.
	mergeRead
)

var errCacheFull = nodetrie.ErrNoSpace

// source is the node.Source of one reader of one tree. It caches a leaf if it can reserve the memory, and otherwise keeps it on the
// Go heap until release.
type source struct {
	snapshot *Snapshot
	tree     treeKey
	purpose  readPurpose
	// requiresCache makes a load fail with errCacheFull if it cannot be cached, which would make a prefetch useless.
	requiresCache bool
	// reusesMemory means that no key or value is used after release.
	reusesMemory bool
	// yieldsToCommits makes a load fail with ErrExpired while the pin of snapshot blocks a commit.
	yieldsToCommits bool
	// prover, unless nil, limits the leaves that stay outside the cache.
	prover *Prover
	// budgetBytes, unless nil, is the size that this and other sources may still load. Beyond it, a load fails with errCacheFull.
	budgetBytes *atomic.Int64
	// unlisted has the stubs that are in no snapshot, and so must stay out of the leafTable.
	unlisted map[*node.Stub]bool
	// deletedKeys has the keys that the next commit may delete.
	deletedKeys map[string]bool
	// reservedBytes is the reservation of a commitRead, which lasts until release.
	reservedBytes int64

	// mutex guards the fields below during a call of LoadSubtrees.
	mutex        sync.Mutex
	private      []node.Allocator
	privateBytes int64
}

var sources = sync.Pool{New: func() any { return new(source) }}

func takeSource(snapshot *Snapshot, tree treeKey, purpose readPurpose) *source {
	s := sources.Get().(*source)
	s.snapshot = snapshot
	s.tree = tree
	s.purpose = purpose
	return s
}

// release ends the use of the references that s has returned. Keys and values stay valid, unless s.reusesMemory.
func (s *source) release() {
	if s.reservedBytes > 0 {
		s.snapshot.store.cache.finishLoad(s.reservedBytes)
	}
	for _, allocator := range s.private {
		if scratch, isScratch := allocator.(*scratchAllocator); isScratch {
			scratch.release()
		}
	}
	*s = source{}
	sources.Put(s)
}

func (s *source) getReaders() *engine.ReaderPool {
	store := s.snapshot.store
	switch {
	case s.snapshot.view != nil:
		return store.viewReaders
	case s.purpose == executionRead || s.purpose == commitRead:
		return store.executionReaders
	case s.purpose == lookupRead:
		return store.lookupReaders
	case s.purpose == queryRead:
		return store.proverReaders
	case s.purpose == backgroundRead || s.purpose == mergeRead:
		return store.backgroundReaders
	}
	return store.commitReaders
}

func (s *source) isQuery() bool { return s.purpose == queryRead || s.purpose == lookupRead }

// getMaxUsedBytes returns the size of all blocks up to which s caches leaves.
func (s *source) getMaxUsedBytes() int64 {
	switch cache := &s.snapshot.store.cache; {
	case s.snapshot.view != nil || s.purpose == mergeRead:
		return 0
	case s.purpose == commitRead || s.purpose == sliceRead:
		return math.MaxInt64
	case s.purpose == executionRead || s.purpose == prefetchRead:
		return cache.limitBytes
	default:
		return cache.getMaxUsedBytes()
	}
}

// leafLoad is one element of a call of LoadSubtrees.
type leafLoad struct {
	stub     *node.Stub
	location segment.Location
	result   *node.Reference
	// pruned, unless nil, may get a pruned leaf that covers key, in place of result.
	pruned *node.Reference
	key    []byte
	// isPrivate means that the leaf stays out of the cache.
	isPrivate bool
}

func (l *leafLoad) hasPath() bool { return l.pruned != nil && *l.pruned != 0 }

// LoadSubtrees implements node.Source.
func (s *source) LoadSubtrees(stubs []*node.Stub, subtrees []node.Reference) error {
	return s.LoadPaths(stubs, nil, subtrees, nil)
}

// LoadPaths implements node.PathSource. keys and pruned may be nil.
func (s *source) LoadPaths(stubs []*node.Stub, keys [][]byte, subtrees, pruned []node.Reference) error {
	store, view := s.snapshot.store, s.snapshot.view
	if view != nil && view.isClosed() {
		return engine.ErrClosed
	}
	loads := make([]leafLoad, 0, len(stubs))
	for index, stub := range stubs {
		if partition := view.findPartition(stub); partition != nil {
			if err := s.loadPartition(partition, &subtrees[index]); err != nil {
				return s.snapshot.recordError(err)
			}
		} else if subtrees[index] = stub.Subtree.Load(); subtrees[index] == 0 {
			load := leafLoad{stub: stub, location: stub.GetLocation(), result: &subtrees[index]}
			if keys != nil && keys[index] != nil && s.prefersPath(stub, keys[index]) {
				load.pruned = &pruned[index]
				load.key = keys[index]
			}
			loads = append(loads, load)
		}
	}
	if s.budgetBytes != nil && s.budgetBytes.Add(-estimateLoadBytes(loads)) < 0 {
		return errCacheFull
	}
	if s.purpose == commitRead && len(loads) > 0 {
		byteCount := 2 * estimateLoadBytes(loads)
		if !store.cache.reserveLoad(byteCount, store.cache.limitBytes) {
			return errCacheFull
		}
		s.reservedBytes += byteCount
	}
	return s.snapshot.recordError(s.loadLeaves(loads))
}

func estimateLoadBytes(loads []leafLoad) (byteCount int64) {
	for _, load := range loads {
		if load.pruned != nil {
			byteCount += estimatePathBytes(load.stub)
		} else {
			byteCount += estimateCachedBytes(load.stub)
		}
	}
	return byteCount
}

// recordError returns ErrClosed in place of the damage that a closed view meets, whose segments may be gone.
func (s *Snapshot) recordError(err error) error {
	if errors.Is(err, engine.ErrCorrupt) && s.view != nil && s.view.isClosed() {
		return engine.ErrClosed
	}
	return err
}

func (s *source) loadLeaves(loads []leafLoad) error {
	batchLength := getBatchLength(loads)
	if len(loads) <= batchLength {
		return s.loadOrRecoverBatch(loads)
	}
	slices.SortFunc(loads, func(a, b leafLoad) int { return cmp.Compare(a.location, b.location) })
	var group errgroup.Group
	group.SetLimit(s.getReaders().GetBatchCount() + 1)
	for batch := range slices.Chunk(loads, batchLength) {
		group.Go(func() error {
			stack.Reserve()
			return s.loadOrRecoverBatch(batch)
		})
	}
	return group.Wait()
}

// getBatchLength returns how many of loads share a buffer, which is held until all of them are decoded.
func getBatchLength(loads []leafLoad) int {
	const targetBatchBytes = 320 << 10 // With their padding, the reads then fit in one buffer of huge pages.
	totalBytes := 1
	for _, load := range loads {
		totalBytes += load.location.GetLength()
	}
	return min(max(len(loads)*targetBatchBytes/totalBytes, 1), segment.MaxBatchLength)
}

func (s *source) loadBatch(loads []leafLoad) error {
	if s.yieldsToCommits && s.snapshot.isBlockingCommits(s.prover.startVersion) {
		return engine.ErrExpired
	}
	store := s.snapshot.store
	cachedBytes, privateBytes := s.admitLoads(loads)
	if cachedBytes > 0 {
		defer store.cache.finishLoad(cachedBytes)
	}
	if privateBytes > 0 && s.requiresCache {
		return errCacheFull
	}
	if privateBytes > 0 && s.prover != nil {
		if err := s.prover.reserveUncached(loads); err != nil {
			return err
		}
	}
	reader := takeLeafReader()
	defer reader.release()
	reader.locations = reader.locations[:0]
	for _, load := range loads {
		reader.locations = append(reader.locations, load.location)
	}
	contents, err := reader.readRecords(store, s.getReaders(), reader.locations)
	if err != nil || len(loads) == 0 {
		return err
	}
	store.leafLoadCount.Add(int64(len(loads)))
	prefetchStubs(loads)
	builder := &reader.builder
	builder.Kind = s.tree.kind
	builder.Limit = store.limits.Fragment
	builder.AllowsSparse = store.prefersSparse()
	if privateBytes > 0 {
		builder.Allocator = s.newPrivateAllocator(privateBytes)
		if cachedBytes == 0 {
			err = s.loadPaths(reader, loads, contents, false)
		}
		for index := 0; index < len(loads) && err == nil; index++ {
			if loads[index].isPrivate && !loads[index].hasPath() {
				*loads[index].result, err = reader.decoder.DecodeLeaf(loads[index].stub, contents[index], builder)
			}
		}
	}
	if cachedBytes == 0 || err != nil {
		return err
	}
	reader.allocator.Heap = store.cache.memory
	builder.Allocator = &reader.allocator
	defer reader.allocator.ReturnSpareBlocks()
	listed := make([]*node.Stub, 0, segment.MaxBatchLength)
	err = s.loadPaths(reader, loads, contents, true)
	for index := 0; index < len(loads) && err == nil; index++ {
		if loads[index].isPrivate || loads[index].hasPath() {
			continue
		}
		stub := loads[index].stub
		if *loads[index].result, err = reader.cacheLeaf(stub, contents[index]); !s.unlisted[stub] {
			listed = append(listed, stub)
		}
	}
	store.cache.leaves.recordChanges(s.tree, listed, nil)
	return err
}

// prefetchStubs starts to load what decoding reads of the stubs of loads, which have left the CPU cache during the disk read.
func prefetchStubs(loads []leafLoad) {
	for index := range loads {
		slab.PrefetchRange(slab.GetAddress(loads[index].stub), 2*node.InnerBytes)
	}
	for index := range loads {
		stub := loads[index].stub
		stub.PrefetchDelta()
		if pruned := stub.Pruned.Load(); pruned != 0 {
			slab.PrefetchRange(slab.Address(pruned), int(estimatePathBytes(stub)))
		}
	}
}

// admitLoads sets isPrivate in each of loads, and reserves the cachedBytes of the others. A path is private only if all loads are.
func (s *source) admitLoads(loads []leafLoad) (cachedBytes, privateBytes int64) {
	cache, totalBytes := &s.snapshot.store.cache, estimateLoadBytes(loads)
	for index := range loads {
		load := &loads[index]
		if load.isPrivate = s.isQuery() && load.pruned == nil && !cache.admitQueryLoad(load.stub); load.isPrivate {
			privateBytes += estimateCachedBytes(load.stub)
		}
	}
	if cache.reserveLoad(totalBytes-privateBytes, s.getMaxUsedBytes()) {
		return totalBytes - privateBytes, privateBytes
	}
	for index := range loads {
		loads[index].isPrivate = true
	}
	return 0, totalBytes
}

// cacheLeaf decodes the leaf of stub into r.allocator, and returns the subtree that stub has cached. That stays valid for the
// reader's snapshot even if it is evicted at once.
func (r *leafReader) cacheLeaf(stub *node.Stub, content []byte) (node.Reference, error) {
	if cached := stub.Subtree.Load(); cached != 0 {
		return cached, nil
	}
	r.allocator.Allocated = r.allocator.Allocated[:0]
	loaded, err := r.decoder.DecodeLeaf(stub, content, &r.builder)
	if err != nil {
		return 0, err
	}
	return r.installLeaf(stub, loaded), nil
}

// installLeaf is cacheLeaf for loaded, whose blocks are r.allocator.Allocated.
func (r *leafReader) installLeaf(stub *node.Stub, loaded node.Reference) node.Reference {
	if pruned := stub.Pruned.Load(); pruned != 0 {
		fragment.CopyMarks(loaded, fragment.Get(pruned))
	}
	resetState(stub)
	for !stub.Subtree.StoreIfEmpty(loaded) {
		if cached := stub.Subtree.Load(); cached != 0 {
			r.allocator.Heap.Free(r.allocator.Allocated)
			return cached
		}
	}
	return loaded
}

func (s *source) newPrivateAllocator(byteCount int64) node.Allocator {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var allocator node.Allocator = new(node.HeapAllocator)
	if s.reusesMemory {
		allocator = new(scratchAllocator)
	}
	s.private = append(s.private, allocator)
	s.privateBytes += byteCount
	return allocator
}

// loadPartition sets result to the index of a partition of a view.
func (s *source) loadPartition(partition *indexlog.Partition, result *node.Reference) error {
	return s.snapshot.store.readPartition(s.getReaders(), partition, func(leaves []indexlog.Leaf) (err error) {
		const bytesPerLeaf = 256
		*result, err = partition.BuildPartition(s.newPrivateAllocator(int64(bytesPerLeaf*len(leaves))), s.tree.kind, leaves)
		return err
	})
}
