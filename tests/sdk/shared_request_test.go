package sdk

import (
	"bytes"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// The interceptor models a replica, which answers a request once all its writes are decided or refused. The leader
// holds those of a flooding account for floodDelay.
func TestWritesOfASharedClientDoNotWaitForAFlood(t *testing.T) {
	const floodCount, floodDelay, floodAccount = 200, 1500 * time.Millisecond, "flooding-account"
	for name, sharesClient := range map[string]bool{"two clients": false, "one client": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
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
					if err == nil && bytes.Contains(request.body, []byte(floodAccount)) {
						err = sleep(request.ctx, floodDelay)
					}
					return body, err
				})
				floodKey := proofjoin.GenerateKey(floodAccount)
				for index := range floodCount {
					if index%50 == 0 {
						time.Sleep(10 * time.Millisecond) // The earlier writes are then in flight.
					}
					_, err := floodClient.NewSession().Submit(t.Context(), floodKey, putProfile(floodAccount, ""))
					requireSuccess(t, err)
				}
				start := time.Now()
				_, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				requireSuccess(t, err)
				if elapsed := time.Since(start); elapsed >= floodDelay/2 {
					t.Errorf("the other account's write took %v of simulated time, expected less than %v", elapsed, floodDelay/2)
				}
			})
		})
	}
}
