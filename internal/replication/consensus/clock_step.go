package consensus

import (
	"fmt"
	"time"
)

// stepConfirmationTime is how long a forward step of the clock must last before a sole voter stamps a block with
// it. A smaller step is accepted at once, because undoing it stops the cluster for less than that time.
const stepConfirmationTime = 30 * time.Second

// clockStep protects a cluster of one voter, whose clock no other voter checks. Timestamps never decrease, so one
// block from the future stops it until that time. See journal/bugs/clock-step-halted-a-sole-voter.md.
type clockStep struct {
	// acceptedOrigin is the greatest accepted wall clock at the monotonic time 0, in microseconds. So the
	// correction of a step back is no step forward.
	acceptedOrigin int64
	// steppedAt is the monotonic time of the step that is not yet accepted.
	steppedAt time.Duration
	// size is the size of that step, or 0 without one.
	size time.Duration
}

func getWallOrigin(now Time) int64 {
	return now.Wall - now.Monotonic.Microseconds()
}

// update takes each reading of the clocks.
func (s *clockStep) update(now Time) {
	size := Time{Wall: s.acceptedOrigin}.getClockOffset(getWallOrigin(now))
	if size > stepConfirmationTime && (s.size == 0 || now.Monotonic < s.steppedAt+stepConfirmationTime) {
		if s.size == 0 {
			s.steppedAt = now.Monotonic
		}
		s.size = size
		return
	}
	*s = clockStep{acceptedOrigin: max(s.acceptedOrigin, getWallOrigin(now))}
}

// awaitsClock reports whether this replica is the only voter, and must not lead with its present clock.
func (c *Core) awaitsClock() bool {
	return c.isSoleVoter() && (c.clockStep.size > 0 || c.isClockBehindLog())
}

func (c *Core) isClockBehindLog() bool {
	return c.now.getClockOffset(c.position.Timestamp) > MaxClockLag
}

// getClockFault returns Status.ClockFault.
func (c *Core) getClockFault() string {
	switch {
	case c.isSoleVoter() && c.clockStep.size > 0:
		return fmt.Sprintf("the clock has stepped %v ahead; the only voter accepts that after %v, or after a restart",
			c.clockStep.size.Round(time.Second), stepConfirmationTime)
	case c.isClockBehindLog():
		return fmt.Sprintf("the last block is stamped %s, which is ahead of the clock; no block is executed until then",
			time.UnixMicro(c.position.Timestamp).UTC().Format(time.RFC3339))
	case c.position.Membership.GetMember(c.config.Self).Role == RoleVoter && c.election.HasWrongClock(c.now.Monotonic, c.disk.state.Term):
		return fmt.Sprintf("the clock is over %v ahead of the leader's or over %v behind it, so this voter does not sign every block", MaxClockLag, ClockTolerance)
	default:
		return ""
	}
}
