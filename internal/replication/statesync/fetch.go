package statesync

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
)

// RenewalInterval is how often a receiver renews the retention at its sources.
const RenewalInterval = 15 * time.Second

const (
	maxSourceCount = 4
	// maxWorkersPerSource bounds the load on a source, where a chunk costs a quarter of what it costs here.
	maxWorkersPerSource = 16
	// workerBytes is the memory of a worker: the largest usual chunk, and the buffers of its segment.
	workerBytes = 10 << 20
	// candidateCount is the number of peers, chosen at random, that one attempt asks.
	candidateCount = 8
	// heightTimeout covers the four round trips of a call on a new connection over a slow link.
	heightTimeout = 10 * time.Second
	// callTimeout limits the other calls, which write a checkpoint or carry megabytes.
	callTimeout = 30 * time.Second
	// stragglerDelay is how long the other peers have after the first has reported its height, or has retained the state.
	// It is also how long a worker is idle before it hedges.
	stragglerDelay = time.Second
	// hedgeTimeout limits the second request for a chunk, and so the time that it takes from the first on a narrow link.
	hedgeTimeout = 3 * time.Second
	// maxFailureCount is the number of consecutive failed calls after which a worker gives up its source.
	maxFailureCount = 3
	retryDelay      = 500 * time.Millisecond
)

// ErrNoSource is wrapped by the error of a sync that no peer could serve. It can be repeated.
var ErrNoSource = errors.New("no peer can serve the state")

// Fetcher copies the state from peers.
type Fetcher struct {
	// Call sends a request to the Serve function of a peer.
	Call    func(ctx context.Context, peer uint32, request []byte) ([]byte, error)
	Genesis *checkpoint.Chain
	// Roster, unless nil, allows the initial state while no peer has a certified one.
	Roster *membership.Roster
	Logger *slog.Logger
	// MemoryBytes, unless 0, is the size of the store's cache. It limits the chunks in progress, but not below two for each source.
	MemoryBytes int64
	// CheckPosition, unless nil, can refuse the offered state before any of it is written.
	CheckPosition func(consensus.Position) error
	// OnProgress is called, from any goroutine, after each chunk.
	OnProgress func(doneCount, totalCount int)

	// failedOfferDuration is how long the last attempt waited in vain for its candidates. The next one
	// waits that much longer for the other peers, because the fastest may be unable to supply a state.
	failedOfferDuration time.Duration
	// leaders has the peers that claimed to lead at the start of the attempt.
	leaders []uint32
}

// Result describes a fetched state.
type Result struct {
	Metadata *checkpoint.Metadata
	// Sources lists the peers that retain the log after the state.
	Sources []uint32

	requestHeight uint64
}

// Fetch writes a recent certified state of some of peers to a new store in directory.
func (f *Fetcher) Fetch(ctx context.Context, directory string, peers []uint32) (Result, error) {
	offered, sources, err := f.findOffer(ctx, peers)
	if err == nil && f.CheckPosition != nil {
		err = f.CheckPosition(offered.metadata.Position)
	}
	if err != nil {
		return Result{}, err
	}
	f.Logger.Info("state sync started", "height", offered.metadata.Position.Height, "sources", sources, "chunks", len(offered.chunkRequests))
	importer, err := offered.newImporter(directory, f.MemoryBytes)
	if err != nil {
		return Result{}, err
	}
	defer importer.Close()
	if err := f.fetchChunks(ctx, sources, offered, importer); err != nil {
		return Result{}, err
	}
	if err := importer.Finish(offered.metadata.Encode()); err != nil {
		return Result{}, err
	}
	return Result{offered.metadata, sources, offered.getRequestHeight()}, importer.Close()
}

// findOffer returns a verified offer, and the peers that retain its state.
func (f *Fetcher) findOffer(ctx context.Context, peers []uint32) (*offer, []uint32, error) {
	height, candidates, err := f.chooseHeight(ctx, peers)
	if err != nil {
		if offered, sources, initialErr := f.retainInitialOffer(ctx, peers); initialErr == nil {
			return offered, sources, nil
		}
		return nil, nil, err
	}
	start := time.Now()
	offered, sources, err := f.retainOffer(ctx, candidates, peers, height)
	if err == nil {
		return offered, sources, nil
	}
	// Under load or over a slow link, the candidates drop a height before the request for it arrives.
	// Without a quorum, each has one root, and the voters' logs may confirm only the newer ones.
	offered, sources, newestErr := f.retainOffer(ctx, []uint32{candidates[rand.IntN(len(candidates))]}, peers, 0)
	if newestErr != nil {
		f.failedOfferDuration = time.Since(start)
		return nil, nil, errors.Join(err, newestErr)
	}
	return offered, sources, nil
}

