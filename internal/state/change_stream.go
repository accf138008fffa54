package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// minPrunedLeafCount is the number of leaves of the change stream that a group may prune beyond the number
// that it adds. It bounds the block that follows an outage or a shorter retention.
const minPrunedLeafCount = 256

// recordChange adds to the change stream. Its work is part of that of the operation or of the entry.
func (e *execution) recordChange(kind changes.Kind, c *schema.Collection, key []byte) {
	if e.rules >= RulesVersion2 && c != e.schema.Tombstones {
		e.records = append(e.records, changes.Record{Kind: kind, Collection: c, Key: key})
	}
}

func (e *execution) recordBodyChange(d *document) {
	if d.current.body == nil {
		e.recordChange(changes.Delete, d.collection.Collection, d.key)
	} else {
		e.recordChange(changes.Put, d.collection.Collection, d.key)
	}
}

// recordSchemaChange adds one changes.SchemaChange for each collection that loses fields, which bounds its size, and at least one.
func (e *execution) recordSchemaChange() {
	var schemaRecords []changes.Record
	for _, c := range e.schema.Collections {
		next, err := e.nextCatalog.Active.FindCollection(c.Name)
		if err != nil {
			e.recordChange(changes.Drop, c, nil)
		} else if dropped := listDroppedFields(c, next); e.rules >= RulesVersion4 && len(dropped) > 0 {
			schemaRecords = append(schemaRecords, changes.NewSchemaRecord(dropped...))
		}
	}
	if len(schemaRecords) == 0 {
		schemaRecords = append(schemaRecords, changes.NewSchemaRecord())
	}
	for _, record := range schemaRecords {
		e.recordChange(record.Kind, record.Collection, nil)
	}
}

// listDroppedFields compares field numbers, because next may already use a dropped name for a new field.
func listDroppedFields(previous, next *schema.Collection) (dropped []changes.DroppedField) {
	for _, field := range previous.VisibleFields {
		if next.Fields[field.Number].IsDropped {
			dropped = append(dropped, changes.DroppedField{Collection: previous.Name, Field: field.Name})
		}
	}
	return dropped
}

// loadChangeStatus returns the status of the change stream in snapshot, which is the state at height.
func loadChangeStatus(snapshot *store.Snapshot, height uint64) (status changes.Status, isStored bool, err error) {
	value, isStored, err := snapshot.Tree(changes.Tree).Get([]byte(changes.StatusKey))
	if err != nil {
		return status, false, fmt.Errorf("read the status of the change stream: %w", err)
	}
	status, err = changes.ParseStatus(value.GetPart(0).Data, value.GetPart(1).Data, height)
	return status, isStored, err
}

// writeChangeStream appends the records of the group and prunes old ones. No execution reads the tree, so
// it is not part of the overlay, and latest is the state before the group.
func (e *execution) writeChangeStream(batch *store.Batch, latest *store.Snapshot) error {
	if e.rules < RulesVersion2 {
		return nil
	}
	stored, isStored, err := loadChangeStatus(latest, e.height-1)
	if err != nil {
		return err
	}
	status, tree, leafCount := stored, batch.Tree(changes.Tree, trie.Plain), 0
	status.LastSequence += uint64(len(e.records))
	last := changes.Summary{
		Last: changes.Position{Height: e.height, Sequence: status.LastSequence}, Timestamp: e.timestamp,
		NeedsPurge: slices.ContainsFunc(e.collections, func(c *collection) bool { return c.hasTakedown }) || slices.ContainsFunc(e.records, isTakedownRecord),
	}
	changes.EncodeLeaves(e.records, last, func(key []byte, value trie.Value) {
		tree.Put(key, value)
		leafCount++
	})
	if err := e.pruneChanges(tree, latest.Tree(changes.Tree), &status, minPrunedLeafCount+leafCount); err != nil {
		return err
	}
	if status != stored || !isStored {
		tree.Put([]byte(changes.StatusKey), status.NewValue())
	}
	return nil
}

// pruneChanges deletes at most maxLeafCount leaves of stored that are beyond the retention, oldest first.
func (e *execution) pruneChanges(tree *store.BatchTree, stored store.Tree, status *changes.Status, maxLeafCount int) (err error) {
	maxAge, maxCount := e.nextCatalog.Active.GetChangeRetention()
	scanErr := stored.Scan(changes.NewRange(changes.Position{}), false, func(key []byte, value trie.Value) bool {
		var leaf changes.Summary
		leaf, err = changes.ParseSummary(key, value.GetPart(0).Data)
		if err != nil || e.timestamp-leaf.Timestamp <= maxAge.Microseconds() && status.LastSequence-leaf.Last.Sequence < maxCount {
			return false
		}
		if tree.Delete(key); leaf.Last.Compare(status.Start) > 0 {
			status.Start = leaf.Last
		}
		if leaf.NeedsPurge {
			status.PurgeHeight = e.height
		}
		maxLeafCount--
		return maxLeafCount > 0
	})
	return cmp.Or(scanErr, err)
}

// RestartChangeStream commits, outside of any block, a change stream that starts at height. A restore undoes
// changes that readers may have seen, so it must make all their positions invalid.
func RestartChangeStream(target *store.Store, height uint64) (*store.Snapshot, error) {
	status, _, err := loadChangeStatus(target.Latest(), 0)
	if err != nil {
		return nil, err
	}
	status.Start, status.RestoreHeight = changes.Position{Height: height}, height
	batch := target.NewBatch()
	batch.Tree(changes.Tree, trie.Plain).Put([]byte(changes.StatusKey), status.NewValue())
	return batch.Commit()
}
