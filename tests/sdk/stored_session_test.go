package sdk

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/social"
)

var errDiskFull = errors.New("disk full")

// memoryStorage is a proofjoin.Storage.
type memoryStorage struct {
	mutex  sync.Mutex
	values map[string][]byte
	// failingPrefix, unless empty, starts the names that Save refuses.
	failingPrefix string
}

func newMemoryStorage() *memoryStorage { return &memoryStorage{values: map[string][]byte{}} }

func (s *memoryStorage) clone() *memoryStorage { return &memoryStorage{values: maps.Clone(s.values)} }

func (s *memoryStorage) Load(name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.values[name]), nil
}

func (s *memoryStorage) Save(name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failingPrefix != "" && strings.HasPrefix(name, s.failingPrefix) {
		return errDiskFull
	}
	s.values[name] = slices.Clone(data)
	return nil
}

func (s *memoryStorage) Delete(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.values, name)
	return nil
}

// startApp returns the session in storage, on a new client.
func (c *fakeCluster) startApp(storage proofjoin.Storage, options proofjoin.Options) *proofjoin.Session {
	c.t.Helper()
	session, err := c.openClient(options).OpenSession(storage)
	requireSuccess(c.t, err)
	return session
}

func (c *fakeCluster) disconnect() {
	c.intercept(func(exchange) ([]byte, error) { return nil, errors.New("the network is unreachable") })
}

func TestRestartedAppShowsItsPageOfflineAndRefreshesItByADelta(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var posts []proofjoin.Operation
		for index := range social.MaxFeedLimit {
			owner := fmt.Sprint("user", index%40)
			posts = append(posts, putProfile(owner, owner), social.PutPost(social.Draft{ID: fmt.Sprint("p", index), Owner: owner, Topic: "go", Text: strings.Repeat(fmt.Sprint(index, " "), 80)}))
		}
		cluster.apply(posts...)
		storage, err := proofjoin.OpenDirectoryStorage(filepath.Join(t.TempDir(), "new", "directory"))
		requireSuccess(t, err)
		readFeed := func(querier proofjoin.Querier) *social.Feed {
			t.Helper()
			feed, err := social.ReadFeed(t.Context(), querier, social.FeedQuery{Topic: "go"})
			requireSuccess(t, err)
			return feed
		}
		first := readFeed(cluster.startApp(storage, proofjoin.Options{}))
		// From the second restart on, the stored proof is an expanded delta.
		for range 3 {
			time.Sleep(time.Minute)
			cluster.disconnect()
			session := cluster.startApp(storage, proofjoin.Options{})
			cached := readFeed(session.Cached(time.Hour))
			if !cached.IsCached || cached.Certificate() != "" || fmt.Sprint(cached.Decode()) != fmt.Sprint(first.Decode()) || session.Height() != cached.Height {
				t.Fatalf("the cached page has %+v in a session at height %d, expected the posts of the first and IsCached", cached.Info, session.Height())
			}
			cluster.intercept(nil)
			refreshed := readFeed(session)
			t.Logf("first response: %d bytes; refresh: %d bytes, for a request of %d", first.ResponseBytes, refreshed.ResponseBytes, refreshed.RequestBytes)
			if refreshed.IsCached || refreshed.ResponseBytes > 2000 || fmt.Sprint(refreshed.Decode()) != fmt.Sprint(first.Decode()) {
				t.Fatalf("the refresh has %+v, expected the same posts in under 2,000 bytes", refreshed.Info)
			}
		}
	})
}

