package nodestore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Loader builds a new store from sorted entries, in bounded memory. The store stays empty until Finish.
type Loader struct {
	segments    *segment.Set
	options     engine.Options
	limits      Limits
	indexStream *segment.Stream
	// schema is given its entry only by a migration.
	schema schemaReader
	mutex  sync.Mutex // Guards trees.
	trees  map[string]*TreeLoader
}

// NewLoader creates a store in directory, which holds none.
func NewLoader(directory string, options engine.Options) (*Loader, error) {
	options = resolveOptions(options)
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	if len(segments.GetState()) > 0 {
		return nil, errors.Join(fmt.Errorf("directory %q holds a checkpoint, expected no store", directory), segments.Close())
	}
	return newLoader(segments, options), nil
}

func newLoader(segments *segment.Set, options engine.Options) *Loader {
	return &Loader{
		segments: segments, options: options, limits: getLimits(options), indexStream: segments.NewIndexStream(),
		schema: schemaReader{entry: options.Schema}, trees: map[string]*TreeLoader{},
	}
}

func (l *Loader) selectLeafLimit(treeName string) node.SizeLimit {
	var raised leafLimits
	if l.options.EstimateTrees != nil {
		// The margin keeps a low estimate, or the first writes, from starting a merge of what was just written.
		raised = l.limits.raiseLeafLimits(nil, l.options.EstimateTrees(), l.options.CacheBytes*7/8)
	}
	return l.limits.getLeafLimit(raised, treeName)
}

// TreeLoader receives the entries of one tree.
type TreeLoader struct {
	name string
	// leaves and index are nil once the tree is finished, which frees their buffers and sets result.
	leaves *leafBuilder
	index  *indexBuilder
	result indexlog.Tree
	// err is the first error, which Finish reports too.
	err error
}

// Tree returns the loader of one tree. Different trees may be loaded from different goroutines.
func (l *Loader) Tree(name string, kind trie.Kind) *TreeLoader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.trees[name] == nil {
		index := newIndexBuilder(name, kind, l.limits.PartitionStubCount, l.indexStream)
		leaves := newLeafBuilder(name, kind, l.selectLeafLimit(name), l.segments.NewStream(), index.addLeaf)
		leaves.writer.getFingerprinter = l.schema.getFingerprinter
		l.trees[name] = &TreeLoader{name: name, leaves: leaves, index: index, err: engine.CheckTree(name, kind)}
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

// Add appends an entry, and copies it. Keys strictly increase.
func (t *TreeLoader) Add(key []byte, value trie.Value) error {
	if t.err == nil {
		t.err = cmp.Or(engine.CheckKey(key), engine.CheckValue(value))
	}
	if t.err == nil {
		t.err = t.leaves.addEntry(key, value)
	}
	return t.getError()
}

func (t *TreeLoader) getError() error {
	if t.err != nil {
		return fmt.Errorf("load tree %q: %w", t.name, t.err)
	}
	return nil
}

// finish writes the last records of the tree. A repeated call has no effect.
func (t *TreeLoader) finish() error {
	if t.leaves == nil {
		return nil
	}
	if t.err == nil {
		t.err = t.leaves.finishSubtree()
	}
	if t.err == nil {
		t.err = t.index.cutter.finish()
	}
	if err := t.getError(); err != nil {
		return err
	}
	stream := t.leaves.stream
	*t = TreeLoader{name: t.name, result: t.index.tree, err: engine.ErrClosed}
	return stream.Finish()
}

// finishTrees ends all trees, and returns the state of the checkpoint.
func (l *Loader) finishTrees(metadata []byte) (*indexlog.State, error) {
	state := &indexlog.State{Metadata: metadata}
	for _, name := range slices.Sorted(maps.Keys(l.trees)) {
		tree := l.trees[name]
		if err := tree.finish(); err != nil {
			return nil, err
		}
		if len(tree.result.Partitions) > 0 {
			state.Trees = append(state.Trees, tree.result)
		}
	}
	return state, l.segments.FinishStreams()
}

// Finish ends all trees, writes the checkpoint and returns its root.
func (l *Loader) Finish(metadata []byte) (trie.Hash, error) {
	state, err := l.finishTrees(metadata)
	if err != nil {
		return trie.Hash{}, err
	}
	return state.ComputeRoot(), l.segments.Commit(state.Encode(), nil)
}

// finishExpecting is Finish that fails with mismatch, and writes no checkpoint, unless the root is expected.
func (l *Loader) finishExpecting(expected trie.Hash, mismatch error, metadata []byte, removedSegments []uint32) error {
	state, err := l.finishTrees(metadata)
	if err != nil {
		return err
	}
	if actual := state.ComputeRoot(); actual != expected {
		return fmt.Errorf("%w: state has root %x, expected %x", mismatch, actual, expected)
	}
	return l.segments.Commit(state.Encode(), removedSegments)
}

// Close releases the loader, and the files of an unfinished load. Call it in every case, and before Open.
func (l *Loader) Close() error {
	for _, tree := range l.trees {
		tree.err = engine.ErrClosed
	}
	return l.segments.RemoveUncommitted()
}
