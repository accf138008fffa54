package replica

import (
	"context"
	"errors"
	"os"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// runConsensus is node.Run, except that it returns the error of a full disk only once a restart can help. That error closes the
// store, and no root is served again until the log has taken a write. Until then the replica answers as one without a quorum does.
func (r *Replica) runConsensus(ctx context.Context, node *consensus.Node) error {
	err := node.Run(ctx)
	if !isDiskFull(err) {
		return err
	}
	r.node.Store(nil)
	r.setLeadership(consensus.Status{})
	r.logger.Error("the log cannot grow, so the replica stops voting until there is room", "error", err)
	for {
		p := r.pipeline.Load()
		// A restart deletes a redundant original, and closes the segments that only the served roots still read.
		if p == nil || r.GetNewestRoot() == nil || r.paths.IsOriginalRedundant() ||
			!isDiskFull(probeSpace(r.paths.Log, consensus.MaxPayloadBytes-p.store.MeasureRemovedBytes())) {
			return err
		}
		if p.checkpointer.setReason(err.Error()); !sleep(ctx, recoveryDelay) {
			return err
		}
	}
}

// probeSpace writes byteCount bytes to a file in directory that has no name. The free space that a file system reports omits
// its reserve for privileged users, and its limit of files.
func probeSpace(directory string, byteCount int64) error {
	if byteCount <= 0 {
		return nil
	}
	file, err := os.CreateTemp(directory, "probe")
	if err != nil {
		return err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(make([]byte, byteCount))
	}
	return errors.Join(err, file.Close())
}
