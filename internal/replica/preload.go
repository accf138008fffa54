package replica

import (
	"context"
	"time"
)

const (
	// coldReplayTime is how long a replay on a cold cache has to start catching up.
	coldReplayTime = 2 * time.Second
	// maxColdLag is the age of a block up to which the replica counts as current.
	maxColdLag = 4 * time.Second
)

// preload fills the cache in the background.
func (p *pipeline) preload(ctx context.Context) error {
	defer p.isPreloaded.Store(true)
	start := time.Now()
	if err := p.store.Preload(ctx); err != nil {
		return err
	}
	p.replica.logger.Info("cache preloaded", "bytes", p.store.GetStatistics().ResidentBytes, "duration", time.Since(start))
	return nil
}

// coldReplay follows the blocks that execute before the cache is preloaded.
type coldReplay struct {
	// start and initialLag describe the first block older than maxColdLag.
	start      time.Time
	initialLag time.Duration
	isOver     bool
}

// isFallingBehind records a block of age lag. It returns true at most once.
func (c *coldReplay) isFallingBehind(now time.Time, lag time.Duration) bool {
	switch {
	case c.isOver || lag <= maxColdLag:
	case c.start.IsZero():
		c.start, c.initialLag = now, lag
	case now.Sub(c.start) >= coldReplayTime && lag > c.initialLag:
		c.isOver = true
		return true
	}
	return false
}

// preloadIfBehind finishes the preload before the next block, if the log grows faster than a cold cache
// replays it. A page read in sequence costs a quarter of one that a block reads.
func (p *pipeline) preloadIfBehind(ctx context.Context, blockTime time.Time) error {
	if p.isPreloaded.Load() || !p.coldReplay.isFallingBehind(time.Now(), p.replica.faults.readClock().Sub(blockTime)) {
		return nil
	}
	return p.store.PreloadNow(ctx)
}
