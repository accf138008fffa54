package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/proofjoin/proofjoin/internal/replication/election"
)

const clockWarningInterval = 10 * time.Second

// This file connects an election.Machine to the library, which followers never tick.

func (c *Core) getElectionView() election.View {
	return election.View{
		Now: c.now.Monotonic, Wall: c.now.Wall, Role: c.raft.role, Term: c.disk.state.Term, Last: c.disk.last,
		Voters: c.voters, ReplicaCount: c.replicaCount, BlockGap: max(idleInterval, c.getBlockInterval()),
		IsEligible: c.mayCampaign() && c.disk.isIdle(), IsLagging: c.isLagging(),
	}
}

func (c *Core) mayCampaign() bool {
	return c.recovery.isComplete() && !c.handover.isRetiring && !c.awaitsClock() && !c.disk.last.Precedes(c.recovery.check.floor) &&
		c.position.Membership.GetMember(c.config.Self).Role == RoleVoter
}

// hasLeader reports whether another replica leads and was heard recently.
func (c *Core) hasLeader() bool {
	return c.election.HasLeader(c.now.Monotonic, c.disk.state.Term)
}

func convertRole(state raft.StateType) election.Role {
	return [...]election.Role{
		raft.StateFollower: election.Follower, raft.StatePreCandidate: election.PreCandidate,
		raft.StateCandidate: election.Candidate, raft.StateLeader: election.Leader,
	}[state]
}

func (c *Core) tickElection() {
	view := c.getElectionView()
	c.runAction(c.election.Tick(&view))
}

// consultElection gives the machine m as a message of kind, and reports whether the library may get it.
func (c *Core) consultElection(kind election.Kind, m *message) bool {
	view, input := c.getElectionView(), election.Message{
		Kind: kind, Peer: m.peer, Term: m.term, Last: m.entry, IsRejection: m.reject, Commit: m.senderCommit,
		HasFalseStamps: c.blockTime.invalidTerm == m.term, RoundTrip: m.roundTrip, IsForHandover: m.isForHandover,
		CampaignAge: m.campaignAge, IsRetry: m.isRetry,
	}
	if kind != election.PreVoteResponse && kind != election.VoteResponse && kind != election.Nomination {
		input.ClockOffset = c.now.getClockOffset(m.clock)
	}
	if kind == election.Transfer {
		view.IsEligible = c.mayCampaign() // The leader's last block may still be on its way to the disk.
	}
	if !input.HasValidClock() && c.now.Monotonic >= c.nextClockWarning {
		c.nextClockWarning = c.now.Monotonic + clockWarningInterval
		c.config.Logger.Warn("a leader's or candidate's clock differs from the local one, or its message was delayed",
			"peer", m.peer, "offset", input.ClockOffset, "minimum", -MaxClockLag, "maximum", ClockTolerance)
	}
	action := c.election.Receive(&view, &input)
	c.runAction(action)
	return action == election.Deliver
}

func (c *Core) runAction(action election.Action) {
	switch action {
	case election.Campaign:
		c.raft.shorterVoters, c.gate = nil, quorumGate{}
		c.fail(c.raft.node.Campaign())
		c.processReady()
	case election.Nominate:
		c.send(&message{kind: kindNomination, peer: c.election.GetNominee(), term: c.disk.state.Term})
	case election.Repeat:
		if c.isSoleVoter() {
			c.requestPendingVotes()
			return
		}
		// With its first reading, a clock that is ahead would appear right in some repetition.
		request := c.raft.ownRequest
		request.campaignAge = min(max(-c.now.getClockOffset(request.clock), 0), time.Minute)
		request.clock = c.now.Wall
		// The quorum gate may need the vote of a replica whose promotion is not yet committed here.
		for _, voter := range c.listVoterSets().listReplicas() {
			if voter != c.config.Self && !c.election.HasAnswered(voter) && request.term != 0 {
				request.peer, request.toIncarnation = voter, c.position.Membership.GetMember(voter).Incarnation
				c.send(&request)
			}
		}
	}
}

