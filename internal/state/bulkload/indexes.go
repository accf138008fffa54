package bulkload

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// strippedEntries calls visit for each entry of a tree in key order, with its value in the form of
// trie.Value.AppendStripped.
type strippedEntries func(visit func(key, stripped []byte) error) error

// awaitJoins waits until t.embedded and t.pins are complete.
func (t *table) awaitJoins() error {
	return runEach([]func() error{t.awaitEmbedded, t.awaitPins}, func(await func() error) error { return await() })
}

func (d *derivation) derivePrimaryIndex(t *table) error {
	if err := t.awaitJoins(); err != nil {
		return err
	}
	// The pins that target t count the referrers of its documents.
	if err := runEach(t.PinnedBy, func(pin *schema.Pin) error { return d.tables[pin.Collection.Number].awaitPins() }); err != nil {
		return err
	}
	defer d.startPass()()
	documents, copies := d.newCursor(t, t.embedded, t.pins), d.newCopyCollector(t)
	return d.consumeCopies(copies, d.consumeIndex(t.Primary(), func(visit func(key, stripped []byte) error) error {
		var stripped []byte
		for documents.readNext() {
			stripped = appendStripped(stripped[:0], documents.parts[:t.Primary().PartCount])
			copies.addEntry(documents.key, documents.parts, stripped)
			if err := visit(documents.key, stripped); err != nil {
				return err
			}
		}
		d.documentCount.Add(documents.readCount)
		return documents.getError()
	}))
}

func (d *derivation) deriveSecondaryIndexes(t *table) error {
	return runEach(t.Indexes[1:], func(index *schema.Index) error {
		if err := t.awaitJoins(); err != nil {
			return err
		}
		defer d.startPass()()
		documents, entries := d.newCursor(t, t.embedded, t.pins), d.pool.NewSorter()
		defer entries.Close()
		writer := entries.NewWriter()
		var keys [][]byte
		var keyBuffer, stripped []byte
		for documents.readNextValues() {
			keys, keyBuffer = index.AppendKeys(keys[:0], keyBuffer[:0], documents.values, documents.parts)
			if len(keys) == 0 {
				continue
			}
			parts, err := d.selectParts(index, documents, keys[0])
			if err != nil {
				return err
			}
			stripped = appendStripped(stripped[:0], parts)
			for _, key := range keys {
				writer.Add(key, stripped)
			}
		}
		writer.Close()
		if err := documents.getError(); err != nil {
			return err
		}
		return d.consumeIndex(index, visitSorted(entries))
	})
}

// selectParts returns the parts of the entries in index of the cursor's document, one of which has key.
func (d *derivation) selectParts(index *schema.Index, document *cursor, key []byte) ([][]byte, error) {
	parts, partBytes := document.parts[:index.PartCount], 0
	for _, part := range parts {
		partBytes += len(part)
	}
	if !state.OmitsPins(index, document.values, partBytes) {
		return parts, nil
	}
	corePartCount := 1 + len(index.Collection.Embedded)
	if d.stored != nil {
		// Rules version 1 omitted no pins, and its entries stay until they are rewritten.
		if value, _, err := d.stored.Tree(index.Tree).Get(key); err != nil || len(value.AppendParts(nil)) > corePartCount {
			return parts, err
		}
	}
	return parts[:corePartCount], nil
}

func visitSorted(sorter *extsort.Sorter) strippedEntries {
	return func(visit func(key, stripped []byte) error) error {
		iterator := sorter.Iterate()
		for ; iterator.IsValid(); iterator.Next() {
			if err := visit(iterator.Key(), iterator.Value()); err != nil {
				return err
			}
		}
		return iterator.Err()
	}
}

// consumeIndex hashes the parts of an index's entries, enforces uniqueness and reports progress.
func (d *derivation) consumeIndex(index *schema.Index, entries strippedEntries) error {
	visitEntries := func(visit func(key []byte, value trie.Value) error) error {
		var value trie.Value
		var previousKey []byte
		var step Progress
		err := entries(func(key, stripped []byte) (err error) {
			if index.Unique {
				if bytes.HasPrefix(previousKey, index.GetDeclaredPrefix(key)) {
					return fmt.Errorf("%w: the documents with keys %q and %q have equal values in unique index %q", schema.ErrInvalidDocument,
						index.AppendPrimaryKey(nil, previousKey), index.AppendPrimaryKey(nil, key), index.Tree)
				}
				previousKey = append(previousKey[:0], key...)
			}
			if step.EntriesDone++; step.EntriesDone == progressInterval {
				if err := d.addProgress(step); err != nil {
					return err
				}
				step = Progress{}
			}
			if value, err = trie.AppendRehashed(value[:0], stripped); err != nil {
				return err
			}
			return visit(key, value)
		})
		if err != nil {
			return err
		}
		return d.addProgress(step)
	}
	return d.consume(derivedTree{name: index.Tree, kind: index.Kind, isBackfilling: index.Backfilling, visitEntries: visitEntries})
}

func appendStripped(destination []byte, parts [][]byte) []byte {
	for len(parts[len(parts)-1]) == 0 {
		parts = parts[:len(parts)-1]
	}
	for _, part := range parts {
		destination = codec.AppendPrefixed(destination, part)
	}
	return destination
}
