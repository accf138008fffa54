package bulkload

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// listStoredBytesTrees returns, by the name of its collection, each tree of stored bytes that current has finished.
func listStoredBytesTrees(current *catalog.Catalog) map[string]string {
	treeNames := map[string]string{}
	for _, c := range current.Active.Collections {
		if c.Quota.MaxStoredBytes != 0 && !slices.Contains(current.Running, catalog.Task{Kind: catalog.CountStoredBytes, Collection: c.Name}) {
			treeNames[c.Name] = c.GetStoredBytesTree()
		}
	}
	return treeNames
}

// deriveStoredBytes sums the documents of each owner, if t has a finished quota of stored bytes.
func (d *derivation) deriveStoredBytes(t *table) error {
	treeName := d.storedBytesTrees[t.Name]
	if treeName == "" {
		return nil
	}
	defer d.startPass()()
	documents, sizes := d.newCursor(t), d.pool.NewSorter()
	defer sizes.Close()
	writer := sizes.NewWriter()
	for size := []byte(nil); documents.readNext(); {
		body := documents.parts[schema.BodyPart]
		size = schema.AppendCount(size[:0], uint64(len(documents.key)+len(body)))
		writer.Add(schema.GetStoredBytesKey(t.ReadValue(t.OwnerField, documents.key, body)), size)
	}
	writer.Close()
	if err := documents.getError(); err != nil {
		return err
	}
	return d.consume(derivedTree{name: treeName, kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
		entries := sizes.Iterate()
		for entries.IsValid() {
			key, total := bytes.Clone(entries.Key()), uint64(0)
			for ; entries.IsValid() && bytes.Equal(entries.Key(), key); entries.Next() {
				total += schema.DecodeCount(entries.Value())
			}
			if err := cmp.Or(entries.Err(), visit(key, trie.NewValue(schema.AppendCount(nil, total)))); err != nil {
				return err
			}
		}
		return entries.Err()
	}})
}