// Renew asks the sources of result to retain the log for longer. A failure costs at most another sync.
func (f *Fetcher) Renew(ctx context.Context, result Result) {
	request := encodeRequest(requestRetain, result.requestHeight, nil)
	if _, _, err := f.callAll(ctx, result.Sources, request, RenewalInterval, RenewalInterval); err != nil && ctx.Err() == nil {
		f.Logger.Warn("no source of the state sync retains the log", "error", err)
	}
}

// chooseHeight returns the median of the peers' heights, which one lagging or lying peer of three
// cannot distort, and some of the peers that have reached it or are about to.
func (f *Fetcher) chooseHeight(ctx context.Context, peers []uint32) (uint64, []uint32, error) {
	peers = slices.Clone(peers)
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	responders, responses, err := f.callAll(ctx, peers[:min(len(peers), candidateCount)], encodeRequest(requestHeight, 0, nil), heightTimeout, stragglerDelay+f.failedOfferDuration)
	if err != nil {
		return 0, nil, err
	}
	heights := make(map[uint32]uint64, len(responses))
	f.leaders = nil
	for index, response := range responses {
		if len(response) >= 8 {
			heights[responders[index]] = binary.BigEndian.Uint64(response)
		}
		if len(response) > 8 {
			f.leaders = append(f.leaders, responders[index])
		}
	}
	slices.SortStableFunc(responders, func(a, b uint32) int { return cmp.Compare(heights[a], heights[b]) })
	median := heights[responders[(len(responders)-rand.IntN(2))/2]]
	return median, responders[max(0, len(responders)-maxSourceCount):], nil
}

// callAll sends request to all peers at once, and returns those that answered within timeout and
// at most grace after the first, with their responses.
func (f *Fetcher) callAll(ctx context.Context, peers []uint32, request []byte, timeout, grace time.Duration) ([]uint32, [][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		group      sync.WaitGroup
		mutex      sync.Mutex
		responders []uint32
		responses  [][]byte
		failures   = []error{ErrNoSource}
	)
	for _, peer := range peers {
		group.Go(func() {
			response, err := f.Call(ctx, peer, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("replica %d: %w", peer, err))
				return
			}
			responders, responses = append(responders, peer), append(responses, response)
			time.AfterFunc(grace, cancel)
		})
	}
	group.Wait()
	if len(responders) == 0 {
		return nil, nil, errors.Join(failures...)
	}
	return responders, responses, nil
}

func (f *Fetcher) callOne(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return f.Call(ctx, peer, request)
}

// retainOffer returns the first valid offer of the state at height, and the candidates that retain it. A height
// of 0 selects the newest state of a single candidate.
func (f *Fetcher) retainOffer(ctx context.Context, candidates, peers []uint32, height uint64) (_ *offer, sources []uint32, err error) {
	if sources = candidates; height != 0 {
		if sources, _, err = f.callAll(ctx, candidates, encodeRequest(requestRetain, height, nil), callTimeout, stragglerDelay); err != nil {
			return nil, nil, err
		}
	}
	failures := []error{ErrNoSource}
	for _, source := range sources {
		response, err := f.callOne(ctx, source, encodeRequest(requestOffer, height, nil))
		var offered *offer
		if err == nil {
			offered, err = verifyOffer(response, f.Genesis)
		}
		if err == nil && height != 0 && offered.metadata.Position.Height != height {
			err = fmt.Errorf("offer has height %d, expected %d", offered.metadata.Position.Height, height)
		}
		if err == nil {
			err = f.confirmPosition(ctx, offered.metadata, peers)
		}
		if err == nil {
			return offered, sources, nil
		}
		// The cause is a peer's, so it must not be classified as a fault of this replica's disk.
		failures = append(failures, fmt.Errorf("replica %d: %s", source, err.Error()))
	}
	return nil, nil, errors.Join(failures...)
}

