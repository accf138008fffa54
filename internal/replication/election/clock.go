package election

import "time"

// clockReading compares another voter's clock with the local one.
type clockReading struct {
	isKnown bool
	peer    uint32
	// offset and roundTrip are those of a Message. It arrived when View.Wall exceeded View.Now by wallOrigin µs.
	offset, roundTrip time.Duration
	wallOrigin        int64
}

// clockReadings holds the last reading of the two voters that were heard most recently, newest first. If both
// contradict the local clock, that is the one wrong clock of the fault model, and a quorum may still need this voter.
//
// They affect only elections. A voter can forge them, so no timestamp is stored or signed because of them.
// See journal/bugs/wrong-clock-blocked-elections.md.
type clockReadings [2]clockReading

func getWallOrigin(view *View) int64 {
	return view.Wall - view.Now.Microseconds()
}

func isValidOffset(offset time.Duration) bool {
	return offset <= ClockTolerance && offset >= -MaxClockLag
}

// getOffset accounts for steps of the local clock since the reading.
func (r *clockReading) getOffset(view *View) time.Duration {
	return r.offset - time.Duration(getWallOrigin(view)-r.wallOrigin)*time.Microsecond
}

// isInvalid reports whether this voter would refuse the peer's clock.
func (r *clockReading) isInvalid(view *View) bool {
	return r.isKnown && !isValidOffset(r.getOffset(view))
}

// refusesLocalClock reports whether the peer would refuse this voter's clock, even without the delay of its message.
func (r *clockReading) refusesLocalClock(view *View) bool {
	offset := r.getOffset(view)
	return r.isKnown && (offset > MaxClockLag || offset+r.roundTrip < -ClockTolerance)
}

// observeClock takes a message whose clock was read just before it was sent.
func (e *Machine) observeClock(view *View, message *Message) {
	readings := &e.clocks
	if readings[0].peer != message.Peer {
		readings[1] = readings[0]
	}
	readings[0] = clockReading{isKnown: true, peer: message.Peer, offset: message.ClockOffset, roundTrip: message.RoundTrip, wallOrigin: getWallOrigin(view)}
	if !readings[0].isInvalid(view) && !readings[0].refusesLocalClock(view) {
		readings[1], e.campaign.isForHandover = clockReading{}, false
	}
}

// acceptsClock reports whether the clock of a candidate is no reason to ignore it.
func (e *Machine) acceptsClock(view *View, message *Message) bool {
	return message.HasValidClock() || message.IsForHandover || e.clocks[0].isInvalid(view) && e.clocks[1].isInvalid(view)
}

// acceptsTransferClock reports whether the leader's clock is no reason to ignore a Transfer. A voter whose clock is too far
// ahead would depose the leader and get no vote. If another transfer has failed, it is probably the leader's clock that is behind.
func acceptsTransferClock(message *Message) bool {
	isLocalClockAhead := message.ClockOffset+message.RoundTrip < -ClockTolerance
	return message.IsForHandover || message.HasValidClock() && (!isLocalClockAhead || message.IsRetry)
}

func (e *Machine) isLocalClockRefused(view *View) bool {
	return e.clocks[0].refusesLocalClock(view) && e.clocks[1].refusesLocalClock(view)
}

// MustHandOver reports whether this replica was nominated for its log although its clock is wrong. Its requests then
// have IsForHandover. As a leader it must propose no block, and transfer the leadership once another voter has its log.
func (e *Machine) MustHandOver() bool {
	return e.campaign.isForHandover
}

// HasWrongClock reports whether the clock of the current leader has been invalid here for longer than the other
// voters need to replace a leader whose own clock is wrong.
func (e *Machine) HasWrongClock(now time.Duration, term uint64) bool {
	return e.HasLeader(now, term) && e.leader.HeardAt > e.leader.clockValidAt+maxBaselineTimeout
}
