package flow

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// MaxBlockWriteCount keeps the execution of one block well below the freshness bound.
	MaxBlockWriteCount = 1 << 14
	// entryOverheadBytes is the memory that a queued write takes beside its data.
	entryOverheadBytes = 192
	// maxWholeBytes is the size up to which a write is never split. A larger one starts a backlog, so small writes pass between its segments.
	maxWholeBytes = 64 << 10
	// backlogWork is the allowance of its queued writes above which an account has a backlog: that of about 60 likes.
	// After a pause every busy account has that much, and a request waits for the last of its writes. So unless a write was
	// refused within overloadPeriod, the account must also have 1/backlogShareDivisor of the queue, or one write of backlogWork.
	backlogWork         work.Units = 1 << 13
	backlogShareDivisor            = 4

	// burstWait is how long a write may wait for a block. It absorbs a pause or a load that starts.
	burstWait = 1500 * time.Millisecond
	// overloadWait replaces burstWait until neither the Queue nor a Gate has refused a write for overloadPeriod. A longer
	// queue would add latency and no throughput. It is raised to the block interval: a shorter wait refuses writes that the next blocks
	// would take, and each refusal costs a Gate a credit.
	overloadWait   = 200 * time.Millisecond
	overloadPeriod = time.Second
	// rankResolution bounds how often an entry can move ahead.
	rankResolution = 250 * time.Millisecond
	// duplicatePeriod is the least time after its proposal for which a write is ignored if it arrives again.
	// A replica that has executed a write does not forward it.
	duplicatePeriod = 5 * time.Second
)

// Origin identifies a request that a replica has forwarded.
type Origin struct {
	Replica   uint32
	RequestID uint64
	// FirstIndex is the index in the request of the first write that has arrived with this Origin. See Span.
	FirstIndex int
	// Deadline is when the client's call times out, or zero if it has not said so.
	Deadline time.Time
	// IsLimited means that the replica's Gate IsLimiting. That prolongs an overload, which the Gate hides from the Queue.
	IsLimited bool
}

// Refusal says that the leader will not propose the write at FirstIndex+Index in the request of Origin.
type Refusal struct {
	Origin
	Index int
	// IsAccountOnly means that the cause is the backlog of the write's own account, and not an overload.
	IsAccountOnly bool
}

// KeyIndexes lists, in ascending order, the writes of a request that do not count toward the accounts that they name.
type KeyIndexes struct {
	// Unauthorized writes have a key that their account lacks. Anyone can sign those, so they count together as one account.
	Unauthorized []int
	// Recovery writes have their account's recovery key. That counts as an account of its own, so that a
	// stolen signing key cannot delay it.
	Recovery []int
}

// getAccountHash identifies the account toward which data, the write at index, counts.
func (k KeyIndexes) getAccountHash(seed maphash.Seed, index int, data []byte) uint64 {
	if _, isUnauthorized := slices.BinarySearch(k.Unauthorized, index); isUnauthorized {
		return maphash.Bytes(seed, nil) // No account has an empty name.
	}
	if _, isRecovery := slices.BinarySearch(k.Recovery, index); isRecovery {
		return maphash.Bytes(seed, write.PeekSigner(data))
	}
	return maphash.Bytes(seed, write.PeekAccount(data))
}

// Slice returns the KeyIndexes of the writes from firstIndex up to endIndex.
func (k KeyIndexes) Slice(firstIndex, endIndex int) KeyIndexes {
	sliceIndexes := func(indexes []int) (result []int) {
		start, _ := slices.BinarySearch(indexes, firstIndex)
		for ; start < len(indexes) && indexes[start] < endIndex; start++ {
			result = append(result, indexes[start]-firstIndex)
		}
		return result
	}
	return KeyIndexes{sliceIndexes(k.Unauthorized), sliceIndexes(k.Recovery)}
}

// Batch is writes in wire form, and the allowance of each.
type Batch struct {
	Writes     [][]byte
	Allowances []work.Units
	// SegmentKind describes the last of Writes. Only TakeBlock sets it.
	SegmentKind write.SegmentKind
}

func (b *Batch) add(data []byte, allowance work.Units) {
	b.Writes = append(b.Writes, data)
	b.Allowances = append(b.Allowances, allowance)
}

