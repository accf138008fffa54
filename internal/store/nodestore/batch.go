package nodestore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Batch is a set of changes to the latest snapshot. It only buffers them, so that Commit copies and hashes each node once.
type Batch struct {
	base  *Snapshot
	mutex sync.Mutex // Guards trees.
	trees map[string]*BatchTree
	// prefetch is the argument of SetPrefetch, or nil.
	prefetch *Prefetch
}

// NewBatch starts a batch on the latest snapshot. A batch that is never committed has no effect.
func (s *Store) NewBatch() *Batch {
	return &Batch{base: s.Latest(), trees: map[string]*BatchTree{}}
}

// BatchTree collects the changes to one tree. The last change to a key wins.
type BatchTree struct {
	base Tree
	treeKey
	*changeBuffers
	// err is the first invalid call, which Commit reports.
	err error
	// result is that of the commit.
	result treeResult
}

// changeBuffers is the memory of a BatchTree, which the next batch reuses for the same tree.
type changeBuffers struct {
	changes []nodetrie.Change
	// keys is the buffer of listKeys.
	keys      [][]byte
	arena     engine.Arena
	workspace nodetrie.Workspace
}

// maxReusedChangeCount keeps one huge batch from holding its memory forever.
const maxReusedChangeCount = 1 << 16

// takeBuffers returns the buffers that the last commit left for the tree with this name, or new ones.
func (s *Store) takeBuffers(name string) *changeBuffers {
	if buffers, found := s.changeBuffers.LoadAndDelete(name); found {
		return buffers.(*changeBuffers)
	}
	return &changeBuffers{}
}

func (t *BatchTree) releaseBuffers() {
	buffers := t.changeBuffers
	if t.changeBuffers = nil; cap(buffers.changes) > maxReusedChangeCount || buffers.workspace.IsOversized() {
		return
	}
	clear(buffers.keys)
	clear(buffers.changes)
	buffers.changes = buffers.changes[:0]
	buffers.arena.Reset()
	t.base.snapshot.store.changeBuffers.Store(t.name, buffers)
}

// Tree returns the changes to one tree. Different trees may be used from different goroutines.
func (b *Batch) Tree(name string, kind trie.Kind) *BatchTree {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tree := b.trees[name]
	if tree == nil {
		tree = &BatchTree{base: b.base.Tree(name), treeKey: treeKey{name, kind}, changeBuffers: b.base.store.takeBuffers(name), err: engine.CheckTree(name, kind)}
		if tree.base.state != nil {
			tree.kind = tree.base.state.kind
		}
		b.trees[name] = tree
	}
	if tree.kind != kind && tree.err == nil {
		tree.err = fmt.Errorf("kind is %v, expected %v", kind, tree.kind)
	}
	return tree
}

// Put sets key to value, and copies both. Commit reports an invalid key or value.
func (t *BatchTree) Put(key []byte, value trie.Value) {
	if err := cmp.Or(engine.CheckKey(key), engine.CheckValue(value)); err != nil {
		t.err = err
		return
	}
	t.changes = append(t.changes, nodetrie.Change{Key: t.arena.Copy(key), Value: t.arena.Copy(value)})
}

// PutParts is Put for the value of parts, which is not nil. It retains key and parts until Commit returns, and
// copies them only into their fragment. So a pin that a block gives to many entries costs no memory before that.
func (t *BatchTree) PutParts(key []byte, parts []trie.Part) {
	if err := cmp.Or(engine.CheckKey(key), engine.CheckParts(parts)); err != nil {
		t.err = err
		return
	}
	t.changes = append(t.changes, nodetrie.Change{Key: key, Parts: parts})
}

// Delete removes key if it exists.
func (t *BatchTree) Delete(key []byte) {
	if engine.CheckKey(key) == nil {
		t.changes = append(t.changes, nodetrie.Change{Key: t.arena.Copy(key), IsDeleted: true})
	}
}

