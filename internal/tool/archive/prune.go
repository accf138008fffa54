package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// PruneResult describes the archive after Prune.
type PruneResult struct {
	Retention time.Duration
	// DeletedCount is the number of snapshots that have expired.
	DeletedCount int
}

// Prune deletes each snapshot that no state of the retention needs, and then the layers and the blocks that no other one needs. The retention
// ends at the newest snapshot. It uses certified times, so no clock can make it delete more. It deletes nothing if it needs a damaged index.
func (a *Archive) Prune(ctx context.Context) (PruneResult, error) {
	spans, err := a.readSpans(ctx)
	if err != nil {
		return PruneResult{}, err
	}
	result, err := a.pruneSpans(ctx, spans)
	if !errors.Is(err, ErrDamaged) {
		return result, err
	}
	// An index that a concurrent Prune has deleted since the listing is no damage.
	remaining, listErr := a.listSequences(ctx)
	if listErr == nil && slices.ContainsFunc(spans, func(s *span) bool { return !slices.Contains(remaining, s.sequence) }) {
		return a.Prune(ctx)
	}
	return result, err
}

// pruneSpans is Prune for a result of readSpans.
func (a *Archive) pruneSpans(ctx context.Context, spans []*span) (result PruneResult, err error) {
	newest := spans[len(spans)-1]
	result.Retention = newest.retention
	minTime := newest.first.getTime().Add(-newest.retention)
	isNeeded := map[string]bool{}
	for index, s := range slices.Backward(spans) {
		if isExpired, err := a.endsBefore(ctx, s, minTime); err != nil {
			return result, err
		} else if isExpired {
			result.DeletedCount = index + 1
			break
		}
		base, err := a.readSnapshot(ctx, s.sequence)
		if err != nil {
			return result, err
		}
		isNeeded[getSnapshotName(s.sequence)] = true
		for _, stored := range slices.Concat(base.Chains...) {
			isNeeded[stored.Name] = true
		}
	}
	// In ascending order, so that a concurrent listing cannot take an expired snapshot for the newest.
	for _, s := range spans[:result.DeletedCount] {
		if err := a.objects.Delete(ctx, getSnapshotName(s.sequence)); err != nil {
			return result, fmt.Errorf("delete object %s: %w", getSnapshotName(s.sequence), err)
		}
	}
	for _, prefix := range []string{snapshotPrefix, layerPrefix} {
		if err := a.deleteObjects(ctx, prefix, func(name string) bool {
			sequence, _, isValid := parseNumber(name, prefix)
			return isValid && sequence <= newest.sequence && !isNeeded[name]
		}); err != nil {
			return result, err
		}
	}
	return result, a.deleteObjects(ctx, blockPrefix, func(name string) bool {
		object, isValid := parseBlockName(name)
		return isValid && object.lastHeight <= spans[result.DeletedCount].first.height
	})
}

// endsBefore reports whether the archive needs s for no state from minTime on.
func (a *Archive) endsBefore(ctx context.Context, s *span, minTime time.Time) (bool, error) {
	switch {
	case s.damage != nil:
		return false, s.damage
	case s.next == nil || !s.first.getTime().Before(minTime):
		return false, nil
	case !s.next.first.getTime().After(minTime) || len(s.blocks) == 0 && s.gap == nil:
		return true, nil
	case s.isContinued() || s.gap != nil: // An operator may put the missing objects back.
		return false, nil
	}
	last, err := a.readLastState(ctx, s)
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return last.getTime().Before(minTime), err
}

// deleteObjects deletes the objects under prefix that isObsolete selects.
func (a *Archive) deleteObjects(ctx context.Context, prefix string, isObsolete func(name string) bool) error {
	sizes, err := a.objects.List(ctx, prefix)
	if err != nil {
		return err
	}
	var names []string
	for name := range sizes {
		if isObsolete(name) {
			names = append(names, name)
		}
	}
	return runConcurrently(ctx, len(names), func(ctx context.Context, index int) error {
		if err := a.objects.Delete(ctx, names[index]); err != nil {
			return fmt.Errorf("delete object %s: %w", names[index], err)
		}
		return nil
	})
}
