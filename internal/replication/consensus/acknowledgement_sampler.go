package consensus

import "go.etcd.io/raft/v3"

const (
	// minSampledVoters is the voter count from which a leader samples late acknowledgements.
	minSampledVoters = 100
	// samplingPeriod is the number of entries after which a follower's acknowledgement
	// is used in any case. It is well below the library's limit of entries in flight.
	samplingPeriod = maxUncommittedEntries / 2
)

// acknowledgementSampler lets a leader drop most acknowledgements of entries
// that are committed already. For each one, the library sorts the positions of
// all voters, which is a third of the leader's CPU time at 1,000 voters.
type acknowledgementSampler map[uint32]sampledIndexes

// sampledIndexes holds the indexes of a follower's last used and last dropped
// acknowledgements. used is 0 while the library may be probing that follower.
type sampledIndexes struct{ used, dropped uint64 }

// shouldDrop takes an append response of the leader's term. A repeated
// acknowledgement is used, since the library may have asked for it.
func (s acknowledgementSampler) shouldDrop(m *message, commitIndex uint64) bool {
	last, index := s[m.peer], m.entry.Index
	switch {
	case m.reject:
		delete(s, m.peer)
	case last.used > 0 && index > max(last.used, last.dropped) && index <= commitIndex && index < last.used+samplingPeriod:
		s[m.peer] = sampledIndexes{used: last.used, dropped: index}
		return true
	default:
		s[m.peer] = sampledIndexes{used: max(last.used, index)}
	}
	return false
}

// isUnneededAcknowledgement reports whether to drop the incoming message m.
func (c *Core) isUnneededAcknowledgement(m *message) bool {
	if m.kind != kindAppendResponse || !c.raft.isLeader || len(c.voters) < minSampledVoters {
		return false
	}
	status := c.raft.node.BasicStatus()
	return m.term == status.GetTerm() && status.LeadTransferee == raft.None && c.proposer.sampler.shouldDrop(m, status.GetCommit())
}
