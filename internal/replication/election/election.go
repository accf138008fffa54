// Package election decides when a voter gives up on its leader, when it campaigns, and which campaigns it
// supports. It replaces the Raft library's randomized timer, which does not converge with hundreds of voters.
//
// A Machine does no I/O, reads no clock and has no random source. Its inputs are method calls, each with a
// View of the Raft state, and its outputs are their results. It only starts campaigns and withholds messages
// from the library, which a network may do too, so Raft's safety does not depend on it.
//
// Each rule is needed by a scenario: see journal/elections.md, and testdata for the rules one by one.
package election

import "time"

const (
	// Timeout is the time without a contact after which the first voter campaigns. It exceeds the time in
	// which the relay tree bypasses a failed relay.
	Timeout = time.Second
	// stallTimeout, plus View.BlockGap, is the same limit for a leader that commits nothing.
	stallTimeout = 1150 * time.Millisecond
	// leaseMargin is how long before those timeouts a voter starts to grant pre-votes, since voters hear the
	// leader's last message at different times.
	leaseMargin = 350 * time.Millisecond
	// CampaignWindow is the time that a pre-vote has to win.
	CampaignWindow = 500 * time.Millisecond
	// maxBackoffSteps bounds the number of CampaignWindows that failed terms add to the timeouts.
	maxBackoffSteps = 8

	// ClockTolerance is how far the clock of a leader or candidate may be ahead of a voter's.
	ClockTolerance = 500 * time.Millisecond
	// MaxClockLag is how far it may be behind, including the delay of the message that carries the reading.
	MaxClockLag = 2 * time.Second
)

// EntryID identifies a Raft entry.
type EntryID struct {
	Term, Index uint64
}

// Precedes reports whether a log that ends at id is less up to date than one that ends at other.
func (id EntryID) Precedes(other EntryID) bool {
	return id.Term < other.Term || (id.Term == other.Term && id.Index < other.Index)
}

// Role is the state of the Raft library.
type Role uint8

// The roles.
const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

// View is the state of the replica at one input.
type View struct {
	// Now is monotonic, and is the only time that timeouts use.
	Now time.Duration
	// Wall is in microseconds. It only orders campaigns.
	Wall int64
	Role Role
	Term uint64
	// Last is the last entry of the log, durable or not.
	Last EntryID
	// Voters is in ascending order. ReplicaCount includes the non-voters.
	Voters       []uint32
	ReplicaCount int
	// BlockGap is the longest time between two blocks of a working leader.
	BlockGap time.Duration
	// IsEligible means that the replica may start a campaign now.
	IsEligible bool
	// IsLagging means that it could not collect signatures as a leader, because its execution is behind.
	IsLagging bool
}

// Kind is the type of a Message.
type Kind uint8

// The kinds.
const (
	Append Kind = iota
	Heartbeat
	PreVote
	Vote
	PreVoteResponse
	VoteResponse
	// Nomination asks a voter whose log is longer than the sender's to campaign.
	Nomination
	// Transfer is the leader's request to campaign without a pre-vote.
	Transfer
)

// Message is what elections need to know of an incoming message.
type Message struct {
	Kind Kind
	Peer uint32
	Term uint64
	// Last is the sender's last entry, in a request or in the rejection of a pre-vote.
	Last        EntryID
	IsRejection bool
	// Commit is a leader's commit index. HasFalseStamps means that its blocks have wrong timestamps.
	Commit         uint64
	HasFalseStamps bool
	// ClockOffset is the clock of a leader or candidate at sending, minus View.Wall.
	ClockOffset time.Duration
	// CampaignAge is the time for which a pre-vote has been repeated. Campaigns are ordered by their starts.
	CampaignAge time.Duration
	// IsRetry marks a Transfer after another has timed out in the same term.
	IsRetry bool
	// IsForHandover is Machine.MustHandOver of a candidate, or of the leader that sends a Transfer.
	IsForHandover bool
	// RoundTrip is the longest round trip of the links that the message has crossed.
	RoundTrip time.Duration
}

// HasValidClock reports whether the sender's clock qualifies it to lead.
func (m *Message) HasValidClock() bool {
	return isValidOffset(m.ClockOffset)
}

// Action is what the driver must do after an input.
type Action uint8

// The actions.
const (
	// Ignore drops the message, if the input was one.
	Ignore Action = iota
	// Deliver passes the message to the library.
	Deliver
	// Campaign makes the library start a pre-vote.
	Campaign
	// Nominate sends a Nomination of the current term to Machine.GetNominee.
	Nominate
	// Repeat sends the last request of the campaign again, to each voter for which Machine.HasAnswered is false.
	Repeat
)

