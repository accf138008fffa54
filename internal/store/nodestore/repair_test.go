package nodestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// withPeers returns options whose FetchSubtree asks each of peers in turn.
func withPeers(options engine.Options, peers ...func(request []byte) ([]byte, error)) engine.Options {
	options.FetchSubtree = func(_ context.Context, request []byte, accept func([]byte) error) (err error) {
		for _, readSubtree := range peers {
			var response []byte
			if response, err = readSubtree(request); err == nil {
				err = accept(response)
			}
			if err == nil {
				break
			}
		}
		return err
	}
	return options
}

// waitUntilRepaired writes the checkpoints that store asks for, until it has no damaged segment. Its files must then be intact.
func waitUntilRepaired(t *testing.T, store *Store) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); store.GetStatistics().DamagedSegmentCount > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("segments %v are damaged, expected none", store.space.listDamaged())
		}
		if store.NeedsCheckpoint() {
			requireNoError(t, store.Checkpoint(store.Latest(), store.Metadata()))
		}
	}
	fetchCount := store.GetStatistics().FetchCount
	checkDisk(t, store)
	if count := store.GetStatistics().FetchCount; count != fetchCount {
		t.Errorf("a read of the repaired store fetched %d leaves, expected 0", count-fetchCount)
	}
}

func scrubAndRepair(t *testing.T, store *Store) {
	t.Helper()
	requireNoError(t, store.Scrub(t.Context(), 1<<50))
	waitUntilRepaired(t, store)
	requireNoError(t, store.VerifySegments(t.Context()))
}

// hideParity returns the content of a segment without the markers by which its parity is found.
func hideParity(content []byte) []byte {
	return bytes.ReplaceAll(content, []byte("parity\x00\x02"), []byte("damaged!"))
}

func destroyParity(t *testing.T, fs vfs.FS, segmentPath string) {
	file, err := fs.OpenReadWrite(segmentPath, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(hideParity(readSegments(t, fs)[segmentPath]), 0)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageLeaf is damageRecord that also destroys the parity, so that only a peer can supply the leaf.
func damageLeaf(t *testing.T, store *Store, key []byte) {
	destroyParity(t, store.options.FS, damageRecord(t, store, key))
}

// damageRecord overwrites a byte in the record of the leaf of key, in the tree "counted".
func damageRecord(t *testing.T, store *Store, key []byte) (segmentPath string) {
	var offset, number int64
	_, err := fmt.Sscanf(nodetrie.FindStub(store.Latest().trees["counted"].getRoot(), key).GetLocation().String(), "offset %d of segment %d", &offset, &number)
	requireNoError(t, err)
	segmentPath = fmt.Sprintf("store/%06d.segment", number)
	file, err := store.options.FS.OpenReadWrite(segmentPath, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{0xff}, offset+9)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	return segmentPath
}

func newNumberModel(count int) storetest.Model {
	entries := map[string]trie.Value{}
	for number := range count {
		entries[string(getNumberKey(number))] = trie.NewValue(fmt.Append(nil, "value ", number))
	}
	return storetest.Model{{}, entries, {}}
}

func putNumber(store *Store, number int, text string) error {
	batch := store.NewBatch()
	batch.Tree("counted", trie.Counted).Put(getNumberKey(number), trie.NewValue([]byte(text)))
	_, err := batch.Commit()
	return err
}

// expireHistory leaves store with one version of its trees, in memory and in its checkpoint.
func expireHistory(t *testing.T, store *Store) {
	store.ExpireBefore(store.Latest())
	store.recycler.recycleExpired(0)
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
}

// TestDamagedByteOfAnyFileIsRepaired covers leaves with and without a delta, dead records, the index, footers and the manifest.
func TestDamagedByteOfAnyFileIsRepaired(t *testing.T) {
	t.Parallel()
	options := newSmallOptions()
	options.EngineLimits = newLimits(16, 1500, 16, 8)
	files, expected := createDamageFixture(t, options)
	peerFS := writeFiles(t, files)
	options = withPeers(options, func(request []byte) ([]byte, error) { return ReadSubtreeAt(peerFS, "store", request) })
	check := func(description string, damaged map[string][]byte) {
		options.FS = writeFiles(t, damaged)
		if err := compareEntries(options, expected); err != nil {
			t.Fatalf("%s: %v", description, err)
		}
		options.FS = writeFiles(t, damaged)
		store, err := Open("store", options)
		requireNoError(t, err)
		scrubAndRepair(t, store)
		requireNoError(t, store.Close())
		if err := compareEntries(engine.Options{FS: options.FS}, expected); err != nil {
			t.Fatalf("%s, after the repair: %v", description, err)
		}
	}
	for name, content := range files {
		damaged := maps.Clone(files)
		for offset := 0; offset < len(content); offset += 7 {
			if !isPadding(content, offset) || offset%1024 == 7 {
				damaged[name] = bytes.Clone(content)
				damaged[name][offset] ^= 0x10
				check(fmt.Sprintf("byte %d of %s", offset, name), damaged)
			}
		}
		if path.Ext(name) != ".segment" {
			continue
		}
		damaged[name] = content[:100]
		check("truncated "+name, damaged)
		delete(damaged, name)
		check("missing "+name, damaged)
	}
}

// TestStoresWithOtherLayoutsRepairEachOther deletes another segment of each store, and then runs the same commits on both.
func TestStoresWithOtherLayoutsRepairEachOther(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, g generator) {
		expected, options, peerOptions := g.DrawModel(300), g.drawOptions(), g.drawOptions()
		peer := loadStore(t, peerOptions, expected)
		requireNoError(t, loadStore(t, options, expected).Close())
		paths := slices.Sorted(maps.Keys(readSegments(t, options.FS)))
		requireNoError(t, options.FS.Remove(paths[g.IntN(len(paths))]))
		// The peer is ahead, and retains its snapshots.
		peerExpected, seed := expected.Clone(), g.Uint64()
		for peerGenerator, count := newGenerator(seed), 0; count < 3; count++ {
			peerGenerator.commitBatch(t, peer, peerExpected)
		}
		requireNoError(t, peer.Checkpoint(peer.Latest(), nil))
		store := openStore(t, withPeers(options, peer.ReadSubtree))
		for ownGenerator, count := newGenerator(seed), 0; count < 3; count++ {
			g.checkSnapshot(t, ownGenerator.commitBatch(t, store, expected), expected)
		}
		scrubAndRepair(t, store)
		g.checkWritable(t, store, expected)
		checkAccounting(t, store)
	})
}

