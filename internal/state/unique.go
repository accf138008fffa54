package state

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// uniqueClaim is the values of the declared fields of a unique index.
type uniqueClaim struct {
	index  *schema.Index
	prefix string
}

// claimUniqueValues checks that no other document has the values of d in a unique index.
func (e *execution) claimUniqueValues(d *document, previousBody []byte) *rejection {
	for _, index := range d.collection.Indexes {
		if index.Unique && !e.keepsUniqueValues(index, d, previousBody) && e.claimValues(index, d) != nil {
			return rejectf(write.UniqueViolation, "another document of %q has the same values in unique index %q", d.collection.Name, index.Name)
		}
	}
	return nil
}

// keepsUniqueValues reports whether d had its current values in a complete index with previousBody too. It then holds them
// already, by its stored entries or by an earlier claim. Versions before RulesVersion3 count the work of another claim.
func (e *execution) keepsUniqueValues(index *schema.Index, d *document, previousBody []byte) bool {
	if e.rules < RulesVersion3 || index.Backfilling || previousBody == nil {
		return false
	}
	for _, column := range index.Columns {
		previous, current := d.collection.ReadValue(column.Field, d.key, previousBody), d.collection.ReadValue(column.Field, d.key, d.current.body)
		if (previous == nil) != (current == nil) || !bytes.Equal(previous, current) {
			return false
		}
	}
	return true
}

// uniqueKeyCache holds the sorted keys of documents in one index, while none of them changes.
type uniqueKeyCache map[*document][][]byte

// claimValues takes the values of d in a unique index, or returns another document that has them.
func (e *execution) claimValues(index *schema.Index, d *document) (holder *document) {
	c, cache := d.collection, uniqueKeyCache{}
	for _, key := range e.getUniqueKeys(index, d) {
		// A repeated claim needs no search, but building and recording its key takes most of the time.
		e.addUniqueWork(WorkUnitBytes)
		e.claimCount++
		e.addTicks(claimTicks)
		if e.addWorkBytes(readOverheadBytes + len(key)); e.err != nil || e.meter.isWriteOverAllowance() {
			return nil
		}
		prefix := index.GetDeclaredPrefix(key)
		claim := uniqueClaim{index, string(prefix)}
		claimant := c.uniqueClaims[claim]
		if claimant == nil {
			holder = e.findStoredHolder(cache, index, prefix, d)
		} else if claimant != d && e.hasKeyWithPrefix(cache, claimant, index, prefix) {
			holder = claimant
		}
		if holder != nil {
			return holder
		}
		c.uniqueClaims[claim] = d
		e.undoLog = append(e.undoLog, undoRecord{revert: func() { c.uniqueClaims[claim] = claimant }})
	}
	return nil
}

// addUniqueWork adds work that versions before RulesVersion3 did not count.
func (e *execution) addUniqueWork(byteCount int) {
	if e.rules >= RulesVersion3 {
		e.addWorkBytes(byteCount)
	}
}

// findStoredHolder returns a document other than d that had a key with prefix in index before the group and
// still has, or nil. Only an index whose uniqueness is being checked can have several such keys.
func (e *execution) findStoredHolder(cache uniqueKeyCache, index *schema.Index, prefix []byte, d *document) (holder *document) {
	e.recordError(e.snapshot.Tree(index.Tree).ScanKeys(trie.NewPrefixRange(prefix), false, 0, func(key []byte) bool {
		if other := e.loadDocument(d.collection, index.AppendPrimaryKey(nil, key)); other != d && e.hasKeyWithPrefix(cache, other, index, prefix) {
			holder = other
		}
		return holder == nil && e.err == nil
	}))
	return holder
}

// getUniqueKeys returns the current keys of d, sorted, in a unique index, which has no embedded count.
func (e *execution) getUniqueKeys(index *schema.Index, d *document) [][]byte {
	values := e.getValues(d, &d.current)
	var builder keyBuilder
	keys := builder.buildKeys(index, d, &d.current)
	if values != nil {
		e.addUniqueWork(getKeyWorkBytes(index, values, &builder))
	}
	return keys
}

// getKeyWorkBytes returns the work of the last call of builder: the indexed values, repeated elements included, and their keys.
func getKeyWorkBytes(index *schema.Index, values []schema.Value, builder *keyBuilder) int {
	byteCount := len(builder.buffer)
	for _, column := range index.Columns {
		byteCount += len(values[column.Field.Number])
	}
	return byteCount
}

func (e *execution) hasKeyWithPrefix(cache uniqueKeyCache, d *document, index *schema.Index, prefix []byte) bool {
	keys, isCached := cache[d]
	if !isCached {
		keys = e.getUniqueKeys(index, d)
		cache[d] = keys
		e.addUniqueWork((1+len(keys))*readOverheadBytes + max(len(d.primaryValue), len(d.current.body)))
	}
	position, _ := slices.BinarySearchFunc(keys, prefix, bytes.Compare)
	return position < len(keys) && bytes.HasPrefix(keys[position], prefix)
}
