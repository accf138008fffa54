package election

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// staggerStep is the delay in which the number of campaigning voters doubles.
	staggerStep = 50 * time.Millisecond
	// roundTime is what a request and its responses usually need at most. A candidate repeats its unanswered
	// requests at that period, and pauses for as long after a failed pre-vote.
	roundTime = 200 * time.Millisecond
	// nominationDelay is the time that a pre-vote has to win after its first rejection for a longer log.
	// Other rejections arrive meanwhile.
	nominationDelay = roundTime / 2
	// laggingDelay lets the other voters campaign before one that lags or keeps pausing. That one must still campaign,
	// because it may have the only complete log.
	laggingDelay = time.Second
)

// schedule holds the earliest times of this replica's next campaign.
type schedule struct {
	// seed orders the voters. They derive it from values that all of them see: the term, or the clock in the
	// last pre-vote.
	seed uint64
	// postponedUntil applies to a campaign after a timeout, and nominationsFrom to one after a Nomination.
	postponedUntil, nominationsFrom time.Duration
}

// campaign is this replica's last pre-vote, and the vote that follows it.
//
// Voters grant any number of pre-votes, so two that overlap would split the real vote. The candidate with the
// shorter log or the later start therefore yields. If the connected voters are exactly a quorum, only the
// longest log can win, so a rejected candidate nominates the longest that it has heard of.
type campaign struct {
	// The pre-vote started at the wall clock startClock. Its window lasts until end.
	startClock int64
	end        time.Duration
	hasYielded bool
	// isForHandover is the result of Machine.MustHandOver.
	isForHandover bool
	// answered lists the voters that have responded to the current request. The others are asked again at repeatAt.
	answered []uint32
	repeatAt time.Duration
	// nominee has rejected the pre-vote for its log, which ends at nomineeLast. It is nominated at
	// nominateAt, unless that is 0.
	nominee     uint32
	nomineeLast EntryID
	nominateAt  time.Duration
}

// GetNominee returns the receiver of the action Nominate.
func (e *Machine) GetNominee() uint32 {
	return e.campaign.nominee
}

// HasAnswered reports whether voter has responded to the current request.
func (e *Machine) HasAnswered(voter uint32) bool {
	return slices.Contains(e.campaign.answered, voter)
}

// IsCampaigning reports whether this replica's own pre-vote or vote may still win.
func (e *Machine) IsCampaigning(view *View) bool {
	return view.Role == Candidate && view.Now < e.getDeadline(view) ||
		view.Role == PreCandidate && view.Now < e.campaign.end && !e.campaign.hasYielded
}

func (e *Machine) isCampaignDue(view *View) bool {
	start := max(e.getDeadline(view), e.schedule.postponedUntil)
	if view.IsLagging || view.Now < e.resumedAt+roundTime/2 {
		start += laggingDelay
	}
	return view.IsEligible && view.Now >= start && view.Now >= start+e.getStagger(view)
}

// getStagger returns this voter's delay. It is logarithmic in the voter's rank, so k failed voters at the
// front of the order cost log2(k+1) steps.
func (e *Machine) getStagger(view *View) time.Duration {
	getKey := func(replica uint32) uint64 {
		return rand.NewPCG(e.schedule.seed, uint64(replica)*0x9e3779b97f4a7c15).Uint64()
	}
	rank, ownKey := 0, getKey(e.self)
	for _, voter := range view.Voters {
		if getKey(voter) < ownKey && (voter != e.leader.Peer || e.leader.Term == 0) {
			rank++
		}
	}
	return time.Duration(math.Log2(float64(rank+1)) * float64(staggerStep))
}

func (e *Machine) startCampaign(view *View) Action {
	end := view.Now + CampaignWindow
	e.campaign = campaign{startClock: view.Wall, end: end, repeatAt: view.Now + roundTime}
	e.schedule = schedule{seed: uint64(view.Wall), postponedUntil: end + roundTime, nominationsFrom: end}
	if e.HasLeader(view.Now, view.Term) {
		// The other voters may be right to follow that leader, and may need this one's acknowledgements.
		e.schedule.postponedUntil += stallTimeout
	}
	return Campaign
}

// receiveRequest reports whether to deliver a pre-vote or a vote. The clock of a vote is checked too, because
// its candidate may have counted responses to a pre-vote from before its clock stepped.
func (e *Machine) receiveRequest(view *View, message *Message) bool {
	if message.Kind == PreVote && e.hasLease(view) || !e.acceptsClock(view, message) {
		return false
	}
	if message.Kind == Vote || message.Term <= view.Term || message.Last.Precedes(view.Last) {
		return true
	}
	own, next, clock := &e.campaign, &e.schedule, view.Wall+(message.ClockOffset-message.CampaignAge).Microseconds()
	if view.Last.Precedes(message.Last) || clock < own.startClock || (clock == own.startClock && message.Peer < e.self) {
		own.hasYielded = true
	}
	// Postponements do not adjoin, so candidates that cannot receive do not block the others.
	if view.Now >= next.postponedUntil+roundTime/2 {
		next.postponedUntil, next.seed = view.Now+CampaignWindow, uint64(clock)
	}
	next.nominationsFrom = max(next.nominationsFrom, view.Now+roundTime*3/2)
	return true
}

// receiveResponse reports whether to deliver the response to a pre-vote or a vote.
func (e *Machine) receiveResponse(view *View, message *Message) bool {
	own := &e.campaign
	isCurrent := message.Kind == PreVoteResponse && view.Role == PreCandidate || message.Kind == VoteResponse && view.Role == Candidate
	if isCurrent && !e.HasAnswered(message.Peer) {
		own.answered = append(own.answered, message.Peer)
	}
	if message.Kind == VoteResponse {
		return true
	}
	if isCurrent && message.IsRejection && view.Last.Precedes(message.Last) && own.nomineeLast.Precedes(message.Last) {
		own.nominee, own.nomineeLast, own.nominateAt = message.Peer, message.Last, cmp.Or(own.nominateAt, view.Now+nominationDelay)
	}
	return message.IsRejection || !own.hasYielded
}

// receiveNomination starts a campaign without the stagger, unless one with as long a log is running.
func (e *Machine) receiveNomination(view *View, message *Message) Action {
	if message.Term != view.Term || view.Role == Leader || !view.IsEligible || e.hasLease(view) {
		return Ignore
	}
	isForHandover := e.isLocalClockRefused(view)
	// A lagging voter starts an ordinary campaign after laggingDelay. With a refused clock it can win only for a
	// handover, which needs no execution.
	if view.IsLagging && !isForHandover {
		return Ignore
	}
	// An ordinary campaign with a refused clock cannot win, so it is no reason to wait.
	if view.Now < e.schedule.nominationsFrom && (!isForHandover || e.campaign.isForHandover) {
		return Ignore
	}
	action := e.startCampaign(view)
	e.campaign.isForHandover = isForHandover
	return action
}
