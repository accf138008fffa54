// Package catchup decides when a replica fetches committed entries from its peers, and from which. So replicas that lag or
// restart cost the leader neither disk reads nor bandwidth.
//
// A Machine does no I/O and reads no clock. Its inputs are method calls, most with a View of the replica, and its outputs
// are their results. It only requests and orders pages: the Raft library checks whether their entries continue the log.
package catchup

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/election"
)

const (
	// lagTimeout is how long a follower waits for the leader to send a
	// committed entry before it fetches that entry.
	lagTimeout = 400 * time.Millisecond
	// pollInterval separates the fetches of a replica that hears no leader,
	// which may be because its configuration is out of date.
	pollInterval = 2 * time.Second
	// compactedLimit is the number of consecutive responses without the needed entries after which a replica needs
	// a state sync. A peer can give several, because the others may be down.
	compactedLimit = 3
	// HoldTime is how long a source retains the entries after a peer's fetch or state sync.
	HoldTime = 10 * time.Second
	// minSourceSpeedup is how many times faster than the commits a source must send, or the next pages come from another.
	minSourceSpeedup = 2
)

// View is the state of the replica at one input.
type View struct {
	// Now is monotonic.
	Now time.Duration
	// Position is the last entry that is committed and durable. Commit is the commit index after all queued writes.
	Position election.EntryID
	Commit   uint64
	// PendingBytes is the size of the entries that wait for the disk.
	PendingBytes int
	// MaxLag is the number of entries beyond which a replica does not wait for the leader to send them.
	MaxLag uint64
	// IsJoining means that the replica has no Raft id, and so gets no appends.
	IsJoining bool
	// IsWaitingForClock means that a fetch would return a block that has been refused as too early.
	IsWaitingForClock bool
	// Leader is valid if HasLeader is set. SilentSince is the time of its last message, or else of the replica's start.
	HasLeader   bool
	Leader      uint32
	SilentSince time.Duration
	// Voters are those of Position. ListFastPeers and ListSources are those of consensus.CoreConfig, and may be nil.
	Voters                     []uint32
	ListFastPeers, ListSources func() []uint32
}

// Request asks Peer for the entries that start within MaxBytes from SkipBytes after Previous.
type Request struct {
	Peer                uint32
	Previous            election.EntryID
	SkipBytes, MaxBytes int
}

// Page is the response to a Request.
type Page struct {
	Peer uint32
	// Entries follow Previous, and were committed in Term or earlier. Commit is the commit index of Peer.
	Previous     election.EntryID
	Entries      []*raftpb.Entry
	Term, Commit uint64
	// HasOffset means that Request.SkipBytes was not 0. IsCompacted means that Peer no longer has the entries.
	HasOffset, IsCompacted bool
	RoundTrip              time.Duration
}

// IsLast reports whether the page ends at the commit index of its sender.
func (p *Page) IsLast() bool {
	return p.Previous.Index+uint64(len(p.Entries)) >= p.Commit
}

