package replica

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// maxBlockWriteCount keeps the execution of one block well below the freshness bound.
	maxBlockWriteCount = 1 << 14
	// maxBlockWriteBytes leaves room for the nonce roots and the lengths.
	maxBlockWriteBytes = consensus.MaxPayloadBytes - state.MaxBlockNonceRootCount*trie.HashBytes - (maxBlockWriteCount+3)*binary.MaxVarintLen32
	// The pool refuses what is forwarded beyond these sizes.
	maxPoolWriteCount = 8 * maxBlockWriteCount
	maxPoolBytes      = 4 * maxBlockWriteBytes
	// burstDelay is how long a write may wait for a block. It absorbs the backlog of an election or a pause.
	burstDelay = 1500 * time.Millisecond
	// overloadDelay replaces burstDelay until no write has been refused for overloadTimeout. A longer
	// queue would add latency and no throughput.
	overloadDelay   = 200 * time.Millisecond
	overloadTimeout = time.Second
	// maxClockStep is the most that a time without a block or a certificate adds to a write's wait, so that a stall
	// is not taken for an overload.
	maxClockStep = consensus.MaxBlockInterval
	// An account with more than roundBytes in the pool has a backlog. A full block takes the writes of all
	// other accounts first, and then roundBytes of each backlog in turn.
	roundBytes = 8 << 10
	// duplicateWindow is how long after its proposal a write is ignored if it is forwarded again. It
	// covers the retries of a call.
	duplicateWindow = 10 * time.Second
)

// pool holds what the leader will propose. It is the only queue of the write path, and so the only place
// that decides which writes an overloaded cluster refuses: see journal/write-backpressure.md.
//
// Losing its content is harmless, because the replicas forward it again to the next leader; so is a
// duplicate, which only wastes work.
type pool struct {
	seed maphash.Seed

	mutex sync.Mutex
	poolContent
}

// poolContent is the part of a pool that belongs to one term.
type poolContent struct {
	// writes is in order of arrival. It may hold one write several times, for different requests.
	writes    []pooledWrite
	byteCount int
	// hasDeferred means that writes holds one that did not fit the work limit of a block.
	hasDeferred bool
	// A client takes the timestamp of the block that holds its nonce as a bound on the time at which
	// it sent that nonce. The leader reads its clock before it takes a block, and may be paused in
	// between. So a root stays in nonceRoots for one call of takeBlock, and the next call takes it
	// from heldNonceRoots, under a timestamp that was read after its arrival.
	nonceRoots, heldNonceRoots []trie.Hash
	// proposed holds the hashes of the writes in proposals.
	proposed  map[uint64]struct{}
	proposals []proposal // oldest first
	// clock is the value of readClock at lastProgress, the time of the last certificate or block with room for writes.
	clock        time.Duration
	lastProgress time.Time
	// overloadEnd is the value of readClock until which overloadDelay applies.
	overloadEnd time.Duration
}

type pooledWrite struct {
	data              []byte
	hash, accountHash uint64
	request           *pooledRequest
	index             int
	// arrivalClock is the value of readClock at arrival.
	arrival      time.Time
	arrivalClock time.Duration
	// round is 0 if the account has no backlog, and otherwise counts from 1.
	round int
}

// pooledRequest is shared by the writes that entered the pool together.
type pooledRequest struct {
	origin
	// isDeferred means that the writes come from a block, and have no origin.
	isDeferred bool
	// isStarted means that a block has taken one of the writes.
	isStarted bool
}

// origin identifies a forwarded request.
type origin struct {
	replica   uint32
	requestID uint64
}

// refusedWrite is the write at index in the request of origin.
type refusedWrite struct {
	origin
	index int
}

type proposal struct {
	time   time.Time
	hashes []uint64
}

func newPool() *pool {
	p := &pool{seed: maphash.MakeSeed()}
	p.clear()
	return p
}

func (p *pool) clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.poolContent = poolContent{proposed: make(map[uint64]struct{})}
}

// readClock returns the time in which the cluster has made progress.
func (p *pool) readClock(now time.Time) time.Duration {
	return p.clock + min(now.Sub(p.lastProgress), maxClockStep)
}

func (p *pool) advanceClock(now time.Time) { p.clock, p.lastProgress = p.readClock(now), now }

// recordCertificate counts the time in which the cluster works off a backlog toward the waits of writes.
func (p *pool) recordCertificate(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceClock(now)
}

func (p *pool) newWrite(now time.Time, request *pooledRequest, index int, data []byte) pooledWrite {
	return pooledWrite{
		data: data, hash: maphash.Bytes(p.seed, data), accountHash: maphash.Bytes(p.seed, write.PeekAccount(data)),
		request: request, index: index, arrival: now, arrivalClock: p.readClock(now),
	}
}

// add appends the content of a request, and returns the writes that do not fit.
func (p *pool) add(now time.Time, from origin, content *state.Block) (refused []refusedWrite) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nonceRoots = append(p.nonceRoots, content.NonceRoots[:min(len(content.NonceRoots), state.MaxBlockNonceRootCount-len(p.nonceRoots))]...)
	request := &pooledRequest{origin: from}
	for index, data := range content.Writes {
		added := p.newWrite(now, request, index, data)
		switch {
		case p.isProposed(&added):
		case len(p.writes) >= maxPoolWriteCount || p.byteCount+len(data) > maxPoolBytes:
			refused = append(refused, refusedWrite{from, index})
		default:
			p.writes, p.byteCount = append(p.writes, added), p.byteCount+len(data)
		}
	}
	return refused
}

