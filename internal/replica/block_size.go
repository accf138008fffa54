package replica

import (
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/state"
)

const (
	// targetBlockWorkBytes leaves a margin to the work above which a block is split, and so executed twice.
	targetBlockWorkBytes = state.DefaultMaxBlockWork * state.WorkUnitBytes * 3 / 4
	// minBlockBytes keeps a few expensive writes from shrinking the blocks of all others until their fixed costs dominate.
	minBlockBytes = 256 << 10
)

// blockSizer limits a leader's blocks by the work of the last one. A write beyond a block's work limit costs its log
// entry and its signature check again, and the window takes it for throughput, which would enlarge the next blocks further.
type blockSizer struct {
	// limitBytes is 0 before the first block with work.
	limitBytes atomic.Int64
}

// addBlock takes the writes of an executed block, in wire form, and its effects.
func (s *blockSizer) addBlock(writes [][]byte, effects *state.Effects) {
	if effects.WorkBytes > 0 {
		executedBytes := sumLengths(writes) - sumLengths(effects.Deferred)
		s.limitBytes.Store(max(executedBytes*targetBlockWorkBytes/int64(effects.WorkBytes), minBlockBytes))
	}
}

// limitBlockBytes returns maxBytes, or less if a block of that size would probably have too much work.
func (s *blockSizer) limitBlockBytes(maxBytes int) int {
	if limit := int(s.limitBytes.Load()); limit != 0 {
		return min(maxBytes, limit)
	}
	return maxBytes
}

func sumLengths(writes [][]byte) (byteCount int64) {
	for _, data := range writes {
		byteCount += int64(len(data))
	}
	return byteCount
}
