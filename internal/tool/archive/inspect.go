package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/transfer"
)

// Description is a snapshot, and the last state that can be restored from it.
type Description struct {
	Name       string    `json:"name"`
	Height     uint64    `json:"height"`
	Time       time.Time `json:"time"`
	LastHeight uint64    `json:"last_height"`
	LastTime   time.Time `json:"last_time"`
	// Problem is the damage that was found, or empty.
	Problem string `json:"problem,omitempty"`
}

// Describe returns the snapshots, oldest first. With readsAll, it also verifies every layer against the certified roots, and the
// checksums and the certificates of the blocks. It omits a snapshot that a concurrent Prune has deleted.
func (a *Archive) Describe(ctx context.Context, readsAll bool) ([]Description, error) {
	spans, err := a.readSpans(ctx)
	if err != nil {
		return nil, err
	}
	descriptions, isVerified := make([]Description, len(spans)), map[string]bool{}
	for index, s := range slices.Backward(spans) {
		d := &descriptions[index]
		d.Name = getSnapshotName(s.sequence)
		err := s.damage
		if err == nil {
			var last stateID
			last, err = a.readLastState(ctx, s)
			d.Height, d.Time, d.LastHeight, d.LastTime = s.first.height, s.first.getTime(), last.height, last.getTime()
		}
		if err == nil && readsAll {
			err = a.verifySpan(ctx, s, isVerified)
		}
		if err = cmp.Or(err, s.gap); errors.Is(err, ErrDamaged) {
			d.Problem = err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	// Prune deletes an index before the objects that it needs.
	remaining, err := a.listSequences(ctx)
	if err != nil {
		return nil, err
	}
	descriptions = slices.DeleteFunc(descriptions, func(d Description) bool {
		sequence, _, _ := parseNumber(d.Name, snapshotPrefix)
		return !slices.Contains(remaining, sequence)
	})
	if len(descriptions) == 0 {
		return a.Describe(ctx, readsAll)
	}
	return descriptions, nil
}

// verifySpan reads the blocks of s, and the layers of its snapshot. isVerified is that of verifyLayers.
func (a *Archive) verifySpan(ctx context.Context, s *span, isVerified map[string]bool) error {
	if err := runConcurrently(ctx, len(s.blocks), func(ctx context.Context, index int) error {
		_, err := a.readBlocks(ctx, s.blocks[index])
		return err
	}); err != nil {
		return err
	}
	base, err := a.readSnapshot(ctx, s.sequence)
	if err != nil {
		return err
	}
	return a.verifyLayers(ctx, base, isVerified)
}

// verifyLayers skips the subtrees in isVerified, and adds those of s unless it fails.
func (a *Archive) verifyLayers(ctx context.Context, s *snapshot, isVerified map[string]bool) error {
	keys := make([]string, len(s.subtrees))
	err := runConcurrently(ctx, len(keys), func(ctx context.Context, index int) error {
		subtree, chain := &s.subtrees[index], s.Chains[index]
		var names []string
		for _, stored := range chain {
			names = append(names, stored.Name)
		}
		if keys[index] = string(subtree.Hash[:]) + strings.Join(names, ""); isVerified[keys[index]] {
			return nil
		}
		entries, err := a.readChain(ctx, chain, ignoreEntry)
		if err == nil && transfer.HashEntries(subtree.kind, entries) != subtree.Hash {
			return fmt.Errorf("%w: the objects %v do not have the certified hash %x", ErrDamaged, names, subtree.Hash)
		}
		return err
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		isVerified[keys[index]] = true
	}
	return err
}
