package pagestore

import (
	"bytes"
	"errors"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeState is one version of a tree.
type treeState struct {
	name string
	kind trie.Kind
	// top is nil for an empty tree. Otherwise it is an inner page whose only child is the root
	// page, so that the root page is loaded and evicted like any other.
	top *page
}

func buildTopPage(kind trie.Kind, root item) *page {
	top, _ := buildPage(heapAllocator{}, kind, topHeight, []item{root}, nil)
	return top
}

// Snapshot is an immutable state. It is safe for concurrent use. Until it expires, it retains
// the pages that later commits replace or that are evicted. A View suits a reader that takes minutes.
//
// A reader whose snapshot Store.ExpireBefore may expire must hold a Pin for as long as it uses a Tree
// or a Prover of it, or a key or value from one.
type Snapshot struct {
	store     *Store
	trees     map[string]treeState
	directory *trie.Directory
	// version counts the commits since Open.
	version uint32
	// supersededBytes is the size of the pages that left the latest tree up to this commit.
	supersededBytes int64
	pin             Pin
	// view is set for the snapshot of a View, which does not use the cache.
	view *View
}

func newSnapshot(store *Store, trees map[string]treeState) *Snapshot {
	return &Snapshot{store: store, trees: trees, directory: newDirectory(trees)}
}

func newDirectory(trees map[string]treeState) *trie.Directory {
	roots := make([]trie.TreeRoot, 0, len(trees))
	for _, tree := range trees {
		root := trie.TreeRoot{Name: tree.name, Kind: tree.kind}
		tree.top.readDigest(&root.Digest, tree.kind, tree.top.root, 0, 1)
		roots = append(roots, root)
	}
	return trie.NewDirectory(roots)
}

// Root returns the state root.
func (s *Snapshot) Root() trie.Hash { return s.directory.Root() }

// GetSupersededBytes returns the size of the pages that were replaced or evicted up to this snapshot.
// The difference between two snapshots bounds the memory that the older one retains.
func (s *Snapshot) GetSupersededBytes() int64 { return s.supersededBytes }

// Tree returns the tree with this name, which is empty if it does not exist.
func (s *Snapshot) Tree(name string) Tree {
	state := s.trees[name]
	state.name = name
	if s.view != nil {
		return Tree{treeState: state, snapshot: s, readers: s.store.viewReaders, caching: cacheNever}
	}
	return Tree{treeState: state, snapshot: s, readers: s.store.commitReaders, caching: cacheWhileCommitting}
}

// GetPrefetchTree is Tree for reads ahead of a commit. They do not queue with those for which a commit waits,
// and they fail unless Store.CanFitCommit, because they would evict the pages of earlier prefetches before their use.
func (s *Snapshot) GetPrefetchTree(name string) Tree {
	tree := s.Tree(name)
	tree.readers, tree.beforeRead = s.store.prefetchReaders, checkPrefetchSpace
	return tree
}

var errCacheFull = errors.New("the cache has no space for a prefetch")

func checkPrefetchSpace(loads []*childLoad) error {
	if !loads[0].tree.snapshot.store.CanFitCommit() {
		return errCacheFull
	}
	return nil
}

// getQueryTree is Tree for the reads of clients.
func (s *Snapshot) getQueryTree(name string) Tree {
	tree := s.Tree(name)
	if s.view == nil {
		tree.readers, tree.caching = s.store.proverReaders, cacheBelowLimit
	}
	return tree
}

// CopyValue returns a copy of the value of key in the tree with this name. It pins the snapshot itself.
func (s *Snapshot) CopyValue(name string, key []byte) (value trie.Value, found bool, err error) {
	pin, err := s.Pin()
	if err != nil {
		return nil, false, err
	}
	defer pin.Release()
	value, found, err = s.getQueryTree(name).Get(key)
	return bytes.Clone(value), found, err
}

// VisitValues calls visit with the index of each of keys and its value, or nil if it is absent. A value is valid only during
// its call. The cache misses and disk reads overlap. It pins the snapshot itself.
func (s *Snapshot) VisitValues(name string, keys [][]byte, visit func(index int, value trie.Value)) error {
	pin, err := s.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	values, err := s.getQueryTree(name).GetAll(make([]trie.Value, 0, len(keys)), keys)
	if err != nil {
		return err
	}
	for index, value := range values {
		visit(index, value)
	}
	return nil
}

func (s *Snapshot) getTotalSummary() (total summary) {
	for _, tree := range s.trees {
		total = total.add(decodeSummary(tree.top.getValue(0)))
	}
	return total
}

// ListTrees returns the non-empty trees in name order.
func (s *Snapshot) ListTrees() []TreeSize {
	var sizes []TreeSize
	for _, tree := range sortTrees(s.trees) {
		total := decodeSummary(tree.top.getValue(0))
		sizes = append(sizes, TreeSize{Name: tree.name, Kind: tree.kind, EntryCount: total.Count, ByteCount: total.byteCount})
	}
	return sizes
}
