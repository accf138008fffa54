package proofjoin_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

func refuseConnection(exchange) ([]byte, error) { return nil, errors.New("connection refused") }

// The nonce exchange that all reads wait for starts during the outage, and fails at the live endpoints.
func TestReadsSucceedAfterAnOutageWhileMostEndpointsStayDead(t *testing.T) {
	for name, test := range map[string]struct {
		serveDead interceptor
		liveCount int
	}{"refusing": {refuseConnection, 1}, "silent": {hang, 2}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const outage, interval = 2 * time.Second, 250 * time.Millisecond
				hosts, endpoints := listHosts(14)
				cluster.intercept(refuseConnection, hosts...)
				var sessions []*proofjoin.Session
				for range 20 {
					sessions = append(sessions, cluster.openSession(proofjoin.Options{Endpoints: endpoints}))
				}
				var calls sync.WaitGroup
				for elapsed := time.Duration(0); elapsed < 2*outage; elapsed += interval {
					if elapsed == outage {
						cluster.intercept(nil, hosts[:test.liveCount]...)
						cluster.intercept(test.serveDead, hosts[test.liveCount:]...)
					}
					for _, session := range sessions {
						calls.Go(func() {
							if _, _, err := readName(t.Context(), session); err != nil && elapsed >= outage {
								t.Errorf("a read that started %v after the outage failed: %v", elapsed-outage, err)
							}
						})
					}
					time.Sleep(interval)
				}
				calls.Wait()
			})
		})
	}
}
