package operations

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// One slow write closes the window for longer than the call lasts. That counts as a stall, so the queue refuses nothing.
func TestLeaderDropsTheWriteOfACallThatHasTimedOut(t *testing.T) {
	t.Parallel()
	const stall, callTimeout = 5 * time.Second, time.Second
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	keys := f.createAccounts(2)
	firstKey, expiredKey := keys[0], keys[1]
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: callTimeout})
	putProfile := func(key *proofjoin.Key) error {
		_, err := client.NewSession().Write(t.Context(), key, social.PutProfile(key.Account, "", ""))
		return err
	}
	clustertest.WaitUntil(t, "the client knows the time and the schema", func() error { return putProfile(firstKey) })
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{WriteCost: stall}))
	slowWriteErrors := make(chan error, 1)
	go func() {
		var err error
		// The replica reads its faults periodically, so the first writes may be fast.
		for start := time.Now(); err == nil && time.Since(start) < stall; {
			_, err = f.client.NewSession().Write(t.Context(), f.key, social.PutProfile("slow", "", ""))
		}
		slowWriteErrors <- err
	}()
	clustertest.WaitUntil(t, "the slow write closes the window", func() error {
		if capacity := f.fetchCounter(0, "write_capacity_units_per_second"); capacity > 1000 {
			return fmt.Errorf("the capacity is %d units a second", capacity)
		}
		return nil
	})
	forwardedBefore := f.fetchCounter(0, "writes_forwarded_total")
	if err := putProfile(expiredKey); !errors.Is(err, proofjoin.ErrUnknownOutcome) || f.fetchCounter(0, "writes_forwarded_total") == forwardedBefore {
		t.Fatalf("the call has error %v, expected that its write is forwarded and has no result within %v", err, callTimeout)
	}
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{}))
	requireNoError(t, <-slowWriteErrors)
	f.waitUntilExecuted()
	owners, err := listOwners(t.Context(), f.session)
	if requireNoError(t, err); slices.Contains(owners, expiredKey.Account) {
		t.Error("the write was executed after its call had timed out, expected the leader to drop it")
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
