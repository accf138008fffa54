package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	// maxRepairPeerCount bounds the peers that one attempt asks for a subtree.
	maxRepairPeerCount = 8
	// repairHedgeDelay is the wait for a peer's answer before the next peer is asked too.
	repairHedgeDelay = 100 * time.Millisecond
)

// serveSubtree handles relay.ChannelRepair. A replica whose store is closed, or too damaged to open, answers from its files.
func (r *Replica) serveSubtree(_ context.Context, _ uint32, request []byte) ([]byte, error) {
	if p := r.pipeline.Load(); p != nil {
		return p.store.ReadSubtree(request)
	}
	versions, err := r.paths.GetStateDirectory().ListVersions()
	if err != nil {
		return nil, err
	}
	if versions.IsEmpty() {
		return nil, errors.New("the replica has no state")
	}
	return store.ReadSubtreeAt(vfs.Default, versions.CurrentPath, request)
}

// fetchSubtree is store.Options.FetchSubtree.
func (r *Replica) fetchSubtree(ctx context.Context, request []byte, accept func(response []byte) error) error {
	peers := r.listPeerIndexes()
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return callUntilAccepted(ctx, peers[:min(len(peers), maxRepairPeerCount)], func(ctx context.Context, peer uint32) ([]byte, error) {
		return r.network.Call(ctx, peer, relay.ChannelRepair, request)
	}, accept)
}

// callUntilAccepted calls peers in order until accept returns nil for a response. The next call starts after a failure or after
// repairHedgeDelay, so a peer that is wrong or silent only costs that time.
func callUntilAccepted(ctx context.Context, peers []uint32, call func(context.Context, uint32) ([]byte, error), accept func([]byte) error) error {
	type result struct {
		peer     uint32
		response []byte
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, err := make(chan result, len(peers)), errors.New("the replica has no peer")
	for pendingCount := 0; pendingCount > 0 || len(peers) > 0; {
		var hedge <-chan time.Time
		if len(peers) > 0 {
			peer := peers[0]
			go func() {
				response, err := call(ctx, peer)
				results <- result{peer, response, err}
			}()
			peers, pendingCount, hedge = peers[1:], pendingCount+1, time.After(repairHedgeDelay)
		}
		select {
		case next := <-results:
			if pendingCount--; next.err == nil {
				next.err = accept(next.response)
			}
			if next.err == nil {
				return nil
			}
			err = fmt.Errorf("replica %d: %w", next.peer, next.err)
		case <-hedge:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// scrubStore reads the store's files again and again until ctx ends. The pause keeps a small state from taking the whole rate.
func (p *pipeline) scrubStore(ctx context.Context) error {
	r := p.replica
	for sleep(ctx, time.Duration(r.settings.CheckpointInterval)) {
		if err := p.store.Scrub(ctx, int64(r.settings.ScrubRate)); err != nil && ctx.Err() == nil {
			r.logger.Error("scrubbing failed", "error", err)
		}
	}
	return nil
}

func getIntegrityStatus(statistics store.Statistics) *api.Integrity {
	return &api.Integrity{
		ScrubPasses: uint64(statistics.ScrubPassCount), ScrubProgress: min(float64(statistics.ScrubPassBytes)/float64(max(statistics.DiskBytes, 1)), 1),
		DamageFound: uint64(statistics.DamageCount), DamagedSegments: uint64(statistics.DamagedSegmentCount), FetchedBytes: uint64(statistics.FetchedBytes),
	}
}
