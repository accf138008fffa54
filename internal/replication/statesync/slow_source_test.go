package statesync

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// advancingSource has dropped the height that it reports by the time that a peer asks for it.
type advancingSource struct{ fixedSource }

func (s advancingSource) GetCertifiedHeight() (uint64, error) { return testHeight - 1, nil }

func (s advancingSource) RetainCheckpoint(_ context.Context, height uint64) (Checkpoint, error) {
	if height == testHeight-1 {
		return Checkpoint{}, errors.New("the height is not retained")
	}
	return s.Checkpoint, nil
}

func TestFetchTakesTheNewestStateIfTheChosenHeightIsGone(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	source := advancingSource{newSource(t, voters, testHeight, "value")}
	if root, err := fetchRoot(t, newGenesis(t, voters), serveFrom(source), serveFrom(source)); err != nil || root != source.View.Root() {
		t.Errorf("root is %x (%v), expected %x", root, err, source.View.Root())
	}
}

func TestFetchOverASlowLink(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	source := newSource(t, voters, testHeight, "value")
	var isConnected [2]atomic.Bool
	fetcher := &Fetcher{
		Genesis: newGenesis(t, voters), Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {},
		Call: func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
			if !isConnected[peer].Load() {
				select {
				case <-time.After(2 * time.Second): // The handshake and the first call, at a round trip of 500 ms.
					isConnected[peer].Store(true)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return serveFrom(source)(request)
		},
	}
	_, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1})
	requireNoError(t, err)
}

func TestFetchOverALinkThatCarriesOneChunkAtATime(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	source := newSource(t, voters, testHeight, "value")
	// The workers' chunks time out together. A later chunk has the link to itself once the other workers have ended.
	var timeoutCount atomic.Int64
	narrow := alterChunks(source, func(_, chunk []byte) ([]byte, error) {
		if timeoutCount.Add(1) <= int64(new(Fetcher).countWorkers(1)*maxFailureCount) {
			return nil, context.DeadlineExceeded
		}
		return chunk, nil
	})
	if root, err := fetchRoot(t, newGenesis(t, voters), narrow, servePosition(source)); err != nil || root != source.View.Root() {
		t.Errorf("root is %x (%v), expected %x", root, err, source.View.Root())
	}
}

// Each chunk stands for 1 GB, on a link of 50 MB/s. journal/bugs/state-sync-over-slow-links.md has the runs of real processes.
func TestKnownIssueSyncOfALargeStateExceedsTheRecoveryTime(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	serve, genesis := serveFrom(newSource(t, voters, testHeight, "value")), newGenesis(t, voters)
	synctest.Test(t, func(t *testing.T) {
		link, start := make(chan struct{}, 1), time.Now()
		fetcher := &Fetcher{
			Genesis: genesis, Logger: slog.New(slog.DiscardHandler),
			Call: func(_ context.Context, _ uint32, request []byte) ([]byte, error) {
				if bytes.HasPrefix(request, encodeRequest(requestChunk, testHeight, nil)) {
					link <- struct{}{}
					time.Sleep(20 * time.Second)
					<-link
				}
				return serve(request)
			},
			OnProgress: func(int, int) {},
		}
		if _, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1}); err != nil || time.Since(start) <= time.Minute {
			t.Errorf("the sync took %v (%v), expected success after more than a minute", time.Since(start), err)
		}
	})
}

type leaderSource struct{ fixedSource }

func (leaderSource) IsLeader() bool { return true }

// fetchFromLeader reports whether peer 0, which leads after electionChunkCount chunks, serves one chunk at a time.
func fetchFromLeader(t *testing.T, electionChunkCount int64) (isSequential bool) {
	voters := certificatetest.NewVoters(t, 0, 4)
	source, genesis := newSource(t, voters, testHeight, "value"), newGenesis(t, voters)
	synctest.Test(t, func(t *testing.T) {
		var leaderChunkCount atomic.Int64
		fetcher := &Fetcher{Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {}, Call: func(_ context.Context, peer uint32, request []byte) ([]byte, error) {
			if request[0] == requestChunk && peer != 0 {
				return nil, context.DeadlineExceeded
			} else if request[0] == requestChunk {
				leaderChunkCount.Add(1)
				time.Sleep(5 * time.Second)
			}
			if peer == 0 && leaderChunkCount.Load() >= electionChunkCount {
				return serveFrom(leaderSource{source})(request)
			}
			return serveFrom(source)(request)
		}}
		start := time.Now()
		_, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1, 2})
		if err != nil || leaderChunkCount.Load() < 2 {
			t.Fatalf("the leader served %d chunks (%v), expected several", leaderChunkCount.Load(), err)
		}
		isSequential = time.Since(start) >= time.Duration(leaderChunkCount.Load())*5*time.Second
	})
	return isSequential
}

func TestLeaderServesOneChunkAtATime(t *testing.T) {
	t.Parallel()
	if !fetchFromLeader(t, 0) {
		t.Error("the leader served concurrent chunks, expected a sequence")
	}
}

func TestNewLeaderServesOneChunkAtATime(t *testing.T) {
	t.Parallel()
	if !fetchFromLeader(t, 1) {
		t.Error("the new leader served concurrent chunks, expected a sequence")
	}
}
