package pagestore

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// migrationBytesPerTree covers the buffers of one tree that is being migrated. The cache is empty meanwhile.
const migrationBytesPerTree = 8 << 20

// openSegments opens the files in directory, and migrates a store of format 1 that it finds there.
//
// The new files are written beside the old ones. Those are removed only once a checkpoint with the same
// root is durable, so a migration that is interrupted starts again or finishes the removal.
func openSegments(directory string, options Options) (*segment.Set, error) {
	if err := formatv1.CheckUnlocked(options.FS, directory); err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, err)
	}
	segments, err := segment.Open(directory, segment.Options{FS: options.FS, Format: segment.PageFormat, Logger: options.Logger, SegmentBytes: options.SegmentBytes})
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", directory, err)
	}
	if options.OnLock != nil {
		if err := options.OnLock(); err != nil {
			return nil, errors.Join(err, segments.Close())
		}
	}
	oldNames, err := formatv1.ListFiles(options.FS, directory)
	if err == nil && len(oldNames) > 0 && len(segments.GetState()) == 0 {
		err = migrateFormat1(directory, options, segments)
	}
	for index := 0; index < len(oldNames) && err == nil; index++ {
		err = options.FS.RemoveAll(options.FS.PathJoin(directory, oldNames[index]))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("migrate store %q from format 1: %w", directory, err), segments.RemoveUncommitted())
	}
	return segments, nil
}

func migrateFormat1(directory string, options Options, segments *segment.Set) error {
	old, err := formatv1.Open(options.FS, directory)
	if err != nil {
		return err
	}
	defer old.Close()
	state, err := old.ReadState()
	if err != nil || len(state) == 0 {
		return err
	}
	if state[0] != 1 {
		return fmt.Errorf("%w: version is %d, expected 1", ErrUnknownVersion, state[0])
	}
	oldTrees, metadata, err := decodeState(state[1:], subtreeForm)
	if err != nil {
		return err
	}
	start := time.Now()
	options.Logger.Info("migrating the store from format 1", "directory", directory)
	loader := newLoader(segments, options)
	var group errgroup.Group
	group.SetLimit(max(min(runtime.GOMAXPROCS(0), int(options.CacheBytes/migrationBytesPerTree)), 1))
	for name, tree := range oldTrees {
		group.Go(func() error {
			target := loader.Tree(name, tree.kind)
			err := old.VisitEntries(name, target.Add)
			if target.err != nil && !target.builder.hasFailedWrite {
				return fmt.Errorf("%w: %w", ErrCorrupt, err)
			} else if err != nil {
				return err
			}
			return target.finish()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := loader.finishExpecting(newDirectory(oldTrees).Root(), ErrCorrupt, metadata); err != nil {
		return err
	}
	options.Logger.Info("migrated the store", "duration", time.Since(start))
	return nil
}
