package statetest

import (
	"bytes"
	"fmt"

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
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if err := compareIndex(snapshot, index, expected[index.Tree]); err != nil && !index.Backfilling {
				return err
			}
		}
	}
	return nil
}

func compareIndex(snapshot *store.Snapshot, index *schema.Index, expected []trie.Leaf) error {
	leaves, err := readLeaves(snapshot, index.Tree)
	if err != nil {
		return err
	}
	for position, leaf := range leaves {
		parts := leaf.Value.AppendData(nil)
		leaves[position].Value = trie.NewValue(parts[:min(len(parts), index.PartCount)]...)
		if index.Unique && position > 0 && bytes.HasPrefix(leaves[position-1].Key, index.GetDeclaredPrefix(leaf.Key)) {
			return fmt.Errorf("unique index %q has the keys %q and %q", index.Tree, leaves[position-1].Key, leaf.Key)
		}
	}
	return compareLeaves(index.Tree, leaves, expected)
}
