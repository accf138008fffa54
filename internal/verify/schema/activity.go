package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// ActivityPart is the part of the leaf of Tree that has the ActivityID of each index whose activity sets are
	// complete. The public schema omits them, so that a client that does not know them can still parse it.
	ActivityPart = 2
	// maxActivityIndexCount keeps that part short, so that no proof withholds it.
	maxActivityIndexCount = trie.MaxInlinePartBytes / len(ActivityID{})
)

// ActivityID is the index of a collection in the definition, and that of an index in the collection's definition.
type ActivityID [2]byte

// GetActivityID returns the ActivityID of a secondary index.
func (i *Index) GetActivityID() ActivityID {
	return ActivityID{byte(i.Collection.Number - systemCollectionCount), byte(i.Number - 1)}
}

// HasActivityID reports whether part, which is an ActivityPart, lists the index.
func (i *Index) HasActivityID(part []byte) bool {
	for id := i.GetActivityID(); len(part) >= len(id); part = part[len(id):] {
		if ActivityID(part) == id {
			return true
		}
	}
	return false
}

// GetActivityTree returns the name of the Plain tree that maps the key of each non-empty bucket to its activity set.
func (i *Index) GetActivityTree() string { return i.Tree + "/$activity" }

// CanHaveActivitySets reports whether the index has the form that activity_sets requires.
func (i *Index) CanHaveActivitySets() bool {
	columns := i.Columns[:i.DeclaredCount]
	return i.Number > 0 && len(columns) > 1 && columns[len(columns)-1].Field == i.Collection.BlockTimeField &&
		!slices.ContainsFunc(columns, func(column Column) bool { return column.Count != nil || column.Field.Type == StringArray })
}

// LocateActivity returns the bucket and the fingerprint of a key of an index that CanHaveActivitySets.
func (i *Index) LocateActivity(key []byte) (activity.Bucket, uint32) {
	rest := i.SkipColumns(key, i.DeclaredCount-1)
	return activity.GetBucket(rest), activity.ComputeFingerprint(key[:len(key)-len(rest)])
}

// ListActivityIndexes returns the indexes that declare activity sets.
func (s *Schema) ListActivityIndexes() (indexes []*Index) {
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if index.HasActivitySets {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func (c compiler) checkActivitySets() error {
	for number, index := range c.ListActivityIndexes() {
		var err error
		if !index.CanHaveActivitySets() {
			err = errors.New(`expected "fields" to end with the block_time field, after at least one field, and to have no array or embedded count`)
		} else if number == maxActivityIndexCount {
			err = fmt.Errorf("expected at most %d indexes with activity_sets", maxActivityIndexCount)
		}
		if id := index.GetActivityID(); err != nil {
			return c.Errorf(strictjson.JoinIndex(strictjson.JoinIndex("", "collections", int(id[0])), "indexes", int(id[1]))+".activity_sets", "%w", err)
		}
	}
	return nil
}
