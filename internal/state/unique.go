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
func (e *execution) claimUniqueValues(d *document) *rejection {
	for _, index := range d.collection.Indexes {
		if index.Unique && e.claimValues(index, d) != nil {
			return rejectf(write.UniqueViolation, "another document of %q has the same values in unique index %q", d.collection.Name, index.Name)
		}
	}
	return nil
}

// claimValues takes the values of d in a unique index, or returns another document that has them.
func (e *execution) claimValues(index *schema.Index, d *document) (holder *document) {
	c := d.collection
	for _, key := range e.getUniqueKeys(index, d) {
		e.addWorkBytes(readOverheadBytes + len(key))
		prefix := index.GetDeclaredPrefix(key)
		claim := uniqueClaim{index, string(prefix)}
		claimant := c.uniqueClaims[claim]
		if claimant == nil {
			holder = e.findStoredHolder(index, prefix, d)
		} else if claimant != d && e.hasKeyWithPrefix(claimant, index, prefix) {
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

// findStoredHolder returns a document other than d that had a key with prefix in index before the group and
// still has, or nil. Only an index whose uniqueness is being checked can have several such keys.
func (e *execution) findStoredHolder(index *schema.Index, prefix []byte, d *document) (holder *document) {
	e.recordError(e.snapshot.Tree(index.Tree).ScanKeys(trie.NewPrefixRange(prefix), false, 0, func(key []byte) bool {
		if other := e.loadDocument(d.collection, index.AppendPrimaryKey(nil, key)); other != d && e.hasKeyWithPrefix(other, index, prefix) {
			holder = other
		}
		return holder == nil
	}))
	return holder
}

// getUniqueKeys returns the current keys of d in a unique index, which has no embedded count.
func (e *execution) getUniqueKeys(index *schema.Index, d *document) [][]byte {
	e.getValues(d, &d.current)
	var builder keyBuilder
	return builder.buildKeys(index, d, &d.current)
}

func (e *execution) hasKeyWithPrefix(d *document, index *schema.Index, prefix []byte) bool {
	return slices.ContainsFunc(e.getUniqueKeys(index, d), func(key []byte) bool { return bytes.HasPrefix(key, prefix) })
}
