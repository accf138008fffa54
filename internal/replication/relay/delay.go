package relay

import "time"

const (
	// slowLinkMargin is how much a link's round trip may exceed the baseline before the link is slow. It
	// is well above the differences between sites. A slow link must get within recoveryMargin.
	slowLinkMargin = 200 * time.Millisecond
	recoveryMargin = 150 * time.Millisecond
	// recoveryPeriod is the time for which the round trips of a slow link must stay short.
	recoveryPeriod = 2 * time.Second
	// The baseline is the shortest round trip of any link in the current and the previous baselinePeriod.
	// A replica whose links all become slow has that long to find a fast extra link.
	baselinePeriod = 5 * time.Second
	// A router runs at least every runInterval, so a gap of minPause shows that its own process was late.
	runInterval = 100 * time.Millisecond
	minPause    = 150 * time.Millisecond
)

// timestamp counts milliseconds on one router's clock, from 1. Only that router interprets it.
type timestamp uint64

// echo returns a timestamp to its router, which computes the round trip from it. It is zero if absent.
type echo struct {
	timestamp timestamp
	// heldMilliseconds is the time from the arrival of the timestamp to the departure of the echo.
	heldMilliseconds uint64
}

// linkDelay classifies one link by its round trips. Those include the time for which a status waits for
// the peer's CPU. A link is slow until it has shown a short round trip.
type linkDelay struct {
	isFast bool
	// slowedAt is when isFast last became false.
	slowedAt time.Time
	// roundTrip is the newest measurement, and wasLate means that it exceeded the margin.
	roundTrip time.Duration
	wasLate   bool
	// echoDueAt, unless zero, is when the peer of a monitored link should have sent an echo. A late
	// one does not count while the link is fast.
	echoDueAt time.Time
	// recoveryAt is the earliest time at which a slow link becomes fast.
	recoveryAt time.Time
	// unechoed is the oldest timestamp of the peer that awaits its echo, or 0. It arrived at unechoedAt.
	// The oldest has waited longest for a process that runs in bursts.
	unechoed   timestamp
	unechoedAt time.Time
}

// delayMeter holds what the measurements of all links share.
type delayMeter struct {
	origin time.Time
	// shortest and previousShortest are the minima of the two baseline periods.
	shortest, previousShortest time.Duration
	periodEnd                  time.Time
	// ranAt is the router's last activity, and resumedAt the end of its last pause, which lasted for pause.
	ranAt, resumedAt time.Time
	pause            time.Duration
}

func newDelayMeter(now time.Time) delayMeter {
	return delayMeter{origin: now.Add(-time.Millisecond), periodEnd: now.Add(baselinePeriod), ranAt: now}
}

func (m *delayMeter) recordActivity(now time.Time) {
	if now.Sub(m.ranAt) >= minPause {
		m.resumedAt, m.pause = now, now.Sub(m.ranAt)
	}
	m.ranAt = now
}

// getRecentPause returns the length of a pause that has just ended, or 0. A message that is sent then has
// waited for that long, although no link shows it yet.
func (m *delayMeter) getRecentPause(now time.Time) time.Duration {
	if m.recordActivity(now); now.Sub(m.resumedAt) < runInterval/2 {
		return m.pause
	}
	return 0
}

func (m *delayMeter) getTimestamp(now time.Time) timestamp {
	return timestamp(now.Sub(m.origin).Milliseconds())
}

func (m *delayMeter) getBaseline() time.Duration { return min(m.shortest, m.previousShortest) }

func (m *delayMeter) updateBaseline(now time.Time, roundTrip time.Duration) {
	if now.After(m.periodEnd) {
		m.previousShortest, m.shortest, m.periodEnd = m.shortest, roundTrip, now.Add(baselinePeriod)
	}
	m.shortest = min(m.shortest, roundTrip)
}

func (d *linkDelay) takeEcho(now time.Time) (result echo) {
	if d.unechoed != 0 {
		result = echo{d.unechoed, uint64(now.Sub(d.unechoedAt).Milliseconds())}
	}
	d.unechoed = 0
	return result
}

// recordRoundTrip measures l with the timestamp and the echo of a status. Two late round trips in a row
// make it slow.
func (t *topology) recordRoundTrip(now time.Time, l *link, status *linkStatus) {
	if l.unechoed == 0 {
		l.unechoed, l.unechoedAt = status.timestamp, now
	}
	// An echo from the future answers an earlier process of this replica.
	current, echoed := t.meter.getTimestamp(now), status.echo.timestamp
	if !l.up || echoed == 0 || echoed > current {
		return
	}
	sentAt := t.meter.origin.Add(time.Duration(echoed) * time.Millisecond)
	elapsed := uint64(current - echoed)
	roundTrip := time.Duration(elapsed-min(status.echo.heldMilliseconds, elapsed)) * time.Millisecond
	margin := recoveryMargin
	if l.isFast {
		margin = slowLinkMargin
	}
	isLate := roundTrip > t.meter.getBaseline()+margin
	if !isLate || !l.isFast {
		l.echoDueAt = time.Time{}
	}
	// A late status may have waited for this process, or for a new connection.
	if isLate && sentAt.Add(time.Millisecond).Before(t.meter.resumedAt) {
		return
	}
	if l.roundTrip = roundTrip; isLate && sentAt.Add(time.Millisecond).Before(l.upAt) {
		return
	}
	t.meter.updateBaseline(now, roundTrip)
	switch {
	case isLate && (l.wasLate || !l.isFast):
		t.setFast(now, l, false)
		l.recoveryAt = now.Add(recoveryPeriod)
	case !isLate && l.wasLate && !l.isFast:
		// The last late measurement of an idle link may be old.
		l.recoveryAt, t.nextCheck = now.Add(recoveryPeriod), now
	case !isLate && !now.Before(l.recoveryAt):
		t.setFast(now, l, true)
	}
	l.wasLate = isLate
}

func (t *topology) setFast(now time.Time, l *link, isFast bool) {
	if isFast == l.isFast {
		return
	}
	if l.isFast, t.stale, t.nextCheck = isFast, true, now; !isFast {
		l.slowedAt = now
		t.alertUntil = getLater(t.alertUntil, now.Add(suspicionTimeout))
	}
}

// getOverdueTime returns when a monitored link is slow, because it is silent or an echo is missing. The
// packets of a slow link can arrive as regularly as ever.
func (t *topology) getOverdueTime(l *link) time.Time {
	allowance := t.meter.getBaseline() + slowLinkMargin
	overdueAt := l.heardAt.Add(suspicionTimeout)
	if !l.echoDueAt.IsZero() {
		overdueAt = getEarlier(overdueAt, l.echoDueAt.Add(allowance))
	}
	return getLater(overdueAt, getLater(l.monitoredAt, t.meter.resumedAt).Add(allowance))
}

// estimateRoundTrip returns the last measurement, or the time by which the next one is overdue.
func (l *link) estimateRoundTrip(now time.Time) time.Duration {
	if l.isMonitored && !l.echoDueAt.IsZero() {
		return max(l.roundTrip, now.Sub(l.echoDueAt))
	}
	return l.roundTrip
}

// isUndecided reports whether a working link needs more measurements to become fast or to stay slow.
func (l *link) isUndecided() bool { return l.up && !l.isFast && !l.wasLate }
