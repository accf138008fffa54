package sdk

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// signAt returns a copy of the newest block that the present voters have signed with another height and timestamp.
func (c *fakeCluster) signAt(height uint64, timestamp time.Time) *fakeBlock {
	forged := *c.getBlock(0)
	forged.header.Height, forged.header.Timestamp = height, timestamp.UnixMicro()
	encoded := c.getVoters().Certify(forged.header).Append(nil)
	forged.certify = func() []byte { return encoded }
	return &forged
}

func (c *fakeCluster) serveBlock(block *fakeBlock) {
	c.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
		return proveQuery(block, decode[api.QueryRequest](c.t, request.body))
	})
}

func TestPostDatedHeaderOfRetiredVotersIsRefusedAfterTheEpochChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Old"))
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "Old")
		forgedTime := time.Now().Add(time.Minute)
		forged := cluster.signAt(100_000, forgedTime)
		cluster.changeVoters(6)
		cluster.apply(putProfile("ada", "New"))
		cluster.serveBlock(forged)
		if _, _, err := readName(t.Context(), session); err == nil {
			t.Fatal("a root that is dated a minute ahead was accepted")
		}
		cluster.intercept(nil)
		requireName(t, session, "New")
		time.Sleep(time.Until(forgedTime))
		cluster.serveBlock(forged)
		requireReadError(t, session, proofjoin.ErrStaleRoot)
	})
}

func TestResponseInFlightUnderAKnownHeaderIsRefusedAfterTheEpochChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{})
		requireName(t, client.NewSession(), "")
		known := cluster.getBlock(0)
		cluster.serveBlock(known)
		requireName(t, client.NewSession(), "")
		isFollowed := make(chan struct{})
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			<-isFollowed
			return proveQuery(known, decode[api.QueryRequest](t, request.body))
		})
		cluster.changeVoters(6)
		go func() {
			defer close(isFollowed)
			time.Sleep(time.Millisecond)
			if _, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile("ada", "Ada")); err != nil {
				t.Error(err)
			}
		}()
		requireReadError(t, client.NewSession(), proofjoin.ErrStaleRoot)
	})
}

func TestTimeFromRetiredVotersIsDiscardedAfterTheEpochChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		retired := cluster.getVoters()
		cluster.changeVoters(6)
		replayed := cluster.getBlock(0)
		time.Sleep(time.Minute)
		cluster.apply(putProfile("ada", "Ada"))
		// The retired voters answer the nonce with the time of the replayed root.
		cluster.intercept(func(request exchange) ([]byte, error) {
			switch request.path {
			case api.QueryPath:
				if err := sleep(request.ctx, time.Second); err != nil {
					return nil, err
				}
				return proveQuery(replayed, decode[api.QueryRequest](t, request.body))
			case api.NoncePath:
				body, err := cluster.serve(request)
				if err != nil {
					return nil, err
				}
				response, header := decode[api.NonceResponse](t, body), cluster.getBlock(0).header
				header.Epoch, header.Timestamp = 0, replayed.header.Timestamp
				response.Certificate = retired.Certify(header).Append(nil)
				return response.Append(nil), nil
			}
			return cluster.serve(request)
		})
		if name, _, err := readName(t.Context(), cluster.openSession(proofjoin.Options{})); err == nil {
			t.Errorf("the name %q was accepted under a root that is a minute old", name)
		}
	})
}

// A client chooses endpoints at random, and only some orders of choices make it prefer the removed replica.
func TestRemovedReplicaDoesNotKeepAClientInItsEpoch(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		sessions := make([]*proofjoin.Session, 32)
		for index := range sessions {
			sessions[index] = cluster.openSession(proofjoin.Options{})
			requireName(t, sessions[index], "")
		}
		cluster.intercept(func(exchange) ([]byte, error) { return nil, errors.New("connection refused") })
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.EpochsPath {
				return new(api.EpochsResponse).Append(nil), nil
			}
			return nil, api.Refusef(api.Unavailable, "the replica was removed")
		}, "r0")
		cluster.changeVoters(2)
		var calls sync.WaitGroup
		var failureCount atomic.Int32
		const outage, interval = 13 * time.Second, 200 * time.Millisecond
		for elapsed := time.Duration(0); elapsed < outage+6*time.Second; elapsed += interval {
			switch elapsed {
			case outage:
				// While the first requests for the epochs fail, each certificate adds to the penalty of its sender.
				cluster.intercept(func(request exchange) ([]byte, error) {
					if request.path == api.EpochsPath {
						return nil, errors.New("connection reset")
					}
					return cluster.serve(request)
				}, "r1", "r2", "r3")
			case outage + 2*time.Second:
				cluster.intercept(nil, "r1", "r2", "r3")
			}
			for _, session := range sessions {
				calls.Go(func() {
					if _, _, err := readName(t.Context(), session); err != nil && elapsed >= outage {
						failureCount.Add(1)
					}
				})
			}
			time.Sleep(interval)
		}
		if calls.Wait(); failureCount.Load() > 0 {
			t.Errorf("%d calls failed after the outage, expected 0", failureCount.Load())
		}
	})
}

