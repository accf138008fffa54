package consensus

import (
	"cmp"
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
	// minSourceSpeedup is how many times faster than the commits a source must send, or the next pages come from another.
	minSourceSpeedup = 2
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
	stream  fetchStream
	limits  fetchLimits
	// The first pending page has until deadline.
	lastRequest, deadline time.Duration
	// firstRequest is when the entries after stream.last were first requested, or 0 if they have not been.
	firstRequest time.Duration
	// roundTrip is that of the last page.
	roundTrip time.Duration
	// isBehind means that the source of the last page has more entries.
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
	self                uint32
	skipBytes, maxBytes int
	response            message
}

// GetIndex returns the index after which the peer needs entries.
func (f Fetch) GetIndex() uint64 {
	return f.response.entry.Index
}

// BuildResponse reads the requested entries. It may run on any goroutine.
func (f Fetch) BuildResponse(log *raftlog.Log) (relay.Message, error) {
	response := &f.response
	previous, excessBytes, err := log.Skip(raftlog.Base{Index: response.entry.Index, Term: response.entry.Term}, response.senderCommit, f.skipBytes)
	if err == nil {
		response.entry = entryID{Term: previous.Term, Index: previous.Index}
		response.entries, err = log.Read(previous.Index, response.senderCommit, f.maxBytes-excessBytes)
	}
	if errors.Is(err, raftlog.ErrCompacted) {
		response.reject, err = true, nil
	}
	return response.encode(f.self), err
}

func (c *Core) acceptFetch(m *message) {
	c.output.Fetches = append(c.output.Fetches, Fetch{
		self: c.config.Self, skipBytes: int(min(m.rejectHint, maxWindowBytes)), maxBytes: int(min(m.commit, fetchBytes)),
		response: message{kind: kindEntries, peer: m.peer, term: c.position.CommitTerm, entry: m.entry, rejectHint: m.rejectHint, senderCommit: c.position.Index},
	})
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
	if len(u.stream.pending) > 0 && now >= u.deadline {
		u.abandonStream()
	}
	isLagging := c.position.Index < u.target &&
		(c.recovery.isJoining || now >= u.sampleTime+lagTimeout || u.target > c.position.Index+windowEntries/2)
	isPolling := now >= max(c.election.GetLeader().HeardAt, c.recovery.started, u.lastRequest)+pollInterval
	if c.NeedsStateSync() {
		isLagging = isLagging && now >= u.lastRequest+pollInterval
	}
	if (isLagging || isPolling) && len(u.stream.pending) == 0 && !u.isBehind && c.disk.state.Commit <= c.position.Index {
		if u.stream.last != c.position.getEntryID() {
			u.firstRequest = 0
		}
		u.stream = fetchStream{last: c.position.getEntryID()}
		c.requestPage()
	}
}

// abandonStream gives up the pending pages, and the source of the first.
func (u *catchUp) abandonStream() {
	u.dropSource(u.stream.pending[0].peer)
	u.stream, u.isBehind = fetchStream{last: u.stream.last}, false
}

func (u *catchUp) dropSource(peer uint32) {
	if len(u.sources) > 0 && u.sources[0] == peer {
		u.sources = u.sources[1:]
	}
}

// continueCatchUp keeps the window full while the disk keeps up. The requests of a window are spread over half a round trip,
// because the relay delivers pages that leave together in one packet.
func (c *Core) continueCatchUp() {
	u := &c.catchUp
	if !u.isBehind || c.raft.node == nil || c.raft.isLeader {
		return
	}
	pendingCount, spacing := len(u.stream.pending), u.roundTrip/(2*maxPageCount)
	if pendingCount == 0 && u.stream.last.Index != c.disk.state.Commit {
		// The leader's appends have overtaken the stream, or the library has restarted.
		u.isBehind = false
	} else if pendingCount < u.limits.getPageCount() && c.disk.pendingBytes < u.limits.getPageBytes() && (pendingCount == 0 || c.now.Monotonic >= u.lastRequest+spacing) {
		c.requestPage()
	}
}

