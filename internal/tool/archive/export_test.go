package archive

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
)

// MaxChainLength is maxChainLength.
const MaxChainLength = maxChainLength

// CompressObject is compressObject.
var CompressObject = compressObject

// WithObjects returns a with another object store.
func (a *Archive) WithObjects(objects objectstore.Store) *Archive {
	return &Archive{objects, a.roster, a.genesis}
}

// ReadObject is readObject.
func (a *Archive) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return a.readObject(ctx, name)
}

// ListLayers returns the names of the layers of a snapshot, and the length of its longest chain.
func (a *Archive) ListLayers(ctx context.Context, sequence uint64) (names []string, maxLength int, err error) {
	s, err := a.readSnapshot(ctx, sequence)
	if err != nil {
		return nil, 0, err
	}
	for _, chain := range s.Chains {
		maxLength = max(maxLength, len(chain))
		for _, stored := range chain {
			names = append(names, stored.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), maxLength, nil
}

// SetRetention replaces the retention in the index of the newest snapshot.
func (a *Archive) SetRetention(ctx context.Context, retention time.Duration) error {
	s, err := a.readNewestSnapshot(ctx)
	if err != nil {
		return err
	}
	s.Retention = retention
	content, err := json.Marshal(s.snapshotIndex)
	if err != nil {
		return err
	}
	return a.objects.Put(ctx, getSnapshotName(s.sequence), compressObject(content))
}

// WaitForOffer is waitForOffer.
var WaitForOffer = waitForOffer