// BlockLimit ends a block at the write with which it reaches either limit. If one is not positive, the block takes no write.
type BlockLimit struct {
	Bytes int
	Work  work.Units
	// SegmentBytes, unless 0, is at least Bytes. A write of which more remains is split.
	SegmentBytes int
	// Interval is the block interval, for which a write waits even if its block has room.
	Interval time.Duration
	// Forecast decides which writes are late; see expiry.go.
	Forecast Forecast
}

// Queue holds the writes that the leader will propose. It refuses by waiting time, so only short timeouts need an estimate
// of the capacity. Losing its content is harmless, because replicas forward it again to the next leader.
//
// Invariants:
//   - Until Clear, every write of a request is either proposed or refused to that request, and not both. One
//     that is late for all its calls may be dropped instead, and still counts toward an overload; see expiry.go.
//   - A write is queued once and keeps its position, however many requests bring it.
//   - The writes of an account are proposed in order of arrival, unless one is refused or deferred.
//     Those of its recovery key count as another account's.
//   - A deferral lets no write overtake one that it supersedes, unless the execution of a block takes the leader over maxHold.
//   - An account with a backlog gets only the capacity that the others leave, in equal shares of work with
//     other backlogs. Its refusals shorten no other account's wait.
//   - An account's forwarded write is queued only if that leaves as many bytes free as the account had queued before.
//
// It is safe for concurrent use.
type Queue struct {
	maxBytes int
	seed     maphash.Seed

	mutex    sync.Mutex
	recovery recovery
	termState
}

// termState is the part of a Queue that belongs to one term.
type termState struct {
	// byPriority holds exactly the queued entries. byArrival may also hold removed ones.
	byPriority entryHeap
	byArrival  []*entry
	byHash     map[uint64]*entry
	accounts   map[uint64]accountState
	byteCount  int
	// allowance is that of all queued entries. sharedWork omits those with a backlog, which delay no other write.
	allowance, sharedWork work.Units
	// droppedWork is the allowances that removeLate has counted since the last overload, and for which no block has had room.
	droppedWork work.Units
	// proposedOffset is the highest backlogOffset that has been proposed.
	lastArrivalNumber, proposedOffset int64
	// unexecuted holds the blocks with writes whose deferrals are still unknown, oldest first.
	unexecuted []*unexecutedBlock
	// hasNewDeferrals means that AddDeferred has queued a write since the last block.
	hasNewDeferrals bool
	// firstHeld is the first entry that the last block has omitted, or nil.
	firstHeld *entry
	// split, unless nil, is a queued entry of which blocks have taken the first splitBytes.
	split      *entry
	splitBytes int
	// needsPriorityOrder means that blocks must be in order of priority until the queue is empty, even if one takes every entry.
	needsPriorityOrder bool
	// proposed maps the hashes of the writes proposed since proposedSince, and in the period before, to their arrival numbers.
	proposed      [2]map[uint64]int64
	proposedSince time.Time
	// lastOverload is the time of the last startOverload, or of a later request that IsLimited.
	isOverloaded              bool
	lastOverload, lastRefusal time.Time
}

type accountState struct {
	byteCount int
	allowance work.Units
	// nextOffset is the backlogOffset of the account's next write. It is 0 if the account has no backlog.
	nextOffset int64
	// newest is its last forwarded entry, which may have been removed.
	newest *entry
}

// request is shared by the writes that arrived together.
type request struct {
	origin  Origin
	arrival time.Time
	// isDeferred means that the writes come from a block, and have no origin.
	isDeferred bool
	// isStarted means that a block has taken one of the writes.
	isStarted bool
}

// NewQueue returns a Queue that takes at most about maxBytes of memory.
func NewQueue(maxBytes int) *Queue {
	return &Queue{maxBytes: maxBytes, seed: maphash.MakeSeed(), termState: newTermState()}
}

func newTermState() termState {
	return termState{byHash: map[uint64]*entry{}, accounts: map[uint64]accountState{}, proposed: [2]map[uint64]int64{{}, {}}}
}

// Clear discards the writes of a term that has ended. Superseding writes then wait until the first block of the next has executed.
func (q *Queue) Clear() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.termState = newTermState()
	q.unexecuted = []*unexecutedBlock{{isTermStart: true}}
}

