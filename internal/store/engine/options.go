// Package engine has what the packages of the store share: its options, errors and plain types, the limits of its
// input, and the means by which it limits readers and tracks snapshots.
package engine

import (
	"cmp"
	"context"
	"hash/crc32"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 1 << 30

// Options configures a store. The zero value is valid.
type Options struct {
	// CacheBytes bounds the memory of all trees. 0 selects DefaultCacheBytes beside the resident index. A part is for what
	// only older snapshots hold, which the caller limits through ExpireBefore and IsFull.
	CacheBytes int64
	// FS is the file system; nil selects the operating system's. Tests pass vfs.NewMem().
	FS vfs.FS
	// Logger receives background errors; nil discards them.
	Logger *slog.Logger
	// FetchSubtree, unless nil, lets the store repair damage. It passes request to Store.ReadSubtree of other stores, and their
	// responses to accept, one at a time, until that returns nil. It returns an error if none is accepted before ctx ends.
	FetchSubtree func(ctx context.Context, request []byte, accept func(response []byte) error) error
	// OnLock, unless nil, runs once Open has locked the directory, and before a migration. Its error fails Open.
	OnLock func() error
	// EstimateTrees, unless nil, gives a loader the final sizes of all trees, as far as they are known when it starts one. It can then cut
	// the leaves for CacheBytes, which saves the store a merge of them.
	EstimateTrees func() []TreeSize
	// Schema, unless nil, lets an import or a migration write fingerprints.
	Schema *SchemaEntry

	// The remaining fields are 0 outside tests, which get deep trees, many chunks and segments, and parallel updates from
	// few entries. EngineLimits has the type that the engine defines for the sizes of its structures.
	EngineLimits    any
	ChunkBytes      uint64
	SegmentBytes    int64
	ForkChangeCount int
}

// WithDefaults returns o with the defaults that do not depend on the engine.
func (o Options) WithDefaults() Options {
	if o.CacheBytes <= 0 {
		o.CacheBytes = DefaultCacheBytes
	}
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	// Several chunks are in memory at once, beside the cache.
	o.ChunkBytes = cmp.Or(o.ChunkBytes, uint64(min(max(o.CacheBytes/64, 1<<20), 8<<20)))
	return o
}

// GetTreeTag returns the segment tag of the records of a tree.
func GetTreeTag(name string) uint64 {
	return 1 << (crc32.ChecksumIEEE([]byte(name)) % 64)
}
