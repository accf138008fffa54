package sdk

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// delayQueries delays the response to each query by getDelay(). Reads of the schema and writes stay fast.
func (c *fakeCluster) delayQueries(getDelay func() time.Duration) {
	c.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
		body, err := c.serve(request)
		if len(decode[api.QueryRequest](c.t, request.body).Template) == 0 {
			return body, err
		}
		return body, cmp.Or(err, sleep(request.ctx, getDelay()))
	})
}

// repeatCall runs call in a loop until stop is called.
func repeatCall(t *testing.T, call func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var loop sync.WaitGroup
	loop.Go(func() {
		for sleep(ctx, 50*time.Millisecond) == nil {
			if err := call(); err != nil {
				t.Error(err)
			}
		}
	})
	return func() { cancel(); loop.Wait() }
}

func TestOvertakenReadIsRepeatedAsADelta(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		session := cluster.openSession(proofjoin.Options{})
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			body, err := cluster.serve(request)
			if decoded := decode[api.QueryRequest](t, request.body); len(decoded.Template) == 0 || !decoded.Held.IsEmpty() {
				return body, err
			}
			return body, cmp.Or(err, sleep(request.ctx, time.Second))
		})
		defer repeatCall(t, func() error {
			_, err := session.Write(t.Context(), cluster.admin, putProfile("bob", "Bob"))
			return err
		})()
		requireName(t, session, "Ada")
	})
}

func TestStalledRetryDelaysNoOtherCallOfItsSession(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		var delay atomic.Int64
		delay.Store(int64(time.Second))
		time.AfterFunc(100*time.Millisecond, func() { delay.Store(int64(time.Hour)) })
		cluster.delayQueries(func() time.Duration { return time.Duration(delay.Load()) })
		defer repeatCall(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			_, err := session.FetchSchema(t.Context())
			return cmp.Or(err, ctx.Err())
		})()
		requireReadError(t, session, proofjoin.ErrStaleRoot)
	})
}

func TestReadShowsAWriteThatWasResolvedWithoutAReceipt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		oldHeight := requireName(t, session, "").Height
		serveOld := cluster.serveAt(oldHeight)
		_, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		time.Sleep(2 * blockInterval)
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if decode[api.QueryRequest](t, request.body).Root.MinHeight <= oldHeight {
				return serveOld(request)
			}
			return cluster.serve(request)
		})
		requireName(t, session, "Ada")
	})
}

func TestBurstOfOvertakingReadsFinishes(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{Endpoints: []string{"http://r0"}, MaxInFlight: 4})
		requireName(t, session, "")
		var requestCount atomic.Int32
		cluster.delayQueries(func() time.Duration {
			if requestCount.Add(1)%4 == 1 {
				return 25 * time.Millisecond
			}
			return 3 * time.Millisecond
		})
		start := time.Now()
		var readers sync.WaitGroup
		for range 300 {
			readers.Go(func() {
				if _, _, err := readName(t.Context(), session); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if readers.Wait(); time.Since(start) > 3*time.Second {
			t.Errorf("the reads took %v of simulated time, expected at most 3s", time.Since(start))
		}
	})
}

// Each retry here takes as long as the first response, as that of a change page or on a long round trip does.
func TestKnownIssueFasterCallsStarveAReadWhoseRetryIsSlow(t *testing.T) {
	for name, sharesSession := range map[string]bool{"two sessions": false, "one session": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: slowResponses{cluster, time.Second}})
				requireSuccess(t, err)
				defer client.Close()
				reader, writer := client.NewSession(), client.NewSession()
				if sharesSession {
					writer = reader
				}
				writeProfile := func() error {
					_, err := writer.Write(t.Context(), cluster.admin, putProfile("bob", "Bob"))
					return err
				}
				requireSuccess(t, writeProfile())
				requireName(t, reader, "")
				defer repeatCall(t, writeProfile)()
				for readCount := 0; readCount < 3 && err == nil; readCount++ {
					time.Sleep(time.Second)
					_, _, err = readName(t.Context(), reader)
				}
				if !sharesSession {
					requireSuccess(t, err)
				} else if !errors.Is(err, proofjoin.ErrStaleRoot) {
					t.Errorf("error is %v, expected ErrStaleRoot; if the known issue is fixed, remove it and this test", err)
				}
			})
		})
	}
}

// A replica may have forwarded the write before it refused it, so only a quorum can reject it.
func TestKnownIssueWriteThatAMinorityRefusesHasAnUnknownOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		cluster.intercept(func(exchange) ([]byte, error) { return nil, api.Refusef(api.Unavailable, "replica 0 knows no leader") })
		if _, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "refused")); !errors.Is(err, proofjoin.ErrUnknownOutcome) {
			t.Errorf("the error is %v, expected ErrUnknownOutcome while the known issue exists", err)
		}
	})
}

func TestKnownIssueSnapshotAndCachedPageMissAWriteOfTheirSession(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.startApp(newMemoryStorage(), proofjoin.Options{})
		cluster.apply(putProfile("ada", "old"))
		requireName(t, session, "old")
		leased, err := session.LeaseSnapshot(t.Context())
		requireSuccess(t, err)
		_, err = session.Write(t.Context(), cluster.admin, putProfile("ada", "new"))
		requireSuccess(t, err)
		requireName(t, leased, "old")
		requireName(t, session.Cached(time.Minute), "old")
	})
}
