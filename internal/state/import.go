package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A tombstone holds only the hash of a key, so the import of a new one must search its collection for
// the document. These limit that search, which a block runs at most once for each collection.
const (
	maxSearchedDocumentCount = 1 << 14
	maxSearchedBytes         = 32 << 20
)

// keySearch finds the documents of one collection by the keys of their tombstones.
type keySearch struct {
	// primaryKeys covers the stored documents, and the first dirtyCount of collection.dirty.
	primaryKeys map[string][]byte
	dirtyCount  int
	isTooLarge  bool
}

// checkImportedTime keeps an import from dating a document after those that later blocks will write.
func (e *execution) checkImportedTime(c *collection, values []schema.Value) *rejection {
	if field := c.BlockTimeField; field != nil && values[field.Number].Int() > e.timestamp {
		return rejectf(write.FutureTimestamp, "field %q is %d, expected at most the block's timestamp %d", field.Name, values[field.Number].Int(), e.timestamp)
	}
	return nil
}

// importTombstone adds the tombstone d, or turns it into a takedown. It never undoes a takedown.
func (e *execution) importTombstone(d *document, isTakedown bool) *rejection {
	definition, err := write.FindTombstoneSource(e.schema, d.key)
	if err != nil {
		return &rejection{write.InvalidDocument, err}
	}
	source := e.getCollection(definition)
	if d.current.body == nil {
		if rejected := e.checkDocumentIsAbsent(source, d.key); rejected != nil {
			return rejected
		}
	}
	if e.schema.Tombstones.Fields[schema.TombstoneTakedown].ReadBodyValue(d.current.body).Bool() {
		return nil
	}
	if e.setTombstone(source, d, isTakedown); isTakedown {
		e.recordTakedown(source)
	}
	return nil
}

// checkDocumentIsAbsent checks that c has no document whose tombstone would have tombstoneKey.
func (e *execution) checkDocumentIsAbsent(c *collection, tombstoneKey []byte) *rejection {
	if c.keySearch == nil {
		c.keySearch = e.searchStoredKeys(c)
	}
	search := c.keySearch
	if search.isTooLarge {
		return rejectf(write.TombstoneConflict, "collection %q exceeds %d documents or %d bytes", c.Name, maxSearchedDocumentCount, maxSearchedBytes)
	}
	for _, d := range c.dirty[search.dirtyCount:] {
		search.addKey(c, d.key)
	}
	search.dirtyCount = len(c.dirty)
	if key := search.primaryKeys[string(tombstoneKey)]; key != nil && e.loadDocument(c, key).current.body != nil {
		return rejectf(write.TombstoneConflict, "collection %q has the tombstone's document, with key %q", c.Name, key)
	}
	return nil
}

func (e *execution) searchStoredKeys(c *collection) *keySearch {
	search, byteCount := &keySearch{primaryKeys: map[string][]byte{}}, 0
	e.recordError(e.snapshot.Tree(c.Primary().Tree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		search.addKey(c, slices.Clone(key))
		byteCount += len(value.GetPart(schema.BodyPart).Data)
		search.isTooLarge = len(search.primaryKeys) > maxSearchedDocumentCount || byteCount > maxSearchedBytes
		return !search.isTooLarge
	}))
	return search
}

func (s *keySearch) addKey(c *collection, key []byte) {
	s.primaryKeys[string(write.AppendTombstoneKey(nil, c.Collection, key))] = key
}
