package proofjoin_test

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/api"
	"github.com/proofjoin/proofjoin/internal/freshness"
	"github.com/proofjoin/proofjoin/internal/write"
)

// replayNewest makes every replica answer queries under the present root from now on.
func (c *fakeCluster) replayNewest() {
	c.intercept(c.serveAt(c.getBlock(0).header.Height))
}

func TestRootIsAcceptedUpToTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.replayNewest()
		session := cluster.openSession(singleAttempt())
		time.Sleep(proofjoin.DefaultMaxAge)
		requireName(t, session, "")
		time.Sleep(time.Microsecond)
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		session.SetMaxAge(time.Minute)
		requireName(t, session, "")
	})
}

func TestHaltedClusterGivesStaleRootUntilItResumes(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		time.Sleep(time.Minute)
		requireName(t, session, "")
		cluster.isHalted.Store(true)
		time.Sleep(proofjoin.DefaultMaxAge)
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		time.AfterFunc(3*time.Second, func() { cluster.isHalted.Store(false) })
		requireName(t, session, "")
	})
}

func TestEitherClockAloneAgesARoot(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const delay = proofjoin.DefaultMaxAge + time.Second
		setBack, suspended := newSkewedClock(0), newSkewedClock(0)
		sessions := []*proofjoin.Session{cluster.openSession(proofjoin.Options{Clock: setBack}), cluster.openSession(proofjoin.Options{Clock: suspended})}
		for _, session := range sessions {
			requireName(t, session, "")
		}
		cluster.replayNewest()
		time.Sleep(delay)
		setBack.wallOffset.Add(-int64(delay))
		suspended.monotonicOffset.Add(-int64(delay))
		for _, session := range sessions {
			requireReadError(t, session, proofjoin.ErrStaleRoot)
		}
	})
}

func TestWrongClockIsCorrectedByANonceExchange(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				clock := newSkewedClock(offset)
				client := cluster.openClient(proofjoin.Options{Clock: clock})
				session, start := client.NewSession(), time.Now()
				receipt, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				requireSuccess(t, err)
				key := write.ResultKey(receipt.ID)
				if lifetime := time.UnixMicro(key.GetExpiry()).Sub(start); (lifetime - proofjoin.DefaultWriteLifetime).Abs() > time.Second {
					t.Errorf("the write expires after %v, expected about %v", lifetime, proofjoin.DefaultWriteLifetime)
				}
				requireName(t, session, "Ada")
				if lead := time.Until(client.EstimateTime()); lead < 0 || lead > blockInterval || cluster.countRequests(api.NoncePath) != 1 {
					t.Errorf("the estimate leads by %v after %d exchanges, expected 0 to %v after 1", lead, cluster.countRequests(api.NoncePath), blockInterval)
				}
				clock.wallOffset.Store(0)
				requireName(t, session, "Ada")
				cluster.replayNewest()
				time.Sleep(proofjoin.DefaultMaxAge + time.Microsecond)
				requireReadError(t, session, proofjoin.ErrStaleRoot)
			})
		})
	}
}

func TestRootFromTheFutureNeedsAnExchangeOfThisNonce(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.interceptPath(api.NoncePath, func(request exchange) ([]byte, error) { return cluster.serveNonce(request.ctx, [32]byte{9}) })
		requireName(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-freshness.Tolerance)}), "")
		requireReadError(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-freshness.Tolerance - time.Microsecond)}), proofjoin.ErrClockSkew)
	})
}

func TestDistrustWallClockRefusesAnOldRootThatMatchesASlowClock(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.replayNewest()
		time.Sleep(time.Minute)
		options := proofjoin.Options{Clock: newSkewedClock(-time.Minute)}
		requireName(t, cluster.openSession(options), "")
		options.DistrustWallClock = true
		requireReadError(t, cluster.openSession(options), proofjoin.ErrStaleRoot)
	})
}
