package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// queryInterval, plus one block interval, separates repeated queries.
	queryInterval = 150 * time.Millisecond
	// soleVoterDelay is the duration of the check of a voter that has no other to ask. If its disk predates their
	// promotion, they need that time to connect and to prove the later epoch. See CoreConfig.GetMinHeight.
	soleVoterDelay = 2 * time.Second
	// joinInterval separates repeated join requests.
	joinInterval = 300 * time.Millisecond
	// maxListedVoters bounds the voters that Status.WaitReason names.
	maxListedVoters = 16
	// lostVotersHint ends each Status.WaitReason that CoreConfig.LostVoters can resolve.
	lostVotersHint = "if a minority of the voters is gone permanently, restart the others with `serve --lost-voters INDEXES`"
)

// recovery decides when a process may act under a Raft id.
//
// With an id on disk, it first asks the other voters for their terms and commit
// positions, because an old copy of a disk looks like an ordinary restart.
// Without one, it follows the log by fetching from peers, asks the leader for a
// new id when it has caught up, and uses the id once that entry is committed.
type recovery struct {
	// isChecking and isJoining are never both set. While either is, the
	// replica sends no Raft message.
	isChecking, isJoining bool
	// token identifies this check or join.
	token       uint64
	started     time.Duration
	nextRequest time.Duration
	check       startupCheck
	// minHeight is the last result of CoreConfig.GetMinHeight in the check.
	minHeight uint64
	// isLost holds the replicas that have answered that they have no Raft id.
	isLost map[uint32]bool
	// isConfirmed means that an entry which was created after this process started is committed and durable here.
	// The log then has all that this id has acknowledged, and no vote that an old disk lacks can elect a leader.
	isConfirmed bool
	// leaderEnd is a leader's term, and the last index of its log at a time after this process started.
	leaderEnd entryID
	// replacementEnd is the index of the entry that removed this replica's previous id, or 0. The cluster
	// tolerates the loss of another disk only once a commit index that includes it is durable.
	replacementEnd uint64
	// heartbeatExpiry is the time until which a heartbeat shows a replica without a position that a leader exists.
	heartbeatExpiry time.Duration
}

func (r *recovery) isComplete() bool {
	return !r.isChecking && !r.isJoining
}

// startRecovery starts the check or the join that the disk's state requires.
func (c *Core) startRecovery() {
	r := &c.recovery
	r.isJoining = c.disk.state.Incarnation == 0
	r.isChecking = !r.isJoining
	r.token, r.started, r.nextRequest = c.config.Random.Uint64(), c.now.Monotonic, c.now.Monotonic
	r.check.answers, r.check.quorumTime = map[uint32]checkAnswer{}, 0
}

func (c *Core) getQueryInterval() time.Duration {
	return queryInterval + c.getBlockInterval()
}

func (c *Core) tickRecovery() {
	r := &c.recovery
	if r.isChecking {
		c.finishCheck()
	}
	if c.now.Monotonic < r.nextRequest {
		return
	}
	member, leader := c.position.Membership.GetMember(c.config.Self), c.election.GetLeader()
	switch {
	case r.isChecking || c.isCollectingAnswers() && !c.hasLeader():
		r.nextRequest = c.now.Monotonic + c.getQueryInterval()
		for _, voter := range slices.Concat(r.check.listAwaitedVoters(c.config.Self, c.listVoterSets()), r.check.listVotersAhead(c.disk.last, c.now.Monotonic)) {
			c.send(&message{kind: kindQuery, peer: voter, token: r.token})
		}
	case !c.hasLeader():
	case r.isJoining && c.catchUp.IsCaughtUp(c.getCatchUpView()) && member.Role != RoleNone:
		r.nextRequest = c.now.Monotonic + joinInterval
		c.send(&message{kind: kindJoin, peer: leader.Peer, fromIncarnation: member.Incarnation, token: r.token})
	case !r.isJoining && !r.isConfirmed && r.leaderEnd.Term < leader.Term:
		r.nextRequest = c.now.Monotonic + c.getQueryInterval()
		c.send(&message{kind: kindQuery, peer: leader.Peer, token: r.token})
	}
}

// isCollectingAnswers reports whether the check runs, or has been inconclusive and still decides this replica's votes.
func (c *Core) isCollectingAnswers() bool {
	r := &c.recovery
	return r.isChecking || r.check.answers != nil && !r.isJoining && !r.isConfirmed
}

// answerQuery answers even during this replica's own check, so that a restart
// of the whole cluster does not deadlock. A replica that has lost data is no
// witness of anything, and says only that.
func (c *Core) answerQuery(m *message) {
	answer := message{kind: kindAnswer, peer: m.peer, token: m.token, reject: c.recovery.isJoining}
	if !answer.reject {
		answer.term, answer.entry = max(c.disk.state.Term, c.recovery.check.highestTerm), c.position.getEntryID()
		if answer.entry.Precedes(c.recovery.check.floor) {
			answer.entry = c.recovery.check.floor
		}
		answer.isUnconfirmed = !c.recovery.isConfirmed
		answer.changeCount = c.position.Membership.ChangeCount
		// No other replica could win an election with its log.
		if c.position.Membership.GetMember(c.config.Self).Role == RoleVoter {
			answer.last = c.disk.last
		}
	}
	if c.raft.isLeader {
		answer.commit = c.disk.last.Index
	}
	c.send(&answer)
}

