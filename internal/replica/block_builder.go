package replica

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// maxBlockWriteBytes leaves room for the nonce roots, the lengths and the allowances.
	maxBlockWriteBytes = consensus.MaxPayloadBytes - state.MaxBlockNonceRootCount*trie.HashBytes - (2*flow.MaxBlockWriteCount+4)*binary.MaxVarintLen32
	// The leader's blocks take at most this share of its memory setting. The execution of a write, and the pages that it
	// replaces, take about 200 times its size until its block is certified, and several blocks are in progress at once.
	blockMemoryDivisor = 4096
	// wholeStepMemoryBytes is the memory setting that a whole step needs. The pages that it replaces take up to 40 MiB.
	wholeStepMemoryBytes = 512 << 20
)

// blockBuilder fills the leader's blocks from its queue and its jobs, as far as the window allows. Consensus calls
// its methods on one goroutine.
type blockBuilder struct {
	replica *Replica
	// hasJobs is that of the last executed block. Execution stores it.
	hasJobs atomic.Bool
	// built is the block of the last call of buildPayload.
	built *state.Block
	// hasBacklog means that a limit ended that block, so that writes may still be waiting.
	hasBacklog bool
	noncePause flow.NoncePause
}

// getTimedWork returns the allowances of block that flow control counts. state.SharedAllowance is too small to take
// noticeable time, but would make a block of one slow write pass for one of many fast writes.
func getTimedWork(block *state.Block) work.Units {
	return block.JobAllowance + work.Sum(block.Allowances)
}

// HasRoom implements consensus.Pacer.
func (b *blockBuilder) HasRoom() bool { return b.replica.flowWindow.GetBlockLimit(time.Now()) > 0 }

// GetCertificateWait implements consensus.Pacer.
func (b *blockBuilder) GetCertificateWait() time.Duration {
	return b.replica.flowWindow.GetCertificateWait(time.Now())
}

// HasBacklog implements consensus.Pacer.
func (b *blockBuilder) HasBacklog() bool { return b.hasBacklog || b.replica.queue.HasReleasedWrites() }

// buildPayload returns the payload of the next block, or nil if it is empty.
func (b *blockBuilder) buildPayload(targetBytes int) []byte {
	r, now := b.replica, time.Now()
	limit := flow.BlockLimit{Bytes: min(targetBytes, int(r.settings.Memory/blockMemoryDivisor)), Work: r.flowWindow.GetBlockLimit(now), SegmentBytes: targetBytes}
	limit.Interval, limit.Forecast = r.flowWindow.GetBlockInterval(), r.flowWindow.GetForecast()
	batch, refusals := r.queue.TakeBlock(now, limit, maxBlockWriteBytes)
	r.sendRefusals(refusals)
	b.hasBacklog = reachesLimit(batch, limit)
	block := &state.Block{Writes: batch.Writes, Allowances: batch.Allowances, SegmentKind: batch.SegmentKind}
	if b.noncePause.MayProposeNonces(now, r.quorumTimestamp.Load()) {
		block.NonceRoots = r.nonceRoots.take()
	}
	if hasRoom := limit.Bytes > 0 && limit.Work > 0; hasRoom && b.hasJobs.Load() && r.flowWindow.IsStepDue(now) {
		block.StepDivisor = uint8(min((wholeStepMemoryBytes+r.settings.Memory-1)/r.settings.Memory, math.MaxUint8))
		stepLimit := max(limit.Work, r.flowWindow.GetSpareWork(now))
		block.JobAllowance = r.allowances.raiseJobAllowance(min(stepLimit, state.WholeStepAllowance))
	}
	r.faults.alterBlock(block)
	if b.built = block; len(block.Writes) == 0 && len(block.NonceRoots) == 0 && block.JobAllowance == 0 {
		return nil
	}
	return block.Append(nil)
}

func reachesLimit(batch flow.Batch, limit flow.BlockLimit) bool {
	byteCount := 0
	for _, data := range batch.Writes {
		byteCount += len(data)
	}
	return batch.SegmentKind != write.NoSegment || byteCount >= limit.Bytes || work.Sum(batch.Allowances) >= limit.Work || len(batch.Writes) == flow.MaxBlockWriteCount
}

// AddProposal implements consensus.Pacer.
func (b *blockBuilder) AddProposal(timestamp int64) {
	if len(b.built.NonceRoots) == 0 {
		b.noncePause.Restart(time.Now())
	}
	b.replica.flowWindow.AddProposal(time.Now(), timestamp, getTimedWork(b.built), b.built.JobAllowance > 0)
	b.replica.queue.AddProposal(timestamp)
}
