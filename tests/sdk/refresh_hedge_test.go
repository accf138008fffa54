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

// The hedge omits the fingerprints although the previous refresh has uploaded them at once. A slow downlink cannot carry its response in time.
func TestKnownIssueSilentReplicaMakesARefreshDownloadTheWholeProof(t *testing.T) {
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
		var ignoresNextRefresh atomic.Bool
		var responseBytes atomic.Int64
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if len(request.body) > failover.LargeBytes && ignoresNextRefresh.Swap(false) {
				return nil, sleep(request.ctx, time.Hour)
			}
			body, err := cluster.serve(request)
			responseBytes.Store(int64(len(body)))
			return body, err
		})
		session := cluster.openSession(proofjoin.Options{})
		measureResponseBytes := func() int64 {
			_, err := session.Query(t.Context(), proofjoin.From("notes").Where("id", proofjoin.In, proofjoin.Parameter("ids")).Build().Bind("ids", ids))
			requireSuccess(t, err)
			return responseBytes.Load()
		}
		wholeBytes, deltaBytes := measureResponseBytes(), measureResponseBytes()
		ignoresNextRefresh.Store(true)
		if hedgedBytes := measureResponseBytes(); deltaBytes > wholeBytes/10 || hedgedBytes < wholeBytes/2 {
			t.Errorf("the whole proof has %d bytes, a refresh %d and a hedged one %d, expected the whole proof again while the known issue exists", wholeBytes, deltaBytes, hedgedBytes)
		}
	})
}
