package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
)

// Target selects a state of an archive. The zero value selects the newest.
type Target struct {
	// Height, unless 0, selects the state at exactly that height.
	Height uint64
	// Time, unless zero, selects the last state at or before it.
	Time time.Time
	// SkipsLaterTakedowns keeps the documents that were taken down after the state.
	SkipsLaterTakedowns bool
}

// Point is a state that an archive can restore.
type Point struct {
	Height uint64
	// Timestamp is that of the block at Height, in microseconds since the Unix epoch.
	Timestamp int64

	archive *Archive
	target  Target
	base    *snapshot
	// laterSequences has the snapshots after base.
	laterSequences []uint64
}

// FindPoint returns the state that target selects.
func (a *Archive) FindPoint(ctx context.Context, target Target) (*Point, error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	var oldest *snapshot
	var damage error
	for index, sequence := range slices.Backward(sequences) {
		s, err := a.readSnapshot(ctx, sequence)
		// An exact height is the same state from any snapshot.
		if errors.Is(err, ErrDamaged) && target.Height != 0 {
			damage = err
			continue
		}
		if err != nil {
			return nil, err
		}
		header := s.getHeader()
		if oldest = s; target.Height != 0 && header.Height > target.Height || !target.Time.IsZero() && header.Time().After(target.Time) {
			continue
		}
		point := &Point{Height: header.Height, Timestamp: header.Timestamp, archive: a, target: target, base: s, laterSequences: sequences[index+1:]}
		if target.Height > point.Height {
			return nil, errors.Join(fmt.Errorf("the archive has no state at height %d; the last one before it has %s", target.Height, describeState(point.Height, point.Timestamp)), damage)
		}
		return point, nil
	}
	if oldest == nil {
		return nil, damage
	}
	return nil, errors.Join(fmt.Errorf("the archive starts later than requested, at %s", describeState(oldest.getHeader().Height, oldest.getHeader().Timestamp)), damage)
}

func describeState(height uint64, timestamp int64) string {
	return fmt.Sprintf("height %d, %s", height, time.UnixMicro(timestamp).UTC().Format(time.RFC3339Nano))
}

// GetID returns a text that differs for points with different results.
func (p *Point) GetID() string {
	return fmt.Sprintf("%x-%d-%t", p.base.getHeader().Hash(), p.Height, p.target.SkipsLaterTakedowns)
}

// Import verifies the state of p, writes it to a new store in directory, and returns its metadata and the number of later takedowns
// that it has applied. Those get takedownHeight, which must be above all heights of the archive. directory also serves as scratch space.
func (p *Point) Import(ctx context.Context, directory string, takedownHeight uint64) (_ *checkpoint.Metadata, takedownCount int, err error) {
	takedowns := state.TakedownSet{}
	if !p.target.SkipsLaterTakedowns {
		if err := p.collectTakedowns(ctx, directory, takedowns); err != nil {
			return nil, 0, fmt.Errorf("read the takedowns after height %d, which --skip-later-takedowns omits: %w", p.Height, err)
		}
	}
	r, err := p.archive.startReplay(ctx, p.base, directory)
	if err != nil {
		return nil, 0, err
	}
	takedownCount, err = r.machine.ApplyTakedowns(takedowns, takedownHeight, p.Timestamp, func() error { return r.releaseResources(ctx) })
	if err == nil {
		err = r.saveCheckpoint()
	}
	return r.metadata, takedownCount, errors.Join(err, r.close())
}

// collectTakedowns adds the takedowns after p. The newest state has them all, except those of a collection that has been
// dropped. So this also reads each state before a change of the schema.
func (p *Point) collectTakedowns(ctx context.Context, directory string, takedowns state.TakedownSet) error {
	for current, sequences := p.base, p.laterSequences; current != nil; {
		var next *snapshot
		if len(sequences) > 0 {
			var err error
			if next, err = p.archive.readSnapshot(ctx, sequences[0]); err != nil {
				return err
			}
			sequences = sequences[1:]
		}
		if current != p.base && (next == nil || !slices.Equal(current.Catalog, next.Catalog)) {
			r, err := p.archive.startReplay(ctx, current, directory)
			if err != nil {
				return err
			}
			if err := errors.Join(takedowns.AddState(r.store.Latest()), r.close(), os.RemoveAll(directory)); err != nil {
				return err
			}
		}
		current = next
	}
	return nil
}
