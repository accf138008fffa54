package nodestore

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TestRecallReturnsTheLoanOfLeavesInUse keeps reading and changing leaves that have borrowed memory, so no eviction would free it.
func TestRecallReturnsTheLoanOfLeavesInUse(t *testing.T) {
	const cacheBytes, offeredBytes, entryCount, hotStride = 32 << 20, 14 << 20, 200_000, 1000
	getKey := func(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }
	getValue := func(index, round int) trie.Value {
		return trie.NewValue(bytes.Repeat([]byte{byte(index + round)}, 200))
	}
	expected, name := storetest.Model{{}}, storetest.GetTreeName(0)
	for index := range entryCount {
		expected[0][string(getKey(index))] = getValue(index, 0)
	}
	store := loadStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: cacheBytes}, expected)
	checkEntries := func(start, end, stride int) {
		pin, err := store.Latest().Pin()
		requireNoError(t, err)
		defer pin.Release()
		for index := start; index < end; index += stride {
			value, _, err := store.Latest().Tree(name).Get(getKey(index))
			if requireNoError(t, err); !bytes.Equal(value, expected[0][string(getKey(index))]) {
				t.Fatalf("entry %d has value %x, expected %x", index, value, expected[0][string(getKey(index))])
			}
		}
	}
	round := 0
	commitUntil := func(condition string, isMet func() bool) {
		for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(time.Millisecond) {
			if round++; time.Now().After(deadline) {
				t.Fatalf("%d bytes are borrowed and %d recalled, expected %s", store.cache.memory.GetBorrowedBytes(), store.cache.memory.GetRecalledBytes(), condition)
			}
			checkEntries(round*hotStride%entryCount, round*hotStride%entryCount+hotStride, 1)
			// An entry becomes hot after its leaf has been read.
			batch := store.NewBatch()
			for index := 0; index < min(round*hotStride, entryCount); index += hotStride {
				expected[0][string(getKey(index))] = getValue(index, round)
				batch.Tree(name, trie.Kind(0)).Put(getKey(index), getValue(index, round))
			}
			snapshot, err := batch.Commit()
			requireNoError(t, err)
			store.ExpireBefore(snapshot)
		}
	}
	commitUntil("more leaves than the cache alone holds", func() bool {
		return store.SetLoanLimit(offeredBytes) >= offeredBytes/2 && round > entryCount/hotStride && store.GetStatistics().ResidentBytes > cacheBytes
	})
	// The window of a replica keeps old snapshots for a minute while they seem to retain little.
	store.SetLoanLimit(0)
	before := store.Latest()
	after, err := store.NewBatch().Commit()
	requireNoError(t, err)
	if byteCount := after.GetSupersededBytes() - before.GetSupersededBytes(); byteCount < store.SetLoanLimit(0) {
		t.Errorf("the snapshot before an empty commit retains %d bytes, expected the %d of the loan", byteCount, store.SetLoanLimit(0))
	}
	commitUntil("no loan", func() bool { return store.cache.memory.GetBorrowedBytes() == 0 })
	commitUntil("the leaves within the cache", func() bool { return store.GetStatistics().ResidentBytes <= cacheBytes })
	checkEntries(0, entryCount, 7)
	checkAccounting(t, store)
}
