package consensus

import "time"

const (
	// delayTimeout is the time after which a delay counts as usual. It allows one campaign, which fails
	// if the follower's own links or all links are slow.
	delayTimeout = electionTimeout + campaignWindow + staggerStep/2
	// maxDelayTimeout replaces it while campaigns reach this voter promptly. Those may need a nomination.
	maxDelayTimeout = delayTimeout + 2*campaignWindow
	// usualOffsetWeight is the number of messages over which the usual offset follows a drift of the clocks.
	usualOffsetWeight = 64
)

// delayDetector notices that the leader's messages have begun to arrive late. A certificate crosses the
// leader's links four times, so a leader with slow links delays every write, although it is never silent.
// The clock offset of a message includes its delay, and a fall of that offset needs no synchronized clocks.
// See journal/fault-check.md.
type delayDetector struct {
	usualOffset time.Duration
	// lastPrompt is the monotonic time of the last message that was not delayed.
	lastPrompt time.Duration
	// campaignEnd is when the last prompt campaign should have ended.
	campaignEnd time.Duration
}

// addMessage reports whether a message with the clock offset took at most maxDelay longer than usual.
func (d *delayDetector) addMessage(now, offset, maxDelay time.Duration) (isPrompt bool) {
	switch {
	case offset > d.usualOffset || now >= min(max(d.lastPrompt+delayTimeout, d.campaignEnd), d.lastPrompt+maxDelayTimeout):
		d.usualOffset = offset
	case offset < d.usualOffset-maxDelay:
		return false
	default:
		d.usualOffset += (offset - d.usualOffset) / usualOffsetWeight
	}
	d.lastPrompt = now
	return true
}

// addCampaign keeps a delay from becoming usual during a campaign whose messages are prompt. The late
// appends would renew the leases and put the candidate's log behind.
func (d *delayDetector) addCampaign(now time.Duration) {
	d.campaignEnd = now + campaignWindow + staggerStep
}
