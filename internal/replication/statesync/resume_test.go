package statesync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// movingSource has the states of several heights, of which it reports the one that getHeight returns.
type movingSource struct {
	states    map[uint64]fixedSource
	getHeight func() uint64
}

func (s movingSource) GetCertifiedHeight() (uint64, error) { return s.getHeight(), nil }

func (movingSource) IsLeader() bool { return true }

func (s movingSource) RetainCheckpoint(_ context.Context, height uint64) (Checkpoint, error) {
	return s.states[height].Checkpoint, nil
}

func (s movingSource) FindPosition(height uint64) (consensus.Position, error) {
	return s.states[height].Metadata.Position, nil
}

func requireRoot(t *testing.T, directory string, expected trie.Hash) {
	t.Helper()
	opened, err := store.Open(directory, store.Options{})
	requireNoError(t, err)
	defer opened.Close()
	view, err := opened.OpenView()
	requireNoError(t, err)
	if err := view.Verify(t.Context()); err != nil || view.Root() != expected {
		t.Errorf("%s has root %x (%v), expected %x", directory, view.Root(), err, expected)
	}
}

func TestFetchResumesFromAnotherSource(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, source, directory := newGenesis(t, voters), newSource(t, voters, testHeight, "value"), t.TempDir()
	var chunkCount atomic.Int64
	limitChunks := func(maxCount int64) peerFunction {
		return alterChunks(source, func(_, chunk []byte) ([]byte, error) {
			if chunkCount.Add(1) > maxCount {
				return nil, errors.New("connection reset")
			}
			return chunk, nil
		})
	}
	if _, err := fetchInto(t, directory, genesis, limitChunks(3), servePosition(source)); !errors.Is(err, ErrNoSource) {
		t.Fatalf("the first attempt returned %v, expected ErrNoSource", err)
	}
	chunkCount.Store(0)
	_, err := fetchInto(t, directory, genesis, servePosition(source), limitChunks(2))
	requireNoError(t, err)
	requireRoot(t, directory, source.View.Root())
}

func TestFetchWorksInPlaceUnlessTheBaseIsNewer(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, own := newGenesis(t, voters), newSource(t, voters, testHeight, "own")
	for height, expected := range map[uint64]bool{testHeight - 1: false, testHeight + 1: true} {
		base, directory := t.TempDir(), filepath.Join(t.TempDir(), "partial")
		_, err := fetchInto(t, base, genesis, serveFrom(own), serveFrom(own))
		requireNoError(t, err)
		other := newSource(t, voters, height, "other")
		serve := serveFrom(movingSource{map[uint64]fixedSource{height: other}, func() uint64 { return height }})
		fetcher := &Fetcher{
			Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {}, Base: base,
			Call: func(_ context.Context, _ uint32, request []byte) ([]byte, error) { return serve(request) },
		}
		result, err := fetcher.Fetch(t.Context(), directory, []uint32{0, 1})
		if err != nil || result.IsInPlace != expected {
			t.Fatalf("the sync to height %d has IsInPlace %t (%v), expected %t", height, result.IsInPlace, err, expected)
		}
		if result.IsInPlace {
			requireRoot(t, base, other.View.Root())
		} else {
			requireRoot(t, base, own.View.Root())
			requireRoot(t, directory, other.View.Root())
		}
	}
}

// The copy takes three times targetLifetime, and each newer state changes every entry.
func TestLongSyncMovesItsTargetAndEnds(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkTime = 90, 20 * time.Second
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, states := newGenesis(t, voters), map[uint64]fixedSource{}
	for height := uint64(1); height <= 4; height++ {
		states[height] = newSourceOfTrees(t, voters, chunkCount, height, fmt.Sprint("value", height))
	}
	synctest.Test(t, func(t *testing.T) {
		start, link := time.Now(), make(chan struct{}, 1)
		getHeight := func() uint64 { return min(1+uint64(time.Since(start)/targetLifetime), 4) }
		var mutex sync.Mutex
		var maxFirstCopyAge time.Duration
		isCopied := map[string]bool{}
		fetcher := &Fetcher{Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {}}
		fetcher.StoreOptions.FS = vfs.NewMem() // Simulated time would wait for the goroutine of asynchronous reads.
		fetcher.Call = func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
			if request[0] == requestChunk && peer != 0 {
				return nil, errors.New("connection reset")
			} else if request[0] == requestChunk {
				link <- struct{}{}
				defer func() { <-link }()
				if err := waitForDelay(ctx, chunkTime); err != nil {
					return nil, err
				}
				mutex.Lock()
				defer mutex.Unlock()
				if treeName := string(request[4:][:request[3]]); !isCopied[treeName] {
					isCopied[treeName] = true
					maxFirstCopyAge = max(maxFirstCopyAge, time.Since(start)-time.Duration(request[1]-1)*targetLifetime)
				}
			}
			return serveFrom(movingSource{states, getHeight})(request)
		}
		_, err := fetcher.Fetch(t.Context(), "state", []uint32{0, 1})
		requireNoError(t, err)
		if duration := time.Since(start); maxFirstCopyAge > targetLifetime+2*time.Minute || duration > 2*chunkCount*chunkTime {
			t.Errorf("the sync took %v and copied from a state of age %v, expected at most two copies' time and about %v", duration, maxFirstCopyAge, targetLifetime)
		}
	})
}
