package proofjoin_test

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

func TestFasterCallsDoNotStarveAReadOfTheirSession(t *testing.T) {
	for _, kind := range []string{"read", "write"} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				session := cluster.openSession(proofjoin.Options{})
				cluster.delayQueries(func() time.Duration { return time.Second })
				defer repeatCall(t, func() (err error) {
					if kind == "read" {
						_, err = session.FetchSchema(t.Context())
					} else {
						_, err = session.Write(t.Context(), cluster.admin, putProfile("bob", "Bob"))
					}
					return err
				})()
				var readers sync.WaitGroup
				defer readers.Wait()
				for range 20 {
					time.Sleep(170 * time.Millisecond)
					readers.Go(func() {
						start := time.Now()
						if _, _, err := readName(t.Context(), session); err != nil || time.Since(start) > 3*time.Second {
							t.Errorf("error is %v after %v of simulated time, expected none within 3s", err, time.Since(start))
						}
					})
				}
			})
		})
	}
}

func TestStalledRetryFailsNoOtherCallOfItsSession(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		var delay atomic.Int64
		delay.Store(int64(time.Second))
		time.AfterFunc(100*time.Millisecond, func() { delay.Store(int64(time.Hour)) })
		cluster.delayQueries(func() time.Duration { return time.Duration(delay.Load()) })
		defer repeatCall(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := session.FetchSchema(ctx)
			return cmp.Or(err, ctx.Err())
		})()
		requireReadError(t, session, proofjoin.ErrStaleRoot)
	})
}

func TestReadShowsAWriteThatWasResolvedWithoutAReceipt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		serveOld := cluster.serveAt(requireName(t, session, "").Height)
		_, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		for len(session.ListUnresolved()) > 0 {
			time.Sleep(time.Millisecond)
		}
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if decode[api.QueryRequest](t, request.body).Root.MinHeight <= session.Height() {
				return serveOld(request)
			}
			return cluster.serve(request)
		})
		requireName(t, session, "Ada")
	})
}

func TestAnswersThatWaitForARetryLeaveItARequestSlot(t *testing.T) {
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

// One download ages in transit and another is overtaken, which leaves no time for one that is both fresh and protected.
// Like a change page, which has no delta, each retry here takes as long as the first download.
func TestKnownIssueFasterCallsStarveAReadThatAlsoAgesInTransit(t *testing.T) {
	for name, sharesSession := range map[string]bool{"two sessions": false, "one session": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: slowResponses{cluster, 3 * time.Second}})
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
