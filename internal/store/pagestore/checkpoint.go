package pagestore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// NeedsCheckpoint reports whether much disk space waits for a checkpoint to be freed, or whether a
// file is damaged or an eviction cannot write, which Checkpoint then reports.
func (s *Store) NeedsCheckpoint() bool {
	return s.cleaner.needsCheckpoint() || s.corruption.Load() != nil || s.cache.isBlocked.Load()
}

// CheckIntact returns the first damage that a read has met, which wraps ErrCorrupt, or nil.
func (s *Store) CheckIntact() error {
	if corruption := s.corruption.Load(); corruption != nil {
		return *corruption
	}
	return nil
}

// Checkpoint stores snapshot and metadata atomically and durably. It may run beside later batches.
// snapshot must not be older than the last checkpoint. After an error that checkpoint is intact,
// and the call can be repeated.
func (s *Store) Checkpoint(snapshot *Snapshot, metadata []byte) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	return s.checkpointLocked(snapshot, bytes.Clone(metadata))
}

func (s *Store) checkpointLocked(snapshot *Snapshot, metadata []byte) error {
	switch corruption := s.corruption.Load(); {
	case snapshot.store != s || snapshot.view != nil:
		return fmt.Errorf("snapshot %x belongs to a view or to another store", snapshot.Root())
	case snapshot.version < s.savedVersion:
		return fmt.Errorf("snapshot has version %d, expected at least that of the last checkpoint, %d", snapshot.version, s.savedVersion)
	case s.isClosed:
		return ErrClosed
	case corruption != nil:
		return fmt.Errorf("checkpoint: %w", *corruption)
	}
	removed := s.cleaner.listRemovable(snapshot.version)
	state, err := s.savePages(snapshot, metadata)
	if err == nil {
		err = s.segments.Commit(state, removed)
	}
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.savedVersion = snapshot.version
	s.metadata.Store(&metadata)
	s.cleaner.recordCheckpoint(removed)
	return nil
}

// savePages appends the unsaved pages of snapshot, and returns its state record. Until it returns,
// the pages of snapshot that later commits replace stay in memory, so it works in parallel and
// releases them tree by tree.
func (s *Store) savePages(snapshot *Snapshot, metadata []byte) ([]byte, error) {
	pin, err := snapshot.Pin()
	if err != nil {
		return nil, err
	}
	s.recycler.holdPages(snapshot.version+1, math.MaxUint64)
	pin.Release()
	defer s.recycler.holdPages(0, 0)
	var forks errgroup.Group
	forks.SetLimit(min(runtime.GOMAXPROCS(0)/2, maxCheckpointForkCount))
	roots := map[string]link{}
	for trees := sortTrees(snapshot.trees); len(trees) > 0; trees = trees[1:] {
		var remainingTags uint64
		for _, remaining := range trees {
			remainingTags |= engine.GetTreeTag(remaining.name)
		}
		s.recycler.holdPages(snapshot.version+1, remainingTags)
		tree := trees[0]
		saver := &pageSaver{store: s, treeName: tree.name, tag: engine.GetTreeTag(tree.name), forks: &forks}
		var children [maxChildCount]link
		if err := saver.saveChildren(tree.top, &children); err != nil {
			return nil, err
		}
		roots[tree.name] = children[0]
	}
	return encodeState(snapshot.trees, func(tree treeState) link { return roots[tree.name] }, metadata), nil
}

const maxCheckpointForkCount = 3

// pageSaver writes the unsaved pages of one tree, each after its children.
type pageSaver struct {
	store    *Store
	treeName string
	tag      uint64
	// forks limits the goroutines of all trees. It receives no error.
	forks   *errgroup.Group
	encoder pageEncoder
}

// saveChildren sets children to the links on disk of the children of the inner page p.
func (v *pageSaver) saveChildren(p *page, children *[maxChildCount]link) error {
	for index := range int(p.count) {
		if children[index] = p.getLink(index); !children[index].isOnDisk() {
			children[index].getPage().prefetch(0, headerBytes)
		}
	}
	var unsaved [maxChildCount]*page
	for index := range int(p.count) {
		if child := children[index].getPage(); child != nil {
			if children[index] = child.getSavedLink(); children[index] == 0 {
				unsaved[index] = child
				child.prefetch(-getHeaderOffset(child.height), min(int(child.allocatedBytes), usualInnerBytes))
			}
		}
	}
	if p.summarize(0, 0, int(p.count)).byteCount > v.store.options.ChunkBytes {
		return v.saveInParallel(unsaved, children)
	}
	for index, child := range unsaved[:p.count] {
		if child != nil {
			var err error
			if children[index], err = v.savePage(child); err != nil {
				return err
			}
		}
	}
	return nil
}

// saveInParallel saves each page on another goroutine if one is free.
func (v *pageSaver) saveInParallel(pages [maxChildCount]*page, result *[maxChildCount]link) error {
	links := *result
	var errs [maxChildCount]error
	var pending sync.WaitGroup
	for index, p := range pages {
		if p == nil {
			continue
		}
		pending.Add(1)
		save := func(saver *pageSaver) error {
			defer pending.Done()
			links[index], errs[index] = saver.savePage(p)
			return nil
		}
		if !p.isInner() || !v.forks.TryGo(func() error {
			return save(&pageSaver{store: v.store, treeName: v.treeName, tag: v.tag, forks: v.forks})
		}) {
			_ = save(v)
		}
	}
	pending.Wait()
	*result = links
	return errors.Join(errs[:]...)
}

// savePage returns the link of a new record of p. The cleaner and the evictor clear p.base when a record
// moves, and then p stays unsaved.
func (v *pageSaver) savePage(p *page) (link, error) {
	var children [maxChildCount]link
	base, stream := link(p.base.Load()), v.store.leafStream
	if p.isInner() {
		base, stream = savingMark, v.store.checkpointStream
		p.base.Store(uint64(base))
		if err := v.saveChildren(p, &children); err != nil {
			return 0, err
		}
	} else if base.isDelta() {
		// Each checkpoint that finds a new change repeats the earlier ones, so a long delta saves nothing.
		const maxDeltaDivisor = 3
		if delta := v.encoder.encodeDelta(v.treeName, p, base); maxDeltaDivisor*len(delta) < base.getLocation().GetLength() {
			location, err := v.store.checkpointStream.Append(delta, v.tag)
			if err != nil {
				return 0, err
			}
			p.delta.Store(uint64(newDiskLink(location) | deltaFlag))
			return newDiskLink(location) | deltaFlag, nil
		}
	}
	location, err := stream.Append(v.encoder.encodePage(v.treeName, p, &children), v.tag)
	if err != nil {
		return 0, err
	}
	p.base.CompareAndSwap(uint64(base), uint64(newDiskLink(location)))
	return newDiskLink(location), nil
}
