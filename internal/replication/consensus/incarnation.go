package consensus

import "slices"

// This file changes the Raft id of a replica that has lost data.

// setIncarnation restarts the library under another id, which has never voted.
func (c *Core) setIncarnation(incarnation uint32) {
	c.stopRaft()
	state := c.disk.state
	state.Incarnation, state.Vote = incarnation, 0
	c.disk.setState(state)
}

// abandonIncarnation stops using the Raft id permanently. The log stays valid.
func (c *Core) abandonIncarnation() {
	c.config.Logger.Warn("rejoining under a new raft id", "incarnation", c.disk.state.Incarnation)
	c.setIncarnation(0)
	c.startRecovery()
}

// updateIncarnation reconciles the id on disk with c.position, whose last
// entries applied joins.
func (c *Core) updateIncarnation(joins []join) {
	r := &c.recovery
	current := c.position.Membership.GetMember(c.config.Self).Incarnation
	if r.isJoining && slices.Contains(joins, join{replica: c.config.Self, replaces: current - 1, token: r.token}) {
		c.config.Logger.Info("joined under a new raft id", "incarnation", current)
		c.setIncarnation(current)
		r.isJoining, r.isConfirmed = false, true
	} else if stored := c.disk.state.Incarnation; !r.isJoining && (stored < current || stored > current && stored > c.listVoterSets().newest.GetMember(c.config.Self).Incarnation) {
		// An incarnation that the whole log has not created is that of another replica's disk.
		c.abandonIncarnation()
	}
}
