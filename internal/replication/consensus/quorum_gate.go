package consensus

import (
	"maps"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// quorumGate withholds the votes and acknowledgements of unconfirmed voters from the library until they are part
// of a quorum that voterSets.isRollbackSafe accepts. A voter is unconfirmed from its start until
// recovery.isConfirmed. With an even number of voters, every majority is such a quorum.
// See journal/bugs/old-disk-with-odd-voters.md.
type quorumGate struct {
	// The responses belong to the pre-vote, the vote or the leadership that kind and term identify.
	kind raftpb.MessageType
	term uint64
	// responses is indexed by Raft id.
	responses map[uint64]responseIndexes
	// withheld holds the Raft ids whose last response the library has not received in full.
	withheld  map[uint64]bool
	nextQuery time.Duration
}

// responseIndexes holds the highest index that a voter has acknowledged, and the highest that it has
// acknowledged while confirmed. A granted vote has the index voteIndex.
type responseIndexes struct{ highest, confirmed uint64 }

const voteIndex = 1

// getCountedResponse returns the type and the term of the responses that the library counts toward a quorum.
// The term is 0 for a follower.
func (c *Core) getCountedResponse() (raftpb.MessageType, uint64) {
	switch status := c.raft.node.BasicStatus(); status.RaftState {
	case raft.StatePreCandidate:
		return raftpb.MsgPreVoteResp, status.GetTerm() + 1
	case raft.StateCandidate:
		return raftpb.MsgVoteResp, status.GetTerm()
	case raft.StateLeader:
		return raftpb.MsgAppResp, status.GetTerm()
	default:
		return raftpb.MsgAppResp, 0
	}
}

// stepThroughGate is step for a message that may be a vote or an acknowledgement.
func (c *Core) stepThroughGate(m *raftpb.Message, isUnconfirmed bool) {
	g := &c.gate
	kind, term := c.getCountedResponse()
	if m.GetType() != kind || m.GetTerm() != term || m.GetReject() {
		c.step(m)
		return
	}
	if g.kind != kind || g.term != term {
		*g = quorumGate{kind: kind, term: term, responses: map[uint64]responseIndexes{}, withheld: map[uint64]bool{}}
	}
	index, indexes := uint64(voteIndex), g.responses[m.GetFrom()]
	if kind == raftpb.MsgAppResp {
		index = m.GetIndex()
	}
	if indexes.highest = max(indexes.highest, index); !isUnconfirmed {
		indexes.confirmed = max(indexes.confirmed, index)
	}
	g.responses[m.GetFrom()] = indexes
	if isUnconfirmed && index > c.getDecidedIndex() && c.listVoterSets().hasOddSet() {
		g.withheld[m.GetFrom()] = true
		if kind == raftpb.MsgAppResp {
			c.stepWithheld(m.GetFrom(), c.getDecidedIndex()) // The library waits for a response to each probe.
		}
	} else {
		c.step(m)
	}
	c.releaseResponses()
}

// getDecidedIndex returns the index up to which no response can complete a quorum.
func (c *Core) getDecidedIndex() uint64 {
	if c.gate.kind != raftpb.MsgAppResp {
		return 0
	}
	status := c.raft.node.BasicStatus()
	return status.GetCommit()
}

// isWithholding reports whether the current pre-vote, vote or leadership has withheld responses.
func (c *Core) isWithholding() bool {
	if len(c.gate.withheld) == 0 {
		return false
	}
	kind, term := c.getCountedResponse()
	return kind == c.gate.kind && term == c.gate.term
}

// releaseResponses gives the library the withheld responses, up to the highest index with a safe quorum.
func (c *Core) releaseResponses() {
	if !c.isWithholding() {
		return
	}
	g, sets, decided := &c.gate, c.listVoterSets(), c.getDecidedIndex()
	highest := decided
	for id := range g.withheld {
		highest = max(highest, g.responses[id].highest)
	}
	// A quorum that is safe at an index is safe at all lower ones.
	safeIndex := decided + uint64(sort.Search(int(highest-decided), func(offset int) bool {
		return !sets.isRollbackSafe(func(id uint64) participation { return g.getParticipation(id, decided+uint64(offset)+1) }, c.isLost)
	}))
	for _, id := range slices.Sorted(maps.Keys(g.withheld)) {
		indexes := g.responses[id]
		if indexes.highest <= max(safeIndex, indexes.confirmed) {
			delete(g.withheld, id)
		}
		if safeIndex > decided || !g.withheld[id] {
			c.stepWithheld(id, min(indexes.highest, safeIndex))
		}
	}
}

func (g *quorumGate) getParticipation(id, index uint64) participation {
	switch indexes := g.responses[id]; {
	case indexes.confirmed >= index:
		return participationConfirmed
	case indexes.highest >= index:
		return participationUnconfirmed
	default:
		return participationNone
	}
}

// stepWithheld steps the response of id for index. An acknowledgement also holds for every lower index.
func (c *Core) stepWithheld(id, index uint64) {
	c.step(&raftpb.Message{Type: c.gate.kind.Enum(), From: new(id), To: new(c.raft.id), Term: new(c.gate.term), Index: new(index)})
}

// hasUnconfirmedFollower reports whether a follower that is up to date has not yet acknowledged as confirmed. A
// change of the voters waits for it, since it might never be confirmed with the next voters if one of them is down.
func (c *Core) hasUnconfirmedFollower() bool {
	for _, indexes := range c.gate.responses {
		if indexes.highest > indexes.confirmed && indexes.highest >= c.position.Index {
			return true
		}
	}
	return false
}

// tickGate asks the voters for which the withheld responses wait whether they have lost their logs.
func (c *Core) tickGate() {
	g := &c.gate
	if c.now.Monotonic < g.nextQuery || !c.isWithholding() {
		return
	}
	g.nextQuery = c.now.Monotonic + c.getQueryInterval()
	sets, decided := c.listVoterSets(), c.getDecidedIndex()
	for _, voter := range sets.listReplicas() {
		if id := makeRaftID(voter, sets.newest.GetMember(voter).Incarnation); voter != c.config.Self && g.responses[id].highest <= decided {
			c.send(&message{kind: kindQuery, peer: voter, token: c.recovery.token})
		}
	}
}
