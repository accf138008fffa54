package server

import (
	"bytes"
	"hash/maphash"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// maxSharedProofBytes limits the content of a slot. 99% of the feeds fit.
const maxSharedProofBytes = 128 << 10

// sharedProofCache lets the reads of one page at one root share its proof, except for the tree of their personal lookups.
// A response is the same with and without it. It is direct-mapped and never waits: a locked slot is a miss. See
// journal/read-path.md.
type sharedProofCache struct {
	seed  maphash.Seed
	slots []sharedProof
	hits  prometheus.Counter
}

// sharedProof is a proof without the nodes of its personal tree.
type sharedProof struct {
	mutex sync.RWMutex
	// lastMiss is the hash of the last key that was not stored. A key is stored on its second miss, so a page that
	// nobody reads again costs no copy and evicts nothing.
	lastMiss uint64
	height   uint64
	// The other slices alias memory. The nodes of the personal tree belong between head and tail.
	memory, key, personalKeys, head, tail []byte
}

func newSharedProofCache(capacityBytes int64, hits prometheus.Counter) sharedProofCache {
	return sharedProofCache{maphash.MakeSeed(), make([]sharedProof, max(1, capacityBytes/maxSharedProofBytes)), hits}
}

// appendProof is exchange.proveQuery for a shareable plan that e.executor has bound, and a request without fingerprints.
func (c *sharedProofCache) appendProof(destination []byte, e *exchange, proven *read, root *replica.Root, plan *query.Plan) (_ []byte, err error) {
	key := codec.AppendPrefixed(codec.AppendPrefixed(append(e.sharedKey[:0], proven.SchemaHash[:]...), proven.Template), proven.Cursor)
	e.sharedKey = e.executor.AppendSharedArguments(key)
	hash := maphash.Bytes(c.seed, e.sharedKey)
	slot, start := &c.slots[hash%uint64(len(c.slots))], len(destination)
	if destination, err = slot.appendCopy(destination, e, root, plan); err != nil {
		return nil, err
	} else if len(destination) > start {
		c.hits.Inc()
		return destination, nil
	}
	if destination, err = e.proveQuery(destination, proven, root, plan); err != nil || !slot.mutex.TryLock() {
		return destination, err
	}
	defer slot.mutex.Unlock()
	if hash != slot.lastMiss && !bytes.Equal(slot.key, e.sharedKey) {
		slot.lastMiss = hash
	} else if slot.height <= root.Header.Height {
		slot.store(destination, start, e, root.Header.Height, plan)
	}
	return destination, nil
}

// appendCopy appends nothing, and leaves e.prover without reads, unless s holds the proof for e.sharedKey at root.
func (s *sharedProof) appendCopy(destination []byte, e *exchange, root *replica.Root, plan *query.Plan) (_ []byte, err error) {
	if !s.mutex.TryRLock() {
		return destination, nil
	}
	defer s.mutex.RUnlock()
	if s.height != root.Header.Height || !bytes.Equal(s.key, e.sharedKey) {
		return destination, nil
	}
	if err = e.executor.ProvePersonalLookups(s.personalKeys, &e.prover); err == nil {
		e.scratch, err = e.prover.AppendProof(e.scratch[:0])
	}
	if err != nil {
		return nil, err
	}
	personal := e.prover.GetTreeSpan(plan.GetPersonalTree())
	if personal.HasLongParts {
		e.prover.Reset(root.Snapshot)
		return destination, nil
	}
	return append(append(append(destination, s.head...), e.scratch[personal.Start:personal.End]...), s.tail...), nil
}

// store keeps the proof response[start:] that e has just built, if it can be shared. It requires the mutex.
func (s *sharedProof) store(response []byte, start int, e *exchange, height uint64, plan *query.Plan) {
	personal := e.prover.GetTreeSpan(plan.GetPersonalTree())
	head, tail := response[start:max(start, personal.Start)], response[max(start, personal.End):]
	e.scratch = e.executor.AppendPersonalKeys(e.scratch[:0])
	if personal.HasLongParts || len(e.sharedKey)+len(e.scratch)+len(head)+len(tail) > maxSharedProofBytes {
		return
	}
	if s.memory == nil {
		s.memory = make([]byte, maxSharedProofBytes)
	}
	free := s.memory
	copyToMemory := func(data []byte) []byte {
		copied := free[:copy(free, data)]
		free = free[len(data):]
		return copied
	}
	s.height, s.key, s.personalKeys, s.head, s.tail = height, copyToMemory(e.sharedKey), copyToMemory(e.scratch), copyToMemory(head), copyToMemory(tail)
}
