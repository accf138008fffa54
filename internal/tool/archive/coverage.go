package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
)

// FormatTime returns the time of a state without rounding, so that Target.Time selects that state again.
func FormatTime(stateTime time.Time) string { return stateTime.UTC().Format(time.RFC3339Nano) }

// stateID names a state by its block. timestamp is in microseconds since the Unix epoch.
type stateID struct {
	height    uint64
	timestamp int64
}

func (s stateID) getTime() time.Time { return time.UnixMicro(s.timestamp).UTC() }

func (s stateID) String() string {
	return fmt.Sprintf("height %d, %s", s.height, FormatTime(s.getTime()))
}

// span is the consecutive states that one snapshot and the blocks after it can restore. The spans are the only description of what
// an archive covers, so that a listing, a restore and the retention cannot disagree.
//
// A state lasts from its block's time until the next block's. So the archive knows the end of a span's last state only if the next span
// continues it. Otherwise that state covers only its own time.
type span struct {
	sequence uint64
	// damage, unless nil, is that of the snapshot's index. The span then covers nothing, and has no other field.
	damage error

	first stateID
	// restoreHeight is equal for the spans of one history, which a restore of the cluster ends.
	restoreHeight uint64
	catalogDigest [sha256.Size]byte
	retention     time.Duration
	// blocks leads from first to the last state, which may be beyond the first of next. Its last object has the certificate of that state.
	// One without a certificate, from an interrupted writer, may reach further.
	blocks []blockObject
	// gap, unless nil, names the missing objects that end blocks.
	gap error
	// next is the next span without damage, or nil.
	next *span
}

// readSpans returns one span for each snapshot, oldest first. It keeps one index in memory at a time.
func (a *Archive) readSpans(ctx context.Context) (spans []*span, err error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	objects, err := a.listBlockObjects(ctx)
	if err != nil {
		return nil, err
	}
	var next *span
	for _, sequence := range slices.Backward(sequences) {
		s, err := a.readSnapshot(ctx, sequence)
		if errors.Is(err, ErrDamaged) {
			spans = append(spans, &span{sequence: sequence, damage: err})
			continue
		} else if err != nil {
			return nil, err
		}
		next = &span{
			sequence: sequence, first: stateID{s.getHeader().Height, s.getHeader().Timestamp},
			restoreHeight: s.RestoreHeight, catalogDigest: sha256.Sum256(s.Catalog), retention: s.Retention, next: next,
		}
		next.selectBlocks(objects)
		spans = append(spans, next)
	}
	slices.Reverse(spans)
	return spans, nil
}

// selectBlocks sets blocks to a chain of objects that continues s without a gap, and ends with the first certificate that reaches next, or
// else with the highest. objects is in ascending order of the first height.
func (s *span) selectBlocks(objects []blockObject) {
	// chain has the objects that each reach further, up to height. Its first prefixLength lead to end.
	var chain []blockObject
	height, prefixLength, end := s.first.height, 0, blockObject{lastHeight: s.first.height}
	for _, object := range objects {
		if object.firstHeight > height+1 {
			isBeforeNext := s.next == nil || object.firstHeight <= s.next.first.height && !s.canResumeAt(object.firstHeight)
			if isBeforeNext || len(chain) > 0 && !s.canResumeAt(object.firstHeight) {
				s.gap = fmt.Errorf("%w: the blocks of the heights %d to %d are missing", ErrDamaged, height+1, object.firstHeight-1)
			}
			break
		}
		if object.isCertified && object.lastHeight > end.lastHeight {
			prefixLength, end = len(chain), object
		}
		if end.isCertified && s.next != nil && end.lastHeight >= s.next.first.height {
			break
		}
		if object.lastHeight > height {
			chain, height = append(chain, object), object.lastHeight
		}
	}
	if end.isCertified {
		s.blocks = slices.Concat(chain[:prefixLength], []blockObject{end})
	}
}

// canResumeAt reports whether a writer that has lost the log after s would have stored height next. It resumes at a later snapshot.
func (s *span) canResumeAt(height uint64) bool {
	for later := s.next; later != nil; later = later.next {
		if height == later.first.height+1 || later.restoreHeight != s.restoreHeight && height >= later.restoreHeight {
			return true
		}
	}
	return false
}

func (s *span) getLastHeight() uint64 {
	if len(s.blocks) == 0 {
		return s.first.height
	}
	return s.blocks[len(s.blocks)-1].lastHeight
}

// isContinued reports whether no state lies between s and the next span.
func (s *span) isContinued() bool { return s.next != nil && s.next.first.height <= s.getLastHeight()+1 }

// readLastState returns the last state of s.
func (a *Archive) readLastState(ctx context.Context, s *span) (stateID, error) {
	if len(s.blocks) == 0 {
		return s.first, nil
	}
	blocks, err := a.readBlocks(ctx, s.blocks[len(s.blocks)-1])
	if err != nil {
		return s.first, err
	}
	return stateID{blocks.End.Position.Height, blocks.Blocks[len(blocks.Blocks)-1].Timestamp}, nil
}
