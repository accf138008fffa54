package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// voteResendInterval is the period at which a candidate repeats its unanswered requests.
	voteResendInterval = 200 * time.Millisecond
	// A pre-vote and a vote have this long to win after their first rejection for a longer log. Other
	// rejections arrive meanwhile. A granted vote waits for a disk.
	preVoteNominationDelay = 100 * time.Millisecond
	voteNominationDelay    = 300 * time.Millisecond
)

// campaign is this replica's own pre-vote or vote. When the connected voters are exactly a quorum, it
// needs every answer, and only the longest log can win. Times are monotonic. See journal/elections.md.
type campaign struct {
	// term is this replica's term during the current phase.
	term uint64
	// unanswered holds the requests of the current phase, which are repeated at resendAt.
	unanswered []message
	resendAt   time.Duration
	// nominee is the rejection with the longest log, if that is longer than this replica's. Its sender is
	// asked to campaign at nominateAt, unless that is 0.
	nominee    message
	nominateAt time.Duration
}

// recordRequest takes an outgoing pre-vote or vote request.
func (c *Core) recordRequest(m *message) {
	if sent := c.campaign.unanswered; len(sent) == 0 || sent[0].kind != m.kind || sent[0].clock != m.clock {
		c.campaign = campaign{term: c.disk.state.Term, resendAt: c.now.Monotonic + voteResendInterval}
	}
	c.campaign.unanswered = append(c.campaign.unanswered, *m)
}

// recordResponse takes an incoming pre-vote or vote response.
func (c *Core) recordResponse(m *message) {
	own := &c.campaign
	isAnswered := func(request message) bool { return request.peer == m.peer && request.kind+1 == m.kind }
	if !slices.ContainsFunc(own.unanswered, isAnswered) {
		return
	}
	own.unanswered = slices.DeleteFunc(own.unanswered, isAnswered)
	if c.now.Monotonic < c.election.ignoreUntil {
		c.election.delays.addCampaign(c.now.Monotonic)
	}
	if !m.reject || !c.disk.last.precedes(m.entry) || !own.nominee.entry.precedes(m.entry) {
		return
	}
	if own.nominee = *m; own.nominateAt == 0 && m.kind == kindVoteResponse {
		own.nominateAt = c.now.Monotonic + voteNominationDelay
	} else if own.nominateAt == 0 {
		own.nominateAt = c.now.Monotonic + preVoteNominationDelay
	}
}

// isCampaigning reports whether this replica's own pre-vote or vote may still win.
func (c *Core) isCampaigning() bool {
	e, now, state := &c.election, c.now.Monotonic, c.raft.node.BasicStatus().RaftState
	return state == raft.StateCandidate && now < c.getLeaderDeadline() || state == raft.StatePreCandidate && now < e.ignoreUntil && !e.hasYielded
}

func (c *Core) tickCampaign() {
	own, e, now := &c.campaign, &c.election, c.now.Monotonic
	if own.term != c.disk.state.Term {
		*own = campaign{}
		return
	}
	if own.nominateAt != 0 && now >= own.nominateAt {
		own.nominateAt, e.hasYielded = 0, true
		c.send(&message{kind: kindNomination, peer: own.nominee.peer, term: own.term, clock: c.now.Wall})
	} else if now >= own.resendAt && len(own.unanswered) > 0 && c.isCampaigning() {
		own.resendAt = now + voteResendInterval
		for index := range own.unanswered {
			c.send(&own.unanswered[index])
		}
	}
}

// handleNomination starts a campaign without the stagger, unless one with as long a log is running.
func (c *Core) handleNomination(m *message) {
	if m.term == c.disk.state.Term && !c.raft.isLeader && !c.hasLease() && c.now.Monotonic >= c.election.windowEnd &&
		c.isFit() && c.now.Monotonic >= c.handover.pausedUntil && c.mayCampaign() && c.disk.isIdle() {
		c.observeCandidate(m)
		c.startCampaign()
	}
}
