package nodestore

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// viewSource counts the bytes that it sends, and passes them through alter unless that is nil.
type viewSource struct {
	view      *View
	alter     func([]byte) []byte
	sentBytes int
}

func (s *viewSource) FetchListing(request []byte) ([]byte, error) {
	return s.send(s.view.AppendListing(nil, request))
}

func (s *viewSource) FetchChunk(request []byte) ([]byte, error) {
	return s.send(s.view.AppendChunk(nil, request))
}

func (s *viewSource) send(response []byte, err error) ([]byte, error) {
	if s.sentBytes += len(response); s.alter != nil {
		response = s.alter(response)
	}
	return response, err
}

func openImporter(t *testing.T, options engine.Options, author *View) *Importer {
	t.Helper()
	manifest, err := author.Manifest()
	requireNoError(t, err)
	importer, err := NewImporter("store", options, author.Root(), manifest)
	requireNoError(t, err)
	return importer
}

// finishImport returns the number of bytes that the import takes from view.
func finishImport(t *testing.T, importer *Importer, view *View) (sentBytes int) {
	t.Helper()
	source := &viewSource{view: view}
	indexes, _ := importer.OrderChunks()
	for _, index := range indexes {
		requireNoError(t, importer.FetchChunk(index, source))
	}
	requireNoError(t, errors.Join(importer.Finish([]byte("imported")), importer.Close()))
	return source.sentBytes
}

// The receiver, the author of the manifest and the source have three layouts, and the receiver's leaves have deltas.
func TestInterruptedImportsOfMovingTargets(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, g generator) {
		options, expected := g.drawOptions(), g.DrawModel(g.IntN(600))
		receiver := loadStore(t, options, expected)
		g.commitBatch(t, receiver, expected)
		requireNoError(t, errors.Join(receiver.Checkpoint(receiver.Latest(), []byte("base")), receiver.Close()))
		base, author := expected.Clone(), loadStore(t, g.drawOptions(), expected)
		for attempt := g.IntN(4); ; attempt-- {
			requireNoError(t, author.Checkpoint(g.commitBatch(t, author, expected), nil))
			source := openView(t, loadStore(t, g.drawOptions(), expected))
			importer := openImporter(t, options, openView(t, author))
			if g.IntN(3) == 0 {
				importer.DistrustBase()
			}
			if attempt == 0 {
				finishImport(t, importer, source)
				break
			}
			for _, index := range g.Perm(len(importer.plans))[:g.IntN(len(importer.plans)+1)] {
				requireNoError(t, importer.FetchChunk(index, &viewSource{view: source}))
				if g.IntN(4) == 0 {
					requireNoError(t, importer.SaveProgress())
				}
			}
			options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: g.Rand})
			requireNoError(t, importer.Close())
			reopened := openStore(t, options)
			checkDisk(t, reopened)
			g.checkSnapshot(t, reopened.Latest(), base)
			requireNoError(t, reopened.Close())
		}
		g.checkWritable(t, openStore(t, options), expected)
	})
}

// numberedFixture is a closed store of random entries, and a source that starts with the same ones.
type numberedFixture struct {
	generator
	options  engine.Options
	expected storetest.Model
	source   *Store
}

const numberedValueBytes = 100

func newNumberedFixture(t *testing.T, entryCount int) *numberedFixture {
	f := &numberedFixture{generator: newGenerator(1), expected: storetest.NewModel()}
	for number := range entryCount {
		f.expected[1][string(getNumberKey(number))] = f.drawValue()
	}
	f.options = engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(32, 8000, 16, 16), ChunkBytes: 100_000}
	f.source = loadStore(t, f.options, f.expected)
	f.options.FS = vfs.NewMem()
	requireNoError(t, loadStore(t, f.options, f.expected).Close())
	return f
}

func (f *numberedFixture) drawValue() trie.Value {
	data := make([]byte, numberedValueBytes)
	for index := range data {
		data[index] = byte(f.Uint32())
	}
	return trie.NewValue(data)
}

