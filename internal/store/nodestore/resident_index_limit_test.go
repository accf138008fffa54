package nodestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
)

func TestKnownIssueResidentIndexExceedsTheCache(t *testing.T) {
	const cacheBytes = 64 << 10
	options := engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(4, 1500, 4, 64)}
	store := loadStore(t, options, newNumberModel(20_000))
	options.CacheBytes = cacheBytes
	store = reopenStore(t, store, options)
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	if residentBytes := store.GetStatistics().ResidentBytes; residentBytes <= 2*cacheBytes {
		t.Errorf("%d bytes are resident after an eviction of all leaves, expected over %d while the known issue exists", residentBytes, 2*cacheBytes)
	}
}

// A tool, such as the replay of an archive, sets no limit. An index above DefaultCacheBytes must not leave it without a cache.
func TestDefaultCacheExcludesTheResidentIndex(t *testing.T) {
	store := loadStore(t, engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(4, 1500, 4, 64)}, newNumberModel(20_000))
	if indexBytes := store.GetStatistics().InnerBytes; indexBytes == 0 || store.cache.limitBytes-indexBytes != engine.DefaultCacheBytes {
		t.Errorf("the limit is %d bytes with an index of %d, expected %d more", store.cache.limitBytes, indexBytes, engine.DefaultCacheBytes)
	}
}
