package archive_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
)

// The release wrote testdata/39b53940: snapshots at the heights 9 and 21, the blocks up to 30, and a takedown at 24.
func TestArchiveOfAnEarlierReleaseIsRestorable(t *testing.T) {
	t.Parallel()
	directory := filepath.Join("testdata", "39b53940")
	roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
	requireNoError(t, err)
	f := &fixture{t: t}
	f.archive, err = archive.Open(filepath.Join(directory, "archive"), roster)
	requireNoError(t, err)
	f.requireIntact()
	f.requireRestore(archive.Target{Height: 9}, map[string]string{"first": "one"})
	f.requireRestore(archive.Target{Height: 15, SkipsLaterTakedowns: true}, map[string]string{"first": "one", "second": "two", "removed": "three"})
	f.requireRestore(archive.Target{Height: 21}, map[string]string{"first": "edited", "second": "two"})
	f.requireRestore(archive.Target{}, map[string]string{"first": "edited", "second": "two", "third": "four"})
}

func formatState(height uint64, stateTime time.Time) string {
	return fmt.Sprintf("height %d, %s", height, stateTime.UTC().Format(time.RFC3339Nano))
}

func TestUncoveredHeightOrTimeNamesTheNearestStates(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	last, lastTexts := f.addBlocks().Position, maps.Clone(f.texts)
	lastTime := time.UnixMicro(last.Timestamp)
	f.skipBlocks()
	next := f.addSnapshot(archive.SnapshotOptions{}).Header
	for _, target := range []archive.Target{{Height: last.Height + 1}, {Time: lastTime.Add(time.Microsecond)}, {Time: next.Time().Add(-time.Microsecond)}} {
		_, err := f.restoreState(target)
		requireError(t, err, "before it has "+formatState(last.Height, lastTime)+", and the first one after it has "+formatState(next.Height, next.Time()))
	}
	_, err := f.restoreState(archive.Target{Time: next.Time().Add(time.Microsecond)})
	requireError(t, err, "before it has "+formatState(next.Height, next.Time()))
	f.requireRestore(archive.Target{Time: lastTime}, lastTexts)
	f.requireIntact()

	// Later blocks close the gap.
	f.addBlocks()
	if point := f.findPoint(archive.Target{Time: next.Time().Add(-time.Microsecond)}); point.Height != next.Height-1 {
		t.Errorf("the time before height %d selects height %d, expected the previous one", next.Height, point.Height)
	}
}

func TestMissingObjectWithTheNextSnapshotFailsTheRestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	f.addBlocks()
	height := f.putPosts(1, 2, 1)
	f.skipBlocks()
	f.addSnapshot(archive.SnapshotOptions{})
	for range 2 {
		f.putPosts(2, 3, 1)
		f.addBlocks()
	}
	f.addSnapshot(archive.SnapshotOptions{})
	target := archive.Target{Time: time.UnixMicro(f.findPoint(archive.Target{Height: height}).Timestamp)}
	requireNoError(t, f.objects.Delete(t.Context(), f.listObjects("blocks/")[1]))
	_, err := f.restoreState(target)
	requireError(t, err, "are missing")
}

func TestPruningKeepsEachStateOfTheRetention(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	height, texts := f.putPosts(1, 2, 1), maps.Clone(f.texts)
	f.putPosts(0, 2, 1)
	f.addBlocks()
	minTime := time.UnixMicro(f.findPoint(archive.Target{Height: height}).Timestamp)
	// The blocks first end before the newest snapshot, and then reach it.
	for _, expectedCount := range []int{1, 0} {
		f.skipBlocks()
		newest := f.addSnapshot(archive.SnapshotOptions{}).Header
		if expectedCount == 0 {
			f.addBlocks()
		}
		requireNoError(t, f.archive.SetRetention(t.Context(), newest.Time().Sub(minTime)))
		result, err := f.archive.Prune(t.Context())
		if requireNoError(t, err); result.DeletedCount != expectedCount {
			t.Errorf("the pruning has deleted %d snapshots, expected %d", result.DeletedCount, expectedCount)
		}
		f.requireRestore(archive.Target{Time: minTime}, texts)
	}
}

func TestBlocksOfAnotherHistoryAreNoGap(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.restoreCluster(archive.Target{})
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	f.addBlocks()
	requireNoError(t, f.objects.Delete(t.Context(), f.listObjects("snapshots/")[1]))
	f.addSnapshot(archive.SnapshotOptions{IsFull: true})
	for _, problem := range f.listProblems() {
		if strings.Contains(problem, "the blocks of the heights") {
			t.Errorf("verify reports %q, expected no gap between two histories", problem)
		}
	}
}
