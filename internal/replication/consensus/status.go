package consensus

import (
	"fmt"
	"time"
)

// Phase is a replica's progress in recovery.
type Phase string

const (
	// PhaseChecking means that the replica is comparing its disk with its
	// peers', or has not yet reached the commit position that they reported,
	// or has not yet stored a new block with an odd number of voters,
	// or its previous Raft id still counts toward a majority.
	PhaseChecking Phase = "checking"
	// PhaseJoining means that the replica has no Raft id, because it is new or
	// has lost data.
	PhaseJoining Phase = "joining"
	// PhaseActive means that the replica is a member and has caught up.
	PhaseActive Phase = "active"
	// PhaseRemoved means that a Change has removed the replica.
	PhaseRemoved Phase = "removed"
)

// Status describes a replica's view of the cluster.
type Status struct {
	Phase Phase
	// WaitReason tells an operator what a replica in PhaseChecking, or one that refuses its own log as a candidate's, waits for. It may be empty.
	WaitReason string
	// ClockFault, unless empty, tells an operator why the local clock keeps this replica from doing its part.
	ClockFault string
	// LostVoterWarning is not empty while CoreConfig.LostVoters names a member.
	LostVoterWarning string
	Voter            bool
	// IsConfirmed means that the log cannot be an old copy, because it has a commit from after this process started.
	IsConfirmed bool
	// IsSoleVoter and ChangeCount describe the membership at CommitIndex.
	IsSoleVoter bool
	ChangeCount uint64
	// Leader is valid if HasLeader is set. It may be this replica.
	HasLeader   bool
	Leader      uint32
	Term        uint64
	Incarnation uint32
	// HearsLeader takes the place of HasLeader while the replica has neither a log nor a state, and so follows no leader.
	HearsLeader bool
	// ReplicaCount includes the non-voters.
	ReplicaCount int
	// BlockInterval is CoreConfig.BlockInterval, or its default for ReplicaCount.
	BlockInterval time.Duration
	// CommitIndex, Height and Timestamp describe the last entry that is
	// committed and durable on this replica.
	CommitIndex uint64
	Height      uint64
	Timestamp   int64
	// LeaderClockOffset is the leader's clock minus the local clock. It is zero unless another replica leads.
	LeaderClockOffset ClockOffset
}

// GetStatus returns the status as of the last TakeOutput.
func (c *Core) GetStatus() Status {
	member := c.position.Membership.GetMember(c.config.Self)
	status := Status{
		Phase: PhaseActive, Voter: member.Role == RoleVoter, Term: c.disk.state.Term, Incarnation: c.disk.state.Incarnation,
		CommitIndex: c.position.Index, Height: c.position.Height, Timestamp: c.position.Timestamp, ReplicaCount: c.replicaCount,
		ClockFault: c.getClockFault(), LostVoterWarning: c.getLostVoterWarning(), IsSoleVoter: c.isSoleVoter(), ChangeCount: c.position.Membership.ChangeCount,
		IsConfirmed: c.recovery.isConfirmed, BlockInterval: c.getBlockInterval(), HearsLeader: c.position.Index == 0 && c.now.Monotonic < c.recovery.heartbeatExpiry,
	}
	switch {
	case member.Role == RoleNone && member.Incarnation > 0:
		status.Phase = PhaseRemoved
	case c.recovery.isJoining || (!c.recovery.isChecking && c.raft.id != makeRaftID(c.config.Self, status.Incarnation)):
		// The library starts with a new id once that is durable. A crash before then loses it.
		status.Phase = PhaseJoining
	case c.recovery.isChecking || c.position.Index < c.recovery.check.floor.Index || member.Replacing || c.disk.durableCommit < c.recovery.replacementEnd || c.awaitsConfirmation():
		status.Phase, status.WaitReason = PhaseChecking, c.getWaitReason()
	case !c.raft.isLeader && !c.hasLeader() && c.recovery.check.refusesCandidate(c.disk.last, c.now.Monotonic):
		status.WaitReason = fmt.Sprintf("waiting up to %v for a voter with a longer log to become the leader, because it may have blocks that several old disks have lost", reachableTimeout)
	}
	if c.raft.isLeader {
		status.HasLeader, status.Leader = true, c.config.Self
	} else if c.hasLeader() {
		leader := c.election.GetLeader()
		status.HasLeader, status.Leader, status.LeaderClockOffset = true, leader.Peer, c.leaderClock.getOffset(leader.Term)
	}
	return status
}
