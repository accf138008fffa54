package nodestore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// In the tree "counted" of these tests, the value of each entry is a copy of a document, and starts with the id of that.
const documentIDBytes = 8

var testFingerprinter = engine.Fingerprinter{"counted": func(destination []engine.Fingerprint, _ []byte, value trie.Value) []engine.Fingerprint {
	return append(destination, engine.ComputeFingerprint(value.GetPart(0).Data[:documentIDBytes]))
}}

type documentFixture struct {
	*Store
	t        *testing.T
	random   *rand.ChaCha8
	expected storetest.Model
}

// newDocumentFixture writes entryCount entries. Their records have wildcards unless hasFingerprints.
func newDocumentFixture(t *testing.T, options engine.Options, entryCount int, hasFingerprints bool) *documentFixture {
	f := &documentFixture{Store: openStore(t, options), t: t, random: rand.NewChaCha8([32]byte{}), expected: storetest.Model{{}, {}, {}}}
	if hasFingerprints {
		f.SetFingerprinter(testFingerprinter)
	}
	documents := map[int][]byte{}
	for number := range entryCount {
		documents[number] = f.drawDocument()
	}
	f.save(documents)
	return f
}

func (f *documentFixture) drawDocument() []byte {
	document := make([]byte, 100)
	_, _ = f.random.Read(document)
	return document
}

// save commits documents by the numbers of their entries, evicts all leaves and writes a checkpoint.
func (f *documentFixture) save(documents map[int][]byte) {
	batch := f.NewBatch()
	for number, document := range documents {
		f.expected[1][string(getNumberKey(number))] = trie.NewValue(document)
		batch.Tree("counted", trie.Counted).Put(getNumberKey(number), trie.NewValue(document))
	}
	snapshot, err := batch.Commit()
	requireNoError(f.t, err)
	requireNoError(f.t, errors.Join(evictLeaves(f.t.Context(), f.Store, 0), f.Checkpoint(snapshot, nil)))
}

func (f *documentFixture) getDocument(number int) []byte {
	return f.expected[1][string(getNumberKey(number))].GetPart(0).Data
}

func newDocumentScope(documents ...[]byte) engine.PurgeScope {
	scope := engine.PurgeScope{Trees: []string{"counted"}}
	for _, document := range documents {
		scope.Fingerprints = append(scope.Fingerprints, engine.ComputeFingerprint(document[:documentIDBytes]))
	}
	return scope
}

// TestPurgeErasesEveryFormerCopy moves copies of one document through random entries, whose records are cleaned, merged and read by an old snapshot.
func TestPurgeErasesEveryFormerCopy(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, g generator) {
		const entryCount = 600
		options := newSmallOptions()
		options.SegmentBytes = 64 << 10
		f := newDocumentFixture(t, options, entryCount, g.IntN(3) > 0)
		f.SetFingerprinter(testFingerprinter)
		secret, holder := f.getDocument(0), 0
		for range 10 {
			next := 1 + (holder+g.IntN(entryCount-2))%(entryCount-1)
			f.save(map[int][]byte{g.IntN(entryCount): f.drawDocument()})
			f.save(map[int][]byte{holder: f.drawDocument(), next: secret})
			holder = next
			switch f.ExpireBefore(f.Latest()); g.IntN(6) {
			case 0:
				g.cleanSegments(t, f.Store, 3)
			case 1:
				requireNoError(t, mergeLeaves(t.Context(), f.Store, 2))
			}
		}
		old, oldExpected := f.Latest(), f.expected.Clone()
		if f.save(map[int][]byte{holder: f.drawDocument()}); !isOnDisk(t, options.FS, secret) {
			t.Fatal("the document is in no segment before the purge, expected it in one")
		}
		if requireNoError(t, f.Purge(t.Context(), newDocumentScope(secret))); isOnDisk(t, options.FS, secret[:20]) {
			t.Fatal("the document is in a segment after the purge, expected it in none")
		}
		for key, expected := range oldExpected[1] {
			if value, _, err := old.CopyValue("counted", []byte(key)); err != nil || string(value) != string(expected) {
				t.Fatalf("key %x of the old snapshot has value %x and error %v, expected %x", key, value, err, expected)
			}
		}
		if requireNoError(t, f.Scrub(t.Context(), 1<<50)); f.GetStatistics().DamageCount != 0 {
			t.Errorf("DamageCount is %d, expected 0", f.GetStatistics().DamageCount)
		}
		checkAccounting(t, f.Store)
		f.Store = reopenStore(t, f.Store, options)
		checkDisk(t, f.Store)
		g.checkSnapshot(t, f.Latest(), f.expected)
	})
}

