package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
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
	if e.rules < RulesVersion4 { // Later versions call writeFingerprints.
		e.recordTakedown(d.collection)
	}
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

// clearedTreePrefix and the name of a tree, as a key component, map to the height at which a schema change cleared that tree.
const clearedTreePrefix = '/'

func getClearedTreeKey(treeName string) []byte {
	return schema.String.AppendComponent([]byte{clearedTreePrefix}, schema.Value(treeName))
}

func (e *execution) recordClearedTree(treeName string) {
	e.writeLeaf(takedownsTree, getClearedTreeKey(treeName), binary.AppendUvarint(nil, e.height))
}

// HasDroppedCollection reports whether a schema change has ever dropped a collection with this name. current is the catalog of reader's state.
func HasDroppedCollection(reader trie.Reader, current *catalog.Catalog, name string) (bool, error) {
	if schema.CheckName(name) != nil {
		return false, nil // The trees of indexes are cleared too.
	}
	entries, err := reader.Lookup(nil, takedownsTree, [][]byte{getClearedTreeKey(name)}, trie.AllParts)
	return err == nil && (len(entries[0].GetPart(0)) > 0 || current.IsClearing(name)), err
}

// listTreesToPurge returns the trees that may have held bytes of a document that was taken down,
// or of data that was dropped, after afterHeight and up to snapshot, or of one in a collection for which isIncluded is set.
func listTreesToPurge(snapshot *store.Snapshot, afterHeight uint64, isIncluded map[string]bool) ([]string, error) {
	current, err := LoadCatalog(snapshot)
	if err != nil {
		return nil, err
	}
	var trees []string
	err = snapshot.Tree(takedownsTree).Scan(trie.NewPrefixRange([]byte{clearedTreePrefix}), false, func(key []byte, value trie.Value) bool {
		if schema.DecodeCount(value.GetPart(0).Data) > afterHeight {
			trees = append(trees, string(schema.String.DecodeComponent(key[1:])))
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("read the cleared trees: %w", err)
	}
	for _, c := range current.Active.Collections {
		value, _, err := snapshot.Tree(takedownsTree).Get(getTakedownKey(c))
		if err != nil {
			return nil, fmt.Errorf("read the last takedown in %q: %w", c.Name, err)
		}
		if height, _ := binary.Uvarint(value.GetPart(0).Data); height <= afterHeight && !isIncluded[c.Name] {
			continue
		}
		trees = append(appendTreesWithCopies(trees, c), c.GetTiersTree())
		for _, index := range c.Indexes {
			if index.HasActivitySets {
				trees = append(trees, index.GetActivityTree())
			}
		}
		for _, pin := range c.Pins {
			trees = append(trees, pin.ReverseTree)
		}
		// The keys of a count, and the reverse keys of a path that continues from c, start with a field of c.
		for _, parent := range c.PinnedBy {
			for _, pin := range parent.Collection.Pins {
				if pin.Parent == parent {
					trees = append(trees, pin.ReverseTree)
				}
			}
		}
		for _, embedded := range c.EmbeddedIn {
			if embedded.IsCount {
				trees = append(trees, embedded.GetCountsTree())
			} else {
				trees = appendTreesWithCopies(trees, embedded.Collection)
			}
		}
	}
	if len(trees) > 0 {
		// The position of a job's scan is a key of such a tree, and a violation in the catalog has two. A segment has whole documents.
		trees = append(trees, JobsTree, schema.Tree, segmentsTree)
	}
	if status, _, err := loadChangeStatus(snapshot, 0); err != nil {
		return nil, err
	} else if status.PurgeHeight > afterHeight {
		trees = append(trees, changes.Tree)
	}
	slices.Sort(trees)
	return slices.Compact(trees), nil
}

// appendTreesWithCopies appends the trees that hold bodies and embedded values of c.
func appendTreesWithCopies(trees []string, c *schema.Collection) []string {
	trees = append(trees, c.GetFrequentTree())
	for _, index := range c.Indexes {
		trees = append(trees, index.Tree)
	}
	for _, pin := range c.PinnedBy {
		trees = append(trees, pin.Collection.GetFrequentTree())
		for _, index := range pin.Collection.Indexes {
			if index.CarriesPins {
				trees = append(trees, index.Tree)
			}
		}
	}
	return trees
}
