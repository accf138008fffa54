package nodestore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Importer brings the closed store in a directory, which may be empty, to another state. It reuses each partition, leaf and
// entry that the directory has, so its cost follows the difference.
//
// Invariant: it only appends records until Finish, so the store opens at its last checkpoint after any crash, and never at a
// mixture. Saved progress lies beside that checkpoint, and serves the next import of any state.
type Importer struct {
	segments    *segment.Set
	limits      Limits
	leafLimits  leafLimits
	indexStream *segment.Stream
	root        trie.Hash
	plans       []transfer.Plan
	// saved is the state that the directory had, and savedSegments its segments.
	saved          *indexlog.State
	savedSegments  []segment.Info
	reopenSegments func() (*segment.Set, error)
	base           importBase
	// schema reads the chunks with the indexes schemaChunks.
	schema       schemaReader
	schemaChunks []int

	// mutex guards the fields below.
	mutex sync.Mutex
	// results has the partitions of each of plans, or nil.
	results [][]*indexlog.Partition
	// needsWholeChunk is set for a plan whose listing or narrowed request was invalid, which an overlong listing or a collision of
	// fingerprints can cause, and for schemaChunks.
	needsWholeChunk []bool
	// storedCount counts the results, and savedCount those of the last SaveProgress.
	storedCount, savedCount int
	idleBuilders            []*chunkBuilder
}

// ChunkSource answers the requests of an Importer with the methods of a View whose names start with Append.
type ChunkSource interface {
	FetchListing(request []byte) ([]byte, error)
	FetchChunk(request []byte) ([]byte, error)
}

// NewImporter verifies manifest against root, and opens or creates the store in directory.
// The root does not cover the last bits of a manifest's ids, so a manifest whose chunk fails from
// every source should be replaced by another store's.
func NewImporter(directory string, options engine.Options, root trie.Hash, manifest []byte) (*Importer, error) {
	plans, err := transfer.PlanChunks(root, manifest)
	if err != nil {
		return nil, err
	}
	options = resolveOptions(options)
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	saved, err := indexlog.DecodeState(segments.GetState())
	if err != nil {
		return nil, errors.Join(err, segments.Close())
	}
	limits := getLimits(options)
	i := &Importer{
		segments: segments, limits: limits, leafLimits: limits.raiseLeafLimits(nil, transfer.SumTreeSizes(plans), options.CacheBytes), indexStream: segments.NewIndexStream(),
		root: root, plans: plans, saved: saved, base: importBase{segments: segments, state: indexlog.State{Trees: saved.Trees}},
		savedSegments: segments.ListSealed(), reopenSegments: func() (*segment.Set, error) { return openSegments(directory, options) },
		results: make([][]*indexlog.Partition, len(plans)), needsWholeChunk: make([]bool, len(plans)),
	}
	i.schema.entry = options.Schema
	for index, plan := range plans {
		if i.schema.isSchemaTree(plan.TreeName) {
			i.schemaChunks, i.needsWholeChunk[index] = append(i.schemaChunks, index), true
		}
	}
	if len(saved.Progress) > 0 {
		i.base.state.Trees = saved.Progress
	}
	return i, nil
}

// Metadata returns that of the directory's last checkpoint. It is empty if there is none.
func (i *Importer) Metadata() []byte { return i.saved.Metadata }

// DistrustBase makes i read and check each leaf that it reuses, for a store with damage. It precedes all chunks.
func (i *Importer) DistrustBase() { i.base.checksLeaves = true }

