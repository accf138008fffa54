package nodestore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// createDamageFixture returns the files and the entries of a store that has every kind of stored byte: groups and long parts
// whose hashes a load trusts, leaves with and without a delta, a chain of index records, footers and a manifest.
func createDamageFixture(t *testing.T, options engine.Options) (files map[string][]byte, expected storetest.Model) {
	g, entries := newGenerator(1), map[string]trie.Value{}
	drawValue := func(byteCount int) trie.Value {
		data := make([]byte, byteCount)
		for index := range data {
			data[index] = byte(g.Uint32())
		}
		return trie.NewValue(data)
	}
	for number := range 48 {
		entries[string(getNumberKey(number))] = drawValue(3)
	}
	entries[string(getNumberKey(40))] = drawValue(130)
	expected = storetest.Model{{}, entries, {}}
	store := loadStore(t, options, expected)
	batch := store.NewBatch()
	entries[string(getNumberKey(1))] = drawValue(3)
	batch.Tree("counted", trie.Counted).Put(getNumberKey(1), entries[string(getNumberKey(1))])
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, []byte("saved")))
	if records := store.saved.Load().Trees[0].Partitions[0].Records; len(records) != 2 || store.cache.deltaBytes.Load() == 0 {
		t.Fatalf("the partition has %d records and %d bytes of deltas, expected a chain and a delta", len(records), store.cache.deltaBytes.Load())
	}
	requireNoError(t, store.Close())
	return readFiles(t, options.FS), expected
}

func writeFiles(t *testing.T, files map[string][]byte) vfs.FS {
	fs := vfs.NewMem()
	requireNoError(t, fs.MkdirAll("store", 0o700))
	for path, content := range files {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		requireNoError(t, errors.Join(err, file.Close()))
	}
	return fs
}

// compareEntries opens a store and reads each entry of expected. It returns the first wrong answer, or else the last error.
func compareEntries(options engine.Options, expected storetest.Model) (err error) {
	store, err := Open("store", options)
	if err != nil {
		return err
	}
	defer store.Close()
	if metadata := string(store.Metadata()); metadata != "saved" {
		return fmt.Errorf("metadata is %q, expected \"saved\"", metadata)
	}
	for key, expectedValue := range expected[1] {
		if value, _, readErr := store.Latest().CopyValue("counted", []byte(key)); readErr != nil {
			err = readErr
		} else if !bytes.Equal(value, expectedValue) {
			return fmt.Errorf("key %x has value %x, expected %x", key, value, expectedValue)
		}
	}
	return err
}

func rewriteStore(t *testing.T, options engine.Options) error {
	store, err := Open("store", options)
	if err != nil {
		return err
	}
	return errors.Join(rewriteSegments(t.Context(), store), store.Close())
}

// isPadding reports whether the byte at offset lies deep within zeros.
func isPadding(content []byte, offset int) bool {
	const marginBytes = 16
	return len(bytes.Trim(content[max(offset-marginBytes, 0):min(offset+marginBytes, len(content))], "\x00")) == 0
}

// isParityShard reports whether the byte at offset is in the sector between the two headers of a stripe of one sector.
func isParityShard(content []byte, offset int) bool {
	const sectorBytes, frameHeaderBytes = 4096, 8
	hasHeader := func(start int) bool {
		return start > 0 && start < len(content) && bytes.HasPrefix(content[start+frameHeaderBytes:], []byte("parity"))
	}
	start := offset - offset%sectorBytes
	return hasHeader(start-sectorBytes) && hasHeader(start+sectorBytes)
}

// TestFlippedByteNeverGivesWrongData damages each byte of each file in turn, and a sample of the padding and of the parity.
// A load trusts the hashes in a record, so this rests on the checksums.
// The cleaner must refuse the damage that a read meets, and not give it a new checksum, unless parity restores it.
func TestFlippedByteNeverGivesWrongData(t *testing.T) {
	t.Parallel()
	options := newSmallOptions()
	options.CacheBytes = 1 << 20
	options.EngineLimits = newLimits(16, 1500, 16, 8)
	files, expected := createDamageFixture(t, options)
	g, corruptionCount := newGenerator(2), 0
	for _, path := range slices.Sorted(maps.Keys(files)) {
		content := files[path]
		for offset := range content {
			if (isPadding(content, offset) || isParityShard(content, offset)) && offset%256 != 0 {
				continue
			}
			mask := byte(1 + g.IntN(255))
			content[offset] ^= mask
			withParity := writeFiles(t, files)
			withoutParity := maps.Clone(files)
			withoutParity[path] = hideParity(content)
			options.FS = writeFiles(t, withoutParity)
			content[offset] ^= mask
			readErr := compareEntries(options, expected)
			rewriteErr := rewriteStore(t, options)
			for _, err := range []error{readErr, rewriteErr, compareEntries(options, expected)} {
				if errors.Is(err, engine.ErrCorrupt) != (readErr != nil) || readErr == nil && err != nil {
					t.Fatalf("byte %d of %s XOR %#x: a step ended with %v after a read with %v, expected %v from all or no error", offset, path, mask, err, readErr, engine.ErrCorrupt)
				}
			}
			if readErr == nil {
				continue
			}
			if corruptionCount++; corruptionCount%8 != 0 {
				continue
			}
			options.FS = withParity
			if err := errors.Join(compareEntries(options, expected), rewriteStore(t, options), compareEntries(options, expected)); err != nil {
				t.Fatalf("byte %d of %s XOR %#x: the error with intact parity is %v, expected none", offset, path, mask, err)
			}
		}
	}
	if corruptionCount < 500 {
		t.Errorf("%d flips were detected, expected at least 500", corruptionCount)
	}
}

// TestCleanerRefusesAWrongRecord gives a stub without a delta an older record with a valid checksum. A copy of it would outlive a purge.
func TestCleanerRefusesAWrongRecord(t *testing.T) {
	key := []byte("key")
	builder := fragment.Builder{Allocator: new(node.HeapAllocator)}
	content := new(leaf.Encoder).EncodeRecord(nil, "plain", builder.BuildSubtree([]trie.Leaf{{Key: key, Value: trie.NewValue([]byte("older"))}}))
	runtime.KeepAlive(builder.Allocator)
	store := loadStore(t, newSmallOptions(), storetest.Model{{string(key): trie.NewValue([]byte("newer"))}})
	location, err := store.hotStream.Append(content, engine.GetTreeTag("plain"))
	requireNoError(t, err)
	tree := store.Latest().trees["plain"]
	store.applyUpdates([]leafUpdate{{tree: tree.treeKey, stub: tree.root.Load().GetStub(), location: location}})
	requireErrorIs(t, rewriteSegments(t.Context(), store), engine.ErrCorrupt)
}
