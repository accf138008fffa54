package nodestore

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// PrefetchChanges loads what a commit of trees to the latest snapshot needs. It may run beside an earlier commit. It leaves errors to
// the commit, and also the leaves beyond maxBytes or an eighth of the cache, for whose next versions that reserves memory. It reports
// whether it has loaded all.
func (s *Store) PrefetchChanges(trees []engine.ChangedKeys, maxBytes int) (isComplete bool) {
	return s.prefetchChanges(trees, maxBytes, prefetchRead)
}

// IsCongested reports whether the cache is so short of memory that a prefetched leaf may be evicted before its use.
func (s *Store) IsCongested() bool { return s.cache.isCongested() }

func (s *Store) prefetchChanges(trees []engine.ChangedKeys, maxBytes int, purpose readPurpose) (isComplete bool) {
	latest, pin, err := s.pinLatest()
	if err != nil {
		return false
	}
	defer pin.Release()
	var budgetBytes atomic.Int64
	budgetBytes.Store(min(int64(maxBytes), s.cache.limitBytes/8))
	var group errgroup.Group
	for _, tree := range trees {
		group.Go(func() error {
			reader, source := Tree{snapshot: latest, state: latest.trees[tree.TreeName], purpose: purpose}.open()
			defer source.release()
			source.requiresCache = true
			source.budgetBytes = &budgetBytes
			source.deletedKeys = map[string]bool{}
			for index, key := range tree.Keys {
				if tree.IsDeleted(index) {
					source.deletedKeys[string(key)] = true
				}
			}
			return reader.Prefetch(tree.Keys)
		})
	}
	return group.Wait() == nil
}
