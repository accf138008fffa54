package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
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

// isPassedBy reports whether a block is later than the state that t selects.
func (t Target) isPassedBy(height uint64, timestamp int64) bool {
	return t.Height != 0 && height > t.Height || !t.Time.IsZero() && time.UnixMicro(timestamp).After(t.Time)
}

// Point is a state that an archive can restore.
type Point struct {
	Height uint64
	// Timestamp is that of the block at Height, in microseconds since the Unix epoch.
	Timestamp int64

	archive *Archive
	target  Target
	base    *snapshot
	// blocks leads from base to the first certificate at or above Height.
	blocks []blockObject
	// laterSequences has the snapshots after base, and allBlocks the blocks of the whole archive.
	laterSequences []uint64
	allBlocks      []blockObject
}

// FindPoint returns the state that target selects.
func (a *Archive) FindPoint(ctx context.Context, target Target) (*Point, error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	p := &Point{archive: a, target: target, Height: noHeight}
	if p.allBlocks, err = a.listBlockObjects(ctx); err != nil {
		return nil, err
	}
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
		nextHeight := p.Height
		p.base, p.Height, p.Timestamp, p.laterSequences = s, s.getHeader().Height, s.getHeader().Timestamp, sequences[index+1:]
		if !target.isPassedBy(p.Height, p.Timestamp) {
			if err := p.advanceThroughBlocks(ctx, nextHeight); err != nil {
				return nil, errors.Join(err, damage)
			}
			return p, nil
		}
	}
	if p.base == nil {
		return nil, damage
	}
	return nil, errors.Join(fmt.Errorf("the archive starts later than requested, at %s", p.formatState()), damage)
}

// advanceThroughBlocks moves p from its base to the last block that does not pass its target. nextHeight is that of the next snapshot.
func (p *Point) advanceThroughBlocks(ctx context.Context, nextHeight uint64) (err error) {
	objects, gap := selectBlockObjects(p.allBlocks, p.Height, nextHeight)
	// count is that of the objects whose first block does not pass the target.
	count := sort.Search(len(objects), func(index int) bool {
		if p.target.Time.IsZero() || err != nil {
			return p.target.isPassedBy(objects[index].firstHeight, 0)
		}
		var blocks *statesync.BlockRange
		blocks, err = p.archive.readBlocks(ctx, objects[index])
		return err != nil || p.target.isPassedBy(0, blocks.Blocks[0].Timestamp)
	})
	if err != nil {
		return err
	}
	if count > 0 && p.Height != p.target.Height {
		blocks, err := p.archive.readBlocks(ctx, objects[count-1])
		if err != nil {
			return err
		}
		for _, block := range blocks.Blocks {
			if block.Height > p.Height && !p.target.isPassedBy(block.Height, block.Timestamp) {
				p.Height, p.Timestamp = block.Height, block.Timestamp
			}
		}
	}
	if p.Height > p.base.getHeader().Height {
		p.blocks = objects[:1+slices.IndexFunc(objects, func(object blockObject) bool { return object.isCertified && object.lastHeight >= p.Height })]
	}
	switch {
	case p.Height == p.target.Height:
		return nil
	case gap != nil && p.Height == getLastHeight(p.base, objects):
		return fmt.Errorf("%w; the last state before them has %s", gap, p.formatState())
	case p.target.Height != 0:
		return fmt.Errorf("the archive has no state at height %d; the last one before it has %s", p.target.Height, p.formatState())
	}
	return nil
}

// getLastHeight returns the height to which blocks lead from base.
func getLastHeight(base *snapshot, blocks []blockObject) uint64 {
	if len(blocks) == 0 {
		return base.getHeader().Height
	}
	return blocks[len(blocks)-1].lastHeight
}

func (p *Point) formatState() string {
	return fmt.Sprintf("height %d, %s", p.Height, time.UnixMicro(p.Timestamp).UTC().Format(time.RFC3339Nano))
}

// GetID returns a text that differs for points with different results.
func (p *Point) GetID() string {
	return fmt.Sprintf("%x-%d-%t", p.base.getHeader().Hash(), p.Height, p.target.SkipsLaterTakedowns)
}