// changeSource returns the source's view after changeCount updates.
func (f *numberedFixture) changeSource(t *testing.T, changeCount int) *View {
	batch := f.source.NewBatch()
	for _, number := range f.Perm(len(f.expected[1]))[:changeCount] {
		value := f.drawValue()
		f.expected[1][string(getNumberKey(number))] = value
		batch.Tree("counted", trie.Counted).Put(getNumberKey(number), value)
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, f.source.Checkpoint(snapshot, nil))
	return openView(t, f.source)
}

func (f *numberedFixture) checkImported(t *testing.T) {
	t.Helper()
	store := openStore(t, f.options)
	checkDisk(t, store)
	f.checkSnapshot(t, store.Latest(), f.expected)
}

func TestImportFetchesOnlyTheChange(t *testing.T) {
	t.Parallel()
	for _, entryCount := range []int{2000, 20_000} {
		f := newNumberedFixture(t, entryCount)
		for _, changeCount := range []int{0, 20, 1000} {
			view := f.changeSource(t, changeCount)
			sentBytes := finishImport(t, openImporter(t, f.options, view), view)
			if maxBytes := 4 * changeCount * numberedValueBytes; sentBytes > maxBytes {
				t.Errorf("%d changes of %d entries took %d bytes, expected at most %d", changeCount, entryCount, sentBytes, maxBytes)
			}
		}
		f.checkImported(t)
	}
}

func TestImportResumesWithTheMissingChunks(t *testing.T) {
	t.Parallel()
	const entryCount = 10_000
	f := newNumberedFixture(t, entryCount)
	f.options.FS = vfs.NewMem()
	view := f.changeSource(t, 0)
	importer, source := openImporter(t, f.options, view), &viewSource{view: view}
	storedCount := len(importer.plans) / 2
	for index := range storedCount {
		requireNoError(t, importer.FetchChunk(index, source))
	}
	requireNoError(t, errors.Join(importer.SaveProgress(), importer.Close()))
	view = f.changeSource(t, 20)
	importer = openImporter(t, f.options, view)
	if indexes, missingCount := importer.OrderChunks(); indexes[0] != storedCount || missingCount != len(indexes)-storedCount {
		t.Errorf("the order is %v with %d missing chunks, expected those from %d on first", indexes, missingCount, storedCount)
	}
	if sentBytes, maxBytes := source.sentBytes+finishImport(t, importer, view), entryCount*numberedValueBytes*11/10; sentBytes > maxBytes {
		t.Errorf("both imports took %d bytes, expected at most %d", sentBytes, maxBytes)
	}
	f.checkImported(t)
}

func TestAbandonedImportLeavesTheFilesAsTheyWere(t *testing.T) {
	t.Parallel()
	f := newNumberedFixture(t, 2000)
	expected, view := readFiles(t, f.options.FS), f.changeSource(t, 500)
	importer := openImporter(t, f.options, view)
	requireNoError(t, errors.Join(importer.FetchChunk(0, &viewSource{view: view}), importer.SaveProgress(), importer.Abandon()))
	if actual := readFiles(t, f.options.FS); !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("the %d files differ from the %d before the import", len(actual), len(expected))
	}
}

func TestWrongListingOrChunkWritesNothing(t *testing.T) {
	t.Parallel()
	f := newNumberedFixture(t, 300)
	view := f.changeSource(t, 3)
	importer := openImporter(t, f.options, view)
	for offset := range 500 {
		for _, alter := range []func([]byte) []byte{
			func(response []byte) []byte { response[offset%len(response)] ^= 1 << (offset % 8); return response },
			func(response []byte) []byte { return response[:offset%len(response)] },
			func(response []byte) []byte { return append(response, bytes.Repeat(response[1:], 1+offset%3)...) },
		} {
			importer.needsWholeChunk[0] = false
			// The source refuses some of the requests that follow from a wrong listing.
			if importer.FetchChunk(0, &viewSource{view: view, alter: alter}) == nil {
				t.Fatalf("the responses with a change at offset %d were accepted, expected an error", offset)
			}
		}
	}
	requireNoError(t, importer.segments.Seal())
	if writtenBytes := importer.segments.GetStatistics().WrittenBytes; writtenBytes != 0 {
		t.Errorf("the wrong responses wrote %d bytes, expected 0", writtenBytes)
	}
	finishImport(t, importer, view)
	f.checkImported(t)
}

