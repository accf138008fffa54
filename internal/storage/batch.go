package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// Batch is a set of changes to the latest snapshot. It buffers them in key order, and Commit merges
// them into the pages.
type Batch struct {
	base  *Snapshot
	mutex sync.Mutex // Guards trees.
	trees map[string]*BatchTree
}

// NewBatch starts a batch on the latest snapshot. A batch that is never committed has no effect.
func (s *Store) NewBatch() *Batch {
	return &Batch{base: s.Latest(), trees: map[string]*BatchTree{}}
}

// BatchTree reads and changes one tree. Reads see the batch's changes, and their results stay valid.
type BatchTree struct {
	base    Tree
	changes *btreemap.BTreeMap[[]byte, change]
	arena   arena
	// err is the first invalid call, which Commit reports.
	err error
}

const changeTreeDegree = 8

// Tree returns the changes to one tree. Different trees may be used from different goroutines.
func (b *Batch) Tree(name string, kind trie.Kind) *BatchTree {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tree := b.trees[name]
	if tree == nil {
		tree = &BatchTree{base: b.base.Tree(name), changes: btreemap.New[[]byte, change](changeTreeDegree, bytes.Compare), err: checkTree(name, kind)}
		if tree.base.top == nil {
			tree.base.kind = kind
		}
		b.trees[name] = tree
	}
	if tree.base.kind != kind && tree.err == nil {
		tree.err = fmt.Errorf("kind is %v, expected %v", kind, tree.base.kind)
	}
	return tree
}

func checkTree(name string, kind trie.Kind) error {
	if len(name) > trie.MaxTreeNameBytes || strings.Contains(name, "\x00") || kind > trie.Summed {
		return fmt.Errorf("name is %q and kind is %v, expected at most %d bytes without 0x00 and a known kind", name, kind, trie.MaxTreeNameBytes)
	}
	return nil
}

func checkKey(key []byte) error {
	if len(key) == 0 || len(key) > trie.MaxKeyBytes {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), trie.MaxKeyBytes)
	}
	return nil
}

// checkValue enforces the limits under which a value can be read back from disk.
func checkValue(value trie.Value) error {
	for partCount := 1; len(value) > 0; partCount++ {
		var part trie.Part
		if part, value = value.Cut(); partCount > trie.MaxPartCount || len(part.Data) > trie.MaxPartBytes {
			return fmt.Errorf("part %d has %d bytes, expected at most %d parts of %d bytes", partCount, len(part.Data), trie.MaxPartCount, trie.MaxPartBytes)
		}
	}
	return nil
}

// Put sets key to value, and copies both. Commit reports an invalid key or value.
func (t *BatchTree) Put(key []byte, value trie.Value) {
	if err := errors.Join(checkKey(key), checkValue(value)); err != nil {
		t.err = err
		return
	}
	t.addChange(key, value, false)
}

// Delete removes key if it exists.
func (t *BatchTree) Delete(key []byte) {
	if checkKey(key) == nil {
		t.addChange(key, nil, true)
	}
}

func (t *BatchTree) addChange(key, value []byte, deleted bool) {
	next := change{t.arena.newEntryItem(key, value).data, uint16(len(key)), deleted}
	t.changes.ReplaceOrInsert(next.getKey(), next)
}

// DeleteRange removes the entries of r.
func (t *BatchTree) DeleteRange(r trie.Range) error {
	var keys [][]byte
	err := t.Scan(r, false, func(key []byte, _ trie.Value) bool {
		keys = append(keys, key)
		return true
	})
	if err != nil {
		return err
	}
	for _, key := range keys {
		t.changes.ReplaceOrInsert(key, change{key, uint16(len(key)), true})
	}
	return nil
}

// Get returns the value of key.
func (t *BatchTree) Get(key []byte) (value trie.Value, found bool, err error) {
	if _, pending, ok := t.changes.Get(key); ok {
		return pending.data[pending.keyLength:], !pending.deleted, nil
	}
	return t.base.Get(key)
}

// Prefetch loads the pages that hold keys, with concurrent disk reads.
func (t *BatchTree) Prefetch(keys [][]byte) error { return t.base.Prefetch(keys) }

