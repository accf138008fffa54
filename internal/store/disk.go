package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/pointread"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// getBlockCacheBytes sizes Pebble's block cache. It serves views, which mostly read in sequence, and
// takes the memory of the pointread.Reader if the store is too large for that.
func getBlockCacheBytes(cacheBytes int64, hasPointReads bool) int64 {
	if hasPointReads {
		return max(cacheBytes/128, min(cacheBytes/32, 32<<20), 2<<20)
	}
	return max(cacheBytes/8, 2<<20)
}

// disk is the Pebble database of a store. Every write is an ingestion of sorted tables, which is
// atomic and durable without a write-ahead log, and which reports a full disk to its caller.
type disk struct {
	options *pebble.Options
	tables  *tableFS
	points  *pointread.Reader
	// records is nil if the state was small enough for the page cache when it was opened.
	records *recordCache
	// stagingDirectory holds the tables that wait for ingestion.
	stagingDirectory              string
	tableCount                    atomic.Int64
	pageLoadCount, recordHitCount atomic.Int64
	// ingestionCount is incremented before the pages of an ingestion can be evicted.
	ingestionCount atomic.Int64
	decoders       sync.Pool
	// corruption is the first damage that Pebble reported, or nil. A compaction that finds damage fails
	// no call, and is repeated without end.
	corruption atomic.Pointer[error]

	// mutex is held for reading during each use of database, which panics once it is closed.
	mutex    sync.RWMutex
	database *pebble.DB
	closed   bool

	viewsMutex sync.Mutex
	views      map[*diskView]struct{}
}

// diskView is a retained version of the database. A nil *diskView stands for the latest version.
type diskView struct {
	// mutex is held for reading during each use of snapshot, which is nil once it is closed.
	mutex    sync.RWMutex
	snapshot *pebble.Snapshot
	// iterator is set in a sequential view, which holds at least the first ingestionCount ingestions.
	iterator       *pebble.Iterator
	ingestionCount int64
	closed         chan struct{}
}

func newPebbleOptions(options Options, corruption *atomic.Pointer[error]) *pebble.Options {
	result := &pebble.Options{
		// Pebble repeats a failed compaction at once, which on a full disk would occupy a core.
		FS:                         vfs.OnDiskFull(options.FS, func() { time.Sleep(diskFullDelay) }),
		Logger:                     pebbleLogger{options.Logger},
		DisableWAL:                 true,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		Merger:                     newRecordMerger(),
		MemTableSize:               256 << 10,
		LBaseMaxBytes:              min(max(options.CacheBytes/4, 32<<20), 512<<20), // About eight checkpoints.
		L0CompactionThreshold:      8,                                               // Each checkpoint overlaps the whole base level, so compact four at once.
		MaxOpenFiles:               16384,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/3) },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { options.Logger.Error("storage background operation failed", "error", err) },
			// The default handler ends the process. The failed read reports the error too.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.Logger.Error("storage file is corrupt", "path", info.Path, "error", info.Details)
				corruption.CompareAndSwap(nil, new(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details)))
			},
		},
	}
	for level := range result.Levels {
		// Records above the lowest level are soon rewritten, so compressing them would save little space.
		filter, compression := pebble.FilterPolicy(bloom.FilterPolicy(10)), sstable.NoCompression
		if level == lowestLevel {
			filter, compression = pebble.NoFilterPolicy, sstable.FastestCompression // Pebble reads no filter there.
		}
		result.Levels[level] = pebble.LevelOptions{
			BlockSize: 16 << 10, IndexBlockSize: 32 << 10, FilterPolicy: filter, Compression: func() *sstable.CompressionProfile { return compression },
		}
		result.TargetFileSizes[level] = min(int64(16<<20)<<level, maxTableBytes)
	}
	result.EnsureDefaults()
	return result
}

func openDisk(directory string, options Options) (*disk, error) {
	d := &disk{stagingDirectory: options.FS.PathJoin(directory, "staging"), views: map[*diskView]struct{}{}}
	d.tables = &tableFS{FS: manifestFS{options.FS, options.Logger}, logger: options.Logger, kernelCacheBytes: options.KernelCacheBytes}
	storeBytes := measureDirectory(options.FS, directory)
	d.tables.setStoreBytes(storeBytes)
	options.FS = d.tables
	d.options = newPebbleOptions(options, &d.corruption)
	d.decoders.New = func() any { return new(itemDecoder) }
	d.points = pointread.NewReader(directory, d.options, options.CacheBytes/8)
	d.options.CacheSize = getBlockCacheBytes(options.CacheBytes, d.points.CanIndex(storeBytes))
	var err error
	if d.database, err = pebble.Open(directory, d.options); err != nil {
		// Pebble does not mark a missing manifest, or a missing or truncated table, as corruption.
		if message := err.Error(); errors.Is(err, fs.ErrNotExist) ||
			strings.Contains(message, "unknown to the objstorage provider") || strings.Contains(message, "object size mismatch") {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, classifyError(err)), d.tables.close())
	}
	d.points.SetDatabase(d.database)
	if err = options.FS.RemoveAll(d.stagingDirectory); err == nil {
		err = options.FS.MkdirAll(d.stagingDirectory, 0o755)
	}
	if err != nil {
		return nil, errors.Join(classifyError(err), d.close())
	}
	return d, nil
}

