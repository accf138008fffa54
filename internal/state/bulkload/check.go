package bulkload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ErrInconsistent means that a stored tree differs from the one that the documents imply.
var ErrInconsistent = errors.New("index is inconsistent with the documents")

// TreeSource is a stored state, such as a store.View.
type TreeSource interface {
	Tree(name string) store.Tree
}

// Check derives every index, embedded value and pin from the bodies in the primary indexes of
// source, compares them with the stored entries, and returns the number of documents. Like Load, it
// looks for documents that have a tombstone or a future block time. It keeps temporary files in
// temporaryDirectory. During a schema change, it checks what the public schema describes.
func Check(ctx context.Context, temporaryDirectory string, current *catalog.Catalog, source TreeSource, options Options) (int64, error) {
	options.stored, options.activityPart, options.storedBytesTrees = source, current.EncodeActivityPart(), listStoredBytesTrees(current)
	partCounts := map[string]int{}
	for _, collection := range current.Public.Collections {
		for _, index := range collection.Indexes {
			if current.HasHiddenParts(collection.Name) {
				partCounts[index.Tree] = index.PartCount
			}
		}
		if err := checkCopies(collection, source, partCounts[collection.Primary().Tree]); err != nil {
			return 0, err
		}
	}
	return deriveTrees(ctx, temporaryDirectory, current.Public, ListShards(current.Public, source), options, func(tree derivedTree) error {
		return compareTree(tree, source.Tree(tree.name), partCounts[tree.name])
	})
}

// ListShards returns the documents of source, as one shard for each of dataSchema.Collections.
func ListShards(dataSchema *schema.Schema, source TreeSource) (shards []Shard) {
	for _, collection := range dataSchema.Collections {
		shards = append(shards, func(yield func(schema.Document, error) bool) {
			err := source.Tree(collection.Primary().Tree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
				return yield(schema.Document{Collection: collection.Name, Key: key, Body: value.GetPart(schema.BodyPart).Data}, nil)
			})
			if err != nil {
				yield(schema.Document{}, err)
			}
		})
	}
	return shards
}

// truncateValue returns the first partCount parts of value, or all of them for 0.
func truncateValue(value trie.Value, partCount int) trie.Value {
	if partCount == 0 {
		return value
	}
	parts := value.AppendParts(nil)
	return trie.AppendValue(nil, parts[:min(len(parts), partCount)]...)
}

// compareTree compares only the first partCount parts of each value, unless that is 0.
func compareTree(expected derivedTree, stored store.Tree, partCount int) error {
	var scanErr error
	readStored, stop := iter.Pull2(func(yield func([]byte, trie.Value) bool) { scanErr = stored.Scan(trie.Range{}, false, yield) })
	defer stop()
	storedKey, storedValue, hasStored := readStored()
	newError := func(problem string, key []byte) error {
		if scanErr != nil {
			return scanErr
		}
		return fmt.Errorf("%w: tree %q %s at key %x", ErrInconsistent, expected.name, problem, key)
	}
	err := expected.visitEntries(func(key []byte, value trie.Value) error {
		storedValue = truncateValue(storedValue, partCount)
		order := bytes.Compare(storedKey, key)
		switch {
		case (!hasStored || order > 0) && expected.isBackfilling:
			return nil
		case !hasStored || order > 0:
			return newError("lacks an entry", key)
		case order < 0:
			return newError("has an extra entry", storedKey)
		case !bytes.Equal(storedValue, value):
			return newError("has a wrong value", key)
		}
		storedKey, storedValue, hasStored = readStored()
		return nil
	})
	if err == nil && (hasStored || scanErr != nil) {
		return newError("has an extra entry", storedKey)
	}
	return err
}