func TestCachedPageKeepsItsAgeBoundAndTheSessionsHeight(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage, clock := newMemoryStorage(), newSkewedClock(-24*time.Hour)
		options := proofjoin.Options{Clock: clock}
		session := cluster.startApp(storage, options)
		requireReadError(t, session.Cached(time.Hour), proofjoin.ErrNotCached)
		requireReadError(t, session.Cached(0), proofjoin.ErrInvalidRequest)
		requireReadError(t, cluster.openSession(options).Cached(time.Hour), proofjoin.ErrInvalidRequest)
		oldHeight := cluster.apply(putProfile("ada", "old")).Height
		requireName(t, session, "old")
		receipt, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "new"))
		requireSuccess(t, err)

		cluster.intercept(cluster.serveAt(oldHeight))
		session = cluster.startApp(storage, proofjoin.Options{Clock: clock, MaxAge: time.Hour})
		if requireName(t, session.Cached(time.Minute), "old"); session.Height() != receipt.Height {
			t.Errorf("the session's height is %d, expected %d", session.Height(), receipt.Height)
		}
		requireReadError(t, session, proofjoin.ErrStaleRoot)

		time.Sleep(time.Minute)
		requireReadError(t, cluster.startApp(storage, options).Cached(time.Minute), proofjoin.ErrNotCached)
		requireName(t, cluster.startApp(storage, options).Cached(2*time.Minute), "old")
		clock.wallOffset.Add(-int64(time.Hour))
		requireReadError(t, cluster.startApp(storage, options).Cached(48*time.Hour), proofjoin.ErrNotCached)
	})
}

func TestDamagedRecordGivesAnErrorAndNoWrongAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		intact := newMemoryStorage()
		session := cluster.startApp(intact, proofjoin.Options{})
		requireName(t, session, "Ada")
		enqueue(t, getOutbox(t, session), "label", putProfile("bob", "Bob"))
		readAll := func(storage proofjoin.Storage) error {
			session, err := cluster.openClient(proofjoin.Options{}).OpenSession(storage)
			if err != nil {
				return err
			}
			_, _, cacheErr := readName(t.Context(), session.Cached(time.Hour))
			_, outboxErr := getOutbox(t, session).ListPending()
			requireName(t, session, "Ada")
			requireName(t, session.Cached(time.Hour), "Ada")
			return errors.Join(cacheErr, outboxErr)
		}
		requireSuccess(t, readAll(intact.clone()))
		for name, data := range intact.values {
			if strings.HasSuffix(name, "-marker") { // It is read only if the outbox's head is missing.
				continue
			}
			flipped := slices.Clone(data)
			flipped[len(data)/2] ^= 1
			damages := [][]byte{flipped, data[:len(data)-1], {}, make([]byte, len(data))}
			if strings.HasPrefix(name, "outbox") {
				damages = append(damages, nil) // The record is missing.
			}
			for otherName, otherData := range intact.values {
				if otherName != name {
					damages = append(damages, otherData)
				}
			}
			for _, damage := range damages {
				storage := intact.clone()
				storage.values[name] = damage
				if err := readAll(storage); !errors.Is(err, proofjoin.ErrInvalidStorage) || !strings.Contains(err.Error(), name) {
					t.Fatalf("error is %v, expected one about record %q", err, name)
				}
				requireSuccess(t, proofjoin.ClearSession(storage))
				outbox := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
				if strings.HasPrefix(name, "outbox") {
					requireSuccess(t, outbox.Delete(t.Context()))
					enqueue(t, outbox, "label", putProfile("bob", "Bob"))
				}
				requirePending(t, outbox, "label")
			}
		}
	})
}

func TestStorageOfAnotherClusterIsRefusedAndKept(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := newMemoryStorage()
		enqueue(t, getOutbox(t, cluster.startApp(storage, proofjoin.Options{})), "label", putProfile("ada", "Ada"))
		other := *cluster.manifest
		other.ClusterID[1] = 1
		client, err := proofjoin.NewClient(other.Marshal(), proofjoin.Options{Transport: cluster})
		requireSuccess(t, err)
		defer client.Close()
		if _, err = client.OpenSession(storage); !errors.Is(err, proofjoin.ErrInvalidStorage) || !strings.Contains(err.Error(), cluster.manifest.ClusterID.String()) {
			t.Errorf("error is %v, expected one that names the storage's cluster", err)
		}
		requireSuccess(t, proofjoin.ClearSession(storage))
		session, err := client.OpenSession(storage)
		requireSuccess(t, err)
		requireClass(t, getOutbox(t, session).Flush(t.Context(), cluster.admin, nil), proofjoin.ErrInvalidStorage)
		if count := cluster.countRequests(api.WritePath); count > 0 {
			t.Errorf("the client sent %d writes, expected none", count)
		}
	})
}

