package flow

import (
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// recoverySequenceOffset puts the write of a recovery key first in its block. After a write of one of its
	// account's signing keys, execution could defer it with the rest of the account.
	recoverySequenceOffset = math.MinInt64
	// deferredSequenceOffset puts a deferred write ahead of the forwarded ones with its backlogOffset.
	deferredSequenceOffset = math.MinInt64 / 2
)

// entry is a write in a Queue.
type entry struct {
	data              []byte
	allowance         work.Units
	hash, accountHash uint64
	isRecovery        bool
	// isSuperseding means that the write names earlier ones. wasHeld means that a block has omitted it; see order.go.
	isSuperseding, wasHeld bool
	// arrivalNumber orders the writes of a term by their first arrival, which a deferral does not change.
	arrivalNumber int64
	// The write is at index in request. duplicate links the other requests that wait for it.
	request   *request
	index     int
	duplicate *entry
	// previous is the entry that its account had queued before it, or nil.
	previous *entry
	// Entries are proposed in order of backlogOffset, rank and sequence. backlogOffset is 0 if the account
	// had no backlog, and otherwise grows with the work that the account had queued before.
	// rank is Queue.getRank, and never decreases within an account. It is 0 with either sequence offset.
	backlogOffset, rank, sequence int64
	// heapIndex is -1 once the entry has been removed.
	heapIndex int
}

func (e *entry) isRemoved() bool { return e.heapIndex < 0 }

// isLate reports whether every request for e has a deadline before receiptTime.
// The queue omits such a write, because its execution would only delay those that can still succeed.
func (e *entry) isLate(receiptTime time.Time) bool {
	for waiting := e; waiting != nil; waiting = waiting.duplicate {
		if deadline := waiting.request.origin.Deadline; deadline.IsZero() || !deadline.Before(receiptTime) {
			return false
		}
	}
	return true
}

// entryHeap implements heap.Interface.
type entryHeap []*entry

func (h entryHeap) Len() int { return len(h) }

func (h entryHeap) Less(first, second int) bool {
	a, b := h[first], h[second]
	switch {
	case a.backlogOffset != b.backlogOffset:
		return a.backlogOffset < b.backlogOffset
	case a.rank != b.rank:
		return a.rank < b.rank
	}
	return a.sequence < b.sequence
}

func (h entryHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *entryHeap) Push(value any) {
	added := value.(*entry) //nolint:forcetypeassert // Only entries are pushed.
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *entryHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h, removed.heapIndex = nil, (*h)[:lastIndex], -1
	return removed
}