func TestLeafThatThePeerHasChangedIsRepairedFromItsRecord(t *testing.T) {
	for _, hasDelta := range []bool{false, true} {
		expected := newNumberModel(100)
		peer := loadStore(t, newSmallOptions(), expected)
		options := withPeers(newSmallOptions(), peer.ReadSubtree)
		store := loadStore(t, options, expected)
		if hasDelta {
			requireNoError(t, errors.Join(putNumber(peer, 1, "both"), putNumber(store, 1, "both"), store.Checkpoint(store.Latest(), nil)))
			expected[1][string(getNumberKey(1))] = trie.NewValue([]byte("both"))
			store = reopenStore(t, store, options)
		}
		requireNoError(t, putNumber(peer, 1, "later"))
		expireHistory(t, peer)
		damageLeaf(t, store, getNumberKey(1))
		newGenerator(1).checkSnapshot(t, store.Latest(), expected)
		if scrubAndRepair(t, store); store.GetStatistics().FetchCount == 0 {
			t.Errorf("with hasDelta %v, no leaf was fetched, expected the damaged one", hasDelta)
		}
	}
}

func TestViewTakesADamagedLeafFromAPeer(t *testing.T) {
	expected := newNumberModel(100)
	store := loadStore(t, withPeers(newSmallOptions(), loadStore(t, newSmallOptions(), expected).ReadSubtree), expected)
	damageLeaf(t, store, getNumberKey(1))
	if checkDisk(t, store); store.GetStatistics().DamageCount != 1 {
		t.Errorf("DamageCount is %d, expected 1", store.GetStatistics().DamageCount)
	}
	waitUntilRepaired(t, store)
}

