package statesync

import (
	"runtime"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store"
)

func TestChunksInProgressFitTheMemory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for memoryBytes, expected := range map[int64]int{1: 2, 128 << 20: 3, 64 << 30: maxWorkersPerSource} {
		if count := (&Fetcher{StoreOptions: store.Options{CacheBytes: memoryBytes}}).countWorkers(maxSourceCount); count != expected {
			t.Errorf("%d bytes give %d workers for each source, expected %d", memoryBytes, count, expected)
		}
	}
}
