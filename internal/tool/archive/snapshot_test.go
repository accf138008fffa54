package archive_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
	"github.com/proofjoin/proofjoin/social"
)

func TestSnapshotSizeFollowsTheChange(t *testing.T) {
	t.Parallel()
	const postCount = 10000
	f := startFixture(t)
	f.putPosts(0, postCount, 1)
	first, firstTexts := f.addSnapshot(archive.SnapshotOptions{}), maps.Clone(f.texts)
	f.putPosts(0, postCount, 100)
	second, secondTexts := f.addSnapshot(archive.SnapshotOptions{}), maps.Clone(f.texts)
	if second.WrittenBytes*20 > first.WrittenBytes {
		t.Errorf("the second snapshot wrote %d bytes after 1%% of the posts changed, expected at most 5%% of %d", second.WrittenBytes, first.WrittenBytes)
	}
	// The growth splits subtrees.
	f.putPosts(postCount, 2*postCount, 1)
	third := f.addSnapshot(archive.SnapshotOptions{})
	f.requireRestore(archive.Target{Height: first.Header.Height}, firstTexts)
	f.requireRestore(archive.Target{Time: second.Header.Time()}, secondTexts)
	f.requireRestore(archive.Target{}, f.texts)
	_, err := f.restoreState(archive.Target{Height: third.Header.Height + 1})
	requireError(t, err, "the archive has no state at height")
	_, err = f.restoreState(archive.Target{Time: first.Header.Time().Add(-time.Microsecond)})
	requireError(t, err, "the archive starts later than requested")
}

func TestEverySnapshotOfARandomHistoryIsRestorable(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 500, 1)
	textsByHeight, maxLength := map[uint64]map[string]string{}, 0
	for round := range archive.MaxChainLength + 2 {
		deleted := getPostID(500 - round)
		delete(f.texts, deleted)
		f.write(f.newPost(f.random.IntN(400), getPostID(f.random.IntN(500))), f.newPost(1000+round, ""), social.DeletePost(deleted))
		textsByHeight[f.addSnapshot(archive.SnapshotOptions{}).Header.Height] = maps.Clone(f.texts)
		_, length, err := f.archive.ListLayers(t.Context(), uint64(round+1))
		requireNoError(t, err)
		maxLength = max(maxLength, length)
	}
	if maxLength != archive.MaxChainLength {
		t.Errorf("the longest chain has %d layers, expected %d", maxLength, archive.MaxChainLength)
	}
	for height, texts := range textsByHeight {
		f.requireRestore(archive.Target{Height: height, SkipsLaterTakedowns: true}, texts)
	}
}

func TestSnapshotHoldsNoBytesOfAnEarlierTakedown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 1000, 1)
	// A deleted quote leaves a pinned copy of the first version in a layer, and the takedown then changes nothing of that quote.
	f.write(f.newPost(2000, getPostID(7)), f.newPost(2001, getPostID(7)))
	versions := []string{f.texts[getPostID(7)]}
	first, firstTexts := f.addSnapshot(archive.SnapshotOptions{}), maps.Clone(f.texts)
	delete(f.texts, getPostID(2000))
	f.write(social.DeletePost(getPostID(2000)), f.newPost(7, ""), f.newPost(3000, ""))
	versions = append(versions, f.texts[getPostID(7)], f.texts[getPostID(3000)])
	f.addSnapshot(archive.SnapshotOptions{})
	f.takeDownPost(7)
	f.takeDownPost(3000)
	f.addSnapshot(archive.SnapshotOptions{})
	for _, text := range versions {
		if before, after := f.findText(f.listLayers(2), text), f.findText(f.listLayers(3), text); len(before) == 0 || len(after) > 0 {
			t.Errorf("text %q is in %d layers before the takedown and in %v after it, expected some and none", text, len(before), after)
		}
	}

	f.requireRestore(archive.Target{Height: first.Header.Height, SkipsLaterTakedowns: true}, firstTexts)
	delete(firstTexts, getPostID(7))
	if takedowns := f.requireRestore(archive.Target{Height: first.Header.Height}, firstTexts); len(takedowns) != 2 {
		t.Errorf("the restored state has %d takedowns, expected 2, including that of a later post", len(takedowns))
	}

	f.putPosts(0, 1, 1)
	f.addSnapshot(archive.SnapshotOptions{Retention: time.Microsecond})
	_, err := f.archive.Prune(t.Context())
	requireNoError(t, err)
	for _, text := range versions {
		if found := f.findText(f.listObjects("layers/"), text); len(found) > 0 {
			t.Errorf("text %q is in %v after the retention, expected in no object", text, found)
		}
	}
	f.requireRestore(archive.Target{}, f.texts)
}

