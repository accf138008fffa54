package archive

import (
	"context"
	"errors"
	"fmt"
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

// Describe returns the snapshots, oldest first. With readsAll, it also verifies every layer against the certified roots.
func (a *Archive) Describe(ctx context.Context, readsAll bool) (descriptions []Description, err error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	isVerified := map[string]bool{}
	for _, sequence := range sequences {
		description := Description{Name: getSnapshotName(sequence)}
		s, err := a.readSnapshot(ctx, sequence)
		if err == nil {
			description.Height, description.Time = s.getHeader().Height, s.getHeader().Time().UTC()
			description.LastHeight, description.LastTime = description.Height, description.Time
		}
		if err == nil && readsAll {
			err = a.verifyLayers(ctx, s, isVerified)
		}
		if errors.Is(err, ErrDamaged) {
			description.Problem = err.Error()
		} else if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	return descriptions, nil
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
