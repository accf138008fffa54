package state_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func openStoredFixture(t *testing.T, directory string) *fixture {
	opened, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	f := &fixture{TB: t, store: opened, timestamp: workload.HistoryEnd}
	f.restartMachine(state.Options{})
	return f
}

// The small documents raise the item limit of the scan for owners above the number of large ones.
func TestStepLoadsNoMoreThanItsWork(t *testing.T) {
	const smallCount, largeCount = 2000, 400
	const collection = `"primary_key": ["id"], "write": {"owner_field": "owner"},
		"fields": [{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string"}]`
	s, directory := schematest.Parse(t, `{"version": 1, "collections": [{"name": "likes", `+collection+`}, {"name": "pages", `+collection+`}]}`), t.TempDir()
	newShard := func(name string, documentCount, textBytes int) bulkload.Shard {
		return func(yield func(schema.Document, error) bool) {
			for id := range documentCount {
				if !yield(s.Encode(schema.Record{Collection: name, Fields: fields{"id": id, "owner": "ann", "text": strings.Repeat("x", textBytes)}})) {
					return
				}
			}
		}
	}
	if _, err := bulkload.Load(t.Context(), directory, s, []bulkload.Shard{newShard("likes", smallCount, 0), newShard("pages", largeCount, 50<<10)}, bulkload.Options{}); err != nil {
		t.Fatal(err)
	}
	f := openStoredFixture(t, directory)
	f.restartMachine(state.Options{MaxBlockWork: 8 << 10})
	var loadCount int64
	f.onBlock = func(input state.Input, _ *state.Effects) {
		previousCount := loadCount
		if loadCount = f.store.GetStatistics().PageLoadCount; loadCount-previousCount > largeCount/8 {
			t.Errorf("block %d loaded %d pages, expected at most %d", input.Height, loadCount-previousCount, largeCount/8)
		}
	}
	f.executeBlock()
	if f.finishJobs(); loadCount < largeCount {
		t.Errorf("the scan loaded %d pages, expected at least %d", loadCount, largeCount)
	}
}
