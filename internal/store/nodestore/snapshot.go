package nodestore

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeState is one version of a non-empty tree. The snapshots between two of its changes share it.
type treeState struct {
	treeKey
	entryCount, byteCount uint64
	// root is a link because the writer may replace the only stub of a tree.
	root node.Link
}

func newTreeState(name string, root node.Root) *treeState {
	tree := &treeState{treeKey: treeKey{name, root.Kind}, entryCount: root.GetHeader().GetCount(), byteCount: root.ByteCount}
	tree.root.Initialize(root.Reference)
	return tree
}

// getRoot returns the empty tree if t is nil.
func (t *treeState) getRoot() node.Root {
	if t == nil {
		return node.Root{}
	}
	return node.Root{Reference: t.root.Load(), Kind: t.kind, ByteCount: t.byteCount}
}

// Snapshot is an immutable state. It is safe for concurrent use. Until it expires, it retains the memory that later
// commits replace. A View suits a reader that takes minutes.
//
// A reader whose snapshot Store.ExpireBefore or Store.RequirePinsBefore may pass must hold a Pin for as long as it uses a Tree or a Prover of it, or a
// key or value from one.
type Snapshot struct {
	store     *Store
	trees     map[string]*treeState
	directory *trie.Directory
	// stateBytes is the total length of all keys and values.
	stateBytes uint64
	// version counts the commits since Open.
	version uint32
	// supersededBytes is the size of the blocks that left the latest trees up to this commit, and that wait for older snapshots.
	supersededBytes int64
	// readers counts the pins of s, and leafReaders those of any snapshot that were taken while s was the latest.
	readers, leafReaders engine.ReaderCount
	// view is set for the snapshot of a View, which does not use the cache.
	view *View
}

func newSnapshot(store *Store, trees map[string]*treeState) *Snapshot {
	snapshot := &Snapshot{store: store, trees: trees}
	roots := make([]trie.TreeRoot, 0, len(trees))
	for _, tree := range trees {
		roots = append(roots, trie.TreeRoot{Name: tree.name, Kind: tree.kind, Digest: tree.root.Load().GetHeader().GetDigest()})
		snapshot.stateBytes += tree.byteCount
	}
	snapshot.directory = trie.NewDirectory(roots)
	return snapshot
}

// Root returns the state root.
func (s *Snapshot) Root() trie.Hash { return s.directory.Root() }

// Pin returns a pin that the caller must release, or ErrExpired.
func (s *Snapshot) Pin() (engine.Pin, error) {
	if !s.readers.Acquire() {
		return engine.Pin{}, engine.ErrExpired
	}
	latest := s // A view uses no cached leaf.
	if s.view == nil {
		latest = s.store.Latest()
	}
	for !latest.leafReaders.Acquire() { // It fails only once a newer snapshot exists.
		latest = s.store.Latest()
	}
	return engine.Pin{Snapshot: &s.readers, Leaves: &latest.leafReaders}, nil
}

// GetSupersededBytes returns the size of the blocks that were replaced up to this snapshot. The difference between two snapshots bounds
// the memory that the older one retains, once Store.RequirePinsBefore has passed it.
func (s *Snapshot) GetSupersededBytes() int64 { return s.supersededBytes }

// Tree returns the tree with this name, which is empty if it does not exist.
func (s *Snapshot) Tree(name string) Tree {
	return Tree{snapshot: s, state: s.trees[name], purpose: executionRead}
}

// CopyValue returns a copy of the value of key in the tree with this name. It pins the snapshot itself.
func (s *Snapshot) CopyValue(name string, key []byte) (value trie.Value, found bool, err error) {
	err = s.VisitValues(name, [][]byte{key}, func(_ int, stored trie.Value) { value, found = bytes.Clone(stored), stored != nil })
	return value, found, err
}

// VisitValues calls visit with the index of each of keys and its value, or nil if it is absent. A value is valid only during
// its call. The cache misses and disk reads overlap. It pins the snapshot itself.
func (s *Snapshot) VisitValues(name string, keys [][]byte, visit func(index int, value trie.Value)) error {
	pin, err := s.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	reader, source := Tree{snapshot: s, state: s.trees[name], purpose: lookupRead}.open()
	defer source.release()
	source.reusesMemory = true
	values, err := reader.GetAll(make([]trie.Value, 0, len(keys)), keys)
	if err != nil {
		return err
	}
	for index, value := range values {
		visit(index, value)
	}
	return nil
}

func (s *Snapshot) sortTrees() []*treeState {
	return slices.SortedFunc(maps.Values(s.trees), func(a, b *treeState) int { return strings.Compare(a.name, b.name) })
}

// ListTrees returns the non-empty trees in name order. It reads no node, so it needs no pin.
func (s *Snapshot) ListTrees() []engine.TreeSize {
	var sizes []engine.TreeSize
	for _, tree := range s.sortTrees() {
		sizes = append(sizes, engine.TreeSize{Name: tree.name, Kind: tree.kind, EntryCount: tree.entryCount, ByteCount: tree.byteCount})
	}
	return sizes
}
