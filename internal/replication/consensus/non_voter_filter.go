package consensus

// admitFromNonVoter reports whether a replica may handle m, whose sender is not assumed honest. Such a message may
// affect only what that sender receives, and its Raft id. See journal/bugs/non-voter-disturbed-ordering.md.
func (c *Core) admitFromNonVoter(m *message) bool {
	switch m.kind {
	case kindQuery, kindFetch:
		return true
	case kindJoin:
		return !c.hasPendingChange() // Joins are proposed first, so they could delay the sender's removal forever.
	case kindAppendResponse, kindHeartbeatResponse:
		m.isUnconfirmed = false // A change waits for each unconfirmed follower.
		return m.term == c.disk.state.Term && m.entry.Index <= c.disk.last.Index
	default:
		return false
	}
}
