package sdk

import (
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

func TestFirstRefreshGetsADeltaBesideASilentReplica(t *testing.T) {
	checkLargeRefreshes(t, []expectedRefresh{{1, 2, true}})
}

func checkLargeRefreshes(t *testing.T, refreshes []expectedRefresh) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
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
		query := proofjoin.From("notes").Where("id", proofjoin.In, proofjoin.Parameter("ids")).Build().Bind("ids", ids)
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
