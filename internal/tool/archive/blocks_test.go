package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/social"
)

// addBlocks uses a new writer, as a new process does.
func (f *fixture) addBlocks() archive.BlockResult {
	f.t.Helper()
	result, err := cluster.AddArchiveBlocks(f.t.Context(), f.archive.NewBlockWriter(), f.Directory)
	requireNoError(f.t, err)
	return result
}

func TestRestoreStopsAtAnyHeightOrTime(t *testing.T) {
	t.Parallel()
	checkPointInTimeRestore(t, startFixture(t))
}

func checkPointInTimeRestore(t *testing.T, f *fixture) {
	f.putPosts(0, 200, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	// Two writers overlap, and the second snapshot lies inside an object.
	otherWriter := f.archive.NewBlockWriter()
	var heights []uint64
	var states []map[string]string
	for round := range 6 {
		heights, states = append(heights, f.putPosts(round, 220, 20)), append(states, maps.Clone(f.texts))
		switch round {
		case 1, 4:
			f.addBlocks()
		case 0, 5:
			_, err := cluster.AddArchiveBlocks(t.Context(), otherWriter, f.Directory)
			requireNoError(t, err)
		case 3:
			f.addSnapshot(archive.SnapshotOptions{})
		}
	}
	f.requireIntact()
	for index, height := range heights {
		f.requireRestore(archive.Target{Height: height, SkipsLaterTakedowns: index%2 == 0}, states[index])
		point, err := f.archive.FindPoint(t.Context(), archive.Target{Height: height})
		requireNoError(t, err)
		for offset, expectedHeight := range map[int64]uint64{0: height, -1: height - 1} {
			found, err := f.archive.FindPoint(t.Context(), archive.Target{Time: time.UnixMicro(point.Timestamp + offset)})
			if requireNoError(t, err); found.Height != expectedHeight {
				t.Errorf("the time of height %d plus %d µs selects height %d, expected %d", height, offset, found.Height, expectedHeight)
			}
		}
	}
	f.requireRestore(archive.Target{Height: heights[2] - 1}, states[1])
	f.requireRestore(archive.Target{}, f.texts)

	f.putPosts(0, 1, 1)
	f.addBlocks()
	f.skipBlocks()
	f.addSnapshot(archive.SnapshotOptions{Retention: time.Microsecond})
	_, err := f.archive.Prune(t.Context())
	if requireNoError(t, err); len(f.listObjects("blocks/")) > 0 {
		t.Errorf("the archive has %v after the retention, expected no blocks", f.listObjects("blocks/"))
	}
	f.putPosts(0, 1, 1)
	f.addBlocks()
	f.requireRestore(archive.Target{}, f.texts)
}

func TestRestoreAppliesTheTakedownsOfLaterBlocks(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 100, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	height, before := f.write(f.newPost(100, getPostID(3))), maps.Clone(f.texts)
	f.takeDownPost(3)
	f.takeDownPost(100)
	expected := maps.Clone(f.texts)
	// The block has this takedown, but its write is rejected.
	_, err := f.session.Write(t.Context(), f.key, proofjoin.Takedown("posts", proofjoin.Fields{"id": getPostID(4)}), proofjoin.Takedown("posts", proofjoin.Fields{"id": "absent"}).IfPresent())
	if rejected := (*proofjoin.RejectedError)(nil); !errors.As(err, &rejected) {
		t.Fatalf("error is %v, expected a rejection", err)
	}
	f.write(social.DeletePost(getPostID(5)))
	f.addBlocks()
	f.requireRestore(archive.Target{Height: height, SkipsLaterTakedowns: true}, before)
	f.requireRestore(archive.Target{Height: height}, expected)

	// The drop of the collection deletes its tombstones.
	f.dropAllCollectionsExcept("profiles")
	f.addBlocks()
	f.requireRestore(archive.Target{Height: height}, expected)
	f.addSnapshot(archive.SnapshotOptions{})
	f.requireRestore(archive.Target{Height: height}, expected)
}

// The first restore undoes the creation of a collection, so both snapshots have the same schema, and neither has the tombstone.
func TestRestoreAppliesATakedownThatAnEarlierRestoreHasUndone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	first := f.addSnapshot(archive.SnapshotOptions{})
	text, err := f.session.FetchSchema(t.Context())
	requireNoError(t, err)
	var definition map[string]any
	requireNoError(t, json.Unmarshal(text, &definition))
	definition["collections"] = append(definition["collections"].([]any), json.RawMessage(`{"name": "notes", "primary_key": ["owner"],
		"fields": [{"name": "owner", "type": "string", "max_bytes": 32}], "write": {"owner_field": "owner", "takedown_roles": ["moderator"]}}`))
	text, err = json.Marshal(definition)
	requireNoError(t, err)
	f.write(proofjoin.SetSchema(text))
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	note := proofjoin.Fields{"owner": "ann"}
	height := f.write(proofjoin.Put("notes", note))
	f.addBlocks()
	f.write(proofjoin.Takedown("notes", note))
	f.addBlocks()

	f.restoreCluster(archive.Target{Height: first.Header.Height})
	f.addSnapshot(archive.SnapshotOptions{})
	if takedowns := f.requireRestore(archive.Target{Height: height}, f.texts); len(takedowns) != 1 {
		t.Errorf("the state of height %d has %d takedowns, expected 1", height, len(takedowns))
	}
}

