package consensus

import (
	"math"
	"time"
)

const (
	// minUplinkBytes may be uncommitted before anything is known about the links.
	minUplinkBytes = 256 << 10
	// uplinkPeriod is the time constant of the committed bytes, and so the commit latency on saturated links.
	uplinkPeriod = time.Second
	// uplinkBlockCount blocks fill the window, so that none occupies a link for as long as an election timeout.
	uplinkBlockCount = 4
)

// uplinkWindow limits a leader's uncommitted payload bytes to minUplinkBytes plus those that have committed in about the
// last uplinkPeriod. The application limits the execution, but only commits show what the links and the logs' disks carry.
// It never anticipates spare bandwidth, and grows by each commit, as TCP's congestion window does in slow start.
//
// Times are monotonic. The zero value is that of a new term.
type uplinkWindow struct {
	// blocks are uncommitted, oldest first, and uncommittedBytes is the sum of their sizes.
	blocks           []uncommittedBlock
	uncommittedBytes int
	// committedBytes has decayed until updateTime.
	committedBytes float64
	updateTime     time.Duration
}

type uncommittedBlock struct {
	timestamp int64
	byteCount int
}

func (w *uplinkWindow) addProposal(timestamp int64, byteCount int) {
	w.blocks = append(w.blocks, uncommittedBlock{timestamp, byteCount})
	w.uncommittedBytes += byteCount
}

// update releases the blocks up to committedTimestamp.
func (w *uplinkWindow) update(now time.Duration, committedTimestamp int64) {
	w.committedBytes *= math.Exp(-float64(now-w.updateTime) / float64(uplinkPeriod))
	w.updateTime = now
	for ; len(w.blocks) > 0 && w.blocks[0].timestamp <= committedTimestamp; w.blocks = w.blocks[1:] {
		w.uncommittedBytes -= w.blocks[0].byteCount
		w.committedBytes += float64(w.blocks[0].byteCount)
	}
}

// getBlockLimit returns the payload bytes of the next block, or 0 until a whole block has room.
func (w *uplinkWindow) getBlockLimit() int {
	windowBytes := minUplinkBytes + int(w.committedBytes)
	if limit := windowBytes / uplinkBlockCount; w.uncommittedBytes+limit <= windowBytes {
		return limit
	}
	return 0
}
