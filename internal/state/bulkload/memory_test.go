package bulkload_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func readLiveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // This one frees what a sync.Pool held.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSortMemoryDoesNotGrowWithTheNumberOfCollections(t *testing.T) {
	// The documents have 30 MB, and those of each collection fit one buffer.
	const collectionCount, documentCount, maxLiveBytes = 60, 30_000, 12 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	collections := make([]string, collectionCount)
	for number := range collections {
		collections[number] = fmt.Sprintf(`{"name": "c%d", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string"}]}`, number)
	}
	s := schematest.Parse(t, `{"version": 1, "collections": [`+strings.Join(collections, ",")+`]}`)
	initialBytes := readLiveBytes()
	shard := func(yield func(schema.Document, error) bool) {
		for index := range documentCount {
			if !yield(s.Encode(schema.Record{Collection: fmt.Sprint("c", index%collectionCount), Fields: map[string]any{"id": index, "text": strings.Repeat("x", 1000)}})) {
				return
			}
		}
		if liveBytes := readLiveBytes() - initialBytes; liveBytes > maxLiveBytes {
			t.Errorf("reading the documents took %d bytes, expected at most %d", liveBytes, maxLiveBytes)
		}
	}
	if _, err := bulkload.Load(t.Context(), t.TempDir(), s, []bulkload.Shard{shard}, bulkload.Options{SortBufferBytes: 1 << 20}); err != nil {
		t.Fatal(err)
	}
}
