package nodestore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

// scrubProgress has the scrubber's part of engine.Statistics.
type scrubProgress struct{ totalBytes, passBytes, passCount atomic.Int64 }

// Scrub reads each present segment once, at up to bytesPerSecond, and has the damaged ones repaired. So damage is found while the
// peers still have the same leaves. It checks checksums and no hashes. Calls must not be concurrent.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) error {
	numbers := s.segments.ListNumbers()
	// A store that is opened more often than a pass takes still has all of its segments read.
	first := rand.IntN(len(numbers) + 1)
	s.scrub.passBytes.Store(0)
	for _, number := range slices.Concat(numbers[first:], numbers[:first]) {
		err := s.segments.Scrub(ctx, number, func(byteCount int64) error {
			s.scrub.totalBytes.Add(byteCount)
			s.scrub.passBytes.Add(byteCount)
			engine.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
			return ctx.Err()
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if errors.Is(err, engine.ErrCorrupt) {
			s.repairer.reportDamage(number, err)
		} else if err != nil {
			return err
		}
	}
	s.scrub.passCount.Add(1)
	return nil
}
