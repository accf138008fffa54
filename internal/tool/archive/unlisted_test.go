package archive_test

import (
	"context"
	"io/fs"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
)

// unlistingStore lists nothing. With hasEqualIndex, it behaves as if each index had been stored before.
type unlistingStore struct {
	objectstore.Store
	hasEqualIndex bool
}

func (unlistingStore) List(context.Context, string) (map[string]int64, error) {
	return map[string]int64{}, nil
}

func (s unlistingStore) Create(ctx context.Context, name string, content []byte) error {
	if err := s.Store.Create(ctx, name, content); err != nil || !s.hasEqualIndex {
		return err
	}
	return fs.ErrExist
}

func TestUnlistedSnapshotDeletesOnlyAnIndexThatItHasCreated(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for expectedCount, hasEqualIndex := range []bool{false, true} {
		_, err := f.addSnapshotTo(f.archive.WithObjects(unlistingStore{f.objects, hasEqualIndex}), archive.SnapshotOptions{})
		requireError(t, err, "does not list the new snapshot")
		if names := f.listObjects("snapshots/"); len(names) != expectedCount {
			t.Errorf("with hasEqualIndex %t, the archive has the indexes %v, expected %d", hasEqualIndex, names, expectedCount)
		}
	}
}
