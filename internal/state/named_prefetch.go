package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// namedKeys collects the primary keys that the writes of a block name. An operation is not validated yet.
type namedKeys struct {
	byCollection map[*schema.Collection]*store.ChangedKeys
	deleted      map[string]bool
	values       []schema.Value
}

// PrefetchNamedDocuments loads the accounts of writes, the documents that they name, those that embed them by a field of the key, and the
// pins of all those. Those are the first dependent rounds of the block's reads. Loaded while the block waits for Prepare, they also keep the disk
// busy while earlier blocks compute. Each of its rounds loads at most one byte for each tick of the block's allowance.
// It changes no result, and may run beside Prepare and Commit. See journal/block-pipeline.md.
func (m *Machine) PrefetchNamedDocuments(writes []*write.Signed, allowance work.Units) {
	if m.store.IsResident() || m.store.IsCongested() {
		return
	}
	m.mutex.Lock()
	active := m.catalog.Active
	m.mutex.Unlock()
	named := namedKeys{byCollection: map[*schema.Collection]*store.ChangedKeys{}, deleted: map[string]bool{}}
	remainingOperationCount := m.options.MaxBlockWork
	for _, signed := range writes {
		if signed == nil {
			continue
		}
		if remainingOperationCount -= len(signed.Operations); remainingOperationCount < 0 {
			break
		}
		named.addKey(active.Accounts, write.AppendAccountKey(nil, signed.Account))
		for index := range signed.Operations {
			named.addOperation(active, &signed.Operations[index])
		}
	}
	var trees []store.ChangedKeys
	for _, tree := range named.byCollection {
		trees = append(trees, *tree)
	}
	m.store.PrefetchChanges(trees, toTicks(allowance))
	trees = nil
	for c, tree := range named.byCollection {
		if hasSecondaryPinIndex(c) && !m.store.IsCongested() {
			trees = append(trees, m.listPinIndexKeys(c, tree, toTicks(allowance)))
		}
	}
	m.store.PrefetchChanges(trees, toTicks(allowance))
}

// listPinIndexKeys returns the keys in the PinIndex of c of the stored documents among primary, as far as it can read them within maxBytes.
func (m *Machine) listPinIndexKeys(c *schema.Collection, primary *store.ChangedKeys, maxBytes int) store.ChangedKeys {
	var positions []int
	pinned := store.ChangedKeys{TreeName: c.PinIndex.Tree, IsDeleted: func(index int) bool { return primary.IsDeleted(positions[index]) }}
	snapshot, pin := m.pinLatest()
	defer pin.Release()
	values, maxValueBytes := make([]trie.Value, len(primary.Keys)), getMaxValueBytes(c.Primary())
	// The last round may exceed its limit. The execution meets an error again.
	_, _ = view{base: snapshot}.readLookups(maxBytes-minRoundLength*maxValueBytes, []lookups{{
		treeName: primary.TreeName, maxValueBytes: maxValueBytes, keys: primary.Keys,
		visit: func(index int, value trie.Value) { values[index] = value },
	}})
	var builder keyBuilder
	var memory slab[byte]
	stored := version{values: make([]schema.Value, len(c.Fields)), parts: make([]trie.Part, trie.MaxPartCount)}
	for position, value := range values {
		if stored.setParts(value); stored.body == nil {
			continue
		}
		if _, err := c.Split(stored.values, primary.Keys[position], stored.body); err == nil {
			for _, key := range builder.buildKeys(c.PinIndex, nil, &stored) {
				pinned.Keys, positions = append(pinned.Keys, memory.clone(key)), append(positions, position)
			}
		}
	}
	return pinned
}

func (n *namedKeys) addOperation(active *schema.Schema, operation *write.Operation) {
	c, err := active.FindCollection(operation.Collection)
	if err != nil {
		return
	}
	values, err := c.SplitKey(n.values, operation.Key)
	if err != nil {
		return
	}
	n.values = values
	n.addKey(c, operation.Key)
	if operation.Kind == write.Delete || operation.Kind == write.Takedown {
		n.deleted[toMapKey(operation.Key)] = true
	}
	for _, embedded := range c.EmbeddedIn {
		if embedded.By.BodyIndex < 0 {
			n.addKey(embedded.Collection, c.ReadKeyComponent(embedded.By, operation.Key))
		}
	}
}

func (n *namedKeys) addKey(c *schema.Collection, key []byte) {
	tree := n.byCollection[c]
	if tree == nil {
		tree = &store.ChangedKeys{TreeName: c.Primary().Tree}
		tree.IsDeleted = func(index int) bool { return n.deleted[string(tree.Keys[index])] }
		n.byCollection[c] = tree
	}
	tree.Keys = append(tree.Keys, key)
}
