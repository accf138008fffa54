package replica

import (
	"context"
	"time"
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
