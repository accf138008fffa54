package archive

import (
	"context"
	"errors"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// storePollInterval is how often a replay checks whether the store has room for the next commit.
const storePollInterval = 10 * time.Millisecond

// replay is a store that starts at a snapshot, with the state machine that advances it.
type replay struct {
	store   *store.Store
	machine *state.Machine
	// metadata describes the last executed block.
	metadata *checkpoint.Metadata
}

// startReplay writes base to a new store in directory.
func (a *Archive) startReplay(ctx context.Context, base *snapshot, directory string) (_ *replay, err error) {
	if err := a.importSnapshot(ctx, base, directory); err != nil {
		return nil, err
	}
	r := &replay{metadata: new(*base.metadata)}
	if r.store, err = store.Open(directory, store.Options{}); err != nil {
		return nil, err
	}
	if r.machine, err = state.NewMachine(r.store, state.Options{ClusterID: a.roster.ClusterID, ChangeMembership: a.roster.Genesis.AppendChange}); err != nil {
		return nil, errors.Join(err, r.store.Close())
	}
	return r, nil
}

// releaseResources frees the memory and the disk space of the states before the latest. It follows each commit.
func (r *replay) releaseResources(ctx context.Context) error {
	r.store.ExpireBefore(r.store.Latest())
	for {
		if r.store.NeedsCheckpoint() {
			if err := r.saveCheckpoint(); err != nil {
				return err
			}
		}
		if !r.store.IsFull(r.store.Latest()) || ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(storePollInterval)
	}
}

func (r *replay) saveCheckpoint() error {
	return r.store.Checkpoint(r.store.Latest(), r.metadata.Encode())
}

func (r *replay) close() error {
	r.machine.Close()
	return r.store.Close()
}
