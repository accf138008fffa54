package statesync

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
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
	// candidateCount is the number of peers, chosen at random, that one attempt asks.
	candidateCount = 8
	// heightTimeout covers the four round trips of a call on a new connection over a slow link.
	heightTimeout = 10 * time.Second
	// callTimeout limits the other calls, which write a checkpoint or carry megabytes.
	callTimeout = 30 * time.Second
	// stragglerDelay is how long the other peers have after the first has reported its height, or has retained the state.
	// It is also how long a worker is idle before it hedges.
	stragglerDelay = time.Second
)

// ErrNoSource is wrapped by the error of a sync that no peer could serve. It can be repeated.
var ErrNoSource = errors.New("no peer can serve the state")

// Fetcher fetches from peers what a directory lacks of their state.
type Fetcher struct {
	// Call sends a request to the Serve function of a peer.
	Call    func(ctx context.Context, peer uint32, request []byte) ([]byte, error)
	Genesis *checkpoint.Chain
	// Roster, unless nil, allows the initial state while no peer has a certified one.
	Roster *membership.Roster
	Logger *slog.Logger
	// StoreOptions is those of the store. Its CacheBytes, unless 0, limits the chunks in progress, but not below two for each source.
	StoreOptions store.Options
	// Base, unless empty, is the directory of the replica's own closed store. IsBaseDamaged has each reused leaf of it checked.
	Base          string
	IsBaseDamaged bool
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
	// IsInPlace means that the state is in Fetcher.Base. It is set after an error too.
	IsInPlace bool
	// ReceivedBytes and SentBytes count the listings and the chunks, and their requests.
	ReceivedBytes, SentBytes int64

	requestHeight uint64
}

// Fetch brings f.Base to a recent certified state of some of peers. If that store does not open, or is newer and so may
// have the only copy of a write, it uses directory. After an error or a crash, the next call reuses what this one has fetched.
func (f *Fetcher) Fetch(ctx context.Context, directory string, peers []uint32) (result Result, err error) {
	for err = errTargetIsOld; errors.Is(err, errTargetIsOld); {
		err = f.fetchTarget(ctx, directory, peers, &result)
	}
	return result, err
}

// fetchTarget makes one pass towards the peers' present state, and updates result.
func (f *Fetcher) fetchTarget(ctx context.Context, directory string, peers []uint32, result *Result) error {
	offered, sources, err := f.findOffer(ctx, peers)
	if err == nil && f.CheckPosition != nil {
		err = f.CheckPosition(offered.metadata.Position)
	}
	if err != nil {
		return err
	}
	importer, err := f.openBase(offered)
	if result.IsInPlace = err == nil; !result.IsInPlace {
		if f.Base != "" {
			f.Logger.Warn("state sync cannot reuse the replica's own state", "error", err)
		}
		importer, err = offered.newImporter(directory, f.StoreOptions)
	}
	if errors.Is(err, store.ErrCorrupt) { // It has only the progress of earlier attempts.
		if err = os.RemoveAll(directory); err == nil {
			importer, err = offered.newImporter(directory, f.StoreOptions)
		}
	}
	if err != nil {
		return err
	}
	defer importer.Close()
	pass := newPass(f, sources, offered, importer)
	f.Logger.Info("state sync started", "height", offered.metadata.Position.Height, "sources", sources, "chunks", len(offered.chunkRequests),
		"missing_chunks", pass.missingCount, "in_place", result.IsInPlace)
	err = pass.run(ctx)
	result.ReceivedBytes += pass.receivedBytes.Load()
	result.SentBytes += pass.sentBytes.Load()
	if err == nil {
		err = importer.Finish(offered.metadata.Encode())
	}
	if errors.Is(err, store.ErrDiskFull) {
		return errors.Join(err, importer.Abandon())
	}
	if err != nil {
		return err
	}
	result.Metadata, result.Sources, result.requestHeight = offered.metadata, sources, offered.getRequestHeight()
	return importer.Close()
}

// openBase returns the importer of f.Base, unless offered may lack some of its writes.
func (f *Fetcher) openBase(offered *offer) (*store.Importer, error) {
	if f.Base == "" {
		return nil, os.ErrNotExist
	}
	importer, err := offered.newImporter(f.Base, f.StoreOptions)
	if err != nil {
		return nil, err
	}
	own, err := checkpoint.DecodeMetadata(importer.Metadata())
	if height := offered.metadata.Position.Height; err == nil && own.Position.Height > height {
		err = fmt.Errorf("it has height %d, expected at most the offered %d", own.Position.Height, height)
	}
	if err != nil {
		return nil, errors.Join(err, importer.Close())
	}
	if f.IsBaseDamaged {
		importer.DistrustBase()
	}
	return importer, nil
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

// retainOffer returns the first valid offer of the state at height, and the candidates that retain it. A height
// of 0 selects the newest state of a single candidate.
func (f *Fetcher) retainOffer(ctx context.Context, candidates, peers []uint32, height uint64) (offered *offer, sources []uint32, err error) {
	if sources = candidates; height != 0 {
		if sources, _, err = f.callAll(ctx, candidates, encodeRequest(requestRetain, height, nil), callTimeout, stragglerDelay); err != nil {
			return nil, nil, err
		}
	}
	// As for chunks, the first request continues beside one hedged request at a time.
	ctx, cancel := context.WithCancel(ctx)
	var (
		hedge       sync.WaitGroup
		hedgedOffer *offer
	)
	hedge.Go(func() {
		select {
		case <-time.After(stragglerDelay):
		case <-ctx.Done():
			return
		}
		if hedgedOffer, _ = f.fetchOffer(ctx, sources[1:], peers, height, hedgeTimeout); hedgedOffer != nil {
			cancel()
		}
	})
	offered, err = f.fetchOffer(ctx, sources, peers, height, callTimeout)
	cancel()
	hedge.Wait()
	if offered = cmp.Or(offered, hedgedOffer); offered == nil {
		return nil, nil, err
	}
	return offered, sources, nil
}

// fetchOffer asks sources in turn, each for up to timeout, and returns the first offer whose position peers confirm.
func (f *Fetcher) fetchOffer(ctx context.Context, sources, peers []uint32, height uint64, timeout time.Duration) (*offer, error) {
	failures := []error{ErrNoSource}
	for _, source := range sources {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := f.Call(callContext, source, encodeRequest(requestOffer, height, nil))
		cancel()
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
			return offered, nil
		}
		// The cause is a peer's, so it must not be classified as a fault of this replica's disk.
		if failures = append(failures, fmt.Errorf("replica %d: %s", source, err.Error())); ctx.Err() != nil {
			break
		}
	}
	return nil, errors.Join(failures...)
}
