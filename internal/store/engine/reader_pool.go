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
}

// NewReaderPool returns a pool for the reads of batchCount full batches.
func NewReaderPool(batchCount int) *ReaderPool {
	return &ReaderPool{semaphore.NewWeighted(int64(batchCount * segment.MaxBatchLength)), batchCount}
}

// GetBatchCount returns the argument of NewReaderPool.
func (p *ReaderPool) GetBatchCount() int { return p.batchCount }

// Acquire waits until readCount reads may start.
func (p *ReaderPool) Acquire(readCount int) {
	_ = p.reads.Acquire(context.Background(), int64(readCount)) // It fails only with its context.
}

// Release ends readCount reads.
func (p *ReaderPool) Release(readCount int) { p.reads.Release(int64(readCount)) }
