package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// freeOperationsTree lists the uncounted operations of the last freeInterval that had any. A key is the end of that interval and the
// index of the leaf, both big-endian. A value has one hash of a collection and an account for each operation.
//
// A counter for each account would add a changed leaf to each write, which is the cost that free_per_block exists to avoid.
const freeOperationsTree = "$free"

const (
	// freeIntervalMicroseconds is the shortest default block interval.
	freeIntervalMicroseconds = 100_000
	freeHashBytes            = 8
	maxFreeLeafBytes         = 64 << 10
)

// freeInterval is the span of block time in which an account has FreePerBlock uncounted operations, from RulesVersion5 on.
// Under a backlog, blocks follow each other without a lower limit, so several share one. See journal/quotas.md.
//
// Invariant: each end is at least freeIntervalMicroseconds after the previous one. It advances as the leader's schedule does,
// so a block that is on a default schedule starts a new interval, even if its predecessor was late.
type freeInterval struct {
	// end is the first timestamp of the next interval.
	end int64
	// storedCounts has the operations of earlier groups by their hash, and storedLeafCount is the number of their leaves.
	storedCounts    map[uint64]int
	storedLeafCount int
	// expiredKeys are those of the previous interval, if the group starts a new one.
	expiredKeys [][]byte
}

// loadFreeInterval returns the interval of the group. Only the first call reads the state.
func (e *execution) loadFreeInterval() *freeInterval {
	if e.freeInterval != nil {
		return e.freeInterval
	}
	interval := &freeInterval{storedCounts: map[uint64]int{}}
	e.recordError(e.snapshot.Tree(freeOperationsTree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		if interval.end = int64(binary.BigEndian.Uint64(key)); e.timestamp >= interval.end {
			interval.expiredKeys = append(interval.expiredKeys, bytes.Clone(key))
			return true
		}
		interval.storedLeafCount++
		for hash := range slices.Chunk(value.GetPart(0).Data, freeHashBytes) {
			interval.storedCounts[binary.BigEndian.Uint64(hash)]++
		}
		return true
	}))
	if interval.storedLeafCount == 0 {
		interval.end = max(interval.end+freeIntervalMicroseconds, e.timestamp+freeIntervalMicroseconds/2)
	}
	e.freeInterval = interval
	return interval
}

func hashFreeOperation(c *collection, account string) uint64 {
	var buffer [128]byte
	hash := sha256.Sum256(append(schema.String.AppendComponent(buffer[:0], schema.Value(c.Name)), account...))
	return binary.BigEndian.Uint64(hash[:])
}

// hasFreeOperation reports whether the next operation of account on c is not counted.
func (e *execution) hasFreeOperation(c *collection, account string) bool {
	remainingCount := c.Quota.FreePerBlock - c.freeCounts[account]
	if remainingCount > 0 && e.rules >= RulesVersion5 && e.loadFreeInterval().storedLeafCount > 0 {
		remainingCount -= e.freeInterval.storedCounts[hashFreeOperation(c, account)]
	}
	return remainingCount > 0
}

// writeFreeOperations adds the uncounted operations of the group to its interval. It changes nothing if there are none.
func (e *execution) writeFreeOperations() {
	if e.freeInterval == nil {
		return
	}
	var hashes []uint64
	for _, c := range e.collections {
		for account, count := range c.freeCounts {
			hash := hashFreeOperation(c, account)
			for range count {
				hashes = append(hashes, hash)
			}
		}
	}
	if len(hashes) == 0 {
		return
	}
	for _, key := range e.freeInterval.expiredKeys {
		e.writeLeaf(freeOperationsTree, key, nil)
	}
	slices.Sort(hashes)
	data := make([]byte, 0, len(hashes)*freeHashBytes)
	for _, hash := range hashes {
		data = binary.BigEndian.AppendUint64(data, hash)
	}
	leafIndex := uint32(e.freeInterval.storedLeafCount)
	for leaf := range slices.Chunk(data, maxFreeLeafBytes) {
		e.writeLeaf(freeOperationsTree, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(e.freeInterval.end)), leafIndex), leaf)
		leafIndex++
	}
}