func TestUnrepairedLeafFailsOnlyItsReadsUntilAPeerHasIt(t *testing.T) {
	expected := newNumberModel(100)
	peer := loadStore(t, newSmallOptions(), expected)
	var refusalCount atomic.Int64
	refusalCount.Store(1 << 30)
	store := loadStore(t, withPeers(newSmallOptions(), func(request []byte) ([]byte, error) {
		if refusalCount.Add(-1) >= 0 {
			return nil, errors.New("peer is down")
		}
		return peer.ReadSubtree(request)
	}), expected)
	damageLeaf(t, store, getNumberKey(1))
	_, _, err := store.Latest().CopyValue("counted", getNumberKey(1))
	requireErrorIs(t, err, engine.ErrUnrepaired)
	requireNoError(t, errors.Join(putNumber(store, 99, "new"), store.Checkpoint(store.Latest(), nil)))
	if count := store.GetStatistics().DamagedSegmentCount; count != 1 {
		t.Errorf("DamagedSegmentCount is %d, expected 1", count)
	}
	refusalCount.Store(5) // A commit asks again.
	requireNoError(t, putNumber(store, 1, "new"))
	waitUntilRepaired(t, store)
}

func TestWrongResponsesAreRefused(t *testing.T) {
	g, expected := newGenerator(1), newNumberModel(100)
	peer := loadStore(t, newSmallOptions(), expected)
	var peers []func([]byte) ([]byte, error)
	addPeer := func(alter func(response []byte) []byte) {
		peers = append(peers, func(request []byte) ([]byte, error) {
			response, err := peer.ReadSubtree(request)
			return alter(response), err
		})
	}
	for offset := range 60 {
		addPeer(func(response []byte) []byte { return response[:offset] })
		addPeer(func(response []byte) []byte {
			response[offset] ^= 1 << (offset % 8)
			return response
		})
	}
	addPeer(func(response []byte) []byte { return bytes.Repeat(response, 1000) })
	addPeer(func([]byte) []byte {
		var entries []trie.Leaf
		for number := range 20_000 {
			entries = append(entries, trie.Leaf{Key: getNumberKey(number), Value: trie.NewValue([]byte("value"))})
		}
		return encodeEntries(entries)
	})
	store := loadStore(t, withPeers(newSmallOptions(), peers...), expected)
	damageLeaf(t, store, getNumberKey(1))
	_, _, err := store.Latest().CopyValue("counted", getNumberKey(1))
	requireErrorIs(t, err, engine.ErrUnrepaired)
	store = reopenStore(t, store, withPeers(store.options, append(peers, peer.ReadSubtree)...))
	g.checkSnapshot(t, store.Latest(), expected)
	scrubAndRepair(t, store)
}

func TestMalformedSubtreeRequestsAreRefused(t *testing.T) {
	store := loadStore(t, newSmallOptions(), newNumberModel(100))
	stub := nodetrie.FindStub(store.Latest().trees["counted"].getRoot(), getNumberKey(1))
	request := (&subtreeRequest{tree: treeKey{"counted", trie.Counted}, label: stub.GetLabel(), hash: stub.Hash, byteCount: uint64(stub.ByteCount)}).encode()
	for length := range request {
		if _, err := store.ReadSubtree(request[:length]); err == nil {
			t.Errorf("a request of %d of %d bytes has no error, expected one", length, len(request))
		}
		for bit := range 8 {
			altered := bytes.Clone(request)
			altered[length] ^= 1 << bit
			_, _ = store.ReadSubtree(altered) // It may name another subtree.
		}
	}
	if count := store.GetStatistics().DamageCount; count != 0 {
		t.Errorf("DamageCount is %d after the requests, expected 0", count)
	}
}

func TestUnreadableSectorDelaysNoReadIfAPeerHasIt(t *testing.T) {
	for _, hasPeer := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			expected, options, start := newNumberModel(100), newSmallOptions(), time.Now()
			requireNoError(t, loadStore(t, options, expected).Close())
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && path.Base(op.Path) == "000000.segment" && (hasPeer || time.Since(start) < time.Second) {
					return syscall.EIO
				}
				return nil
			}))
			if hasPeer {
				options = withPeers(options, loadStore(t, newSmallOptions(), expected).ReadSubtree)
			}
			store := openStore(t, options)
			_, _, err := store.Latest().CopyValue("counted", getNumberKey(0))
			if requireNoError(t, err); (time.Since(start) == 0) != hasPeer || store.GetStatistics().DamageCount != 1 {
				t.Errorf("with hasPeer %v, the reads took %v and found %d damaged segments, expected 1, and a wait only without a peer", hasPeer, time.Since(start), store.GetStatistics().DamageCount)
			}
			waitUntilRepaired(t, store)
		})
	}
}

