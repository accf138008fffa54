package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The fingerprint of a document is that of its primary key alone. So it also stands for an embedded record, which has the key of the
// document that embeds it.

// keyBufferBytes keeps the usual primary key on the stack.
const keyBufferBytes = 256

// NewFingerprinter returns the store.Fingerprinter for a state with this catalog. It is nil during a schema change, when entries have
// parts of two schemas. It omits the collections that hold no document with takedown roles, for which fingerprints would rarely repay
// their space. A purge then treats all records of those trees as matches.
func NewFingerprinter(current *catalog.Catalog) store.Fingerprinter {
	if len(current.ListTasks()) > 0 {
		return nil
	}
	fingerprinter := store.Fingerprinter{}
	for _, c := range current.Active.Collections {
		if !expectsTakedowns(c) && !slices.ContainsFunc(c.Pins, func(p *schema.Pin) bool { return expectsTakedowns(p.Target) }) {
			continue
		}
		for _, index := range c.Indexes {
			fingerprinter[index.Tree] = func(destination []store.Fingerprint, key []byte, value trie.Value) []store.Fingerprint {
				var buffer [keyBufferBytes]byte
				return appendEntryFingerprints(destination, index, index.AppendPrimaryKey(buffer[:0], key), value)
			}
		}
		fingerprinter[c.GetFrequentTree()] = func(destination []store.Fingerprint, key []byte, value trie.Value) []store.Fingerprint {
			return appendEntryFingerprints(destination, c.Primary(), key[1:], value)
		}
		for _, p := range c.Pins {
			// The reverse key of a longer path starts with a field of the parent's target, which it does not name.
			if p.ReverseIndex == nil && p.Parent == nil {
				fingerprinter[p.ReverseTree] = func(destination []store.Fingerprint, key []byte, _ trie.Value) []store.Fingerprint {
					var buffer [keyBufferBytes]byte
					return append(destination, store.ComputeFingerprint(p.AppendReferrerKey(buffer[:0], key)))
				}
			}
		}
	}
	return fingerprinter
}

// NewSchemaEntry returns the store.Options.Schema of every state.
func NewSchemaEntry() *store.SchemaEntry {
	return &store.SchemaEntry{TreeName: schema.Tree, Key: schema.TreeKey, NewFingerprinter: func(value trie.Value) store.Fingerprinter {
		current, err := decodeCatalog(value)
		if err != nil {
			return nil // LoadCatalog reports the error once the store is open.
		}
		return NewFingerprinter(current)
	}}
}

// expectsTakedowns reports whether c, or a record that it embeds, has takedown roles.
func expectsTakedowns(c *schema.Collection) bool {
	return len(c.TakedownRoles) > 0 || slices.ContainsFunc(c.Embedded, func(embedded *schema.Embedded) bool {
		return !embedded.IsCount && len(embedded.Source.TakedownRoles) > 0
	})
}

// appendEntryFingerprints appends those of the document with primaryKey, and of each target that value, its entry in index, pins.
func appendEntryFingerprints(destination []store.Fingerprint, index *schema.Index, primaryKey []byte, value trie.Value) []store.Fingerprint {
	destination = append(destination, store.ComputeFingerprint(primaryKey))
	if !index.CarriesPins {
		return destination
	}
	var parts [trie.MaxPartCount]trie.Part
	value.AppendParts(parts[:0])
	for _, p := range index.Collection.Pins {
		if body := parts[p.Part].Data; len(body) > 0 && string(body) != schema.AbsentPin {
			var buffer [keyBufferBytes]byte
			destination = append(destination, store.ComputeFingerprint(getPinnedKey(buffer[:0], p, primaryKey, &parts)))
		}
	}
	return destination
}

// getPinnedKey returns the primary key of the target that the entry with parts pins along p. It uses the capacity of the empty buffer.
func getPinnedKey(buffer []byte, p *schema.Pin, primaryKey []byte, parts *[trie.MaxPartCount]trie.Part) []byte {
	if p.Parent == nil {
		return p.Field.Type.AppendComponent(buffer, p.Collection.ReadValue(p.Field, primaryKey, parts[schema.BodyPart].Data))
	}
	parentKey := getPinnedKey(buffer, p.Parent, primaryKey, parts)
	return p.Field.Type.AppendComponent(parentKey[len(parentKey):], p.Parent.Target.ReadValue(p.Field, parentKey, parts[p.Parent.Part].Data))
}
