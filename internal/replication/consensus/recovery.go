package consensus

import (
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
	// answered holds the replicas that have answered, and highestTerm their
	// highest term.
	answered    map[uint32]bool
	highestTerm uint64
	// floor is the highest committed entry in any answer. The replica supports
	// no candidate, itself included, whose log is behind it.
	floor entryID
	// minHeight is the last result of CoreConfig.GetMinHeight in the check.
	minHeight uint64
	// isLost holds the replicas that have answered that they have no Raft id.
	isLost map[uint32]bool
	// awaitedVoters holds the voters that the last queries of the check were sent to.
	awaitedVoters []uint32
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
	// restore is the position that the running or next reset installs, and
	// requestedRestore the argument of a Restore call that has not begun.
	restore, requestedRestore Position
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
	r.answered = map[uint32]bool{}
}

// Restore continues from a position that the application has reached without
// this log, as by state sync. Sources are peers that retain the log after it.
func (c *Core) Restore(position Position, sources ...uint32) {
	// No replica accepts entries from a non-voter.
	syncSources := slices.DeleteFunc(slices.Clone(sources), func(source uint32) bool {
		return position.Membership.GetMember(source).Role != RoleVoter
	})
	c.catchUp = catchUp{target: c.catchUp.target, sources: slices.Clone(sources), syncSources: syncSources}
	if position.Index > max(c.position.Index, c.recovery.requestedRestore.Index) {
		c.recovery.requestedRestore = position
		c.stopRaft()
	}
}

// resume takes the next step toward a running library instance, and reports
// whether there was one. No instance is running and no write is queued.
func (c *Core) resume() bool {
	r := &c.recovery
	if position := r.requestedRestore; position.Index > c.position.Index {
		c.installPosition(position)
		return true
	}
	if c.position.Index == 0 {
		return false
	}
	c.cacheMembership()
	if state := c.disk.state; state.Term < c.position.CommitTerm {
		state.Term, state.Vote = c.position.CommitTerm, 0
		c.disk.setState(state)
		return true
	}
	c.startRaft()
	c.updateIncarnation(nil)
	return true
}

// installPosition moves c.position forward. It keeps the log if that has the
// position's entry, since the later entries may have been acknowledged.
func (c *Core) installPosition(position Position) {
	c.disk.state.Commit = max(c.disk.state.Commit, position.Index)
	if c.hasDurableEntry(position.getEntryID()) {
		c.position, c.raft.windowSizes = position, nil
		c.fail(c.raft.storage.Compact(position.Index))
		return
	}
	c.recovery.restore = position
	if c.disk.state.Term < position.CommitTerm {
		c.disk.state.Term, c.disk.state.Vote = position.CommitTerm, 0
	}
	c.disk.next.batch.Reset, c.disk.next.required = new(position.toBase()), true
}

// setIncarnation restarts the library under another id, which has never voted.
func (c *Core) setIncarnation(incarnation uint32) {
	c.stopRaft()
	state := c.disk.state
	state.Incarnation, state.Vote = incarnation, 0
	c.disk.setState(state)
}

// abandonIncarnation stops using the Raft id permanently. The log stays valid.
func (c *Core) abandonIncarnation() {
	c.config.Logger.Warn("rejoining under a new raft id", "incarnation", c.disk.state.Incarnation)
	c.setIncarnation(0)
	c.startRecovery()
}

