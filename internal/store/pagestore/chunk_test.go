package pagestore

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

type transferFixture struct {
	expected         model
	view             *View
	manifest         []byte
	requests, chunks [][]byte
}

func newTransferFixture(t testing.TB) transferFixture {
	t.Helper()
	fixture := transferFixture{expected: newGenerator(8).DrawModel(24)}
	fixture.view = openView(t, loadStore(t, Options{FS: vfs.NewMem(), EngineLimits: pageLimits{2, 1000, 3}, ChunkBytes: 400}, fixture.expected))
	var err error
	fixture.manifest, err = fixture.view.Manifest()
	requireNoError(t, err)
	fixture.requests, err = transfer.ListChunkRequests(fixture.view.Root(), fixture.manifest)
	requireNoError(t, err)
	for _, request := range fixture.requests {
		chunk, err := fixture.view.AppendChunk(nil, request)
		requireNoError(t, err)
		fixture.chunks = append(fixture.chunks, chunk)
	}
	return fixture
}

func (f transferFixture) newImporter(t testing.TB, options Options) *Importer {
	t.Helper()
	importer, err := NewImporter("store", options, f.view.Root(), f.manifest)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, importer.Close()) })
	return importer
}

func TestInvalidChunkIsRejected(t *testing.T) {
	fixture, options := newTransferFixture(t), newSmallOptions()
	_, err := NewImporter("store", options, trie.Hash{1}, fixture.manifest)
	requireErrorIs(t, err, ErrInvalidChunk)
	importer := fixture.newImporter(t, options)
	for index, chunk := range fixture.chunks {
		for offset := range chunk {
			altered := bytes.Clone(chunk)
			altered[offset] ^= 1 << (offset % 8)
			requireErrorIs(t, importer.AddChunk(index, altered), ErrInvalidChunk)
			requireErrorIs(t, importer.AddChunk(index, chunk[:offset]), ErrInvalidChunk)
		}
		other := fixture.chunks[(index+1)%len(fixture.chunks)]
		requireErrorIs(t, importer.AddChunk(index, other), ErrInvalidChunk)
		requireErrorIs(t, importer.AddChunk(index, slices.Concat(chunk, other[1:])), ErrInvalidChunk)
		if importer.Finish(nil) == nil {
			t.Fatalf("Finish succeeded without chunk %d, expected an error", index)
		}
		requireNoError(t, importer.AddChunk(index, chunk))
		requireNoError(t, importer.AddChunk(index, chunk))
	}
	requireNoError(t, errors.Join(importer.Finish(nil), importer.Close()))
	newGenerator(0).checkWritable(t, openStore(t, options), fixture.expected)
}

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestImportMemoryDoesNotGrowWithTheState(t *testing.T) {
	const entryCount, maxGrowthBytes = 200_000, 1 << 20
	options := Options{FS: vfs.NewMem(), EngineLimits: pageLimits{2, 1000, 3}, ChunkBytes: 32 << 10}
	store := openStore(t, options)
	putEntries(t, store, 0, entryCount, 1)
	view := openView(t, store)
	manifest, err := view.Manifest()
	requireNoError(t, err)
	requests, err := transfer.ListChunkRequests(view.Root(), manifest)
	requireNoError(t, err)
	chunks := make([][]byte, len(requests))
	for index, request := range requests {
		chunks[index], err = view.AppendChunk(nil, request)
		requireNoError(t, err)
	}
	importer, err := NewImporter(t.TempDir(), Options{EngineLimits: options.EngineLimits}, view.Root(), manifest)
	requireNoError(t, err)
	defer importer.Close()
	var initialBytes int64
	for index, chunk := range chunks {
		if requireNoError(t, importer.AddChunk(index, chunk)); index == len(chunks)/4 {
			initialBytes = measureLiveBytes()
		}
	}
	if growthBytes := measureLiveBytes() - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("the heap grew by %d bytes during the last three quarters of %d chunks, expected at most %d", growthBytes, len(chunks), maxGrowthBytes)
	}
	runtime.KeepAlive(chunks)
	requireNoError(t, importer.Finish(nil))
}

func TestLoaderRejectsUnsortedKeysAndExistingStore(t *testing.T) {
	for _, second := range []string{"a", "b", "bb", ""} {
		loader, err := NewLoader("store", newSmallOptions())
		requireNoError(t, err)
		tree := loader.Tree("plain", trie.Plain)
		requireNoError(t, tree.Add([]byte("b"), nil))
		addError := tree.Add([]byte(second), nil)
		if _, finishError := loader.Finish(nil); addError == nil || finishError == nil {
			t.Errorf("key %q after \"b\": errors are %v and %v, expected two", second, addError, finishError)
		}
		requireNoError(t, loader.Close())
	}
	options := newSmallOptions()
	requireNoError(t, loadStore(t, options, storetest.NewModel()).Close())
	if _, err := NewLoader("store", options); err == nil {
		t.Error("NewLoader succeeded on an existing store, expected an error")
	}
}

// FuzzTransfer gives each input to every parser of a transfer. Whatever is accepted must be right.
func FuzzTransfer(f *testing.F) {
	fixture := newTransferFixture(f)
	importer := fixture.newImporter(f, newSmallOptions())
	for _, seed := range [][]byte{fixture.manifest, fixture.requests[0], fixture.chunks[0]} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if requests, err := transfer.ListChunkRequests(fixture.view.Root(), input); err == nil && len(requests) == 0 {
			t.Fatal("manifest without chunks was accepted")
		}
		if _, err := fixture.view.AppendChunk(nil, input); errors.Is(err, ErrCorrupt) {
			t.Fatalf("request made an intact store report %v", err)
		}
		if err := importer.AddChunk(0, input); err == nil && len(input) < len(fixture.chunks[0]) {
			t.Fatalf("chunk of %d bytes was accepted, expected at least %d", len(input), len(fixture.chunks[0]))
		}
	})
}

// FuzzRecord checks that the parsers of stored records do not panic, alone and with the input as a delta.
func FuzzRecord(f *testing.F) {
	fixture := newTransferFixture(f)
	f.Add(fixture.view.snapshot.store.segments.GetState(), []byte{})
	w := walk{tree: fixture.view.Tree("summed"), shouldLoad: isAnyChild, visit: func(_ *page, _ int, p *page) error {
		var whole, delta pageEncoder
		content, _ := whole.encodeChildless("summed", p)
		if p.getSlot(0).changes = allChanges; p.isInner() {
			f.Add(content, []byte{})
		} else {
			f.Add(content, delta.encodeDelta("summed", p, onDiskFlag))
		}
		return nil
	}}
	requireNoError(f, w.visitAll(trie.Range{}))
	f.Fuzz(func(t *testing.T, content, deltaContent []byte) {
		_, _, _ = decodeState(content, childForm)
		whole, _ := parseRecord(content, new([]byte))
		parsed, err := parseRecord(deltaContent, new([]byte))
		delta := &parsed
		if err != nil {
			delta = nil
		}
		var decoder itemDecoder
		items, err := decoder.decodeRecord(trie.Summed, whole.height, content, delta)
		if err != nil {
			return
		}
		p, hash := buildPage(heapAllocator{}, trie.Summed, whole.height, items, nil)
		if expected := hashItems(trie.Summed, whole.height, items, nil).Hash; hash != expected {
			t.Fatalf("page has hash %x, expected %x", hash, expected)
		}
		for index := 0; p.height == bucketHeight && index < int(p.count); index++ {
			_, _ = decoder.unpackCheckedGroup(nil, p.getValue(index))
			p.findValue(p.getKey(index))
		}
	})
}
