package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const (
	// maxUncommittedEntries bounds the leader's entries beyond its position.
	maxUncommittedEntries = 16
	// A large cluster in which a payload has had no certificate for maxCertificateWaitIntervals block intervals may be losing its leader.
	maxCertificateWaitIntervals = 3
)

// Pacer limits a leader's payloads to what the application can execute. Its methods must not block.
type Pacer interface {
	// HasRoom reports whether the next payload may have items that cost execution.
	HasRoom() bool
	// GetCertificateWait returns how long the oldest uncertified payload has waited, or 0.
	GetCertificateWait() time.Duration
	// HasBacklog reports whether the last call of BuildPayload may have left items. The next block then follows as soon as it has room.
	HasBacklog() bool
	// AddProposal receives the timestamp of each block that is proposed with the last result of BuildPayload.
	AddProposal(timestamp int64)
}

// proposer is the leader's state. Times are monotonic.
type proposer struct {
	nextHeartbeat, nextBlock, lastBlock time.Duration
	window                              uplinkWindow
	quorumCheck                         quorumCheck
	// isBacklogged means that the window limited the last payload.
	isBacklogged bool
	// lastTimestamp is that which the last proposed block has once it is committed.
	lastTimestamp int64
	// barrier is the index that must be applied before the next configuration
	// change: that of the previous change, or of the term's first entry.
	barrier uint64
	change  Change
	joins   map[uint32]join
	// failedTransferee is the Raft id of the last transfer of this term that has timed out, or 0.
	failedTransferee uint64
}

// ProposeChange makes this replica propose change whenever it leads, until the
// change has been committed or the next call replaces it.
func (c *Core) ProposeChange(change Change) {
	c.proposer.change = change
}

func (c *Core) setLeading(isLeader bool) {
	if isLeader == c.raft.isLeader {
		return
	}
	c.raft.isLeader = isLeader
	if !isLeader {
		c.election.StepDown(c.now.Monotonic)
		return
	}
	c.proposer.quorumCheck = newQuorumCheck(c.raft.id)
	c.raft.counter.resetCount()
	status := c.raft.node.BasicStatus()
	c.recovery.leaderEnd = entryID{Term: status.GetTerm(), Index: c.disk.last.Index}
	p := &c.proposer
	p.nextHeartbeat, p.nextBlock, p.lastBlock = c.now.Monotonic, c.now.Monotonic, c.now.Monotonic-idleInterval
	p.barrier, p.joins = c.disk.last.Index+1, map[uint32]join{}
	p.window, p.lastTimestamp, p.failedTransferee = uplinkWindow{}, 0, 0
}

// startTerm proposes an empty block behind the library's first entry of the term, which is no block. The two share one
// append and one write on each replica, so the first certificate waits for one commit.
func (c *Core) startTerm() {
	if !c.election.MustHandOver() {
		c.proposePayload(nil)
		c.proposer.nextBlock += c.getBlockInterval()
	}
	c.sendProbes()
}

// advanceDeadline returns the deadline one interval after deadline, skipping
// any that were missed.
func advanceDeadline(deadline, interval, now time.Duration) time.Duration {
	return max(deadline+interval, now+interval/2)
}

func (c *Core) tickLeader() {
	p, now := &c.proposer, c.now.Monotonic
	if now >= p.nextHeartbeat {
		p.nextHeartbeat = advanceDeadline(p.nextHeartbeat, c.getHeartbeatInterval(), now)
		if !c.checkQuorum() {
			c.config.Logger.Warn("resigning because no majority has answered", "timeout", quorumTimeout)
			c.stopRaft()
			return
		}
		c.raft.node.Tick()
	}
	c.processReady()
	p.window.update(now, c.position.Timestamp)
	if c.hasBacklog() && c.getBlockLimit() > 0 {
		// The windows alone pace a backlog, so that the interval limits no throughput.
		p.nextBlock = min(p.nextBlock, now)
	}
	if !c.raft.isLeader || c.tickHandover() || now < p.nextBlock || c.disk.last.Index >= c.position.Index+maxUncommittedEntries {
		return
	}
	interval := c.getBlockInterval()
	p.nextBlock = advanceDeadline(p.nextBlock, interval, now)
	c.proposeBlock(interval)
	c.processReady()
	if c.raft.isLeader && c.position.Index >= p.barrier && !c.position.Membership.IsJoint() {
		c.proposeConfChange()
	}
}

