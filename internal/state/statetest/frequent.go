package statetest

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// addCopies adds the frequent tree and the tiers of collection. A stored state's tiers depend on its
// history, so they are taken from stored unless that is nil.
func (r *rebuild) addCopies(collection *schema.Collection, stored *store.Snapshot) error {
	var copies, tiers []trie.Leaf
	for _, document := range r.rows[collection] {
		tier := []byte{state.GetTier(collection, document.key, document.pinTier, func(index int) []byte { return document.parts[index] })}
		if stored != nil {
			value, _, err := stored.Tree(collection.GetTiersTree()).Get(document.key)
			if err != nil {
				return err
			}
			tier = value.GetPart(0).Data
		}
		if len(tier) > 0 && !bytes.Equal(tier, []byte{0}) {
			copies = append(copies, trie.Leaf{Key: slices.Concat(tier, document.key), Value: trie.NewValue(document.parts[:collection.Primary().PartCount]...)})
			tiers = append(tiers, trie.Leaf{Key: document.key, Value: trie.NewValue(tier)})
		}
	}
	r.addTree(collection.GetFrequentTree(), trie.Plain, copies)
	r.addTree(collection.GetTiersTree(), trie.Plain, tiers)
	return nil
}
