package nodestore

import (
	"errors"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func countRecords(t *testing.T, store *Store, fingerprint segment.Fingerprint) (recordCount int) {
	t.Helper()
	for _, info := range store.segments.ListSealed() {
		records, err := store.segments.FindRecords(info.Number, []segment.Fingerprint{fingerprint})
		requireNoError(t, err)
		recordCount += len(records)
	}
	return recordCount
}

// The second import keeps the schema's leaf, and replaces the leaf of one document.
func TestImportedLeavesHaveFingerprints(t *testing.T) {
	f := newDocumentFixture(t, newSmallOptions(), 2000, false)
	batch := f.NewBatch()
	batch.Tree("schema", trie.Plain).Put([]byte("key"), trie.NewValue([]byte("fields")))
	_, err := batch.Commit()
	requireNoError(t, err)
	options := newSmallOptions()
	options.Schema = &engine.SchemaEntry{TreeName: "schema", Key: "key", NewFingerprinter: func(value trie.Value) engine.Fingerprinter {
		if actual := string(value.GetPart(0).Data); actual != "fields" {
			t.Errorf("the schema is %q, expected %q", actual, "fields")
		}
		return testFingerprinter
	}}
	secret := f.getDocument(0)
	for _, number := range []int{1000, 0} {
		f.save(map[int][]byte{number: f.drawDocument()})
		view := openView(t, f.Store)
		finishImport(t, openImporter(t, options, view), view)
	}
	receiver := openStore(t, options)
	if count := countRecords(t, receiver, getWildcardFingerprint("counted")); count != 0 || !isOnDisk(t, options.FS, secret) {
		t.Fatalf("%d records have the wildcard, expected none, and the replaced document on disk", count)
	}
	if requireNoError(t, receiver.Purge(t.Context(), newDocumentScope(secret))); isOnDisk(t, options.FS, secret) {
		t.Error("the document is in a segment after the purge, expected it in none")
	}
}

func TestChunkThatIsAddedTwiceIsWrittenOnce(t *testing.T) {
	view, options := openView(t, newDocumentFixture(t, newSmallOptions(), 10, false).Store), newSmallOptions()
	importer := openImporter(t, options, view)
	chunk, err := view.AppendChunk(nil, newChunkDifference(&importer.plans[0]).request.Encode())
	requireNoError(t, err)
	requireErrorIs(t, importer.AddChunk(0, chunk[:len(chunk)-1]), engine.ErrInvalidChunk)
	requireNoError(t, errors.Join(importer.AddChunk(0, chunk), importer.AddChunk(0, chunk)))
	finishImport(t, importer, view)
	expectedOptions := newSmallOptions()
	finishImport(t, openImporter(t, expectedOptions, view), view)
	fingerprint := getTreeFingerprint("counted")
	if actual, expected := countRecords(t, openStore(t, options), fingerprint), countRecords(t, openStore(t, expectedOptions), fingerprint); actual != expected || expected == 0 {
		t.Errorf("the store has %d records of leaves, expected %d", actual, expected)
	}
}

// The last entry of the last tree stands for the schema, so the migration has to read it out of order.
func TestMigratedLeavesHaveFingerprints(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		reference := openStore(t, engine.Options{FS: copyRelease(t, release)})
		fingerprinter, schema := engine.Fingerprinter{}, engine.SchemaEntry{}
		keys := map[string][][]byte{}
		for _, size := range reference.Latest().ListTrees() {
			tree := size.Name
			var prover Prover
			prover.Reset(reference.Latest())
			entries, err := prover.Scan(nil, tree, trie.NewPrefixRange(nil), false, 1000, 0)
			requireNoError(t, err)
			for _, entry := range entries {
				keys[tree] = append(keys[tree], slices.Clone(entry.Key))
				schema.TreeName, schema.Key = tree, string(entry.Key)
			}
			fingerprinter[tree] = func(destination []engine.Fingerprint, key []byte, _ trie.Value) []engine.Fingerprint {
				return append(destination, engine.ComputeFingerprint(key))
			}
		}
		schema.NewFingerprinter = func(trie.Value) engine.Fingerprinter { return fingerprinter }
		migrated := openStore(t, engine.Options{FS: copyRelease(t, release), Schema: &schema})
		for tree, treeKeys := range keys {
			if count := countRecords(t, migrated, getWildcardFingerprint(tree)); count != 0 {
				t.Errorf("%d records of tree %q have the wildcard, expected none", count, tree)
			}
			if key := treeKeys[len(treeKeys)/2]; countRecords(t, migrated, engine.ComputeFingerprint(key)) == 0 {
				t.Errorf("no record has the fingerprint of key %x of tree %q, expected one", key, tree)
			}
		}
		if len(keys) != 3 {
			t.Errorf("%d trees have entries, expected 3", len(keys))
		}
	})
}
