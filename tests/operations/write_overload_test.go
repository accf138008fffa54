package operations

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// writeOutcomes counts the calls of offerWrites.
type writeOutcomes struct {
	acknowledgedCount, overloadedCount, otherCount atomic.Int64
}

// createAccounts returns the keys of count new accounts.
func (f *fixture) createAccounts(count int) []*proofjoin.Key {
	keys, operations := make([]*proofjoin.Key, count), make([]proofjoin.Operation, count)
	for index := range keys {
		keys[index] = proofjoin.GenerateKey(fmt.Sprint("writer", index))
		operations[index] = proofjoin.CreateAccount(proofjoin.Account{Owner: keys[index].Account, Keys: []proofjoin.PublicKey{keys[index].PublicKey()}})
	}
	_, err := f.session.Write(f.t.Context(), f.key, operations...)
	requireNoError(f.t, err)
	return keys
}

// offerWrites starts count writes at a fixed rate, from each of keys in turn, and waits for them.
func (f *fixture) offerWrites(client *proofjoin.Client, keys []*proofjoin.Key, count, rate int, bio string) *writeOutcomes {
	outcomes, start := &writeOutcomes{}, time.Now()
	var calls sync.WaitGroup
	defer calls.Wait()
	for number := range count {
		time.Sleep(time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(rate))))
		calls.Go(func() {
			key := keys[number%len(keys)]
			switch _, err := client.NewSession().Write(f.t.Context(), key, social.PutProfile(key.Account, fmt.Sprint(number), bio)); {
			case err == nil:
				outcomes.acknowledgedCount.Add(1)
			case errors.Is(err, proofjoin.ErrOverloaded):
				outcomes.overloadedCount.Add(1)
			case outcomes.otherCount.Add(1) == 1:
				f.t.Logf("first failure that is not an overload: %v", err)
			}
		})
	}
	return outcomes
}

func (f *fixture) fetchCounter(index int, name string) int64 {
	adminURL, err := f.Replicas[index].AdminURL()
	requireNoError(f.t, err)
	match := regexp.MustCompile(`(?m)^proofjoin_` + name + ` (\S+)$`).FindSubmatch(sendRequest(f.t, http.MethodGet, adminURL+"/metrics", nil).body)
	if match == nil {
		f.t.Fatalf("replica %d has no metric %s", index, name)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	requireNoError(f.t, err)
	return int64(value)
}

func (f *fixture) findLeader() int {
	return int(*f.waitForStatus(0, "knows a leader", func(status api.Status) bool { return status.Leader != nil }).Leader)
}

// limitWriteCapacity makes each replica execute at most capacity writes a second.
func (f *fixture) limitWriteCapacity(capacity int) {
	for _, process := range f.Replicas {
		requireNoError(f.t, process.SetFaults(config.Faults{WriteCost: time.Second / time.Duration(capacity)}))
	}
}

func TestOverloadedClusterAcknowledgesWhatItExecutesAndRecovers(t *testing.T) {
	t.Parallel()
	t.Run("start", func(t *testing.T) { checkWriteOverload(t, 200, 3000, false) })
	t.Run("steady state", func(t *testing.T) { checkWriteOverload(t, 400, 7200, true) })
}

func checkWriteOverload(t *testing.T, capacity, offeredCount int, isSteadyState bool) {
	f := startFixture(t, cluster.InitOptions{})
	keys := f.createAccounts(500)
	f.limitWriteCapacity(capacity)
	// With one attempt, each write that is executed must be acknowledged by the request that forwarded it.
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{MaxAttempts: 1})
	if isSteadyState {
		// The first seconds fill the window that suited the earlier, much higher capacity.
		f.offerWrites(client, keys, offeredCount/2, 3*capacity, "")
		f.waitUntilExecuted()
	} else {
		f.offerWrites(client, keys, capacity, 3*capacity, "")
	}
	executedBefore := f.fetchCounter(0, "writes_executed_total")
	overload := f.offerWrites(client, keys, offeredCount, 3*capacity, "")
	f.waitUntilExecuted()
	executedCount, acknowledgedCount := f.fetchCounter(0, "writes_executed_total")-executedBefore, overload.acknowledgedCount.Load()
	t.Logf("%d executed, %d acknowledged, %d refused, %d other failures", executedCount, acknowledgedCount, overload.overloadedCount.Load(), overload.otherCount.Load())
	if acknowledgedCount < executedCount*8/10 || overload.overloadedCount.Load() < (int64(offeredCount)-acknowledgedCount)*8/10 || acknowledgedCount == int64(offeredCount) {
		t.Error("expected 80% of the executed writes to be acknowledged, and 80% of the others to be refused as overloaded")
	}
	if count := f.offerWrites(f.client, keys, capacity, capacity/2, "").acknowledgedCount.Load(); count != int64(capacity) {
		t.Errorf("%d writes were acknowledged after the overload, expected all %d", count, capacity)
	}
}

