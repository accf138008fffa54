package sdk

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// expectedRefresh is a refresh whose first ignoredLimit large requests get no answer.
type expectedRefresh struct {
	ignoredLimit, largeCount int64
	isDelta                  bool
}

// A slow downlink cannot carry the whole proof in time, and an uplink can become too slow for the fingerprints.
func TestHedgeKeepsFingerprintsThatTheUplinkHasCarried(t *testing.T) {
	checkLargeRefreshes(t, []expectedRefresh{{0, 1, true}, {1, 2, true}, {1, 2, true}, {1000, 2, false}, {1000, 1, false}})
}

func TestKnownIssueSilentReplicaMakesTheFirstRefreshDownloadTheWholeProof(t *testing.T) {
	checkLargeRefreshes(t, []expectedRefresh{{1, 1, false}})
}

func TestKnownIssueTwoSilentReplicasMakeALaterRefreshDownloadTheWholeProof(t *testing.T) {
	checkLargeRefreshes(t, []expectedRefresh{{0, 1, true}, {2, 2, false}})
}

// The uplink carries no fingerprints, and the whole proof is too old when the hedge has downloaded it. The retry has fingerprints again.
func TestKnownIssueRefreshFailsIfTheUplinkAndTheDownlinkAreSlow(t *testing.T) {
	const downloadTime = 2800 * time.Millisecond
	for _, proofCacheBytes := range []int{0, -1} {
		t.Run(fmt.Sprint(proofCacheBytes), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				query := prepareLargeQuery(cluster)
				session := cluster.openSession(proofjoin.Options{ProofCacheBytes: proofCacheBytes})
				_, err := session.Query(t.Context(), query)
				requireSuccess(t, err)
				cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
					if len(request.body) > failover.LargeBytes {
						return nil, sleep(request.ctx, time.Hour)
					}
					body, err := cluster.serve(request)
					return body, cmp.Or(err, sleep(request.ctx, downloadTime))
				})
				_, err = session.Query(t.Context(), query)
				if hasCache := proofCacheBytes >= 0; hasCache && !errors.Is(err, proofjoin.ErrStaleRoot) || !hasCache && err != nil {
					t.Errorf("ProofCacheBytes is %d and the error is %v, expected a stale root with a cache and no error without", proofCacheBytes, err)
				}
			})
		})
	}
}

func prepareLargeQuery(cluster *fakeCluster) proofjoin.Query {
	cluster.apply(cluster.declareNotes("", `,{"name":"body","type":"string","max_bytes":2048}`))
	// With these arguments, the request is large only together with its fingerprints.
	var ids []string
	for index := range 1300 {
		ids = append(ids, fmt.Sprintf("%08d", index))
	}
	var operations []proofjoin.Operation
	for _, id := range ids[:1000] {
		operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": id, "body": id + longText}))
	}
	cluster.apply(operations...)
	return proofjoin.From("notes").Where("id", proofjoin.In, proofjoin.Parameter("ids")).Build().Bind("ids", ids)
}

func checkLargeRefreshes(t *testing.T, refreshes []expectedRefresh) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query := prepareLargeQuery(cluster)
		var ignoredLimit, largeCount, responseBytes atomic.Int64
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if len(request.body) > failover.LargeBytes && largeCount.Add(1) <= ignoredLimit.Load() {
				return nil, sleep(request.ctx, time.Hour)
			}
			body, err := cluster.serve(request)
			responseBytes.Store(int64(len(body)))
			return body, err
		})
		session := cluster.openSession(proofjoin.Options{})
		_, err := session.Query(t.Context(), query)
		requireSuccess(t, err)
		wholeBytes := responseBytes.Load()
		for index, expected := range refreshes {
			largeCount.Store(0)
			ignoredLimit.Store(expected.ignoredLimit)
			_, err := session.Query(t.Context(), query)
			requireSuccess(t, err)
			if isDelta := responseBytes.Load() < wholeBytes/10; isDelta != expected.isDelta || largeCount.Load() != expected.largeCount {
				t.Errorf("refresh %d sent %d large requests and got %d of %d bytes, expected %+v", index, largeCount.Load(), responseBytes.Load(), wholeBytes, expected)
			}
		}
	})
}
