package state

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// RulesVersion1 can only extend a schema, and backfills an index together with the writes of a block. This
// replays its logs, so it must not change.

// backfillTree maps the tree name of a Backfilling index and a 0x00 byte to the primary key at which
// its backfill continues. Without a leaf, it starts at the first document.
const backfillTree = "$backfill"

// backfillWorkDivisor is the ratio of a block's work limit to the work that it spends on a backfill,
// which getRewriteWork estimates.
const backfillWorkDivisor = 32

// backfillPrefetchFactor is how many times its own limit a backfill prefetches if all documents have their largest size.
const backfillPrefetchFactor = 8

func prepareVersion1Change(current *catalog.Catalog, schemaJSON []byte) (*catalog.Catalog, error) {
	next, err := schema.ParseWithReplacement(schemaJSON)
	if err != nil {
		return nil, err
	}
	if !catalog.IsFirstReleaseText(schemaJSON) {
		return nil, fmt.Errorf("%w: it has a key that rules version 1 does not know", schema.ErrInvalidSchema)
	}
	if next, err = current.Public.PrepareVersion1Change(next); err != nil {
		return nil, err
	}
	return catalog.New(next)
}

// restartBackfills hands the backfills that RulesVersion1 left unfinished to the schema job.
func (e *execution) restartBackfills() {
	e.recordError(e.snapshot.Tree(backfillTree).ScanKeys(trie.Range{}, false, 0, func(key []byte) bool {
		e.writeLeaf(backfillTree, e.byteSlab.clone(key), nil)
		return true
	}))
	if len(e.nextCatalog.Pending) > 0 && len(e.nextCatalog.Running) == 0 {
		// A schema that is too large for a change keeps its tasks until an admin sends a smaller one.
		if next, err := e.nextCatalog.ChangeUnderVersion2(e.nextCatalog.Declared); err == nil {
			e.setCatalog(next)
		}
	}
}

// backfillIndexes continues the backfill of the first Backfilling index. Writes maintain such an
// index like any other, so it is complete once the scan has passed the last document.
func (e *execution) backfillIndexes() {
	for _, c := range e.collections {
		for _, index := range c.Indexes {
			if index.Backfilling {
				e.backfillIndex(c, index)
				return
			}
		}
	}
}

func (e *execution) backfillIndex(c *collection, index *schema.Index) {
	cursorKey := append([]byte(index.Tree), 0)
	remainingWork := max(e.options.MaxBlockWork/backfillWorkDivisor, 1)
	tree, keys := e.snapshot.Tree(c.Primary().Tree), trie.Range{Start: e.readLeaf(backfillTree, cursorKey)}
	e.recordError(tree.PrefetchScans([]trie.Range{keys}, false, remainingWork/c.getRewriteWork(getMaxValueBytes(c.Primary())/backfillPrefetchFactor)))
	var nextKey []byte
	e.recordError(tree.Scan(keys, false, func(key []byte, value trie.Value) bool {
		if remainingWork <= 0 {
			nextKey = key
			return false
		}
		d := e.loadDocument(c, key)
		d.isBackfilled = true
		d.markDirty()
		remainingWork -= c.getRewriteWork(len(value))
		return true
	}))
	e.writeLeaf(backfillTree, cursorKey, nextKey)
	if nextKey == nil && e.err == nil {
		// A schema change in this block keeps the numbers of the collection and of the index.
		current := e.nextCatalog.Public
		next, err := current.FinishBackfill(current.Collections[c.Number].Indexes[index.Number])
		if e.recordError(err); err == nil {
			e.advanceCatalog(catalog.New(next))
		}
	}
}
