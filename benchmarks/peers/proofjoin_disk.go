package main

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// checkpointInterval is about that of a replica under load.
const checkpointInterval = 5 * time.Second

// proofjoinDiskSystem has the cache of a replica with the same memory. Unlike a replica, it does not execute a block during the
// commit of the previous one.
type proofjoinDiskSystem struct{ editSchema func(*schema.Definition) }

func getCacheBytes(memoryBytes int64) int64 {
	return config.Settings{Memory: config.ByteSize(memoryBytes)}.WithDefaults().GetCacheBytes()
}

func (p proofjoinDiskSystem) loadDataset(directory string, data *dataset, memoryBytes int64) error {
	s, err := newProofjoinStore(p.editSchema)
	if err != nil {
		return err
	}
	_, err = bulkload.Load(context.Background(), directory, s.schema, s.listShards(data), bulkload.Options{CacheBytes: getCacheBytes(memoryBytes)})
	return err
}

// proofjoinDiskWriter writes checkpoints beside the blocks.
type proofjoinDiskWriter struct {
	*proofjoinStore
	checkpoints    errgroup.Group
	checkpointTime time.Time
}

func (p proofjoinDiskSystem) openWriter(directory string, memoryBytes int64, blockCount int) (diskWriter, error) {
	s, err := newProofjoinStore(p.editSchema)
	if err != nil {
		return nil, err
	}
	s.preparedBlockCount = uint64(blockCount)
	debug.SetMemoryLimit(memoryBytes - getCacheBytes(memoryBytes)) // The cache is outside the Go heap.
	if s.store, err = store.Open(directory, store.Options{CacheBytes: getCacheBytes(memoryBytes)}); err != nil {
		return nil, err
	}
	if s.machine, err = state.NewMachine(s.store, state.Options{}); err != nil {
		return nil, errors.Join(err, s.store.Close())
	}
	w := &proofjoinDiskWriter{proofjoinStore: s, checkpointTime: time.Now()}
	w.checkpoints.SetLimit(1)
	return w, nil
}

func (w *proofjoinDiskWriter) PrepareBlock(likes []like) (func() error, error) {
	apply, err := w.proofjoinStore.PrepareBlock(likes)
	return func() error {
		for w.startCheckpointIfDue(); w.store.IsFull(w.store.Latest()); w.startCheckpointIfDue() {
			time.Sleep(time.Millisecond)
		}
		return apply()
	}, err
}

func (w *proofjoinDiskWriter) startCheckpointIfDue() {
	if (time.Since(w.checkpointTime) > checkpointInterval || w.store.NeedsCheckpoint()) && w.checkpoints.TryGo(w.writeCheckpoint) {
		w.checkpointTime = time.Now()
	}
}

func (w *proofjoinDiskWriter) writeCheckpoint() error {
	for {
		if err := w.store.Checkpoint(w.store.Latest(), nil); !errors.Is(err, store.ErrExpired) {
			return err
		}
	}
}

func (w *proofjoinDiskWriter) Close() error {
	err := errors.Join(w.checkpoints.Wait(), w.writeCheckpoint())
	w.machine.Close()
	return errors.Join(err, w.store.Close())
}
