package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// retireTimeout bounds the wait for a successor, after which an election is no slower.
const retireTimeout = time.Second

// openStoreOfLastRestore is openStore for a data directory that follows the roster's last restore, and marks it so.
func (r *Replica) openStoreOfLastRestore(ctx context.Context) (*openedStore, error) {
	roster := r.roster.Load()
	if err := r.paths.CheckRestoreMarks(roster); err != nil {
		return nil, err
	}
	opened, err := r.openStore(ctx)
	if opened != nil {
		err = roster.CheckStateHeight(opened.metadata.Position.Height)
		if stored := opened.metadata.Certificate; stored != nil {
			err = cmp.Or(roster.CheckStateCluster(stored.Header.ClusterID.String()), err)
		}
	}
	if err == nil {
		err = r.paths.CreateRestoreMarks(roster)
	}
	if err != nil && opened != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, err
}

func (r *Replica) openCertificates() (*certificateRecorder, error) {
	certificates, err := openCertificateRecorder(r.paths.Certificates, r.logger)
	if err != nil {
		return nil, fmt.Errorf("open the certificates: %w", err)
	}
	r.certificates.Store(certificates)
	return certificates, nil
}

// runNode runs consensus and execution from what is on disk, until ctx ends or an error occurs.
func (r *Replica) runNode(ctx context.Context) error {
	if err := membership.UpgradeRoster(r.directory); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(r.paths.Data, 0o700), checkpoint.SyncDirectory(r.directory), r.paths.DeleteRenamedIncoming()); err != nil {
		return err
	}
	var committed consensus.CommittedEntry
	// Only a pipeline needs the file, and reports its error.
	if certificates, err := r.openCertificates(); err == nil {
		committed = certificates.file.GetCommittedEntry()
		certificates.file.Close()
	}
	store, err := r.openStoreWithRoom(ctx)
	if err != nil {
		return err
	}
	nodeConfig := consensus.Config{
		ListFastPeers: r.network.ListFastPeers, Directory: r.paths.Log, Self: r.config.Index, Send: r.faults.wrapSend(r.network.Send),
		AlterTimestamp: r.faults.alterTimestamp, BuildPayload: r.builder.buildPayload, BlockInterval: time.Duration(r.settings.BlockInterval),
		Retention: time.Duration(r.settings.LogRetention), OnStatus: r.setLeadership, Now: r.faults.readClock, Logger: r.logger,
		Pacer:         &r.builder,
		GetMinHeight:  func() uint64 { return r.roster.Load().GetLastEpochEndHeight() },
		LostVoters:    r.config.LostVoters,
		ListSources:   r.listSyncSources,
		Committed:     committed,
		GetStateBytes: r.getStateBytes,
	}
	if store != nil {
		nodeConfig.Checkpoint = store.metadata.Position
	}
	node, err := r.openNode(nodeConfig)
	if err != nil {
		if store != nil {
			store.Close()
		}
		return fmt.Errorf("open the log: %w", err)
	}
	r.node.Store(node)
	defer r.setLeadership(consensus.Status{})
	defer r.node.Store(nil)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runConsensus(ctx, node) })
	group.Go(func() error { return r.rosterFollower.run(ctx) })
	group.Go(func() error { return r.followLog(ctx, node, store) })
	return group.Wait()
}

// getStateBytes returns the size of the store's files. Only the checkpoints of a pipeline need it.
func (r *Replica) getStateBytes() int64 {
	if p := r.pipeline.Load(); p != nil {
		return p.store.GetStatistics().DiskBytes
	}
	return math.MaxInt64
}

// Retire hands the leadership, if the replica has it, to another voter before a shutdown.
func (r *Replica) Retire() {
	if node := r.node.Load(); node != nil {
		ctx, cancel := context.WithTimeout(context.Background(), retireTimeout)
		defer cancel()
		node.Retire(ctx)
	}
}

// followLog executes the log on store, and syncs the store whenever the log no longer reaches
// back to it or that is faster. It closes store, which may be nil.
func (r *Replica) followLog(ctx context.Context, node *consensus.Node, store *openedStore) error {
	var renewLog func(context.Context)
	for {
		isOptional, ownHeight := false, uint64(0)
		if store != nil {
			err := r.runPipeline(ctx, node, store, renewLog)
			ownHeight = store.getCheckpointHeight()
			isOptional = errors.Is(err, errReplayIsSlower)
			if err = errors.Join(err, store.Close()); !isOptional && !errors.Is(err, consensus.ErrStateSyncRequired) {
				return err
			}
		}
		fetcher := r.newFetcher()
		if store == nil { // Any other state is at least as new as the initial one.
			fetcher.Roster = r.roster.Load()
		}
		r.hasTriedSync = true
		result, err := r.syncState(ctx, node, fetcher, ownHeight, isOptional)
		if err != nil {
			return fmt.Errorf("state sync: %w", err)
		}
		if store, err = r.openStore(ctx); err != nil {
			return err
		}
		node.Restore(store.metadata.Position, result.Sources...)
		if renewLog = nil; result.Metadata != nil {
			renewLog = func(ctx context.Context) { fetcher.Renew(ctx, result) }
		}
	}
}
