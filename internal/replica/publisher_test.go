package replica

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestExecutionWithoutCertificatesExpiresTheServedRoot(t *testing.T) {
	const delayHeights = uint64(maxCertificateDelay / time.Microsecond / blockMicroseconds)
	for name, test := range map[string]struct {
		maxSupersededBytes int64
		lastHeight         uint64
		mustKeep, isServed bool
	}{
		"within the delay":                     {1, delayHeights, false, true},
		"within the memory":                    {1 << 30, 3 * delayHeights, false, true},
		"beyond both":                          {1, 3 * delayHeights, false, false},
		"beyond both, and not in a checkpoint": {1, 3 * delayHeights, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := store.Open("store", store.Options{FS: vfs.NewMem()})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			r := newServingReplica()
			r.logger, r.window.maxSupersededBytes = slog.New(slog.DiscardHandler), test.maxSupersededBytes
			p := newPublisher(r, s, func(*Root) bool { return test.mustKeep })
			served := newTestRoot(0, s.Latest())
			p.certified = served
			r.window.publish(served)
			for height := uint64(1); height <= test.lastHeight; height++ {
				batch := s.NewBatch()
				batch.Tree("tree", trie.Plain).Put([]byte("key"), trie.NewValue([]byte{byte(height)}))
				snapshot, err := batch.Commit()
				if err != nil {
					t.Fatal(err)
				}
				p.addExecuted(newTestRoot(height, snapshot))
			}
			_, err = served.Snapshot.Pin()
			isExpired, state := errors.Is(err, store.ErrExpired), r.condition.Load().state
			if isExpired == test.isServed || (r.GetNewestRoot() != nil) != test.isServed || (state == api.Serving) != test.isServed {
				t.Errorf("expired is %t, the newest root is %v and the state is %s, expected served to be %t", isExpired, r.GetNewestRoot(), state, test.isServed)
			}
		})
	}
}

func TestExecutionWaitsOnlyForCertificatesOfSeveralRecentRoots(t *testing.T) {
	for name, test := range map[string]struct {
		rootCount int
		age       time.Duration
		expected  bool
	}{
		"several recent roots": {minWindowLength + 1, -time.Hour, true},
		"too few to expire":    {minWindowLength, -time.Hour, false},
		"before an election":   {minWindowLength + 1, maxCertificateWait, false},
	} {
		p := newPublisher(newServingReplica(), nil, nil)
		for range test.rootCount {
			root := &Root{}
			root.Header.Timestamp = time.Now().Add(-test.age).UnixMicro()
			p.uncertified = append(p.uncertified, root)
		}
		if actual := p.expectsCertificates(); actual != test.expected {
			t.Errorf("%s: expectsCertificates is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestCatchingUpWithAFullCacheExpiresOldRoots(t *testing.T) {
	for _, isQuorumAhead := range []bool{false, true} {
		s, err := store.Open("store", store.Options{FS: vfs.NewMem(), CacheBytes: 1})
		requireNoError(t, err)
		defer s.Close()
		r := newServingReplica()
		r.logger, r.window.maxSupersededBytes = slog.New(slog.DiscardHandler), 1
		if isQuorumAhead {
			r.quorumTimestamp.Store(time.Now().UnixMicro())
		}
		p, served := newPublisher(r, s, func(*Root) bool { return false }), newTestRoot(0, s.Latest())
		p.certified = served
		r.window.publish(served)
		// These blocks are old by the clock, and span less than maxCertificateDelay.
		for height := uint64(1); height <= 3; height++ {
			batch := s.NewBatch()
			batch.Tree("tree", trie.Plain).Put([]byte("key"), trie.NewValue([]byte{byte(height)}))
			snapshot, err := batch.Commit()
			requireNoError(t, err)
			p.addExecuted(newTestRoot(height, snapshot))
		}
		if isDropped := p.getCertified() == nil; isDropped != isQuorumAhead {
			t.Errorf("the old root was dropped: %t, expected %t", isDropped, isQuorumAhead)
		}
	}
}

func TestOldRootsUseTheFreeCache(t *testing.T) {
	const cacheBytes, valueBytes, lastHeight = 8 << 20, 100_000, 100
	s, err := store.Open("store", store.Options{FS: vfs.NewMem(), CacheBytes: cacheBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	r := newServingReplica()
	r.logger, r.window = slog.New(slog.DiscardHandler), newWindow(time.Hour, cacheBytes/windowCacheDivisor)
	r.metrics = &metrics{certificationSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{})}
	p := newPublisher(r, s, func(*Root) bool { return false })
	p.enable(0)
	for height := range uint64(lastHeight + 1) {
		batch := s.NewBatch()
		batch.Tree("tree", trie.Plain).Put([]byte("key"), trie.NewValue(append(make([]byte, valueBytes), byte(height))))
		snapshot, err := batch.Commit()
		if err != nil {
			t.Fatal(err)
		}
		p.addCertified(newTestRoot(height, snapshot))
	}
	if retainedBytes := len(r.window.current.Load().roots) * valueBytes; retainedBytes < cacheBytes/4 || retainedBytes > cacheBytes/2 {
		t.Errorf("the window retains about %d bytes, expected a quarter to half of the cache's %d", retainedBytes, cacheBytes)
	}
}
