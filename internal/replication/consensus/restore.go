package consensus

import "slices"

// restore moves the Core to a position that the application has reached without the log. The library
// is stopped meanwhile, and starts again from the durable state.
type restore struct {
	// installing is the position that the running or next reset of the log installs, and
	// requested the argument of a Restore call that has not begun.
	installing, requested Position
}

// Restore continues from a position that the application has reached without
// this log, as by state sync. Sources are peers that retain the log after it.
func (c *Core) Restore(position Position, sources ...uint32) {
	// No replica accepts entries from a non-voter.
	syncSources := slices.DeleteFunc(slices.Clone(sources), func(source uint32) bool {
		return position.Membership.GetMember(source).Role != RoleVoter
	})
	c.catchUp.Restart(slices.Clone(sources), syncSources)
	if position.Index > max(c.position.Index, c.restore.requested.Index) {
		c.restore.requested = position
		c.stopRaft()
	}
}

// resume takes the next step toward a running library instance, and reports
// whether there was one. No instance is running and no write is queued.
func (c *Core) resume() bool {
	if position := c.restore.requested; position.Index > c.position.Index {
		c.installPosition(position)
		return true
	}
	if c.position.Index == 0 {
		return false
	}
	c.cacheMembership()
	if state := c.disk.state; state.Term < c.position.CommitTerm {
		state.Term, state.Vote = c.position.CommitTerm, 0
		c.disk.setState(state)
		return true
	}
	c.startRaft()
	c.updateIncarnation(nil)
	return true
}

// installPosition moves c.position forward. It keeps the log if that has the
// position's entry, since the later entries may have been acknowledged.
func (c *Core) installPosition(position Position) {
	c.disk.state.Commit = max(c.disk.state.Commit, position.Index)
	if c.hasDurableEntry(position.getEntryID()) {
		c.position, c.raft.windowSizes = position, nil
		c.fail(c.raft.storage.Compact(position.Index))
		return
	}
	c.restore.installing = position
	if c.disk.state.Term < position.CommitTerm {
		c.disk.state.Term, c.disk.state.Vote = position.CommitTerm, 0
	}
	c.disk.next.batch.Reset, c.disk.next.required = new(position.toBase()), true
}