func TestOnlyAnUnsavedSessionFailsARead(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := newMemoryStorage()
		session := cluster.startApp(storage, proofjoin.Options{})
		storage.failingPrefix = "page"
		requireName(t, session, "")
		storage.failingPrefix = "session"
		time.Sleep(time.Second)
		requireReadError(t, session, errDiskFull)
		requireReadError(t, session, proofjoin.ErrStorageFailed)
	})
}

func TestStoredPagesAreEvictedOldestFirst(t *testing.T) {
	for capacityBytes, expectedCount := range map[int]int{64 << 10: 4, 8 << 20: 256} {
		t.Run(fmt.Sprint(capacityBytes), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const pageCount, otherRecordCount = 300, 3
				storage := newMemoryStorage()
				session := cluster.startApp(storage, proofjoin.Options{ProofCacheBytes: capacityBytes})
				query := proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parameter("owner")).Build()
				for index := range pageCount {
					_, err := session.Query(t.Context(), query.Bind("owner", fmt.Sprint(index)))
					requireSuccess(t, err)
				}
				for index := range pageCount {
					if _, err := session.Cached(time.Hour).Query(t.Context(), query.Bind("owner", fmt.Sprint(index))); (err == nil) != (index >= pageCount-expectedCount) {
						t.Fatalf("page %d has error %v, expected only the last %d to be cached", index, err, expectedCount)
					}
				}
				if count := len(storage.values); count != expectedCount+otherRecordCount {
					t.Errorf("the storage has %d records, expected %d", count, expectedCount+otherRecordCount)
				}
			})
		})
	}
}

func TestPageThatCachedReadsIsNotEvicted(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.startApp(newMemoryStorage(), proofjoin.Options{})
		query := proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parameter("owner")).Build()
		requireName(t, session, "")
		for index := range 300 {
			_, err := session.Query(t.Context(), query.Bind("owner", fmt.Sprint(index)))
			requireSuccess(t, err)
			requireName(t, session.Cached(time.Hour), "")
		}
	})
}

func TestDirectoryStorageReportsAnEmptyFileAsDamage(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		storage, err := proofjoin.OpenDirectoryStorage(directory)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(filepath.Join(directory, "session"), nil, 0o600))
		_, err = cluster.openClient(proofjoin.Options{}).OpenSession(storage)
		requireClass(t, err, proofjoin.ErrInvalidStorage)
	})
}

func TestDirectoryStorageIsOpenOnlyOnce(t *testing.T) {
	directory := t.TempDir()
	first, err := proofjoin.OpenDirectoryStorage(directory)
	requireSuccess(t, err)
	requireSuccess(t, first.Save("name", []byte("first")))
	_, err = proofjoin.OpenDirectoryStorage(directory)
	requireClass(t, err, proofjoin.ErrStorageFailed)

	requireSuccess(t, first.Close())
	second, err := proofjoin.OpenDirectoryStorage(directory)
	requireSuccess(t, err)
	defer second.Close()
	requireClass(t, first.Save("name", []byte("late")), os.ErrClosed)
	requireClass(t, first.Delete("name"), os.ErrClosed)
	if data, err := second.Load("name"); string(data) != "first" {
		t.Errorf("the value is %q with error %v, expected that from before Close", data, err)
	}
}

// mapStorage is a proofjoin.Storage that cannot be the key of a map.
type mapStorage struct {
	*memoryStorage
	_ map[string]string
}

func TestStorageNeedNotBeComparable(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		requireName(t, cluster.startApp(mapStorage{memoryStorage: newMemoryStorage()}, proofjoin.Options{}), "")
	})
}
