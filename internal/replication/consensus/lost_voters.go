package consensus

import (
	"fmt"
	"slices"
)

// isLost reports whether a quorum need not wait for replica, because that has no log. Either it has answered so,
// or it is in CoreConfig.LostVoters and has sent no message to this process.
func (c *Core) isLost(replica uint32) bool {
	return c.recovery.isLost[replica] || slices.Contains(c.silentLostVoters, replica)
}

// revokeLostVoter ends the effect of CoreConfig.LostVoters for the sender of a message.
func (c *Core) revokeLostVoter(sender uint32) {
	c.silentLostVoters = slices.DeleteFunc(c.silentLostVoters, func(voter uint32) bool { return voter == sender })
}

// getLostVoterWarning returns Status.LostVoterWarning. An index is never reused, so that of a removed voter is harmless.
func (c *Core) getLostVoterWarning() string {
	var silent []uint32
	for _, voter := range c.config.LostVoters {
		switch {
		case c.position.Membership.GetMember(voter).Role == RoleNone:
		case slices.Contains(c.silentLostVoters, voter):
			silent = append(silent, voter)
		default:
			return fmt.Sprintf("--lost-voters names replica %d, which has run since; restart without it, or an old disk can lose writes at a later start", voter)
		}
	}
	if len(silent) == 0 {
		return ""
	}
	return fmt.Sprintf("--lost-voters names the voters %v, so an old disk can lose writes that they have; use `member replace` or `member remove` for them", silent)
}
