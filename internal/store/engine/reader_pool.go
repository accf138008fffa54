package engine

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// ReaderPool limits the disk reads that one kind of caller has in progress, so that a burst of one kind does not delay another.
type ReaderPool struct {
	reads      *semaphore.Weighted
	batchCount int
	// scheduler is nil unless a ReadScheduler has made the pool. isUrgent is then true for its query pool, and isDependent for that of NewDependentPool.
	scheduler             *ReadScheduler
	isUrgent, isDependent bool
}

// NewReaderPool returns a pool for the reads of batchCount full batches.
func NewReaderPool(batchCount int) *ReaderPool {
	return &ReaderPool{reads: semaphore.NewWeighted(int64(batchCount * segment.MaxBatchLength)), batchCount: batchCount}
}

// GetBatchCount returns the argument of NewReaderPool.
func (p *ReaderPool) GetBatchCount() int { return p.batchCount }

// Acquire waits until readCount reads, at most segment.MaxBatchLength, may start.
func (p *ReaderPool) Acquire(readCount int) {
	_ = p.reads.Acquire(context.Background(), int64(readCount)) // It fails only with its context.
	if p.isUrgent {
		p.scheduler.addInProgress(readCount, 0)
	} else if p.scheduler != nil {
		p.scheduler.startReads(readCount, p.isDependent)
	}
}

// Release ends the readCount reads of one call of Acquire.
func (p *ReaderPool) Release(readCount int) {
	if p.isUrgent {
		p.scheduler.addInProgress(-readCount, 0)
	} else if p.scheduler != nil {
		p.scheduler.addInProgress(0, -readCount)
	}
	p.reads.Release(int64(readCount))
}
