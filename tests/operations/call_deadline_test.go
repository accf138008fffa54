package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// The writes take 1.4 s, so the queue refuses none. The leader can propose 0.8 s of them at once, and 0.25 s more until their deadline.
func TestLeaderDropsTheWritesOfCallsThatHaveTimedOut(t *testing.T) {
	t.Parallel()
	const capacity, writeCount = 200, 280
	f := startFixture(t, cluster.InitOptions{})
	keys := f.createAccounts(writeCount)
	f.limitWriteCapacity(capacity)
	f.offerWrites(f.client, keys, capacity, capacity, "") // The voters measure their new speed.
	f.waitUntilExecuted()
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: 250 * time.Millisecond})
	clustertest.WaitUntil(t, "the client knows the time and the schema", func() error {
		_, err := client.NewSession().Write(t.Context(), keys[0], social.PutProfile(keys[0].Account, "first", ""))
		return err
	})
	f.waitUntilExecuted()
	executedBefore := f.fetchCounter(0, "writes_executed_total")
	var calls sync.WaitGroup
	for number, key := range keys {
		calls.Go(func() {
			_, _ = client.NewSession().Write(t.Context(), key, social.PutProfile(key.Account, fmt.Sprint(number), "")) // Most time out.
		})
	}
	calls.Wait()
	f.waitUntilExecuted()
	if count := f.fetchCounter(0, "writes_executed_total") - executedBefore - 1; count >= writeCount { // Without the last barrier.
		t.Errorf("%d writes were executed, expected fewer than all %d", count, writeCount)
	}
}

func TestMalformedCallTimeoutIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	body := (&api.WriteRequest{}).Append(nil)
	for timeout, expected := range map[string]int{"0": http.StatusOK, "99999999999": http.StatusOK, "-1": http.StatusBadRequest, "2s": http.StatusBadRequest, "": http.StatusBadRequest} {
		if response := sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.WritePath+"?timeout="+timeout, bytes.NewReader(body)); response.statusCode != expected {
			t.Errorf("the timeout %q has status %d and body %q, expected status %d", timeout, response.statusCode, response.body, expected)
		}
	}
}
