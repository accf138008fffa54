package replica

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/consensus"
	"github.com/proofjoin/proofjoin/internal/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/trie"
)

const (
	// maxBlockWriteCount keeps the execution of one block well below the freshness bound.
	maxBlockWriteCount = 1 << 14
	// maxBlockWriteBytes leaves room for the nonce roots and the lengths.
	maxBlockWriteBytes = consensus.MaxPayloadBytes - state.MaxBlockNonceRootCount*trie.HashBytes - (maxBlockWriteCount+3)*binary.MaxVarintLen32
	// The pool holds at most four blocks, and drops what is forwarded beyond that.
	maxPoolWriteCount = 4 * maxBlockWriteCount
	maxPoolBytes      = 4 * maxBlockWriteBytes
	// maxPoolDelay is how long a write may wait for a block. Its request is about to end by then, and
	// forwards it again if it has not.
	maxPoolDelay = 1500 * time.Millisecond
	// duplicateWindow is how long after its proposal a write is ignored if it is forwarded again.
	duplicateWindow = 2500 * time.Millisecond
)

// pool holds what the leader will propose, in order of arrival. Losing its content is harmless,
// because the forwarding replicas resend it; so is a duplicate, which only wastes work.
type pool struct {
	seed maphash.Seed

	mutex     sync.Mutex
	writes    []pooledWrite
	byteCount int
	// A client takes the timestamp of the block that holds its nonce as a bound on the time at which
	// it sent that nonce. The leader reads its clock before it takes a block, and may be paused in
	// between. So a root stays in nonceRoots for one call of takeBlock, and the next call takes it
	// from heldNonceRoots, under a timestamp that was read after its arrival.
	nonceRoots, heldNonceRoots []trie.Hash
	// known holds the hashes of writes, and of those in proposals.
	known     map[uint64]struct{}
	proposals []proposal // oldest first
}

type pooledWrite struct {
	data    []byte
	hash    uint64
	arrival time.Time
}

type proposal struct {
	time   time.Time
	hashes []uint64
}

func newPool() *pool { return &pool{seed: maphash.MakeSeed(), known: make(map[uint64]struct{})} }

func (p *pool) clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writes, p.byteCount, p.nonceRoots, p.proposals, p.known = nil, 0, nil, nil, make(map[uint64]struct{})
	p.heldNonceRoots = nil
}

// add appends content, without duplicates and as far as it fits.
func (p *pool) add(now time.Time, content *state.Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nonceRoots = append(p.nonceRoots, content.NonceRoots[:min(len(content.NonceRoots), state.MaxBlockNonceRootCount-len(p.nonceRoots))]...)
	for _, data := range content.Writes {
		if len(p.writes) >= maxPoolWriteCount || p.byteCount+len(data) > maxPoolBytes {
			return
		}
		hash := maphash.Bytes(p.seed, data)
		if _, isKnown := p.known[hash]; !isKnown {
			p.known[hash] = struct{}{}
			p.writes, p.byteCount = append(p.writes, pooledWrite{data, hash, now}), p.byteCount+len(data)
		}
	}
}

// addDeferred puts first the writes that did not fit the work limit of their block.
func (p *pool) addDeferred(now time.Time, writes [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deferred := make([]pooledWrite, len(writes))
	for index, data := range writes {
		deferred[index], p.byteCount = pooledWrite{data, maphash.Bytes(p.seed, data), now}, p.byteCount+len(data)
	}
	p.writes = slices.Concat(deferred, p.writes)
}

// takeBlock removes and returns the content of the next block. Only a single write exceeds targetBytes.
func (p *pool) takeBlock(now time.Time, targetBytes int) *state.Block {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; len(p.proposals) > 0 && now.Sub(p.proposals[0].time) > duplicateWindow; p.proposals = p.proposals[1:] {
		for _, hash := range p.proposals[0].hashes {
			delete(p.known, hash)
		}
	}
	var hashes []uint64
	block, blockBytes, removedCount := &state.Block{NonceRoots: p.heldNonceRoots}, 0, 0
	for _, next := range p.writes {
		if len(hashes) == maxBlockWriteCount || blockBytes > 0 && blockBytes+len(next.data) > min(targetBytes, maxBlockWriteBytes) {
			break
		}
		if now.Sub(next.arrival) > maxPoolDelay {
			delete(p.known, next.hash)
		} else {
			block.Writes, hashes, blockBytes = append(block.Writes, next.data), append(hashes, next.hash), blockBytes+len(next.data)
		}
		p.byteCount, removedCount = p.byteCount-len(next.data), removedCount+1
	}
	p.writes, p.heldNonceRoots, p.nonceRoots = slices.Delete(p.writes, 0, removedCount), p.nonceRoots, nil
	p.proposals = append(p.proposals, proposal{now, hashes})
	return block
}

// receiveForwarded handles relay.ChannelWrites.
func (r *Replica) receiveForwarded(message relay.Message) {
	if !r.isLeader(r.leadership.Load().Status) {
		return
	}
	content, err := state.ParseBlock(message.Payload)
	if err != nil {
		r.logger.Warn("ignored malformed forwarded writes", "peer", message.From, "error", err)
		return
	}
	r.pool.add(time.Now(), content)
}

// buildPayload returns the payload of the next block, or nil if it is empty.
func (r *Replica) buildPayload(targetBytes int) []byte {
	block := r.pool.takeBlock(time.Now(), targetBytes)
	r.faults.alterBlock(block)
	if len(block.Writes) == 0 && len(block.NonceRoots) == 0 {
		return nil
	}
	return block.Append(nil)
}
