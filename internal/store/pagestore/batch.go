package pagestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Batch is a set of changes to the latest snapshot. It only buffers them, so that Commit copies and
// hashes each page once.
type Batch struct {
	base  *Snapshot
	mutex sync.Mutex // Guards trees.
	trees map[string]*BatchTree
}

// NewBatch starts a batch on the latest snapshot. A batch that is never committed has no effect.
func (s *Store) NewBatch() *Batch {
	return &Batch{base: s.Latest(), trees: map[string]*BatchTree{}}
}

// BatchTree collects the changes to one tree. The last change to a key wins.
type BatchTree struct {
	base Tree
	*changeBuffers
	// err is the first invalid call, which Commit reports.
	err error
}

// changeBuffers is the memory of a BatchTree, which the next batch reuses for the same tree.
type changeBuffers struct {
	changes, sortedChanges []change
	arena                  arena
	sorter                 keySorter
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
	if t.changeBuffers = nil; cap(buffers.changes) > maxReusedChangeCount {
		return
	}
	clear(buffers.changes)
	clear(buffers.sortedChanges)
	buffers.changes = buffers.changes[:0]
	buffers.arena.Reset()
	t.base.snapshot.store.changeBuffers.Store(t.base.name, buffers)
}

// Tree returns the changes to one tree. Different trees may be used from different goroutines.
func (b *Batch) Tree(name string, kind trie.Kind) *BatchTree {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tree := b.trees[name]
	if tree == nil {
		tree = &BatchTree{base: b.base.Tree(name), changeBuffers: b.base.store.takeBuffers(name), err: engine.CheckTree(name, kind)}
		if tree.base.caching = cacheUnlessExhausted; tree.base.top == nil {
			tree.base.kind = kind
		}
		b.trees[name] = tree
	}
	if tree.base.kind != kind && tree.err == nil {
		tree.err = fmt.Errorf("kind is %v, expected %v", kind, tree.base.kind)
	}
	return tree
}

// Put sets key to value, and copies both. Commit reports an invalid key or value.
func (t *BatchTree) Put(key []byte, value trie.Value) {
	if err := errors.Join(engine.CheckKey(key), engine.CheckValue(value)); err != nil {
		t.err = err
		return
	}
	t.addChange(key, value, false)
}

// Delete removes key if it exists.
func (t *BatchTree) Delete(key []byte) {
	if engine.CheckKey(key) == nil {
		t.addChange(key, nil, true)
	}
}

// PutParts is Put for the value of parts, which is not nil. It retains key and parts until Commit returns, and
// copies them only into their page. So a pin that a block gives to many entries costs no memory before that.
func (t *BatchTree) PutParts(key []byte, parts []trie.Part) {
	if err := cmp.Or(engine.CheckKey(key), engine.CheckParts(parts)); err != nil {
		t.err = err
		return
	}
	t.changes = append(t.changes, change{key, parts, uint16(len(key)), false})
}

func (t *BatchTree) addChange(key, value []byte, deleted bool) {
	data := append(append(t.arena.Allocate(len(key)+len(value)), key...), value...)
	t.changes = append(t.changes, change{data, nil, uint16(len(key)), deleted})
}

// DeleteRange removes the entries of r, those of earlier calls to Put included.
func (t *BatchTree) DeleteRange(r trie.Range) error {
	t.changes = slices.DeleteFunc(t.changes, func(pending change) bool { return r.Contains(pending.getKey()) })
	scan := scanner{tree: t.base, expectedCount: math.MaxInt, readsGroupsInPlace: true}
	return scan.run(r, func(key []byte, _ trie.Value) bool {
		t.changes = append(t.changes, change{key, nil, uint16(len(key)), true})
		return true
	})
}

// Commit hashes the changes, with the trees in parallel, and makes the result the latest snapshot.
// After an error the store is unchanged. The batch must not be used again.
func (b *Batch) Commit() (*Snapshot, error) {
	store := b.base.store
	if b.base.version == math.MaxUint32-1 {
		return nil, fmt.Errorf("store has made %d commits since it was opened, expected it to be reopened", b.base.version)
	}
	store.commitMutex.Lock()
	defer store.commitMutex.Unlock()
	if latest := store.Latest(); latest != b.base {
		return nil, fmt.Errorf("batch started at version %d, expected the latest version %d", b.base.version, latest.version)
	}
	trees := slices.Collect(maps.Values(b.trees))
	updates, tops := make([]*treeUpdate, len(trees)), make([]*page, len(trees))
	var group errgroup.Group
	for index, tree := range trees {
		updates[index] = store.newUpdate(updateSettings{
			base: tree.base, treeTag: engine.GetTreeTag(tree.base.name), forkChangeCount: cmp.Or(store.options.ForkChangeCount, defaultForkChangeCount),
		})
		group.Go(func() (err error) {
			store.commitSlots.acquire()
			defer store.commitSlots.release()
			if tops[index], err = tree.applyChanges(updates[index]); err != nil {
				return fmt.Errorf("tree %q: %w", tree.base.name, err)
			}
			return nil
		})
	}
	store.recycler.recycleExpired(0)
	err := group.Wait()
	for index := range trees {
		updates = append(updates, updates[index].forks...)
	}
	if err != nil {
		unsealPages(updates)
		return nil, err
	}
	for _, update := range updates {
		update.retireConcurrentLoads()
	}
	states := maps.Clone(b.base.trees)
	for index, tree := range trees {
		if states[tree.base.name] = (treeState{tree.base.name, tree.base.kind, tops[index]}); tops[index] == nil {
			delete(states, tree.base.name)
		}
	}
	snapshot := newSnapshot(store, states)
	store.publish(b.base, snapshot, updates)
	for _, update := range updates {
		store.releaseUpdate(update)
	}
	for _, tree := range trees {
		tree.releaseBuffers()
	}
	return snapshot, nil
}

// unsealPages returns to the latest tree the pages that a failed commit was about to replace. The pages
// that it made stay allocated until the store is closed.
func unsealPages(updates []*treeUpdate) {
	for _, update := range updates {
		if top := update.base.top; top != nil {
			top.guard.unset(guardVisited | guardSealed)
		}
		for _, sealed := range update.sealed {
			sealed.guard.unset(guardVisited | guardSealed)
		}
	}
}

func (t *BatchTree) applyChanges(update *treeUpdate) (*page, error) {
	if t.err != nil || len(t.changes) == 0 {
		return t.base.top, t.err
	}
	order := t.sorter.sort(len(t.changes), func(index int) []byte { return t.changes[index].getKey() })
	changes := t.sortedChanges[:0]
	for _, entry := range order {
		pending := t.changes[entry]
		if last := len(changes) - 1; last >= 0 && bytes.Equal(changes[last].getKey(), pending.getKey()) {
			changes[last] = pending
		} else {
			changes = append(changes, pending)
		}
	}
	t.sortedChanges = changes
	return update.apply(changes)
}
