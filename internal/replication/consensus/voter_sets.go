package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// voterSet holds the Raft ids of one half of a configuration.
type voterSet []uint64

// voterSets holds every set of which a majority may have elected a leader or committed an entry that this
// replica's log lacks.
type voterSets struct {
	sets []voterSet
	// committed is the membership at the Core's position, and newest that after the last entry of the log.
	committed, newest Membership
}

// listVoterSets returns the halves of the configuration at c.position and after each later entry, since those
// entries may be committed elsewhere.
func (c *Core) listVoterSets() voterSets {
	result := voterSets{committed: c.position.Membership}
	addHalves := func(membership Membership) {
		result.newest = membership
		result.sets = append(result.sets, newVoterSet(membership.leaveJoint()))
		if membership.IsJoint() {
			result.sets = append(result.sets, newVoterSet(membership.getOutgoing()))
		}
	}
	position := c.position
	addHalves(position.Membership)
	for _, entry := range c.listUncommittedEntries() {
		if entry.GetType() != raftpb.EntryNormal {
			_, err := position.advance(entry, 0)
			c.fail(err)
			addHalves(position.Membership)
		}
	}
	return result
}

func newVoterSet(membership Membership) (set voterSet) {
	for _, voter := range membership.ListReplicas(RoleVoter) {
		set = append(set, makeRaftID(voter, membership.Members[voter].Incarnation))
	}
	return set
}

// listUncommittedEntries returns the entries after c.position, durable or queued.
func (c *Core) listUncommittedEntries() (entries []*raftpb.Entry) {
	if last, _ := c.raft.storage.LastIndex(); last > c.position.Index { // A MemoryStorage returns no error here.
		var err error
		entries, err = c.raft.storage.Entries(c.position.Index+1, last+1, math.MaxUint64)
		c.fail(err)
	}
	for _, queued := range [][]*raftpb.Entry{c.disk.active.batch.Entries, c.disk.next.batch.Entries} {
		if len(queued) > 0 {
			entries = slices.Concat(entries[:queued[0].GetIndex()-c.position.Index-1], queued)
		}
	}
	return entries
}

// listReplicas returns the replicas that are in any set, in ascending order.
func (s voterSets) listReplicas() (replicas []uint32) {
	for _, id := range slices.Concat(s.sets...) {
		replica, _ := splitRaftID(id)
		replicas = append(replicas, replica)
	}
	slices.Sort(replicas)
	return slices.Compact(replicas)
}

// hasOddSet reports whether two majorities of some set can share only one voter.
func (s voterSets) hasOddSet() bool {
	return slices.ContainsFunc(s.sets, func(set voterSet) bool { return len(set)%2 == 1 })
}

// participation is a voter's part in a quorum.
type participation uint8

const (
	participationNone participation = iota
	// participationUnconfirmed is that of a voter whose disk may be an old copy.
	participationUnconfirmed
	participationConfirmed
)

// isRollbackSafe reports whether a quorum shares a voter with every majority of every set, even without any one
// unconfirmed voter. A quorum that has all voters of a set except lost ones is safe for that set, because no
// other voter can know more.
func (s voterSets) isRollbackSafe(getParticipation func(id uint64) participation, isLost func(replica uint32) bool) bool {
	for _, set := range s.sets {
		confirmedCount, unconfirmedCount, absentCount := 0, 0, 0
		for _, id := range set {
			replica, incarnation := splitRaftID(id)
			switch getParticipation(id) {
			case participationConfirmed:
				confirmedCount++
			case participationUnconfirmed:
				unconfirmedCount++
			case participationNone:
				// A replica has one log, so an id is also lost if it has a successor, or if its predecessor takes part.
				committedID := makeRaftID(replica, s.committed.GetMember(replica).Incarnation)
				if !isLost(replica) && incarnation == s.newest.GetMember(replica).Incarnation && getParticipation(committedID) == participationNone {
					absentCount++
				}
			}
		}
		if majority := len(set)/2 + 1; absentCount > 0 && confirmedCount+max(unconfirmedCount-1, 0)+majority <= len(set) {
			return false
		}
	}
	return true
}
