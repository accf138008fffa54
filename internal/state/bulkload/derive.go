package bulkload

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	defaultSortBufferBytes = 16 << 20
	// progressInterval is the number of records between two progress reports and cancellation checks.
	progressInterval = 1 << 14
	// sequenceBytes is the length of the suffix that orders the versions of one document.
	sequenceBytes = 8
	// shardShift separates a shard's index from a document's position in a sequence number.
	shardShift = 40
)

// derivedTree is one tree of the derived state.
type derivedTree struct {
	name string
	kind trie.Kind
	// isBackfilling means that a stored copy of the tree may lack entries.
	isBackfilling bool
	// visitEntries calls visit for each entry in key order. visit does not retain its arguments.
	visitEntries func(visit func(key []byte, value trie.Value) error) error
}

// table holds the sorted intermediate data of one collection.
type table struct {
	*schema.Collection
	// documents maps a primary key and a sequence number to a body.
	documents *extsort.Sorter
	// embedded and pins map a primary key and a part index to that part of the document's entries.
	embedded, pins *extsort.Sorter
	// pinTiers maps a primary key to each tier that its referrers along a pin path give it.
	pinTiers *extsort.Sorter
	// awaitEmbedded and awaitPins fill those sorters on the first call, and wait for that on the others.
	awaitEmbedded, awaitPins func() error
	// readCount and readBytes describe the documents of the finished shards, replaced ones included.
	readCount, readBytes atomic.Uint64
}

// derivation is one run of deriveTrees.
type derivation struct {
	ctx     context.Context
	schema  *schema.Schema
	pool    *extsort.Pool
	tables  []*table
	consume func(derivedTree) error
	// passSlots holds one token for each running pass; see startPass.
	passSlots chan struct{}
	now       time.Time
	// stored is the state that Check compares with, or nil.
	stored           TreeSource
	activityPart     []byte
	storedBytesTrees map[string]string
	onDeletedOwner   func(owner string)
	onViolation      func(error)
	violationMutex   sync.Mutex

	documentCount atomic.Int64
	onProgress    func(Progress)
	progressMutex sync.Mutex
	progress      Progress
}

// deriveTrees calls consume, concurrently, for each index and reverse tree of dataSchema, and
// returns the number of distinct documents.
func deriveTrees(ctx context.Context, directory string, dataSchema *schema.Schema, shards []Shard, options Options, consume func(derivedTree) error) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d := &derivation{
		ctx: ctx, schema: dataSchema, consume: consume, now: options.Now, stored: options.stored, onProgress: options.OnProgress, onDeletedOwner: options.OnDeletedOwner,
		onViolation: options.OnViolation, activityPart: options.activityPart, storedBytesTrees: options.storedBytesTrees,
		pool: extsort.NewPool(directory, cmp.Or(options.SortBufferBytes, defaultSortBufferBytes)), passSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	if options.stored != nil { // A check shares its disk with a replica's files, and perhaps with running replicas.
		d.pool.KeepSpaceFree()
	}
	for _, collection := range dataSchema.Collections {
		t := &table{Collection: collection, documents: d.pool.NewSorter(), embedded: d.pool.NewSorter(), pins: d.pool.NewSorter(), pinTiers: d.pool.NewSorter()}
		t.awaitEmbedded = sync.OnceValue(func() error { return runEach(t.Embedded, d.deriveEmbedded) })
		t.awaitPins = sync.OnceValue(func() error { return d.derivePins(t) })
		d.tables = append(d.tables, t)
		defer t.documents.Close()
		defer t.embedded.Close()
		defer t.pins.Close()
		defer t.pinTiers.Close()
	}
	// The first error cancels the other tasks, and is the one to report.
	runTask := func(group *errgroup.Group, task func() error) {
		group.Go(func() error {
			if err := task(); err != nil {
				cancel(err)
			}
			return context.Cause(ctx)
		})
	}
	var readers, builders errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for shardIndex, shard := range shards {
		runTask(&readers, func() error { return d.readShard(shardIndex, shard) })
	}
	if err := readers.Wait(); err != nil {
		return 0, err
	}
	if options.onEstimate != nil {
		options.onEstimate(d.estimateIndexSizes())
	}
	if err := d.resolveDeletedOwners(); err != nil {
		return 0, err
	}
	for _, t := range d.tables {
		runTask(&builders, func() error { return d.derivePrimaryIndex(t) })
		runTask(&builders, func() error { return d.deriveSecondaryIndexes(t) })
		runTask(&builders, func() error { return d.deriveActivitySets(t) })
		runTask(&builders, func() error { return d.deriveStoredBytes(t) })
		runTask(&builders, func() error { return d.deriveDanglingCounts(t) })
		runTask(&builders, func() error { return d.checkTombstones(t) })
	}
	runTask(&builders, d.deriveDeletionJobs)
	err := builders.Wait()
	return d.documentCount.Load(), err
}