func (c *Core) handleAnswer(m *message) {
	r := &c.recovery
	if m.token != r.token {
		return
	}
	isFirst := !r.check.hasAnswered(m.peer)
	if c.isCollectingAnswers() && (!m.reject || !isFirst) {
		r.check.addAnswer(m, c.now.Monotonic)
	}
	if m.reject {
		r.isLost[m.peer] = true
		c.releaseResponses()
		return
	}
	if m.commit > 0 && m.term > r.leaderEnd.Term {
		r.leaderEnd = entryID{Term: m.term, Index: m.commit}
	}
	if !c.isCollectingAnswers() || !r.isChecking && !isFirst {
		return
	}
	// The voter has become reachable after the check, and this replica may have lost a vote in its term.
	if !r.isChecking && m.term > c.disk.state.Term {
		r.isChecking = true
		c.stopRaft()
	}
	r.check.raiseBounds(m)
	c.catchUp.RaiseTarget(m.entry.Index)
}

// updateConfirmation follows an advance of c.position. An entry of a later term than that of leaderEnd proves
// nothing, because the leader that answered may have been deposed before this process started.
func (c *Core) updateConfirmation() {
	if r := &c.recovery; c.position.Term == r.leaderEnd.Term && c.position.Index > r.leaderEnd.Index {
		r.isConfirmed = true
	}
}

// awaitsConfirmation reports whether the cluster tolerates one stopped voter less until this one is confirmed.
func (c *Core) awaitsConfirmation() bool {
	if c.recovery.isConfirmed || c.position.Membership.GetMember(c.config.Self).Role != RoleVoter {
		return false
	}
	return c.halfSize > 1 && c.halfSize%2 == 1
}

func (c *Core) isSoleVoter() bool {
	return len(c.voters) == 1 && c.voters[0] == c.config.Self
}

// getWaitReason returns Status.WaitReason for PhaseChecking.
func (c *Core) getWaitReason() string {
	switch r := &c.recovery; {
	case c.position.Height < r.minHeight:
		return fmt.Sprintf("the log ends at height %d, but the voters changed at height %d; waiting for a peer with the later blocks", c.position.Height, r.minHeight)
	case r.isChecking && c.isSoleVoter():
		return "waiting briefly for voters that this disk does not know, in case it is an old copy"
	case r.isChecking && r.check.isWaitingForRest(c.now.Monotonic):
		return fmt.Sprintf("waiting up to %v for the voters %v, or %v while they open their files, because they may have blocks that several old disks have lost",
			answerTimeout, r.check.awaitedVoters[:min(len(r.check.awaitedVoters), maxListedVoters)], reachableTimeout)
	case r.isChecking:
		return fmt.Sprintf("waiting for more of the voters %v to answer, because they may have blocks that this disk has lost; start them, if necessary with an empty data directory; %s",
			r.check.awaitedVoters[:min(len(r.check.awaitedVoters), maxListedVoters)], lostVotersHint)
	case c.awaitsConfirmation():
		return fmt.Sprintf("waiting for a new block, for which %d of the %d voters must run, because this disk may have lost blocks; %s", c.halfSize/2+2, c.halfSize, lostVotersHint)
	default:
		return ""
	}
}

// finishCheck ends the start-up check if enough voters have answered to form a
// majority with this replica, and to include one from every majority that this
// replica was ever part of. Unless the answers are conclusive, the other voters then get answerTimeout.
func (c *Core) finishCheck() {
	r := &c.recovery
	if c.config.GetMinHeight != nil {
		r.minHeight = c.config.GetMinHeight()
	}
	if c.position.Height < r.minHeight || c.isSoleVoter() && c.now.Monotonic < r.started+soleVoterDelay {
		return
	}
	sets := c.listVoterSets()
	if !r.check.hasMajority(c.config.Self, c.position.Membership) || !r.check.isRollbackSafe(c.config.Self, c.position.Index, sets, c.isLost) {
		return
	}
	r.check.quorumTime = cmp.Or(r.check.quorumTime, c.now.Monotonic)
	// CoreConfig.LostVoters does not count here, since an operator can be wrong about a voter that runs.
	lacksAnswers := slices.ContainsFunc(r.check.listAwaitedVoters(c.config.Self, sets), func(voter uint32) bool { return !r.isLost[voter] })
	isConclusive := r.check.isConclusive(sets)
	if !isConclusive && (lacksAnswers || r.check.hasObsoleteVoters(sets)) && r.check.isWaitingForRest(c.now.Monotonic) {
		return
	}
	if r.isChecking = false; isConclusive {
		r.check.answers = nil
	}
	c.stopRaft()
	// A vote in the highest term may have been lost, so cast none in it.
	state := c.disk.state
	if r.check.highestTerm > state.Term || state.Vote == 0 {
		state.Term, state.Vote = max(state.Term, r.check.highestTerm), c.raft.id
	}
	c.disk.setState(state)
}
