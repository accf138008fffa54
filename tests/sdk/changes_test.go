package sdk

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social"
)

func TestFollowerKeepsMostOfASlowLinksRate(t *testing.T) {
	const changeCount = 1500
	for _, link := range []struct{ latency, timePerChange, timeout time.Duration }{
		{0, 6 * time.Millisecond, 0}, {0, 200 * time.Millisecond, 0}, {1400 * time.Millisecond, 6 * time.Millisecond, 0}, {0, 20 * time.Millisecond, time.Minute},
	} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				var puts []proofjoin.Operation
				for index := range changeCount {
					if puts = append(puts, putProfile(fmt.Sprint(index), "")); len(puts) == 500 {
						cluster.apply(puts...)
						puts = nil
					}
				}
				cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
					decoded, block := decode[api.ChangesRequest](t, request.body), cluster.getBlock(0)
					var page changes.Page
					body, err := prove(block, decoded.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) (err error) {
						if err = prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, trie.AllParts); err == nil {
							page, err = changes.Read(prover, block.schema, block.header.Height, &decoded.Request)
						}
						return err
					})
					select {
					case <-time.After(link.latency + time.Duration(len(page.Changes))*link.timePerChange):
						return body, err
					case <-request.ctx.Done():
						return nil, request.ctx.Err()
					}
				})
				start, count := time.Now(), 0
				for page, err := range cluster.openSession(proofjoin.Options{Timeout: link.timeout}).FollowChanges(t.Context(), proofjoin.ChangeQuery{Collections: []string{"profiles"}}) {
					requireSuccess(t, err)
					if count += len(page.Changes); !page.HasMore {
						break
					}
				}
				// One page times out, and about 15 follow it.
				limit := cmp.Or(link.timeout, 10*time.Second) + 20*link.latency + 3*changeCount*link.timePerChange/2
				if duration := time.Since(start); count < changeCount || duration > limit {
					t.Errorf("on the link %+v, %d changes took %v, expected %d within %v", link, count, duration, changeCount, limit)
				}
			})
		})
	}
}

func TestFollowerAdvancesIfOnlyPagesWithoutAWindowArrive(t *testing.T) {
	for name, failPage := range map[string]func(exchange) error{
		"timeout": func(request exchange) error { <-request.ctx.Done(); return request.ctx.Err() },
		"refusal": func(exchange) error { return api.Refusef(api.TooLarge, "the page is too large") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.apply(putProfile("ada", "Ada"))
				cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
					decoded, block := decode[api.ChangesRequest](t, request.body), cluster.getBlock(0)
					if decoded.Window > 0 {
						return nil, failPage(request)
					}
					return prove(block, decoded.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) error {
						if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, trie.AllParts); err != nil {
							return err
						}
						_, err := changes.Read(prover, block.schema, block.header.Height, &decoded.Request)
						return err
					})
				})
				for page, err := range cluster.openSession(proofjoin.Options{}).FollowChanges(t.Context(), proofjoin.ChangeQuery{Limit: 1}) {
					requireSuccess(t, err)
					if slices.ContainsFunc(page.Changes, func(change proofjoin.Change) bool { return change.Document["name"] == "Ada" }) {
						break
					}
					if !page.HasMore {
						t.Fatal("the stream has ended without the profile")
					}
				}
			})
		})
	}
}

func TestFollowerAdvancesPastMoreKeysOfOtherCollectionsThanTheLinkCarries(t *testing.T) {
	const bytesPerSecond, roundCount, likesPerRound = 16_000, 3, 2700
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var expected []string
		for round := range roundCount {
			var likes []proofjoin.Operation
			for index := range likesPerRound {
				if likes = append(likes, social.Like("ada", fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, round, index))))); len(likes) == 900 {
					cluster.apply(likes...)
					likes = nil
				}
			}
			names := []string{fmt.Sprint("a", round), fmt.Sprint("b", round)}
			cluster.apply(putProfile(names[0], names[0]), putProfile(names[1], names[1]))
			expected = append(expected, names...)
		}
		cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
			body, _, err := cluster.proveChanges(request)
			return body, cmp.Or(err, sleep(request.ctx, time.Duration(len(body))*time.Second/bytesPerSecond))
		})
		var actual []string
		for page, err := range cluster.openSession(proofjoin.Options{}).FollowChanges(t.Context(), proofjoin.ChangeQuery{Collections: []string{"profiles"}}) {
			requireSuccess(t, err)
			for _, change := range page.Changes {
				actual = append(actual, fmt.Sprint(change.Document["name"]))
			}
			if !page.HasMore {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the changes have the names %q, expected %q", actual, expected)
		}
	})
}

// One change takes over half of the freshness bound, which the follower counts as the round trip.
func TestKnownIssueFollowerTimesOutAfterEachLargeDocument(t *testing.T) {
	const changeCount, timePerChange = 6, 3 * time.Second
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for index := range changeCount {
			cluster.apply(putProfile(fmt.Sprint(index), ""))
		}
		cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
			body, page, err := cluster.proveChanges(request)
			return body, cmp.Or(err, sleep(request.ctx, time.Duration(len(page.Changes))*timePerChange))
		})
		start := time.Now()
		for page, err := range cluster.openSession(proofjoin.Options{}).FollowChanges(t.Context(), proofjoin.ChangeQuery{}) {
			if requireSuccess(t, err); !page.HasMore {
				break
			}
		}
		if duration := time.Since(start); duration < (changeCount-1)*proofjoin.DefaultTimeout {
			t.Errorf("%d changes took %v; if the known issue is fixed, remove it and this test", changeCount, duration)
		}
	})
}

// proveChanges returns the honest response to request, and the page that it proves.
func (c *fakeCluster) proveChanges(request exchange) (body []byte, page changes.Page, err error) {
	decoded, block := decode[api.ChangesRequest](c.t, request.body), c.getBlock(0)
	body, err = prove(block, decoded.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) (err error) {
		if err = prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, trie.AllParts); err == nil {
			page, err = changes.Read(prover, block.schema, block.header.Height, &decoded.Request)
		}
		return err
	})
	return body, page, err
}