// addDeferred puts first the writes that did not fit the work limit of their block.
func (p *pool) addDeferred(now time.Time, writes [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deferred, request := make([]pooledWrite, len(writes)), &pooledRequest{isDeferred: true}
	for index, data := range writes {
		deferred[index], p.byteCount = p.newWrite(now, request, index, data), p.byteCount+len(data)
		delete(p.proposed, deferred[index].hash)
	}
	p.writes, p.hasDeferred = slices.Concat(deferred, p.writes), true
}

func (p *pool) isProposed(pooled *pooledWrite) bool {
	_, isProposed := p.proposed[pooled.hash]
	return isProposed
}

// takeBlock removes and returns the content of the next block, which exceeds targetBytes by at most one
// write, and the writes that have waited too long for one. Nonce roots never wait for writes.
func (p *pool) takeBlock(now time.Time, targetBytes int) (*state.Block, []refusedWrite) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	block := &state.Block{NonceRoots: p.heldNonceRoots}
	if p.heldNonceRoots, p.nonceRoots = p.nonceRoots, nil; targetBytes == 0 {
		return block, nil
	}
	p.advanceClock(now)
	for ; len(p.proposals) > 0 && now.Sub(p.proposals[0].time) > duplicateWindow; p.proposals = p.proposals[1:] {
		for _, hash := range p.proposals[0].hashes {
			delete(p.proposed, hash)
		}
	}
	p.dropAbandonedWrites(now)

	var hashes []uint64
	blockBytes := 0
	for _, next := range p.orderWrites(targetBytes) {
		if len(hashes) == maxBlockWriteCount || blockBytes >= targetBytes || blockBytes+len(next.data) > maxBlockWriteBytes {
			break
		}
		if !p.isProposed(next) {
			p.proposed[next.hash], next.request.isStarted = struct{}{}, true
			block.Writes, hashes, blockBytes = append(block.Writes, next.data), append(hashes, next.hash), blockBytes+len(next.data)
		}
	}
	p.proposals = append(p.proposals, proposal{now, hashes})
	p.removeWrites(p.isProposed)
	return block, p.refuseLateWrites()
}

// dropAbandonedWrites removes the writes whose requests have ended. A retry brings another copy.
func (p *pool) dropAbandonedWrites(now time.Time) {
	p.removeWrites(func(pooled *pooledWrite) bool {
		isAbandoned := now.Sub(pooled.arrival) > submitTimeout
		// While blocks are rare, readClock is too slow to reach burstDelay.
		if isAbandoned && pooled.round == 0 && p.clock-pooled.arrivalClock > 2*maxClockStep {
			p.overloadEnd = p.clock + overloadTimeout
		}
		return isAbandoned
	})
}

// orderWrites returns the writes in order of arrival if one block can take them all. Otherwise it orders
// them by round, so that one account cannot delay the others, and still gets all the capacity that they leave.
func (p *pool) orderWrites(targetBytes int) []*pooledWrite {
	ordered := make([]*pooledWrite, len(p.writes))
	for index := range p.writes {
		ordered[index] = &p.writes[index]
	}
	if p.byteCount <= targetBytes && len(p.writes) <= maxBlockWriteCount && !p.hasDeferred {
		return ordered
	}
	p.hasDeferred = false
	accountBytes := make(map[uint64]int, len(p.writes))
	for _, pooled := range ordered {
		accountBytes[pooled.accountHash] += len(pooled.data)
		pooled.round = 1 + accountBytes[pooled.accountHash]/roundBytes
	}
	for _, pooled := range ordered {
		if accountBytes[pooled.accountHash] <= roundBytes {
			pooled.round = 0
		}
	}
	slices.SortStableFunc(ordered, func(first, second *pooledWrite) int { return cmp.Compare(first.round, second.round) })
	return p.postponeLateWrites(ordered, targetBytes)
}

// postponeLateWrites moves the late writes of round 0 to the end if one block cannot take them all. Some are
// refused either way, and the requests of the oldest would end before their certificate.
func (p *pool) postponeLateWrites(ordered []*pooledWrite, targetBytes int) []*pooledWrite {
	lateCount, lateBytes := 0, 0
	for _, pooled := range ordered {
		if pooled.round > 0 || pooled.request.isDeferred || p.clock-pooled.arrivalClock <= burstDelay {
			break
		}
		lateCount, lateBytes = lateCount+1, lateBytes+len(pooled.data)
	}
	if lateBytes <= targetBytes {
		return ordered
	}
	return slices.Concat(ordered[lateCount:], ordered[:lateCount])
}

// refuseLateWrites declares an overload only for a write of round 0. The backlog of one account, such as
// the window of an import, delays no other account.
func (p *pool) refuseLateWrites() (refused []refusedWrite) {
	p.removeWrites(func(pooled *pooledWrite) bool {
		maxDelay := burstDelay
		// A request that is in a block in part is finished, so that its client need not send it again.
		if p.clock < p.overloadEnd && (pooled.round > 0 || !pooled.request.isStarted) {
			maxDelay = overloadDelay
		}
		if pooled.request.isDeferred || p.clock-pooled.arrivalClock <= maxDelay {
			return false
		}
		if pooled.round == 0 {
			p.overloadEnd = p.clock + overloadTimeout
		}
		refused = append(refused, refusedWrite{pooled.request.origin, pooled.index})
		return true
	})
	return refused
}

// isOverloaded reports whether the writes of all accounts together exceed the capacity.
func (p *pool) isOverloaded() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.clock < p.overloadEnd
}

// removeWrites calls isRemoved for each write, in order.
func (p *pool) removeWrites(isRemoved func(*pooledWrite) bool) {
	kept := p.writes[:0]
	for index := range p.writes {
		if pooled := &p.writes[index]; isRemoved(pooled) {
			p.byteCount -= len(pooled.data)
		} else {
			kept = append(kept, *pooled)
		}
	}
	clear(p.writes[len(kept):])
	p.writes = kept
}
