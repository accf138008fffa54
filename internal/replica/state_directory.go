package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// A state may be the only copy of an acknowledged write, even if it cannot be read now, and a peer may supply an
// older one. So a state sync that cannot work in place puts its result beside the original state, which is deleted once the replica serves.
// Until then, the replica returns to the original if that opens with a greater height. Only a full disk ends this
// earlier, and only if other replicas had all writes of the original.

// originalPollInterval separates the checks of whether the original state can be deleted or is needed again.
const originalPollInterval = 100 * time.Millisecond

// errOriginalIsNewer makes Run discard the replacement.
var errOriginalIsNewer = errors.New("the state that a state sync replaced is readable and newer")

// openedStore is a store with the metadata of the checkpoint at which it was opened.
type openedStore struct {
	*store.Store
	metadata *checkpoint.Metadata
}

// getCheckpointHeight returns the height of the last checkpoint, also after Close.
func (s *openedStore) getCheckpointHeight() uint64 {
	last, err := checkpoint.DecodeMetadata(s.Metadata())
	if err != nil {
		last = s.metadata
	}
	return last.Position.Height
}

// openStore returns nil if the replica has no state or a corrupt one, or if isStateUnreadable is set.
func (r *Replica) openStore(ctx context.Context) (*openedStore, error) {
	versions, err := r.paths.GetStateDirectory().Recover()
	if err != nil || versions.IsEmpty() || checkpoint.IsMarkedCorrupt(versions.CurrentPath) || r.isStateUnreadable {
		return nil, err
	}
	return r.openStoreAt(ctx, versions.CurrentPath)
}

func (r *Replica) openStoreAt(ctx context.Context, path string) (*openedStore, error) {
	opened, err := store.OpenContext(ctx, path, store.Options{CacheBytes: r.settings.GetCacheBytes(), Logger: r.logger, FetchSubtree: r.fetchSubtree, Schema: state.NewSchemaEntry()})
	if err != nil {
		return nil, fmt.Errorf("open the state: %w", err)
	}
	metadata, err := checkpoint.DecodeMetadata(opened.Metadata())
	if err != nil {
		if !isUnknownFormat(err) {
			err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
		}
		return nil, errors.Join(err, opened.Close())
	}
	return &openedStore{opened, metadata}, nil
}

// probeState returns the error with which the state at path opens.
func (r *Replica) probeState(ctx context.Context, path string) error {
	opened, err := r.openStoreAt(ctx, path)
	if err != nil {
		return err
	}
	return opened.Close()
}

// markStateCorrupt makes the replica wait for a state sync.
func (r *Replica) markStateCorrupt() error {
	versions, err := r.paths.GetStateDirectory().ListVersions()
	if err != nil || versions.IsEmpty() {
		return err
	}
	return checkpoint.MarkCorrupt(versions.CurrentPath)
}

// checkOffer returns an error if a peer's state at position cannot replace the replica's own, whose height is
// ownHeight, or 0 if it has no usable one.
func checkOffer(node *consensus.Node, position consensus.Position, ownHeight uint64) error {
	if position.Height < ownHeight {
		return fmt.Errorf("%w: the peers offer height %d, and the replica's own state has height %d", statesync.ErrNoSource, position.Height, ownHeight)
	}
	if position.Height >= node.GetStatus().Height {
		return nil
	}
	if _, err := node.FindPosition(position.Height); err != nil {
		return fmt.Errorf("%w: the log does not continue from the state of the peers: %s", statesync.ErrNoSource, err.Error())
	}
	return nil
}

// checkOriginal returns errOriginalIsNewer if the state has a replacement, which has reached replacementHeight,
// and the original opens with a greater height.
func (r *Replica) checkOriginal(ctx context.Context, replacementHeight uint64) error {
	versions, err := r.paths.GetStateDirectory().ListVersions()
	if err != nil || !versions.HasReplacement || !versions.HasOriginal || checkpoint.IsMarkedCorrupt(r.paths.State) {
		return err
	}
	original, err := r.openStoreAt(ctx, r.paths.State)
	if err != nil {
		return nil //nolint:nilerr // It is still damaged, and the caller tries again.
	}
	height := original.metadata.Position.Height
	if err := original.Close(); err != nil {
		return err
	}
	if height > replacementHeight {
		return fmt.Errorf("%w: it has height %d, and its replacement %d", errOriginalIsNewer, height, replacementHeight)
	}
	return nil
}

// returnToOriginal also removes the record of the last purge, which may describe the replacement.
func (r *Replica) returnToOriginal() error {
	if err := errors.Join(os.RemoveAll(r.paths.Purged), checkpoint.SyncDirectory(r.paths.Data)); err != nil {
		return err
	}
	return r.paths.GetStateDirectory().DiscardReplacement()
}

// deleteOriginal deletes the state that a state sync has replaced, and the progress of an abandoned one.
func (r *Replica) deleteOriginal() error {
	directory := r.paths.GetStateDirectory()
	versions, err := directory.ListVersions()
	if err == nil && versions.HasReplacement {
		err = directory.DeleteOriginal()
	}
	return errors.Join(err, os.RemoveAll(r.paths.PartialState), r.paths.DeleteRenamedCopies())
}

// deleteStates makes room for a state sync.
func (r *Replica) deleteStates() error {
	directory := r.paths.GetStateDirectory()
	return errors.Join(directory.DiscardReplacement(), directory.DeleteOriginal(), r.paths.DeleteRenamedCopies())
}

// watchOriginal deletes the original state once the replica serves, and tries that state while the log gives the
// replacement nothing more to execute.
func (p *pipeline) watchOriginal(ctx context.Context) error {
	r := p.replica
	for nextProbe := time.Now(); r.GetNewestRoot() == nil; {
		status, height := p.node.GetStatus(), p.getExecutedHeight()
		if isStalled := !status.HasLeader && height >= status.Height; isStalled && time.Now().After(nextProbe) {
			if err := r.checkOriginal(ctx, height); err != nil {
				return err
			}
			nextProbe = time.Now().Add(recoveryDelay)
		}
		if !sleep(ctx, originalPollInterval) {
			return nil
		}
	}
	return r.deleteOriginal()
}