func TestDamagedOrMissingLayerIsReportedAndNotInherited(t *testing.T) {
	t.Parallel()
	checkDamagedLayers(t, startFixture(t))
}

func checkDamagedLayers(t *testing.T, f *fixture) {
	f.putPosts(0, 300, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	deleteObject := func(name string) { requireNoError(t, f.objects.Delete(t.Context(), name)) }
	for index, test := range []struct {
		damageObject         func(name string)
		changesPosts, isFull bool
	}{{deleteObject, false, false}, {f.corruptObject, true, false}, {f.corruptObject, false, true}} {
		name := f.findText(f.listLayers(uint64(index+1)), f.texts[getPostID(5)])[0]
		test.damageObject(name)
		_, err := f.restoreState(archive.Target{})
		if requireError(t, err, name); !errors.Is(err, archive.ErrDamaged) {
			t.Fatalf("case %d: error is %v, expected %v", index, err, archive.ErrDamaged)
		}
		if test.changesPosts {
			f.putPosts(0, 300, 10)
		}
		var damageCount atomic.Int64
		f.addSnapshot(archive.SnapshotOptions{IsFull: test.isFull, OnDamage: func(error) { damageCount.Add(1) }})
		if problems := f.listProblems(); !strings.Contains(problems[index], name) || problems[index+1] != "" || (damageCount.Load() == 0) != test.isFull {
			t.Fatalf("case %d: the problems are %q after %d reports, expected %s in the last snapshot but one", index, problems, damageCount.Load(), name)
		}
		f.requireRestore(archive.Target{}, f.texts)
	}
}

func TestDamagedIndexStopsSnapshotsAndPruning(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 100, 1)
	first, firstTexts := f.addSnapshot(archive.SnapshotOptions{}), maps.Clone(f.texts)
	f.putPosts(0, 100, 10)
	f.addSnapshot(archive.SnapshotOptions{Retention: time.Microsecond})
	name, layers := f.listObjects("snapshots/")[1], f.listObjects("layers/")
	f.corruptObject(name)
	_, err := f.addSnapshotTo(f.archive, archive.SnapshotOptions{})
	requireError(t, err, name)
	_, err = f.archive.Prune(t.Context())
	if requireError(t, err, name); !slices.Equal(f.listObjects("layers/"), layers) {
		t.Fatal("the layers have changed, expected no deletion")
	}
	for _, target := range []archive.Target{{}, {Height: first.Header.Height}} {
		_, err = f.restoreState(target)
		requireError(t, err, name)
	}
	f.requireRestore(archive.Target{Height: first.Header.Height, SkipsLaterTakedowns: true}, firstTexts)
	requireNoError(t, f.objects.Delete(t.Context(), name))
	f.addSnapshot(archive.SnapshotOptions{})
	f.requireRestore(archive.Target{}, f.texts)

	other := startFixture(t)
	_, err = other.addSnapshotTo(other.archive.WithObjects(f.objects), archive.SnapshotOptions{})
	requireError(t, err, "is no snapshot of this cluster")
}

func TestInterruptedSnapshotOrPruningLosesNothing(t *testing.T) {
	t.Parallel()
	checkInterruptions(t, startFixture(t))
}

