package consensus

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const (
	// lagTimeout is how long a follower waits for the leader to send a
	// committed entry before it fetches that entry.
	lagTimeout = 400 * time.Millisecond
	// pollInterval separates the fetches of a replica that hears no leader,
	// which may be because its configuration is out of date.
	pollInterval = 2 * time.Second
	// compactedLimit is the number of consecutive peers without the needed
	// entries after which a replica needs a state sync.
	compactedLimit = 3
)

// catchUp fetches committed entries from peers, so that replicas which lag or
// restart cost the leader neither disk reads nor bandwidth. Times are monotonic.
type catchUp struct {
	// target is the highest index that is known to be committed anywhere.
	target uint64
	// sampledTarget was the target at sampleTime.
	sampledTarget uint64
	sampleTime    time.Duration
	// lastAppend is when the library last got an append from the leader.
	lastAppend time.Duration
	// sources are the peers to ask, in order. The first is asked until it fails.
	sources []uint32
	// isWaiting means that a request to sources[0] was sent at lastRequest, and has until deadline.
	isWaiting             bool
	lastRequest, deadline time.Duration
	limits                fetchLimits
	// firstRequest is when the entries after requestedEntry were first requested. The latter is zero once they have arrived.
	firstRequest   time.Duration
	requestedEntry entryID
	// requestTarget was the target at lastRequest.
	requestTarget uint64
	// isBehind means that sources[0] has more entries than it sent.
	isBehind       bool
	compactedCount int
	// hasReachedSource means that the last entries that arrived ended at their sender's commit index.
	hasReachedSource bool
	// firstRejection is when compactedCount left 0.
	firstRejection time.Duration
	// syncSources retain the log after the last state sync, which the other peers may have compacted. It is empty once the log is complete.
	syncSources []uint32
	// leaderlessCount is the number of lists of sources that were chosen without a leader.
	leaderlessCount int
}

// Fetch is a peer's request for committed entries.
type Fetch struct {
	self     uint32
	maxBytes int
	response message
}

// GetIndex returns the index after which the peer needs entries.
func (f Fetch) GetIndex() uint64 {
	return f.response.entry.Index
}

// BuildResponse reads the requested entries. It may run on any goroutine.
func (f Fetch) BuildResponse(log *raftlog.Log) (relay.Message, error) {
	var err error
	f.response.entries, err = log.Read(f.response.entry.Index, f.response.senderCommit, f.maxBytes)
	if errors.Is(err, raftlog.ErrCompacted) {
		f.response.reject, err = true, nil
	}
	return f.response.encode(f.self), err
}

func (c *Core) acceptFetch(m *message) {
	c.output.Fetches = append(c.output.Fetches, Fetch{self: c.config.Self, maxBytes: int(min(m.commit, fetchBytes)), response: message{
		kind: kindEntries, peer: m.peer, term: c.position.CommitTerm, entry: m.entry, senderCommit: c.position.Index,
	}})
}

// NeedsStateSync reports whether the log can continue only after a Restore.
func (c *Core) NeedsStateSync() bool {
	u := &c.catchUp
	return (c.position.Index == 0 && c.recovery.requestedRestore.Index == 0) ||
		u.compactedCount >= compactedLimit && (len(u.syncSources) == 0 || c.now.Monotonic >= u.firstRejection+fetchHoldTime)
}

// isCaughtUp reports whether the log is as current as this replica's disk and links allow.
func (c *Core) isCaughtUp() bool {
	return c.catchUp.hasReachedSource || c.position.Index+windowEntries/2 >= c.catchUp.target
}

func (c *Core) tickCatchUp() {
	u, now := &c.catchUp, c.now.Monotonic
	if c.position.Index >= u.sampledTarget {
		u.sampledTarget, u.sampleTime = u.target, now
	}
	if u.isWaiting && now >= u.deadline {
		u.isWaiting, u.sources = false, u.sources[1:]
	}
	isLagging := c.position.Index < u.target &&
		(c.recovery.isJoining || now >= u.sampleTime+lagTimeout || u.target > c.position.Index+windowEntries/2)
	isPolling := now >= max(c.election.GetLeader().HeardAt, c.recovery.started, u.lastRequest)+pollInterval
	if c.NeedsStateSync() {
		isLagging = isLagging && now >= u.lastRequest+pollInterval
	}
	if isLagging || isPolling {
		c.requestEntries()
	}
}

// continueCatchUp requests more entries as soon as the last ones are durable.
func (c *Core) continueCatchUp() {
	if c.catchUp.isBehind && c.raft.node != nil && !c.raft.isLeader {
		c.requestEntries()
	}
}

