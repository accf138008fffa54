package flow

import "time"

// maxCommitStall is the longest stall for which the horizon makes room. Followers replace a leader that is silent for longer.
const maxCommitStall = time.Second

// commitStalls measures recurring periods in which no proposed block commits, as when the leader's links keep
// stalling. A block executes only after its commit, so slow execution causes none.
type commitStalls struct {
	proposedTimestamp, committedTimestamp int64
	// waitStart is the time of the last commit, or of the first proposal after all blocks had committed.
	waitStart time.Duration
	// last is the duration of the stall that ended at lastEnd, and recurring the shorter of that and the one before it.
	// Both are 0 once maxHorizon has passed without a stall.
	last, lastEnd, recurring time.Duration
	// total is the duration of all stalls that have ended.
	total time.Duration
}

func (s *commitStalls) addProposal(now time.Duration, timestamp int64) {
	if s.committedTimestamp >= s.proposedTimestamp {
		s.waitStart = now
	}
	s.proposedTimestamp = timestamp
}

// addCommit counts a wait of over minDuration as a stall.
func (s *commitStalls) addCommit(now, minDuration time.Duration, timestamp int64) {
	if timestamp = min(timestamp, s.proposedTimestamp); timestamp <= s.committedTimestamp {
		return
	}
	if s.waitStart-s.lastEnd > maxHorizon {
		s.last, s.recurring = 0, 0
	}
	if wait := now - s.waitStart; wait > minDuration {
		s.last, s.lastEnd, s.recurring = wait, now, min(wait, s.last, maxCommitStall)
		s.total += wait
	}
	s.committedTimestamp, s.waitStart = timestamp, now
}

// getStalledTime returns the duration of all stalls until now, including one that has not ended.
func (s *commitStalls) getStalledTime(now, minDuration time.Duration) time.Duration {
	if wait := now - s.waitStart; s.committedTimestamp < s.proposedTimestamp && wait > minDuration {
		return s.total + wait
	}
	return s.total
}

func (s *commitStalls) hasStalledSince(start, now, minDuration time.Duration) bool {
	return start < s.lastEnd || s.getStalledTime(now, minDuration) > s.total
}
