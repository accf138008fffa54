package pagestore

import (
	"errors"
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Loader builds a new store from sorted entries, in bounded memory. The store stays empty until Finish.
type Loader struct {
	segments    *segment.Set
	limits      pageLimits
	innerStream *segment.Stream
	mutex       sync.Mutex // Guards trees.
	trees       map[string]*TreeLoader
}

// NewLoader creates a store in directory, which holds none.
func NewLoader(directory string, options Options) (*Loader, error) {
	options = options.WithDefaults()
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	if len(segments.GetState()) > 0 {
		return nil, errors.Join(fmt.Errorf("directory %q holds a checkpoint, expected no store", directory), segments.Close())
	}
	return newLoader(segments, options), nil
}

func newLoader(segments *segment.Set, options Options) *Loader {
	return &Loader{segments: segments, limits: getLimits(options), innerStream: segments.NewStream(), trees: map[string]*TreeLoader{}}
}

// TreeLoader receives the entries of one tree.
type TreeLoader struct {
	name string
	kind trie.Kind
	// builder is nil once the tree is finished, which frees its buffers.
	builder *treeBuilder
	// minHeight is the height of the first pages that the builder writes.
	minHeight uint16
	// err is the first error, which Finish reports too.
	err error
	// top is the result of the builder, or nil for an empty tree. It shares no memory with the builder.
	top *page
}

// Tree returns the loader of one tree. Different trees may be loaded from different goroutines.
func (l *Loader) Tree(name string, kind trie.Kind) *TreeLoader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.trees[name] == nil {
		l.trees[name] = &TreeLoader{name: name, kind: kind, builder: l.newBuilder(name, kind, l.segments.NewStream()), err: engine.CheckTree(name, kind)}
	}
	return l.trees[name]
}

// LoadTree loads one whole tree from visitEntries, and frees its buffers. Calls may be concurrent.
func (l *Loader) LoadTree(name string, kind trie.Kind, visitEntries func(add func(key []byte, value trie.Value) error) error) error {
	tree := l.Tree(name, kind)
	if err := visitEntries(tree.Add); err != nil {
		return err
	}
	return tree.finish()
}

func (l *Loader) newBuilder(name string, kind trie.Kind, leafStream *segment.Stream) *treeBuilder {
	builder := &treeBuilder{name: name, leafStream: leafStream, innerStream: l.innerStream}
	builder.kind, builder.limits, builder.allocator = kind, l.limits, &builder.pages
	return builder
}

// Add appends an entry, and copies it. Keys strictly increase.
func (t *TreeLoader) Add(key []byte, value trie.Value) error {
	if t.err == nil {
		t.err = errors.Join(engine.CheckKey(key), engine.CheckValue(value))
	}
	if t.err == nil {
		t.err = t.builder.addEntry(key, value)
	}
	return t.getError()
}

func (t *TreeLoader) getError() error {
	if t.err != nil {
		return fmt.Errorf("load tree %q: %w", t.name, t.err)
	}
	return nil
}

// finish writes the last pages of the tree. A repeated call has no effect.
func (t *TreeLoader) finish() error {
	if t.builder == nil {
		return nil
	}
	var roots []item
	if t.err == nil {
		roots, t.err = t.builder.finishSubtree(t.minHeight)
	}
	if err := t.getError(); err != nil {
		return err
	}
	if len(roots) > 0 {
		t.top = buildTopPage(t.kind, roots[0])
	}
	leafStream := t.builder.leafStream
	t.err, t.builder = ErrClosed, nil
	return leafStream.Finish()
}

// finishTrees ends all trees, and returns those that are not empty.
func (l *Loader) finishTrees() (map[string]treeState, error) {
	trees := map[string]treeState{}
	for name, tree := range l.trees {
		if err := tree.finish(); err != nil {
			return nil, err
		}
		if tree.top != nil {
			trees[name] = treeState{name, tree.kind, tree.top}
		}
	}
	return trees, nil
}

// Finish ends all trees, writes the checkpoint and returns its root.
func (l *Loader) Finish(metadata []byte) (trie.Hash, error) {
	trees, err := l.finishTrees()
	if err != nil {
		return trie.Hash{}, err
	}
	return newDirectory(trees).Root(), l.commit(trees, metadata)
}

// finishExpecting is Finish that fails with mismatch, and writes no checkpoint, unless the root is expected.
func (l *Loader) finishExpecting(expected trie.Hash, mismatch error, metadata []byte) error {
	trees, err := l.finishTrees()
	if err != nil {
		return err
	}
	if actual := newDirectory(trees).Root(); actual != expected {
		return fmt.Errorf("%w: state has root %x, expected %x", mismatch, actual, expected)
	}
	return l.commit(trees, metadata)
}

func (l *Loader) commit(trees map[string]treeState, metadata []byte) error {
	if err := l.segments.Seal(); err != nil {
		return err
	}
	return l.segments.Commit(encodeState(trees, func(tree treeState) link { return tree.top.getLink(0) }, metadata), nil)
}

// Close releases the loader, and the files of an unfinished load. Call it in every case, and before Open.
func (l *Loader) Close() error {
	for _, tree := range l.trees {
		tree.err = ErrClosed
	}
	return l.segments.RemoveUncommitted()
}
