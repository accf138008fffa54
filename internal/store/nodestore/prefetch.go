package nodestore

import (
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// PrefetchChanges loads what a commit of trees to the latest snapshot needs. It may run beside an earlier commit. It leaves errors to
// the commit, and also the leaves beyond an eighth of the cache, for whose next versions that reserves memory.
func (s *Store) PrefetchChanges(trees []engine.ChangedKeys) {
	if s.IsResident() {
		return
	}
	latest, pin, err := s.pinLatest()
	if err != nil {
		return
	}
	defer pin.Release()
	var budgetBytes atomic.Int64
	budgetBytes.Store(s.cache.limitBytes / 8)
	var group sync.WaitGroup
	for _, tree := range trees {
		group.Go(func() {
			reader, source := Tree{snapshot: latest, state: latest.trees[tree.TreeName], purpose: prefetchRead}.open()
			defer source.release()
			source.requiresCache = true
			source.budgetBytes = &budgetBytes
			source.deletedKeys = map[string]bool{}
			for index, key := range tree.Keys {
				if tree.IsDeleted(index) {
					source.deletedKeys[string(key)] = true
				}
			}
			_ = reader.Prefetch(tree.Keys)
		})
	}
	group.Wait()
}