// countWorkers returns the number of workers for each of sourceCount sources.
func (f *Fetcher) countWorkers(sourceCount int) int {
	totalCount := 2 * runtime.GOMAXPROCS(0)
	if f.MemoryBytes > 0 {
		totalCount = min(totalCount, int(f.MemoryBytes/workerBytes))
	}
	return min(max(2, totalCount/sourceCount), maxWorkersPerSource)
}

// fetchChunks runs several workers for each source. They share one queue, so a fast source serves
// more chunks, and the chunk of a failed or silent source goes to another.
func (f *Fetcher) fetchChunks(ctx context.Context, sources []uint32, offered *offer, importer *store.Importer) error {
	totalCount := len(offered.chunkRequests)
	if totalCount == 0 {
		return nil
	}
	// A failed chunk does not wait for the end of queue, because the importer holds memory for each later one.
	queue, retries := make(chan int, totalCount), make(chan int, totalCount)
	for index := range totalCount {
		queue <- index
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var doneCount atomic.Int64
	tracker := newChunkTracker(totalCount)
	fetchChunk := func(source uint32, index int, timeout time.Duration) error {
		callContext, cancelCall := context.WithTimeout(ctx, timeout)
		defer cancelCall()
		chunk, err := f.Call(callContext, source, encodeRequest(requestChunk, offered.getRequestHeight(), offered.chunkRequests[index]))
		if err != nil {
			return err
		}
		return tracker.storeChunkOnce(index, func() error {
			if err := importer.AddChunk(index, chunk); err != nil {
				if !errors.Is(err, store.ErrInvalidChunk) {
					cancel(err)
				}
				return err
			}
			done := int(doneCount.Add(1))
			f.OnProgress(done, totalCount)
			if done == totalCount {
				cancel(nil)
			}
			return nil
		})
	}
	// hedgeChunks asks an idle source for the pending chunks of the others, whose requests continue. The delay may be
	// that of the receiver's own link, so only one hedged request runs at a time, and a source gets none after its first failed one.
	var hedgeMutex sync.Mutex
	hasFailedHedge := map[uint32]bool{}
	hedgeChunks := func(source uint32) {
		if !hedgeMutex.TryLock() {
			return
		}
		defer hedgeMutex.Unlock()
		for !hasFailedHedge[source] {
			index, isFound := tracker.findChunkToHedge(source)
			if !isFound {
				return
			}
			hasFailedHedge[source] = fetchChunk(source, index, hedgeTimeout) != nil
		}
	}
	runWorker := func(source uint32, failureLimit int) {
		for failureCount := 0; failureCount < failureLimit && ctx.Err() == nil; {
			var index int
			select {
			case index = <-queue:
			case index = <-retries:
			case <-time.After(stragglerDelay):
				if failureCount == 0 { // This worker then has all of its attempts for a chunk that the hedge makes time out.
					hedgeChunks(source)
				}
				continue
			case <-ctx.Done():
				return
			}
			if !tracker.assignChunk(index, source) {
				continue
			}
			if err := fetchChunk(source, index, callTimeout); err == nil {
				failureCount = 0
			} else if ctx.Err() == nil {
				f.Logger.Warn("state sync chunk failed", "source", source, "chunk", index, "error", err)
				retries <- index
				failureCount++
				time.Sleep(retryDelay)
			}
		}
	}
	var workers sync.WaitGroup
	for _, source := range sources {
		// Concurrent chunks can all time out on a narrow link, so one worker outlasts the others.
		workers.Go(func() { runWorker(source, 2*maxFailureCount) })
		// More chunks at once would take the leader's uplink from the blocks.
		if len(sources) > 1 && slices.Contains(f.leaders, source) {
			continue
		}
		for range f.countWorkers(len(sources)) - 1 {
			workers.Go(func() { runWorker(source, maxFailureCount) })
		}
	}
	workers.Wait()
	switch {
	case int(doneCount.Load()) == totalCount:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return fmt.Errorf("%w: all of %v failed after %d of %d chunks", ErrNoSource, sources, doneCount.Load(), totalCount)
	}
}
