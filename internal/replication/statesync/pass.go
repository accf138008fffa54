package statesync

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	// maxWorkersPerSource bounds the load on a source.
	maxWorkersPerSource = 16
	// workerBytes is the memory of a worker: a usual chunk, its leaves, and the buffers of its segment.
	workerBytes = 10 << 20
	// hedgeTimeout limits the second request for a chunk or an offer, and so the time that it takes from the first on a narrow link.
	hedgeTimeout = 3 * time.Second
	// maxFailureCount is the number of consecutive failed calls after which a worker gives up its source.
	maxFailureCount = 3
	retryDelay      = 500 * time.Millisecond
	// saveInterval is the work that a crash loses.
	saveInterval = time.Second
	// targetLifetime ends a pass that still has chunks of which the directory has nothing. The sources then release an old
	// state and its log. No timer ends the last pass, which only refreshes chunks, so a sync ends at any write rate.
	targetLifetime = 10 * time.Minute
)

var errTargetIsOld = errors.New("the sync continues towards a newer state")

// sourceError is a failed call, which another source may answer.
type sourceError struct{ error }

// pass fetches the chunks of one offer. Each source has several workers, so requests overlap their round trips. The workers
// share one queue, so a fast source serves more chunks, and the chunk of a failed or silent source goes to another.
type pass struct {
	fetcher  *Fetcher
	sources  []uint32
	offered  *offer
	importer *store.Importer
	tracker  *chunkTracker
	// queue starts with missingCount chunks of which the directory has nothing.
	queue, retries chan int
	missingCount   int
	cancel         context.CancelCauseFunc

	storedCount, receivedBytes, sentBytes atomic.Int64
	// hedgeMutex is held during hedged requests, and guards passSource.hasFailedHedge.
	hedgeMutex sync.Mutex
}

// passSource is what the workers of one peer share.
type passSource struct {
	peer     uint32
	isLeader atomic.Bool
	// tried is closed once the first worker has tried a chunk, and abandoned once it has ended.
	tried, abandoned chan struct{}
	hasFailedHedge   bool
}

func newPass(fetcher *Fetcher, sources []uint32, offered *offer, importer *store.Importer) *pass {
	indexes, missingCount := importer.OrderChunks()
	p := &pass{
		fetcher: fetcher, sources: sources, offered: offered, importer: importer, tracker: newChunkTracker(len(indexes)),
		queue: make(chan int, len(indexes)), retries: make(chan int, len(indexes)), missingCount: missingCount,
	}
	for _, index := range indexes {
		p.queue <- index
	}
	return p
}

// countWorkers returns the number of workers for each of sourceCount sources.
func (f *Fetcher) countWorkers(sourceCount int) int {
	totalCount := 2 * runtime.GOMAXPROCS(0)
	if f.StoreOptions.CacheBytes > 0 {
		totalCount = min(totalCount, int(f.StoreOptions.CacheBytes/workerBytes))
	}
	return min(max(2, totalCount/sourceCount), maxWorkersPerSource)
}

