package consensus

import (
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

const (
	// DefaultRetention is how much of the log before the newest checkpoint
	// stays available to lagging peers, in block time, unless that exceeds the size of the state.
	DefaultRetention = 90 * time.Minute
	// minRetention and minRetainedBytes stay however small the state is. A state sync has a fixed cost too.
	minRetention, minRetainedBytes = time.Minute, 64 << 20
	// MaxRetention bounds what holds can retain, in block time, so that
	// deleted content leaves the log within a known time.
	MaxRetention = 6 * time.Hour
	// compactionsPerRetention bounds the compactions within minRetention, or within a shorter retention.
	compactionsPerRetention = 4
)

// Retention chooses where to compact the log. It is not safe for concurrent use.
type Retention struct {
	duration time.Duration
	// tailIndex is the entry after which the log is no larger than the state.
	tailIndex uint64
	// spaceIndex, unless 0, is the entry up to which the disk needs the space of the log.
	spaceIndex uint64
	// nextCompaction is a block timestamp.
	nextCompaction int64
	// checkpoints are the candidates for the next base, oldest first.
	checkpoints []Position
	holds       map[*hold]struct{}
	// fetches holds each peer's last fetch.
	fetches map[uint32]hold
}

// hold retains the entries after index.
type hold struct {
	index uint64
	// expiry is the block timestamp at which the hold of a fetch ends.
	expiry int64
}

// NewRetention returns a Retention that keeps the given duration of blocks.
func NewRetention(duration time.Duration) *Retention {
	return &Retention{duration: duration, holds: map[*hold]struct{}{}, fetches: map[uint32]hold{}}
}

// getInterval returns the block time between two compactions, in microseconds.
func (r *Retention) getInterval() int64 {
	return min(r.duration, minRetention).Microseconds() / compactionsPerRetention
}

// AddHold retains the entries after position until release is called.
func (r *Retention) AddHold(position Position) (release func()) {
	added := &hold{index: position.Index}
	r.holds[added] = struct{}{}
	return func() { delete(r.holds, added) }
}

// AddFetch briefly retains the entries that a peer will fetch next.
func (r *Retention) AddFetch(fetch Fetch, committed Position) {
	r.fetches[fetch.response.peer] = hold{index: fetch.GetIndex(), expiry: committed.Timestamp + catchup.HoldTime.Microseconds()}
}

// AddCheckpoint records a durable checkpoint. It returns the base for
// raftlog.Log.Compact, which is current if every entry must stay. It returns
// false within getInterval after the last true, unless the disk needs the space, because each
// compaction delays the log's writes by three syncs.
func (r *Retention) AddCheckpoint(newest Position, current raftlog.Base) (raftlog.Base, bool) {
	r.checkpoints = append(r.checkpoints, newest)
	if newest.Timestamp < r.nextCompaction && r.spaceIndex == 0 {
		return current, false
	}
	r.nextCompaction = newest.Timestamp + r.getInterval()
	return r.chooseBase(newest, current), true
}

// addEarlierPositions records the checkpoint at which the process started, and positions before it in ascending
// order. It returns the base for raftlog.Log.Compact, as AddCheckpoint does.
func (r *Retention) addEarlierPositions(positions []Position, start Position, current raftlog.Base) raftlog.Base {
	r.checkpoints = slices.Concat(positions, []Position{start}, r.checkpoints)
	return r.chooseBase(start, current)
}

// chooseBase returns the newest candidate that no hold and no retention of the checkpoint newest needs, or
// current. It removes the candidates up to that one.
func (r *Retention) chooseBase(newest Position, current raftlog.Base) raftlog.Base {
	held := newest.Index
	for active := range r.holds {
		held = min(held, active.index)
	}
	for peer, fetch := range r.fetches {
		if fetch.expiry < newest.Timestamp || fetch.index < current.Index {
			delete(r.fetches, peer)
		} else {
			held = min(held, fetch.index)
		}
	}
	for index, checkpoint := range slices.Backward(r.checkpoints) {
		age := newest.Timestamp - checkpoint.Timestamp
		isExpired := age >= r.duration.Microseconds() || age >= minRetention.Microseconds() && checkpoint.Index <= r.tailIndex
		// It is the first candidate from spaceIndex on, or else the newest.
		needsSpace := r.spaceIndex != 0 && (index == 0 || r.checkpoints[index-1].Index < r.spaceIndex)
		if needsSpace || age >= MaxRetention.Microseconds() || isExpired && checkpoint.Index <= held {
			r.checkpoints = r.checkpoints[index+1:]
			return checkpoint.toBase()
		}
	}
	return current
}