func (c *Core) requestPage() {
	u := &c.catchUp
	if c.isWaitingForClock() {
		return
	}
	if len(u.sources) == 0 {
		if u.sources = c.chooseSources(); u.compactedCount > 0 {
			u.sources = slices.Concat(u.syncSources, u.sources)
		}
	}
	if len(u.sources) == 0 {
		return
	}
	u.lastRequest = c.now.Monotonic
	page := pendingPage{peer: u.sources[0], time: u.lastRequest, target: u.target}
	if len(u.stream.pending) == 0 {
		u.firstRequest = cmp.Or(u.firstRequest, u.lastRequest)
		page.time, u.deadline = u.firstRequest, u.lastRequest+u.limits.getTimeout()
	}
	c.send(u.stream.addRequest(page, &u.limits))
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
	stream := &c.catchUp.stream
	if len(m.entries) == 0 && (m.rejectHint > 0 || m.entry.Index < stream.last.Index) {
		// Either no entry starts in the page, or another source must send it.
		if m.reject && stream.cancelPages(m.peer) {
			c.catchUp.dropSource(m.peer)
		}
		return
	}
	if len(m.entries) > 0 && m.entry.Index > stream.last.Index && len(stream.pending) > 1 && len(stream.early) < maxPageCount {
		stream.early = append(stream.early, *m)
		return
	}
	for page, isFound := *m, true; isFound; page, isFound = stream.takeEarly() {
		c.handlePage(&page)
	}
}

func (c *Core) handlePage(m *message) {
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
	isLast := m.entry.Index+uint64(len(m.entries)) >= m.senderCommit
	// The entries continue the stream also if an earlier source sent them. A late copy of earlier entries does not.
	switch pending := u.stream.pending; {
	case m.entry != u.stream.last:
	case len(m.entries) > 0:
		u.addPage(m, isLast, c.now.Monotonic)
	case len(pending) == 0 || pending[0].peer != m.peer:
	case m.reject || isLast:
		u.abandonStream()
	default: // The first block is ahead of the clock.
		u.stream, u.isBehind = fetchStream{last: u.stream.last}, false
	}
	for len(m.entries) > 0 && m.entry.Index < status.GetCommit() {
		m.entry, m.entries = getEntryID(m.entries[0]), m.entries[1:]
	}
	u.target = max(u.target, m.senderCommit)
	if len(m.entries) > 0 && m.entry.Index <= max(status.GetCommit(), c.disk.last.Index) && status.RaftState != raft.StateLeader {
		if u.compactedCount, u.hasReachedSource = 0, isLast; isLast {
			u.syncSources = nil
		}
		c.appendCommitted(max(m.term, status.GetTerm()), m.entry, m.entries)
	}
}

// addPage advances the stream by response, and adapts the limits and the source. A short last page ends the catch-up.
func (u *catchUp) addPage(response *message, isLast bool, now time.Duration) {
	byteCount, ended := u.stream.addPage(response)
	if len(ended) == 0 && u.firstRequest != 0 && u.limits.getPageCount() == 1 { // It has arrived after its timeout.
		u.limits.addWindow(now-u.firstRequest, response.roundTrip)
	}
	u.isBehind, u.roundTrip, u.firstRequest = !isLast, response.roundTrip, 0
	for _, page := range ended {
		if page.filledWindowBytes == u.limits.getWindowBytes() {
			u.limits.addWindow(now-page.time, response.roundTrip)
		}
	}
	if isLast {
		u.stream = fetchStream{last: u.stream.last}
		if byteCount < initialWindowBytes {
			u.limits = fetchLimits{}
		}
	} else if len(ended) > 0 {
		u.checkSource(ended[0])
	}
	u.deadline = now + u.limits.getTimeout()
}

// checkSource replaces the source of page if the stream has gained too little on the commits since its request. The
// last source is the leader, which gets its turn only if the stream loses ground.
func (u *catchUp) checkSource(page pendingPage) {
	entryCount, commitCount := u.stream.last.Index-page.lastIndex, u.target-page.target
	if entryCount >= minSourceSpeedup*commitCount || len(u.sources) == 0 || u.sources[0] != page.peer {
		return
	}
	if u.sources = u.sources[1:]; len(u.sources) == 1 && entryCount > commitCount {
		u.sources = nil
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