// requestPendingVotes asks the replicas whose promotion is not yet committed. The library of a sole voter sends no request to repeat.
func (c *Core) requestPendingVotes() {
	response, term := c.getCountedResponse()
	request := raftpb.MsgVote
	if response == raftpb.MsgPreVoteResp {
		request = raftpb.MsgPreVote
	}
	for _, id := range slices.Concat(c.listVoterSets().sets...) {
		if id != c.raft.id {
			c.deliver(&raftpb.Message{Type: request.Enum(), To: new(id), Term: new(term), LogTerm: new(c.disk.last.Term), Index: new(c.disk.last.Index)})
		}
	}
}

// handleVoteRequest handles a pre-vote or vote request.
func (c *Core) handleVoteRequest(kind election.Kind, m *message) {
	if c.recovery.check.refusesCandidate(m.entry, c.now.Monotonic) || !c.consultElection(kind, m) {
		return
	}
	// The library's own lease never expires without ticks.
	c.fail(c.raft.node.ForgetLeader())
	c.step(m.toRaft(c.raft.id))
	c.raft.voteRequest = m.entry
	c.processReady()
}

// handleVoteResponse handles the response to a pre-vote or vote.
func (c *Core) handleVoteResponse(kind election.Kind, m *message) {
	// A vote for another log was granted to this replica before a rollback.
	if isForOtherLog := kind == election.VoteResponse && !m.reject && m.entry != c.disk.last; !isForOtherLog && c.consultElection(kind, m) {
		if kind == election.VoteResponse && !m.reject && m.term == c.disk.state.Term && m.rejectHint < m.entry.Index {
			c.raft.shorterVoters = append(c.raft.shorterVoters, *m)
		}
		if kind == election.VoteResponse && !m.reject && m.term > c.disk.durableTerm {
			if m.term == c.disk.state.Term {
				c.raft.earlyVotes = append(c.raft.earlyVotes, *m)
			}
			return
		}
		c.stepThroughGate(m.toRaft(c.raft.id), m.isUnconfirmed)
	}
}

// releaseEarlyVotes follows a finished write.
func (c *Core) releaseEarlyVotes() {
	if c.disk.durableTerm < c.disk.state.Term {
		return
	}
	for _, vote := range c.raft.earlyVotes {
		c.stepThroughGate(vote.toRaft(c.raft.id), vote.isUnconfirmed)
	}
	c.raft.earlyVotes = nil
}

// sendProbes makes the library send each follower its first append again, now with all entries of the term. A voter
// with a shorter log gets the entries that it lacks too, as it would after its rejection a round trip later.
// Neither response says that a follower has stored anything.
func (c *Core) sendProbes() {
	responses := map[uint64]message{}
	for _, vote := range c.raft.shorterVoters {
		responses[makeRaftID(vote.peer, vote.fromIncarnation)] = message{
			kind: kindAppendResponse, peer: vote.peer, fromIncarnation: vote.fromIncarnation, term: vote.term,
			entry: entryID{Index: vote.entry.Index}, reject: true, rejectHint: vote.rejectHint,
		}
	}
	c.raft.shorterVoters = nil
	var followers []uint64
	c.raft.node.WithProgress(func(id uint64, _ raft.ProgressType, _ tracker.Progress) {
		if id != c.raft.id {
			followers = append(followers, id)
		}
	})
	for _, id := range followers {
		response := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(id), To: new(c.raft.id), Term: new(c.disk.state.Term)}
		if rejection, isShorter := responses[id]; isShorter && rejection.term == c.disk.state.Term {
			response = rejection.toRaft(c.raft.id)
		}
		c.fail(c.raft.node.Step(response)) // Core.step would count it as an answer.
	}
}

// observeResponse binds a granted vote to the log that it was granted to. It adds the end of this replica's
// log to that vote, and to the rejection of a pre-vote.
func (c *Core) observeResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
		response.LogTerm, response.Index = new(c.raft.voteRequest.Term), new(c.raft.voteRequest.Index)
		response.RejectHint = new(c.disk.last.Index)
	}
	if response.GetType() == raftpb.MsgPreVoteResp && response.GetReject() {
		response.LogTerm, response.Index = new(c.disk.last.Term), new(c.disk.last.Index)
	}
}
