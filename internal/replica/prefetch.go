package replica

import (
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/state"
)

// prefetchBlocks passes each block on. While execution is busy with the block before it, it loads what
// the block needs from disk. An idle execution reads in the same batches, without the cost of executing twice.
func (p *pipeline) prefetchBlocks(ctx context.Context, input <-chan checkedBlock, output chan<- checkedBlock) error {
	var prefetcher state.Prefetcher
	var loadCount int64
	for {
		var block checkedBlock
		select {
		case block = <-input:
		case <-ctx.Done():
			return nil
		}
		select {
		case output <- block:
			continue
		default:
		}
		previousLoadCount := loadCount
		if loadCount = p.store.GetStatistics().PageLoadCount; loadCount != previousLoadCount {
			if err := p.prefetchBlock(&prefetcher, &block); err != nil {
				return err
			}
		}
		select {
		case output <- block:
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *pipeline) prefetchBlock(prefetcher *state.Prefetcher, block *checkedBlock) error {
	root, start := p.latest.Load(), time.Now()
	if root == nil {
		return nil
	}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return nil // Execution has passed this root, and is about to take the block.
	}
	defer pin.Release()
	err = prefetcher.Prefetch(root.Snapshot, root.Schema, block.getInput())
	p.replica.metrics.prefetchSeconds.Observe(time.Since(start).Seconds())
	return err
}