// TestPowerLossDuringARepairLosesNothing continues from a crash before each operation of the file system.
func TestPowerLossDuringARepairLosesNothing(t *testing.T) {
	expected, options := newNumberModel(100), newSmallOptions()
	options = withPeers(options, loadStore(t, newSmallOptions(), expected).ReadSubtree)
	store := loadStore(t, options, expected)
	damageLeaf(t, store, getNumberKey(1))
	requireNoError(t, store.Close())
	memory, crashes := options.FS.(*vfs.MemFS), make(chan vfs.FS, 1000)
	options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: newGenerator(uint64(len(crashes))).Rand})
		}
		return nil
	}))
	scrubAndRepair(t, openStore(t, options))
	if len(crashes) < 10 {
		t.Fatalf("the repair made %d changes, expected at least 10", len(crashes))
	}
	for range len(crashes) {
		options.FS = <-crashes
		store = openStore(t, options)
		scrubAndRepair(t, store)
		newGenerator(1).checkSnapshot(t, store.Latest(), expected)
	}
}

func TestScrubberKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 10
		store, start := loadStore(t, newSmallOptions(), newNumberModel(3000)), time.Now()
		requireNoError(t, store.Scrub(t.Context(), bytesPerSecond))
		statistics := store.GetStatistics()
		if expected := time.Duration(statistics.DiskBytes) * time.Second / bytesPerSecond; statistics.ScrubbedBytes != statistics.DiskBytes || time.Since(start) != expected {
			t.Errorf("the pass read %d bytes in %v, expected %d in %v", statistics.ScrubbedBytes, time.Since(start), statistics.DiskBytes, expected)
		}
	})
}

// openDamagedVersions returns two stores at different checkpoints. Each has lost another leaf, both of which were rewritten between those.
func openDamagedVersions(t *testing.T, damage func(*testing.T, *Store, []byte)) (stores []*Store, models []storetest.Model) {
	models, keys := []storetest.Model{newNumberModel(100), newNumberModel(100)}, [][]byte{getNumberKey(1), getNumberKey(90)}
	for _, key := range keys {
		models[1][1][string(key)] = trie.NewValue([]byte("later"))
	}
	for index, model := range models {
		stores = append(stores, loadStore(t, newSmallOptions(), model))
		damage(t, stores[index], keys[index])
		requireNoError(t, stores[index].Close())
	}
	for index, store := range stores {
		peerFS := stores[1-index].options.FS
		stores[index] = openStore(t, withPeers(store.options, func(request []byte) ([]byte, error) { return ReadSubtreeAt(peerFS, "store", request) }))
	}
	return stores, models
}

func TestLeafVersionThatNoPeerRetainsIsRepaired(t *testing.T) {
	stores, models := openDamagedVersions(t, func(t *testing.T, store *Store, key []byte) { damageRecord(t, store, key) })
	for index, store := range stores {
		requireNoError(t, openView(t, store).Verify(t.Context()))
		newGenerator(1).checkSnapshot(t, store.Latest(), models[index])
		scrubAndRepair(t, store)
	}
}

// TestKnownIssueLeafVersionThatIsLostWithItsParityIsNotRepaired is the previous test with damage beyond the parity. Neither store can supply a whole state.
func TestKnownIssueLeafVersionThatIsLostWithItsParityIsNotRepaired(t *testing.T) {
	stores, _ := openDamagedVersions(t, damageLeaf)
	for _, store := range stores {
		requireErrorIs(t, openView(t, store).Verify(t.Context()), engine.ErrUnrepaired)
	}
}

func TestSilentPeerDelaysARestorationOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newSmallOptions()
		options.FetchSubtree = func(ctx context.Context, _ []byte, _ func([]byte) error) error {
			<-ctx.Done()
			return ctx.Err()
		}
		store := loadStore(t, options, newNumberModel(100))
		damageRecord(t, store, getNumberKey(1))
		start := time.Now()
		_, _, err := store.Latest().CopyValue("counted", getNumberKey(1))
		if requireNoError(t, err); time.Since(start) != restoreDelay {
			t.Errorf("the read took %v, expected %v", time.Since(start), restoreDelay)
		}
		waitUntilRepaired(t, store)
	})
}
