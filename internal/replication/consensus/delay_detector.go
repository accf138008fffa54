package consensus

import "time"

const (
	// delayTimeout is the time after which a delay counts as usual. It allows one campaign, which fails
	// if the follower's own links or all links are slow.
	delayTimeout = electionTimeout + campaignWindow + staggerStep/2
	// maxDelayTimeout replaces it while campaigns reach this voter promptly. Those may need a nomination.
	maxDelayTimeout = delayTimeout + 2*campaignWindow
	// usualOffsetWeight is the number of messages over which the usual values follow a drift.
	usualOffsetWeight = 64
)

// delayDetector notices that the leader's messages have begun to arrive late. A certificate crosses the
// leader's links four times, so a leader with slow links delays every write, although it is never silent.
// The clock offset of a message includes its delay, and a fall of that offset needs no synchronized clocks.
// A delay toward the leader shows only in the round trips of the message's links.
// See journal/fault-check.md and journal/elections.md.
type delayDetector struct {
	usualOffset, usualRoundTrip time.Duration
	// lastPrompt is the monotonic time of the last message that was not delayed.
	lastPrompt time.Duration
	// campaignEnd is when the last prompt campaign should have ended.
	campaignEnd time.Duration
}

// addMessage reports whether the delay of a message with the clock offset, and half the round trip of its
// links, are at most maxDelay longer than usual.
func (d *delayDetector) addMessage(now, offset, roundTrip, maxDelay time.Duration) (isPrompt bool) {
	switch {
	case now >= min(max(d.lastPrompt+delayTimeout, d.campaignEnd), d.lastPrompt+maxDelayTimeout):
		// The round trip may not show the whole delay yet, and must not start a second timeout.
		d.usualOffset, d.usualRoundTrip = offset, max(roundTrip, d.usualRoundTrip+2*(d.usualOffset-offset))
	case offset < d.usualOffset-maxDelay || roundTrip > d.usualRoundTrip+2*maxDelay:
		return false
	default:
		d.usualOffset = max(offset, d.usualOffset+(offset-d.usualOffset)/usualOffsetWeight)
		d.usualRoundTrip += (roundTrip - d.usualRoundTrip) / usualOffsetWeight
	}
	d.lastPrompt = now
	return true
}

// addCampaign keeps a delay from becoming usual during a campaign whose messages are prompt. The late
// appends would renew the leases and put the candidate's log behind.
func (d *delayDetector) addCampaign(now time.Duration) {
	d.campaignEnd = now + campaignWindow + staggerStep
}
