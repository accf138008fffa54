package consensus

import (
	"context"
	"errors"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// resumeRetention gives the Retention positions in place of the checkpoints of earlier processes, and compacts
// the log for the checkpoint at which this one started. A replica that restarts within Config.Retention would
// otherwise never have a checkpoint that is old enough.
func (n *Node) resumeRetention(ctx context.Context) error {
	base, checkpoint := n.log.GetBase(), n.config.Checkpoint
	if !n.log.HasEntry(checkpoint.Index, checkpoint.Term) || base.Index == 0 {
		return nil
	}
	cursor, err := DecodePosition(base.Data)
	if err != nil {
		return err
	}
	var positions []Position
	for due := cursor.Timestamp; cursor.Index < checkpoint.Index && ctx.Err() == nil; {
		entries, err := n.log.Read(cursor.Index, checkpoint.Index, fetchBytes)
		if errors.Is(err, raftlog.ErrCompacted) {
			return nil // A state sync or a later checkpoint has removed the entries.
		}
		if err != nil {
			return err
		}
		for _, entry := range entries {
			applied, err := cursor.advance(entry, checkpoint.CommitTerm)
			if err != nil {
				return err
			}
			if applied.isBlock() && cursor.Timestamp >= due && cursor.Index < checkpoint.Index {
				positions, due = append(positions, cursor), cursor.Timestamp+n.retention.getInterval()
			}
		}
	}
	current := n.log.GetBase()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if next := n.retention.addEarlierPositions(positions, checkpoint, current); next.Index > current.Index {
		n.requestCompaction(next)
	}
	return nil
}
