package bulkload

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// copyCollector selects the entries of a primary index, in key order, that get a copy in its frequent tree.
type copyCollector struct {
	collection *schema.Collection
	pinTiers   *extsort.Iterator
	// copies and tiers hold the entries of the two trees, stripped.
	copies, tiers           *extsort.Sorter
	copyWriter, tiersWriter *extsort.Writer
}

// newCopyCollector requires that t.pinTiers is complete.
func (d *derivation) newCopyCollector(t *table) *copyCollector {
	c := &copyCollector{collection: t.Collection, pinTiers: t.pinTiers.Iterate(), copies: d.pool.NewSorter(), tiers: d.pool.NewSorter()}
	c.copyWriter, c.tiersWriter = c.copies.NewWriter(), c.tiers.NewWriter()
	return c
}

func (c *copyCollector) addEntry(key []byte, parts [][]byte, stripped []byte) {
	var pinTier uint8
	for c.pinTiers.SkipTo(key); c.pinTiers.IsValid() && bytes.Equal(c.pinTiers.Key(), key); c.pinTiers.Next() {
		pinTier = max(pinTier, c.pinTiers.Value()[0])
	}
	if tier := state.GetTier(c.collection, key, pinTier, func(index int) []byte { return parts[index] }); tier != 0 {
		c.copyWriter.Add(append([]byte{tier}, key...), stripped)
		c.tiersWriter.Add(key, appendStripped(nil, [][]byte{{tier}}))
	}
}

// consumeCopies passes on the trees of c, unless the pass over the primary index failed with collectErr, and closes c.
func (d *derivation) consumeCopies(c *copyCollector, collectErr error) error {
	c.copyWriter.Close()
	c.tiersWriter.Close()
	defer c.copies.Close()
	defer c.tiers.Close()
	err := cmp.Or(collectErr, c.pinTiers.Err())
	if d.stored != nil {
		return err // Stored tiers depend on the history, so checkCopies takes them as they are.
	}
	for name, sorter := range map[string]*extsort.Sorter{c.collection.GetFrequentTree(): c.copies, c.collection.GetTiersTree(): c.tiers} {
		if err == nil {
			err = d.consume(derivedTree{name: name, kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
				return visitSorted(sorter)(func(key, stripped []byte) error {
					value, err := trie.AppendRehashed(nil, stripped)
					if err != nil {
						return err
					}
					return visit(key, value)
				})
			}})
		}
	}
	return err
}

// checkCopies checks that each copy in the frequent tree of collection equals its primary entry, and that the tree
// of tiers lists exactly those copies. It compares only the first partCount parts, unless that is 0.
func checkCopies(collection *schema.Collection, source TreeSource, partCount int) error {
	copies, tiers := source.Tree(collection.GetFrequentTree()), source.Tree(collection.GetTiersTree())
	tierTotal, err := tiers.Aggregate(trie.Range{})
	var copyCount uint64
	scanErr := copies.Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		entry, found, entryErr := source.Tree(collection.Primary().Tree).Get(key[1:])
		tier, _, tierErr := tiers.Get(key[1:])
		if err = cmp.Or(err, entryErr, tierErr); err == nil && (!found || !bytes.Equal(truncateValue(entry, partCount), truncateValue(value, partCount)) || !bytes.Equal(tier.GetPart(0).Data, key[:1])) {
			err = fmt.Errorf("%w: tree %q has a wrong value or tier at key %x", ErrInconsistent, collection.GetFrequentTree(), key)
		}
		copyCount++
		return err == nil
	})
	if err = cmp.Or(err, scanErr); err == nil && copyCount != tierTotal.Count {
		return fmt.Errorf("%w: tree %q has %d entries, expected %d", ErrInconsistent, collection.GetTiersTree(), tierTotal.Count, copyCount)
	}
	return err
}
