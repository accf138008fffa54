package sdk

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// requireRefusalAfter reads repeatedly, from the time at which a replayed root that was created at creationTime is older than maxAge.
func requireRefusalAfter(t *testing.T, session *proofjoin.Session, creationTime time.Time, maxAge time.Duration) {
	t.Helper()
	time.Sleep(time.Until(creationTime.Add(maxAge + time.Millisecond)))
	for range 2 {
		if _, info, err := readName(t.Context(), session); err == nil {
			t.Fatalf("height %d was accepted at the age of %v, expected at most %v", info.Height, time.Since(creationTime), maxAge)
		}
	}
}

func TestSlightlySlowClockWithADelayedNonceResponseKeepsTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const skew = 800 * time.Millisecond
		creationTime, replay := time.Now(), cluster.serveAt(cluster.getBlock(0).header.Height)
		cluster.intercept(func(request exchange) ([]byte, error) {
			body, err := replay(request)
			if request.path == api.NoncePath {
				err = cmp.Or(err, sleep(request.ctx, skew))
			}
			return body, err
		})
		time.Sleep(4300 * time.Millisecond)
		if _, _, err := readName(t.Context(), cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-skew)})); err == nil {
			t.Errorf("a root was accepted at the age of %v", time.Since(creationTime))
		}
	})
}

func TestLeaderWithALateClockDoesNotExtendTheBound(t *testing.T) {
	const lag = 1900 * time.Millisecond
	for _, offset := range []time.Duration{-time.Hour, -lag, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				creationTime := time.Now()
				cluster.replayNewest()
				cluster.timestampOffset.Store(-int64(lag))
				requireRefusalAfter(t, cluster.openSession(proofjoin.Options{Clock: newSkewedClock(offset)}), creationTime, proofjoin.DefaultMaxAge)
			})
		})
	}
}

func TestPostDatedRootDoesNotExtendTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		cluster.timestampOffset.Store(int64(500 * time.Millisecond))
		cluster.produceBlock()
		cluster.replayNewest()
		cluster.timestampOffset.Store(0)
		requireRefusalAfter(t, session, time.Now(), proofjoin.DefaultMaxAge)
	})
}

func TestNewEpochDoesNotReturnToAnUncheckedClock(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const maxAge = 10 * time.Second
		session := cluster.openSession(proofjoin.Options{Clock: newSkewedClock(-time.Minute), MaxAge: maxAge})
		requireName(t, session, "")
		cluster.changeVoters(6)
		creationTime, replay := time.Now(), cluster.serveAt(cluster.getBlock(0).header.Height)
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.NoncePath {
				return hang(request)
			}
			return replay(request)
		})
		time.Sleep(time.Minute)
		requireRefusalAfter(t, session, creationTime, maxAge)
	})
}

func TestClockThatIsSetBackDuringASleepKeepsTheBound(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const correction, sleepTime = 20 * time.Second, 22 * time.Second
		clock := newSkewedClock(correction)
		session := cluster.openSession(proofjoin.Options{Clock: clock})
		requireName(t, session, "")
		creationTime := time.Now()
		cluster.replayNewest()
		time.Sleep(sleepTime)
		clock.monotonicOffset.Store(-int64(sleepTime))
		clock.wallOffset.Store(0)
		requireRefusalAfter(t, session, creationTime, proofjoin.DefaultMaxAge)
	})
}

func TestShortBoundIsServedWhateverTheClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -900 * time.Millisecond, 0, 2 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				session := cluster.openSession(proofjoin.Options{Clock: newSkewedClock(offset), MaxAge: time.Second, MaxAttempts: 1})
				for _, interval := range []time.Duration{0, 700 * time.Millisecond, 3 * time.Second, time.Hour / 60} {
					time.Sleep(interval)
					requireName(t, session, "")
				}
				for range 100 {
					start := time.Now()
					if requireName(t, session, ""); time.Since(start) != 0 {
						t.Fatalf("a read of an active client waited for %v of simulated time, expected 0", time.Since(start))
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		})
	}
}

func TestRootsThatTakeTwoAndAHalfSecondsToCertifyAreServed(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const latency = 2400 * time.Millisecond
		time.Sleep(2 * latency)
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.QueryPath {
				block, query := cluster.getBlock(cluster.getBlock(0).header.Height-uint64(latency/blockInterval)), decode[api.QueryRequest](t, request.body)
				if block.header.Timestamp < query.Root.MinTimestamp {
					return nil, api.Refusef(api.Lagging, "no such root")
				}
				return proveQuery(block, query)
			}
			body, err := cluster.serve(request)
			return body, cmp.Or(err, sleep(request.ctx, latency))
		})
		session := cluster.openSession(proofjoin.Options{})
		for range 200 {
			requireName(t, session, "")
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestDefaultBoundNeedsOneExchangeInFiveMinutes(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{PreferVerifiedRoot: true})
		for range 310 {
			requireName(t, session, "")
			time.Sleep(time.Second)
		}
		if count := cluster.countRequests(api.NoncePath); count != 2 {
			t.Errorf("the client sent %d nonces in 310 s, expected 2", count)
		}
	})
}

func TestResponseThatIsSecondsInTransitIsServed(t *testing.T) {
	for name, test := range map[string]struct {
		options proofjoin.Options
		transit time.Duration
	}{
		"beyond what a timestamp proves":     {proofjoin.Options{MaxAttempts: 2}, 3 * time.Second},
		"while the next nonce exchange ends": {proofjoin.Options{MaxAttempts: 1, MaxAge: 3 * time.Second}, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				test.options.Transport = slowResponses{cluster, test.transit}
				client, err := proofjoin.NewClient(cluster.manifest.Marshal(), test.options)
				requireSuccess(t, err)
				defer client.Close()
				for range 10 {
					requireName(t, client.NewSession(), "")
				}
			})
		})
	}
}

// slowResponses is a transport on which the body of each answer advances steadily for transit.
type slowResponses struct {
	cluster *fakeCluster
	transit time.Duration
}

func (s slowResponses) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.cluster.RoundTrip(request)
	if err != nil || request.URL.Path != api.QueryPath {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	reader, writer := io.Pipe()
	go func() {
		for index := range body {
			if _, err := writer.Write(body[index : index+1]); cmp.Or(err, sleep(request.Context(), s.transit/time.Duration(len(body)))) != nil {
				break
			}
		}
		writer.Close()
	}()
	response.Body = reader
	return response, err
}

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