// updateIncarnation reconciles the id on disk with c.position, whose last
// entries applied joins.
func (c *Core) updateIncarnation(joins []join) {
	r := &c.recovery
	current := c.position.Membership.GetMember(c.config.Self).Incarnation
	if r.isJoining && slices.Contains(joins, join{replica: c.config.Self, replaces: current - 1, token: r.token}) {
		c.config.Logger.Info("joined under a new raft id", "incarnation", current)
		c.setIncarnation(current)
		r.isJoining, r.isConfirmed = false, true
	} else if stored := c.disk.state.Incarnation; !r.isJoining && (stored < current || stored > current && stored > c.listVoterSets().newest.GetMember(c.config.Self).Incarnation) {
		// An incarnation that the whole log has not created is that of another replica's disk.
		c.abandonIncarnation()
	}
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
	case r.isChecking:
		r.nextRequest = c.now.Monotonic + c.getQueryInterval()
		r.awaitedVoters = slices.DeleteFunc(c.listVoterSets().listReplicas(), func(voter uint32) bool { return voter == c.config.Self || r.answered[voter] })
		for _, voter := range r.awaitedVoters {
			c.send(&message{kind: kindQuery, peer: voter, token: r.token})
		}
	case !c.hasLeader():
	case r.isJoining && c.isCaughtUp() && member.Role != RoleNone:
		r.nextRequest = c.now.Monotonic + joinInterval
		c.send(&message{kind: kindJoin, peer: leader.Peer, fromIncarnation: member.Incarnation, token: r.token})
	case !r.isJoining && !r.isConfirmed && r.leaderEnd.Term < leader.Term:
		r.nextRequest = c.now.Monotonic + c.getQueryInterval()
		c.send(&message{kind: kindQuery, peer: leader.Peer, token: r.token})
	}
}

// answerQuery answers even during this replica's own check, so that a restart
// of the whole cluster does not deadlock. A replica that has lost data is no
// witness of anything, and says only that.
func (c *Core) answerQuery(m *message) {
	answer := message{kind: kindAnswer, peer: m.peer, token: m.token, reject: c.recovery.isJoining}
	if !answer.reject {
		answer.term, answer.entry = max(c.disk.state.Term, c.recovery.highestTerm), c.position.getEntryID()
		if answer.entry.Precedes(c.recovery.floor) {
			answer.entry = c.recovery.floor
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
	if m.reject {
		r.isLost[m.peer] = true
		c.releaseResponses()
		return
	}
	if m.commit > 0 && m.term > r.leaderEnd.Term {
		r.leaderEnd = entryID{Term: m.term, Index: m.commit}
	}
	if !r.isChecking {
		return
	}
	r.answered[m.peer], r.highestTerm = true, max(r.highestTerm, m.term)
	if r.floor.Precedes(m.entry) {
		r.floor = m.entry
	}
	c.catchUp.target = max(c.catchUp.target, m.entry.Index)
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
	case r.isChecking:
		return fmt.Sprintf("waiting for more of the voters %v to answer, because they may have blocks that this disk has lost; start them, if necessary with an empty data directory; %s",
			r.awaitedVoters[:min(len(r.awaitedVoters), maxListedVoters)], lostVotersHint)
	case c.awaitsConfirmation():
		return fmt.Sprintf("waiting for a new block, for which %d of the %d voters must run, because this disk may have lost blocks; %s", c.halfSize/2+2, c.halfSize, lostVotersHint)
	default:
		return ""
	}
}

// finishCheck ends the start-up check if enough voters have answered to form a
// majority with this replica, and to include one from every majority that this
// replica was ever part of.
func (c *Core) finishCheck() {
	r := &c.recovery
	if c.config.GetMinHeight != nil {
		r.minHeight = c.config.GetMinHeight()
	}
	if c.position.Height < r.minHeight || c.isSoleVoter() && c.now.Monotonic < r.started+soleVoterDelay {
		return
	}
	for _, half := range []Half{IncomingHalf, OutgoingHalf} {
		voters := c.position.Membership.ListVoters(half)
		count := 0
		for _, voter := range voters {
			if voter == c.config.Self || r.answered[voter] {
				count++
			}
		}
		if count <= len(voters)/2 {
			return
		}
	}
	if !c.listVoterSets().isRollbackSafe(func(id uint64) participation {
		switch voter, _ := splitRaftID(id); {
		// The check matters only if this disk is the old one. Until it has reached floor, it may have missed its own promotion.
		case r.answered[voter] && c.position.Index >= r.floor.Index:
			return participationConfirmed
		case r.answered[voter] || voter == c.config.Self:
			return participationUnconfirmed
		default:
			return participationNone
		}
	}, c.isLost) {
		return
	}
	r.isChecking, r.answered = false, nil
	c.stopRaft()
	// A vote in the highest term may have been lost, so cast none in it.
	state := c.disk.state
	if r.highestTerm > state.Term || state.Vote == 0 {
		state.Term, state.Vote = max(state.Term, r.highestTerm), c.raft.id
	}
	c.disk.setState(state)
}
