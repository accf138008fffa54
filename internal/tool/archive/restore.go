package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// ErasureCounts has the numbers of the erasures that Import has added to the state of its point.
type ErasureCounts struct {
	Takedowns, AccountDeletions int
}

// Import verifies the state of p, writes it to a new store in directory, and returns its metadata. The takedowns and deletions of accounts
// that it adds get erasureHeight, which must be above all heights of the archive. directory also serves as scratch space.
func (p *Point) Import(ctx context.Context, directory string, erasureHeight uint64) (_ *checkpoint.Metadata, counts ErasureCounts, err error) {
	trials := &trialRunner{point: p, directory: directory, takedowns: state.TakedownSet{}, deletedAccounts: state.DeletedAccountSet{}}
	if !p.target.SkipsLaterTakedowns {
		if err := trials.collectErasures(ctx); err != nil {
			return nil, counts, fmt.Errorf("read the takedowns that height %d lacks, which --skip-later-takedowns omits: %w", p.Height, err)
		}
	}
	hasCertificate := len(p.blocks) == 0 || p.blocks[len(p.blocks)-1].lastHeight == p.Height
	if !hasCertificate && trials.headerHash == (certificate.Hash{}) {
		if err := trials.runTrial(ctx, p.base, p.blocks); err != nil {
			return nil, counts, err
		}
	}
	r, err := p.archive.startReplay(ctx, p.base, directory)
	if err != nil {
		return nil, counts, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.executeBlocks(ctx, p.blocks, p.Height, nil); err != nil {
		return nil, counts, err
	}
	if !hasCertificate && r.metadata.HeaderHash != trials.headerHash {
		return nil, counts, fmt.Errorf("the header of height %d has the hash %x, expected %x, which the next certificate covers", p.Height, r.metadata.HeaderHash, trials.headerHash)
	}
	releaseResources := func() error { return r.releaseResources(ctx) }
	if counts.Takedowns, err = r.machine.ApplyTakedowns(trials.takedowns, erasureHeight, p.Timestamp, releaseResources); err != nil {
		return nil, counts, err
	}
	if counts.AccountDeletions, err = r.machine.ApplyAccountDeletions(trials.deletedAccounts, erasureHeight, p.Timestamp, releaseResources); err != nil {
		return nil, counts, err
	}
	return r.metadata, counts, r.saveCheckpoint()
}

// trialRunner restores other states than that of a point, and discards them. Only an execution tells which takedowns of a block have
// been applied, and connects a block without a certificate to the next one that has it.
type trialRunner struct {
	point     *Point
	directory string
	takedowns state.TakedownSet
	// deletedAccounts has only those of the point's own history. In another, the name may be another person's.
	deletedAccounts state.DeletedAccountSet
	// headerHash is that of the point, once a trial has passed it and reached a certificate.
	headerHash certificate.Hash
}

// collectErasures finds the takedowns and deletions after the point. The last state of a history has them all, except the
// imported takedowns, and those of rules version 4, of a collection that has been dropped. So this also runs each span before a schema change.
func (t *trialRunner) collectErasures(ctx context.Context) error {
	p := t.point
	for _, s := range p.spans[p.spanIndex:] {
		switch {
		case s.damage != nil:
			return s.damage
		case s.next != nil && s.next.catalogDigest == s.catalogDigest && s.next.restoreHeight == s.restoreHeight:
			continue
		case s.gap != nil:
			return s.gap
		case s.getLastHeight() == p.Height:
			continue
		}
		base, err := p.archive.readSnapshot(ctx, s.sequence)
		if err == nil {
			err = t.runTrial(ctx, base, s.blocks)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runTrial executes all of blocks on base.
func (t *trialRunner) runTrial(ctx context.Context, base *snapshot, blocks []blockObject) error {
	r, err := t.point.archive.startReplay(ctx, base, t.directory)
	if err != nil {
		return err
	}
	collectsTakedowns, previousSchema := !t.point.target.SkipsLaterTakedowns, r.machine.GetSchema()
	err = r.executeBlocks(ctx, blocks, math.MaxUint64, func() error {
		if r.metadata.Position.Height == t.point.Height {
			t.headerHash = r.metadata.HeaderHash
		}
		// The tombstones of a dropped collection go in later blocks.
		if current := r.machine.GetSchema(); current != previousSchema && collectsTakedowns {
			previousSchema = current
			return t.takedowns.AddState(r.store.Latest())
		}
		return nil
	})
	if err == nil && collectsTakedowns {
		err = errors.Join(t.takedowns.AddState(r.store.Latest()), t.takedowns.AddOperations(r.store.Latest(), t.point.Height))
	}
	if err == nil && collectsTakedowns && base.RestoreHeight == t.point.base.RestoreHeight {
		err = t.deletedAccounts.AddState(r.store.Latest())
	}
	return errors.Join(err, r.close(), os.RemoveAll(t.directory))
}
