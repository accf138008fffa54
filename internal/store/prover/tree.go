// Package prover reads and proves the trees of package node. Tree serves execution, and Prover serves clients.
//
// Every descent follows the crit bits of its key without a look at the prefixes that they skip, and compares the key
// once, with the label of a stub or with an entry. So a leaf is loaded only after its label has shown that the read
// needs it. See journal/node-prover.md.
package prover

import (
	"bytes"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Tree reads one version of a tree. Keys and values that it returns are read-only, and valid as long as Root and the
// results of Source are. It is safe for concurrent use if Source is.
type Tree struct {
	Root node.Root
	// Source may be nil if every leaf stays cached.
	Source node.Source
	// IsView means that Source caches nothing, and may return a partition: a subtree with further stubs. Scans then read
	// ahead, and prefetches do nothing.
	IsView bool
	// MaxPrefetchBytes, unless 0, lowers the maxBytes of PrefetchWindows to what the cache can keep.
	MaxPrefetchBytes int
}

// Get returns the value of key.
func (t Tree) Get(key []byte) (value trie.Value, found bool, err error) {
	for reference := t.Root.Reference; reference != 0 && len(key) > 0; {
		for reference.GetType() == node.InnerType {
			inner := reference.GetInner()
			reference = inner.Children[getSide(key, int(inner.Bit), 0)].Load()
		}
		if reference.GetType() == node.FragmentType {
			f := fragment.Get(reference)
			prefetchFullSkeleton(f)
			index := f.FindItem(key)
			f.MarkUsed(index)
			return getValue(f, index, key)
		}
		stub := reference.GetStub()
		if reference = stub.UseSubtree(); reference != 0 {
			continue // The label would cost a cache miss.
		}
		if label := stub.GetLabel(); countSharedBits(key, label.Key) < label.Bits {
			break
		}
		if f, index := findInPrunedLeaf(stub.Pruned.Load(), key); f != nil {
			return getValue(f, index, key)
		}
		if reference, err = t.getSubtree(stub); err != nil {
			break
		}
	}
	return nil, false, err
}

// getValue returns the result of Get for a key whose closest entry is at index.
func getValue(f *fragment.Fragment, index int, key []byte) (trie.Value, bool, error) {
	if foundKey, value := f.GetEntry(index); bytes.Equal(foundKey, key) {
		return value, true, nil
	}
	return nil, false, nil
}

// getSubtree returns the leaf of stub, and waits for it if it is not cached.
func (t *Tree) getSubtree(stub *node.Stub) (node.Reference, error) {
	if subtree := stub.UseSubtree(); subtree != 0 {
		return subtree, nil
	}
	subtrees := make([]node.Reference, 1)
	err := t.Source.LoadSubtrees([]*node.Stub{stub}, subtrees)
	return subtrees[0], err
}

// appendZeros is append with make, which allocates under the race detector.
func appendZeros[T any](destination []T, count int) []T {
	destination = slices.Grow(destination, count)[:len(destination)+count]
	clear(destination[len(destination)-count:])
	return destination
}

var traversals = sync.Pool{New: func() any { return new(traversal) }}

// startTraversal returns a traversal of the non-empty tree t, and its root. The caller releases it.
func (t *Tree) startTraversal() (*traversal, nodeIndex) {
	v := traversals.Get().(*traversal)
	v.reset()
	return v, v.addTree(t)
}

func (v *traversal) release() {
	v.reset()
	traversals.Put(v)
}

// GetAll appends the value of each of keys, or nil if it is absent. Unlike calls to Get, its cache misses and disk reads overlap.
func (t Tree) GetAll(destination []trie.Value, keys [][]byte) ([]trie.Value, error) {
	if t.Root.Reference == 0 || len(keys) == 0 {
		return appendZeros(destination, len(keys)), nil
	}
	v, root := t.startTraversal()
	defer v.release()
	v.skipsIndex = true
	if err := v.findEntries(root, keys); err != nil {
		return destination, err
	}
	for index := range v.entries {
		destination = append(destination, v.entries[index].Value)
	}
	return destination, nil
}

// prefetchKeyCount bounds the buffers of Prefetch. It exceeds the changes of one tree in a usual block, because each chunk waits for its reads.
const prefetchKeyCount = 8192

// Prefetch loads the leaves that a commit of keys will change, with concurrent disk reads. Those include a leaf beside
// which a key branches off, such as one with a later timestamp than all of the leaf's.
func (t Tree) Prefetch(keys [][]byte) error {
	if t.Root.Reference == 0 || t.IsView {
		return nil
	}
	for chunk := range slices.Chunk(keys, prefetchKeyCount) {
		v, root := t.startTraversal()
		v.loadsNeighbors = true
		v.precedesCommit = true
		v.skipsIndex = true
		err := v.findEntries(root, chunk) // It marks the paths, which a leaf keeps if it is pruned before the commit.
		if v.release(); err != nil {
			return err
		}
	}
	return nil
}

// Aggregate returns the aggregate of r. Count is valid for every kind of tree.
func (t Tree) Aggregate(r trie.Range) (trie.Aggregate, error) {
	if t.Root.Reference == 0 || r.IsEmpty() {
		return trie.Aggregate{}, nil
	}
	v, root := t.startTraversal()
	defer v.release()
	v.searches.addBounds(root, r, false)
	if err := v.completeSearches(&v.searches); err != nil {
		return trie.Aggregate{}, err
	}
	return v.computeAggregate(t.Root.Kind, &v.searches.list[0], &v.searches.list[1]), nil
}

// PrefetchScans loads the leaves that hold the first limit entries of each range, with concurrent disk reads.
func (t Tree) PrefetchScans(ranges []trie.Range, descending bool, limit int) error {
	return t.PrefetchWindows(appendWindows(nil, ranges, limit), descending, noByteLimit)
}

func appendWindows(destination []engine.ScanWindow, ranges []trie.Range, limit int) []engine.ScanWindow {
	for _, r := range ranges {
		destination = append(destination, engine.ScanWindow{Range: r, Limit: limit})
	}
	return destination
}

// PrefetchWindows loads the leaves that ScanFrom needs for each window, with concurrent disk reads. It stops after
// leaves with maxBytes of keys and values.
func (t Tree) PrefetchWindows(windows []engine.ScanWindow, descending bool, maxBytes int) error {
	if t.Root.Reference == 0 || t.IsView {
		return nil
	}
	v, root := t.startTraversal()
	defer v.release()
	return v.locateWindows(root, windows, descending, t.limitPrefetchBytes(maxBytes))
}

func (t *Tree) limitPrefetchBytes(maxBytes int) int {
	if t.MaxPrefetchBytes == 0 {
		return maxBytes
	}
	return min(maxBytes, t.MaxPrefetchBytes)
}
