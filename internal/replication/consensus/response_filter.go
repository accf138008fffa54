package consensus

import "time"

// responseFilter drops the responses of a follower that would tell the leader
// nothing new, which leaves one response for each block.
//
// A heartbeat response is also harmful while a block is in flight: the library
// answers it with an empty append. Responses arrive by column and appends leave
// by row, so each packet of responses would cost the leader a packet per row.
type responseFilter struct {
	// The last acknowledgement that was sent accepted index in term.
	term, index uint64
	// expiry is the monotonic time from which every response is sent again, in
	// case that acknowledgement or a later append was lost.
	expiry time.Duration
	// If the last response rejected rejectedIndex, it is not repeated before rejectionExpiry.
	rejectedIndex   uint64
	rejectionExpiry time.Duration
}

// isRedundant reports whether to drop the outgoing message m. An
// acknowledgement suppresses others for lifetime.
func (f *responseFilter) isRedundant(now time.Duration, m *message, lifetime time.Duration) bool {
	isRecent := m.term == f.term && now < f.expiry
	switch {
	case m.kind == kindHeartbeatResponse:
		return isRecent
	case m.kind != kindAppendResponse:
	case m.reject:
		// The leader probes next, and waits for each response. It repeats one probe without end if this
		// replica has lost an entry that it acknowledged, so a repeated rejection is left to the next heartbeat.
		if m.entry.Index == f.rejectedIndex && now < f.rejectionExpiry {
			return true
		}
		*f = responseFilter{rejectedIndex: m.entry.Index, rejectionExpiry: now + TickInterval}
	case isRecent && m.entry.Index == f.index:
		return true
	default:
		*f = responseFilter{term: m.term, index: m.entry.Index, expiry: now + lifetime}
	}
	return false
}
