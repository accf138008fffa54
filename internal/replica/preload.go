package replica

import (
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// minLongReplayWriteCount is about a second of writes on a cold cache.
const minLongReplayWriteCount = 4096

// preloadGate holds a long replay until the preload has ended. That reads in sequence what the replay
// would read at random, and takes several times as long beside it.
type preloadGate struct {
	// deadline keeps the preload of a large state from delaying the replica more than a replay could.
	deadline   time.Time
	writeCount int
}

func (g *preloadGate) waitForPreload(ctx context.Context, p *pipeline, block *checkedBlock) {
	if p.replica.faults.readClock().Sub(time.UnixMicro(block.Timestamp)) <= api.MaxReadyRootAge {
		return
	}
	for g.writeCount += len(block.writes); g.writeCount >= minLongReplayWriteCount && !p.isPreloaded.Load() && time.Now().Before(g.deadline); {
		if !sleep(ctx, checkpointPollInterval) {
			return
		}
	}
}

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