// DeleteRange removes the entries of r, those of earlier calls to Put included.
func (t *BatchTree) DeleteRange(r trie.Range) error {
	t.changes = slices.DeleteFunc(t.changes, func(pending nodetrie.Change) bool { return r.Contains(pending.Key) })
	return t.base.ScanKeys(r, false, 0, func(key []byte) bool {
		t.Delete(key)
		return true
	})
}

// SetPrefetch declares that prefetch, which may be nil, loads the leaves of the changes to its trees. The commit still loads any
// that it misses.
func (b *Batch) SetPrefetch(prefetch *Prefetch) { b.prefetch = prefetch }

// Commit hashes the changes, with the trees in parallel, and makes the result the latest snapshot.
// After an error the store is unchanged. The batch must not be used again.
func (b *Batch) Commit() (*Snapshot, error) {
	s := b.base.store
	if b.base.version == math.MaxUint32-1 {
		return nil, fmt.Errorf("store has made %d commits since it was opened, expected it to be reopened", b.base.version)
	}
	if !s.IsResident() || b.prefetch != nil {
		b.loadLeaves()
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if latest := s.Latest(); latest != b.base {
		return nil, fmt.Errorf("batch started at version %d, expected the latest version %d", b.base.version, latest.version)
	}
	// The largest start first, because the slowest tree decides when the commit ends.
	trees := slices.SortedFunc(maps.Values(b.trees), func(a, b *BatchTree) int { return len(b.changes) - len(a.changes) })
	var group errgroup.Group
	for _, tree := range trees {
		group.Go(func() error { return tree.commit(s.getWriter(tree.name), b.prefetch) })
	}
	s.recycler.recycleExpired(0)
	if err := group.Wait(); err != nil {
		for _, tree := range trees {
			s.cache.memory.Free(tree.result.allocated)
		}
		return nil, err
	}
	return s.publish(b.base, trees), nil
}

// loadLeaves loads the leaves that b.prefetch does not, and waits for half of those that it does. The commit then takes about as long
// as the other half. An earlier start would only hold writerMutex longer, for which the evictor and the cleaner wait.
func (b *Batch) loadLeaves() {
	s := b.base.store
	s.newPrefetch(b.listKeys(), math.MaxInt).run(executionRead, nil)
	if b.prefetch == nil {
		return
	}
	if <-b.prefetch.halfDone; b.prefetch.hasFailed.Load() || s.IsCongested() {
		b.prefetch.Wait()
		b.prefetch = nil
		b.loadLeaves()
	}
}

// listKeys returns the keys of b that still need a prefetch.
func (b *Batch) listKeys() (trees []engine.ChangedKeys) {
	for _, tree := range b.trees {
		if b.prefetch.hasTree(tree.name) {
			continue
		}
		tree.keys = tree.keys[:0]
		for index := range tree.changes {
			tree.keys = append(tree.keys, tree.changes[index].Key)
		}
		trees = append(trees, engine.ChangedKeys{TreeName: tree.name, Keys: tree.keys, IsDeleted: func(index int) bool { return tree.changes[index].IsDeleted }})
	}
	return trees
}

func (t *BatchTree) commit(writer *nodetrie.Writer, prefetch *Prefetch) (err error) {
	if err = t.err; err == nil && len(t.changes) > 0 {
		if err = t.commitAtOnce(writer, prefetch); errors.Is(err, errCacheFull) {
			t.result.Root, t.result.Remaining = t.base.state.getRoot(), t.changes
		}
		if len(t.result.Remaining) > 0 {
			t.result, err = t.base.snapshot.store.commitInSlices(t.base.snapshot, t.treeKey, writer, t.result)
		}
	}
	if err != nil {
		return fmt.Errorf("tree %q: %w", t.name, err)
	}
	return nil
}

// commitAtOnce leaves remaining changes, or returns errCacheFull, unless the cache has room for the leaves that it has to load.
func (t *BatchTree) commitAtOnce(writer *nodetrie.Writer, prefetch *Prefetch) error {
	base := t.base.snapshot
	source := &prefetchedSource{source: takeSource(base, t.treeKey, commitRead), prefetch: prefetch}
	defer source.release()
	if prefetch != nil {
		source.pending = prefetch.ranges[t.name]
	}
	root := t.base.state.getRoot()
	root.Kind = t.kind
	result, err := writer.CommitInWorkspace(&t.workspace, root, t.changes, base.version+1, source)
	t.result = treeResult{Result: result, allocated: result.GetAllocatedBlocks()}
	return err
}

// publish makes base with the results of trees the latest snapshot. The caller holds writerMutex.
func (s *Store) publish(base *Snapshot, trees []*BatchTree) *Snapshot {
	states := maps.Clone(base.trees)
	var replacedBytes atomic.Int64
	var retirements sync.WaitGroup
	for _, tree := range trees {
		if result := &tree.result; len(tree.changes) > 0 {
			if result.Root.Reference == 0 {
				delete(states, tree.name)
			} else if result.Root.Reference != tree.base.state.getRoot().Reference {
				states[tree.name] = newTreeState(tree.name, result.Root)
			}
		}
		retirements.Go(func() {
			if len(tree.changes) > 0 {
				replacedBytes.Add(s.retireReplaced(tree.treeKey, &tree.result, base.version+1))
			}
			tree.releaseBuffers()
		})
	}
	retirements.Wait()
	next := newSnapshot(s, states)
	retiredBytes := s.recycler.supersede(base)
	next.version = base.version + 1
	next.supersededBytes = base.supersededBytes + retiredBytes
	s.latest.Store(next)
	s.raiseLeafLimit()
	s.cleaner.wakeIfDue()
	s.cache.recordCommit(time.Now(), replacedBytes.Load(), s.recycler.getTurnoverBytes())
	return next
}

// retireReplaced records the stubs that result adds to and removes from the snapshots from version on, retires the blocks that it has
// replaced, and returns their size. The stubs have left the CPU cache, so it visits them in groups that it prefetches.
func (s *Store) retireReplaced(tree treeKey, result *treeResult, version uint32) (replacedBytes int64) {
	retired := nodetrie.BlockList{ByteCount: result.Retired.ByteCount}
	retired.Blocks = append(make([]nodetrie.Block, 0, len(result.Retired.Blocks)+len(result.RemovedStubs)), result.Retired.Blocks...)
	var garbageBytes int64
	for start := 0; start < max(len(result.AddedStubs), len(result.RemovedStubs)); start += stubGroupLength {
		added, removed := prefetchStubGroup(result.AddedStubs, start), prefetchStubGroup(result.RemovedStubs, start)
		for _, stub := range removed {
			if pruned := stub.Pruned.Load(); pruned != 0 {
				slab.PrefetchRange(slab.Address(pruned), node.InnerBytes)
			}
		}
		s.cache.leaves.recordChanges(tree, added, removed)
		for _, stub := range removed {
			retired.AddSubtree(stub.Pruned.Load())
		}
		garbageBytes += s.countStubs(added, removed, version)
	}
	s.space.garbageBytes.Add(max(garbageBytes, 0))
	s.recycler.retire(retired, result.Orphans)
	s.recordEvictions(result.evictedCount + len(result.Orphans))
	return retired.ByteCount
}

// stubGroupLength is small enough for the pages of a group to stay in the TLB.
const stubGroupLength = 128

// prefetchStubGroup starts to load up to stubGroupLength stubs from start on, and returns them.
func prefetchStubGroup(stubs []*node.Stub, start int) []*node.Stub {
	group := stubs[min(start, len(stubs)):min(start+stubGroupLength, len(stubs))]
	for _, stub := range group {
		slab.PrefetchRange(slab.GetAddress(stub), 2*node.InnerBytes)
	}
	return group
}
