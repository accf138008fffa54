package sdk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/social"
)

var longText = strings.Repeat("text ", 40)

func putLongPost(number int) proofjoin.Operation {
	return proofjoin.Put("posts", proofjoin.Fields{"id": fmt.Sprintf("p%03d", number), "owner": "ada", "topic": "go", "text": fmt.Sprint(number, longText)})
}

// applyLongPosts returns the query of the first of two pages.
func (c *fakeCluster) applyLongPosts() social.FeedQuery {
	operations := []proofjoin.Operation{putProfile("ada", strings.Repeat("Ada ", 500))}
	for number := range 60 {
		operations = append(operations, putLongPost(number))
	}
	c.apply(operations...)
	return social.FeedQuery{Topic: "go", Viewer: "bob", Limit: 30}
}

// readAndCompare returns the feed of session, which must equal the one in a whole proof at its height.
func (c *fakeCluster) readAndCompare(session *proofjoin.Session, query social.FeedQuery) (feed, whole *social.Feed) {
	c.t.Helper()
	feed, err := social.ReadFeed(c.t.Context(), session, query)
	requireSuccess(c.t, err)
	whole, err = social.ReadFeed(c.t.Context(), c.openClient(proofjoin.Options{ExpectedSchema: c.getBlock(0).schema.JSON}).AtHeight(feed.Height), query)
	requireSuccess(c.t, err)
	actual, actualErr := json.Marshal(feed.Posts())
	expected, expectedErr := json.Marshal(whole.Posts())
	if requireSuccess(c.t, errors.Join(actualErr, expectedErr)); !bytes.Equal(actual, expected) || whole.IsDelta {
		c.t.Fatalf("the feed is %s, expected %s", actual, expected)
	}
	return feed, whole
}

func TestRefreshCarriesOnlyWhatHasChanged(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query, session := cluster.applyLongPosts(), cluster.openSession(proofjoin.Options{})
		first, _ := cluster.readAndCompare(session, query)
		first.Release()
		for index, change := range []proofjoin.Operation{
			social.Like("bob", "p050"), putLongPost(60), social.DeletePost("p055"), putProfile("ada", "Ada"), social.Like("cy", "p001"),
		} {
			cluster.apply(change)
			feed, whole := cluster.readAndCompare(session, query)
			if !feed.IsDelta || 3*feed.ResponseBytes > whole.ResponseBytes || feed.DocumentBytes != whole.DocumentBytes || feed.ProofBytes <= 0 {
				t.Errorf("change %d: the response has %+v, expected a delta of at most a third of %d bytes", index, feed.Info, whole.ResponseBytes)
			}
			feed.Release()
		}
	})
}

func TestNextPageOmitsTheProfileAndKeepsTheFirstPageHeld(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query, session := cluster.applyLongPosts(), cluster.openSession(proofjoin.Options{})
		first, _ := cluster.readAndCompare(session, query)
		nextQuery := query
		nextQuery.Cursor = first.NextCursor()
		if next, whole := cluster.readAndCompare(session, nextQuery); whole.ResponseBytes-next.ResponseBytes < 2000 {
			t.Errorf("the next page has %d bytes, expected 2,000 fewer than %d", next.ResponseBytes, whole.ResponseBytes)
		}
		if again, _ := cluster.readAndCompare(session, query); again.ResponseBytes > 1000 {
			t.Errorf("the refresh has %d bytes, expected at most 1,000", again.ResponseBytes)
		}
	})
}

func TestProofCacheEvictsTheOldestPageAndCanBeOff(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query := cluster.applyLongPosts()
		for capacityBytes, expected := range map[int]bool{-1: false, 20_000: false, 0: true} {
			session := cluster.openSession(proofjoin.Options{ProofCacheBytes: capacityBytes})
			cluster.readAndCompare(session, query)
			cluster.readAndCompare(session, social.FeedQuery{Author: "ada", Limit: 30})
			if feed, _ := cluster.readAndCompare(session, query); feed.IsDelta != expected {
				t.Errorf("with a cache of %d bytes IsDelta is %t, expected %t", capacityBytes, feed.IsDelta, expected)
			}
		}
	})
}

func TestProofCacheReusesOnlyUnreferencedEntries(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query := cluster.applyLongPosts()
		client := cluster.openClient(proofjoin.Options{ProofCacheBytes: 40_000, OnFailure: func(_ string, err error) { t.Error(err) }})
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for index := range 40 {
					page := social.FeedQuery{Topic: query.Topic, Limit: query.Limit + index%3}
					if feed, err := social.ReadFeed(t.Context(), client.NewSession(), page); err != nil || feed.Len() != page.Limit {
						t.Errorf("error is %v, expected a feed of %d posts", err, page.Limit)
					}
				}
			})
		}
		readers.Wait()
	})
}

func TestBadDeltaIsRetriedWithoutFingerprints(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query := cluster.applyLongPosts()
		for name, test := range map[string]struct {
			answer   func(*api.QueryRequest, *fakeBlock) ([]byte, error)
			expected error
		}{
			"claims that nothing changed": {func(request *api.QueryRequest, earlier *fakeBlock) ([]byte, error) {
				forged := *cluster.getBlock(0)
				forged.snapshot = earlier.snapshot
				return proveQuery(&forged, request)
			}, proofjoin.ErrInvalidProof},
			"predates fingerprints": {func(*api.QueryRequest, *fakeBlock) ([]byte, error) {
				return nil, api.Refusef(api.BadRequest, "trailing bytes")
			}, proofjoin.ErrInvalidRequest},
		} {
			var failures []error
			session := cluster.openSession(proofjoin.Options{OnFailure: func(_ string, err error) { failures = append(failures, err) }})
			first, _ := cluster.readAndCompare(session, query)
			cluster.apply(social.Like(name, "p050"))
			cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
				if decoded := decode[api.QueryRequest](t, request.body); !decoded.Held.IsEmpty() {
					return test.answer(decoded, cluster.getBlock(first.Height))
				}
				return cluster.serve(request)
			})
			if feed, _ := cluster.readAndCompare(session, query); feed.IsDelta || len(failures) != 1 || !errors.Is(failures[0], test.expected) {
				t.Errorf("a replica that %s caused the failures %v, expected one %q", name, failures, test.expected)
			}
		}
	})
}
