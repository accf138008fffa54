package nodestore

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/prover"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Tree reads one tree of a snapshot. Keys and values that it returns are read-only, and valid until the snapshot expires.
type Tree struct {
	snapshot *Snapshot
	// state is nil for an empty tree.
	state   *treeState
	purpose readPurpose
	// deletedKeys is the argument of ExpectDeletions.
	deletedKeys map[string]bool
}

// ExpectDeletions returns t for a reader after which a commit may delete keys. A miss of one then loads the whole leaf, which that commit needs.
func (t Tree) ExpectDeletions(keys map[string]bool) Tree {
	t.deletedKeys = keys
	return t
}

// open returns the reader for one call, and its source, which the caller releases.
func (t Tree) open() (prover.Tree, *source) {
	var key treeKey
	if t.state != nil {
		key = t.state.treeKey
	}
	source := takeSource(t.snapshot, key, t.purpose)
	source.deletedKeys = t.deletedKeys
	// A prefetch must not evict its own first leaves.
	maxPrefetchBytes := max(int(t.snapshot.store.cache.limitBytes/8), 1)
	return prover.Tree{Root: t.state.getRoot(), Source: source, IsView: t.snapshot.view != nil, MaxPrefetchBytes: maxPrefetchBytes}, source
}

// Get returns the value of key.
func (t Tree) Get(key []byte) (value trie.Value, found bool, err error) {
	reader, source := t.open()
	defer source.release()
	return reader.Get(key)
}

// GetAll appends the value of each of keys, or nil if it is absent. Unlike calls to Get, its cache misses and disk reads overlap.
func (t Tree) GetAll(destination []trie.Value, keys [][]byte) ([]trie.Value, error) {
	reader, source := t.open()
	defer source.release()
	return reader.GetAll(destination, keys)
}

// Aggregate returns the aggregate of r. Count is valid for every kind of tree.
func (t Tree) Aggregate(r trie.Range) (trie.Aggregate, error) {
	reader, source := t.open()
	defer source.release()
	return reader.Aggregate(r)
}

// Scan calls visit for the entries of r in order, until it returns false.
func (t Tree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	return t.ScanFrom(r, descending, 0, visit)
}

// ScanKeys is ScanFrom for the keys alone.
func (t Tree) ScanKeys(r trie.Range, descending bool, skipCount int, visit func(key []byte) bool) error {
	return t.ScanFrom(r, descending, skipCount, func(key []byte, _ trie.Value) bool { return visit(key) })
}

// ScanFrom is Scan without the first skipCount entries. It reads no leaf that it skips whole.
func (t Tree) ScanFrom(r trie.Range, descending bool, skipCount int, visit func(key []byte, value trie.Value) bool) error {
	for {
		lastKey, err := t.scanPiece(r, descending, skipCount, visit)
		if err != nil || lastKey == nil {
			return err
		}
		if skipCount = 0; descending {
			r.End = lastKey
		} else {
			r.Start = trie.AppendSuccessor(nil, lastKey)
		}
	}
}

// scanPiece is ScanFrom with one source. If that holds more than a chunk outside the cache before the scan has ended, it returns
// the last key that it has visited.
func (t Tree) scanPiece(r trie.Range, descending bool, skipCount int, visit func(key []byte, value trie.Value) bool) (lastKey []byte, err error) {
	reader, source := t.open()
	defer source.release()
	err = reader.ScanFrom(r, descending, skipCount, func(key []byte, value trie.Value) bool {
		if !visit(key, value) {
			return false
		}
		if source.privateBytes > int64(t.snapshot.store.options.ChunkBytes) {
			lastKey = key
		}
		return lastKey == nil
	})
	return lastKey, err
}

// Prefetch loads the leaves that a commit of keys will change, with concurrent disk reads.
func (t Tree) Prefetch(keys [][]byte) error {
	return t.runPrefetch(func(reader prover.Tree) error { return reader.Prefetch(keys) })
}

// PrefetchScans loads the leaves that hold the first limit entries of each range, with concurrent disk reads.
func (t Tree) PrefetchScans(ranges []trie.Range, descending bool, limit int) error {
	return t.runPrefetch(func(reader prover.Tree) error { return reader.PrefetchScans(ranges, descending, limit) })
}

// PrefetchWindows loads the leaves that ScanFrom needs for each window, with concurrent disk reads. It stops after leaves with
// maxBytes of keys and values, or fewer in a small cache.
func (t Tree) PrefetchWindows(windows []engine.ScanWindow, descending bool, maxBytes int) error {
	return t.runPrefetch(func(reader prover.Tree) error { return reader.PrefetchWindows(windows, descending, maxBytes) })
}

// runPrefetch stops when the cache has no space. That is no error.
func (t Tree) runPrefetch(prefetch func(prover.Tree) error) error {
	reader, source := t.open()
	defer source.release()
	source.requiresCache = true
	if err := prefetch(reader); !errors.Is(err, errCacheFull) {
		return err
	}
	return nil
}
