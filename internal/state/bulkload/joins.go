package bulkload

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// deriveEmbedded adds one embedded value of each referenced document to its table.
func (d *derivation) deriveEmbedded(embedded *schema.Embedded) error {
	defer d.startPass()()
	output := d.tables[embedded.Collection.Number].embedded.NewWriter()
	defer output.Close()
	references := d.pool.NewSorter()
	defer references.Close()
	writer := output
	if embedded.IsCount {
		writer = references.NewWriter()
	}
	var key, part []byte
	sources := d.newCursor(d.tables[embedded.Source.Number])
	for sources.readNextValues() {
		if reference := sources.values[embedded.By.Number]; reference != nil {
			key = append(embedded.By.Type.AppendComponent(key[:0], reference), byte(embedded.Part))
			if len(key)-1 > trie.MaxKeyBytes {
				continue // No document can have this key.
			}
			if !embedded.IsCount {
				part = sources.parts[schema.BodyPart]
			}
			writer.Add(key, part)
		}
	}
	writer.Close()
	iterator := references.Iterate()
	for iterator.IsValid() {
		count := uint64(0)
		for key = append(key[:0], iterator.Key()...); iterator.IsValid() && bytes.Equal(iterator.Key(), key); iterator.Next() {
			count++
		}
		part = schema.AppendCount(part[:0], count)
		output.Add(key, part)
	}
	return errors.Join(sources.getError(), iterator.Err())
}

// deriveDanglingCounts derives the trees that hold the embedded counts of absent documents.
func (d *derivation) deriveDanglingCounts(t *table) error {
	if err := t.awaitEmbedded(); err != nil {
		return err
	}
	return runEach(t.Embedded, func(embedded *schema.Embedded) error {
		if !embedded.IsCount {
			return nil
		}
		defer d.startPass()()
		return d.consume(derivedTree{name: embedded.GetCountsTree(), kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
			targets := d.newCursor(t)
			err := visitSorted(t.embedded)(func(key, part []byte) error {
				if targetKey := key[:len(key)-1]; int(key[len(key)-1]) == embedded.Part && !targets.skipTo(targetKey) {
					return visit(targetKey, trie.NewValue(part))
				}
				return nil
			})
			return cmp.Or(targets.getError(), err)
		}})
	})
}

// referrerSet holds the referrers along one pin path. It maps a reverse key to the referrer's value
// of Collection.PinOrder.
type referrerSet struct {
	pin    *schema.Pin
	sorter *extsort.Sorter
}

// referrerSets holds the sets of the pins that have one parent.
type referrerSets struct {
	sets []referrerSet
	// writer has the sorter of each of sets.
	writer                *extsort.Writer
	targetKey, reverseKey []byte
}

func (d *derivation) newReferrerSets(t *table, parent *schema.Pin) *referrerSets {
	result := new(referrerSets)
	var sorters []*extsort.Sorter
	for _, pin := range t.Pins {
		if pin.Parent == parent {
			sorter := d.pool.NewSorter()
			result.sets, sorters = append(result.sets, referrerSet{pin, sorter}), append(sorters, sorter)
		}
	}
	result.writer = d.pool.NewWriter(sorters...)
	return result
}

// addReferrer adds a referrer to each set for which holder, the document with the pins' fields, has a reference.
func (r *referrerSets) addReferrer(referrer, holder []schema.Value) {
	for index, set := range r.sets {
		if reference := holder[set.pin.Field.Number]; reference != nil {
			r.targetKey = set.pin.Field.Type.AppendComponent(r.targetKey[:0], reference)
			r.reverseKey = set.pin.AppendReverseKey(r.reverseKey[:0], r.targetKey, referrer)
			r.writer.AddTo(index, r.reverseKey, referrer[set.pin.Collection.PinOrder.Number])
		}
	}
}

// derivePins fills t.pins.
func (d *derivation) derivePins(t *table) error {
	if len(t.Pins) == 0 {
		return nil
	}
	endPass := d.startPass()
	referrers, documents := d.newReferrerSets(t, nil), d.newCursor(t)
	for documents.readNextValues() {
		referrers.addReferrer(documents.values, documents.values)
	}
	referrers.writer.Close()
	endPass()
	return d.resolveSets(referrers, documents.getError())
}