func (d *disk) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.closed {
		return nil
	}
	d.closed = true
	d.points.SetDatabase(nil)
	var err error
	for _, view := range d.listViews() {
		err = errors.Join(err, d.closeView(view))
	}
	return errors.Join(err, d.database.Close(), d.tables.close(), d.options.FS.RemoveAll(d.stagingDirectory))
}

// use calls operation unless the database is closed, and classifies its error.
func (d *disk) use(operation func() error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.closed {
		return ErrClosed
	}
	return classifyError(operation())
}

// useVersion is use for an operation that reads view.
func (d *disk) useVersion(view *diskView, operation func(reader pebble.Reader) error) error {
	return d.use(func() error {
		if view == nil {
			return operation(d.database)
		}
		view.mutex.RLock()
		defer view.mutex.RUnlock()
		if view.snapshot == nil {
			return ErrClosed
		}
		return operation(view.snapshot)
	})
}

func (d *disk) openView() (view *diskView, err error) {
	err = d.use(func() error {
		d.viewsMutex.Lock()
		defer d.viewsMutex.Unlock()
		view = &diskView{snapshot: d.database.NewSnapshot(), closed: make(chan struct{})}
		d.views[view] = struct{}{}
		return nil
	})
	return view, err
}

// openSequentialView returns a view for one goroutine that reads mostly ascending keys. Its iterator
// keeps its position in each level, so the next record costs a fraction of a point lookup.
func (d *disk) openSequentialView() (*diskView, error) {
	ingestionCount := d.ingestionCount.Load()
	view, err := d.openView()
	if err != nil {
		return nil, err
	}
	view.ingestionCount = ingestionCount
	return view, d.useVersion(view, func(reader pebble.Reader) (err error) {
		view.iterator, err = reader.NewIter(nil)
		return err
	})
}

func (d *disk) listViews() []*diskView {
	d.viewsMutex.Lock()
	defer d.viewsMutex.Unlock()
	return slices.Collect(maps.Keys(d.views))
}

func (d *disk) closeView(view *diskView) error {
	view.mutex.Lock()
	defer view.mutex.Unlock()
	if view.snapshot == nil {
		return nil
	}
	if view.iterator != nil {
		_ = view.iterator.Close() // It repeats the error of the last read.
	}
	err := view.snapshot.Close()
	view.snapshot = nil
	close(view.closed)
	d.viewsMutex.Lock()
	defer d.viewsMutex.Unlock()
	delete(d.views, view)
	return err
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case isDiskFull(err):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	default:
		return err
	}
}

// readRecord calls decode with the record of key.
func (d *disk) readRecord(view *diskView, key []byte, decode func(record []byte) error) error {
	if view == nil {
		if err := d.points.ReadRecord(key, decode); err == nil || errors.Is(err, pointread.ErrReadFailed) {
			return err
		}
	}
	return d.useVersion(view, func(reader pebble.Reader) error {
		if view != nil && view.iterator != nil {
			if !view.iterator.SeekGE(key) || !bytes.Equal(view.iterator.Key(), key) {
				return cmp.Or(view.iterator.Error(), pebble.ErrNotFound)
			}
			record, err := view.iterator.ValueAndErr()
			if err != nil {
				return err
			}
			return decode(record)
		}
		record, closer, err := reader.Get(key)
		if err != nil {
			return err
		}
		return errors.Join(decode(record), closer.Close())
	})
}

