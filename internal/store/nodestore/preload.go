package nodestore

import (
	"cmp"
	"context"
	"errors"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// Preload reads all leaves if they fit in the cache, and otherwise none: nothing on disk tells which were in use; see
// journal/index-log.md. It only saves later reads and commits their latency, so run it in the background. It skips
// the batch of a damaged leaf.
func (s *Store) Preload(ctx context.Context) error {
	// Sparse fragments take about half as much again as their keys and values.
	if int64(s.Latest().stateBytes)*3/2+s.cache.indexBytes.Load() >= s.cache.getTargetBytes() {
		return nil
	}
	evictionCount := s.evictor.evictionCount.Load()
	var position sweep
	hasDamage := false
	for isFinished := false; !isFinished; {
		if s.cache.getExcessBytes() > -s.cache.limitBytes/64 {
			return nil
		}
		var isComplete bool
		var err error
		if isFinished, isComplete, err = s.preloadStep(&position, &hasDamage); !isComplete || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if s.evictor.evictionCount.Load() == evictionCount && !hasDamage {
		s.cache.isComplete.Store(true)
	}
	return nil
}

// preloadStep reports whether the sweep has ended, and whether each leaf that it has read is now cached in the latest trees.
// It sets hasDamage if it has skipped a batch.
func (s *Store) preloadStep(position *sweep, hasDamage *bool) (isFinished, isComplete bool, err error) {
	latest, pin, err := s.pinLatest()
	if err != nil {
		return false, false, err
	}
	defer pin.Release()
	stubs := map[*treeState][]*node.Stub{}
	remainingBytes := min(4*maxStepBytes, s.cache.limitBytes/64)
	isFinished = position.advance(latest, allTags, func(tree *treeState, stub *node.Stub) bool {
		if stub.Subtree.Load() == 0 {
			stubs[tree] = append(stubs[tree], stub)
			remainingBytes -= estimateCachedBytes(stub)
		}
		return remainingBytes > 0
	})
	isComplete = true
	for tree, uncached := range stubs {
		source := takeSource(latest, tree.treeKey, backgroundRead)
		err := source.LoadSubtrees(uncached, make([]node.Reference, len(uncached)))
		isComplete = isComplete && source.privateBytes == 0
		if source.release(); errors.Is(err, engine.ErrCorrupt) {
			*hasDamage = true
		} else if err != nil {
			return false, false, err
		}
	}
	return isFinished, isComplete, nil
}