func (c *Core) requestEntries() {
	u := &c.catchUp
	if u.isWaiting || c.disk.state.Commit > c.position.Index || c.isWaitingForClock() {
		return
	}
	if len(u.sources) == 0 {
		if u.sources = c.chooseSources(); u.compactedCount > 0 {
			u.sources = slices.Concat(u.syncSources, u.sources)
		}
	}
	if len(u.sources) > 0 {
		u.isWaiting, u.isBehind, u.lastRequest, u.requestTarget = true, false, c.now.Monotonic, u.target
		if u.deadline = u.lastRequest + u.limits.getTimeout(); u.requestedEntry != c.position.getEntryID() {
			u.requestedEntry, u.firstRequest = c.position.getEntryID(), u.lastRequest
		}
		c.send(&message{kind: kindFetch, peer: u.sources[0], entry: u.requestedEntry, commit: uint64(u.limits.getMaxBytes())})
	}
}

// chooseSources returns a few random followers, then the leader. It prefers those that are known to answer,
// because a quorum may be waiting for this replica while half of the others are cut off. All of them may be as far
// behind, so without a leader, each other peer takes its position in turn.
func (c *Core) chooseSources() []uint32 {
	leader := c.election.GetLeader().Peer
	isExcluded := func(replica uint32) bool {
		return replica == c.config.Self || (replica == leader && c.hasLeader())
	}
	var peers []uint32
	if c.config.ListFastPeers != nil {
		peers = slices.DeleteFunc(c.config.ListFastPeers(), isExcluded)
	}
	if len(peers) == 0 {
		peers = slices.DeleteFunc(slices.Clone(c.voters), isExcluded) // No replica accepts entries from a non-voter.
	}
	c.config.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), 4)]
	if c.hasLeader() {
		return append(peers, leader)
	}
	if c.config.ListSources != nil {
		if others := slices.DeleteFunc(c.config.ListSources(), func(peer uint32) bool { return slices.Contains(peers, peer) }); len(others) > 0 {
			peers = append(peers, others[c.catchUp.leaderlessCount%len(others)])
			c.catchUp.leaderlessCount++
		}
	}
	return peers
}

func (c *Core) handleEntries(m *message) {
	u := &c.catchUp
	// An append would end the campaign, although the log already has these entries.
	if view, count := c.getElectionView(), len(m.entries); count > 0 && c.election.IsCampaigning(&view) && !c.disk.last.Precedes(getEntryID(m.entries[count-1])) {
		return
	}
	m.entries = c.cutFutureBlocks(m.entries)
	status := c.raft.node.BasicStatus()
	if m.reject && m.entry.Index == c.position.Index {
		if u.compactedCount++; u.compactedCount == 1 {
			u.firstRejection = c.now.Monotonic
		}
		u.syncSources = slices.DeleteFunc(u.syncSources, func(source uint32) bool { return source == m.peer })
	}
	isRequested, isLast := m.entry == u.requestedEntry, m.entry.Index+uint64(len(m.entries)) >= m.senderCommit
	if isRequested && len(m.entries) > 0 {
		u.limits.addResponse(m, isLast, c.now.Monotonic-u.firstRequest)
		u.requestedEntry = entryID{}
	}
	// The entries end the wait also if an earlier source sent them. A late copy of earlier entries does not.
	isAwaited := u.isWaiting && isRequested && (m.peer == u.sources[0] || len(m.entries) > 0)
	for len(m.entries) > 0 && m.entry.Index < status.GetCommit() {
		m.entry, m.entries = getEntryID(m.entries[0]), m.entries[1:]
	}
	if isAwaited {
		u.isWaiting = false
		u.isBehind = len(m.entries) > 0 && !isLast
		isTooSlow := u.isBehind && uint64(len(m.entries)) <= u.target-u.requestTarget
		if m.reject || m.senderCommit <= m.entry.Index || isTooSlow {
			u.sources = u.sources[1:]
		}
	}
	u.target = max(u.target, m.senderCommit)
	if len(m.entries) > 0 && status.RaftState != raft.StateLeader {
		if u.compactedCount, u.hasReachedSource = 0, isLast; isLast {
			u.syncSources = nil
		}
		c.appendCommitted(max(m.term, status.GetTerm()), m.entry, m.entries)
	}
}

// appendCommitted gives committed entries to the library as an append. Term is
// at least a term in which they were committed, so they are in the log of its
// leader, and the library's acknowledgement to that leader is true.
func (c *Core) appendCommitted(term uint64, previous entryID, entries []*raftpb.Entry) {
	leader := raft.None
	if c.election.GetLeader().Term == term {
		leader = c.leaderID
	}
	c.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(leader), To: new(c.raft.id), Term: new(term),
		LogTerm: new(previous.Term), Index: new(previous.Index), Entries: entries, Commit: new(previous.Index + uint64(len(entries))),
	})
}

// refreshAcknowledgement tells a leader that has stopped sending appends how far
// this replica has caught up without it.
func (c *Core) refreshAcknowledgement(heartbeat *message) {
	if heartbeat.term == c.raft.node.BasicStatus().GetTerm() && heartbeat.commit < min(heartbeat.senderCommit, c.position.Index) &&
		c.now.Monotonic >= c.catchUp.lastAppend+lagTimeout {
		c.appendCommitted(heartbeat.term, entryID{}, nil)
	}
}
