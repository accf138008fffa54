package consensus

import (
	"time"

	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
)

// quorumCheck ends the term of a leader that no majority has answered for quorumTimeout. It replaces the library's
// timer, which each transfer of the leadership restarts, and whose number of ticks is fixed while the heartbeat
// interval follows the membership. See journal/bugs/isolated-leader-kept-leading.md.
type quorumCheck struct {
	// elapsed sums the heartbeat intervals since the last check. So a pause of this process, during which
	// the responses wait for it, counts as one interval.
	elapsed time.Duration
	// hasAnswered holds the Raft ids that have answered in this term since the last check.
	hasAnswered map[uint64]bool
}

func newQuorumCheck(leaderID uint64) quorumCheck {
	return quorumCheck{hasAnswered: map[uint64]bool{leaderID: true}}
}

// recordAnswer takes each message for the library of a leader.
func (c *Core) recordAnswer(m *raftpb.Message) {
	isResponse := m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp
	if isResponse && m.GetTerm() == c.disk.state.Term {
		c.proposer.quorumCheck.hasAnswered[m.GetFrom()] = true
	}
}

// checkQuorum is called for each heartbeat, and reports whether this replica may keep leading.
func (c *Core) checkQuorum() bool {
	check := &c.proposer.quorumCheck
	check.elapsed += c.getHeartbeatInterval()
	if check.elapsed < quorumTimeout {
		return true
	}
	result := c.raft.node.Status().Config.Voters.VoteResult(check.hasAnswered)
	*check = newQuorumCheck(c.raft.id)
	return result == quorum.VoteWon
}
