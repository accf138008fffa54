package nodestore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/formatv2"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openSegments opens the files in directory, and first migrates a store of an earlier format that it finds there.
func openSegments(directory string, options engine.Options) (*segment.Set, error) {
	if err := formatv1.CheckUnlocked(options.FS, directory); err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, err)
	}
	segments, err := segment.Open(directory, segment.Options{
		FS: options.FS, Format: segment.NodeFormat, Logger: options.Logger, SegmentBytes: options.SegmentBytes, AllowsTruncated: options.FetchSubtree != nil,
	})
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, err)
	}
	if options.OnLock != nil {
		if err := options.OnLock(); err != nil {
			return nil, errors.Join(err, segments.Close())
		}
	}
	m := migration{directory: directory, options: options, segments: segments}
	if err := m.run(); err != nil {
		return nil, errors.Join(fmt.Errorf("migrate store %q: %w", directory, err), segments.RemoveUncommitted())
	}
	return segments, nil
}

// migration rewrites a store of format 1 or 2 in its own directory.
//
// The new segments are written beside the old files. One replacement of the manifest changes the format, once the entries have given
// the old root, and only then are the old files removed. So a migration that is interrupted starts again, or finishes the removal.
type migration struct {
	directory string
	options   engine.Options
	segments  *segment.Set
}

// run does nothing to a store that has NodeFormat and no file of format 1.
func (m *migration) run() error {
	format1Names, err := formatv1.ListFiles(m.options.FS, m.directory)
	if err != nil {
		return err
	}
	switch hasState := len(m.segments.GetState()) > 0; {
	case hasState && m.segments.GetOpenedFormat() == segment.PageFormat:
		err = m.migrateFormat2()
	case !hasState && len(format1Names) > 0:
		err = m.migrateFormat1()
	}
	for index := 0; index < len(format1Names) && err == nil; index++ {
		err = m.options.FS.RemoveAll(m.options.FS.PathJoin(m.directory, format1Names[index]))
	}
	return err
}

// newWorkerGroup returns a group whose buffers fit in the cache, which is empty during a migration.
func (m *migration) newWorkerGroup() (*errgroup.Group, context.Context) {
	const bytesPerWorker = 16 << 20
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(max(min(2*runtime.GOMAXPROCS(0), int(m.options.CacheBytes/bytesPerWorker)), 1)) // Half of them may wait for the disk.
	return group, ctx
}

// replaceState commits the trees that copyTrees has loaded, in place of all present segments, if they have the root of state.
func (m *migration) replaceState(format int, state *formatv1.State, copyTrees func(*Loader) error) error {
	start := time.Now()
	m.options.Logger.Info(fmt.Sprintf("migrating the store from format %d", format), "directory", m.directory)
	var oldSegments []uint32
	for _, info := range m.segments.ListSealed() {
		oldSegments = append(oldSegments, info.Number)
	}
	m.options.EstimateTrees = state.ListTrees
	loader := newLoader(m.segments, m.options)
	if err := copyTrees(loader); err != nil {
		return err
	}
	if err := loader.finishExpecting(state.ComputeRoot(), engine.ErrCorrupt, state.Metadata, oldSegments); err != nil {
		return err
	}
	for _, number := range oldSegments {
		m.segments.Release(number)
	}
	m.options.Logger.Info("migrated the store", "duration", time.Since(start))
	return nil
}

// classifyEntryError marks the error of a stored entry that builder has refused as damage.
func classifyEntryError(builder *leafBuilder, err error) error {
	if err != nil && !builder.hasFailedWrite {
		return fmt.Errorf("%w: %w", engine.ErrCorrupt, err)
	}
	return err
}

func (m *migration) migrateFormat1() error {
	old, err := formatv1.Open(m.options.FS, m.directory)
	if err != nil {
		return err
	}
	defer old.Close()
	data, err := old.ReadState()
	if err != nil || len(data) == 0 {
		return err
	}
	if data[0] != 1 {
		return fmt.Errorf("%w: version is %d, expected 1", engine.ErrUnknownVersion, data[0])
	}
	state, err := formatv1.DecodeState(data[1:])
	if err != nil {
		return err
	}
	return m.replaceState(1, state, func(loader *Loader) error {
		if entry := m.options.Schema; entry != nil {
			if err := old.VisitEntries(entry.TreeName, loader.schema.addEntry); err != nil {
				return err
			}
		}
		group, _ := m.newWorkerGroup()
		for _, tree := range state.Trees {
			group.Go(func() error {
				target := loader.Tree(tree.Name, tree.Kind)
				if err := old.VisitEntries(tree.Name, func(key []byte, value trie.Value) error {
					return classifyEntryError(target.leaves, target.Add(key, value))
				}); err != nil {
					return err
				}
				return target.finish()
			})
		}
		return group.Wait()
	})
}

func (m *migration) migrateFormat2() error {
	state, err := formatv1.DecodeState(m.segments.GetState())
	if err != nil {
		return err
	}
	return m.replaceState(2, state, func(loader *Loader) error {
		if err := m.readSchemaOfFormat2(state, &loader.schema); err != nil {
			return err
		}
		return m.copyFormat2(state, newRunWriter(loader))
	})
}

func (m *migration) readSchemaOfFormat2(state *formatv1.State, schema *schemaReader) error {
	index := slices.IndexFunc(state.Trees, func(tree formatv1.Tree) bool { return schema.isSchemaTree(tree.Name) })
	if index < 0 {
		return nil
	}
	reader := formatv2.Reader{Segments: m.segments}
	subtrees, err := reader.ListSubtrees(state.Trees[index], m.options.ChunkBytes)
	for ; len(subtrees) > 0 && err == nil; subtrees = subtrees[1:] {
		err = reader.VisitEntries(subtrees[0], schema.addEntry)
	}
	return err
}

// copyFormat2 cuts the trees into subtrees of the size of a chunk, and copies those in parallel.
func (m *migration) copyFormat2(state *formatv1.State, runs *runWriter) error {
	readers := sync.Pool{New: func() any { return &formatv2.Reader{Segments: m.segments} }}
	lister := formatv2.Reader{Segments: m.segments}
	group, ctx := m.newWorkerGroup()
	runCount := 0
	for _, tree := range state.Trees {
		subtrees, err := lister.ListSubtrees(tree, m.options.ChunkBytes)
		if err != nil {
			return errors.Join(fmt.Errorf("tree %q: %w", tree.Name, err), group.Wait())
		}
		for _, subtree := range subtrees {
			if ctx.Err() != nil {
				return group.Wait()
			}
			number := runCount
			runCount++
			group.Go(func() error {
				reader := readers.Get().(*formatv2.Reader)
				defer readers.Put(reader)
				return runs.writeRun(number, tree.Name, tree.Kind, func(run *leafRun) error { return copySubtree(reader, subtree, run) })
			})
		}
	}
	return group.Wait()
}

func copySubtree(reader *formatv2.Reader, subtree formatv2.Page, run *leafRun) error {
	if err := reader.VisitEntries(subtree, func(key []byte, value trie.Value) error {
		err := engine.CheckKey(key)
		if err == nil {
			err = run.builder.addEntry(key, value)
		}
		return classifyEntryError(run.builder, err)
	}); err != nil {
		return fmt.Errorf("tree %q: %w", run.treeName, err)
	}
	return run.builder.finishSubtree()
}