// Machine is the election state of one replica. All its times are values of View.Now.
//
// Invariants:
//   - A voter with a lease answers no pre-vote, and starts no campaign. So a leader that a majority hears
//     promptly, and that commits, is never deposed, whatever the other voters do.
//   - A lease ends at least leaseMargin before the voter's own deadline, so the first candidate finds no leases.
//   - No contact goes to a sender whose clock is wrong. A vote does only if the sender will stamp no block, or if two
//     voters contradict the local clock.
//   - Appends are withheld only for a bounded time, so a leader that no election replaces makes progress.
type Machine struct {
	self     uint32
	leader   leaderState
	schedule schedule
	campaign campaign
	clocks   clockReadings
	// lastContact is the time of the leader's last valid message that was not late, and lastProgress that of its
	// last new commit. A new term renews both, and a granted vote the former.
	lastContact, lastProgress time.Duration
	// lastPrompt is the time of the last contact with at most half the tolerated delay. Only that renews
	// the lease, so a delay near the limit does not divide the voters into candidates and lease holders.
	lastPrompt time.Duration
	// resumedAt is the time of the last Tick that followed its predecessor, at tickedAt, by more than a leader's tolerated delay.
	tickedAt, resumedAt time.Duration
	// failedTermCount counts the terms since the last committed entry.
	failedTermCount int
}

// NewMachine returns the machine of replica self. The first input must be Restart.
func NewMachine(self uint32) *Machine {
	return &Machine{self: self}
}

// Restart reports a new instance of the library, which is a follower. It may campaign soon: if there is a
// leader, the leases of its followers make that harmless.
func (e *Machine) Restart(view *View) {
	e.lastContact, e.lastProgress, e.schedule.seed = view.Now-Timeout+leaseMargin, view.Now, view.Term
	e.tickedAt, e.resumedAt = view.Now, view.Now-Timeout
	if len(view.Voters) == 1 {
		e.lastContact -= leaseMargin
	}
}

// StartTerm reports that the replica enters term, whose candidates get time to finish.
func (e *Machine) StartTerm(now time.Duration, term uint64) {
	e.lastContact, e.lastProgress, e.schedule.seed = now, now, term
	e.campaign.answered, e.campaign.repeatAt, e.campaign.nominateAt = nil, now+roundTime, 0
	e.failedTermCount++
}

// GrantVote reports that the replica has stored a vote, which may be for itself.
func (e *Machine) GrantVote(now time.Duration) {
	e.lastContact = now
}

// RejectVote reports that the replica has rejected a vote in term, because this log is longer or the vote is split.
// That candidate may well fail, so it gets only the roundTime for the other votes and its first append.
func (e *Machine) RejectVote(now time.Duration, term uint64) {
	if !e.HasLeader(now, term) {
		e.lastContact = min(e.lastContact, now-Timeout+roundTime)
	}
}

// StepDown reports that the replica has stopped leading.
func (e *Machine) StepDown(now time.Duration) {
	e.lastContact, e.lastProgress = now, now
}

// Commit reports that the replica has applied a committed entry.
func (e *Machine) Commit() {
	e.failedTermCount = 0
}

// Receive returns Deliver, Ignore or, for a Nomination, Campaign.
func (e *Machine) Receive(view *View, message *Message) Action {
	if message.Kind != Append && message.Kind != Heartbeat {
		e.observeCampaign(view, message)
	}
	if message.Kind == Append || message.Kind == Heartbeat || message.Kind == PreVote {
		e.observeClock(view, message)
	}
	isDelivered := false
	switch message.Kind {
	case Append, Heartbeat:
		isDelivered = e.receiveFromLeader(view, message)
	case PreVote, Vote:
		isDelivered = e.receiveRequest(view, message)
	case PreVoteResponse, VoteResponse:
		isDelivered = e.receiveResponse(view, message)
	case Transfer:
		isDelivered = view.IsEligible && !view.IsLagging && acceptsTransferClock(message)
	case Nomination:
		return e.receiveNomination(view, message)
	}
	if isDelivered {
		return Deliver
	}
	return Ignore
}

// Tick returns Campaign, Nominate, Repeat or Ignore. A leader does not call it.
func (e *Machine) Tick(view *View) Action {
	if view.Now > e.tickedAt+getDelayLimit(view) {
		e.resumedAt = view.Now
	}
	e.tickedAt = view.Now
	switch own := &e.campaign; {
	case own.nominateAt != 0 && view.Now >= own.nominateAt:
		own.nominateAt, own.hasYielded = 0, true
		return Nominate
	case e.isCampaignDue(view):
		return e.startCampaign(view)
	case view.Now >= own.repeatAt && e.IsCampaigning(view):
		own.repeatAt = view.Now + roundTime
		return Repeat
	}
	return Ignore
}

// getDeadline returns when the leader counts as failed. It backs off when elections take longer than the
// timeout, as on slow disks.
func (e *Machine) getDeadline(view *View) time.Duration {
	return e.getExpiry(view, e.lastContact)
}

func (e *Machine) hasLease(view *View) bool {
	return e.HasLeader(view.Now, view.Term) && view.Now < e.getExpiry(view, e.lastPrompt)-leaseMargin
}

func (e *Machine) getExpiry(view *View, lastMessage time.Duration) time.Duration {
	backoff := time.Duration(min(max(e.failedTermCount-1, 0), maxBackoffSteps)) * CampaignWindow
	return min(lastMessage+Timeout, e.lastProgress+stallTimeout+view.BlockGap) + backoff
}
