// Package storage keeps the Merkle trees of a replica.
package storage

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// Options configures a store. The zero value is valid.
type Options struct {
	// CacheBytes bounds the memory of cached pages and disk blocks. 0 selects a default.
	CacheBytes int64
	// FS is the file system; nil selects the operating system's. Tests pass vfs.NewMem().
	FS vfs.FS
	// Logger receives background errors; nil discards them.
	Logger *slog.Logger
}

// Store is a durable sequence of snapshots.
type Store struct{}

// Open opens the store in directory at its last checkpoint, or creates an empty one.
func Open(directory string, options Options) (*Store, error) { panic("unimplemented") }

// Close releases the store. It writes no checkpoint.
func (s *Store) Close() error { panic("unimplemented") }

// Latest returns the snapshot of the last commit.
func (s *Store) Latest() *Snapshot { panic("unimplemented") }

// Metadata returns the metadata of the last checkpoint, or nil if there is none.
func (s *Store) Metadata() []byte { panic("unimplemented") }

// NewBatch starts a batch on the latest snapshot. A batch that is never committed has no effect.
func (s *Store) NewBatch() *Batch { panic("unimplemented") }

// Checkpoint stores snapshot and metadata atomically and durably. It may run beside later batches.
func (s *Store) Checkpoint(snapshot *Snapshot, metadata []byte) error { panic("unimplemented") }

// NeedsCheckpoint reports whether unsaved pages, which cannot be evicted, fill their share of the cache.
func (s *Store) NeedsCheckpoint() bool { panic("unimplemented") }

// Preload reads pages in parallel until all are in memory or the cache is full. Run it in the background.
func (s *Store) Preload(ctx context.Context) error { panic("unimplemented") }

// Purge removes from disk the values that keys of tree had before the last checkpoint.
func (s *Store) Purge(ctx context.Context, tree string, keys [][]byte) error { panic("unimplemented") }

// Statistics holds a store's gauges and counters.
type Statistics struct {
	ResidentBytes, DirtyBytes, DiskBytes, CompactionDebtBytes int64
	PageLoadCount                                             int64
}

// GetStatistics returns the current statistics.
func (s *Store) GetStatistics() Statistics { panic("unimplemented") }

// Snapshot is an immutable state. It is safe for concurrent use and needs no release, but it
// retains the pages that later commits replace, so drop references to old snapshots.
type Snapshot struct{}

// Root returns the state root.
func (s *Snapshot) Root() trie.Hash { panic("unimplemented") }

// Tree returns the tree with this name, which is empty if it does not exist.
func (s *Snapshot) Tree(name string) Tree { panic("unimplemented") }

// Tree reads one tree of a snapshot. Keys and values that it returns are read-only and stay valid.
type Tree struct{}

// Get returns the value of key.
func (t Tree) Get(key []byte) (value trie.Value, found bool, err error) { panic("unimplemented") }

// Scan calls visit for the entries of r in order, until it returns false.
func (t Tree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	panic("unimplemented")
}

// Aggregate returns the aggregate of r. Count is valid for every kind of tree.
func (t Tree) Aggregate(r trie.Range) (trie.Aggregate, error) { panic("unimplemented") }

// Prefetch loads the pages that hold keys, with concurrent disk reads.
func (t Tree) Prefetch(keys [][]byte) error { panic("unimplemented") }

// Batch is a set of changes to the latest snapshot.
type Batch struct{}

// Tree returns the changes to one tree. Different trees may be used from different goroutines.
func (b *Batch) Tree(name string, kind trie.Kind) *BatchTree { panic("unimplemented") }

// Commit hashes the changes and makes the result the latest snapshot.
func (b *Batch) Commit() (*Snapshot, error) { panic("unimplemented") }

// BatchTree reads and changes one tree. Reads see the batch's changes, and their results stay valid.
type BatchTree struct{ Tree }

// Put sets key to value, and copies both. Commit reports an invalid key.
func (t *BatchTree) Put(key []byte, value trie.Value) { panic("unimplemented") }

// Delete removes key if it exists.
func (t *BatchTree) Delete(key []byte) { panic("unimplemented") }

// DeleteRange removes the entries of r.
func (t *BatchTree) DeleteRange(r trie.Range) error { panic("unimplemented") }

// Prover is a trie.Reader over a snapshot that proves what was read. The zero value is ready for Reset.
type Prover struct{ trie.Reader }

// Reset starts a new proof. Call Reset(nil) before a prover is pooled.
func (p *Prover) Reset(snapshot *Snapshot) { panic("unimplemented") }

// AppendProof appends the proof of the reads since Reset.
func (p *Prover) AppendProof(destination []byte) ([]byte, error) { panic("unimplemented") }

// Loader builds a new store from sorted entries.
type Loader struct{}

// NewLoader creates a store in directory, which holds none.
func NewLoader(directory string, options Options) (*Loader, error) { panic("unimplemented") }

// Tree starts a tree. Different trees may be loaded from different goroutines.
func (l *Loader) Tree(name string, kind trie.Kind) *TreeLoader { panic("unimplemented") }

// Finish ends all trees, writes the checkpoint and returns its root.
func (l *Loader) Finish(metadata []byte) (trie.Hash, error) { panic("unimplemented") }

// Close releases the loader. Call it in every case, and before Open.
func (l *Loader) Close() error { panic("unimplemented") }

// TreeLoader receives the entries of one tree.
type TreeLoader struct{}

// Add appends an entry, and copies it. Keys strictly increase.
func (t *TreeLoader) Add(key []byte, value trie.Value) error { panic("unimplemented") }

// View is a checkpoint that stays readable until Close. It bypasses the cache, and is safe for concurrent use.
type View struct{}

// OpenView retains the last checkpoint.
func (s *Store) OpenView() (*View, error) { panic("unimplemented") }

// Root returns the state root.
func (v *View) Root() trie.Hash { panic("unimplemented") }

// Metadata returns the checkpoint's metadata.
func (v *View) Metadata() []byte { panic("unimplemented") }

// Tree returns the tree with this name.
func (v *View) Tree(name string) Tree { panic("unimplemented") }

// Manifest returns the description of the chunks, for NewImporter. It depends on this store's page
// layout, but AppendChunk of any store with the same root can serve its chunks.
func (v *View) Manifest() ([]byte, error) { panic("unimplemented") }

// AppendChunk appends the chunk, of about 4 MiB, that request names. request may be untrusted.
func (v *View) AppendChunk(destination, request []byte) ([]byte, error) { panic("unimplemented") }

// Verify recomputes every hash from the stored entries, in parallel.
func (v *View) Verify(ctx context.Context) error { panic("unimplemented") }

// Close releases the checkpoint.
func (v *View) Close() error { panic("unimplemented") }

// ListChunkRequests verifies manifest against root and returns the request of each chunk.
func ListChunkRequests(root trie.Hash, manifest []byte) ([][]byte, error) { panic("unimplemented") }

// Importer builds a new store from chunks.
type Importer struct{}

// NewImporter verifies manifest against root and creates a store in directory, which holds none.
func NewImporter(directory string, options Options, root trie.Hash, manifest []byte) (*Importer, error) {
	panic("unimplemented")
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent
// and have any order. After ErrInvalidChunk, the chunk can be added again from another source.
func (i *Importer) AddChunk(index int, chunk []byte) error { panic("unimplemented") }

// Finish writes the checkpoint. It fails if a chunk is missing.
func (i *Importer) Finish(metadata []byte) error { panic("unimplemented") }

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { panic("unimplemented") }
