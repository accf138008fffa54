package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// backfillTree maps the tree name of a Backfilling index and a 0x00 byte to the primary key at which
// its backfill continues. Without a leaf, it starts at the first document.
const backfillTree = "$backfill"

// backfillWorkDivisor is the ratio of a block's work limit to the work that it spends on a backfill,
// which getRewriteWork estimates under all rules.
const backfillWorkDivisor = 32

// backfillPrefetchFactor is how many times its own limit a backfill prefetches if all documents have their largest size.
const backfillPrefetchFactor = 8

// changeSchema applies an admin's SetSchema, which takes effect after the block. It is its write's
// only operation and has no work, so nothing rolls it back.
func (e *execution) changeSchema(operation *write.Operation) *rejection {
	if !operation.Condition.Holds(e.nextSchema.JSON) {
		return rejectf(write.ConditionFailed, "the condition on the schema does not hold")
	}
	next, err := schema.Parse(operation.Body)
	if err == nil {
		next, err = e.nextSchema.PrepareChange(next)
	}
	if err == nil && e.rules >= RulesVersion2 {
		err = CheckDeletionWork(e.nextSchema, next)
	}
	if err != nil {
		return &rejection{write.InvalidSchema, err}
	}
	if next.Hash != e.nextSchema.Hash {
		e.nextSchema = next
	}
	return nil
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
		next, err := e.nextSchema.FinishBackfill(e.nextSchema.Collections[c.Number].Indexes[index.Number])
		if e.recordError(err); err == nil {
			e.nextSchema = next
		}
	}
}