func TestOldSnapshotReadsAZeroedRecordUntilItExpires(t *testing.T) {
	options := newSmallOptions()
	options.SegmentBytes = 64 << 10
	f := newDocumentFixture(t, options, 400, true)
	secret := f.getDocument(0)
	f.save(map[int][]byte{0: f.drawDocument()[:documentIDBytes]}) // An eviction keeps so short a delta.
	old := f.Latest()
	f.save(map[int][]byte{8: f.drawDocument()}) // The adjacent leaf changes, so old keeps its own link to the stub that the purge replaces.
	requireNoError(t, f.Purge(t.Context(), newDocumentScope(secret)))
	value, _, err := old.CopyValue("counted", getNumberKey(1))
	if statistics := f.GetStatistics(); err != nil || string(value.GetPart(0).Data) != string(f.getDocument(1)) || statistics.ZeroedBytes == 0 || statistics.DamageCount != 0 {
		t.Errorf("value is %x with error %v and statistics %+v, expected %x, a zeroed record and no damage", value, err, statistics, f.getDocument(1))
	}
	f.save(nil)
	expireHistory(t, f.Store)
	if byteCount := f.erased.dropExpired(f.recycler.firstVersion.Load()); byteCount != 0 {
		t.Errorf("%d erased bytes are in memory after the snapshots have expired, expected 0", byteCount)
	}
}

func TestPurgeRewritesOnlyTheLeavesWithCopies(t *testing.T) {
	for _, entryCount := range []int{2000, 20_000} {
		options := engine.Options{FS: vfs.NewMem(), SegmentBytes: 256 << 10}
		f := newDocumentFixture(t, options, entryCount, true)
		secret, changes := f.getDocument(0), map[int][]byte{}
		for number := 0; number < entryCount; number += 50 { // Every leaf gets a delta.
			changes[number] = f.drawDocument()
		}
		f.save(changes)
		requireNoError(t, f.Purge(t.Context(), newDocumentScope(secret)))
		if statistics := f.GetStatistics(); statistics.CleanedBytes > 16<<10 || statistics.ZeroedBytes > 16<<10 || isOnDisk(t, options.FS, secret) {
			t.Errorf("with %d entries, the purge copied %d and zeroed %d bytes, expected one leaf and no remaining copy", entryCount, statistics.CleanedBytes, statistics.ZeroedBytes)
		}
	}
}

// TestPowerLossDuringAPurgeLosesNothing continues from a crash before each operation of the file system.
func TestPowerLossDuringAPurgeLosesNothing(t *testing.T) {
	g, options := newGenerator(1), newSmallOptions()
	options.SegmentBytes = 64 << 10
	f := newDocumentFixture(t, options, 400, true)
	secrets := [][]byte{f.getDocument(0), f.getDocument(200)}
	f.save(map[int][]byte{0: f.drawDocument(), 200: f.drawDocument()})
	memory, crashes := options.FS.(*vfs.MemFS), make(chan vfs.FS, 1000)
	options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: newGenerator(uint64(len(crashes))).Rand})
		}
		return nil
	}))
	store := reopenStore(t, f.Store, options)
	if requireNoError(t, store.Purge(t.Context(), newDocumentScope(secrets...))); store.GetStatistics().ZeroedBytes == 0 {
		t.Fatal("ZeroedBytes is 0, expected the records of two leaves")
	}
	crashes <- memory.CrashClone(vfs.CrashCloneCfg{})
	for len(crashes) > 0 {
		options.FS = <-crashes
		store = openStore(t, options)
		if checkDisk(t, store); len(crashes) > 0 { // The last crash follows the end.
			requireNoError(t, store.Purge(t.Context(), newDocumentScope(secrets...)))
		}
		if isOnDisk(t, options.FS, secrets[0]) || isOnDisk(t, options.FS, secrets[1]) {
			t.Fatalf("a document is in a segment, %d crashes before the last", len(crashes))
		}
		requireNoError(t, store.VerifySegments(t.Context()))
		g.checkSnapshot(t, store.Latest(), f.expected)
	}
}
