package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/election"
)

const (
	// windowEntries and windowBytes bound the committed entries that stay in
	// memory. The leader sends only those, and a follower that is further
	// behind fetches from its peers.
	windowEntries = 16
	windowBytes   = 32 << 20
	// maxMessageBytes bounds an append of more than one entry.
	maxMessageBytes = 1 << 20
	// unreachableElectionTick disables the library's timers, which election.Machine, quorumCheck and handover replace.
	// The library adds up to as much again. Its CheckQuorum stays set, because that makes a leader ignore requests for votes.
	unreachableElectionTick = math.MaxInt / 2
)

// raftInstance is the library's state.
type raftInstance struct {
	// node is nil while the Core waits for its writes before it creates a new
	// instance, and while it has no position.
	node     *raft.RawNode
	id       uint64
	isLeader bool
	counter  acknowledgementCounter
	// role is that of the last Ready.
	role election.Role
	// storage mirrors the end of the durable log.
	storage *memoryStorage
	// windowSizes holds the sizes of the committed entries in storage.
	windowSizes []int
	// voteRequest is the entry of the vote request that is being handled.
	voteRequest entryID
	// ownRequest is the last pre-vote or vote request that was sent.
	ownRequest message
	// shorterVoters holds the granted votes of the current campaign whose logs are shorter than this one.
	shorterVoters []message
	// earlyVotes holds the granted votes whose term is not yet durable here. A candidate requests votes while it
	// stores its term, but must not lead before that ends: after a crash it could lead the same term again.
	earlyVotes []message
}

// memoryStorage never offers a snapshot: state sync happens outside Raft.
type memoryStorage struct {
	*raft.MemoryStorage
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func (s *memoryStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

func (s *memoryStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// raftLogger forwards the library's warnings. Its informational lines number
// thousands per election in a large cluster.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func (raftLogger) Infof(string, ...any) {}

func (l raftLogger) Warningf(format string, arguments ...any) {
	l.logger.Warn("raft library", "message", fmt.Sprintf(format, arguments...))
}

// resetStorage makes the in-memory log consist of entries, after c.position.
func (c *Core) resetStorage(entries []*raftpb.Entry) {
	storage := &memoryStorage{MemoryStorage: raft.NewMemoryStorage()}
	metadata := &raftpb.SnapshotMetadata{Index: new(c.position.Index), Term: new(c.position.Term)}
	c.fail(errors.Join(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}), storage.Append(entries)))
	c.raft.storage, c.raft.windowSizes = storage, nil
	c.disk.last = c.position.getEntryID()
	if len(entries) > 0 {
		c.disk.last = getEntryID(entries[len(entries)-1])
	}
}

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func (c *Core) hasDurableEntry(id entryID) bool {
	term, err := c.raft.storage.Term(id.Index)
	return err == nil && term == id.Term
}

// stopRaft discards the library's state, as a crash would. TakeOutput creates a
// follower from the durable state once the queued writes have finished.
func (c *Core) stopRaft() {
	c.raft.node, c.raft.isLeader, c.raft.role = nil, false, election.Follower
	c.raft.earlyVotes = nil
	c.disk.dropResponses()
}

// newLibraryConfig returns the settings of the library. library_contract_test.go has what Core assumes beyond its documentation.
func newLibraryConfig(id uint64, storage raft.Storage, appliedIndex uint64, logger raft.Logger) *raft.Config {
	return &raft.Config{
		ID:                        id,
		Storage:                   storage,
		Applied:                   appliedIndex,
		HeartbeatTick:             1,
		ElectionTick:              unreachableElectionTick,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxPendingBytes,
		MaxInflightMsgs:           maxUncommittedEntries,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    logger,
	}
}

// startRaft creates the library's state from the durable state.
func (c *Core) startRaft() {
	state := c.disk.state
	// The library restores a ConfState in quadratic time. Starting from one
	// voter and adding the rest in one joint change takes linear time.
	outgoing := c.position.Membership.getOutgoing()
	first := outgoing.ListReplicas(RoleVoter)[0]
	seed := Membership{Members: make([]Member, first+1)}
	seed.Members[first] = outgoing.Members[first]
	c.raft.storage.confState = &raftpb.ConfState{Voters: []uint64{makeRaftID(first, seed.Members[first].Incarnation)}}
	c.raft.storage.hardState = &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(max(state.Commit, c.position.Index))}
	c.raft.id = makeRaftID(c.config.Self, state.Incarnation)
	if state.Incarnation == 0 {
		c.raft.id = MaxReplicas // No member has this id.
	}
	logger := raftLogger{DefaultLogger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, logger: c.config.Logger}
	node, err := raft.NewRawNode(newLibraryConfig(c.raft.id, c.raft.storage, c.position.Index, logger))
	if err == nil {
		c.raft.counter, err = newAcknowledgementCounter(node)
	}
	if err != nil {
		c.fail(fmt.Errorf("start raft: %w", err))
		return
	}
	c.raft.node = node
	if change := buildConfChange(seed, outgoing); len(change.Changes) > 0 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		node.ApplyConfChange(change)
		node.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	c.reconfigure(outgoing)
	view := c.getElectionView()
	c.election.Restart(&view)
}

// reconfigure changes the library's configuration from previous to that of
// c.position.
func (c *Core) reconfigure(previous Membership) {
	next := c.position.Membership
	if slices.Equal(previous.Members, next.Members) {
		return
	}
	c.raft.counter.resetCount()
	change := buildConfChange(previous, next)
	if next.IsJoint() || len(change.Changes) == 0 {
		c.raft.node.ApplyConfChange(change)
		return
	}
	// The library makes any change of several ids joint. Replacing non-voters
	// does not need that.
	for _, single := range change.Changes {
		c.raft.node.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{single}})
	}
}

