package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// storePollInterval is how often a replay checks whether the store has room for the next commit.
	storePollInterval = 10 * time.Millisecond
	keyCacheBytes     = 64 << 20
)

// replay is a store that starts at a snapshot, with the state machine that advances it.
type replay struct {
	archive  *Archive
	store    *store.Store
	machine  *state.Machine
	verifier *write.Verifier
	// metadata and chain describe the last executed block. metadata has no certificate, and only the height and the timestamp of its position are kept current.
	chain    *checkpoint.Chain
	metadata *checkpoint.Metadata
}

// startReplay writes base to a new store in directory.
func (a *Archive) startReplay(ctx context.Context, base *snapshot, directory string) (_ *replay, err error) {
	if err := a.importSnapshot(ctx, base, directory); err != nil {
		return nil, err
	}
	r := &replay{archive: a, verifier: write.NewVerifier(a.roster.ClusterID[:], keyCacheBytes), metadata: new(*base.metadata)}
	r.metadata.Certificate = nil
	if r.chain, err = a.genesis.Extend(base.metadata.Transitions...); err != nil {
		return nil, err
	}
	if r.store, err = store.Open(directory, store.Options{}); err != nil {
		return nil, err
	}
	if r.machine, err = state.NewMachine(r.store, state.Options{ClusterID: a.roster.ClusterID, ChangeMembership: a.roster.Genesis.AppendChange}); err != nil {
		return nil, errors.Join(err, r.store.Close())
	}
	return r, nil
}

// executeBlocks executes the blocks of objects up to maxHeight or the end of the last, and compares each header that has a certificate with it. objects is a
// prefix of the blocks of a span. afterBlock may be nil.
func (r *replay) executeBlocks(ctx context.Context, objects []blockObject, maxHeight uint64, afterBlock func() error) error {
	if len(objects) == 0 {
		return nil
	}
	last, err := r.archive.readBlocks(ctx, objects[len(objects)-1])
	if err != nil {
		return err
	}
	maxHeight = min(maxHeight, last.End.Position.Height)
	for _, object := range objects {
		blocks, err := r.archive.readBlocks(ctx, object)
		if err != nil {
			return err
		}
		for _, block := range blocks.Blocks {
			if block.Height <= r.metadata.Position.Height || block.Height > maxHeight {
				continue
			}
			if err = r.executeBlock(block, last.End.Transitions); err == nil && afterBlock != nil {
				err = afterBlock()
			}
			if err := cmp.Or(err, r.releaseResources(ctx)); err != nil {
				return err
			}
		}
		if object.isCertified && object.lastHeight <= maxHeight && r.metadata.HeaderHash != blocks.End.HeaderHash {
			return wrapDamage(object.getName(), fmt.Errorf("the blocks up to its last lead to the root %x and the header %x, expected the certified %x and %x",
				r.store.Latest().Root(), r.metadata.HeaderHash, blocks.End.Certificate.Header.StateRoot, blocks.End.HeaderHash))
		}
	}
	return nil
}

// executeBlock computes the header of block as a replica does. transitions is verified, and has those up to block or beyond.
func (r *replay) executeBlock(block statesync.RangeBlock, transitions []*certificate.Transition) error {
	content, err := state.ParseBlock(block.Payload)
	if errors.Is(err, store.ErrUnknownVersion) {
		return fmt.Errorf("block %d: %w", block.Height, err)
	} else if err != nil {
		content = &state.Block{} // An empty or malformed payload executes as an empty block.
	}
	snapshot, _, err := r.machine.ExecuteBlock(content.GetInput(block.Height, block.Timestamp, state.VerifyWrites(content.Writes, r.verifier)))
	if err != nil {
		return err
	}
	epoch := r.chain.GetSigners().Epoch()
	if epoch < uint64(len(transitions)) && transitions[epoch].Certificate.Header.Height == block.Height {
		if r.chain, err = r.chain.Extend(transitions[epoch]); err != nil {
			return err
		}
	}
	header := certificate.Header{
		ClusterID: r.archive.roster.ClusterID, Epoch: epoch, Height: block.Height, Timestamp: block.Timestamp, StateRoot: snapshot.Root(),
		NonceRoot: api.NewNonceSet(content.NonceRoots).Root(), PreviousHash: r.metadata.HeaderHash, NextSignerSetHash: r.chain.GetSigners().Hash(),
	}
	r.metadata.Position.Height, r.metadata.Position.Timestamp = block.Height, block.Timestamp
	r.metadata.HeaderHash, r.metadata.Transitions = header.Hash(), r.chain.ListTransitions(0)
	return nil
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