func (c *Core) hasBacklog() bool {
	return c.proposer.isBacklogged || c.config.Pacer != nil && c.config.Pacer.HasBacklog()
}

// getBlockLimit returns the uplink's limit, or 0 while the next payload may have only items that must not wait.
func (c *Core) getBlockLimit() int {
	if c.mayDelayFailover() || c.config.Pacer != nil && !c.config.Pacer.HasRoom() {
		return 0
	}
	return c.proposer.window.getBlockLimit()
}

// mayDelayFailover reports whether a large cluster is in a change of leader, or may be just before one. Until the first commit of a
// term, urgent messages cost its leader several times the copies, also of each block that its predecessor has left to a part of the voters.
func (c *Core) mayDelayFailover() bool {
	if c.replicaCount <= relay.MaxUndividedReplicas {
		return false
	}
	lacksCertificates := c.config.Pacer != nil && c.config.Pacer.GetCertificateWait() > maxCertificateWaitIntervals*c.getBlockInterval()
	return lacksCertificates || c.position.Term < c.disk.state.Term
}

func (c *Core) proposeBlock(interval time.Duration) {
	p := &c.proposer
	targetBytes := min(c.getBlockLimit(), MaxPayloadBytes)
	payload := c.config.BuildPayload(targetBytes)
	p.isBacklogged = len(payload) >= targetBytes
	if len(payload) > MaxPayloadBytes {
		c.fail(fmt.Errorf("block payload has %d bytes, expected at most %d", len(payload), MaxPayloadBytes))
		return
	}
	emptyInterval := idleInterval
	if targetBytes == 0 {
		// Without room, a voter signs no late block with nonces, so only an empty one may get a certificate. More of those would take the writes' time.
		emptyInterval = min(idleInterval, c.getDefaultBlockInterval())
	}
	if len(payload) > 0 || c.now.Monotonic+interval/2 >= p.lastBlock+emptyInterval {
		c.proposePayload(payload)
		if c.config.Pacer != nil {
			c.config.Pacer.AddProposal(p.lastTimestamp)
		}
	}
}

func (c *Core) proposePayload(payload []byte) {
	p, block := &c.proposer, command{kind: commandBlock, timestamp: c.now.Wall, payload: payload}
	minTimestamp := max(p.lastTimestamp, c.position.Timestamp) + 1
	if c.config.AlterTimestamp != nil {
		block.timestamp = c.config.AlterTimestamp(block.timestamp, minTimestamp)
	}
	p.lastBlock, p.lastTimestamp = c.now.Monotonic, max(block.timestamp, minTimestamp)
	p.window.addProposal(p.lastTimestamp, len(payload))
	c.fail(c.raft.node.Propose(block.encode()))
}

// handleJoin queues a request for a new incarnation.
func (c *Core) handleJoin(m *message) {
	request := join{replica: m.peer, replaces: m.fromIncarnation, token: m.token}
	if c.raft.isLeader && c.position.Membership.acceptsJoin(request) {
		c.proposer.joins[m.peer] = request
	}
}

func (c *Core) hasPendingChange() bool {
	return c.proposer.change.Sequence > c.position.Membership.ChangeCount && c.position.Membership.checkChange(c.proposer.change) == nil
}

// proposeConfChange proposes all queued joins in one entry, or else the change.
func (c *Core) proposeConfChange() {
	p := &c.proposer
	proposal := command{timestamp: c.now.Wall}
	switch {
	case len(p.joins) > 0:
		proposal.kind = commandJoins
		proposal.joins = slices.SortedFunc(maps.Values(p.joins), func(a, b join) int { return cmp.Compare(a.replica, b.replica) })
		clear(p.joins)
	case c.hasPendingChange() && !c.hasUnconfirmedFollower():
		proposal.kind, proposal.change = commandChange, p.change
	default:
		return
	}
	p.barrier = c.disk.last.Index + 1
	// Position.advance derives the actual change from the context.
	c.fail(c.raft.node.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: proposal.encode()}))
}
