package sdk

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

// replayNewest makes every replica answer queries under the present root from now on.
func (c *fakeCluster) replayNewest() {
	c.intercept(c.serveAt(c.getBlock(0).header.Height))
}

func TestRootIsAcceptedWhileItsTimestampProvesTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(singleAttempt())
		requireName(t, session, "")
		time.Sleep(10*time.Second + time.Millisecond)
		cluster.produceBlock()
		cluster.replayNewest()
		// The exchange took up to a block, and the allowance for drift is 13 ms.
		time.Sleep(proofjoin.DefaultMaxAge - freshness.MaxTimestampError - blockInterval - 13*time.Millisecond)
		requireName(t, session, "")
		time.Sleep(blockInterval + 13*time.Millisecond)
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		session.SetMaxAge(time.Minute)
		requireName(t, session, "")
	})
}

func TestTrustedWallClockAcceptsARootUpToTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{MaxAttempts: 1, TrustWallClock: true})
		requireName(t, session, "")
		time.Sleep(time.Second + time.Millisecond)
		cluster.produceBlock()
		cluster.replayNewest()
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

func TestCheckTimeIsTheClockAtDelivery(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		clock := newSkewedClock(time.Hour)
		if info := requireName(t, cluster.openSession(proofjoin.Options{Clock: clock}), ""); clock.Now().Sub(info.CheckTime).Abs() > time.Microsecond {
			t.Errorf("CheckTime is %v, expected %v", info.CheckTime, clock.Now())
		}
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
				session := client.NewSession()
				pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				requireSuccess(t, err)
				// The lifetime starts at the signing, which is the last step of Submit and follows a random backoff.
				key, signingTime := write.ResultKey(pending.ID()), time.Now().Truncate(time.Microsecond)
				if excess := time.UnixMicro(key.GetExpiry()).Sub(signingTime) - proofjoin.DefaultWriteLifetime; excess < 0 || excess > blockInterval {
					t.Errorf("the lifetime of the write exceeds %v by %v, expected 0 to %v", proofjoin.DefaultWriteLifetime, excess, blockInterval)
				}
				_, err = pending.Wait(t.Context())
				requireSuccess(t, err)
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
		requireName(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-freshness.Tolerance), TrustWallClock: true}), "")
		requireReadError(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-freshness.Tolerance - time.Microsecond), TrustWallClock: true}), proofjoin.ErrClockSkew)
	})
}

// replayLastMinute returns the interceptor of a replica that pretends to be a minute behind, and
// never answers a nonce.
func (c *fakeCluster) replayLastMinute() interceptor {
	return func(request exchange) ([]byte, error) {
		block := c.getBlock(c.getBlock(0).header.Height - uint64(time.Minute/blockInterval))
		switch request.path {
		case api.QueryPath:
			return proveQuery(block, decode[api.QueryRequest](c.t, request.body))
		case api.ResultsPath:
			return proveLookup(block, decode[api.ResultsRequest](c.t, request.body))
		}
		return hang(request)
	}
}

func hang(request exchange) ([]byte, error) { return nil, sleep(request.ctx, time.Hour) }

func TestOneLiarCannotGiveOldRootsToANewClientWithASlowClock(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		time.Sleep(time.Minute + time.Second)
		cluster.apply(putProfile("ada", "Ada"))
		cluster.intercept(cluster.replayLastMinute(), "r0")
		// The honest replicas are slower than the liar, and one of them hangs.
		cluster.intercept(func(request exchange) ([]byte, error) {
			time.Sleep(50 * time.Millisecond)
			return cluster.serve(request)
		}, "r1", "r2")
		cluster.intercept(hang, "r3")
		for range 12 {
			requireName(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-time.Minute)}), "Ada")
		}
	})
}

func TestSingleEndpointCannotGiveOldRootsToANewClientWithASlowClock(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		time.Sleep(time.Minute + time.Second)
		cluster.intercept(cluster.replayLastMinute())
		for _, options := range []proofjoin.Options{{}, {Endpoints: []string{"http://r0"}}, {MaxAge: 10 * time.Second}} {
			options.Clock = newSkewedClock(-time.Minute)
			requireReadError(t, cluster.openSession(options), proofjoin.ErrClockSkew)
		}
	})
}