// estimatePinBytes assumes that referrers are spread evenly over their targets, and that a path through another document is rare.
func (d *derivation) estimatePinBytes(t *table) (byteCount uint64) {
	for _, pin := range t.Pins {
		if target := d.tables[pin.Target.Number]; pin.Parent == nil && target != t {
			targetCount := target.readCount.Load()
			byteCount += min(t.readCount.Load(), targetCount*uint64(pin.Limit)) * (target.readBytes.Load() / max(targetCount, 1))
		}
	}
	return byteCount
}

// estimateIndexSizes assumes that each index has the key and the body of each document. It omits embedded counts.
func (d *derivation) estimateIndexSizes() (sizes []store.TreeSize) {
	for _, t := range d.tables {
		for _, index := range t.Indexes {
			size := store.TreeSize{Name: index.Tree, Kind: index.Kind, EntryCount: t.readCount.Load(), ByteCount: t.readBytes.Load()}
			if index.CarriesPins {
				size.ByteCount += d.estimatePinBytes(t)
			}
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// startPass waits until fewer passes run than there are cores, so that the memory of their writers and iterators does not grow with the
// number of trees. A pass must not wait for another before it calls endPass.
func (d *derivation) startPass() (endPass func()) {
	d.passSlots <- struct{}{}
	return func() { <-d.passSlots }
}

// runEach calls run for all items concurrently, and returns the first error.
func runEach[T any](items []T, run func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return run(item) })
	}
	return group.Wait()
}

// addProgress reports progress, and returns the cause if the derivation is canceled.
func (d *derivation) addProgress(step Progress) error {
	d.progressMutex.Lock()
	defer d.progressMutex.Unlock()
	d.progress.DocumentsRead += step.DocumentsRead
	d.progress.EntriesDone += step.EntriesDone
	d.progress.EntriesEstimated = max(d.progress.EntriesEstimated+step.EntriesEstimated, d.progress.EntriesDone)
	if d.onProgress != nil {
		d.onProgress(d.progress)
	}
	return context.Cause(d.ctx)
}

// readShard validates the documents of a shard and adds them to their tables.
func (d *derivation) readShard(shardIndex int, shard Shard) error {
	sorters := make([]*extsort.Sorter, len(d.tables))
	for number, t := range d.tables {
		sorters[number] = t.documents
	}
	writer := d.pool.NewWriter(sorters...)
	defer writer.Close()
	var (
		step     Progress
		values   []schema.Value
		key      []byte
		sequence = uint64(shardIndex) << shardShift
		sizes    = make([]store.TreeSize, len(d.tables))
	)
	for document, err := range shard {
		if err != nil {
			return err
		}
		collection, err := d.schema.FindCollection(document.Collection)
		if err != nil {
			return err
		}
		if values, err = collection.Split(values, document.Key, document.Body); err == nil {
			err = collection.CheckValues(values)
		}
		if err != nil {
			return fmt.Errorf("document with key %q of collection %q: %w", document.Key, collection.Name, err)
		}
		if err := d.checkBlockTime(collection, document.Key, values); err != nil {
			return err
		}
		key, sequence = binary.BigEndian.AppendUint64(append(key[:0], document.Key...), sequence), sequence+1
		writer.AddTo(collection.Number, key, document.Body)
		sizes[collection.Number].EntryCount++
		sizes[collection.Number].ByteCount += uint64(len(document.Key) + len(document.Body))
		step.DocumentsRead++
		step.EntriesEstimated += int64(len(collection.Indexes))
		if step.DocumentsRead == progressInterval {
			if err := d.addProgress(step); err != nil {
				return err
			}
			step = Progress{}
		}
	}
	for number, t := range d.tables {
		t.readCount.Add(sizes[number].EntryCount)
		t.readBytes.Add(sizes[number].ByteCount)
	}
	return d.addProgress(step)
}
