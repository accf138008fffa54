package archive_test

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
)

// observedStore calls beforeRead with the name of each Get and the prefix of each List.
type observedStore struct {
	objectstore.Store
	beforeRead func(name string)
}

func (s observedStore) Get(ctx context.Context, name string) ([]byte, error) {
	s.beforeRead(name)
	return s.Store.Get(ctx, name)
}

func (s observedStore) List(ctx context.Context, prefix string) (map[string]int64, error) {
	s.beforeRead(prefix)
	return s.Store.List(ctx, prefix)
}

// Nothing renews a lease during the listing, which may take minutes.
func TestSnapshotLeasesItsStateAfterTheListing(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var height uint64
	result, err := f.addSnapshotTo(f.archive.WithObjects(observedStore{f.objects, func(name string) {
		if name == "layers/" {
			height = f.putPosts(0, 1, 1)
		}
	}}), archive.SnapshotOptions{})
	if requireNoError(t, err); height == 0 || result.Header.Height < height {
		t.Errorf("the snapshot has height %d, expected at least %d, that of a write during the listing", result.Header.Height, height)
	}
}

// repeatingStore sends each Create twice, as after a lost response.
type repeatingStore struct{ objectstore.Store }

func (s repeatingStore) Create(ctx context.Context, name string, content []byte) error {
	return errors.Join(s.Store.Create(ctx, name, content), s.Store.Create(ctx, name, content))
}

func TestRepeatedWriteOfAnIndexIsNoConcurrentSnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 1, 1)
	_, err := f.addSnapshotTo(f.archive.WithObjects(repeatingStore{f.objects}), archive.SnapshotOptions{})
	requireNoError(t, err)
	f.requireRestore(archive.Target{}, f.texts)
}

func TestSnapshotWhoseTemporaryFileIsPrunedNamesTheOtherSnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, prefix := range []string{"layers/", "snapshots/"} {
		f.putPosts(0, 1, 1)
		addOtherSnapshot := sync.OnceValue(func() error {
			f.skipBlocks()
			_, err := f.addSnapshotTo(f.archive, archive.SnapshotOptions{})
			return err
		})
		_, err := f.addSnapshotTo(f.interceptChanges(func(name string) error {
			if !strings.HasPrefix(name, prefix) {
				return nil
			}
			return errors.Join(addOtherSnapshot(), fs.ErrNotExist)
		}), archive.SnapshotOptions{})
		if !errors.Is(err, archive.ErrConcurrentSnapshot) {
			t.Errorf("the error for %s is %v, expected %v", prefix, err, archive.ErrConcurrentSnapshot)
		}
	}
}

func TestVerificationOmitsASnapshotThatExpiresMeanwhile(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"snapshots/0", "layers/0"} {
		f := startFixture(t)
		f.putPosts(0, 1, 1)
		f.addSnapshot(archive.SnapshotOptions{})
		f.putPosts(0, 1, 1)
		f.addSnapshot(archive.SnapshotOptions{IsFull: true, Retention: time.Microsecond})
		prune := sync.OnceValues(func() (archive.PruneResult, error) { return f.archive.Prune(t.Context()) })
		descriptions, err := f.archive.WithObjects(observedStore{f.objects, func(name string) {
			if strings.HasPrefix(name, prefix) {
				_, _ = prune() // The test calls it again for the result.
			}
		}}).Describe(t.Context(), true)
		requireNoError(t, err)
		if _, err = prune(); err != nil || len(descriptions) != 1 || descriptions[0].Problem != "" {
			t.Errorf("the snapshots are %+v after the error %v, expected one without a problem", descriptions, err)
		}
	}
}

func TestPruningAcceptsAnIndexThatAnotherPruningDeletes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 1, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	f.addSnapshot(archive.SnapshotOptions{IsFull: true, Retention: time.Microsecond})
	pruneConcurrently := sync.OnceValues(func() (archive.PruneResult, error) { return f.archive.Prune(t.Context()) })
	_, err := f.archive.WithObjects(observedStore{f.objects, func(name string) {
		if strings.HasPrefix(name, "snapshots/0") {
			_, _ = pruneConcurrently() // The test calls it again for the result.
		}
	}}).Prune(t.Context())
	requireNoError(t, err)
	if result, err := pruneConcurrently(); err != nil || result.DeletedCount != 1 {
		t.Errorf("the other pruning returned %+v and the error %v, expected one deleted snapshot", result, err)
	}
	f.requireIntact()
}
