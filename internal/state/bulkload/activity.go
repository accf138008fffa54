package bulkload

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// deriveActivitySets derives the sets of each index of t that the catalog lists as complete.
func (d *derivation) deriveActivitySets(t *table) error {
	return runEach(t.Indexes[1:], func(index *schema.Index) error {
		if !index.HasActivityID(d.activityPart) {
			return nil
		}
		defer d.startPass()()
		// A key of entries is that of a bucket, and a fingerprint.
		documents, entries := d.newCursor(t), d.pool.NewSorter()
		defer entries.Close()
		writer := entries.NewWriter()
		var keys [][]byte
		var keyBuffer, entry []byte
		for documents.readNextValues() {
			keys, keyBuffer = index.AppendKeys(keys[:0], keyBuffer[:0], documents.values, nil)
			for _, key := range keys {
				bucket, fingerprint := index.LocateActivity(key)
				entry = binary.BigEndian.AppendUint32(bucket.AppendKey(entry[:0]), fingerprint)
				writer.Add(entry, nil)
			}
		}
		writer.Close()
		if err := documents.getError(); err != nil {
			return err
		}
		return d.consume(derivedTree{name: index.GetActivityTree(), kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
			return visitActivitySets(entries.Iterate(), visit)
		}})
	})
}

func visitActivitySets(entries *extsort.Iterator, visit func(key []byte, value trie.Value) error) error {
	var elements []activity.Element
	for entries.IsValid() {
		bucket := activity.GetBucket(entries.Key()[:activity.KeyBytes])
		for elements = elements[:0]; entries.IsValid() && activity.GetBucket(entries.Key()[:activity.KeyBytes]) == bucket; entries.Next() {
			fingerprint := binary.BigEndian.Uint32(entries.Key()[activity.KeyBytes:])
			if len(elements) == 0 || elements[len(elements)-1].Fingerprint != fingerprint {
				elements = append(elements, activity.Element{Fingerprint: fingerprint})
			}
			elements[len(elements)-1].Count++
		}
		if err := entries.Err(); err != nil {
			return err
		}
		if err := visit(bucket.AppendKey(nil), activity.EncodeSet(elements)); err != nil {
			return err
		}
	}
	return entries.Err()
}
