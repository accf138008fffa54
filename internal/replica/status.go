package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// CheckReady returns nil if the replica serves a root that clients will accept as fresh.
func (r *Replica) CheckReady() error {
	if node := r.node.Load(); node != nil {
		if fault := node.GetStatus().ClockFault; fault != "" {
			return errors.New(fault)
		}
	}
	roots := r.window.current.Load()
	if roots.getNewest() == nil {
		current := r.condition.Load()
		return fmt.Errorf("state is %s: %s", current.state, current.reason)
	}
	if age := r.getRootAge(roots, r.faults.readClock()); age > api.MaxReadyRootAge {
		return fmt.Errorf("the newest root is %s old, expected at most %s", age.Round(time.Millisecond), api.MaxReadyRootAge)
	}
	return nil
}

// getRootAge returns the age of the newest root of roots at the wall time now. A replica whose clock is slow
// stops following the log, so the age is at least what the monotonic clock and the newest certificate show.
func (r *Replica) getRootAge(roots *windowState, now time.Time) time.Duration {
	rootTime := roots.getNewest().Header.Time()
	return max(now.Sub(rootTime), time.Since(roots.publishTime), time.UnixMicro(r.quorumTimestamp.Load()).Sub(rootTime))
}

// GetExecutionLag returns the block time by which execution is behind the committed log. It does
// not count the one block that is normally in progress, so it does not depend on the block interval.
func (r *Replica) GetExecutionLag() time.Duration {
	p := r.pipeline.Load()
	if p == nil || p.latest.Load() == nil {
		return 0
	}
	executed, committed := &p.latest.Load().Header, p.node.GetStatus()
	if committed.Height <= executed.Height {
		return 0
	}
	lag := time.UnixMicro(committed.Timestamp).Sub(executed.Time())
	return lag - lag/time.Duration(committed.Height-executed.Height)
}

// GetExcessLag returns the part of the execution lag that the leader's window does not correct: the block time
// by which execution is behind the newest certificate, or the lag above maxOverloadLag if that is more.
func (r *Replica) GetExcessLag() time.Duration {
	// maxOverloadLag is what a write overload causes on the replicas of the quorum, if their disks also pause.
	const maxOverloadLag = 1500 * time.Millisecond
	p := r.pipeline.Load()
	if p == nil || p.latest.Load() == nil {
		return 0
	}
	lag, quorumLag := r.GetExecutionLag(), time.UnixMicro(r.quorumTimestamp.Load()).Sub(p.latest.Load().Header.Time())
	return max(min(lag, quorumLag), lag-maxOverloadLag, 0)
}

// GetStatus returns the status, without the fields that describe the process and the HTTP server.
func (r *Replica) GetStatus() api.Status {
	current := r.condition.Load()
	status := api.Status{
		Version: api.Version, ClusterID: r.roster.Load().ClusterID.String(), Replica: r.config.Index, Role: "joining",
		State: current.state, Reason: current.reason, Time: r.faults.readClock().UTC(),
		MissingSigners: []uint32{}, Documents: map[string]uint64{}, ConfirmsBackups: true,
	}
	// A replica that is this far behind answers no client at the default bound, and its signatures are too late.
	if lag := r.GetExecutionLag(); status.State == api.Serving && lag > api.MaxReadyRootAge {
		status.State, status.Reason = api.CatchingUp, fmt.Sprintf("execution is %s behind the log", lag.Round(time.Millisecond))
	}
	if node := r.node.Load(); node != nil {
		r.addConsensusStatus(&status, node.GetStatus())
	}
	if p := r.pipeline.Load(); p != nil {
		status.CheckpointHeight = p.checkpointer.height.Load()
		status.ExecutedHeight, status.IsPreloading = status.CheckpointHeight, !p.isPreloaded.Load()
		statistics := p.store.GetStatistics()
		status.DiskBytes, status.Integrity = uint64(statistics.DiskBytes), getIntegrityStatus(statistics)
		if root := p.checkpointer.getNewestCertified(); root != nil {
			status.BackupHeight = root.Header.Height
		}
		if latest := p.latest.Load(); latest != nil {
			status.ExecutedHeight = latest.Header.Height
		}
		// A removed replica has no window, and still shows where it has ended.
		if root := p.publisher.getCertified(); root != nil && current.state == api.Draining {
			addWindowStatus(&status, &windowState{roots: []*Root{root}})
			status.RootAgeSeconds = status.Time.Sub(root.Header.Time()).Seconds()
		}
	}
	if roots := r.window.current.Load(); roots.getNewest() != nil {
		addWindowStatus(&status, roots)
		status.RootAgeSeconds = r.getRootAge(roots, status.Time).Seconds()
		lag := time.UnixMicro(r.quorumTimestamp.Load()).Sub(roots.getNewest().Header.Time())
		if status.State == api.Serving && lag > api.MaxReadyRootAge {
			status.State, status.Reason = api.CatchingUp, fmt.Sprintf("the newest root is %s behind the log of the quorum", lag.Round(time.Millisecond))
		}
	}
	for _, fault := range r.listDiskFaults() {
		status.Reason = strings.TrimPrefix(status.Reason+"; "+fault, "; ")
	}
	return status
}

