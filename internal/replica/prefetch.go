package replica

import (
	"sync"

	"golang.org/x/sync/errgroup"
)

// A prefetch alternates between the processor and the disk, and pins a snapshot. Several short ones
// keep the disk busy, and retain fewer pages than a long one.
const (
	prefetchWriteCount = 512
	maxPrefetchCount   = 6
)

// startPrefetch starts in group the disk reads of block. It returns once the last has started.
func (p *pipeline) startPrefetch(group *errgroup.Group, block *checkedBlock) {
	block.prefetches = new(sync.WaitGroup)
	// A prefetch executes the writes once more, which pays only if they would wait anyway.
	if p.store.IsResident() || len(p.unprepared) <= 1 && len(block.writes) <= maxPrefetchCount*prefetchWriteCount {
		return
	}
	for start := 0; start < len(block.writes); start += prefetchWriteCount {
		if !p.store.CanFitCommit() {
			return // The block loads its own pages. Waiting for space would also hold back the next blocks.
		}
		input, pending := block.getInput().SelectWrites(start, min(start+prefetchWriteCount, len(block.writes))), block.prefetches
		pending.Add(1)
		group.Go(func() error {
			defer pending.Done()
			p.machine.Prefetch(input)
			return nil
		})
	}
}