// readState returns the last checkpoint of view, which is empty if there is none.
func (d *disk) readState(view *diskView) (trees map[string]treeState, metadata []byte, err error) {
	err = d.readRecord(view, []byte(stateKey), func(record []byte) (err error) {
		trees, metadata, err = decodeState(record)
		return err
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return map[string]treeState{}, nil, nil
	}
	return trees, metadata, err
}

// readPage reads a child of parent and checks it against what parent holds.
func (d *disk) readPage(allocator pageAllocator, view *diskView, tree treeState, parent *page, index int) (child *page, err error) {
	d.pageLoadCount.Add(1)
	decoder := d.decoders.Get().(*itemDecoder)
	defer d.decoders.Put(decoder)
	id := parent.getKey(index)
	decoder.pageKey = appendPageKey(decoder.pageKey[:0], tree.name, parent.getSlot(index).childHeight, id)
	err = d.readRecord(view, decoder.pageKey, func(record []byte) (err error) {
		child, err = decoder.decodePage(allocator, tree.kind, parent, index, record)
		return err
	})
	if errors.Is(err, pebble.ErrNotFound) {
		err = fmt.Errorf("%w: record is missing", ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("read page %x of tree %q: %w", id, tree.name, err)
	}
	return child, nil
}

// readLatestPage is readPage of the latest version, which the record cache may answer.
func (d *disk) readLatestPage(allocator pageAllocator, tree treeState, parent *page, index int) (*page, error) {
	if d.records != nil {
		decoder := d.decoders.Get().(*itemDecoder)
		defer d.decoders.Put(decoder)
		decoder.pageKey = appendPageKey(decoder.pageKey[:0], tree.name, parent.getSlot(index).childHeight, parent.getKey(index))
		if decoder.record = d.records.appendRecord(decoder.record[:0], decoder.pageKey); len(decoder.record) > 0 {
			if child, err := decoder.decodePage(allocator, tree.kind, parent, index, decoder.record); err == nil {
				d.recordHitCount.Add(1)
				return child, nil
			}
		}
	}
	return d.readPage(allocator, nil, tree, parent, index)
}

// decodePage returns the page of record, or ErrCorrupt unless it is the child of parent at index.
func (d *itemDecoder) decodePage(allocator pageAllocator, kind trie.Kind, parent *page, index int, record []byte) (*page, error) {
	height := parent.getSlot(index).childHeight
	items, err := d.decodeItems(kind, height, record, getMaxItemCount(height))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if height > 0 && len(items) == 1 {
		return nil, fmt.Errorf("%w: inner page has 1 child, expected at least 2", ErrCorrupt)
	}
	child, hash := buildPage(allocator, kind, height, items)
	if err := checkChild(parent, index, d.arena.newPageItem(kind, child, &hash)); err != nil {
		freeUnpublished(allocator, child)
		return nil, err
	}
	return child, nil
}

func checkChild(parent *page, index int, child item) error {
	if expected := parent.getItemHash(index); *child.hash != *expected || !bytes.Equal(child.data, parent.getData(index)) {
		return fmt.Errorf("%w: page has hash %x and description %x, expected %x and %x", ErrCorrupt, *child.hash, child.data, *expected, parent.getData(index))
	}
	return nil
}

// waitForCompaction delays a checkpoint while many earlier ones are not compacted, which slows every
// read and takes disk space. Later checkpoints are then larger and fewer, or commits wait for them.
// The delay is bounded, because compaction makes no progress on a full disk.
func (d *disk) waitForCompaction() {
	const maxOverlapCount, pollInterval, maxPollCount = 16, 50 * time.Millisecond, 40
	for range maxPollCount {
		isBehind := false
		_ = d.use(func() error {
			isBehind = d.database.Metrics().Levels[0].Sublevels > maxOverlapCount
			return nil
		})
		if !isBehind {
			return
		}
		time.Sleep(pollInterval)
	}
}

// ingest adds the staged tables at paths, which do not overlap, and the state record atomically.
func (d *disk) ingest(paths []string, trees map[string]treeState, metadata []byte) error {
	writer := tableWriter{disk: d}
	writer.add(pebble.InternalKeyKindSet, []byte(stateKey), encodeState(trees, metadata))
	return d.ingestTables(&writer, paths)
}

// ingestTables adds the tables of writer and the staged tables at paths atomically.
func (d *disk) ingestTables(writer *tableWriter, paths []string) error {
	writerPaths, err := writer.finish()
	if err != nil {
		return err
	}
	if err = d.use(func() error {
		d.tables.setStoreBytes(int64(d.database.Metrics().DiskSpaceUsage()))
		defer d.ingestionCount.Add(1)
		defer d.points.RefreshTables() // Before the pages of these tables can be evicted.
		return d.database.Ingest(context.Background(), append(writerPaths, paths...))
	}); err != nil {
		d.removeTables(writerPaths)
	}
	return err
}

// removeTables frees the space of staged tables. The next Open removes any that remain.
func (d *disk) removeTables(paths []string) {
	for _, path := range paths {
		_ = d.options.FS.Remove(path)
	}
}

// pebbleLogger sends Pebble's errors to a slog.Logger.
type pebbleLogger struct{ logger *slog.Logger }

// Infof implements pebble.Logger.
func (pebbleLogger) Infof(string, ...any) {}

// Errorf implements pebble.Logger.
func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine failed", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble calls it when its durable state is unknown, such as after
// an I/O error on its manifest, and requires that it does not return.
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
