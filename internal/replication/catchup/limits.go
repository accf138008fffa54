package catchup

import "time"

const (
	// initialWindowBytes and MaxWindowBytes bound the entries that a catch-up has requested and not received.
	initialWindowBytes = 256 << 10
	// MaxWindowBytes is the largest window.
	MaxWindowBytes = 8 << 20
	// maxPageCount is the number of fetches that share a large window.
	maxPageCount = 4
	// MaxPageBytes bounds the size at which a response to a fetch ends.
	MaxPageBytes = MaxWindowBytes / maxPageCount
	// fetchTimeout is the least time that a replica waits for a page before it asks another peer.
	// A response that arrives later is still used.
	fetchTimeout = 600 * time.Millisecond
)

// fetchLimits fits the window and the timeout of one catch-up to the link. Nothing cancels a response,
// so each timeout on a narrow link adds a copy that delays the others. Its zero value is the start of a catch-up.
type fetchLimits struct {
	windowBytes int
	timeout     time.Duration
}

func (l *fetchLimits) getWindowBytes() int { return max(l.windowBytes, initialWindowBytes) }

func (l *fetchLimits) getPageCount() int {
	return min(l.getWindowBytes()/initialWindowBytes, maxPageCount)
}

func (l *fetchLimits) getPageBytes() int { return l.getWindowBytes() / l.getPageCount() }

// getTimeout returns how long the next page may take, from its request or from the previous page.
func (l *fetchLimits) getTimeout() time.Duration { return max(l.timeout, fetchTimeout) }

// addWindow takes the time from the first request of the page that filled the window to its arrival. That includes the waits
// for dead peers, and so the timeout at most doubles.
func (l *fetchLimits) addWindow(duration, roundTrip time.Duration) {
	if duration < fetchTimeout+5*roundTrip && l.windowBytes < MaxWindowBytes {
		l.windowBytes, duration = 2*l.getWindowBytes(), 2*duration
	}
	l.timeout = min(max(roundTrip+3*duration/time.Duration(l.getPageCount()), l.getTimeout()/2), 2*l.getTimeout())
}
