package nodestore

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// loadOrRecoverBatch is loadBatch that takes the damaged leaves from peers. Background work, which is optional, only reports them
// to the repairer, and gets the error.
func (s *source) loadOrRecoverBatch(loads []leafLoad) error {
	err := s.snapshot.recordError(s.loadBatch(loads))
	if !errors.Is(err, engine.ErrCorrupt) {
		return err
	}
	if s.purpose == backgroundRead || s.purpose == mergeRead {
		for _, load := range loads {
			s.snapshot.store.repairer.checkLeaf(s.tree.kind, load.stub)
		}
		return err
	}
	for index, load := range loads {
		if err = s.loadBatch(loads[index : index+1]); errors.Is(err, engine.ErrCorrupt) {
			err = s.recoverLoad(load)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *source) recoverLoad(load leafLoad) error {
	store := s.snapshot.store
	// A query that fails moves to another replica, but a failed block stops this one.
	shouldRetry := s.snapshot.view == nil && (s.purpose == commitRead || s.purpose == sliceRead || s.purpose == executionRead)
	entries, err := store.repairer.recoverLeaf(store.background, s.tree, load.stub, shouldRetry)
	if err != nil {
		return err
	}
	reader, byteCount := takeLeafReader(), estimateCachedBytes(load.stub)
	defer reader.release()
	builder := &reader.builder
	builder.Kind, builder.Limit, builder.AllowsSparse = s.tree.kind, store.limits.Fragment, store.prefersSparse()
	if !store.cache.reserveLoad(byteCount, s.getMaxUsedBytes()) {
		builder.Allocator = s.newPrivateAllocator(byteCount)
		*load.result = builder.BuildSubtree(entries)
		return nil
	}
	defer store.cache.finishLoad(byteCount)
	reader.allocator.Heap, reader.allocator.Allocated = store.cache.memory, reader.allocator.Allocated[:0]
	defer reader.allocator.ReturnSpareBlocks()
	builder.Allocator = &reader.allocator
	if *load.result = reader.installLeaf(load.stub, builder.BuildSubtree(entries)); !s.unlisted[load.stub] {
		store.cache.leaves.recordChanges(s.tree, []*node.Stub{load.stub}, nil)
	}
	return nil
}
