package statesync

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// measureChunkTransfer returns the simulated time in which sourceCount sources supply a state. waitForChunk delays or fails each request.
func measureChunkTransfer(t *testing.T, sourceCount int, waitForChunk func(ctx context.Context, peer uint32, isFirstChunk bool) error) (duration time.Duration) {
	voters := certificatetest.NewVoters(t, 0, 4)
	source := newSource(t, voters, testHeight, "value")
	encodedOffer, err := source.encodeOffer()
	requireNoError(t, err)
	offered, err := verifyOffer(encodedOffer, newGenesis(t, voters))
	requireNoError(t, err)
	sources := []uint32{0, 1, 2, 3}[:sourceCount]
	synctest.Test(t, func(t *testing.T) {
		// Each leader has one worker, so every source gets a chunk.
		fetcher := &Fetcher{leaders: sources, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {}}
		fetcher.Call = func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
			if err := waitForChunk(ctx, peer, bytes.Equal(request, encodeRequest(requestChunk, testHeight, offered.chunkRequests[0]))); err != nil {
				return nil, err
			}
			return serveFrom(leaderSource{source})(request)
		}
		importer, err := offered.newImporter(t.TempDir(), store.Options{})
		requireNoError(t, err)
		defer importer.Close()
		start := time.Now()
		requireNoError(t, newPass(fetcher, sources, offered, importer).run(t.Context()))
		duration = time.Since(start)
		requireNoError(t, importer.Finish(offered.metadata.Encode()))
	})
	return duration
}

func waitForDelay(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestIdleSourceSuppliesTheChunksOfPausedSources(t *testing.T) {
	t.Parallel()
	for sourceCount := 2; sourceCount <= maxSourceCount; sourceCount++ {
		duration := measureChunkTransfer(t, sourceCount, func(ctx context.Context, peer uint32, _ bool) error {
			if peer == 1 {
				return waitForDelay(ctx, 10*time.Millisecond)
			}
			return waitForDelay(ctx, time.Hour)
		})
		if duration > 2*time.Second {
			t.Errorf("the transfer from %d sources took %v, expected at most 2s", sourceCount, duration)
		}
	}
}

func TestChunkThatArrivesTwiceCountsOnce(t *testing.T) {
	t.Parallel()
	tracker := newChunkTracker(1)
	tracker.assignChunk(0, 0)
	if isFirst, isSecond, isAssigned := tracker.markStored(0), tracker.markStored(0), tracker.assignChunk(0, 1); !isFirst || isSecond || isAssigned {
		t.Errorf("the copies count %t and %t, and isAssigned is %t; expected true, false and false", isFirst, isSecond, isAssigned)
	}
}

// Concurrent requests share the receiver's link equally, and the first chunk needs all of it for transferTime.
func TestHedgedRequestsLetASyncOverANarrowLinkFinish(t *testing.T) {
	t.Parallel()
	const step = 100 * time.Millisecond
	for transferTime, maxDuration := range map[time.Duration]time.Duration{20 * time.Second: 26 * time.Second, 29 * time.Second: 95 * time.Second} {
		var requestCount atomic.Int64
		duration := measureChunkTransfer(t, maxSourceCount, func(ctx context.Context, _ uint32, isFirstChunk bool) (err error) {
			requestCount.Add(1)
			defer requestCount.Add(-1)
			remaining := step
			if isFirstChunk {
				remaining = transferTime
			}
			for ; remaining > 0 && err == nil; remaining -= step / time.Duration(requestCount.Load()) {
				err = waitForDelay(ctx, step)
			}
			return err
		})
		t.Logf("a chunk of %v took %v", transferTime, duration)
		if duration > maxDuration {
			t.Errorf("the transfer with a chunk of %v took %v, expected at most %v", transferTime, duration, maxDuration)
		}
	}
}
