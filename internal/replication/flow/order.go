package flow

import (
	"container/heap"
	"slices"
	"time"
)

// The leader learns that a block defers a write only when it has executed that block, and has proposed others by then. A write
// in those that supersedes the deferred one would get it rejected, although both arrived in order. So a superseding write is held
// in the queue, with the later writes of its account, while an unexecuted block has a write of that account. All other writes
// stay pipelined.

// maxHold is how long an unexecuted block holds writes. It is above the time of a full window and below burstWait,
// so that a leader whose execution lags causes no refusal.
const maxHold = time.Second

// unexecutedBlock is a result of TakeBlock.
type unexecutedBlock struct {
	takeTime time.Time
	// timestamp is 0 before AddProposal.
	timestamp int64
	// accountHashes has an element for each write. Few blocks are searched, so the first search sorts it.
	accountHashes []uint64
	isSorted      bool
	// isTermStart means that this stands for all blocks of earlier terms, and so for every account. Its timestamp is that of the first
	// block of the term, and its takeTime that of the first with writes.
	isTermStart bool
}

func (b *unexecutedBlock) hasAccount(accountHash uint64) bool {
	if !b.isSorted {
		slices.Sort(b.accountHashes)
		b.isSorted = true
	}
	_, isFound := slices.BinarySearch(b.accountHashes, accountHash)
	return isFound || b.isTermStart
}

// AddProposal gives the timestamp of the block with the last result of TakeBlock.
func (q *Queue) AddProposal(timestamp int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if last := len(q.unexecuted) - 1; last >= 0 && q.unexecuted[last].timestamp == 0 {
		q.unexecuted[last].timestamp = timestamp
	}
}

// ReportExecution says that AddDeferred has received the deferred writes of all blocks up to timestamp.
func (q *Queue) ReportExecution(timestamp int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unexecuted = slices.DeleteFunc(q.unexecuted, func(block *unexecutedBlock) bool { return block.timestamp != 0 && block.timestamp <= timestamp })
}

// HasReleasedWrites reports whether a write has been deferred since the last block, or one that it omitted is no longer held. The next
// block should then follow at once, because such a write would otherwise take a block interval for each of its blocks.
func (q *Queue) HasReleasedWrites() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasNewDeferrals || q.firstHeld != nil && !q.mayOvertake(q.firstHeld)
}

// startBlock returns an empty block, and ends the holds of those above maxHold.
func (q *Queue) startBlock(now time.Time) *unexecutedBlock {
	if len(q.unexecuted) > 0 && q.unexecuted[0].takeTime.IsZero() {
		q.unexecuted[0].takeTime = now
	}
	q.unexecuted = slices.DeleteFunc(q.unexecuted, func(block *unexecutedBlock) bool { return now.Sub(block.takeTime) >= maxHold })
	q.firstHeld, q.hasNewDeferrals = nil, false
	return &unexecutedBlock{takeTime: now}
}

// mayOvertake reports whether queued may supersede a write that an unexecuted block will defer.
func (q *Queue) mayOvertake(queued *entry) bool {
	return queued.isSuperseding && slices.ContainsFunc(q.unexecuted, func(block *unexecutedBlock) bool { return block.hasAccount(queued.accountHash) })
}

// heldEntries are those that one block omits. They are out of the heap only while it is filled. The zero value is empty.
type heldEntries struct {
	entries       []*entry
	accountHashes map[uint64]bool
}

func (h *heldEntries) hasAccountOf(queued *entry) bool { return h.accountHashes[queued.accountHash] }

// takeFirst holds the first entry of source.
func (h *heldEntries) takeFirst(source *entryHeap) {
	first := (*source)[0]
	heap.Pop(source)
	if h.accountHashes == nil {
		h.accountHashes = map[uint64]bool{}
	}
	first.wasHeld = true
	h.accountHashes[first.accountHash] = true
	h.entries = append(h.entries, first)
}

func (h *heldEntries) returnTo(destination *entryHeap) {
	for _, held := range h.entries {
		heap.Push(destination, held)
	}
}
