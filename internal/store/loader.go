package store

import (
	"errors"
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Loader builds a new store from sorted entries, in bounded memory. The store stays empty until Finish.
type Loader struct {
	disk   *disk
	limits pageLimits
	mutex  sync.Mutex // Guards trees.
	trees  map[string]*TreeLoader
}

// NewLoader creates a store in directory, which holds none.
func NewLoader(directory string, options Options) (*Loader, error) {
	options = options.withDefaults()
	if err := checkManifestSpace(options.FS, directory, 0); err != nil {
		return nil, err
	}
	disk, err := openDisk(directory, options)
	if err != nil {
		return nil, err
	}
	trees, metadata, err := disk.readState(nil)
	if err == nil && (len(trees) > 0 || metadata != nil) {
		err = fmt.Errorf("directory %q holds a checkpoint, expected no store", directory)
	}
	if err != nil {
		return nil, errors.Join(err, disk.close())
	}
	return &Loader{disk: disk, limits: options.limits, trees: map[string]*TreeLoader{}}, nil
}

// TreeLoader receives the entries of one tree.
type TreeLoader struct {
	builder *treeBuilder
	// minHeight is the height of the first pages that the builder writes.
	minHeight uint16
	// err is the first error, which Finish reports too.
	err error
}

// Tree returns the loader of one tree. Different trees may be loaded from different goroutines.
func (l *Loader) Tree(name string, kind trie.Kind) *TreeLoader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.trees[name] == nil {
		l.trees[name] = &TreeLoader{builder: l.newBuilder(name, kind), err: checkTree(name, kind)}
	}
	return l.trees[name]
}

func (l *Loader) newBuilder(name string, kind trie.Kind) *treeBuilder {
	return &treeBuilder{disk: l.disk, name: name, kind: kind, limits: l.limits}
}

// Add appends an entry, and copies it. Keys strictly increase.
func (t *TreeLoader) Add(key []byte, value trie.Value) error {
	if t.err == nil {
		t.err = errors.Join(checkKey(key), checkValue(value))
	}
	if t.err == nil {
		t.err = t.builder.addEntry(key, value)
	}
	return t.getError()
}

func (t *TreeLoader) getError() error {
	if t.err != nil {
		return fmt.Errorf("load tree %q: %w", t.builder.name, t.err)
	}
	return nil
}

// finish returns the tree and the paths of its tables.
func (t *TreeLoader) finish() (tree treeState, paths []string, err error) {
	var roots []item
	if t.err == nil {
		roots, t.err = t.builder.finishSubtree(t.minHeight)
	}
	if t.err == nil {
		paths, t.err = t.builder.finishTables()
	}
	if tree = (treeState{name: t.builder.name, kind: t.builder.kind}); len(roots) > 0 {
		tree.top = buildTopPage(tree.kind, roots[0])
	}
	return tree, paths, t.getError()
}

// Finish ends all trees, writes the checkpoint and returns its root.
func (l *Loader) Finish(metadata []byte) (trie.Hash, error) {
	trees, paths, err := l.finishTrees()
	if err != nil {
		return trie.Hash{}, err
	}
	return newDirectory(trees).Root(), l.ingest(paths, trees, metadata)
}

func (l *Loader) ingest(paths []string, trees map[string]treeState, metadata []byte) error {
	if err := checkManifestSpace(l.disk.options.FS, l.disk.stagingDirectory, len(paths)); err != nil {
		return err
	}
	return l.disk.ingest(paths, trees, metadata)
}

func (l *Loader) finishTrees() (trees map[string]treeState, paths []string, err error) {
	trees = map[string]treeState{}
	for name, loader := range l.trees {
		tree, treePaths, err := loader.finish()
		if err != nil {
			return nil, nil, err
		}
		if paths = append(paths, treePaths...); tree.top != nil {
			trees[name] = tree
		}
		loader.err = ErrClosed
	}
	return trees, paths, nil
}

// Close releases the loader. Call it in every case, and before Open.
func (l *Loader) Close() error {
	for _, tree := range l.trees {
		tree.builder.abort()
		tree.err = ErrClosed
	}
	return l.disk.close()
}
