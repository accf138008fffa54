package state

import (
	"encoding/binary"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeChanges are the changes of one tree. Of several changes to a key, the last applies.
type treeChanges struct {
	treeName string
	kind     trie.Kind
	keys     [][]byte
	// getParts returns the new value of keys[position], or nil for a deletion.
	getParts func(position int) []trie.Part
}

func (c treeChanges) isDeleted(position int) bool { return c.getParts(position) == nil }

func (c *treeChanges) writeChanges(tree *store.BatchTree) {
	for position, key := range c.keys {
		if parts := c.getParts(position); parts == nil {
			tree.Delete(key)
		} else {
			tree.PutParts(key, parts)
		}
	}
}

// commit applies the changes to the latest snapshot of target, whose content is the state that g has read.
func (g *PreparedGroup) commit(target *store.Store) error {
	e, batch := g.execution, target.NewBatch()
	if e.isLast {
		e.pruneBefore(batch, target.Latest(), usageTree, e.getWindowStart())
		e.pruneBefore(batch, target.Latest(), ratesTree, e.timestamp)
	}
	var writers sync.WaitGroup
	for _, changes := range e.listChangedTrees() {
		writers.Go(func() { changes.writeChanges(batch.Tree(changes.treeName, changes.kind)) })
	}
	if e.isLast {
		e.pruneBefore(batch, target.Latest(), write.ResultsTree, e.getResultRetentionStart())
	}
	e.writeResults(batch)
	e.writeFingerprints(batch)
	e.recordError(e.writeChangeStream(batch, target.Latest()))
	if writers.Wait(); e.err != nil {
		return e.err
	}
	batch.SetPrefetch(g.prefetch)
	defer g.prefetch.Wait() // It reads the keys of the workspace.
	_, err := batch.Commit()
	return err
}

func (e *execution) pruneBefore(batch *store.Batch, snapshot *store.Snapshot, treeName string, timestamp int64) {
	e.recordError(batch.Tree(treeName, trie.Plain).DeleteRange(e.getPrunedKeys(snapshot, treeName, timestamp)))
}

// getPrunedKeys returns the oldest keys of a Plain tree whose keys start with a big-endian time before
// timestamp. The first block after an outage would otherwise hold all results of the two minutes before it.
func (e *execution) getPrunedKeys(snapshot *store.Snapshot, treeName string, timestamp int64) trie.Range {
	tree, keys := snapshot.Tree(treeName), trie.Range{End: binary.BigEndian.AppendUint64(nil, uint64(max(timestamp, 0)))}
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