// step passes a message to the library, which refuses only responses from ids
// outside its configuration.
func (c *Core) step(m *raftpb.Message) {
	if c.raft.isLeader {
		c.recordAnswer(m)
		if c.recordAcknowledgement(m) {
			return
		}
	}
	if err := c.raft.node.Step(m); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		c.fail(fmt.Errorf("step raft message %s: %w", m.GetType(), err))
	}
}

func (c *Core) isFollower() bool {
	return c.raft.node.BasicStatus().RaftState == raft.StateFollower
}

// processReady executes the library's pending work.
func (c *Core) processReady() {
	for c.raft.node != nil && c.failure == nil && c.raft.node.HasReady() {
		ready := c.raft.node.Ready()
		wasLeader := c.raft.isLeader
		if ready.SoftState != nil {
			c.raft.role = convertRole(ready.RaftState)
			c.setLeading(ready.RaftState == raft.StateLeader)
		}
		isElected := c.raft.isLeader && !wasLeader
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				c.queueWrite(m)
			case raftpb.MsgStorageApply:
				c.applyEntries(m)
			case raftpb.MsgApp:
				if !isElected { // startTerm replaces the first appends.
					c.deliver(m)
				}
			default:
				c.deliver(m)
			}
		}
		if isElected && c.raft.isLeader {
			c.startTerm()
		}
	}
}

// deliver routes a message of the library to this replica or to a peer.
func (c *Core) deliver(m *raftpb.Message) {
	if c.raft.node == nil {
		return
	}
	// The candidate's time counts from here, because this disk's delay is probably that of the other voters too.
	if m.GetType() == raftpb.MsgVoteResp && m.GetReject() {
		c.election.RejectVote(c.now.Monotonic, m.GetTerm())
	} else if m.GetType() == raftpb.MsgVoteResp {
		c.election.GrantVote(c.now.Monotonic)
	}
	if m.GetTo() == c.raft.id {
		c.stepThroughGate(m, !c.recovery.isConfirmed)
		return
	}
	types := getRaftTypes()
	kind := slices.Index(types[:], m.GetType())
	peer, incarnation := splitRaftID(m.GetTo())
	if kind < 0 || incarnation == 0 || incarnation < c.position.Membership.GetMember(peer).Incarnation || !c.recovery.isComplete() {
		return
	}
	outgoing := message{
		kind: messageKind(kind), peer: peer, fromIncarnation: c.disk.state.Incarnation, toIncarnation: incarnation,
		term: m.GetTerm(), entry: entryID{Term: m.GetLogTerm(), Index: m.GetIndex()}, commit: m.GetCommit(),
		reject: m.GetReject(), rejectHint: m.GetRejectHint(), entries: m.GetEntries(),
	}
	if c.filter.isRedundant(c.now.Monotonic, &outgoing, c.getAcknowledgementLifetime()) {
		return
	}
	switch outgoing.kind {
	case kindAppendResponse, kindPreVoteResponse, kindVoteResponse:
		outgoing.isUnconfirmed = !c.recovery.isConfirmed
	case kindHeartbeat:
		outgoing.commit = min(outgoing.commit, c.position.Index)
		var err error
		if outgoing.entry.Term, err = c.raft.storage.Term(outgoing.commit); err != nil {
			outgoing.commit = 0 // The follower is behind the in-memory window.
		}
		fallthrough
	case kindAppend, kindPreVote, kindVote, kindTimeoutNow:
		outgoing.clock, outgoing.senderCommit, outgoing.isForHandover = c.now.Wall, c.position.Index, c.election.MustHandOver()
		outgoing.isRetry = c.proposer.failedTransferee != raft.None
	}
	if outgoing.kind == kindPreVote || outgoing.kind == kindVote {
		c.raft.ownRequest = outgoing
	}
	c.send(&outgoing)
}

// applyEntries advances c.position over committed, durable entries.
func (c *Core) applyEntries(m *raftpb.Message) {
	var joins []join
	for _, entry := range m.GetEntries() {
		previous := c.position.Membership
		applied, err := c.position.advance(entry, c.disk.state.Term)
		if err != nil {
			c.fail(err)
			return
		}
		if entry.GetType() != raftpb.EntryNormal {
			c.reconfigure(previous)
			c.cacheMembership()
			joins = append(joins, applied.joins...)
			// A power loss of all replicas would otherwise restore the previous configuration, whose ids may be lost.
			c.disk.storeCommit(entry.GetIndex())
			if previous.GetMember(c.config.Self).Replacing {
				c.recovery.replacementEnd = entry.GetIndex()
			}
		}
		c.raft.windowSizes = append(c.raft.windowSizes, len(entry.GetData()))
	}
	for _, response := range m.GetResponses() {
		c.step(response)
	}
	c.trimWindow()
	c.election.Commit()
	c.updateConfirmation()
	c.updateIncarnation(joins)
}

// trimWindow drops old committed entries from memory.
func (c *Core) trimWindow() {
	sizes := c.raft.windowSizes
	kept, bytes := 0, 0
	for kept < min(len(sizes), windowEntries) && bytes < windowBytes {
		kept++
		bytes += sizes[len(sizes)-kept]
	}
	if kept < len(sizes) {
		c.raft.windowSizes = sizes[len(sizes)-kept:]
		c.fail(c.raft.storage.Compact(c.position.Index - uint64(kept)))
	}
}
