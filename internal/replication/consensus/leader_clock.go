package consensus

import (
	"cmp"
	"slices"
	"time"
)

// leaderClockSampleCount is the number of heartbeats that leaderClock keeps, which span 0.8 to 2 s.
const leaderClockSampleCount = 8

// ClockOffset is the difference between two clocks. The true one is within Uncertainty of Estimate.
type ClockOffset struct {
	Estimate, Uncertainty time.Duration
}

// leaderClock measures the leader's clock minus the local one, for Status alone. A heartbeat's delay is between 0 and
// the round trip of its path, so half of that is both the correction and the uncertainty. A heartbeat can also wait
// in a queue, which no round trip shows, so the least delayed of the recent ones counts.
type leaderClock struct {
	term uint64
	// samples is in order of arrival.
	samples []clockSample
}

type clockSample struct {
	// rawOffset is the leader's clock at sending minus the local clock on arrival.
	rawOffset, pathRoundTrip time.Duration
}

func (l *leaderClock) addHeartbeat(term uint64, sample clockSample) {
	if term != l.term {
		*l = leaderClock{term: term}
	}
	if len(l.samples) == leaderClockSampleCount {
		l.samples = slices.Delete(l.samples, 0, 1)
	}
	l.samples = append(l.samples, sample)
}

// getOffset returns the zero value before the first heartbeat of term.
func (l *leaderClock) getOffset(term uint64) ClockOffset {
	if term != l.term || len(l.samples) == 0 {
		return ClockOffset{}
	}
	best := slices.MaxFunc(l.samples, func(a, b clockSample) int { return cmp.Compare(a.rawOffset, b.rawOffset) })
	return ClockOffset{Estimate: best.rawOffset + best.pathRoundTrip/2, Uncertainty: best.pathRoundTrip / 2}
}
