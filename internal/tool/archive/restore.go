package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Import verifies the state of p, writes it to a new store in directory, and returns its metadata and the number of later takedowns
// that it has applied. Those get takedownHeight, which must be above all heights of the archive. directory also serves as scratch space.
func (p *Point) Import(ctx context.Context, directory string, takedownHeight uint64) (_ *checkpoint.Metadata, takedownCount int, err error) {
	trials := &trialRunner{point: p, directory: directory, takedowns: state.TakedownSet{}}
	if !p.target.SkipsLaterTakedowns {
		if err := trials.collectTakedowns(ctx); err != nil {
			return nil, 0, fmt.Errorf("read the takedowns after height %d, which --skip-later-takedowns omits: %w", p.Height, err)
		}
	}
	hasCertificate := len(p.blocks) == 0 || p.blocks[len(p.blocks)-1].lastHeight == p.Height
	if !hasCertificate && trials.headerHash == (certificate.Hash{}) {
		if err := trials.runTrial(ctx, p.base, p.blocks); err != nil {
			return nil, 0, err
		}
	}
	r, err := p.archive.startReplay(ctx, p.base, directory)
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.executeBlocks(ctx, p.blocks, p.Height, nil); err != nil {
		return nil, 0, err
	}
	if !hasCertificate && r.metadata.HeaderHash != trials.headerHash {
		return nil, 0, fmt.Errorf("the header of height %d has the hash %x, expected %x, which the next certificate covers", p.Height, r.metadata.HeaderHash, trials.headerHash)
	}
	if takedownCount, err = r.machine.ApplyTakedowns(trials.takedowns, takedownHeight, p.Timestamp, func() error { return r.releaseResources(ctx) }); err != nil {
		return nil, 0, err
	}
	return r.metadata, takedownCount, r.saveCheckpoint()
}

// trialRunner restores states beyond a point, and discards them. Only an execution tells which takedowns of a block have
// been applied, and connects a block without a certificate to the next one that has it.
type trialRunner struct {
	point     *Point
	directory string
	takedowns state.TakedownSet
	// headerHash is that of the point, once a trial has passed it and reached a certificate.
	headerHash certificate.Hash
}

// collectTakedowns finds the takedowns after the point. The newest state has them all, except those of a collection that has been
// dropped, and those that a restore has undone. So this also runs from each snapshot that a schema change or a restore has followed.
func (t *trialRunner) collectTakedowns(ctx context.Context) error {
	p := t.point
	for current, sequences := p.base, p.laterSequences; current != nil; {
		var next *snapshot
		nextHeight := uint64(noHeight)
		if len(sequences) > 0 {
			var err error
			if next, err = p.archive.readSnapshot(ctx, sequences[0]); err != nil {
				return err
			}
			sequences, nextHeight = sequences[1:], next.getHeader().Height
		}
		if next == nil || !slices.Equal(current.Catalog, next.Catalog) || current.RestoreHeight != next.RestoreHeight {
			blocks, gap := selectBlockObjects(p.allBlocks, current.getHeader().Height, nextHeight)
			if gap != nil {
				return gap
			}
			if getLastHeight(current, blocks) > p.Height {
				if err := t.runTrial(ctx, current, blocks); err != nil {
					return err
				}
			}
		}
		current = next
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
	err = r.executeBlocks(ctx, blocks, noHeight, func() error {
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
		err = t.takedowns.AddState(r.store.Latest())
	}
	return errors.Join(err, r.close(), os.RemoveAll(t.directory))
}