// ReportCertificate gives the time of a certificate, also on a follower, which may lead after a stall.
// A time before the last one is ignored.
func (q *Queue) ReportCertificate(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.recovery.addCertificate(now)
}

// Add queues the writes of a request, which it retains, and refuses those for which it has no memory.
func (q *Queue) Add(now time.Time, origin Origin, batch Batch, keyIndexes KeyIndexes) []Refusal {
	return q.addRequest(&request{origin: origin, arrival: now}, batch, keyIndexes)
}

// AddDeferred queues the writes that their block has deferred, with their new allowances, ahead of the others of their accounts.
// They may wait for maxStall, because a later write that supersedes a dropped one would get it rejected. No refusal names them.
func (q *Queue) AddDeferred(now time.Time, batch Batch) {
	if len(batch.Writes) > 0 {
		q.addRequest(&request{arrival: now, isDeferred: true}, batch, KeyIndexes{})
	}
}

func (q *Queue) addRequest(from *request, batch Batch, keyIndexes KeyIndexes) (refusals []Refusal) {
	writes := batch.Writes
	entries := make([]entry, len(writes))
	for index, data := range writes {
		entries[index] = entry{data: data, allowance: batch.Allowances[index], hash: maphash.Bytes(q.seed, data), accountHash: keyIndexes.getAccountHash(q.seed, index, data), request: from, index: index}
		entries[index].isSuperseding = write.SupersedesAny(data)
	}
	for _, index := range keyIndexes.Recovery {
		entries[index].isRecovery = true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if from.origin.IsLimited {
		q.lastOverload = from.arrival
	}
	firstIndex, rank := len(q.byArrival), q.getRank(from)
	for index := range entries {
		added := &entries[index]
		if from.isDeferred {
			added.arrivalNumber = max(q.proposed[0][added.hash], q.proposed[1][added.hash])
			delete(q.proposed[0], added.hash)
			delete(q.proposed[1], added.hash)
			if forwarded := q.byHash[added.hash]; forwarded != nil && !forwarded.request.isDeferred {
				q.remove(forwarded, false) // After a change of leader, the write has also been forwarded again.
				added.duplicate = forwarded
			}
		}
		account := q.accounts[added.accountHash]
		switch first := q.byHash[added.hash]; {
		case q.isProposed(added.hash):
		case first != nil:
			added.data, added.duplicate, first.duplicate = nil, first.duplicate, added
		case !from.isDeferred && account.byteCount+len(added.data) > q.maxBytes-q.byteCount-len(q.byHash)*entryOverheadBytes:
			refusals = append(refusals, Refusal{from.origin, index, account.allowance > backlogWork})
		default:
			account.byteCount, q.byteCount = account.byteCount+len(added.data), q.byteCount+len(added.data)
			account.allowance += added.allowance
			if !from.isDeferred {
				added.rank, added.previous = rank, account.newest
				account.newest = added
				q.advancePredecessors(added)
			}
			q.allowance, q.sharedWork = q.allowance+added.allowance, q.sharedWork+added.allowance
			q.accounts[added.accountHash], q.byHash[added.hash], q.byArrival = account, added, append(q.byArrival, added)
		}
	}
	// The whole request counts toward a backlog, so that its first writes do not pass for a small account's.
	maxAccountWork := backlogWork
	if from.arrival.Sub(q.lastRefusal) >= overloadPeriod {
		maxAccountWork = max(backlogWork, q.allowance/backlogShareDivisor)
	}
	for _, added := range q.byArrival[firstIndex:] {
		if added.arrivalNumber == 0 {
			q.lastArrivalNumber++
			added.arrivalNumber = q.lastArrivalNumber
		}
		if added.sequence = added.arrivalNumber; from.isDeferred {
			added.sequence += deferredSequenceOffset
		} else {
			q.setPriority(added, maxAccountWork)
		}
		heap.Push(&q.byPriority, added)
	}
	if from.isDeferred {
		q.reorderAccounts(entries)
		q.hasNewDeferrals = true
	}
	q.needsPriorityOrder = q.needsPriorityOrder || from.isDeferred || len(keyIndexes.Recovery) > 0
	return refusals
}

// getRank returns the time from which a request counts as waiting, in units of rankResolution. After an outage the retries arrive in any order, and
// the calls that began first would time out behind later ones. So a request moves ahead by the age of its call, up to twice the
// length of the outage, since a retry follows that late. An overload ends that credit, so a short timeout gains nothing while writes are refused.
func (q *Queue) getRank(from *request) int64 {
	if from.origin.Deadline.IsZero() {
		return from.arrival.UnixNano() / int64(rankResolution)
	}
	outage := q.recovery.outage
	if gap := from.arrival.Sub(q.recovery.lastCertificate); gap >= minStall && !q.isOverloaded {
		outage = max(outage, min(gap, maxStall)) // It has not ended yet.
	}
	age := max(callTimeout-from.origin.Deadline.Sub(from.arrival), 0)
	return from.arrival.Add(-min(age, 2*outage)).UnixNano() / int64(rankResolution)
}

// advancePredecessors moves the earlier writes of an account ahead with added. If added waited for them instead, so would
// its whole request, and most requests have a write of a busy account.
func (q *Queue) advancePredecessors(added *entry) {
	for earlier := added.previous; earlier != nil && !earlier.isRemoved() && earlier.rank > added.rank; earlier = earlier.previous {
		earlier.rank = added.rank
		heap.Fix(&q.byPriority, earlier.heapIndex)
	}
}

func (q *Queue) isProposed(hash uint64) bool {
	_, isRecent := q.proposed[0][hash]
	_, isOlder := q.proposed[1][hash]
	return isRecent || isOlder
}

// setPriority is start-time fair queuing among the accounts with a backlog.
func (q *Queue) setPriority(added *entry, maxAccountWork work.Units) {
	account := q.accounts[added.accountHash]
	if added.backlogOffset != 0 {
		added.backlogOffset, q.sharedWork = 0, q.sharedWork+added.allowance
	}
	if account.nextOffset != 0 || account.allowance > maxAccountWork || added.allowance > backlogWork || len(added.data) > maxWholeBytes {
		added.backlogOffset = max(account.nextOffset, q.proposedOffset+1)
		account.nextOffset = added.backlogOffset + int64(added.allowance)
		q.sharedWork -= added.allowance
		q.accounts[added.accountHash] = account
	} else if added.isRecovery {
		added.sequence += recoverySequenceOffset
		added.rank = 0
	}
}

// reorderAccounts gives new priorities to all entries of the accounts of deferred. Their deferred writes come first, and their
// later ones move back by as much work. So a deferral neither lets a write be overtaken nor gives an account more than its share.
func (q *Queue) reorderAccounts(deferred []entry) {
	firstOffsets := map[uint64]int64{}
	for index := range deferred {
		firstOffsets[deferred[index].accountHash] = 0
	}
	var moved []*entry
	for _, queued := range q.byPriority {
		if first, isMoved := firstOffsets[queued.accountHash]; isMoved {
			if moved = append(moved, queued); first == 0 || queued.backlogOffset != 0 && queued.backlogOffset < first {
				firstOffsets[queued.accountHash] = queued.backlogOffset
			}
		}
	}
	for accountHash, first := range firstOffsets {
		if account, isQueued := q.accounts[accountHash]; isQueued {
			account.nextOffset = first
			q.accounts[accountHash] = account
		}
	}
	slices.SortFunc(moved, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, queued := range moved {
		q.setPriority(queued, backlogWork)
	}
	heap.Init(&q.byPriority)
}

// TakeBlock removes and returns the writes of the next block, and refuses those that have waited too long.
// The writes exceed limit by at most one write, and never exceed maxBytes.
func (q *Queue) TakeBlock(now time.Time, limit BlockLimit, maxBytes int) (batch Batch, refusals []Refusal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if limit.Bytes <= 0 || limit.Work <= 0 {
		return Batch{}, nil
	}
	if now.Sub(q.proposedSince) >= duplicatePeriod {
		clear(q.proposed[1])
		q.proposed[0], q.proposed[1], q.proposedSince = q.proposed[1], q.proposed[0], now
	}
	mayTakeAll := q.byteCount <= min(limit.Bytes, maxBytes) && q.allowance <= limit.Work && len(q.byHash) <= MaxBlockWriteCount && !q.needsPriorityOrder && q.split == nil
	uncertifiedWork := limit.Forecast.uncertifiedWork
	if q.recovery.outage > 0 && len(q.byPriority) > 0 {
		q.recovery.addNextWrite(now, now.Add(limit.Forecast.getLatency(limit.Work)), q.byPriority[0])
		limit.Forecast = Forecast{} // The calls of an outage need all the time that they have left.
	}
	q.checkDroppedWork(now)
	offeredWork := q.sharedWork + q.droppedWork
	block := q.startBlock(now)
	if mayTakeAll && !slices.ContainsFunc(q.byPriority, q.mayOvertake) {
		batch, refusals = q.takeAll(now, block, limit.Forecast)
	} else {
		// Some writes must wait or be refused, and the requests of the oldest would end before their certificate.
		refusals = q.refuseOlder(now, burstWait+q.recovery.outage, refusals)
		batch, refusals = q.takeByPriority(now, block, limit, maxBytes, refusals)
	}
	if q.recovery.outage > 0 {
		q.recovery.addBlock(now, work.Sum(batch.Allowances), uncertifiedWork, q.sharedWork, q.getLongestWait(now))
	}
	if q.sharedWork == 0 { // The rest of the block would have taken dropped writes.
		q.droppedWork = min(q.droppedWork, offeredWork-min(offeredWork, limit.Work))
	}
	if len(block.accountHashes) > 0 {
		q.unexecuted = append(q.unexecuted, block)
	}
	if q.isOverloaded {
		refusals = q.refuseOlder(now, max(overloadWait, limit.Interval), refusals)
		q.isOverloaded = now.Sub(q.lastOverload) < overloadPeriod
	}
	return batch, refusals
}

// getLongestWait returns 0 for an empty queue.
func (q *Queue) getLongestWait(now time.Time) time.Duration {
	for _, queued := range q.byArrival {
		if !queued.isRemoved() {
			return now.Sub(queued.request.arrival)
		}
	}
	return 0
}

// takeAll keeps the order of arrival among accounts too.
func (q *Queue) takeAll(now time.Time, block *unexecutedBlock, forecast Forecast) (batch Batch, refusals []Refusal) {
	writeCount := len(q.byHash)
	batch = Batch{Writes: make([][]byte, 0, writeCount), Allowances: make([]work.Units, 0, writeCount)}
	for _, queued := range q.byArrival {
		switch latency := forecast.getLatency(q.allowance); {
		case queued.isRemoved():
		case queued.isLate(now.Add(latency)):
			refusals = q.removeLate(now, queued, latency, refusals)
		default:
			q.propose(&batch, block, queued, queued.data)
		}
	}
	q.byPriority, q.byArrival, q.byteCount, q.allowance, q.sharedWork = nil, nil, 0, 0, 0
	// New maps, because clearing those that a stall has grown would take as long for every later block.
	q.byHash, q.accounts = make(map[uint64]*entry, writeCount), make(map[uint64]accountState, writeCount)
	return batch, refusals
}

func (q *Queue) takeByPriority(now time.Time, block *unexecutedBlock, limit BlockLimit, maxBytes int, refusals []Refusal) (batch Batch, _ []Refusal) {
	var held heldEntries
	var allowance work.Units
	byteCount := 0
	// A backlog would take the room of an omitted write, so the window would stay full. The forecast then has no margin.
	delaysOnlyBacklogs := !q.isOverloaded && q.sharedWork < min(q.allowance, limit.Work)
	hasRoom := func() bool {
		return len(batch.Writes)+len(held.entries) < MaxBlockWriteCount && byteCount < limit.Bytes && allowance < limit.Work && batch.SegmentKind == write.NoSegment
	}
	for len(q.byPriority) > 0 && hasRoom() {
		next := q.byPriority[0]
		latency := limit.Forecast.getLatency(min(allowance+q.allowance, limit.Work))
		if delaysOnlyBacklogs && next.backlogOffset == 0 {
			latency = time.Duration(float64(latency) / forecastMargin)
		}
		if next.isLate(now.Add(latency)) {
			refusals = q.removeLate(now, next, latency, refusals)
			continue
		}
		if held.hasAccountOf(next) || q.mayOvertake(next) {
			held.takeFirst(&q.byPriority)
			continue
		}
		data, kind := q.getSegment(next, limit.SegmentBytes, byteCount)
		if byteCount += len(data); byteCount > maxBytes {
			break
		}
		next.request.isStarted, q.proposedOffset = true, max(q.proposedOffset, next.backlogOffset)
		if batch.SegmentKind = kind; kind == write.FirstSegment || kind == write.NextSegment {
			q.addSegment(&batch, next, data)
		} else {
			q.propose(&batch, block, next, data)
			allowance += next.allowance
			q.remove(next, false)
		}
	}
	held.returnTo(&q.byPriority)
	if len(held.entries) > 0 {
		q.firstHeld = held.entries[0]
	}
	q.needsPriorityOrder = q.needsPriorityOrder && len(q.byPriority) > 0
	return batch, refusals
}

// propose adds taken to batch, which is that of block. data is all of it, or its last segment.
func (q *Queue) propose(batch *Batch, block *unexecutedBlock, taken *entry, data []byte) {
	batch.add(data, taken.allowance)
	block.accountHashes = append(block.accountHashes, taken.accountHash)
	q.proposed[0][taken.hash] = taken.arrivalNumber
}

// refuseOlder refuses the writes that have waited longer than maxWait. The wait of an overload spares a request that
// is in a block in part, so that its client need not send it again, and the held writes. A write that
// is deferred or being split may take up to maxStall.
func (q *Queue) refuseOlder(now time.Time, maxWait time.Duration, refusals []Refusal) []Refusal {
	var spared []*entry
	oldCount := 0
	for _, queued := range q.byArrival {
		if !queued.isRemoved() && now.Sub(queued.request.arrival) <= maxWait {
			break
		}
		oldCount++
		survivesOverload := (queued.request.isStarted || queued.wasHeld) && queued.backlogOffset == 0
		switch {
		case queued.isRemoved():
		case (queued == q.split || queued.request.isDeferred) && now.Sub(queued.request.arrival) <= maxStall, maxWait < burstWait && survivesOverload:
			spared = append(spared, queued)
		default:
			refusals = q.refuseEntry(now, queued, refusals)
		}
	}
	clear(q.byArrival[:oldCount])
	q.byArrival = q.byArrival[oldCount-len(spared):]
	copy(q.byArrival, spared)
	return refusals
}

// refuseEntry removes refused, and appends a Refusal for each request that waits for it.
func (q *Queue) refuseEntry(now time.Time, refused *entry, refusals []Refusal) []Refusal {
	isAccountOnly := refused.backlogOffset != 0
	for waiting := refused; waiting != nil; waiting = waiting.duplicate {
		if !waiting.request.isDeferred {
			refusals = append(refusals, Refusal{waiting.request.origin, waiting.index, isAccountOnly})
		}
	}
	q.remove(refused, true)
	if q.lastRefusal = now; !isAccountOnly {
		q.startOverload(now)
	}
	return refusals
}

// startOverload shortens the wait to overloadWait, or prolongs that state.
func (q *Queue) startOverload(now time.Time) {
	q.isOverloaded, q.lastOverload, q.recovery.outage, q.droppedWork = true, now, 0, 0
}

// remove takes an entry out of the queue. A backlog lasts until the account has no queued write, so that no
// write overtakes another. A refusal ends that order, and so a backlog that has become small.
func (q *Queue) remove(removed *entry, isRefused bool) {
	heap.Remove(&q.byPriority, removed.heapIndex)
	delete(q.byHash, removed.hash)
	if removed == q.split {
		q.split = nil
	}
	removed.previous = nil // A busy account would otherwise retain all its writes.
	account := q.accounts[removed.accountHash]
	account.byteCount, q.byteCount = account.byteCount-len(removed.data), q.byteCount-len(removed.data)
	if q.allowance -= removed.allowance; removed.backlogOffset == 0 {
		q.sharedWork -= removed.allowance
	}
	account.allowance -= removed.allowance
	if isRefused && account.allowance <= backlogWork {
		account.nextOffset = 0
	}
	if account.byteCount == 0 {
		delete(q.accounts, removed.accountHash)
	} else {
		q.accounts[removed.accountHash] = account
	}
}
