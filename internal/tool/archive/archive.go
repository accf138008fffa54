// Package archive keeps incremental snapshots and the blocks of a cluster in an object store, and restores any of their states.
//
//	snapshots/SEQUENCE     the index of a snapshot: its certificate, its manifest, and the layers of each subtree
//	layers/SEQUENCE/SHA256 a chunk of package transfer for one subtree, which may refer to the entries of the layer before it
//	blocks/FIRST-LAST      consecutive blocks; the name ends with "-certified" if the last has its certificate
//
// An earlier release named a layer layers/SEQUENCE-SHA256. Each object is one Zstandard frame with a checksum. No operation takes a lock, so none is left behind by a crash. These rules
// make concurrent and interrupted ones safe:
//
//  1. Snapshot N+1 refers only to layers of snapshot N and to its own, which have its sequence number.
//  2. Its index is written last, and only if that name is free. So one of two concurrent writers fails.
//  3. Pruning keeps the newest snapshot and all layers with a later sequence number, and deletes an index before its layers.
//  4. Committed blocks never differ, so their objects may overlap and be written again.
//
// See journal/archive.md.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
)

// maxObjectBytes bounds the memory that a damaged frame header can claim. An index has 140 MB for each TB of state, and up to 2.3 GB with the longest chains.
const maxObjectBytes = 4 << 30

// maxWorkerCount bounds the subtrees in memory.
const maxWorkerCount = 8

// ErrDamaged is wrapped by the error for an object that is missing or has wrong content.
var ErrDamaged = errors.New("the archive is damaged")

// The options are constant and valid, so neither constructor fails.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(maxWorkerCount))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(maxWorkerCount), zstd.WithDecoderMaxMemory(maxObjectBytes))
		return decoder
	})
)

// Archive is the archive of one cluster. It trusts no object: each is verified from genesis.
type Archive struct {
	objects objectstore.Store
	roster  *membership.Roster
	genesis *checkpoint.Chain
}

// Open returns the archive at location, which may be empty or absent. Only the genesis of roster matters.
func Open(location string, roster *membership.Roster) (*Archive, error) {
	objects, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	genesis, err := checkpoint.NewChain(roster)
	return &Archive{objects, roster, genesis}, err
}

func compressObject(content []byte) []byte { return getEncoder().EncodeAll(content, nil) }

// readObject returns the decompressed content of an object.
func (a *Archive) readObject(ctx context.Context, name string) ([]byte, error) {
	compressed, err := a.objects.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: object %s is missing", ErrDamaged, name)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %s: %w", name, err)
	}
	content, err := getDecoder().DecodeAll(compressed, nil)
	if err == nil && len(content) == 0 {
		err = errors.New("it is empty")
	}
	return content, wrapDamage(name, err)
}

// wrapDamage returns the error for an object whose content has caused err, or nil.
func wrapDamage(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: object %s: %w", ErrDamaged, name, err)
}

// runConcurrently calls run for each index below count, until one call fails.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	// A worker also waits for the object store.
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), maxWorkerCount))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