func (r *Replica) addConsensusStatus(status *api.Status, node consensus.Status) {
	status.Term, status.CommittedHeight = node.Term, node.Height
	status.ClockOffsetSeconds = (-node.LeaderClockOffset.Estimate).Seconds()
	status.ClockUncertaintySeconds = node.LeaderClockOffset.Uncertainty.Seconds()
	if node.HasLeader {
		status.Leader = &node.Leader
	}
	if node.WaitReason != "" {
		// Consensus takes such a voter for stopped, and would advise starting it without its data.
		if voter, cause := r.network.FindIncompatiblePeer(slices.Sorted(maps.Keys(r.roster.Load().GetPastAndPresentVoters()))); cause != nil {
			node.WaitReason = fmt.Sprintf("waiting for voter %d, which runs but cannot connect to this replica: %v", voter, cause)
		}
	}
	for _, reason := range []string{node.WaitReason, node.ClockFault, node.LostVoterWarning, r.deletions.getWarning()} {
		if reason != "" {
			status.Reason = strings.TrimPrefix(status.Reason+"; "+reason, "; ")
		}
	}
	if node.ClockFault != "" && status.State == api.Serving {
		status.State = api.CatchingUp
	}
	switch {
	case node.Phase == consensus.PhaseRemoved:
		status.Role = "removed"
	case node.Phase != consensus.PhaseActive:
	case r.isLeader(node):
		status.Role = "leader"
	case node.Voter:
		status.Role = "follower"
	default:
		status.Role = "non-voter"
	}
}

// signerSampleCount is the number of recent certificates in which a voter's signature is looked for.
const signerSampleCount = 50

func addWindowStatus(status *api.Status, current *windowState) {
	newest := current.getNewest()
	signers := newest.chain.GetSigners()
	status.CertifiedHeight, status.OldestHeight = newest.Header.Height, current.roots[0].Header.Height
	status.Epoch, status.VoterCount, status.Quorum = signers.Epoch(), signers.Len(), signers.Quorum()
	status.MembershipChanges, status.SchemaChange = newest.position.Membership.ChangeCount, newest.schemaChange
	status.IsJoint = newest.position.Membership.IsJoint()
	recent := current.roots[max(0, len(current.roots)-signerSampleCount):]
	for position, signer := range signers.Signers() {
		if !slices.ContainsFunc(recent, func(root *Root) bool {
			return root.Header.Epoch == signers.Epoch() && root.certificate.Signers.Contains(position)
		}) {
			status.MissingSigners = append(status.MissingSigners, signer.Replica)
		}
	}
	for _, collection := range newest.Schema.Collections {
		status.Documents[collection.Name] = 0
	}
	for _, tree := range newest.Snapshot.ListTrees() {
		if _, isCollection := status.Documents[tree.Name]; isCollection {
			status.Documents[tree.Name] = tree.EntryCount
		}
	}
}
