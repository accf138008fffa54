package state

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// execution is the state of one group of writes while it executes. It changes nothing before commit.
type execution struct {
	group
	options   *Options
	height    uint64
	timestamp int64
	rules     RulesVersion
	// deferredAccounts is that of the blockExecution.
	deferredAccounts map[string]bool
	// snapshot is the state before the group, and the only source of reads.
	snapshot *store.Snapshot
	// schema governs the whole block. nextSchema is the schema of the resulting state.
	schema, nextSchema *schema.Schema
	*workspace

	// usage caches the operation counts of limited accounts in the current window.
	usage map[string]int
	// effects has only the group's Deferred and Membership.
	effects Effects
	// The work so far is the sum of work, in units, and workBytes. RulesVersion1 counts only the first.
	work, workBytes int
	// undoLog reverts the current write.
	undoLog []undoRecord

	// err is the first storage error, or errWorkLimit. After it, the group is not committed.
	err error
}

func newExecution(b *blockExecution, g group, snapshot *store.Snapshot) *execution {
	m := b.machine
	return &execution{
		group: g, options: &m.options, height: b.Height, timestamp: b.Timestamp, rules: b.Rules, deferredAccounts: b.deferredAccounts,
		snapshot: snapshot, schema: m.schema, nextSchema: b.nextSchema, workspace: m.workspace, usage: map[string]int{},
	}
}

// recordError keeps err if it is the first error.
func (e *execution) recordError(err error) {
	if e.err == nil {
		e.err = err
	}
}

// readValue returns the value of key in the tree with this name, or nil.
func (e *execution) readValue(treeName string, key []byte) trie.Value {
	value, _, err := e.snapshot.Tree(treeName).Get(key)
	e.recordError(err)
	return value
}

// readLeaf returns the first part of the leaf of key in the tree with this name, or nil.
func (e *execution) readLeaf(treeName string, key []byte) []byte {
	return e.readValue(treeName, key).GetPart(0).Data
}

// leafChange deletes a leaf of a Plain tree, or sets it to one part that holds data.
type leafChange struct {
	key, data []byte
	isDeleted bool
}

// changeLeaf retains the key and the data of change.
func (e *execution) changeLeaf(treeName string, change leafChange) {
	changes := e.leafChanges[treeName]
	if changes == nil {
		changes = new([]leafChange)
		e.leafChanges[treeName] = changes
	}
	*changes = append(*changes, change)
	e.addWorkBytes(WorkUnitBytes + len(change.key) + len(change.data))
}

// writeLeaf sets the only part of a leaf in a Plain tree, and deletes the leaf if data is empty.
func (e *execution) writeLeaf(treeName string, key, data []byte) {
	e.changeLeaf(treeName, leafChange{key, data, len(data) == 0})
}

// deriveChanges finds every change that follows from the group's documents, and its work.
func (e *execution) deriveChanges() {
	for _, step := range []func(){e.updateEmbedded, e.updatePins, e.writeUsage, e.writeTakedowns, e.listEntryChanges} {
		if e.err == nil {
			step()
		}
	}
}

// finishBlock stores the schema and the rules version if they changed.
func (e *execution) finishBlock(storedRules RulesVersion) {
	if e.rules != storedRules {
		e.writeRulesVersion()
	}
	if e.nextSchema != e.schema {
		e.writeLeaf(schema.Tree, []byte(schema.TreeKey), e.nextSchema.JSON)
	}
}

// getPrunedKeys returns the oldest keys of a Plain tree whose keys start with a big-endian time before
// timestamp. The first block after an outage would otherwise hold all results of the two minutes before it.
func (e *execution) getPrunedKeys(treeName string, timestamp int64) trie.Range {
	tree, keys := e.snapshot.Tree(treeName), trie.Range{End: binary.BigEndian.AppendUint64(nil, uint64(max(timestamp, 0)))}
	total, err := tree.Aggregate(keys)
	// By default, this is four times MaxBlockWriteCount.
	maxCount := e.options.MaxBlockWork
	if e.recordError(err); total.Count > 0 {
		e.recordError(tree.PrefetchScans([]trie.Range{keys}, false, int(min(total.Count, uint64(maxCount)))))
	}
	if e.rules >= RulesVersion2 && total.Count > uint64(maxCount) {
		keyCount := 0
		e.recordError(tree.Scan(keys, false, func(key []byte, _ trie.Value) bool {
			keys.End, keyCount = key, keyCount+1
			return keyCount <= maxCount
		}))
	}
	return keys
}

func (e *execution) pruneBefore(batch *store.Batch, treeName string, timestamp int64) {
	e.recordError(batch.Tree(treeName, trie.Plain).DeleteRange(e.getPrunedKeys(treeName, timestamp)))
}

// commit applies the changes through batch, which starts at e.snapshot.
func (e *execution) commit(batch *store.Batch) error {
	if e.isLast {
		e.pruneBefore(batch, write.ResultsTree, e.getResultRetentionStart())
		e.pruneBefore(batch, usageTree, e.getWindowStart())
	}
	if e.err != nil {
		return e.err
	}
	e.writeResults(batch)
	var value trie.Value
	for treeName, changes := range e.leafChanges {
		for _, change := range *changes {
			if tree := batch.Tree(treeName, trie.Plain); change.isDeleted {
				tree.Delete(change.key)
			} else {
				value = trie.AppendValue(value[:0], trie.NewPart(change.data))
				tree.Put(change.key, value)
			}
		}
	}
	e.runWriters(func(_ *collection, writer *entryWriter) { writer.writeChanges(batch) })
	_, err := batch.Commit()
	return err
}