func getEntryID(entry *raftpb.Entry) election.EntryID {
	return election.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// Machine is the catch-up state of one replica. Its times are values of View.Now.
type Machine struct {
	self   uint32
	random *rand.Rand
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
	isBehind bool
	// compactedPeers has the sender of each response that lacked the entries after the position, up to compactedLimit.
	compactedPeers []uint32
	// hasReachedSource means that the last entries that arrived ended at their sender's commit index.
	hasReachedSource bool
	// firstRejection is when compactedPeers got its first element.
	firstRejection time.Duration
	// syncSources retain the log after the last state sync, which the other peers may have compacted. It is empty once the log is complete.
	syncSources []uint32
	// leaderlessCount is the number of lists of sources that were chosen without a leader.
	leaderlessCount int
}

// NewMachine returns the machine of replica self. It selects sources with random.
func NewMachine(self uint32, random *rand.Rand) *Machine {
	return &Machine{self: self, random: random}
}

// Restart reports a position that the replica has reached without its log. Sources are asked first, and syncSources are the voters among them.
func (u *Machine) Restart(sources, syncSources []uint32) {
	*u = Machine{self: u.self, random: u.random, target: u.target, sources: sources, syncSources: syncSources}
}

// RaiseTarget reports that index is committed on some replica.
func (u *Machine) RaiseTarget(index uint64) {
	u.target = max(u.target, index)
}

// RecordAppend reports that the library has received an append of the leader.
func (u *Machine) RecordAppend(now time.Duration) {
	u.lastAppend = now
}

// HasStoppedAppends reports whether the leader has sent no append for lagTimeout.
func (u *Machine) HasStoppedAppends(now time.Duration) bool {
	return now >= u.lastAppend+lagTimeout
}

// NeedsStateSync reports whether no peer is expected to have the next entries.
func (u *Machine) NeedsStateSync(now time.Duration) bool {
	return len(u.compactedPeers) >= compactedLimit && (len(u.syncSources) == 0 || now >= u.firstRejection+HoldTime)
}

// IsCaughtUp reports whether the log is as current as this replica's disk and links allow.
func (u *Machine) IsCaughtUp(view *View) bool {
	return u.hasReachedSource || view.Position.Index+view.MaxLag >= u.target
}

// Tick returns the first request of a catch-up, or nil. A leader does not call it.
func (u *Machine) Tick(view *View) *Request {
	now, index := view.Now, view.Position.Index
	if index >= u.sampledTarget {
		u.sampledTarget, u.sampleTime = u.target, now
	}
	if len(u.stream.pending) > 0 && now >= u.deadline {
		u.abandonStream()
	}
	isLagging := index < u.target && (view.IsJoining || now >= u.sampleTime+lagTimeout || u.target > index+view.MaxLag)
	isPolling := now >= max(view.SilentSince, u.lastRequest)+pollInterval
	if u.NeedsStateSync(now) {
		isLagging = isLagging && now >= u.lastRequest+pollInterval
	}
	if !isLagging && !isPolling || len(u.stream.pending) > 0 || u.isBehind || view.Commit > index {
		return nil
	}
	if u.stream.last != view.Position {
		u.firstRequest = 0
	}
	u.stream = fetchStream{last: view.Position}
	return u.requestPage(view)
}

// abandonStream gives up the pending pages, and the source of the first.
func (u *Machine) abandonStream() {
	u.dropSource(u.stream.pending[0].peer)
	u.stream, u.isBehind = fetchStream{last: u.stream.last}, false
}

func (u *Machine) dropSource(peer uint32) {
	if len(u.sources) > 0 && u.sources[0] == peer {
		u.sources = u.sources[1:]
	}
}

// Continue returns the next request, or nil. It keeps the window full while the disk keeps up. The requests of a window
// are spread over half a round trip, because the relay delivers pages that leave together in one packet.
func (u *Machine) Continue(view *View) *Request {
	pendingCount, spacing := len(u.stream.pending), u.roundTrip/(2*maxPageCount)
	switch {
	case !u.isBehind:
	case pendingCount == 0 && u.stream.last.Index != view.Commit:
		// The leader's appends have overtaken the stream, or the library has restarted.
		u.isBehind = false
	case pendingCount < u.limits.getPageCount() && view.PendingBytes < u.limits.getPageBytes() && (pendingCount == 0 || view.Now >= u.lastRequest+spacing):
		return u.requestPage(view)
	}
	return nil
}

func (u *Machine) requestPage(view *View) *Request {
	if view.IsWaitingForClock {
		return nil
	}
	if len(u.sources) == 0 {
		if u.sources = u.chooseSources(view); len(u.compactedPeers) > 0 {
			// A peer whose page was lost gets a second request before one that lacks the entries.
			slices.SortStableFunc(u.sources, func(a, b uint32) int { return slices.Index(u.compactedPeers, a) - slices.Index(u.compactedPeers, b) })
			u.sources = slices.Concat(u.syncSources, u.sources)
		}
	}
	if len(u.sources) == 0 {
		return nil
	}
	u.lastRequest = view.Now
	page := pendingPage{peer: u.sources[0], time: u.lastRequest, target: u.target}
	if len(u.stream.pending) == 0 {
		u.firstRequest = cmp.Or(u.firstRequest, u.lastRequest)
		page.time, u.deadline = u.firstRequest, u.lastRequest+u.limits.getTimeout()
	}
	return u.stream.addRequest(page, &u.limits)
}

// chooseSources returns a few random followers, then the leader. It prefers those that are known to answer,
// because a quorum may be waiting for this replica while half of the others are cut off. All of them may be as far
// behind, so without a leader, each other peer takes its position in turn.
func (u *Machine) chooseSources(view *View) []uint32 {
	leader := view.Leader
	isExcluded := func(replica uint32) bool {
		return replica == u.self || (replica == leader && view.HasLeader)
	}
	var peers []uint32
	if view.ListFastPeers != nil {
		peers = slices.DeleteFunc(view.ListFastPeers(), isExcluded)
	}
	if len(peers) == 0 {
		peers = slices.DeleteFunc(slices.Clone(view.Voters), isExcluded) // No replica accepts entries from a non-voter.
	}
	u.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), 4)]
	if view.HasLeader {
		return append(peers, leader)
	}
	if view.ListSources != nil {
		if others := slices.DeleteFunc(view.ListSources(), func(peer uint32) bool { return slices.Contains(peers, peer) }); len(others) > 0 {
			peers = append(peers, others[u.leaderlessCount%len(others)])
			u.leaderlessCount++
		}
	}
	return peers
}

