package sdk

import (
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/suspend"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// stopClocks lets duration pass on the cluster, but on neither of the client's clocks.
func (c *skewedClock) stopClocks(duration time.Duration) {
	time.Sleep(duration)
	c.monotonicOffset.Add(-int64(duration))
	c.wallOffset.Add(-int64(duration))
}

// meteredClock has a continuous clock beside a skewedClock, as the system has beside its monotonic one.
type meteredClock struct{ *skewedClock }

func (c meteredClock) NewSuspensionMeter() *suspend.Meter {
	return suspend.NewMeter(suspend.Clocks{ReadContinuous: newSkewedClock(0).Elapsed, ReadAwake: c.Elapsed})
}

// This is an assumption in docs/promises.md: the client's inputs are those of a read without a pause.
func TestKnownIssueStoppedClocksHideTheAgeOfARoot(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		clock := newSkewedClock(0)
		session := cluster.openSession(proofjoin.Options{Clock: clock})
		requireName(t, session, "")
		cluster.replayNewest()
		clock.stopClocks(20 * time.Second)
		if _, _, err := readName(t.Context(), session); err != nil {
			t.Errorf("the read of a root that is 20 s old returned %v, expected no error while the known issue exists", err)
		}
	})
}

func TestContinuousClockOrANonceShowsThatTheClocksStopped(t *testing.T) {
	for name, test := range map[string]struct {
		options            proofjoin.Options
		hasContinuousClock bool
		expectedError      error
	}{
		"continuous clock":                   {hasContinuousClock: true, expectedError: proofjoin.ErrStaleRoot},
		"continuous clock and trusted clock": {options: proofjoin.Options{TrustWallClock: true}, hasContinuousClock: true, expectedError: proofjoin.ErrStaleRoot},
		"nonce per read":                     {options: proofjoin.Options{NoncePerRead: true}, expectedError: proofjoin.ErrStaleRoot},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				clock := newSkewedClock(0)
				test.options.Clock = clock
				if test.hasContinuousClock {
					test.options.Clock = meteredClock{clock}
				}
				session := cluster.openSession(test.options)
				requireName(t, session, "")
				cluster.replayNewest()
				clock.stopClocks(20 * time.Second)
				requireReadError(t, session, test.expectedError)
				cluster.intercept(nil)
				requireName(t, session, "")
			})
		})
	}
}

func TestSuspensionRequiresANewNonceExchange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		clock := newSkewedClock(0)
		client := cluster.openClient(proofjoin.Options{Clock: meteredClock{clock}})
		requireName(t, client.NewSession(), "")
		clock.stopClocks(20 * time.Second)
		clock.wallOffset.Store(0)
		requireName(t, client.NewSession(), "")
		if count := cluster.countRequests(api.NoncePath); count != 2 {
			t.Errorf("the client sent %d nonces, expected 2", count)
		}
	})
}

func TestNoncePerReadAnswersAreNewerThanTheirCallsAndShareExchanges(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const readCount, readInterval = 100, 10 * time.Millisecond
		// The response to a nonce arrives two blocks late, and a replica serves the oldest root that a request allows.
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.QueryPath {
				return cluster.serveAt(decode[api.QueryRequest](t, request.body).Root.MinHeight)(request)
			}
			defer time.Sleep(2 * blockInterval)
			return cluster.serve(request)
		})
		client := cluster.openClient(proofjoin.Options{NoncePerRead: true})
		var group sync.WaitGroup
		for range readCount {
			group.Go(func() {
				start := time.Now()
				if _, info, err := readName(t.Context(), client.NewSession()); err != nil || info.RootTime.Before(start) {
					t.Errorf("the root is from %v and the error is %v, expected a root from %v or later", info.RootTime, err, start)
				}
			})
			time.Sleep(readInterval)
		}
		if group.Wait(); cluster.countRequests(api.NoncePath) > 4 {
			t.Errorf("%d reads sent %d nonces, expected at most 4", readCount, cluster.countRequests(api.NoncePath))
		}
		if _, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{NoncePerRead: true, TrustWallClock: true}); err == nil {
			t.Error("NoncePerRead with TrustWallClock is accepted, expected an error")
		}
	})
}
