package replica

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// isSoleVoter reports whether both the log and the roster have this replica as the only voter. No other voter then
// contradicts an old copy of its directory, so only a membership proof can expose that.
func (r *Replica) isSoleVoter() bool {
	roster, node := r.roster.Load(), r.node.Load()
	if node == nil {
		return false
	}
	status := node.GetStatus()
	return status.IsSoleVoter && !lacksCertifiedEpochEnd(status, roster)
}

// isCheckingAsSoleVoter reports whether isSoleVoter holds, and the start-up check has not ended.
func (r *Replica) isCheckingAsSoleVoter() bool {
	node := r.node.Load()
	return node != nil && r.isSoleVoter() && node.GetStatus().Phase == consensus.PhaseChecking
}

// checkRollback returns an error if this replica is the only voter, and its log ends below certifiedHeight. It stores each
// block before it signs it, so the log is then an old copy. It cannot take the blocks from a non-voter, which could forge them.
func (r *Replica) checkRollback(certifiedHeight uint64) error {
	node := r.node.Load()
	// A replica that has lost its log cannot lead, and may still find that log intact.
	if node == nil || !r.isSoleVoter() || node.GetStatus().Phase == consensus.PhaseJoining {
		return nil
	}
	// After an error, the next proof repeats the check.
	if lastHeight, err := node.ReadLastHeight(); err == nil && lastHeight < certifiedHeight {
		return fmt.Errorf("%w: the log ends at height %d, but a non-voter has this voter's certificate of height %d, so the data directory is an old copy; "+
			"put back the newer one, or back up that non-voter and restore", certifier.ErrDiverged, lastHeight, certifiedHeight)
	}
	return nil
}

// lacksCertifiedEpochEnd reports whether the log lacks a change of the voters for which roster has a certificate.
func lacksCertifiedEpochEnd(status consensus.Status, roster *membership.Roster) bool {
	certifiedCount := len(roster.EpochCertificates)
	if certifiedCount == 0 {
		return false
	}
	ends := roster.ListEpochEnds()
	return status.ChangeCount <= uint64(ends[min(certifiedCount, len(ends))-1].ChangeIndex)
}

// checkSecondChain returns an error if the log has this replica as the only voter of an epoch that has ended, and
// has passed either the start-up check or the height of that end.
func (r *Replica) checkSecondChain() error {
	roster := r.roster.Load() // Before the status, so that an epoch which this log ends in between is no contradiction.
	node := r.node.Load()
	if node == nil {
		return nil
	}
	status := node.GetStatus()
	if !status.IsSoleVoter || !lacksCertifiedEpochEnd(status, roster) {
		return nil
	}
	if endHeight := roster.GetLastEpochEndHeight(); status.Phase == consensus.PhaseActive || status.Height >= endHeight {
		return fmt.Errorf("%w: the voters changed at height %d, but this replica has continued alone from an old disk to height %d",
			certifier.ErrDiverged, endHeight, status.Height)
	}
	return nil
}