// OrderPages takes a response, and yields the pages that are due, in order. The caller passes each that it accepts to AddPage before it takes the next.
func (u *Machine) OrderPages(response Page) iter.Seq[Page] {
	return func(yield func(Page) bool) {
		stream := &u.stream
		if len(response.Entries) == 0 && (response.HasOffset || response.Previous.Index < stream.last.Index) {
			// Either no entry starts in the page, or another source must send it.
			if response.IsCompacted && stream.cancelPages(response.Peer) {
				u.dropSource(response.Peer)
			}
			return
		}
		if len(response.Entries) > 0 && response.Previous.Index > stream.last.Index && len(stream.pending) > 1 && len(stream.early) < maxPageCount {
			stream.early = append(stream.early, response)
			return
		}
		for page, isFound := response, true; isFound && yield(page); {
			page, isFound = stream.takeEarly()
		}
	}
}

// AddPage takes a result of OrderPages, from whose end the caller may have removed entries.
func (u *Machine) AddPage(view *View, page *Page) {
	if page.IsCompacted && page.Previous.Index == view.Position.Index {
		if len(u.compactedPeers) == 0 {
			u.firstRejection = view.Now
		}
		if len(u.compactedPeers) < compactedLimit {
			u.compactedPeers = append(u.compactedPeers, page.Peer)
		}
		u.syncSources = slices.DeleteFunc(u.syncSources, func(source uint32) bool { return source == page.Peer })
	}
	// The entries continue the stream also if an earlier source sent them. A late copy of earlier entries does not.
	switch pending := u.stream.pending; {
	case page.Previous != u.stream.last:
	case len(page.Entries) > 0:
		u.advanceStream(page, view.Now)
	case len(pending) == 0 || pending[0].peer != page.Peer:
	case page.IsCompacted || page.IsLast():
		u.abandonStream()
	default: // The first block is ahead of the clock.
		u.stream, u.isBehind = fetchStream{last: u.stream.last}, false
	}
	u.RaiseTarget(page.Commit)
}

// RecordStoredPage reports that the library has received new entries of page.
func (u *Machine) RecordStoredPage(page *Page) {
	if u.compactedPeers, u.hasReachedSource = nil, page.IsLast(); u.hasReachedSource {
		u.syncSources = nil
	}
}

// advanceStream advances the stream by response, and adapts the limits and the source. A short last page ends the catch-up.
func (u *Machine) advanceStream(response *Page, now time.Duration) {
	isLast := response.IsLast()
	byteCount, ended := u.stream.addPage(response)
	if len(ended) == 0 && u.firstRequest != 0 && u.limits.getPageCount() == 1 { // It has arrived after its timeout.
		u.limits.addWindow(now-u.firstRequest, response.RoundTrip)
	}
	u.isBehind, u.roundTrip, u.firstRequest = !isLast, response.RoundTrip, 0
	for _, page := range ended {
		if page.filledWindowBytes == u.limits.getWindowBytes() {
			u.limits.addWindow(now-page.time, response.RoundTrip)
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
func (u *Machine) checkSource(page pendingPage) {
	entryCount, commitCount := u.stream.last.Index-page.lastIndex, u.target-page.target
	if entryCount >= minSourceSpeedup*commitCount || len(u.sources) == 0 || u.sources[0] != page.peer {
		return
	}
	if u.sources = u.sources[1:]; len(u.sources) == 1 && entryCount > commitCount {
		u.sources = nil
	}
}
