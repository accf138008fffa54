package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// MaxReplicas bounds replica indexes.
const MaxReplicas = 1 << 16

// Role is a replica's part in the cluster.
type Role uint8

// The roles. A non-voter is a Raft learner.
const (
	RoleNone Role = iota
	RoleNonVoter
	RoleVoter
)

// Change gives one replica a new role.
type Change struct {
	// Sequence is 1 for a cluster's first change. A change applies only if
	// its Sequence is Membership.ChangeCount+1, so it applies at most once.
	Sequence uint64
	Replica  uint32
	Role     Role
	// IsSwap means that the voter Replaced is removed in the same step, through
	// a joint configuration. Replica is a non-voter and Role is RoleVoter. Both
	// halves have the same size, so an even voter count never becomes odd.
	IsSwap   bool
	Replaced uint32
}

// RemovesVote reports whether replica is no voter after the change.
func (c Change) RemovesVote(replica uint32) bool {
	return (c.Replica == replica && c.Role != RoleVoter) || (c.IsSwap && c.Replaced == replica)
}

// Half names the one half of a joint configuration in which a voter is.
type Half uint8

// The halves. Outside of a swap, every member has BothHalves.
const (
	BothHalves Half = iota
	IncomingHalf
	OutgoingHalf
)

// Member is the consensus state of one replica index.
type Member struct {
	Role Role
	// Incarnation counts the Raft ids that the replica has had.
	Incarnation uint32
	// Replacing means that the previous incarnation is still a voter of the
	// outgoing half of a joint configuration.
	Replacing bool
	// Half is set for the two voters of a running swap. The outgoing one keeps
	// RoleVoter until the joint configuration ends, because it may have the only
	// log that can win an election.
	Half Half
}

// Membership is the Raft configuration. It is immutable.
type Membership struct {
	// ChangeCount is the Sequence of the last Change.
	ChangeCount uint64
	// Members is indexed by replica.
	Members []Member
}

// join asks for the next incarnation of a replica that has lost data.
type join struct {
	replica uint32
	// replaces is the incarnation to retire. A join applies only while that
	// is the current one, so a duplicate changes nothing.
	replaces uint32
	// token is random. It tells the requesting process that the new
	// incarnation is its own and has never been used.
	token uint64
}

func makeRaftID(replica, incarnation uint32) uint64 {
	return uint64(incarnation)<<32 | uint64(replica)
}

func splitRaftID(id uint64) (replica, incarnation uint32) {
	return uint32(id), uint32(id >> 32)
}

// GetMember returns the zero Member for an index that was never added.
func (m Membership) GetMember(replica uint32) Member {
	if int(replica) >= len(m.Members) {
		return Member{}
	}
	return m.Members[replica]
}

// ListReplicas returns the replicas whose role is at least minimum, in
// ascending order.
func (m Membership) ListReplicas(minimum Role) []uint32 {
	var replicas []uint32
	for replica, member := range m.Members {
		if member.Role >= minimum {
			replicas = append(replicas, uint32(replica))
		}
	}
	return replicas
}

// IsJoint reports whether m is a joint configuration.
func (m Membership) IsJoint() bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return member.Replacing || member.Half != BothHalves })
}

// ListVoters returns the voters of one half, in ascending order. The halves
// differ only during a swap.
func (m Membership) ListVoters(half Half) []uint32 {
	return slices.DeleteFunc(m.ListReplicas(RoleVoter), func(voter uint32) bool {
		return m.Members[voter].Half != BothHalves && m.Members[voter].Half != half
	})
}

// checkChange returns an error unless change applies to m.
func (m Membership) checkChange(change Change) error {
	switch {
	case change.Sequence != m.ChangeCount+1:
		return fmt.Errorf("change has sequence %d, expected %d", change.Sequence, m.ChangeCount+1)
	case change.Replica >= MaxReplicas:
		return fmt.Errorf("change has replica index %d, expected less than %d", change.Replica, MaxReplicas)
	case change.Role > RoleVoter:
		return fmt.Errorf("change has role %d, expected at most %d", change.Role, RoleVoter)
	case change.Role != RoleVoter && slices.Equal(m.ListReplicas(RoleVoter), []uint32{change.Replica}):
		return fmt.Errorf("replica %d is the last voter", change.Replica)
	case change.IsSwap && (change.Role != RoleVoter || m.GetMember(change.Replica).Role != RoleNonVoter || m.GetMember(change.Replaced).Role != RoleVoter):
		return fmt.Errorf("replica %d cannot replace replica %d, expected a non-voter that replaces a voter", change.Replica, change.Replaced)
	}
	return nil
}

// applyChange returns m after a change that passed checkChange.
func (m Membership) applyChange(change Change) Membership {
	members := make([]Member, max(len(m.Members), int(change.Replica)+1))
	copy(members, m.Members)
	member := &members[change.Replica]
	if member.Role == RoleNone && change.Role != RoleNone {
		member.Incarnation++
	}
	member.Role = change.Role
	if change.IsSwap {
		member.Half, members[change.Replaced].Half = IncomingHalf, OutgoingHalf
	}
	return Membership{ChangeCount: change.Sequence, Members: members}
}

func (m Membership) acceptsJoin(request join) bool {
	member := m.GetMember(request.replica)
	return member.Role != RoleNone && member.Incarnation == request.replaces && !member.Replacing
}

// applyJoins returns m after the acceptable joins, and those joins.
func (m Membership) applyJoins(joins []join) (Membership, []join) {
	m.Members = slices.Clone(m.Members)
	var accepted []join
	for _, request := range joins {
		if m.acceptsJoin(request) {
			member := &m.Members[request.replica]
			member.Incarnation++
			member.Replacing = member.Role == RoleVoter
			accepted = append(accepted, request)
		}
	}
	return m, accepted
}

// leaveJoint returns m without the outgoing half of a joint configuration.
func (m Membership) leaveJoint() Membership {
	m.Members = slices.Clone(m.Members)
	for replica, member := range m.Members {
		if member.Half == OutgoingHalf {
			member.Role = RoleNone
		}
		m.Members[replica] = Member{Role: member.Role, Incarnation: member.Incarnation}
	}
	return m
}

// getOutgoing returns the voters as they were before the joint configuration m.
func (m Membership) getOutgoing() Membership {
	outgoing := m.leaveJoint()
	for replica, member := range m.Members {
		switch {
		case member.Replacing:
			outgoing.Members[replica].Incarnation--
		case member.Half == IncomingHalf:
			outgoing.Members[replica].Role = RoleNonVoter
		case member.Half == OutgoingHalf:
			outgoing.Members[replica].Role = RoleVoter
		}
	}
	return outgoing
}

// buildConfChange returns the Raft configuration change from previous to next.
func buildConfChange(previous, next Membership) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if previous.IsJoint() {
		return change // An empty change leaves the joint configuration.
	}
	add := func(kind raftpb.ConfChangeType, id uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
	}
	for index, member := range next.leaveJoint().Members {
		replica := uint32(index)
		old := previous.GetMember(replica)
		if old == member {
			continue
		}
		if old.Role != RoleNone && (member.Role == RoleNone || old.Incarnation != member.Incarnation) {
			add(raftpb.ConfChangeRemoveNode, makeRaftID(replica, old.Incarnation))
		}
		switch member.Role {
		case RoleVoter:
			add(raftpb.ConfChangeAddNode, makeRaftID(replica, member.Incarnation))
		case RoleNonVoter:
			add(raftpb.ConfChangeAddLearnerNode, makeRaftID(replica, member.Incarnation))
		}
	}
	return change
}