// Scan calls visit for the entries of r in order, until it returns false. visit must not change this tree.
func (t *BatchTree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	if r.IsEmpty() {
		return nil
	}
	// r shrinks to the keys that follow each pending change in turn.
	more := true
	var err error
	scanBase := func(part trie.Range) {
		err = t.base.Scan(part, descending, func(key []byte, value trie.Value) bool {
			more = visit(key, value)
			return more
		})
	}
	t.visitChanges(r, descending, func(key []byte, pending change) bool {
		before, after := trie.Range{Start: r.Start, End: key}, trie.Range{Start: trie.AppendSuccessor(nil, key), End: r.End}
		if descending {
			before, after = after, before
		}
		r = after
		if scanBase(before); err == nil && more && !pending.deleted {
			more = visit(key, pending.data[pending.keyLength:])
		}
		return err == nil && more
	})
	if err == nil && more {
		scanBase(r)
	}
	return err
}

func (t *BatchTree) visitChanges(r trie.Range, descending bool, visit func(key []byte, pending change) bool) {
	upper := btreemap.Max[[]byte]()
	if r.End != nil {
		upper = btreemap.LT(r.End)
	}
	if descending {
		t.changes.DescendFunc(upper, btreemap.GE(r.Start), visit)
	} else {
		t.changes.AscendFunc(btreemap.GE(r.Start), upper, visit)
	}
}

// Aggregate returns the aggregate of r. Count is valid for every kind of tree.
func (t *BatchTree) Aggregate(r trie.Range) (trie.Aggregate, error) {
	total, err := t.base.Aggregate(r)
	if err != nil || r.IsEmpty() {
		return total, err
	}
	t.visitChanges(r, false, func(key []byte, pending change) bool {
		var existed bool
		_, existed, err = t.base.Get(key)
		if leaf := trie.GetLeafAggregate(t.base.kind, key); existed && pending.deleted {
			total = trie.Aggregate{Count: total.Count - 1, Sum: total.Sum - leaf.Sum}
		} else if !existed && !pending.deleted {
			total = total.Add(leaf)
		}
		return err == nil
	})
	return total, err
}

// Commit hashes the changes, with the trees in parallel, and makes the result the latest snapshot.
// After an error the store is unchanged.
func (b *Batch) Commit() (*Snapshot, error) {
	store := b.base.store
	if b.base.version == math.MaxUint32 {
		return nil, fmt.Errorf("store has made %d commits since it was opened, expected it to be reopened", b.base.version)
	}
	trees := slices.Collect(maps.Values(b.trees))
	updates, tops := make([]treeUpdate, len(trees)), make([]*page, len(trees))
	var group errgroup.Group
	for index, tree := range trees {
		updates[index] = treeUpdate{base: tree.base, limits: store.limits, version: b.base.version + 1, epoch: store.cache.epoch.Load()}
		group.Go(func() (err error) {
			if tops[index], err = tree.applyChanges(&updates[index]); err != nil {
				return fmt.Errorf("tree %q: %w", tree.base.name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	states := maps.Clone(b.base.trees)
	for index, tree := range trees {
		if states[tree.base.name] = (treeState{tree.base.name, tree.base.kind, tops[index]}); tops[index] == nil {
			delete(states, tree.base.name)
		}
	}
	snapshot := newSnapshot(store, states)
	if err := store.publish(b.base, snapshot, updates); err != nil {
		return nil, err
	}
	return snapshot, nil
}

func (t *BatchTree) applyChanges(update *treeUpdate) (*page, error) {
	if t.err != nil || t.changes.Len() == 0 {
		return t.base.top, t.err
	}
	changes, keys := make([]change, 0, t.changes.Len()), make([][]byte, 0, t.changes.Len())
	t.visitChanges(trie.Range{}, false, func(key []byte, pending change) bool {
		changes, keys = append(changes, pending), append(keys, key)
		return true
	})
	if err := t.base.Prefetch(keys); err != nil {
		return nil, err
	}
	return update.apply(changes)
}