// run returns nil once the importer has every chunk. Otherwise it saves those that it has.
func (p *pass) run(ctx context.Context) error {
	totalCount := cap(p.queue)
	if totalCount == 0 {
		return nil
	}
	ctx, p.cancel = context.WithCancelCause(ctx)
	var workers, background sync.WaitGroup
	background.Go(func() { p.saveProgress(ctx) })
	background.Go(func() {
		// A long run of chunks may need no request.
		for sleep(ctx, RenewalInterval) {
			p.fetcher.Renew(ctx, Result{Sources: p.sources, requestHeight: p.offered.getRequestHeight()})
		}
	})
	for _, peer := range p.sources {
		source := &passSource{peer: peer, tried: make(chan struct{}), abandoned: make(chan struct{})}
		source.isLeader.Store(slices.Contains(p.fetcher.leaders, peer))
		workers.Go(func() { p.runFirstWorker(ctx, source) })
		for range p.fetcher.countWorkers(len(p.sources)) - 1 {
			workers.Go(func() { p.runFurtherWorker(ctx, source) })
		}
	}
	workers.Wait()
	p.cancel(fmt.Errorf("%w: all of %v failed after %d of %d chunks", ErrNoSource, p.sources, p.storedCount.Load(), totalCount))
	background.Wait()
	if int(p.storedCount.Load()) == totalCount {
		return nil
	}
	if err := p.importer.SaveProgress(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// saveProgress runs until ctx ends. It also ends the pass after targetLifetime.
func (p *pass) saveProgress(ctx context.Context) {
	for start := time.Now(); sleep(ctx, saveInterval); {
		if err := p.importer.SaveProgress(); err != nil {
			p.cancel(err)
		}
		if takenCount := cap(p.queue) - len(p.queue); takenCount < p.missingCount && p.storedCount.Load() > 0 && time.Since(start) >= targetLifetime {
			p.cancel(errTargetIsOld)
		}
	}
}

// runFirstWorker outlasts the others, because concurrent chunks can all time out on a narrow link.
func (p *pass) runFirstWorker(ctx context.Context, source *passSource) {
	defer close(source.abandoned)
	failureCount := p.fetchNextChunk(ctx, source, 0)
	close(source.tried)
	for failureCount < 2*maxFailureCount && ctx.Err() == nil {
		failureCount = p.fetchNextChunk(ctx, source, failureCount)
	}
}

// runFurtherWorker starts once the source has shown whether it leads. It pauses while the source does and there are others,
// because more chunks at once would take its uplink from the blocks.
func (p *pass) runFurtherWorker(ctx context.Context, source *passSource) {
	<-source.tried
	for failureCount := 0; failureCount < maxFailureCount && ctx.Err() == nil; {
		if len(p.sources) == 1 || !source.isLeader.Load() {
			failureCount = p.fetchNextChunk(ctx, source, failureCount)
			continue
		}
		select {
		case <-time.After(stragglerDelay):
		case <-source.abandoned:
			return
		}
	}
}

// fetchNextChunk takes and returns the worker's number of consecutive failures.
func (p *pass) fetchNextChunk(ctx context.Context, source *passSource, failureCount int) int {
	var index int
	select {
	case index = <-p.queue:
	case index = <-p.retries:
	case <-time.After(stragglerDelay):
		if failureCount == 0 { // This worker then has all of its attempts for a chunk that the hedge makes time out.
			p.hedgeChunks(ctx, source)
		}
		return failureCount
	case <-ctx.Done():
		return failureCount
	}
	if !p.tracker.assignChunk(index, source.peer) {
		return failureCount
	}
	err := p.fetchChunk(ctx, source, index, callTimeout)
	if err == nil || ctx.Err() != nil {
		return 0
	}
	p.fetcher.Logger.Warn("state sync chunk failed", "source", source.peer, "chunk", index, "error", err)
	p.retries <- index
	sleep(ctx, retryDelay)
	return failureCount + 1
}

// hedgeChunks asks an idle source for the pending chunks of the others, whose requests continue. The delay may be
// that of the receiver's own link, so only one hedged request runs at a time, and a source gets none after its first failed one.
func (p *pass) hedgeChunks(ctx context.Context, source *passSource) {
	if !p.hedgeMutex.TryLock() {
		return
	}
	defer p.hedgeMutex.Unlock()
	for !source.hasFailedHedge {
		index, isFound := p.tracker.findChunkToHedge(source.peer)
		if !isFound {
			return
		}
		source.hasFailedHedge = p.fetchChunk(ctx, source, index, hedgeTimeout) != nil
	}
}

// fetchChunk gives each call timeout. An error of the receiver's own disk ends the pass.
func (p *pass) fetchChunk(ctx context.Context, source *passSource, index int, timeout time.Duration) error {
	call := func(kind byte, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := p.fetcher.Call(ctx, source.peer, encodeRequest(kind, p.offered.getRequestHeight(), request))
		p.sentBytes.Add(int64(len(request)))
		p.receivedBytes.Add(int64(len(response)))
		if err == nil && len(response) == 0 {
			err = errors.New("the response is empty")
		}
		if err != nil {
			return nil, sourceError{err}
		}
		source.isLeader.Store(response[len(response)-1] == 1)
		return response[:len(response)-1], nil
	}
	if err := p.importer.FetchChunk(index, chunkCaller(call)); err != nil {
		if !errors.As(err, new(sourceError)) && !errors.Is(err, store.ErrInvalidChunk) {
			p.cancel(err)
		}
		return err
	}
	if p.tracker.markStored(index) {
		storedCount := int(p.storedCount.Add(1))
		p.fetcher.OnProgress(storedCount, cap(p.queue))
		if storedCount == cap(p.queue) {
			p.cancel(nil)
		}
	}
	return nil
}

// chunkCaller is the store.ChunkSource that sends each request with its kind.
type chunkCaller func(kind byte, request []byte) ([]byte, error)

func (c chunkCaller) FetchListing(request []byte) ([]byte, error) { return c(requestListing, request) }

func (c chunkCaller) FetchChunk(request []byte) ([]byte, error) { return c(requestChunk, request) }

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
