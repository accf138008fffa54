package state

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// accountPositions holds the current value of each position of one account by name. It has no empty value.
type accountPositions map[string][]byte

// loadPositions returns the positions of owner with the changes of the group so far. Reading all of them gives their
// number, which write.MaxPositionCount bounds, so no counter has to be stored.
func (e *execution) loadPositions(owner string) accountPositions {
	if positions, isLoaded := e.positions[owner]; isLoaded {
		return positions
	}
	positions := accountPositions{}
	e.recordError(e.snapshot.Tree(write.PositionsTree).Scan(write.GetPositionRange(owner), false, func(key []byte, value trie.Value) bool {
		e.addWorkBytes(readOverheadBytes + len(value))
		positions[write.DecodePositionName(owner, key)] = bytes.Clone(value.GetPart(0).Data)
		return e.err == nil
	}))
	if e.positions == nil {
		e.positions = map[string]accountPositions{}
	}
	e.positions[owner] = positions
	return positions
}

// prefetchPositions loads, in one batch, the start of what loadPositions will scan. An account has one position for each outbox.
func (e *execution) prefetchPositions(ranges []trie.Range) {
	if len(ranges) > 0 {
		e.recordError(e.snapshot.Tree(write.PositionsTree).PrefetchScans(ranges, false, write.MaxKeyCount))
	}
}

func (p accountPositions) setValue(name string, value []byte) {
	if len(value) == 0 {
		delete(p, name)
	} else {
		p[name] = value
	}
}

// setPosition applies a write.SetPosition.
func (e *execution) setPosition(author *author, operation *write.Operation) *rejection {
	positions, name := e.loadPositions(author.owner), string(operation.Key)
	previous := positions[name]
	if !operation.Condition.Holds(previous) {
		return rejectf(write.ConditionFailed, "the condition on position %q does not hold", name)
	}
	if isCreated := previous == nil && len(operation.Body) > 0; isCreated && len(positions) >= write.MaxPositionCount {
		return rejectf(write.InvalidAccount, "account %q would have %d positions, expected at most %d", author.owner, len(positions)+1, write.MaxPositionCount)
	}
	if bytes.Equal(previous, operation.Body) {
		return nil
	}
	positions.setValue(name, operation.Body)
	e.writeLeaf(write.PositionsTree, write.AppendPositionKey(nil, author.owner, name), operation.Body)
	changes := e.leafChanges[write.PositionsTree]
	last := len(changes.keys) - 1
	e.undoLog = append(e.undoLog, undoRecord{revert: func() {
		positions.setValue(name, previous)
		changes.keys, changes.data = changes.keys[:last], changes.data[:last]
	}})
	return nil
}

// deletePositions deletes all positions of owner, in a step of a job. Before RulesVersion4 it finds none, and has no work.
func (e *execution) deletePositions(owner string) {
	positions := e.loadPositions(owner)
	for name := range positions {
		e.writeLeaf(write.PositionsTree, write.AppendPositionKey(nil, owner, name), nil)
	}
	clear(positions)
}
