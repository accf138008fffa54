// Package bulkload derives every tree of a state from its documents by external sorting, in
// parallel and in bounded memory. It shares no join logic with the state machine, so it also serves
// to check a stored state.
package bulkload

import (
	"context"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Shard is a sequence of documents. It may reuse a document's bytes for the next one. Shards are read
// in parallel. A document replaces one with the same key from earlier in its shard or in an earlier shard.
type Shard = iter.Seq2[schema.Document, error]

// Progress counts the work of a load or a check.
type Progress struct {
	DocumentsRead int64
	// EntriesDone approaches EntriesEstimated, which grows while documents are read.
	EntriesDone, EntriesEstimated int64
}

// Options configures Load and Check.
type Options struct {
	// Metadata is stored with the checkpoint that Load writes.
	Metadata []byte
	// StartsChangeStream makes Load add an empty change stream, which is then complete from the first block.
	StartsChangeStream bool
	// Now, unless zero, is the latest block time that a document may have.
	Now time.Time
	// OnProgress, if not nil, is called repeatedly, from one goroutine at a time.
	OnProgress func(Progress)
	// OnDeletedOwner, if not nil, receives each account whose deletion is done and that owns a document, as after a
	// change of an owner field. Load stores that deletion as running.
	OnDeletedOwner func(owner string)
	// OnViolation, if not nil, receives each ErrFutureBlockTime and ErrDeletedDocument, which then is no failure.
	// Imports of rules version 1 could store such documents. It is called from one goroutine at a time.
	OnViolation func(error)
	// SortBufferBytes is the size of one sort buffer, of which each core uses about three.
	// 0 selects 16 MiB.
	SortBufferBytes int
	// CacheBytes is the store.Options.CacheBytes with which the store will be opened, or 0 if that is not known.
	CacheBytes int64

	// stored is set by Check.
	stored TreeSource
	// activityPart is the schema.ActivityPart of the state.
	activityPart []byte
	// storedBytesTrees is listStoredBytesTrees of the state.
	storedBytesTrees map[string]string
	// onEstimate is set by Load. It receives about the sizes of the indexes, before the first tree is derived.
	onEstimate func([]store.TreeSize)
}

// Result describes a loaded state.
type Result struct {
	Root trie.Hash
	// DocumentCount does not include replaced documents.
	DocumentCount int64
}

// Load writes a new store in directory that holds dataSchema and the documents of shards. Its trees
// equal those of writing the documents one by one, except that no tier of a copy lags. Temporary files use the same directory.
func Load(ctx context.Context, directory string, dataSchema *schema.Schema, shards []Shard, options Options) (Result, error) {
	genesis, err := catalog.New(dataSchema)
	if err != nil {
		return Result{}, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Result{}, err
	}
	options.activityPart, options.storedBytesTrees = genesis.EncodeActivityPart(), listStoredBytesTrees(genesis)
	var sizes []store.TreeSize
	options.onEstimate = func(estimated []store.TreeSize) { sizes = estimated }
	loader, err := store.NewLoader(directory, store.Options{CacheBytes: options.CacheBytes, EstimateTrees: func() []store.TreeSize { return sizes }})
	if err != nil {
		return Result{}, err
	}
	defer loader.Close()
	if err := loader.Tree(schema.Tree, trie.Plain).Add([]byte(schema.TreeKey), genesis.Encode()); err != nil {
		return Result{}, err
	}
	if options.StartsChangeStream {
		if err := loader.Tree(changes.Tree, trie.Plain).Add([]byte(changes.StatusKey), changes.Status{}.NewValue()); err != nil {
			return Result{}, err
		}
	}
	documentCount, err := deriveTrees(ctx, directory, genesis.Active, shards, options, func(tree derivedTree) error {
		loader.Tree(tree.name, tree.kind).SetFingerprinter(state.NewFingerprinter(genesis))
		return loader.LoadTree(tree.name, tree.kind, tree.visitEntries)
	})
	if err != nil {
		return Result{}, fmt.Errorf("bulk load: %w", err)
	}
	root, err := loader.Finish(options.Metadata)
	if err != nil {
		return Result{}, err
	}
	return Result{root, documentCount}, loader.Close()
}
