package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// syncRetryDelay is the pause after a state sync that no peer could serve.
const syncRetryDelay = 250 * time.Millisecond

func (r *Replica) newFetcher() *statesync.Fetcher {
	return &statesync.Fetcher{
		Genesis: r.genesis, Logger: r.logger, StoreOptions: store.Options{CacheBytes: r.settings.GetCacheBytes(), FetchSubtree: r.fetchSubtree, Schema: state.NewSchemaEntry()},
		Call: func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
			return r.network.Call(ctx, peer, relay.ChannelSync, request)
		},
		OnProgress: func(doneCount, totalCount int) {
			r.setCondition(api.Syncing, fmt.Sprintf("copied %d of %d chunks", doneCount, totalCount))
		},
	}
}

// syncState brings the closed store, which has ownHeight if it is usable, to a recent certified state. It waits for a peer that
// has one. An optional sync makes one attempt, and leaves the store at its checkpoint and returns an empty result if that fails.
func (r *Replica) syncState(ctx context.Context, node *consensus.Node, fetcher *statesync.Fetcher, ownHeight uint64, isOptional bool) (statesync.Result, error) {
	r.setCondition(api.Syncing, "looking for peers")
	fetcher.CheckPosition = func(position consensus.Position) error { return checkOffer(node, position, ownHeight) }
	fetcher.IsBaseDamaged = ownHeight == 0
	// The attempts alternate, because a non-voter may have the only state.
	for listSources, listNextSources := r.listSyncSources, r.listPeerIndexes; ; listSources, listNextSources = listNextSources, listSources {
		before, err := r.paths.GetStateDirectory().Recover()
		if err != nil {
			return statesync.Result{}, err
		}
		if !before.IsEmpty() {
			fetcher.Base = before.CurrentPath
		}
		start := time.Now()
		result, err := fetcher.Fetch(ctx, r.paths.PartialState, listSources())
		// The offer has been compared with an original that is in use. A leader has every acknowledged write.
		isRedundant := ownHeight > 0 && !before.HasReplacement || node.GetStatus().HasLeader
		if err == nil {
			// A node that has just started may not have heard from the leader yet.
			isRedundant = isRedundant || before.HasOriginal && r.waitForLeader(ctx, recoveryDelay)
			err = r.installState(before, result.IsInPlace, isRedundant)
		}
		switch {
		case err == nil:
			r.logger.Info("state sync finished", "height", result.Metadata.Position.Height, "duration", time.Since(start),
				"received_bytes", result.ReceivedBytes, "sent_bytes", result.SentBytes)
			r.metrics.stateSyncs.Inc()
			r.isStateUnreadable = false
			return result, nil
		case isOptional && ctx.Err() == nil:
			r.logger.Warn("state sync failed, so the replay continues", "error", err)
			return statesync.Result{}, nil
		case isDiskFull(err):
			err = errors.Join(err, os.RemoveAll(r.paths.PartialState))
			// A disk can fill up before a node that has just started hears from the leader, and the error restarts the node.
			if isRedundant || r.waitForLeader(ctx, recoveryDelay) {
				err = errors.Join(err, r.deleteStates())
			}
			return result, err
		case !errors.Is(err, statesync.ErrNoSource), r.isStateUnreadable && before.IsEmpty():
			return result, err
		case r.isStateUnreadable:
			// The node keeps running meanwhile, because the syncs of other such voters need its log to confirm a position.
			openErr := r.probeState(ctx, before.CurrentPath)
			if !isUnreadable(openErr) {
				return result, err
			}
			r.logger.Error("the state is still unreadable", "error", fmt.Errorf("%w; state sync: %w", openErr, err))
		}
		r.setCondition(api.Syncing, err.Error())
		if err := r.checkOriginal(ctx, ownHeight); err != nil {
			return result, err
		}
		if !sleep(ctx, syncRetryDelay) {
			return result, ctx.Err()
		}
	}
}

// installState makes a fetched state the current one. isRedundant means that other replicas have all writes of the original.
func (r *Replica) installState(before replaceable.Versions, isInPlace, isRedundant bool) error {
	path := r.paths.PartialState
	if isInPlace {
		path = before.CurrentPath
	}
	if isRedundant && path != r.paths.State {
		if err := checkpoint.MarkSuperseding(path); err != nil {
			return err
		}
	}
	if isInPlace {
		return checkpoint.UnmarkCorrupt(path)
	}
	// The record describes other files. Those of an earlier attempt may hold a document that it covers.
	if err := errors.Join(os.RemoveAll(r.paths.Purged), checkpoint.SyncDirectory(r.paths.Data)); err != nil {
		return err
	}
	return r.paths.GetStateDirectory().Commit(path)
}
