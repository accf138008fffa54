package archive

import (
	"context"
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

// Prune deletes each snapshot that is more than the retention older than the newest, and then the layers and the blocks that no
// other one needs. It uses certified times, so no clock can make it delete more. It deletes nothing if an index that it reads is damaged.
func (a *Archive) Prune(ctx context.Context) (result PruneResult, err error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return result, err
	}
	var minTime time.Time
	var minHeight uint64
	isNeeded := map[string]bool{}
	for index, sequence := range slices.Backward(sequences) {
		s, err := a.readSnapshot(ctx, sequence)
		if err != nil {
			return result, err
		}
		if index == len(sequences)-1 {
			result.Retention, minTime = s.Retention, s.getHeader().Time().Add(-s.Retention)
		}
		if s.getHeader().Time().Before(minTime) {
			result.DeletedCount = index + 1
			break
		}
		minHeight = s.getHeader().Height
		isNeeded[getSnapshotName(sequence)] = true
		for _, stored := range slices.Concat(s.Chains...) {
			isNeeded[stored.Name] = true
		}
	}
	// In ascending order, so that a concurrent listing cannot take an expired snapshot for the newest.
	for _, sequence := range sequences[:result.DeletedCount] {
		if err := a.objects.Delete(ctx, getSnapshotName(sequence)); err != nil {
			return result, fmt.Errorf("delete object %s: %w", getSnapshotName(sequence), err)
		}
	}
	for _, prefix := range []string{snapshotPrefix, layerPrefix} {
		if err := a.deleteObjects(ctx, prefix, func(name string) bool {
			sequence, _, isValid := parseNumber(name, prefix)
			return isValid && sequence <= sequences[len(sequences)-1] && !isNeeded[name]
		}); err != nil {
			return result, err
		}
	}
	return result, a.deleteObjects(ctx, blockPrefix, func(name string) bool {
		object, isValid := parseBlockName(name)
		return isValid && object.lastHeight <= minHeight
	})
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
