package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// takedownsTree maps the name of a collection, as a key component, to the height of its last
// takedown. It lets a replica find what to erase from its disk, also after a restart.
const takedownsTree = "$takedowns"

func getTakedownKey(c *schema.Collection) []byte {
	return schema.String.AppendComponent(nil, schema.Value(c.Name))
}

func (e *execution) takeDownDocument(d *document) {
	recordCount := len(e.records)
	e.addTombstone(d, true)
	e.setBody(d, nil, nil)
	e.records = e.records[:recordCount] // The takedown stands for the deletion, also of an absent document.
	e.recordChange(changes.Takedown, d.collection.Collection, d.key)
	e.recordTakedown(d.collection)
}

func (e *execution) recordTakedown(c *collection) {
	if !c.hasTakedown {
		c.hasTakedown = true
		e.undoLog = append(e.undoLog, undoRecord{revert: func() { c.hasTakedown = false }})
	}
}

func (e *execution) writeTakedowns() {
	for _, c := range e.collections {
		if c.hasTakedown {
			e.writeLeaf(takedownsTree, getTakedownKey(c.Collection), binary.AppendUvarint(nil, e.height))
		}
	}
}

// ListTreesToPurge returns the trees that may have held bytes of a document that was taken down
// after afterHeight, up to snapshot, whose schema is s.
func ListTreesToPurge(snapshot *store.Snapshot, s *schema.Schema, afterHeight uint64) ([]string, error) {
	var trees []string
	if status, _, err := loadChangeStatus(snapshot, 0); err != nil {
		return nil, err
	} else if status.PurgeHeight > afterHeight {
		trees = append(trees, changes.Tree)
	}
	for _, c := range s.Collections {
		value, _, err := snapshot.Tree(takedownsTree).Get(getTakedownKey(c))
		if err != nil {
			return nil, fmt.Errorf("read the last takedown in %q: %w", c.Name, err)
		}
		if height, _ := binary.Uvarint(value.GetPart(0).Data); height <= afterHeight {
			continue
		}
		trees = appendTreesWithCopies(trees, c)
		for _, pin := range c.Pins {
			trees = append(trees, pin.ReverseTree)
		}
		for _, embedded := range c.EmbeddedIn {
			if !embedded.IsCount {
				trees = appendTreesWithCopies(trees, embedded.Collection)
			}
		}
	}
	slices.Sort(trees)
	return slices.Compact(trees), nil
}

// appendTreesWithCopies appends the trees that hold bodies and embedded values of c.
func appendTreesWithCopies(trees []string, c *schema.Collection) []string {
	for _, index := range c.Indexes {
		trees = append(trees, index.Tree)
	}
	for _, pin := range c.PinnedBy {
		for _, index := range pin.Collection.Indexes {
			if index.CarriesPins {
				trees = append(trees, index.Tree)
			}
		}
	}
	return trees
}
