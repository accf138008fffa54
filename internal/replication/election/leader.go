package election

import "time"

const (
	// A message of the leader is late if it takes over minDelayLimit longer than the baseline, plus
	// delayLimitPerReplica for each replica, since a larger relay tree is deeper and busier. A block crosses
	// the leader's links five times on its way to a read, so maxDelayLimit keeps that within 2.5 seconds.
	minDelayLimit        = 250 * time.Millisecond
	maxDelayLimit        = 500 * time.Millisecond
	delayLimitPerReplica = 250 * time.Microsecond
	// baselineTimeout is the time after which a lasting delay becomes the baseline. It allows one campaign,
	// which fails if the voter's own links or all links are slow.
	baselineTimeout = Timeout + CampaignWindow + roundTime/2
	// maxBaselineTimeout replaces it while campaigns use links as fast as the baseline.
	maxBaselineTimeout = baselineTimeout + 2*CampaignWindow
	// baselineWeight is the number of messages over which the baseline follows a drift.
	baselineWeight = 64
)

// LeaderInfo describes the last message of the leader with the highest term. Its Term is 0 before the first.
type LeaderInfo struct {
	Peer    uint32
	Term    uint64
	HeardAt time.Duration
}

type leaderState struct {
	LeaderInfo
	// commit is the highest commit index that the leader has announced, first at commitAt.
	commit   uint64
	commitAt time.Duration
	baseline delayBaseline
	// clockValidAt is the time of its first message after a silence, or of the last whose clock was valid apart from the delay.
	clockValidAt time.Duration
}

// GetLeader returns the last known leader, which may have failed.
func (e *Machine) GetLeader() LeaderInfo {
	return e.leader.LeaderInfo
}

// HasLeader reports whether another replica leads term or a later one, and was heard within Timeout.
func (e *Machine) HasLeader(now time.Duration, term uint64) bool {
	return e.leader.Term >= max(term, 1) && now < e.leader.HeardAt+Timeout
}

// receiveFromLeader reports whether to deliver an append or a heartbeat.
func (e *Machine) receiveFromLeader(view *View, message *Message) bool {
	leader := &e.leader
	if message.Term < max(view.Term, leader.Term) {
		return true // The library tells the sender of the later term.
	}
	if message.Term > leader.Term {
		leader.baseline = delayBaseline{clockOffset: message.ClockOffset, roundTrip: message.RoundTrip}
	}
	if !e.HasLeader(view.Now, message.Term) || message.ClockOffset <= ClockTolerance && message.ClockOffset+message.RoundTrip >= -MaxClockLag {
		leader.clockValidAt = view.Now
	}
	if message.Term > leader.Term || message.Commit > leader.commit {
		e.recordProgress(view, message)
	}
	leader.LeaderInfo = LeaderInfo{Peer: message.Peer, Term: message.Term, HeardAt: view.Now}
	isValid, limit, delay := message.HasValidClock() && !message.HasFalseStamps, getDelayLimit(view), time.Duration(0)
	if isValid {
		delay = leader.baseline.addMessage(view.Now, message, limit)
	}
	if isValid && delay <= limit {
		e.lastContact = view.Now
	}
	isPrompt := isValid && delay <= limit/2
	if isPrompt {
		e.lastPrompt = view.Now
	}
	overdue := view.Now - e.getDeadline(view)
	if overdue < 0 {
		e.schedule.seed = message.Term
	}
	switch {
	case e.hasLease(view):
		return true
	case view.Now < e.campaign.end && message.Term == view.Term:
		return false // The message would end this replica's pre-vote.
	case isPrompt || message.Kind == Heartbeat:
		return true
	}
	// An append would put a candidate's log behind this one.
	if overdue < 0 {
		return view.Now >= leader.baseline.campaignEnd
	}
	return overdue >= maxBaselineTimeout-Timeout
}

// recordProgress takes a message with a new term or commit index. A leader that is being cut off commits a few old entries whenever
// a route returns. So after a stall that has ended the lease, the first commit counts only for the time that its entries cover.
func (e *Machine) recordProgress(view *View, message *Message) {
	leader, progress := &e.leader, view.Now
	if message.Term == leader.Term && view.Now-leader.commitAt >= stallTimeout+view.BlockGap-leaseMargin {
		const maxEntryCount = 1 << 10 // It keeps the product from overflowing.
		progress = min(progress, e.lastProgress+time.Duration(min(message.Commit-leader.commit, maxEntryCount))*view.BlockGap)
	}
	leader.commit, leader.commitAt, e.lastProgress = message.Commit, view.Now, progress
}

func getDelayLimit(view *View) time.Duration {
	return min(minDelayLimit+time.Duration(view.ReplicaCount)*delayLimitPerReplica, maxDelayLimit)
}

// observeCampaign takes a message of any campaign. If its links are fast, the delay is the leader's alone,
// and must not become the baseline: that would renew the leases and put the candidate's log behind.
func (e *Machine) observeCampaign(view *View, message *Message) {
	if baseline := &e.leader.baseline; message.RoundTrip <= baseline.roundTrip+getDelayLimit(view) {
		baseline.campaignEnd = view.Now + CampaignWindow + roundTime
	}
}

// delayBaseline notices that the leader's messages have begun to arrive late. The clock offset of a message
// includes its delay, and a fall of that offset needs no synchronized clocks. A delay toward the leader, or
// a leader that waits for its CPU, shows only in the round trips of the message's links.
type delayBaseline struct {
	clockOffset, roundTrip time.Duration
	// updatedAt is the time of the last message that was not late.
	updatedAt time.Duration
	// campaignEnd is when the last campaign over fast links should have ended.
	campaignEnd time.Duration
}

// addMessage returns by how much the delay of message, or half its round trip, exceeds the baseline. The
// baseline follows the messages for which that is within limit.
func (b *delayBaseline) addMessage(now time.Duration, message *Message, limit time.Duration) time.Duration {
	offset, roundTrip := message.ClockOffset, message.RoundTrip
	delay := max(b.clockOffset-offset, (roundTrip-b.roundTrip)/2)
	switch {
	case now >= min(max(b.updatedAt+baselineTimeout, b.campaignEnd), b.updatedAt+maxBaselineTimeout):
		// The round trip may not show the whole delay yet, and must not start a second timeout.
		b.clockOffset, b.roundTrip, delay = offset, max(roundTrip, b.roundTrip+2*(b.clockOffset-offset)), 0
	case delay > limit:
		return delay
	default:
		b.clockOffset = max(offset, b.clockOffset+(offset-b.clockOffset)/baselineWeight)
		b.roundTrip += (roundTrip - b.roundTrip) / baselineWeight
	}
	b.updatedAt = now
	return delay
}
