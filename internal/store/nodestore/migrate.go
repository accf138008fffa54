package nodestore

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/pagestore"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openSegments opens the files in directory, and first migrates a store of an earlier format that it finds there.
func openSegments(directory string, options engine.Options) (*segment.Set, error) {
	open := func() (*segment.Set, error) {
		return segment.Open(directory, segment.Options{FS: options.FS, Format: segment.NodeFormat, Logger: options.Logger, SegmentBytes: options.SegmentBytes})
	}
	var segments *segment.Set
	err := engine.ErrUnknownVersion
	if !hasFormat1Only(options.FS, directory) {
		segments, err = open()
	}
	if errors.Is(err, engine.ErrUnknownVersion) {
		if err := migrate(directory, options); err != nil {
			return nil, err
		}
		options.OnLock = nil // The page store has called it.
		segments, err = open()
	}
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, err)
	}
	if options.OnLock != nil {
		if err := options.OnLock(); err != nil {
			return nil, errors.Join(err, segments.Close())
		}
	}
	return segments, nil
}

// hasFormat1Only reports whether directory has files of format 1 and no manifest, so that segment.Open would take it for empty.
// One that cannot be listed fails there.
func hasFormat1Only(fileSystem vfs.FS, directory string) bool {
	names, _ := fileSystem.List(directory)
	return slices.ContainsFunc(names, formatv1.IsFileName) && !slices.Contains(names, segment.ManifestName)
}

// migrationBytesPerTree covers the buffers of one tree that is being migrated. The cache is empty meanwhile.
const migrationBytesPerTree = 16 << 20

// migrate rewrites the page store in directory, which calls Options.OnLock and migrates format 1 itself.
//
// The new segments are written beside the old ones. One replacement of the manifest changes the format and drops the old
// segments, once the root is the same. So a migration that is interrupted leaves the page store whole, and starts again.
func migrate(directory string, options engine.Options) (err error) {
	old, err := pagestore.Open(directory, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, old.Close()) }()
	start, segments := time.Now(), old.GetSegments()
	options.Logger.Info("migrating the store from format 2", "directory", directory)
	var oldSegments []uint32
	for _, info := range segments.ListSealed() {
		oldSegments = append(oldSegments, info.Number)
	}
	if segments.StartMigration(); len(segments.GetState()) == 0 {
		err = segments.Commit(nil, oldSegments)
	} else {
		err = copyTrees(old, newLoader(segments, options), oldSegments, options)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("migrate store %q from format 2: %w", directory, err), segments.RemoveUncommitted())
	}
	options.Logger.Info("migrated the store", "duration", time.Since(start))
	return nil
}

func copyTrees(old *pagestore.Store, loader *Loader, oldSegments []uint32, options engine.Options) error {
	view, err := old.OpenView()
	if err != nil {
		return err
	}
	defer view.Close()
	var group errgroup.Group
	group.SetLimit(max(min(runtime.GOMAXPROCS(0), int(options.CacheBytes/migrationBytesPerTree)), 1))
	for _, tree := range view.Snapshot().ListTrees() {
		group.Go(func() error {
			return loader.LoadTree(tree.Name, tree.Kind, func(add func(key []byte, value trie.Value) error) error {
				var addErr error
				scanErr := view.Tree(tree.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
					addErr = add(key, value)
					return addErr == nil
				})
				return cmp.Or(scanErr, addErr)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return loader.finishExpecting(view.Root(), engine.ErrCorrupt, view.Metadata(), oldSegments)
}
