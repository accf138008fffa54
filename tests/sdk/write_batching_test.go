package sdk

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// Each unanswered request holds a connection. A request for each write makes over 1,000 with the hedges.
func TestWritesDuringAStallShareFewRequests(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const writeCount, writeInterval, maxRequestCount = 500, 10 * time.Millisecond, 600
		client := cluster.openClient(proofjoin.Options{})
		measureWrite := func(owner string) time.Duration {
			start := time.Now()
			if _, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile(owner, "")); err != nil {
				t.Error(err)
			}
			return time.Since(start)
		}
		measureWrite("first") // This also reads the schema.
		expectedLatency := measureWrite("before")

		stallEnd := time.Now().Add(writeCount * writeInterval)
		cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
			if err := sleep(request.ctx, time.Until(stallEnd)); err != nil {
				return nil, err
			}
			return cluster.serve(request)
		})
		var writers sync.WaitGroup
		for index := range writeCount {
			writers.Go(func() { measureWrite(fmt.Sprint("u", index)) })
			time.Sleep(writeInterval)
		}
		writers.Wait()
		if count := cluster.countRequests(api.WritePath); count > maxRequestCount {
			t.Errorf("%d writes took %d requests, expected at most %d", writeCount, count, maxRequestCount)
		}
		if latency := measureWrite("after"); latency != expectedLatency {
			t.Errorf("a write after the stall took %v, expected %v", latency, expectedLatency)
		}
	})
}
