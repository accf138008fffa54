package sdk

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

const floodDelay = 1500 * time.Millisecond

// measureWriteBesideFloods returns the time of another account's write. The interceptor models a replica, which answers a request
// once all its writes are decided or refused. The leader holds those of a flooding account for floodDelay.
func measureWriteBesideFloods(t *testing.T, cluster *fakeCluster, accountCount int, sharesClient bool) time.Duration {
	const floodCount, floodPrefix = 200, "flooding-account"
	client := cluster.openClient(proofjoin.Options{})
	floodClient := client
	if !sharesClient {
		floodClient = cluster.openClient(proofjoin.Options{})
	}
	for _, opened := range []*proofjoin.Client{client, floodClient} {
		_, err := opened.NewSession().Write(t.Context(), cluster.admin, putProfile("first", "")) // This also reads the schema.
		requireSuccess(t, err)
	}
	cluster.interceptWrites(func(request exchange) ([]byte, error) {
		body, err := cluster.serve(request)
		if err == nil && bytes.Contains(request.body, []byte(floodPrefix)) {
			err = sleep(request.ctx, floodDelay)
		}
		return body, err
	})
	var floodKeys []*proofjoin.Key
	for index := range accountCount {
		floodKeys = append(floodKeys, proofjoin.GenerateKey(fmt.Sprint(floodPrefix, index)))
	}
	for index := range floodCount {
		if index%50 == 0 {
			time.Sleep(10 * time.Millisecond) // The earlier writes are then in flight.
		}
		for _, key := range floodKeys {
			_, err := floodClient.NewSession().Submit(t.Context(), key, putProfile(key.Account, ""))
			requireSuccess(t, err)
		}
	}
	start := time.Now()
	_, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
	requireSuccess(t, err)
	return time.Since(start)
}

func TestWritesOfASharedClientDoNotWaitForAFlood(t *testing.T) {
	for name, sharesClient := range map[string]bool{"two clients": false, "one client": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				if elapsed := measureWriteBesideFloods(t, cluster, 1, sharesClient); elapsed >= floodDelay/2 {
					t.Errorf("the other account's write took %v of simulated time, expected less than %v", elapsed, floodDelay/2)
				}
			})
		})
	}
}

func TestKnownIssueWritesOfASharedClientWaitForFourEqualFloods(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		if elapsed := measureWriteBesideFloods(t, cluster, 4, true); elapsed < floodDelay {
			t.Errorf("the other account's write took %v of simulated time, expected at least %v; if the known issue is fixed, remove it and this test", elapsed, floodDelay)
		}
	})
}
