package proofjoin_test

import (
	"cmp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// addRoundTrip delays each request and each response by half of roundTrip. As a replica does, it holds a
// query for up to 500 ms until a root reaches its min timestamp.
func (c *fakeCluster) addRoundTrip(roundTrip time.Duration) {
	c.intercept(func(request exchange) ([]byte, error) {
		if err := sleep(request.ctx, roundTrip/2); err != nil {
			return nil, err
		}
		if request.path == api.QueryPath {
			minTimestamp := decode[api.QueryRequest](c.t, request.body).Root.MinTimestamp
			for start := time.Now(); c.getBlock(0).header.Timestamp < minTimestamp && time.Since(start) < 500*time.Millisecond; {
				if err := sleep(request.ctx, 5*time.Millisecond); err != nil {
					return nil, err
				}
			}
		}
		body, err := c.serve(request)
		return body, cmp.Or(err, sleep(request.ctx, roundTrip/2))
	})
}

// requireFreshReads returns the longest latency of 30 reads. It requires a cluster whose timestamps are exact.
func requireFreshReads(t *testing.T, session *proofjoin.Session, maxAge time.Duration) (maxLatency time.Duration) {
	t.Helper()
	for range 30 {
		start := time.Now()
		if age := time.Since(requireName(t, session, "").RootTime); age > maxAge {
			t.Fatalf("a root was accepted at the age of %v, expected at most %v", age, maxAge)
		}
		maxLatency = max(maxLatency, time.Since(start))
		time.Sleep(130 * time.Millisecond)
	}
	return maxLatency
}

func TestBoundOfOneRoundTripAndABlockIsServed(t *testing.T) {
	const ms = time.Millisecond
	for maxAge, roundTrip := range map[time.Duration]time.Duration{200 * ms: 2 * ms, 300 * ms: 100 * ms, 500 * ms: 200 * ms, 1100 * ms: 800 * ms, 2000 * ms: 800 * ms} {
		for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
			t.Run(maxAge.String()+"/"+offset.String(), func(t *testing.T) {
				simulate(t, func(t *testing.T, cluster *fakeCluster) {
					cluster.addRoundTrip(roundTrip)
					requireFreshReads(t, cluster.openSession(proofjoin.Options{MaxAge: maxAge, Clock: newSkewedClock(offset), Endpoints: []string{"http://r0"}}), maxAge)
				})
			})
		}
	}
}

func TestConcurrentExchangeDoesNotProveAnEarlierRoot(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const maxAge = 500 * time.Millisecond
		cluster.addRoundTrip(200 * time.Millisecond)
		session := cluster.openSession(proofjoin.Options{MaxAge: maxAge})
		requireFreshReads(t, session, maxAge)
		cluster.replayNewest()
		requireRefusalAfter(t, session, time.Now(), maxAge)
	})
}

func TestBoundBelowTheNonceExchangeIsNamedInTheError(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addRoundTrip(400 * time.Millisecond)
		_, _, err := readName(t.Context(), cluster.openSession(proofjoin.Options{MaxAge: 300 * time.Millisecond}))
		if requireClass(t, err, proofjoin.ErrStaleRoot); !strings.Contains(err.Error(), "the freshness bound is 300ms, but the last nonce exchange took") {
			t.Errorf("error is %q, expected it to name the bound and the exchange", err)
		}
	})
}

func TestTrustedClockNeedsNoExchangeAfterAnOutage(t *testing.T) {
	for _, offset := range []time.Duration{-100 * time.Millisecond, 0, 20 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const maxAge, roundTrip = 600 * time.Millisecond, 200 * time.Millisecond
				cluster.addRoundTrip(roundTrip)
				session := cluster.openSession(proofjoin.Options{MaxAge: maxAge, TrustWallClock: true, Clock: newSkewedClock(offset)})
				requireName(t, session, "")
				cluster.isHalted.Store(true)
				time.AfterFunc(4*time.Second, func() { cluster.isHalted.Store(false) })
				time.Sleep(time.Second)
				requireName(t, session, "")
				time.Sleep(2 * time.Second)
				nonceCount := cluster.countRequests(api.NoncePath)
				if latency := requireFreshReads(t, session, maxAge); latency != roundTrip || nonceCount == 0 || cluster.countRequests(api.NoncePath) != nonceCount {
					t.Errorf("reads took up to %v of simulated time, and the nonce count went from %d to %d, expected %v and a constant count above 0",
						latency, nonceCount, cluster.countRequests(api.NoncePath), roundTrip)
				}
			})
		})
	}
}

func TestTrustedClockThatIsWrongKeepsTheBoundAfterAnExchange(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const maxAge = time.Second
				cluster.addRoundTrip(200 * time.Millisecond)
				session := cluster.openSession(proofjoin.Options{MaxAge: maxAge, TrustWallClock: true, Clock: newSkewedClock(offset)})
				requireFreshReads(t, session, maxAge)
				cluster.produceBlock()
				cluster.replayNewest()
				requireRefusalAfter(t, session, time.Now(), maxAge)
			})
		})
	}
}

func TestTrustedClockThatIsSetRightDuringASleepDropsItsCorrection(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const correction, sleepTime = 20 * time.Second, 22 * time.Second
		clock := newSkewedClock(correction)
		session := cluster.openSession(proofjoin.Options{Clock: clock, TrustWallClock: true})
		requireName(t, session, "")
		creationTime := time.Now()
		cluster.replayNewest()
		time.Sleep(sleepTime)
		clock.monotonicOffset.Store(-int64(sleepTime))
		clock.wallOffset.Store(0)
		requireRefusalAfter(t, session, creationTime, proofjoin.DefaultMaxAge)
	})
}

func TestObsoleteHedgesDoNotDelayTheRetryOfAnAgedRoot(t *testing.T) {
	for _, roundTrip := range []time.Duration{1500 * time.Millisecond, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.addRoundTrip(roundTrip)
				client := cluster.openClient(proofjoin.Options{MaxAge: 3 * time.Second})
				var readers sync.WaitGroup
				defer readers.Wait()
				for range 4 {
					time.Sleep(130 * time.Millisecond)
					readers.Go(func() {
						session := client.NewSession()
						for index := range 5 {
							if _, _, err := readName(t.Context(), session); err != nil {
								t.Errorf("read %d: %v", index, err)
							}
						}
					})
				}
			})
		})
	}
}
