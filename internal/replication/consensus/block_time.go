package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// blockTime compares the timestamps of blocks with the local clock, whatever their sender says about its
// own clock or about their commit. See journal/block-time.md.
//
// Invariants:
//   - No entry enters the log while it is stamped more than ClockTolerance ahead. Timestamps never
//     decrease, so such a block would stop execution until its time.
//   - Every block above lateIndex entered the log at most MaxClockLag after its timestamp.
type blockTime struct {
	lateIndex uint64
	// futureTimestamp is that of the last block that was refused as too early in this term, or 0.
	futureTimestamp int64
	// invalidTerm is the term of the last append with wrong stamps, or 0 once a timely block has entered the log.
	invalidTerm uint64
}

// GetLateIndex returns the highest index at which a block may have reached this replica more than
// MaxClockLag after its timestamp. It is valid for the entries up to GetPosition.
func (c *Core) GetLateIndex() uint64 {
	return c.blockTime.lateIndex
}

// getBlockTimestamp returns the stamp of an entry that decodeMessage or this replica has produced.
func getBlockTimestamp(entry *raftpb.Entry) (timestamp int64, isBlock bool) {
	decoded, _ := decodeCommand(entry) // An error leaves the kind commandNone.
	return decoded.timestamp, decoded.isBlock()
}

// cutFutureBlocks returns the entries before the first one that is stamped too far ahead.
func (c *Core) cutFutureBlocks(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if timestamp, isBlock := getBlockTimestamp(entry); isBlock && c.now.getClockOffset(timestamp) > ClockTolerance {
			c.blockTime.futureTimestamp = timestamp
			return entries[:index]
		}
	}
	return entries
}

// isWaitingForClock reports whether a fetch would return a block that has been refused.
func (c *Core) isWaitingForClock() bool {
	return c.now.getClockOffset(c.blockTime.futureTimestamp) > ClockTolerance
}

// checkStamps reports whether an append may enter the log, and notes a leader whose stamps are wrong. Only
// its newest block must be recent, since it also sends those of earlier terms and those that a follower has
// missed. A late block may enter, because an honest leader has such blocks after a stall.
func (c *Core) checkStamps(m *message) bool {
	count := len(m.entries)
	if count == 0 {
		return true
	}
	last, hasFutureBlock := m.entries[count-1], len(c.cutFutureBlocks(m.entries)) < count
	if hasFutureBlock || last.GetTerm() == m.term && last.GetIndex() >= m.senderCommit && c.isLate(last) {
		c.blockTime.invalidTerm = m.term
	}
	return !hasFutureBlock
}

func (c *Core) isLate(entry *raftpb.Entry) bool {
	timestamp, isBlock := getBlockTimestamp(entry)
	return isBlock && c.now.getClockOffset(timestamp) < -MaxClockLag
}

// recordArrival takes the entries that enter the log, which replace those from their first index on.
func (c *Core) recordArrival(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	b := &c.blockTime
	b.lateIndex = min(b.lateIndex, entries[0].GetIndex()-1)
	for _, entry := range slices.Backward(entries) {
		if c.isLate(entry) {
			b.lateIndex = entry.GetIndex()
			return
		}
		if _, isBlock := getBlockTimestamp(entry); isBlock {
			b.invalidTerm = 0
		}
	}
}
