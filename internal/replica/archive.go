package replica

import (
	"context"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
)

// maxBlockRangeBytes bounds the memory of one response, except for its last block.
const maxBlockRangeBytes = 8 << 20

// archiveHolder holds the leases of all snapshots for archives. Such a lease spans many requests, so it ends only by its timeout.
type archiveHolder struct{}

// OfferSnapshot leases the root that acquireBackupLease selects. previousHeight is that of the archive's newest snapshot, or 0.
// With holdsLog, the lease also retains the log after that root.
func (r *Replica) OfferSnapshot(ctx context.Context, previousHeight uint64, allowsLoss, holdsLog bool) (*statesync.ArchiveOffer, error) {
	holder := &backupHolder{}
	leases, held, err := r.acquireBackupLease(ctx, holder, allowsLoss)
	if err != nil {
		return nil, err
	}
	height := held.root.Header.Height
	defer leases.releaseBelow(holder, height+1)
	if p := r.pipeline.Load(); p != nil && holdsLog {
		// A later pipeline has another table, which ignores held.
		p.checkpointer.leases.holdLog(held, func() func() { return p.node.HoldLog(held.root.position) })
	}
	current, err := state.LoadCatalog(held.view.Snapshot())
	if err != nil {
		return nil, err
	}
	restoreHeight := r.roster.Load().RestoreHeight
	if previousHeight < restoreHeight {
		previousHeight = 0 // That snapshot belongs to another history.
	}
	offer := &statesync.ArchiveOffer{Metadata: held.root.getMetadata().Encode()}
	if tasks, err := state.ListTasksWithErasedData(held.view.Snapshot(), current, previousHeight); err != nil || len(tasks) > 0 {
		offer.BlockingTasks = catalog.DescribeTasks(tasks)
		return offer, err
	}
	offer.Catalog, offer.RestoreHeight = current.Encode(), restoreHeight
	if offer.Manifest, err = held.view.Manifest(); err != nil {
		return nil, err
	}
	if previousHeight > 0 {
		if offer.PurgeScope, err = state.GetPurgeScope(held.view.Snapshot(), previousHeight); err != nil {
			return nil, err
		}
	}
	leases.renewAtHeight(archiveHolder{}, height)
	return offer, nil
}

// ReadSnapshotChunk renews the lease of OfferSnapshot, and returns the chunk that request names, unless that is empty.
func (r *Replica) ReadSnapshotChunk(height uint64, request []byte) ([]byte, error) {
	p := r.pipeline.Load()
	if p == nil {
		return nil, r.refuseAsUnavailable()
	}
	held := p.checkpointer.leases.renewAtHeight(archiveHolder{}, height)
	if held == nil {
		return nil, api.Refusef(api.NotRetained, "the lease of height %d has ended", height)
	}
	if len(request) == 0 {
		return nil, nil
	}
	return held.view.AppendChunk(nil, request)
}

// ReadBlockRange returns the encoded blocks after the encoded position and up to the newest certified root, or nil if there are none.
func (r *Replica) ReadBlockRange(encodedPosition []byte) ([]byte, error) {
	position, err := consensus.DecodePosition(encodedPosition)
	if err != nil {
		return nil, err
	}
	// The indexes of such a position belong to another log.
	if position.Height < r.roster.Load().RestoreHeight {
		return nil, statesync.ErrBlocksUnavailable
	}
	p := r.pipeline.Load()
	if p == nil {
		return nil, r.refuseAsUnavailable()
	}
	root := p.checkpointer.getNewestCertified()
	if root == nil {
		return nil, r.refuseAsUnavailable()
	}
	blocks, err := statesync.ReadBlockRange(p.node, position, root.getMetadata(), maxBlockRangeBytes)
	if blocks == nil {
		return nil, err
	}
	return blocks.Encode(), nil
}
