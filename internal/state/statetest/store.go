package statetest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

// NewStore returns an in-memory store whose latest snapshot is the genesis state of documents.
func NewStore(t testing.TB, s *schema.Schema, documents []schema.Document) *store.Store {
	t.Helper()
	trees, err := BuildTrees(s, documents)
	if err != nil {
		t.Fatal(err)
	}
	store, err := store.Open("", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	batch := store.NewBatch()
	for _, content := range trees {
		tree := batch.Tree(content.Name, content.Kind)
		for _, leaf := range content.Leaves {
			tree.Put(leaf.Key, leaf.Value)
		}
	}
	if _, err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	return store
}

func readLeaves(snapshot *store.Snapshot, treeName string) (leaves []trie.Leaf, err error) {
	err = snapshot.Tree(treeName).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		leaves = append(leaves, trie.Leaf{Key: key, Value: value})
		return true
	})
	return leaves, err
}

// ReadDocuments returns the documents in the primary indexes of snapshot, in collection and key order.
func ReadDocuments(snapshot *store.Snapshot, s *schema.Schema) ([]schema.Document, error) {
	var documents []schema.Document
	for _, collection := range s.Collections {
		leaves, err := readLeaves(snapshot, collection.Primary().Tree)
		if err != nil {
			return nil, err
		}
		for _, leaf := range leaves {
			documents = append(documents, schema.Document{Collection: collection.Name, Key: leaf.Key, Body: leaf.Value.GetPart(schema.BodyPart).Data})
		}
	}
	return documents, nil
}

// CheckRoot fails unless the root of snapshot equals that of a rebuild from its schema, its documents
// and state.ListUnderivedTrees. No schema change may be running.
func CheckRoot(snapshot *store.Snapshot) error {
	current, err := state.LoadCatalog(snapshot)
	if err != nil {
		return err
	}
	documents, err := ReadDocuments(snapshot, current.Active)
	if err != nil {
		return err
	}
	trees, err := buildTrees(current, documents, snapshot)
	if err != nil {
		return err
	}
	for _, tree := range trees {
		if err := compareTree(snapshot, tree); err != nil {
			return err
		}
	}
	for _, name := range state.ListUnderivedTrees() {
		leaves, err := readLeaves(snapshot, name)
		if err != nil {
			return err
		}
		trees = append(trees, trie.TreeContent{Name: name, Leaves: leaves})
	}
	if expected := trietest.ComputeRoot(trees...); snapshot.Root() != expected {
		return fmt.Errorf("root is %x, expected %x; a tree that should be empty has entries", snapshot.Root(), expected)
	}
	return nil
}

// compareTree names the first difference between a tree of snapshot and its expected, sorted content.
func compareTree(snapshot *store.Snapshot, expected trie.TreeContent) error {
	leaves, err := readLeaves(snapshot, expected.Name)
	if err != nil {
		return err
	}
	return compareLeaves(expected.Name, leaves, expected.Leaves)
}

func compareLeaves(treeName string, leaves, expectedLeaves []trie.Leaf) error {
	// The sentinels make a missing leaf a difference.
	leaves, expectedLeaves = append(leaves, trie.Leaf{}), append(slices.Clip(expectedLeaves), trie.Leaf{})
	for index := range min(len(leaves), len(expectedLeaves)) {
		if leaf, expectedLeaf := leaves[index], expectedLeaves[index]; !bytes.Equal(leaf.Key, expectedLeaf.Key) || !bytes.Equal(leaf.Value, expectedLeaf.Value) {
			return fmt.Errorf("tree %q: leaf %d is %q with parts %q, expected %q with parts %q", treeName, index,
				leaf.Key, leaf.Value.AppendData(nil), expectedLeaf.Key, expectedLeaf.Value.AppendData(nil))
		}
	}
	return nil
}