func checkInterruptions(t *testing.T, f *fixture) {
	// repeatUntilComplete interrupts operation after ever more changes.
	repeatUntilComplete := func(expected map[string]string, operation func(*archive.Archive) error) {
		for limit := int64(0); ; limit++ {
			var count atomic.Int64
			err := operation(f.interceptChanges(func(string) error {
				if count.Add(1) > limit {
					return errInjected
				}
				return nil
			}))
			if f.requireIntact(); err == nil && limit > 0 {
				return
			}
			requireError(t, err, errInjected.Error())
			f.requireRestore(archive.Target{}, expected)
		}
	}
	f.putPosts(0, 100, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	firstTexts := maps.Clone(f.texts)
	f.putPosts(0, 100, 10)
	repeatUntilComplete(firstTexts, func(target *archive.Archive) error {
		_, err := f.addSnapshotTo(target, archive.SnapshotOptions{})
		return err
	})
	f.putPosts(0, 100, 20)
	f.addSnapshot(archive.SnapshotOptions{IsFull: true, Retention: time.Microsecond})
	repeatUntilComplete(f.texts, func(target *archive.Archive) error {
		_, err := target.Prune(t.Context())
		return err
	})
	if stored, needed := f.listObjects("layers/"), f.listLayers(3); !slices.Equal(stored, needed) || len(f.listObjects("snapshots/")) != 1 {
		t.Errorf("the archive has %d layers, expected only the newest snapshot and its %d", len(stored), len(needed))
	}
}

func TestLaterOfTwoConcurrentSnapshotsFails(t *testing.T) {
	t.Parallel()
	checkConcurrentSnapshots(t, startFixture(t))
}

func checkConcurrentSnapshots(t *testing.T, f *fixture) {
	f.putPosts(0, 100, 1)
	f.addSnapshot(archive.SnapshotOptions{Retention: time.Microsecond})
	// With none, only a pruning intervenes. The second one frees the name that the slow writer is about to use.
	for otherCount := range 3 {
		f.putPosts(0, 100, 10)
		hasIntervened := false
		_, err := f.addSnapshotTo(f.interceptChanges(func(name string) error {
			if !strings.HasPrefix(name, "snapshots/") || hasIntervened {
				return nil
			}
			hasIntervened = true
			for range otherCount {
				f.putPosts(1, 100, 10)
				f.addSnapshot(archive.SnapshotOptions{IsFull: true})
			}
			_, err := f.archive.Prune(t.Context())
			return err
		}), archive.SnapshotOptions{})
		if otherCount == 0 {
			requireNoError(t, err)
			_, err = f.archive.Prune(t.Context())
			requireNoError(t, err)
		} else if !errors.Is(err, archive.ErrConcurrentSnapshot) {
			t.Fatalf("error after %d other snapshots is %v, expected %v", otherCount, err, archive.ErrConcurrentSnapshot)
		}
		f.requireIntact()
		f.requireRestore(archive.Target{}, f.texts)
	}
}

// pausedStore calls afterCreate before a successful Create returns.
type pausedStore struct {
	objectstore.Store
	afterCreate func()
}

func (s pausedStore) Create(ctx context.Context, name string, content []byte) error {
	err := s.Store.Create(ctx, name, content)
	if err == nil {
		s.afterCreate()
	}
	return err
}

func TestSnapshotStaysIfItsSuccessorFinishesFirst(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 100, 1)
	firstTexts := maps.Clone(f.texts)
	first, err := f.addSnapshotTo(f.archive.WithObjects(pausedStore{f.objects, func() {
		f.putPosts(0, 100, 10)
		f.addSnapshot(archive.SnapshotOptions{})
	}}), archive.SnapshotOptions{})
	if names := f.listObjects("snapshots/"); err != nil || len(names) != 2 {
		t.Fatalf("the snapshots are %v after the error %v, expected 2 and no error", names, err)
	}
	f.requireRestore(archive.Target{Height: first.Header.Height}, firstTexts)
}

// ext4 indexes about 5 million such names in a directory, and 2 billion documents give each snapshot 190,000.
func TestEachSnapshotHasADirectoryOfLayersUntilThoseArePruned(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requireDirectories := func(expected ...string) {
		t.Helper()
		entries, err := os.ReadDir(filepath.Join(f.location, "layers"))
		if err != nil || !slices.EqualFunc(entries, expected, func(entry os.DirEntry, name string) bool { return entry.IsDir() && entry.Name() == name }) {
			t.Fatalf("layers/ has %v, with the error %v, expected the directories %v", entries, err, expected)
		}
	}
	for range 2 {
		f.skipBlocks()
		f.addSnapshot(archive.SnapshotOptions{IsFull: true, Retention: time.Microsecond})
	}
	requireDirectories("00000000000000000001", "00000000000000000002")
	// A killed pruning has left the first of these, and a running snapshot has just created the second.
	for _, name := range []string{"00000000000000000000", "00000000000000000003"} {
		requireNoError(t, os.Mkdir(filepath.Join(f.location, "layers", name), 0o700))
	}
	_, err := f.archive.Prune(t.Context())
	requireNoError(t, err)
	requireDirectories("00000000000000000002", "00000000000000000003")
	f.requireIntact()
}
