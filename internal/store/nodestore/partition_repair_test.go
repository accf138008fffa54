package nodestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// listIndexPaths returns the segments with the partitions of the last checkpoint.
func listIndexPaths(store *Store) map[string]bool {
	paths := map[string]bool{}
	for _, tree := range store.saved.Load().Trees {
		for _, partition := range tree.Partitions {
			for _, location := range partition.Records {
				paths[fmt.Sprintf("store/%06d.segment", location.GetSegment())] = true
			}
		}
	}
	return paths
}

// createStoreWithoutIndex returns the files of a store of expected that has lost its index, with the parity.
func createStoreWithoutIndex(t *testing.T, options engine.Options, expected storetest.Model) vfs.FS {
	store := loadStore(t, options, expected)
	requireNoError(t, store.Close())
	for path := range listIndexPaths(store) {
		requireNoError(t, options.FS.Remove(path))
	}
	return options.FS
}

// TestLostSectorOfTheIndexNeedsNoPeer zeroes each sector of chains with deltas in turn.
func TestLostSectorOfTheIndexNeedsNoPeer(t *testing.T) {
	t.Parallel()
	const sectorBytes = 4096
	expected, options := newNumberModel(5000), newSmallOptions()
	store := loadStore(t, options, expected)
	for round := range 3 {
		for number := round; number < 5000; number += 60 {
			requireNoError(t, putNumber(store, number, "new"))
			expected[1][string(getNumberKey(number))] = trie.NewValue([]byte("new"))
		}
		requireNoError(t, store.Checkpoint(store.Latest(), []byte("saved")))
	}
	requireNoError(t, store.Close())
	files, damageCount := readFiles(t, options.FS), int64(0)
	for path := range listIndexPaths(store) {
		for offset := 0; offset < len(files[path]); offset += sectorBytes {
			damaged := maps.Clone(files)
			damaged[path] = bytes.Clone(files[path])
			clear(damaged[path][offset:][:sectorBytes])
			options.FS = writeFiles(t, damaged)
			store := openStore(t, options)
			damageCount += store.GetStatistics().DamageCount
			scrubAndRepair(t, store)
			requireNoError(t, errors.Join(store.Close(), compareEntries(options, expected)))
		}
	}
	if damageCount < 8 {
		t.Errorf("%d of the sectors had a live record, expected at least 8", damageCount)
	}
}

func TestPartitionOfLongEntriesIsFetchedInPieces(t *testing.T) {
	t.Parallel()
	const valueBytes = 120_000
	expected, value := newNumberModel(maxSubtreeBytes/valueBytes+10), trie.NewValue(make([]byte, valueBytes))
	for key := range expected[1] {
		expected[1][key] = value
	}
	peerFS := vfs.NewMem()
	requireNoError(t, loadStore(t, engine.Options{FS: peerFS}, expected).Close())
	options := withPeers(engine.Options{FS: createStoreWithoutIndex(t, engine.Options{FS: vfs.NewMem()}, expected)}, func(request []byte) ([]byte, error) {
		response, err := ReadSubtreeAt(peerFS, "store", request)
		if len(response) > maxPieceBytes {
			t.Errorf("a response has %d bytes, expected at most %d", len(response), maxPieceBytes)
		}
		return response, err
	})
	store := openStore(t, options)
	waitUntilRepaired(t, store)
	if actual, _, err := store.Latest().CopyValue("counted", getNumberKey(7)); err != nil || !bytes.Equal(actual, value) {
		t.Errorf("a value has %d bytes and error %v, expected its %d", len(actual), err, len(value))
	}
}

// TestPartitionIsFetchedFromPeersThatEachLostALeafOfIt also has a peer that alters each response.
func TestPartitionIsFetchedFromPeersThatEachLostALeafOfIt(t *testing.T) {
	expected := newNumberModel(60)
	var peers []func([]byte) ([]byte, error)
	for _, number := range []int{1, 30} {
		peer := loadStore(t, newSmallOptions(), expected)
		damageLeaf(t, peer, getNumberKey(number))
		peers = append(peers, func(request []byte) ([]byte, error) {
			response, err := peer.ReadSubtree(request)
			if err == nil {
				response[len(response)/2] ^= 0x10
			}
			return response, err
		}, peer.ReadSubtree)
	}
	options := withPeers(newSmallOptions(), peers...)
	options.FS = createStoreWithoutIndex(t, newSmallOptions(), expected)
	store := openStore(t, options)
	waitUntilRepaired(t, store)
	newGenerator(1).checkSnapshot(t, store.Latest(), expected)
}

func TestOpenThatWaitsForAPeerEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, start := newSmallOptions(), time.Now()
		options.FS = createStoreWithoutIndex(t, options, newNumberModel(60))
		options.FetchSubtree = func(ctx context.Context, _ []byte, _ func([]byte) error) error {
			<-ctx.Done()
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := OpenContext(ctx, "store", options)
		if requireErrorIs(t, err, context.DeadlineExceeded); errors.Is(err, engine.ErrCorrupt) || time.Since(start) != time.Second {
			t.Errorf("Open returned %v after %v, expected only the context's error after 1s", err, time.Since(start))
		}
	})
}
