package operations

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

const aliasesSchemaJSON = `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"],
	"indexes": [{"name": "by_alias", "fields": ["aliases", "rank"], "unique": true}],
	"fields": [{"name": "id", "type": "int"}, {"name": "rank", "type": "int"}, {"name": "aliases", "type": "string_array", "max_bytes": 16, "max_items": 256}]}]}`

// listExpensiveOperations returns a write whose updates each claim 256 values that they do not carry, so that it exceeds
// its first allowance. A second execution would fail its condition.
func listExpensiveOperations(id int) []proofjoin.Operation {
	aliases := make([]string, 256)
	for index := range aliases {
		aliases[index] = fmt.Sprint(id, "-", index)
	}
	operations := []proofjoin.Operation{proofjoin.Put("users", proofjoin.Fields{"id": id, "rank": 0, "aliases": aliases}).IfAbsent()}
	for rank := range 50 {
		operations = append(operations, proofjoin.Update("users", proofjoin.Fields{"id": id, "rank": 1 + rank}))
	}
	return operations
}

func TestDeferredWriteSucceedsAlsoIfItsLeaderFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 4, SchemaJSON: []byte(aliasesSchemaJSON)})
	_, err := f.session.Write(t.Context(), f.key, listExpensiveOperations(0)...)
	requireNoError(t, err)
	leader := f.findLeader()
	follower := (leader + 1) % len(f.Replicas)
	waitForDeferrals := func(expectedCount int64) {
		clustertest.WaitUntil(t, "a follower defers the write", func() error {
			if count := f.fetchCounter(follower, "writes_deferred_total"); count < expectedCount {
				return fmt.Errorf("it has deferred %d writes, expected at least %d", count, expectedCount)
			}
			return nil
		})
	}
	waitForDeferrals(1)

	// The leader never executes the block that defers the second write, so only its successor can propose that again.
	requireNoError(t, f.Replicas[leader].SetFaults(config.Faults{ExecutionDelay: time.Hour}))
	f.waitForStatus(leader, "stops executing", func(status api.Status) bool { return status.CommittedHeight > status.ExecutedHeight+3 })
	deferredCount := f.fetchCounter(follower, "writes_deferred_total")
	var call errgroup.Group
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{f.getEndpoint(follower)}})
	call.Go(func() error {
		_, err := client.NewSession().Write(t.Context(), f.key, listExpensiveOperations(1)...)
		return err
	})
	waitForDeferrals(deferredCount + 1)
	f.Replicas[leader].Kill()
	requireNoError(t, call.Wait())
}
