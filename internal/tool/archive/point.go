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
	// Time, unless zero, selects the state that the cluster had at that time.
	Time time.Time
	// SkipsLaterTakedowns omits the archive's takedowns and deletions of accounts that the state lacks.
	SkipsLaterTakedowns bool
}

func (t Target) selectsNewest() bool { return t.Height == 0 && t.Time.IsZero() }

// isPassedBy reports whether state is later than the one that t selects.
func (t Target) isPassedBy(state stateID) bool {
	return t.Height != 0 && state.height > t.Height || !t.Time.IsZero() && state.getTime().After(t.Time)
}

// Point is a state that an archive can restore.
type Point struct {
	Height uint64
	// Timestamp is that of the block at Height, in microseconds since the Unix epoch.
	Timestamp int64

	archive *Archive
	target  Target
	// spans has those of the whole archive. That at spanIndex has the state, and base is its snapshot.
	spans     []*span
	spanIndex int
	base      *snapshot
	// blocks leads from base to the first certificate at or above Height.
	blocks []blockObject
}

// FindPoint returns the state that target selects. If the archive does not cover that, the error names the nearest states that it covers.
func (a *Archive) FindPoint(ctx context.Context, target Target) (*Point, error) {
	spans, err := a.readSpans(ctx)
	if err != nil {
		return nil, err
	}
	var earliest *span
	var damage error
	for index, s := range slices.Backward(spans) {
		switch {
		case s.damage != nil && target.selectsNewest():
			return nil, s.damage
		case s.damage != nil: // A height or a time has the same state from any snapshot.
			damage = s.damage
		case target.isPassedBy(s.first):
			earliest = s
		default:
			state, err := a.findState(ctx, s, target)
			if err == nil {
				err = s.checkState(state, target)
			}
			if err != nil {
				return nil, errors.Join(err, damage)
			}
			p := &Point{Height: state.height, Timestamp: state.timestamp, archive: a, target: target, spans: spans, spanIndex: index}
			if state != s.first {
				p.blocks = s.blocks[:1+slices.IndexFunc(s.blocks, func(object blockObject) bool { return object.isCertified && object.lastHeight >= p.Height })]
			}
			p.base, err = a.readSnapshot(ctx, s.sequence)
			return p, err
		}
	}
	if earliest == nil {
		return nil, damage
	}
	return nil, errors.Join(fmt.Errorf("the archive starts later than requested, at %v", earliest.first), damage)
}

// findState returns the last state of s that does not pass target, which its first does not.
func (a *Archive) findState(ctx context.Context, s *span, target Target) (state stateID, err error) {
	if state = s.first; state.height == target.Height {
		return state, nil
	}
	// count is that of the objects whose first block does not pass target.
	count := sort.Search(len(s.blocks), func(index int) bool {
		if target.Time.IsZero() || err != nil {
			return target.isPassedBy(stateID{height: s.blocks[index].firstHeight})
		}
		var blocks *statesync.BlockRange
		blocks, err = a.readBlocks(ctx, s.blocks[index])
		return err != nil || target.isPassedBy(stateID{timestamp: blocks.Blocks[0].Timestamp})
	})
	if err != nil || count == 0 {
		return state, err
	}
	blocks, err := a.readBlocks(ctx, s.blocks[count-1])
	if err != nil {
		return state, err
	}
	for _, block := range blocks.Blocks {
		if candidate := (stateID{block.Height, block.Timestamp}); block.Height > state.height && !target.isPassedBy(candidate) {
			state = candidate
		}
	}
	return state, nil
}

// checkState returns an error unless state, the result of findState, is the one that target selects.
func (s *span) checkState(state stateID, target Target) error {
	requested := FormatTime(target.Time)
	switch {
	case state.height == target.Height || state.getTime().Equal(target.Time) || state.height < s.getLastHeight() || s.isContinued():
		return nil
	case target.selectsNewest() && s.gap == nil:
		return nil
	case target.selectsNewest():
		return fmt.Errorf("%w; the last state before them has %v", s.gap, state)
	case target.Height != 0:
		requested = fmt.Sprint("height ", target.Height)
	}
	nearest := "the last one before it has " + state.String()
	if s.next != nil {
		nearest += ", and the first one after it has " + s.next.first.String()
	}
	return errors.Join(fmt.Errorf("the archive has no state at %s; %s", requested, nearest), s.gap)
}

// GetID returns a text that differs for points with different results.
func (p *Point) GetID() string {
	return fmt.Sprintf("%x-%d-%t", p.base.getHeader().Hash(), p.Height, p.target.SkipsLaterTakedowns)
}
