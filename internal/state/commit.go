package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// treeChanges are the changes of one tree. Of several changes to a key, the last applies.
type treeChanges struct {
	treeName string
	kind     trie.Kind
	keys     [][]byte
	// appendValue appends the new value of keys[position] to a destination that is not nil, or returns nil for a deletion.
	appendValue func(destination []byte, position int) trie.Value
}

// changeCursor writes treeChanges to consecutive batches.
type changeCursor struct {
	treeChanges
	position int
}

// writeChanges stops early once remainingBytes, which all trees of batch share, is used up.
func (c *changeCursor) writeChanges(batch *store.Batch, remainingBytes *atomic.Int64) {
	const bytesPerCheck = 64 << 10
	tree, buffer, byteCount := batch.Tree(c.treeName, c.kind), []byte{}, 0
	for c.position < len(c.keys) {
		if value := c.appendValue(buffer[:0], c.position); value == nil {
			tree.Delete(c.keys[c.position])
		} else {
			tree.Put(c.keys[c.position], value)
			buffer, byteCount = value, byteCount+len(value)
		}
		if c.position++; byteCount >= min(bytesPerCheck, int(remainingBytes.Load())) {
			if remainingBytes.Add(int64(-byteCount)) < 0 {
				return
			}
			byteCount = 0
		}
	}
}

// commit applies the changes to the latest snapshot of target, whose content is the state that e has read.
// That takes one batch, except for a group without a work limit, whose batches are held to the same size.
func (e *execution) commit(target *store.Store) error {
	var cursors []changeCursor
	for _, changes := range e.listChangedTrees() {
		cursors = append(cursors, changeCursor{treeChanges: changes})
	}
	for isFirst := true; isFirst || len(cursors) > 0; isFirst = false {
		batch := target.NewBatch()
		if isFirst && e.isLast {
			e.pruneBefore(batch, target.Latest(), usageTree, e.getWindowStart())
		}
		var remainingBytes atomic.Int64
		remainingBytes.Store(int64(e.options.getMaxGroupBytes()))
		var writers sync.WaitGroup
		for index := range cursors {
			writers.Go(func() { cursors[index].writeChanges(batch, &remainingBytes) })
		}
		if isFirst && e.isLast {
			e.pruneBefore(batch, target.Latest(), write.ResultsTree, e.getResultRetentionStart())
		}
		if isFirst {
			e.writeResults(batch)
			e.recordError(e.writeChangeStream(batch, target.Latest()))
		}
		if writers.Wait(); e.err != nil {
			return e.err
		}
		if _, err := batch.Commit(); err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(cursor changeCursor) bool { return cursor.position == len(cursor.keys) })
	}
	return nil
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
