package nodestore

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

type transferFixture struct {
	expected         storetest.Model
	view             *View
	manifest         []byte
	requests, chunks [][]byte
}

func newTransferFixture(t testing.TB) transferFixture {
	t.Helper()
	fixture := transferFixture{expected: newGenerator(8).DrawModel(24)}
	fixture.view = openView(t, loadStore(t, engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(2, 1000, 2, 3), ChunkBytes: 400}, fixture.expected))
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

func (f transferFixture) newImporter(t testing.TB, options engine.Options) *Importer {
	t.Helper()
	importer, err := NewImporter("store", options, f.view.Root(), f.manifest)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, importer.Close()) })
	return importer
}

func TestInvalidChunkIsRejected(t *testing.T) {
	fixture, options := newTransferFixture(t), newSmallOptions()
	_, err := NewImporter("store", options, trie.Hash{1}, fixture.manifest)
	requireErrorIs(t, err, engine.ErrInvalidChunk)
	importer := fixture.newImporter(t, options)
	for index, chunk := range fixture.chunks {
		for offset := range chunk {
			altered := bytes.Clone(chunk)
			altered[offset] ^= 1 << (offset % 8)
			requireErrorIs(t, importer.AddChunk(index, altered), engine.ErrInvalidChunk)
			requireErrorIs(t, importer.AddChunk(index, chunk[:offset]), engine.ErrInvalidChunk)
		}
		other := fixture.chunks[(index+1)%len(fixture.chunks)]
		requireErrorIs(t, importer.AddChunk(index, other), engine.ErrInvalidChunk)
		requireErrorIs(t, importer.AddChunk(index, slices.Concat(chunk, other[1:])), engine.ErrInvalidChunk)
		if importer.Finish(nil) == nil {
			t.Fatalf("Finish succeeded without chunk %d, expected an error", index)
		}
		requireNoError(t, importer.AddChunk(index, chunk))
		requireNoError(t, importer.AddChunk(index, chunk))
	}
	requireNoError(t, errors.Join(importer.Finish(nil), importer.Close()))
	newGenerator(0).checkWritable(t, openStore(t, options), fixture.expected)
}

// TestImportReportsAFullDisk fills the disk before the store is created, and before its checkpoint.
func TestImportReportsAFullDisk(t *testing.T) {
	fixture, options := newTransferFixture(t), newSmallOptions()
	var isFull atomic.Bool
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull.Store(true)
	_, err := NewImporter("store", options, fixture.view.Root(), fixture.manifest)
	requireErrorIs(t, err, engine.ErrDiskFull)

	isFull.Store(false)
	importer := fixture.newImporter(t, options)
	for index, chunk := range fixture.chunks {
		requireNoError(t, importer.AddChunk(index, chunk))
	}
	isFull.Store(true)
	defer isFull.Store(false)
	requireErrorIs(t, importer.Finish(nil), engine.ErrDiskFull)
}
