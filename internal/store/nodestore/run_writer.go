package nodestore

import (
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// runWriter lets several goroutines load one tree. A run is some adjacent whole subtrees, and the runs of a store are numbered in the
// order of their trees and keys. Their leaves are written in any order, and their stubs wait in memory for all earlier runs.
type runWriter struct {
	loader *Loader

	// mutex guards the fields below, and the trees of loader.
	mutex sync.Mutex
	// loader has received the leaves of the first loadedCount runs.
	loadedCount int
	// waiting holds, by number, the later runs that have been written.
	waiting map[int]*leafRun
	// idleStreams holds the streams that no run is being written to.
	idleStreams []*segment.Stream
}

// leafRun is a run with the leaves that builder has written.
type leafRun struct {
	treeName string
	kind     trie.Kind
	builder  *leafBuilder
	leaves   []indexlog.Leaf
}

func newRunWriter(loader *Loader) *runWriter {
	return &runWriter{loader: loader, waiting: map[int]*leafRun{}}
}

// writeRun calls addEntries, which gives the builder each entry and finishes each subtree. After its error, the run can be written again.
func (w *runWriter) writeRun(number int, treeName string, kind trie.Kind, addEntries func(*leafRun) error) error {
	run, stream := &leafRun{treeName: treeName, kind: kind}, w.takeStream()
	run.builder = newLeafBuilder(treeName, kind, w.loader.selectLeafLimit(treeName), stream, func(next indexlog.Leaf) error {
		run.leaves = append(run.leaves, next)
		return nil
	})
	run.builder.writer.getFingerprinter = w.loader.schema.getFingerprinter
	err := addEntries(run)
	run.builder = nil
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idleStreams = append(w.idleStreams, stream)
	if err != nil || w.waiting[number] != nil || number < w.loadedCount {
		return err
	}
	w.waiting[number] = run
	return w.loadWaitingLocked()
}

func (w *runWriter) takeStream() *segment.Stream {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	last := len(w.idleStreams) - 1
	if last < 0 {
		return w.loader.segments.NewStream()
	}
	stream := w.idleStreams[last]
	w.idleStreams = w.idleStreams[:last]
	return stream
}

// loadWaitingLocked passes to the loader the leaves of each run that no missing run precedes.
func (w *runWriter) loadWaitingLocked() error {
	for run := w.waiting[w.loadedCount]; run != nil; run = w.waiting[w.loadedCount] {
		delete(w.waiting, w.loadedCount)
		w.loadedCount++
		tree := w.loader.Tree(run.treeName, run.kind)
		for index := 0; index < len(run.leaves) && tree.err == nil; index++ {
			tree.err = tree.index.addLeaf(run.leaves[index])
		}
		if err := tree.getError(); err != nil {
			return err
		}
	}
	return nil
}
