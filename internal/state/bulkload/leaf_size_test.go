package bulkload_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestLoadShrinksTheIndexForASmallCache(t *testing.T) {
	s := schematest.Parse(t, testSchema)
	var documents []schema.Document
	for number := range 4096 {
		documents = append(documents, encodeDocument(t, s, "users", fields{"id": fmt.Sprint(number), "handle": fmt.Sprint(number)}))
	}
	measureIndex := func(cacheBytes int64) int64 {
		directory := t.TempDir()
		if _, err := bulkload.Load(t.Context(), directory, s, splitIntoShards(documents), bulkload.Options{CacheBytes: cacheBytes}); err != nil {
			t.Fatal(err)
		}
		loaded, err := store.Open(directory, store.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer loaded.Close()
		return loaded.GetStatistics().InnerBytes
	}
	if small, large := measureIndex(1<<10), measureIndex(1<<30); small >= large {
		t.Errorf("the index has %d bytes for a small cache, expected less than the %d for a large one", small, large)
	}
}
