package consensus

import (
	"slices"
	"time"
)

const (
	// queryInterval, plus one block interval, separates repeated queries.
	queryInterval = 150 * time.Millisecond
	// overlapTimeout is how long the start-up check of an odd number of voters
	// waits for one more answer than a majority needs.
	overlapTimeout = time.Second
	// joinInterval separates repeated join requests.
	joinInterval = 300 * time.Millisecond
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
	// replacementEnd is the index of the entry that removed this replica's previous id, or 0. The cluster
	// tolerates the loss of another disk only once a commit index that includes it is durable.
	replacementEnd uint64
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
	c.catchUp = catchUp{target: c.catchUp.target, sources: slices.Clone(sources)}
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
		r.isJoining = false
	} else if !r.isJoining && c.disk.state.Incarnation < current {
		c.abandonIncarnation()
	}
}

func (c *Core) tickRecovery() {
	r := &c.recovery
	if r.isChecking {
		c.finishCheck()
	}
	if r.isComplete() || c.now.Monotonic < r.nextRequest {
		return
	}
	if r.isChecking {
		r.nextRequest = c.now.Monotonic + queryInterval + c.getBlockInterval()
		for _, voter := range c.voters {
			if voter != c.config.Self && !r.answered[voter] {
				c.send(&message{kind: kindQuery, peer: voter, token: r.token})
			}
		}
		return
	}
	member := c.position.Membership.GetMember(c.config.Self)
	if c.hasLeader() && c.position.Index+windowEntries/2 >= c.catchUp.target && member.Role != RoleNone {
		r.nextRequest = c.now.Monotonic + joinInterval
		c.send(&message{kind: kindJoin, peer: c.election.GetLeader().Peer, fromIncarnation: member.Incarnation, token: r.token})
	}
}

// answerQuery answers even during this replica's own check, so that a restart
// of the whole cluster does not deadlock. A replica that has lost data is no
// witness of anything.
func (c *Core) answerQuery(m *message) {
	if c.recovery.isJoining {
		return
	}
	committed := c.position.getEntryID()
	if committed.Precedes(c.recovery.floor) {
		committed = c.recovery.floor
	}
	c.send(&message{kind: kindAnswer, peer: m.peer, token: m.token, term: max(c.disk.state.Term, c.recovery.highestTerm), entry: committed})
}

func (c *Core) handleAnswer(m *message) {
	r := &c.recovery
	if !r.isChecking || m.token != r.token {
		return
	}
	r.answered[m.peer], r.highestTerm = true, max(r.highestTerm, m.term)
	if r.floor.Precedes(m.entry) {
		r.floor = m.entry
	}
	c.catchUp.target = max(c.catchUp.target, m.entry.Index)
}

// finishCheck ends the start-up check if enough voters have answered to form a
// majority with this replica. With an even number of voters, they include one
// from every majority that this replica was ever part of.
func (c *Core) finishCheck() {
	r := &c.recovery
	for _, half := range []Half{IncomingHalf, OutgoingHalf} {
		voters := c.position.Membership.ListVoters(half)
		count, majority := 0, len(voters)/2+1
		for _, voter := range voters {
			if voter == c.config.Self || r.answered[voter] {
				count++
			}
		}
		overlaps := count == len(voters) || count-1+majority > len(voters)
		if count < majority || (!overlaps && c.now.Monotonic < r.started+overlapTimeout) {
			return
		}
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