func TestSnapshotOfAnEarlierEpochIsNotRetained(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{})
		height := requireName(t, client.NewSession(), "").Height
		started := client.AtHeight(height)
		requireName(t, started, "")
		cluster.changeVoters(6)
		newHeight := requireName(t, client.NewSession(), "").Height
		start := time.Now()
		if requireReadError(t, client.AtHeight(height), proofjoin.ErrNotRetained); time.Since(start) >= time.Second {
			t.Errorf("the refusal took %v of simulated time, expected no retries until the timeout", time.Since(start))
		}
		requireName(t, started, "")
		cluster.intercept(cluster.serveAt(height), "r0")
		for range 20 {
			requireName(t, client.AtHeight(newHeight), "")
		}
	})
}

func TestEpochsAreFollowedWhileMostEndpointsAreSilent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		hosts, endpoints := listHosts(40)
		cluster.intercept(hang, hosts[1:]...)
		session := cluster.openSession(proofjoin.Options{Endpoints: endpoints, ActiveEndpoints: 1, Timeout: time.Hour, MaxAge: time.Minute})
		for range 3 {
			requireName(t, session, "")
		}
		for voterCount := 2; voterCount < 6; voterCount++ {
			cluster.changeVoters(voterCount)
			var isFollowed atomic.Bool
			var claimTime time.Time
			cluster.intercept(func(request exchange) ([]byte, error) {
				if request.path == api.QueryPath && claimTime.IsZero() {
					claimTime = time.Now()
				} else if request.path == api.EpochsPath && !isFollowed.Swap(true) && time.Since(claimTime) > time.Second {
					t.Errorf("the live endpoint was asked for the epochs %v after its certificate, expected at once", time.Since(claimTime))
				}
				return cluster.serve(request)
			}, "r0")
			requireName(t, session, "")
		}
	})
}

func TestFailedRefreshOfTheEndpointsIsRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		cluster.interceptPath(api.EndpointsPath, hang)
		cluster.changeVoters(6)
		requireName(t, session, "")
		time.Sleep(10 * time.Second)
		cluster.intercept(nil)
		// The first refresh ends with the fixture's refusal, after which none is due.
		for _, isDue := range []bool{true, false} {
			count := cluster.countRequests(api.EndpointsPath)
			requireName(t, session, "")
			if time.Sleep(10 * time.Second); cluster.countRequests(api.EndpointsPath) > count != isDue {
				t.Errorf("the requests for the endpoints went from %d to %d, expected a refresh: %t", count, cluster.countRequests(api.EndpointsPath), isDue)
			}
		}
	})
}

func listHosts(count int) (hosts, endpoints []string) {
	for index := range count {
		hosts, endpoints = append(hosts, fmt.Sprint("r", index)), append(endpoints, fmt.Sprint("http://r", index))
	}
	return hosts, endpoints
}

func TestCallReturnsToTheEndpointWhoseEpochTheClientHasReached(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		hosts, endpoints := listHosts(14)
		cluster.intercept(func(exchange) ([]byte, error) { return nil, errors.New("connection refused") }, hosts[1:]...)
		cluster.changeVoters(1)
		for range 10 {
			requireName(t, cluster.openSession(proofjoin.Options{Endpoints: endpoints}), "")
		}
	})
}

func TestPagesOfTransitionsDoNotWaitForRetries(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for range 30 {
			cluster.changeVoters(1)
		}
		cluster.interceptPath(api.EpochsPath, func(request exchange) ([]byte, error) {
			body, err := cluster.serve(request)
			if err != nil {
				return nil, err
			}
			page := decode[api.EpochsResponse](t, body)
			page.Transitions = page.Transitions[:1]
			return page.Append(nil), nil
		})
		requireName(t, cluster.openSession(proofjoin.Options{}), "")
	})
}

func TestHedgeOfAWriteGoesToTheEndpointThatServesReads(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		hosts, endpoints := listHosts(40)
		cluster.intercept(hang, hosts[1:]...)
		for range 3 {
			session := cluster.openSession(proofjoin.Options{Endpoints: endpoints, ActiveEndpoints: 1, Timeout: time.Hour, MaxAge: time.Minute})
			if _, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "Ada")); err != nil {
				t.Fatal(err)
			}
		}
		if count := cluster.countRequests(api.WritePath); count > 6 {
			t.Errorf("3 writes took %d requests, expected at most 6", count)
		}
	})
}
