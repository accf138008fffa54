package server

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const coldResultCount = 200_000

// getColdResultKey returns the key of a stored result for an even index, and that of an absent one for an odd index.
func getColdResultKey(index int) (key write.ResultKey) {
	binary.BigEndian.PutUint64(key[:], uint64(index))
	return key
}

// openColdStore returns a store with coldResultCount results, of which it has cached none.
func openColdStore(t *testing.T, cacheBytes int64) *store.Store {
	directory := t.TempDir()
	loader, err := store.NewLoader(directory, store.Options{})
	requireNoError(t, err)
	value := trie.NewValue([]byte("result"))
	tree := loader.Tree(write.ResultsTree, trie.Plain)
	for index := range coldResultCount {
		key := getColdResultKey(2 * index)
		requireNoError(t, tree.Add(key[:], value))
	}
	_, err = loader.Finish(nil)
	requireNoError(t, errors.Join(err, loader.Close()))
	opened, err := store.Open(directory, store.Options{CacheBytes: cacheBytes})
	requireNoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

// newLookupRequest returns a lookup of keyCount absent results, evenly spread over those of openColdStore.
func newLookupRequest(keyCount int) *request {
	r := &request{connection: &connection{}, read: read{isResults: true}}
	for index := range keyCount {
		r.read.resultKeys = append(r.read.resultKeys, getColdResultKey(2*(index*coldResultCount/keyCount)+1))
	}
	return r
}

func TestSmallProofStaysASmallReadInAColdCache(t *testing.T) {
	opened, r := openColdStore(t, 64<<20), newLookupRequest(400)
	defer r.response.releaseBody()
	if err := new(server).proveSmall(r, &replica.Root{Snapshot: opened.Latest()}); err != nil {
		t.Errorf("the error is %v, expected a small read", err)
	}
}

func TestSmallReadOfAnExpiredRootIsRepeatedAtTheNewest(t *testing.T) {
	s, _, _ := startServer(t, config.Settings{})
	opened := openColdStore(t, 64<<20)
	expired := &replica.Root{Snapshot: opened.Latest()}
	for index := range byte(2) { // The second commit frees the snapshot that the first has replaced.
		batch := opened.NewBatch()
		batch.Tree("other", trie.Plain).Put([]byte{index}, trie.NewValue([]byte("value")))
		latest, err := batch.Commit()
		requireNoError(t, err)
		opened.ExpireBefore(latest)
	}
	// A request for a height that is not the replica's has no other root.
	for height, expected := range map[uint64]error{0: nil, 1 << 40: store.ErrExpired} {
		r := newLookupRequest(1)
		r.read.Root.Height = height
		if err := s.proveRead(r, expired); !errors.Is(err, expected) {
			t.Errorf("the read of height %d has error %v, expected %v", height, err, expected)
		}
		r.response.releaseBody()
	}
}

// The lookups stand for the reads of a page, whose leaves exceed the cache and the largest reservation together.
func TestReadAboveTheCacheIsTooLargeOnlyForALeaseOrADivisiblePage(t *testing.T) {
	const keyCount, maxBytes = coldResultCount / 10, 1 << 10
	s, root := new(server), &replica.Root{Snapshot: openColdStore(t, 1<<20).Latest()}
	for name, scenario := range map[string]struct {
		isLease  bool
		changes  *changes.Request
		expected api.Code
	}{
		"cached root":            {expected: api.Overloaded},
		"lease":                  {isLease: true, expected: api.TooLarge},
		"changes without limit":  {changes: &changes.Request{}, expected: api.TooLarge},
		"two changes":            {changes: &changes.Request{Limit: 2}, expected: api.TooLarge},
		"one change in a window": {changes: &changes.Request{Limit: 1, Window: 1}, expected: api.TooLarge},
		"one change":             {changes: &changes.Request{Limit: 1}, expected: api.Overloaded},
	} {
		r := newLookupRequest(keyCount)
		r.read.Root.Lease, r.read.changes = scenario.isLease, scenario.changes
		_, err := s.appendProof(nil, &exchange{hasLargestReservation: true}, r, root, keyCount, maxBytes)
		if err == nil || errors.Is(err, errLargeRead) {
			t.Fatalf("%s: the error is %v, expected the leaves to exceed the limit", name, err)
		}
		if refusal := s.toRefusal(err); refusal.Code != scenario.expected {
			t.Errorf("%s: the refusal is %v, expected %v", name, refusal, scenario.expected)
		}
	}
}