// resolveSets pins the targets of each set, unless filling the sets failed with fillErr, and closes them.
func (d *derivation) resolveSets(referrers *referrerSets, fillErr error) error {
	for _, set := range referrers.sets {
		defer set.sorter.Close()
	}
	if fillErr != nil {
		return fillErr
	}
	return runEach(referrers.sets, func(set referrerSet) error {
		if set.pin.ReverseIndex == nil {
			if err := d.consumeReverseTree(set); err != nil {
				return err
			}
		}
		children := d.newReferrerSets(d.tables[set.pin.Collection.Number], set.pin)
		return d.resolveSets(children, d.pinTargets(set, children))
	})
}

func (d *derivation) consumeReverseTree(set referrerSet) error {
	defer d.startPass()()
	return d.consume(derivedTree{name: set.pin.ReverseTree, kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
		return visitSorted(set.sorter)(func(key, _ []byte) error { return visit(key, nil) })
	}})
}

type referrer struct {
	reverseKey []byte
	order      schema.Value
}

// pinTargets copies each target into its newest referrers, and adds those that pin an existing one to children.
func (d *derivation) pinTargets(set referrerSet, children *referrerSets) error {
	pin, targetTable := set.pin, d.tables[set.pin.Target.Number]
	if err := targetTable.awaitEmbedded(); err != nil {
		return err
	}
	defer d.startPass()()
	defer children.writer.Close()
	output := d.tables[pin.Collection.Number].pins.NewWriter()
	defer output.Close()
	tiers := targetTable.pinTiers.NewWriter()
	defer tiers.Close()
	targets, iterator := d.newCursor(targetTable, targetTable.embedded), set.sorter.Iterate()
	newest := make([]referrer, pin.Limit)
	var targetKey, key []byte
	var referrerValues, targetValues []schema.Value
	for iterator.IsValid() {
		component, _ := pin.Field.Type.CutComponent(iterator.Key())
		targetKey = append(targetKey[:0], component...)
		referrers, referrerCount := readNewestReferrers(iterator, targetKey, newest)
		if tier := state.GetPinTier(pin, uint64(referrerCount)); tier != 0 {
			tiers.Add(targetKey, []byte{tier})
		}
		parts, exists := [][]byte{[]byte(schema.AbsentPin)}, targets.skipTo(targetKey)
		if exists {
			parts = targets.parts[:1+len(pin.Target.Embedded)]
		}
		for _, item := range referrers {
			key = pin.AppendReferrerKey(key[:0], item.reverseKey)
			for offset, part := range parts {
				if len(part) > 0 {
					output.Add(append(key, byte(pin.Part+offset)), part)
				}
			}
			if !exists || len(children.sets) == 0 {
				continue
			}
			var keyErr, targetErr error
			referrerValues, keyErr = pin.Collection.SplitKey(referrerValues, key)
			targetValues, targetErr = pin.Target.Split(targetValues, targetKey, parts[schema.BodyPart])
			if err := errors.Join(keyErr, targetErr); err != nil {
				return err
			}
			referrerValues[pin.Collection.PinOrder.Number] = item.order
			children.addReferrer(referrerValues, targetValues)
		}
	}
	return errors.Join(targets.getError(), iterator.Err())
}

// readNewestReferrers consumes the referrers of targetKey, and returns the last len(ring) of them in any order, and their total.
func readNewestReferrers(iterator *extsort.Iterator, targetKey []byte, ring []referrer) (_ []referrer, count int) {
	for ; iterator.IsValid() && bytes.HasPrefix(iterator.Key(), targetKey); iterator.Next() {
		item := &ring[count%len(ring)]
		item.reverseKey = append(item.reverseKey[:0], iterator.Key()...)
		item.order = append(schema.Value{}, iterator.Value()...)
		count++
	}
	return ring[:min(count, len(ring))], count
}