func TestOneAccountCannotStarveTheOthers(t *testing.T) {
	t.Parallel()
	const capacity, seconds = 400, 8
	f := startFixture(t, cluster.InitOptions{})
	keys := f.createAccounts(100)
	f.limitWriteCapacity(capacity)
	flooder, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{MaxAttempts: 1})
	flood := make(chan *writeOutcomes)
	go func() { flood <- f.offerWrites(flooder, keys[:1], 3*capacity*seconds, 3*capacity, "") }()
	others, flooded := f.offerWrites(f.client, keys[1:], capacity/4*seconds, capacity/4, ""), <-flood
	if count := others.acknowledgedCount.Load(); count != capacity/4*seconds || flooded.acknowledgedCount.Load() == 0 || flooded.overloadedCount.Load() == 0 {
		t.Errorf("the other accounts have %d receipts, and the flooder %d and %d refusals, expected %d and some of each",
			count, flooded.acknowledgedCount.Load(), flooded.overloadedCount.Load(), capacity/4*seconds)
	}
}

// waitUntilExecuted waits until replica 0 has executed every write that was sent before the call.
func (f *fixture) waitUntilExecuted() {
	receipt, err := f.session.Write(f.t.Context(), f.key, social.PutProfile("barrier", "", ""))
	requireNoError(f.t, err)
	f.waitForStatus(0, "executes the last write", func(status api.Status) bool { return status.ExecutedHeight >= receipt.Height })
}

func TestSlowWritesAreForwardedOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 100
	f := startFixture(t, cluster.InitOptions{})
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{MaxAttempts: 1})
	keys := f.createAccounts(writeCount)
	termBefore := f.fetchCounter(0, "term")
	for _, process := range f.Replicas {
		requireNoError(t, process.SetFaults(config.Faults{ExecutionDelay: 1300 * time.Millisecond}))
	}
	f.offerWrites(client, keys, writeCount, writeCount, "")
	forwardedCount := int64(-1) // The write that created the accounts.
	for index := range f.Replicas {
		forwardedCount += f.fetchCounter(index, "writes_forwarded_total")
	}
	// A hedge of that first write, or an election, forwards writes again.
	if limit := writeCount*(1+f.fetchCounter(0, "term")-termBefore) + 5; forwardedCount < writeCount || forwardedCount > limit {
		t.Errorf("%d writes were forwarded, expected %d to %d", forwardedCount, writeCount, limit)
	}
}

func TestLaggingLeaderFailsNoWrite(t *testing.T) {
	for _, delay := range []time.Duration{2800 * time.Millisecond, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			const writeCount, rate = 2500, 250
			f := startFixture(t, cluster.InitOptions{})
			keys := f.createAccounts(500)
			requireNoError(t, f.Replicas[f.findLeader()].SetFaults(config.Faults{ExecutionDelay: delay}))
			if count := f.offerWrites(f.client, keys, writeCount, rate, strings.Repeat("b", 4000)).acknowledgedCount.Load(); count != writeCount {
				t.Errorf("%d writes were acknowledged, expected all %d", count, writeCount)
			}
		})
	}
}

// A queue in the client would hide an overload from the leader, and send writes just before their calls time out.
func TestClientAtItsLimitOfRequestsSendsLargerOnes(t *testing.T) {
	t.Parallel()
	const writeCount, rate = 900, 300
	f := startFixture(t, cluster.InitOptions{})
	keys := f.createAccounts(500)
	for _, process := range f.Replicas {
		requireNoError(t, process.SetFaults(config.Faults{ExecutionDelay: 700 * time.Millisecond}))
	}
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{MaxInFlight: 1})
	if count := f.offerWrites(client, keys, writeCount, rate, "").acknowledgedCount.Load(); count != writeCount {
		t.Errorf("%d writes were acknowledged, expected all %d", count, writeCount)
	}
}
