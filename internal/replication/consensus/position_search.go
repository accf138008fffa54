package consensus

import (
	"fmt"
	"slices"
)

// FindPosition returns the position of the committed block at height, from this
// replica's own log. It reads the log from the last checkpoint before that block.
func (n *Node) FindPosition(height uint64) (Position, error) {
	n.mutex.Lock()
	starts, committed := slices.Clone(n.retention.checkpoints), n.committed
	n.mutex.Unlock()
	cursor, err := DecodePosition(n.log.GetBase().Data)
	if err != nil || height < cursor.Height || height > committed.Height {
		return Position{}, fmt.Errorf("the log has the heights %d to %d, expected height %d", cursor.Height, committed.Height, height)
	}
	// The retention knows no checkpoint while the replica has no state.
	stored, err := DecodePosition(n.log.GetCheckpoint().Data)
	if err != nil {
		return Position{}, fmt.Errorf("raft log checkpoint: %w", err)
	}
	for _, start := range append(starts, stored) {
		if start.Index > cursor.Index && start.Height <= height {
			cursor = start
		}
	}
	for cursor.Height < height {
		if _, isFound, err := ReadBlock(n.log, &cursor, committed, 0); err != nil {
			return Position{}, err
		} else if !isFound {
			return Position{}, fmt.Errorf("the log ends at height %d, expected height %d", cursor.Height, height)
		}
	}
	return cursor, nil
}
