package statetest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// CheckPublicTrees fails unless all that s, the public schema of snapshot, lets a query read equals a rebuild from
// the documents. Unlike CheckRoot, it applies during a schema change.
func CheckPublicTrees(snapshot *store.Snapshot, s *schema.Schema) error {
	documents, err := ReadDocuments(snapshot, s)
	if err != nil {
		return err
	}
	trees, err := BuildTrees(s, documents)
	if err != nil {
		return err
	}
	expected := map[string][]trie.Leaf{}
	for _, tree := range trees {
		expected[tree.Name] = tree.Leaves
	}
	schemaLeaf, _, err := snapshot.Tree(schema.Tree).Get([]byte(schema.TreeKey))
	if err != nil {
		return err
	}
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if err := compareIndex(snapshot, index, expected[index.Tree]); err != nil && !index.Backfilling {
				return err
			}
			if index.Number == 0 || !index.HasActivityID(schemaLeaf.GetPart(schema.ActivityPart).Data) {
				continue
			}
			sets, err := readLeaves(snapshot, index.GetActivityTree())
			if err = cmp.Or(err, compareLeaves(index.GetActivityTree(), sets, BuildActivitySets(index, expected[index.Tree]))); err != nil {
				return err
			}
		}
		if err := compareCopies(snapshot, collection, expected[collection.Primary().Tree]); err != nil {
			return err
		}
	}
	return nil
}

// compareCopies checks each copy in the frequent tree of collection against the expected, sorted entries of its primary index.
func compareCopies(snapshot *store.Snapshot, collection *schema.Collection, entries []trie.Leaf) error {
	copies, err := readLeaves(snapshot, collection.GetFrequentTree())
	for _, leaf := range copies {
		position, isFound := slices.BinarySearchFunc(entries, leaf.Key[1:], func(entry trie.Leaf, key []byte) int { return bytes.Compare(entry.Key, key) })
		if !isFound || !bytes.Equal(getPublicValue(collection.Primary(), leaf.Value), entries[position].Value) {
			return fmt.Errorf("tree %q: the copy %q with parts %q differs from its entry", collection.GetFrequentTree(), leaf.Key, leaf.Value.AppendData(nil))
		}
	}
	return err
}

// getPublicValue returns the parts of value that index describes.
func getPublicValue(index *schema.Index, value trie.Value) trie.Value {
	parts := value.AppendData(nil)
	return trie.NewValue(parts[:min(len(parts), index.PartCount)]...)
}

func compareIndex(snapshot *store.Snapshot, index *schema.Index, expected []trie.Leaf) error {
	leaves, err := readLeaves(snapshot, index.Tree)
	if err != nil {
		return err
	}
	for position, leaf := range leaves {
		leaves[position].Value = getPublicValue(index, leaf.Value)
		if index.Unique && position > 0 && bytes.HasPrefix(leaves[position-1].Key, index.GetDeclaredPrefix(leaf.Key)) {
			return fmt.Errorf("unique index %q has the keys %q and %q", index.Tree, leaves[position-1].Key, leaf.Key)
		}
	}
	return compareLeaves(index.Tree, leaves, expected)
}
