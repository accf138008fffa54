package sdk

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestOneDistantReplicaFailsNoReadWithAShortBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const oneWayDelay = 250 * time.Millisecond
		// As a replica does, each holds a query for the next block.
		serve := func(request exchange) ([]byte, error) {
			if body, err := cluster.serve(request); err == nil || sleep(request.ctx, blockInterval) != nil {
				return body, err
			}
			return cluster.serve(request)
		}
		cluster.intercept(serve)
		cluster.intercept(func(request exchange) ([]byte, error) {
			if err := sleep(request.ctx, oneWayDelay); err != nil {
				return nil, err
			}
			body, err := serve(request)
			return body, cmp.Or(sleep(request.ctx, oneWayDelay), err)
		}, "r0")
		// A quarter of the clients send their first nonce to r0.
		for range 30 {
			session := cluster.openSession(proofjoin.Options{MaxAge: 2 * oneWayDelay})
			for range 3 {
				requireName(t, session, "")
				time.Sleep(2 * oneWayDelay)
			}
		}
	})
}

func TestHedgeOfALargeRefreshOmitsItsFingerprints(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const noteCount = 1000
		cluster.apply(cluster.declareNotes("", `,{"name":"body","type":"string","max_bytes":2048}`))
		// With these arguments, the request is large only together with its fingerprints.
		var ids []string
		for index := range 1300 {
			ids = append(ids, fmt.Sprintf("%08d", index))
		}
		var operations []proofjoin.Operation
		for _, id := range ids[:noteCount] {
			operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": id, "body": id + longText}))
		}
		cluster.apply(operations...)
		var largeCount atomic.Int64
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if len(request.body) <= failover.LargeBytes {
				return cluster.serve(request)
			}
			largeCount.Add(1)
			return nil, sleep(request.ctx, time.Hour)
		})
		session := cluster.openSession(proofjoin.Options{})
		for range 2 {
			_, err := session.Query(t.Context(), proofjoin.From("notes").Where("id", proofjoin.In, proofjoin.Parameter("ids")).Build().Bind("ids", ids))
			requireSuccess(t, err)
		}
		if largeCount.Load() != 1 {
			t.Errorf("%d requests were large, expected only the first of the refresh", largeCount.Load())
		}
	})
}

func TestOnlyAFinalRefusalTurnsCompactProofsOff(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		for _, refusalLimit := range []int64{1, 2, 1000} {
			var refusalCount atomic.Int64
			var wasCompact atomic.Bool
			cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
				isCompact := decode[api.QueryRequest](t, request.body).Root.AcceptsCompact
				if wasCompact.Store(isCompact); isCompact && refusalCount.Add(1) <= refusalLimit {
					return nil, api.Refusef(api.BadRequest, "unknown flag")
				}
				return cluster.serve(request)
			})
			requireName(t, session, "")
			if expected := refusalLimit <= 2; wasCompact.Load() != expected {
				t.Errorf("after up to %d refusals AcceptsCompact is %t, expected %t", refusalLimit, wasCompact.Load(), expected)
			}
		}
	})
}

// The read waits for a nonce exchange that has no quorum. Its first two attempts can then go to the silent replicas, and a
// slow first answer has lengthened the hedge delay.
func TestReadWithAShortTimeoutReachesALiveReplica(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const clientCount = 30
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			time.Sleep(250 * time.Millisecond)
			return cluster.serve(request)
		})
		var sessions []*proofjoin.Session
		for range clientCount {
			session := cluster.openSession(proofjoin.Options{Timeout: 2 * time.Second})
			requireName(t, session, "")
			sessions = append(sessions, session)
		}
		cluster.isHalted.Store(true)
		cluster.intercept(nil)
		cluster.intercept(func(request exchange) ([]byte, error) { return nil, sleep(request.ctx, time.Hour) }, "r0", "r1")
		time.Sleep(4 * time.Second)
		for index, session := range sessions {
			session.SetMaxAge([]time.Duration{time.Second, 3 * time.Second}[index%2])
			requireReadError(t, session, proofjoin.ErrStaleRoot)
		}
	})
}