// OrderChunks returns the index of each chunk. The first missingCount are those of which the directory has nothing, so
// imports that each end early still complete the copy.
func (i *Importer) OrderChunks() (indexes []int, missingCount int) {
	var others []int
	for index := range i.plans {
		plan := &i.plans[index]
		if slices.ContainsFunc(plan.Subtrees, func(subtree transfer.Subtree) bool { return len(i.base.findPartitions(plan, subtree.ID)) > 0 }) {
			others = append(others, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, others...), len(indexes)
}

// AddChunk verifies and stores the whole chunk with this index, as transfer.ListChunkRequests requests it. Calls may be
// concurrent and have any order. After ErrInvalidChunk, nothing of it is on disk, and it can be added again.
// The records of a chunk that is added before the schema's have wildcards.
func (i *Importer) AddChunk(index int, chunk []byte) error {
	if index < 0 || index >= len(i.plans) {
		return fmt.Errorf("chunk index is %d, expected it below %d", index, len(i.plans))
	}
	return i.storeChunk(index, newChunkDifference(&i.plans[index]), chunk)
}

// FetchChunk is AddChunk that asks source only for what the directory lacks, which may be nothing. It returns the errors of source.
func (i *Importer) FetchChunk(index int, source ChunkSource) error {
	// The first calls each fetch the schema, which is small, so that none waits for the source of another.
	for _, schemaIndex := range i.schemaChunks {
		if err := i.fetchMissingChunk(schemaIndex, source); err != nil {
			return err
		}
	}
	return i.fetchMissingChunk(index, source)
}

func (i *Importer) fetchMissingChunk(index int, source ChunkSource) error {
	i.mutex.Lock()
	isStored, isNarrowed := i.results[index] != nil, !i.needsWholeChunk[index]
	i.mutex.Unlock()
	if isStored {
		return nil
	}
	err := i.fetchDifference(index, source, isNarrowed)
	if errors.Is(err, engine.ErrInvalidChunk) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.needsWholeChunk[index] = true
	}
	return err
}

func (i *Importer) fetchDifference(index int, source ChunkSource, isNarrowed bool) (err error) {
	difference := newChunkDifference(&i.plans[index])
	if isNarrowed {
		if err := i.base.narrowDifference(difference, source); err != nil {
			return err
		}
	}
	chunk := transfer.GetEmptyChunk()
	if len(difference.request.Ranges) > 0 {
		if chunk, err = source.FetchChunk(difference.request.Encode()); err != nil {
			return err
		}
	}
	return i.storeChunk(index, difference, chunk)
}

func (i *Importer) storeChunk(index int, difference *chunkDifference, chunk []byte) error {
	i.mutex.Lock()
	if i.results[index] != nil {
		i.mutex.Unlock()
		return nil
	}
	var builder *chunkBuilder
	if last := len(i.idleBuilders) - 1; last >= 0 {
		builder, i.idleBuilders = i.idleBuilders[last], i.idleBuilders[:last]
	} else {
		builder = &chunkBuilder{importer: i, stream: i.segments.NewStream(), writer: leafWriter{getFingerprinter: i.schema.getFingerprinter}}
	}
	i.mutex.Unlock()
	partitions, err := builder.writeChunk(difference, chunk)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.idleBuilders = append(i.idleBuilders, builder)
	if err != nil {
		return fmt.Errorf("chunk %d of tree %q: %w", index, i.plans[index].TreeName, err)
	}
	if i.results[index] == nil {
		i.results[index] = partitions
		i.storedCount++
	}
	return nil
}

// listStoredTrees returns the partitions of the stored chunks, and the number of those chunks.
func (i *Importer) listStoredTrees() (trees []indexlog.Tree, storedCount int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for index, plan := range i.plans {
		if len(trees) == 0 || trees[len(trees)-1].Name != plan.TreeName {
			trees = append(trees, indexlog.Tree{Name: plan.TreeName, Kind: plan.Kind})
		}
		tree := &trees[len(trees)-1]
		tree.Partitions = append(tree.Partitions, i.results[index]...)
	}
	return trees, i.storedCount
}

// SaveProgress makes the stored chunks durable for the next Importer of the directory, unless the store writes a checkpoint
// before that. It may run beside the calls that add chunks, but not beside itself or Finish.
func (i *Importer) SaveProgress() error {
	trees, storedCount := i.listStoredTrees()
	if storedCount == i.savedCount {
		return nil
	}
	state := indexlog.State{Metadata: i.saved.Metadata, Trees: i.saved.Trees}
	for _, tree := range trees {
		if tree.Partitions = i.base.fillGaps(tree); len(tree.Partitions) > 0 {
			state.Progress = append(state.Progress, tree)
		}
	}
	err := i.segments.Commit(state.Encode(), nil)
	if err == nil {
		i.savedCount = storedCount
	}
	return err
}

// Finish replaces the checkpoint. It fails if a chunk is missing. The store's cleaner frees what only the previous one needed.
func (i *Importer) Finish(metadata []byte) error {
	trees, storedCount := i.listStoredTrees()
	if storedCount < len(i.plans) {
		return fmt.Errorf("%d of %d chunks are missing", len(i.plans)-storedCount, len(i.plans))
	}
	state := indexlog.State{Metadata: metadata, Trees: trees}
	if actual := state.ComputeRoot(); actual != i.root {
		return fmt.Errorf("%w: state has root %x, expected %x", engine.ErrInvalidChunk, actual, i.root)
	}
	if err := i.segments.FinishStreams(); err != nil {
		return err
	}
	return i.segments.Commit(state.Encode(), nil)
}

// Abandon is Close that also deletes what i has saved, to free a full disk.
func (i *Importer) Abandon() error {
	// The commit needs the space of the unsaved records.
	if err := i.Close(); err != nil {
		return err
	}
	segments, err := i.reopenSegments()
	if err != nil {
		return err
	}
	var added []uint32
	for _, info := range segments.ListSealed() {
		if !slices.ContainsFunc(i.savedSegments, func(saved segment.Info) bool { return saved.Number == info.Number }) {
			added = append(added, info.Number)
		}
	}
	return errors.Join(segments.Commit(i.saved.Encode(), added), segments.Close())
}

// Close releases the importer, and the files of what it has not saved. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.segments.RemoveUncommitted() }