func (f *fixture) dropAllCollectionsExcept(name string) {
	f.t.Helper()
	text, err := f.session.FetchSchema(f.t.Context())
	requireNoError(f.t, err)
	var definition map[string]any
	requireNoError(f.t, json.Unmarshal(text, &definition))
	var dropped []any
	definition["collections"] = slices.DeleteFunc(definition["collections"].([]any), func(collection any) bool {
		otherName := collection.(map[string]any)["name"]
		if otherName != name {
			dropped = append(dropped, otherName)
		}
		return otherName != name
	})
	definition["drop"] = dropped
	text, err = json.Marshal(definition)
	requireNoError(f.t, err)
	f.write(proofjoin.SetSchema(text))
	requireNoError(f.t, f.session.WaitForSchemaChange(f.t.Context()))
}

func TestMissingDamagedOrAlteredBlocksFailTheRestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 10, 1)
	f.addSnapshot(archive.SnapshotOptions{})
	var heights []uint64
	var states []map[string]string
	for range 3 {
		heights, states = append(heights, f.putPosts(0, 10, 1)), append(states, maps.Clone(f.texts))
		f.write(social.Like("ann", getPostID(1)))
		f.addBlocks()
	}
	name, newest := f.listObjects("blocks/")[1], f.findPoint(archive.Target{})
	content, err := f.archive.ReadObject(t.Context(), name)
	requireNoError(t, err)
	// This has a valid checksum and certificate, and a write whose signature no longer holds.
	altered := bytes.Replace(content, []byte(states[1][getPostID(0)]), []byte(states[0][getPostID(0)]), 1)
	for _, test := range []struct {
		damageObject func()
		expectedText string
	}{
		{func() { requireNoError(t, f.objects.Put(t.Context(), name, archive.CompressObject(altered))) }, "expected the certified"},
		{func() { f.corruptObject(name) }, name},
		{func() { requireNoError(t, f.objects.Delete(t.Context(), name)) }, "are missing"},
	} {
		test.damageObject()
		for _, target := range []archive.Target{{}, {Time: time.UnixMicro(newest.Timestamp)}, {Height: heights[0]}, {Height: heights[1], SkipsLaterTakedowns: true}} {
			_, err := f.restoreState(target)
			requireError(t, err, test.expectedText)
		}
		f.requireRestore(archive.Target{Height: heights[0], SkipsLaterTakedowns: true}, states[0])
	}
	if problems := f.listProblems(); !strings.Contains(problems[0], "are missing") {
		t.Errorf("the problems are %q, expected the missing blocks", problems)
	}
}

// A replica divides a long log, and only the last part has a certificate.
func TestBlocksWithoutACertificateWaitForOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	height, texts := f.putPosts(0, 10, 1), maps.Clone(f.texts)
	f.writeLongLog()
	_, err := cluster.AddArchiveBlocks(t.Context(), f.interceptChanges(func(name string) error {
		if strings.HasSuffix(name, "-certified") {
			return errInjected
		}
		return nil
	}).NewBlockWriter(), f.Directory)
	if requireError(t, err, errInjected.Error()); len(f.listObjects("blocks/")) == 0 {
		t.Fatal("the archive has no blocks, expected some without a certificate")
	}
	f.requireRestore(archive.Target{}, map[string]string{})
	f.addBlocks()
	f.requireRestore(archive.Target{Height: height, SkipsLaterTakedowns: true}, texts)
}

func TestInterruptedWriterHidesNoBlocksOfAnother(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	isInterrupted := false
	lateWriter := f.interceptChanges(func(name string) error {
		if isInterrupted && strings.HasSuffix(name, "-certified") {
			return errInjected
		}
		return nil
	}).NewBlockWriter()
	_, err := cluster.AddArchiveBlocks(t.Context(), lateWriter, f.Directory)
	requireNoError(t, err)
	f.putPosts(0, 1, 1)
	f.addBlocks()
	height, texts := f.putPosts(1, 2, 1), maps.Clone(f.texts)
	f.putPosts(2, 3, 1)
	last, lastTexts := f.addBlocks().Position.Height, maps.Clone(f.texts)
	f.putPosts(3, 4, 1)
	f.writeLongLog()
	isInterrupted = true
	_, err = cluster.AddArchiveBlocks(t.Context(), lateWriter, f.Directory)
	requireError(t, err, errInjected.Error())

	if point := f.findPoint(archive.Target{}); point.Height != last {
		t.Errorf("the newest state has height %d, expected %d, which the other writer has reported", point.Height, last)
	}
	f.requireRestore(archive.Target{}, lastTexts)
	f.requireRestore(archive.Target{Height: height}, texts)
	_, err = f.restoreState(archive.Target{Height: last + 1})
	requireError(t, err, "has no state at height")
}

// writeLongLog writes more than one object holds.
func (f *fixture) writeLongLog() {
	for index := range 12 {
		f.write(slices.Repeat([]proofjoin.Operation{social.PutProfile(fmt.Sprint("user", index), "name", strings.Repeat("x", 1500))}, 500)...)
	}
}