func TestDelayedExchangeDoesNotConfirmASlowClock(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const skew = 7 * time.Second
		time.Sleep(2 * skew)
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.NoncePath {
				body, err := cluster.serve(request)
				return body, cmp.Or(err, sleep(request.ctx, skew))
			}
			block := cluster.getBlock(cluster.getBlock(0).header.Height - uint64(skew/blockInterval))
			return proveQuery(block, decode[api.QueryRequest](t, request.body))
		})
		session := cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-skew), Endpoints: []string{"http://r0"}})
		for range 4 {
			requireReadError(t, session, proofjoin.ErrStaleRoot)
		}
	})
}

func TestReadWithALongerBoundRepeatsAFailedExchange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		time.Sleep(time.Minute + time.Second)
		cluster.intercept(cluster.replayLastMinute())
		session := cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-time.Minute), MaxAge: 10 * time.Second})
		requireReadError(t, session, proofjoin.ErrClockSkew)
		time.Sleep(time.Minute)
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.NoncePath {
				return cluster.serve(request)
			}
			return cluster.replayLastMinute()(request)
		})
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		cluster.intercept(nil)
		requireName(t, session, "")
	})
}

func TestOnlyTheFirstReadWaitsForAnExchange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		cluster.interceptPath(api.NoncePath, hang)
		for _, session := range []*proofjoin.Session{session, cluster.openSession(proofjoin.Options{TrustWallClock: true})} {
			for range 10 {
				start := time.Now()
				if requireName(t, session, ""); time.Since(start) != 0 {
					t.Errorf("a read waited for %v of simulated time, expected 0", time.Since(start))
				}
				time.Sleep(3 * time.Second)
			}
		}
	})
}

func TestRootFromTheFutureAgesOldRootsEvenIfNoExchangeSucceeds(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		time.Sleep(time.Minute + time.Second)
		cluster.interceptPath(api.NoncePath, hang)
		session := cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-time.Minute), Endpoints: []string{"http://r0"}, Timeout: time.Second})
		requireReadError(t, session, proofjoin.ErrClockSkew)
		cluster.intercept(cluster.replayLastMinute())
		requireReadError(t, session, proofjoin.ErrStaleRoot)
	})
}

func TestSlowExchangesServeReadsAndCostAtMostTheirDelay(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const delay = 3 * time.Second
		cluster.interceptPath(api.NoncePath, func(request exchange) ([]byte, error) {
			if err := sleep(request.ctx, delay); err != nil {
				return nil, err
			}
			return cluster.serve(request)
		})
		client := cluster.openClient(proofjoin.Options{})
		for range 3 {
			requireName(t, client.NewSession(), "")
			time.Sleep(time.Minute)
		}
		if lead, expected := time.Until(client.EstimateTime()), delay+blockInterval; lead > expected {
			t.Errorf("the estimate leads by %v, expected at most %v", lead, expected)
		}
	})
}

func TestLoneReplicaServesACheckedOrTrustedClockWithinItsBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		checked := cluster.openSession(proofjoin.Options{MaxAge: time.Minute})
		requireName(t, checked, "")
		cluster.isHalted.Store(true)
		cluster.intercept(hang, "r1", "r2", "r3")
		requireReadError(t, cluster.openSession(proofjoin.Options{MaxAge: time.Minute}), proofjoin.ErrClockSkew)
		trusted := cluster.openSession(proofjoin.Options{MaxAge: time.Minute, TrustWallClock: true})
		time.Sleep(40 * time.Second)
		requireName(t, checked, "")
		requireName(t, trusted, "")
		time.Sleep(10 * time.Second)
		requireReadError(t, checked, proofjoin.ErrStaleRoot)
		requireReadError(t, trusted, proofjoin.ErrStaleRoot)
	})
}

func TestReadOutlastsTheTimeoutOfAnEarlierExchange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.interceptPath(api.NoncePath, hang)
		clock := newSkewedClock(0)
		session := cluster.openSession(proofjoin.Options{Clock: clock, MaxAge: time.Minute})
		ctx, cancel := context.WithTimeout(t.Context(), proofjoin.DefaultTimeout-time.Second)
		defer cancel()
		_, _, err := readName(ctx, session)
		requireClass(t, err, proofjoin.ErrClockSkew)
		clock.wallOffset.Store(-int64(time.Hour))
		time.AfterFunc(time.Second, func() { cluster.intercept(nil) })
		requireName(t, session, "")
	})
}
