package nodestore

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/stack"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

const (
	// A tree's keys form up to maxKeyRangeCount ranges, each of at least minKeyRangeLength keys unless it is the only one.
	maxKeyRangeCount, minKeyRangeLength = 8, 256
	// maxActiveRangeCount keeps the disk's queue full while some ranges search, and still lets the earlier ranges finish first.
	maxActiveRangeCount = 6
)

// Prefetch loads what a commit needs, a range of keys at a time. All trees advance in key order at the same pace, as their commits do.
// So the commit of the earlier ranges can run while the disk reads the later ones. See journal/commit-overlap.md.
type Prefetch struct {
	store *Store
	trees []engine.ChangedKeys
	// ranges has those of each tree, in key order. It is complete when halfDone is closed.
	ranges map[string][]*keyRange
	// halfDone is closed when half of all ranges have ended, and done when all have.
	halfDone, done chan struct{}
	hasFailed      atomic.Bool
	// budgetBytes is the size that p may still load, and retryBudgetBytes that for the ranges that have failed.
	budgetBytes, retryBudgetBytes atomic.Int64
}

// keyRange has consecutive keys of one tree, in order.
type keyRange struct {
	treeName string
	keys     [][]byte
	// deletedKeys has those of the whole tree.
	deletedKeys map[string]bool
	// progress is the share of the tree's keys that precede keys.
	progress float64
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// PrefetchChanges loads what a commit of trees to the latest snapshot needs. It may run beside an earlier commit. It leaves errors to
// the commit, and also the leaves beyond maxBytes or an eighth of the cache, for whose next versions that reserves memory.
func (s *Store) PrefetchChanges(trees []engine.ChangedKeys, maxBytes int) {
	s.newPrefetch(trees, maxBytes).run(prefetchRead, nil)
}

// StartPrefetch is PrefetchChanges in the background, for Batch.SetPrefetch. Its reads follow those of previous, which may be nil.
// trees must not change until Wait has returned.
func (s *Store) StartPrefetch(trees []engine.ChangedKeys, maxBytes int, previous *Prefetch) *Prefetch {
	p := s.newPrefetch(trees, maxBytes)
	go p.run(prefetchRead, previous)
	return p
}

// IsCongested reports whether the cache is so short of memory that a prefetched leaf may be evicted before its use.
func (s *Store) IsCongested() bool { return s.cache.isCongested() }

func (s *Store) newPrefetch(trees []engine.ChangedKeys, maxBytes int) *Prefetch {
	p := &Prefetch{store: s, trees: trees, ranges: map[string][]*keyRange{}, halfDone: make(chan struct{}), done: make(chan struct{})}
	p.budgetBytes.Store(min(int64(maxBytes), s.cache.limitBytes/8))
	p.retryBudgetBytes.Store(p.budgetBytes.Load())
	return p
}

// Wait returns when p, which may be nil, has ended.
func (p *Prefetch) Wait() {
	if p != nil {
		<-p.done
	}
}

// hasTree reports whether p, which may be nil, loads leaves of the tree with this name.
func (p *Prefetch) hasTree(name string) bool {
	return p != nil && slices.ContainsFunc(p.trees, func(tree engine.ChangedKeys) bool { return tree.TreeName == name })
}

func (p *Prefetch) run(purpose readPurpose, previous *Prefetch) {
	defer close(p.done)
	rangesByTree := make([][]*keyRange, len(p.trees))
	var sorters sync.WaitGroup
	for index, tree := range p.trees {
		sorters.Go(func() { rangesByTree[index] = splitKeys(tree) })
	}
	sorters.Wait()
	for index, tree := range p.trees {
		p.ranges[tree.TreeName] = rangesByTree[index]
	}
	ranges := slices.Concat(rangesByTree...)
	slices.SortStableFunc(ranges, func(a, b *keyRange) int { return cmp.Compare(a.progress, b.progress) })
	previous.Wait()
	if len(ranges) == 0 {
		close(p.halfDone)
	}
	var endedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxActiveRangeCount)
	for _, r := range ranges {
		group.Go(func() error {
			stack.Reserve()
			if r.err = p.store.loadRange(r, purpose, &p.budgetBytes); r.err != nil {
				p.hasFailed.Store(true)
			}
			if close(r.done); int(endedCount.Add(1)) == (len(ranges)+1)/2 {
				close(p.halfDone)
			}
			return nil
		})
	}
	_ = group.Wait() // Each range has its own error.
}

// splitKeys returns the ranges of tree, in key order.
func splitKeys(tree engine.ChangedKeys) (ranges []*keyRange) {
	keyCount := len(tree.Keys)
	if keyCount == 0 {
		return nil
	}
	deletedKeys := map[string]bool{}
	for index, key := range tree.Keys {
		if tree.IsDeleted(index) {
			deletedKeys[string(key)] = true
		}
	}
	rangeCount := min(max(keyCount/minKeyRangeLength, 1), maxKeyRangeCount)
	for indexes := range slices.Chunk(nodetrie.SortIndexes(tree.Keys), (keyCount+rangeCount-1)/rangeCount) {
		r := &keyRange{
			treeName: tree.TreeName, keys: make([][]byte, len(indexes)), deletedKeys: deletedKeys,
			progress: float64(len(ranges)) / float64(rangeCount), done: make(chan struct{}),
		}
		for position, index := range indexes {
			r.keys[position] = tree.Keys[index]
		}
		ranges = append(ranges, r)
	}
	return ranges
}

func (s *Store) loadRange(r *keyRange, purpose readPurpose, budgetBytes *atomic.Int64) error {
	latest, pin, err := s.pinLatest()
	if err != nil {
		return err
	}
	defer pin.Release()
	reader, source := Tree{snapshot: latest, state: latest.trees[r.treeName], purpose: purpose}.open()
	defer source.release()
	source.requiresCache = true
	source.budgetBytes = budgetBytes
	source.deletedKeys = r.deletedKeys
	for _, key := range r.keys { // Sorting has scattered them, and each step of a descent reads one.
		slab.PrefetchRange(slab.GetAddress(unsafe.SliceData(key)), 1)
	}
	return reader.Prefetch(r.keys)
}

// prefetchedSource is the source of a commit that runs beside the prefetch of its keys. It implements nodetrie.PrefetchedSource.
type prefetchedSource struct {
	*source
	prefetch *Prefetch
	// pending has the ranges of the tree that the commit has not reached.
	pending []*keyRange
}

// WaitForKey implements nodetrie.PrefetchedSource. It repeats a failed range, because the commit itself would load whole leaves.
func (s *prefetchedSource) WaitForKey(key []byte) {
	for ; len(s.pending) > 0 && bytes.Compare(s.pending[0].keys[0], key) <= 0; s.pending = s.pending[1:] {
		r := s.pending[0]
		if <-r.done; r.err != nil {
			_ = s.prefetch.store.loadRange(r, executionRead, &s.prefetch.retryBudgetBytes) // The commit meets the error again.
		}
	}
}
