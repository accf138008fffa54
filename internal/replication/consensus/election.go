package consensus

import (
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// election replaces the library's randomized election timer, which does not
// converge with hundreds of voters. Followers never tick the library. All
// times are monotonic.
type election struct {
	// leader is the sender of the last append or heartbeat, in leaderTerm.
	leader     uint64
	leaderTerm uint64
	// leaderCommit is the highest commit index that it has announced.
	leaderCommit uint64
	// leaderClockOffset is how far its clock was ahead of the local one.
	leaderClockOffset time.Duration
	delays            delayDetector
	// lastHeard is the time of that message, and lastContact the time of the
	// last prompt one with an acceptable clock, or of a new term or a granted vote.
	lastHeard, lastContact time.Duration
	// lastProgress is when leaderCommit or the leader last changed.
	lastProgress time.Duration
	// lastCertificate is when the newest certificate arrived, or when the leader changed.
	lastCertificate time.Duration
	// windowEnd ends the window of the last pre-vote, granted or own. postponedUntil is
	// the earliest time of the next own one, except after a nomination.
	windowEnd, postponedUntil time.Duration
	// ignoreUntil ends the window of this replica's own pre-vote.
	ignoreUntil time.Duration
	// campaignClock is the wall clock at that pre-vote. hasYielded means that a
	// competing pre-vote takes precedence.
	campaignClock int64
	hasYielded    bool
	// seed orders the voters. They derive it from values that all of them see.
	seed uint64
	// failedTerms counts the terms since the last committed entry.
	failedTerms      int
	nextClockWarning time.Duration
}

// resetElection lets a new library instance campaign soon. If there is a
// leader, its followers' leases make that harmless.
func (c *Core) resetElection() {
	start := c.now.Monotonic - electionTimeout + leaseMargin
	if len(c.voters) == 1 {
		start -= leaseMargin
	}
	c.election.lastContact, c.election.lastProgress = start, c.now.Monotonic
	c.election.seed = c.disk.state.Term
}

// observeTerm gives the candidates of a new term time to finish.
func (c *Core) observeTerm() {
	e := &c.election
	e.lastContact, e.lastProgress, e.seed = c.now.Monotonic, c.now.Monotonic, c.disk.state.Term
	e.failedTerms++
	c.blockTime.futureTimestamp = 0
}

// observeLeader records an append or heartbeat of the current or a later term. It reports whether m
// must be dropped: the appends of a late leader would put each candidate's log behind its voters'.
func (c *Core) observeLeader(m *message) (isDropped bool) {
	e := &c.election
	if m.term < e.leaderTerm {
		return false
	}
	if m.term > e.leaderTerm || m.senderCommit > e.leaderCommit {
		e.leaderCommit, e.lastProgress = m.senderCommit, c.now.Monotonic
	}
	if e.leaderClockOffset = c.now.getClockOffset(m.clock); m.term > e.leaderTerm {
		e.delays, e.lastCertificate = delayDetector{usualOffset: e.leaderClockOffset, usualRoundTrip: m.roundTrip}, c.now.Monotonic
	}
	e.leader, e.leaderTerm, e.lastHeard = makeRaftID(m.peer, m.fromIncarnation), m.term, c.now.Monotonic
	hasValidClock := c.checkClock(m) && c.blockTime.invalidTerm != m.term
	isLate := hasValidClock && !e.delays.addMessage(c.now.Monotonic, e.leaderClockOffset, m.roundTrip, c.getMaxMessageDelay())
	if hasValidClock && !isLate {
		e.lastContact = c.now.Monotonic
	}
	if c.now.Monotonic < c.getLeaderDeadline() {
		e.seed = m.term
	}
	c.catchUp.target = max(c.catchUp.target, m.senderCommit)
	overdue := c.now.Monotonic - c.getLeaderDeadline()
	return (isLate || !hasValidClock) && m.kind == kindAppend && overdue >= 0 && overdue < delayTimeout
}

// checkClock reports whether the clock of m's sender qualifies it to lead.
func (c *Core) checkClock(m *message) bool {
	offset := c.now.getClockOffset(m.clock)
	if offset <= ClockTolerance && offset >= -MaxClockLag {
		return true
	}
	if c.now.Monotonic >= c.election.nextClockWarning {
		c.election.nextClockWarning = c.now.Monotonic + clockWarningInterval
		c.config.Logger.Warn("a leader's or candidate's clock differs from the local one, or its message was delayed",
			"peer", m.peer, "offset", offset, "minimum", -MaxClockLag, "maximum", ClockTolerance)
	}
	return false
}

// hasLeader reports whether another replica leads and was heard recently.
func (c *Core) hasLeader() bool {
	e := &c.election
	return e.leader != raft.None && e.leaderTerm >= c.disk.state.Term && c.now.Monotonic < e.lastHeard+electionTimeout
}

// getLeaderDeadline returns when the leader counts as failed because it is
// silent or late, has a wrong clock or commits nothing. It backs off when elections
// take longer than the timeout, as on slow disks.
func (c *Core) getLeaderDeadline() time.Duration {
	e := &c.election
	backoff := time.Duration(min(max(e.failedTerms-1, 0), 8)) * campaignWindow
	return min(e.lastContact+electionTimeout, e.lastProgress+c.getMaxStall()) + backoff
}

// getStagger returns this voter's delay. It is logarithmic in the voter's rank,
// so k failed voters at the front of the order cost log2(k+1) steps.
func (c *Core) getStagger() time.Duration {
	getKey := func(replica uint32) uint64 {
		return rand.NewPCG(c.election.seed, uint64(replica)*0x9e3779b97f4a7c15).Uint64()
	}
	previousLeader, _ := splitRaftID(c.election.leader)
	rank, ownKey := 0, getKey(c.config.Self)
	for _, voter := range c.voters {
		if getKey(voter) < ownKey && (voter != previousLeader || c.election.leader == raft.None) {
			rank++
		}
	}
	step := staggerStep
	if c.election.lastHeard > c.election.lastContact {
		// The voters near a late leader do not campaign, and the others soon accept its delay.
		step /= 2
	}
	return time.Duration(math.Log2(float64(rank+1)) * float64(step))
}

func (c *Core) tickElection() {
	e := &c.election
	start := max(c.getLeaderDeadline(), e.postponedUntil)
	if !c.isFit() {
		start += unfitCampaignDelay
	} else if c.now.Monotonic < c.handover.pausedUntil {
		start += pausedCampaignDelay
	}
	if c.now.Monotonic < start || !c.mayCampaign() || !c.disk.isIdle() || c.now.Monotonic < start+c.getStagger() {
		return
	}
	c.startCampaign()
}

func (c *Core) startCampaign() {
	e := &c.election
	e.windowEnd = c.now.Monotonic + campaignWindow
	e.ignoreUntil, e.seed = c.now.Monotonic+campaignWindow, uint64(c.now.Wall)
	e.postponedUntil, e.campaignClock, e.hasYielded = e.ignoreUntil+staggerStep, c.now.Wall, false
	if c.hasLeader() {
		// The other voters may be right to follow it. Keep replicating.
		e.postponedUntil += stallTimeout
	}
	c.fail(c.raft.node.Campaign())
	c.processReady()
}

func (c *Core) mayCampaign() bool {
	return c.recovery.isComplete() && !c.handover.isRetiring && !c.disk.last.precedes(c.recovery.floor) &&
		c.position.Membership.GetMember(c.config.Self).Role == RoleVoter
}

// isCampaigningAgainst reports whether messages of the leader of term must be
// dropped, because they would end a pre-vote against that leader.
func (c *Core) isCampaigningAgainst(term uint64) bool {
	return c.now.Monotonic < c.election.ignoreUntil && (c.now.Monotonic >= c.getLeaderDeadline() || c.isCertificateOverdue()) && term == c.disk.state.Term
}

// hasLease reports whether this voter ignores pre-votes.
func (c *Core) hasLease() bool {
	return c.hasLeader() && c.now.Monotonic < c.getLeaderDeadline()-leaseMargin && !c.isCertificateOverdue()
}

// isCertificateOverdue starts no campaign, because slow execution would then cause elections. It lets the
// voters that have lost the leader replace one that still commits now and then.
func (c *Core) isCertificateOverdue() bool {
	return c.now.Monotonic >= c.election.lastCertificate+c.getMaxStall()
}

func (c *Core) getMaxStall() time.Duration {
	return stallTimeout + max(idleInterval, c.getBlockInterval())
}

// handleVoteRequest handles a pre-vote or vote request.
func (c *Core) handleVoteRequest(m *message) {
	if m.entry.precedes(c.recovery.floor) {
		return
	}
	// A vote is checked too, because the candidate may have counted late responses
	// to a pre-vote from before its clock stepped.
	if m.kind == kindPreVote && c.hasLease() || !c.checkClock(m) {
		return
	}
	c.observeCandidate(m)
	if m.kind == kindPreVote && m.term > c.disk.state.Term && !m.entry.precedes(c.disk.last) {
		c.postponeCampaign(m)
	}
	// The library's own lease never expires without ticks.
	c.fail(c.raft.node.ForgetLeader())
	c.step(m.toRaft(c.raft.id))
	c.raft.voteRequest = m.entry
	c.processReady()
}

// observeCandidate takes a message that carries a candidate's clock. If that clock is wrong, a late leader is
// only accepted a little sooner or later.
func (c *Core) observeCandidate(m *message) {
	if delays := &c.election.delays; c.now.getClockOffset(m.clock) >= delays.usualOffset-c.getMaxMessageDelay() {
		delays.addCampaign(c.now.Monotonic)
	}
}

// postponeCampaign gives the sender of a pre-vote time to win. Windows do not
// overlap or adjoin, so candidates that cannot receive do not starve the rest.
//
// Voters grant any number of pre-votes, so two that overlap would split the
// real vote. The candidate with the shorter log or the later start yields.
func (c *Core) postponeCampaign(m *message) {
	e := &c.election
	if c.disk.last.precedes(m.entry) || m.clock < e.campaignClock || (m.clock == e.campaignClock && m.peer < c.config.Self) {
		e.hasYielded = true
	}
	if c.now.Monotonic >= e.postponedUntil+staggerStep/2 {
		e.postponedUntil, e.seed = c.now.Monotonic+campaignWindow, uint64(m.clock)
	}
	e.windowEnd = max(e.windowEnd, c.now.Monotonic+voteResendInterval*3/2)
}

// observeResponse binds a granted vote to the log that it was granted to, and adds this replica's last
// entry to a rejection.
func (c *Core) observeResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
		response.LogTerm, response.Index = new(c.raft.voteRequest.term), new(c.raft.voteRequest.index)
		c.election.lastContact = c.now.Monotonic
	}
	if (response.GetType() == raftpb.MsgPreVoteResp || response.GetType() == raftpb.MsgVoteResp) && response.GetReject() {
		response.LogTerm, response.Index = new(c.disk.last.term), new(c.disk.last.index)
	}
}
