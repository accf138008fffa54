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
// checksums and the certificates of the blocks.
func (a *Archive) Describe(ctx context.Context, readsAll bool) ([]Description, error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	allBlocks, err := a.listBlockObjects(ctx)
	if err != nil {
		return nil, err
	}
	descriptions, isVerified, nextHeight := make([]Description, len(sequences)), map[string]bool{}, uint64(noHeight)
	for index, sequence := range slices.Backward(sequences) {
		d := &descriptions[index]
		d.Name = getSnapshotName(sequence)
		s, err := a.readSnapshot(ctx, sequence)
		if err == nil {
			d.Height, d.Time = s.getHeader().Height, s.getHeader().Time().UTC()
			blocks, gap := selectBlockObjects(allBlocks, d.Height, nextHeight)
			d.LastHeight, d.LastTime, nextHeight = d.Height, d.Time, d.Height
			if err = a.describeBlocks(ctx, d, blocks, readsAll); err == nil && readsAll {
				err = a.verifyLayers(ctx, s, isVerified)
			}
			err = cmp.Or(err, gap)
		}
		if errors.Is(err, ErrDamaged) {
			d.Problem = err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	return descriptions, nil
}

// describeBlocks sets the last state of d to that of objects. Without readsAll, it reads only the last of them.
func (a *Archive) describeBlocks(ctx context.Context, d *Description, objects []blockObject, readsAll bool) error {
	if !readsAll {
		objects = objects[max(len(objects)-1, 0):]
	}
	return runConcurrently(ctx, len(objects), func(ctx context.Context, index int) error {
		blocks, err := a.readBlocks(ctx, objects[index])
		if err == nil && index == len(objects)-1 {
			d.LastHeight, d.LastTime = blocks.End.Position.Height, time.UnixMicro(blocks.End.Position.Timestamp).UTC()
		}
		return err
	})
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
