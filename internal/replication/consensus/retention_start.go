package consensus

import "context"

// resumeRetention gives the Retention the checkpoints that earlier processes stored in the log, and compacts
// the log for the checkpoint at which this one started. A replica that restarts within Config.Retention would
// otherwise never have a checkpoint that is old enough.
func (n *Node) resumeRetention(ctx context.Context) error {
	base, start := n.log.GetBase(), n.config.Checkpoint
	if base.Index == 0 || start.Index <= base.Index {
		return nil
	}
	var positions []Position
	for _, stored := range n.log.ListCheckpoints(ctx) {
		if stored.Index >= start.Index {
			break
		}
		position, err := DecodePosition(stored.Data)
		if err != nil {
			return err
		}
		positions = append(positions, position)
	}
	current, isStored := n.log.GetBase(), start.Index <= n.log.GetCheckpoint().Index
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if next := n.retention.addEarlierPositions(positions, start, current); next.Index > current.Index || !isStored {
		n.requestCompaction(next, start)
	}
	return nil
}
