// Package statetest holds the naive rebuild of a state from its documents, against which tests check
// the state machine and the bulk load.
package statetest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// row is a document with the parts of its entries.
type row struct {
	key    []byte
	values []schema.Value
	parts  [][]byte
	// pinTier is the greatest tier that the referrers along a pin path give to the document.
	pinTier uint8
}

// rebuild holds the rows of each collection by primary key, and the trees built so far.
type rebuild struct {
	rows  map[*schema.Collection]map[string]*row
	trees []trie.TreeContent
}

// BuildTrees returns the genesis state of documents, by a direct reading of docs/spec/write.md: the
// schema, every index, and the hidden trees of the join index. A document replaces an earlier one
// with the same key. It checks neither unique indexes nor tombstones.
func BuildTrees(s *schema.Schema, documents []schema.Document) ([]trie.TreeContent, error) {
	genesis, err := catalog.New(s)
	if err != nil {
		return nil, err
	}
	return buildTrees(genesis, documents, nil)
}

func buildTrees(current *catalog.Catalog, documents []schema.Document, stored *store.Snapshot) ([]trie.TreeContent, error) {
	s, r := current.Active, &rebuild{rows: map[*schema.Collection]map[string]*row{}}
	r.addTree(schema.Tree, trie.Plain, []trie.Leaf{{Key: []byte(schema.TreeKey), Value: current.Encode()}})
	for _, collection := range s.Collections {
		r.rows[collection] = map[string]*row{}
	}
	for _, document := range documents {
		collection, err := s.FindCollection(document.Collection)
		if err != nil {
			return nil, err
		}
		values, err := collection.Split(nil, document.Key, document.Body)
		if err == nil {
			err = collection.CheckValues(values)
		}
		if err != nil {
			return nil, fmt.Errorf("document %q: %w", document.Key, err)
		}
		parts := make([][]byte, trie.MaxPartCount)
		parts[schema.BodyPart] = document.Body
		r.rows[collection][string(document.Key)] = &row{key: document.Key, values: values, parts: parts}
	}
	for _, collection := range s.Collections {
		for _, embedded := range collection.Embedded {
			r.addEmbedded(embedded)
		}
	}
	for _, collection := range s.Collections {
		pinned := map[*schema.Pin]map[*row]*row{}
		for _, pin := range collection.Pins {
			pinned[pin] = r.addPin(pin, pinned[pin.Parent])
		}
		for _, index := range collection.Indexes {
			r.addIndex(index)
		}
		if collection.Quota.MaxStoredBytes != 0 {
			r.addStoredBytes(collection)
		}
	}
	for _, collection := range s.Collections {
		if err := r.addCopies(collection, stored); err != nil {
			return nil, err
		}
	}
	return r.trees, nil
}

func (r *rebuild) addTree(name string, kind trie.Kind, leaves []trie.Leaf) {
	if len(leaves) > 0 {
		slices.SortFunc(leaves, func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
		r.trees = append(r.trees, trie.TreeContent{Name: name, Kind: kind, Leaves: leaves})
	}
}

// getReference returns the primary key that field of source refers to, or nil.
func getReference(source *row, field *schema.Field) []byte {
	if source == nil || source.values[field.Number] == nil {
		return nil
	}
	return field.Type.AppendComponent(nil, source.values[field.Number])
}

func (r *rebuild) addEmbedded(embedded *schema.Embedded) {
	sources := map[string][]*row{}
	for _, source := range r.rows[embedded.Source] {
		if targetKey := getReference(source, embedded.By); targetKey != nil {
			sources[string(targetKey)] = append(sources[string(targetKey)], source)
		}
	}
	var countsOfAbsent []trie.Leaf
	for targetKey, rows := range sources {
		part := rows[0].parts[schema.BodyPart]
		if embedded.IsCount {
			part = schema.AppendCount(nil, uint64(len(rows)))
		}
		if target := r.rows[embedded.Collection][targetKey]; target != nil {
			target.parts[embedded.Part] = part
		} else if embedded.IsCount && len(targetKey) <= trie.MaxKeyBytes {
			countsOfAbsent = append(countsOfAbsent, trie.Leaf{Key: []byte(targetKey), Value: trie.NewValue(part)})
		}
	}
	r.addTree(embedded.GetCountsTree(), trie.Plain, countsOfAbsent)
}

// addPin returns the existing target that each row pins. pinnedByParent is that result for pin.Parent.
func (r *rebuild) addPin(pin *schema.Pin, pinnedByParent map[*row]*row) map[*row]*row {
	type referrer struct {
		*row
		reverseKey []byte
	}
	referrers := map[string][]referrer{}
	var reverseLeaves []trie.Leaf
	for _, candidate := range r.rows[pin.Collection] {
		source := candidate
		if pin.Parent != nil {
			source = pinnedByParent[candidate]
		}
		if targetKey := getReference(source, pin.Field); targetKey != nil {
			reverseKey := pin.AppendReverseKey(nil, targetKey, candidate.values)
			referrers[string(targetKey)] = append(referrers[string(targetKey)], referrer{candidate, reverseKey})
			reverseLeaves = append(reverseLeaves, trie.Leaf{Key: reverseKey})
		}
	}
	if pin.ReverseIndex == nil {
		r.addTree(pin.ReverseTree, trie.Plain, reverseLeaves)
	}
	pinned := map[*row]*row{}
	for targetKey, group := range referrers {
		slices.SortFunc(group, func(a, b referrer) int { return bytes.Compare(b.reverseKey, a.reverseKey) })
		target := r.rows[pin.Target][targetKey]
		if target != nil {
			target.pinTier = max(target.pinTier, state.GetPinTier(pin, uint64(len(group))))
		}
		for _, newest := range group[:min(len(group), pin.Limit)] {
			if target == nil {
				newest.parts[pin.Part] = []byte(schema.AbsentPin)
				continue
			}
			copy(newest.parts[pin.Part:], target.parts[:1+len(pin.Target.Embedded)])
			pinned[newest.row] = target
		}
	}
	return pinned
}

func (r *rebuild) addIndex(index *schema.Index) {
	var leaves []trie.Leaf
	for _, document := range r.rows[index.Collection] {
		keys, _ := index.AppendKeys(nil, nil, document.values, document.parts)
		parts := document.parts[:index.PartCount]
		if state.OmitsPins(index, document.values, len(bytes.Join(parts, nil))) {
			parts = parts[:1+len(index.Collection.Embedded)]
		}
		for _, key := range keys {
			leaves = append(leaves, trie.Leaf{Key: key, Value: trie.NewValue(parts...)})
		}
	}
	if r.addTree(index.Tree, index.Kind, leaves); index.HasActivitySets {
		r.addTree(index.GetActivityTree(), trie.Plain, BuildActivitySets(index, leaves))
	}
}

func (r *rebuild) addStoredBytes(collection *schema.Collection) {
	totals := map[string]int{}
	for _, document := range r.rows[collection] {
		totals[string(document.values[collection.OwnerField.Number])] += len(document.key) + len(document.parts[schema.BodyPart])
	}
	var leaves []trie.Leaf
	for owner, total := range totals {
		leaves = append(leaves, trie.Leaf{Key: schema.GetStoredBytesKey(schema.Value(owner)), Value: trie.NewValue(schema.AppendCount(nil, uint64(total)))})
	}
	r.addTree(collection.GetStoredBytesTree(), trie.Plain, leaves)
}
