package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
)

// This file connects a catchup.Machine to the library.

func (c *Core) getCatchUpView() *catchup.View {
	leader := c.election.GetLeader()
	return &catchup.View{
		Now: c.now.Monotonic, Position: c.position.getEntryID(), Commit: c.disk.state.Commit, PendingBytes: c.disk.pendingBytes, MaxLag: windowEntries / 2,
		IsJoining: c.recovery.isJoining, IsWaitingForClock: c.isWaitingForClock(),
		HasLeader: c.hasLeader(), Leader: leader.Peer, SilentSince: max(leader.HeardAt, c.recovery.started),
		Voters: c.voters, ListFastPeers: c.config.ListFastPeers, ListSources: c.config.ListSources,
	}
}

// NeedsStateSync reports whether the log can continue only after a Restore.
func (c *Core) NeedsStateSync() bool {
	return c.position.Index == 0 && c.restore.requested.Index == 0 || c.catchUp.NeedsStateSync(c.now.Monotonic)
}

// sendFetch sends request, unless that is nil.
func (c *Core) sendFetch(request *catchup.Request) {
	if request != nil {
		c.send(&message{kind: kindFetch, peer: request.Peer, entry: request.Previous, rejectHint: uint64(request.SkipBytes), commit: uint64(request.MaxBytes)})
	}
}

func (c *Core) handleEntries(m *message) {
	for page := range c.catchUp.OrderPages(catchup.Page{
		Peer: m.peer, Previous: m.entry, Entries: m.entries, Term: m.term, Commit: m.senderCommit,
		HasOffset: m.rejectHint > 0, IsCompacted: m.reject, RoundTrip: m.roundTrip,
	}) {
		c.handlePage(&page)
	}
}

func (c *Core) handlePage(page *catchup.Page) {
	// An append would end the campaign, although the log already has these entries.
	if view, count := c.getElectionView(), len(page.Entries); count > 0 && c.election.IsCampaigning(&view) && !c.disk.last.Precedes(getEntryID(page.Entries[count-1])) {
		return
	}
	page.Entries = c.cutFutureBlocks(page.Entries)
	c.catchUp.AddPage(c.getCatchUpView(), page)
	status, previous, entries := c.raft.node.BasicStatus(), page.Previous, page.Entries
	for len(entries) > 0 && previous.Index < status.GetCommit() {
		previous, entries = getEntryID(entries[0]), entries[1:]
	}
	if len(entries) > 0 && previous.Index <= max(status.GetCommit(), c.disk.last.Index) && status.RaftState != raft.StateLeader {
		c.catchUp.RecordStoredPage(page)
		c.appendCommitted(max(page.Term, status.GetTerm()), previous, entries)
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
		c.catchUp.HasStoppedAppends(c.now.Monotonic) {
		c.appendCommitted(heartbeat.term, entryID{}, nil)
	}
}