func TestImportReplacesTheDamagedRecordsOfItsBase(t *testing.T) {
	t.Parallel()
	const entryCount = 5000
	f := newNumberedFixture(t, entryCount)
	files := readFiles(t, f.options.FS)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasSuffix(name, ".segment") {
			file, err := f.options.FS.OpenReadWrite(f.options.FS.PathJoin("store", f.options.FS.PathBase(name)), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{^files[name][100]}, 100)
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}
	view := f.changeSource(t, 0)
	importer := openImporter(t, f.options, view)
	importer.DistrustBase()
	if sentBytes, maxBytes := finishImport(t, importer, view), entryCount*numberedValueBytes/5; sentBytes == 0 || sentBytes > maxBytes {
		t.Errorf("the import took %d bytes, expected 1 to %d", sentBytes, maxBytes)
	}
	f.checkImported(t)
}

func TestPurgeErasesAnEntryWhoseDeletionAnImportSkipped(t *testing.T) {
	t.Parallel()
	f := newNumberedFixture(t, 2000)
	key := getNumberKey(777)
	secret := f.expected[1][string(key)].GetPart(0).Data
	hasSecret := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(readFiles(t, f.options.FS))), func(content []byte) bool { return bytes.Contains(content, secret) })
	}
	batch := f.source.NewBatch()
	batch.Tree("counted", trie.Counted).Delete(key)
	_, err := batch.Commit()
	requireNoError(t, err)
	view := f.changeSource(t, 0)
	finishImport(t, openImporter(t, f.options, view), view)
	hadSecret := hasSecret()
	requireNoError(t, purgeTrees(t.Context(), openStore(t, f.options), "counted"))
	if !hadSecret || hasSecret() {
		t.Errorf("the files have the entry before the purge: %t, and after it: %t; expected true and false", hadSecret, hasSecret())
	}
}

func TestImportListsMoreLeavesThanOneResponseHolds(t *testing.T) {
	t.Parallel()
	expected, options := newNumberModel(transfer.MaxListedCount+5000), engine.Options{FS: vfs.NewMem()}
	requireNoError(t, loadStore(t, options, expected).Close())
	for number := 0; number < len(expected[1]); number += 16 {
		expected[1][string(getNumberKey(number))] = trie.NewValue([]byte("new"))
	}
	view := openView(t, loadStore(t, engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(1, 100, 1, maxPartitionStubCount)}, expected))
	importer := openImporter(t, options, view)
	if len(importer.plans) != 1 {
		t.Fatalf("the state has %d chunks, expected 1", len(importer.plans))
	}
	finishImport(t, importer, view)
	checkDisk(t, openStore(t, options))
}

// invalidListingSource sends valid chunks.
type invalidListingSource struct{ viewSource }

func (*invalidListingSource) FetchListing([]byte) ([]byte, error) { return []byte("invalid"), nil }

func TestImportRequestsTheWholeChunkAfterAnInvalidListing(t *testing.T) {
	t.Parallel()
	f := newNumberedFixture(t, 300)
	view := f.changeSource(t, 3)
	importer, source := openImporter(t, f.options, view), &invalidListingSource{viewSource{view: view}}
	requireErrorIs(t, importer.FetchChunk(0, source), engine.ErrInvalidChunk)
	requireNoError(t, importer.FetchChunk(0, source))
	finishImport(t, importer, view)
	f.checkImported(t)
}
