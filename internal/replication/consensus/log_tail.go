package consensus

import (
	"math"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
)

// VisitLogTail calls visit for each block that the log holds after position. hasChange means that it has a Change. Unlike
// NextBlock it includes the blocks that this replica does not know to be committed, although they may be.
func (n *Node) VisitLogTail(position Position, visit func(height uint64, payload []byte, hasChange bool)) error {
	for {
		entries, err := n.log.Read(position.Index, math.MaxUint64, catchup.MaxPageBytes)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			applied, err := position.advance(entry, 0)
			if err != nil {
				return err
			}
			if applied.isBlock() {
				visit(position.Height, applied.payload, applied.kind == commandChange)
			}
		}
	}
}

// ReadLastHeight returns the height of the last block in the log, committed or not.
func (n *Node) ReadLastHeight() (uint64, error) {
	n.mutex.Lock()
	committed := n.committed
	n.mutex.Unlock()
	lastHeight := committed.Height
	err := n.VisitLogTail(committed, func(height uint64, _ []byte, _ bool) { lastHeight = height })
	return lastHeight, err
}

// ReadBlockAfter is ReadBlock on the log of n. It does not affect NextBlock.
func (n *Node) ReadBlockAfter(position, committed Position) (Block, bool, error) {
	return ReadBlock(n.log, &position, committed, 0)
}
