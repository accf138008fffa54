package consensus

import "time"

const (
	// initialFetchBytes and fetchBytes bound the size at which a response to a fetch ends.
	initialFetchBytes, fetchBytes = 256 << 10, 2 << 20
	// fetchTimeout is the least time that a replica waits before it asks another peer.
	// A response that arrives later is still used.
	fetchTimeout = 600 * time.Millisecond
)

// fetchLimits fits the size and the timeout of the fetches of one catch-up to the link. Nothing cancels a response,
// so each timeout on a narrow link adds a copy that delays the others. Its zero value is the start of a catch-up.
type fetchLimits struct {
	maxBytes int
	timeout  time.Duration
}

func (l *fetchLimits) getMaxBytes() int { return max(l.maxBytes, initialFetchBytes) }

func (l *fetchLimits) getTimeout() time.Duration { return max(l.timeout, fetchTimeout) }

// addResponse takes the time from the first request of some entries to their arrival. That includes the waits for
// dead peers, and so the timeout at most doubles. A short response with the sender's last entry ends the catch-up.
func (l *fetchLimits) addResponse(response *message, isLast bool, duration time.Duration) {
	byteCount := 0
	for _, entry := range response.entries {
		byteCount += len(entry.GetData())
	}
	if isLast && byteCount < initialFetchBytes {
		*l = fetchLimits{}
		return
	}
	// The link is idle for one round trip of each fetch.
	if duration < fetchTimeout+5*response.roundTrip && l.maxBytes < fetchBytes {
		l.maxBytes, duration = 2*l.getMaxBytes(), 2*duration
	}
	l.timeout = min(max(3*duration, l.getTimeout()/2), 2*l.getTimeout())
}
