package state_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// simulateFlood runs a leader's queue and window and a machine in simulated time. floodAccountCount accounts flood them
// with updates under a compound unique index, and 50 others send 500 small puts per second. It returns the number of
// refused puts, and the longest time from a proposal to its certificate.
func simulateFlood(t *testing.T, floodAccountCount uint64) (refusedCount int, maxLatency time.Duration) {
	const (
		// workDivisor scales down the array and the work limit. At full scale, a replica took 4 to 6 ms for each MiB.
		workDivisor, timePerMiB            = 16, 6 * time.Millisecond
		interval, duration                 = 20 * time.Millisecond, 20 * time.Second
		accountCount, putsPerInterval      = 50, 10
		floodConcurrency, floodUpdateCount = 64, 149
	)
	s := schematest.Parse(t, `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "write": {"owner_field": "owner"},
		"indexes": [{"name": "by_alias", "fields": ["aliases", "rank"], "unique": true}], "fields": [{"name": "id", "type": "int"},
		{"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string", "max_bytes": 100},
		{"name": "rank", "type": "int"}, {"name": "aliases", "type": "string_array", "max_bytes": 16, "max_items": 256}]}]}`)
	var accounts []schema.Document
	for number := range accountCount + floodAccountCount {
		accounts = append(accounts, (&write.Account{Owner: fmt.Sprint(number), Keys: derivePublicKeys(fmt.Sprint(number))}).Encode(s))
	}
	f := newFixture(t, s, state.Options{MaxBlockWork: state.DefaultMaxBlockWork / workDivisor}, accounts...)
	f.executeBlock()
	start, queue, window := time.UnixMicro(f.timestamp), flow.NewQueue(math.MaxInt), flow.NewWindow(0, interval, flow.Estimate{})
	floodOrigin, signedWrites := flow.Origin{Replica: 1}, map[string]*write.Signed{}
	addWrite := func(origin flow.Origin, owner string, elementCount, updateCount int) {
		id, aliases := int(f.writeCount), make([]string, elementCount)
		for index := range aliases {
			aliases[index] = fmt.Sprint(id, "-", index)
		}
		operations := []write.Operation{f.newPut("users", fields{"id": id, "owner": owner, "text": strings.Repeat("x", 100), "aliases": aliases, "rank": -1})}
		for rank := range updateCount {
			operations = append(operations, f.newUpdate("users", fields{"id": id, "rank": rank}))
		}
		signed := f.signWrite(owner, operations...)
		signedWrites[string(signed.Bytes)] = signed
		queue.Add(time.UnixMicro(f.timestamp), origin, [][]byte{signed.Bytes}, flow.KeyIndexes{})
	}
	type uncertifiedBlock struct {
		timestamp       int64
		certificateTime time.Duration
		deferred        [][]byte
	}
	var blocks []uncertifiedBlock
	var executionEnd time.Duration
	floodCount := 0
	for elapsed := interval; elapsed < duration; elapsed += interval {
		now := start.Add(elapsed)
		f.height, f.timestamp = f.height+1, now.UnixMicro()
		for ; len(blocks) > 0 && blocks[0].certificateTime <= elapsed; blocks = blocks[1:] {
			queue.AddDeferred(now, blocks[0].deferred)
			queue.ReportCertificate(now)
			window.AddCertificate(elapsed, interval, blocks[0].timestamp)
		}
		for ; floodCount < floodConcurrency; floodCount++ {
			addWrite(floodOrigin, fmt.Sprint(accountCount+f.writeCount%floodAccountCount), aliasCount/workDivisor, floodUpdateCount)
		}
		for range putsPerInterval {
			addWrite(flow.Origin{}, fmt.Sprint(f.writeCount%accountCount), 0, 0)
		}
		writes, refusals := queue.TakeBlock(now, window.GetBlockLimit(elapsed, interval), math.MaxInt)
		for _, refusal := range refusals {
			if refusal.Origin == floodOrigin {
				floodCount--
			} else {
				refusedCount++
			}
		}
		input, byteCount := state.Input{Height: f.height, Timestamp: f.timestamp, Rules: state.CurrentRulesVersion}, 0
		for _, data := range writes {
			input.Writes, byteCount = append(input.Writes, signedWrites[string(data)]), byteCount+len(data)
		}
		window.AddProposal(elapsed, f.timestamp, byteCount)
		window.AddCommit(elapsed, interval, f.timestamp)
		effects, workBytes, err := f.machine.MeasureBlock(input)
		if err != nil {
			t.Fatal(err)
		}
		for index, outcome := range effects.Outcomes {
			if len(input.Writes[index].Operations) > 1 && outcome.Result.Status == write.Applied {
				floodCount--
			}
		}
		executionEnd = max(executionEnd, elapsed) + time.Duration(workBytes)*workDivisor*timePerMiB>>20
		blocks, maxLatency = append(blocks, uncertifiedBlock{f.timestamp, executionEnd, effects.Deferred}), max(maxLatency, executionEnd-elapsed)
	}
	t.Logf("%d puts were refused, and the longest latency is %v", refusedCount, maxLatency)
	return refusedCount, maxLatency
}

func TestExpensiveWritesOfOneAccountCauseNoRefusalForOthers(t *testing.T) {
	t.Parallel()
	if refusedCount, _ := simulateFlood(t, 1); refusedCount > 0 {
		t.Errorf("the queue refused %d writes of other accounts, expected 0", refusedCount)
	}
}

func TestKnownIssueExpensiveWritesAmongCheapOnesDelayACertificate(t *testing.T) {
	t.Parallel()
	if _, maxLatency := simulateFlood(t, 1); maxLatency <= 3*time.Second {
		t.Errorf("the longest latency is %v, expected the known issue", maxLatency)
	}
}

func TestKnownIssueExpensiveWritesOfManyAccountsCauseRefusalsForOthers(t *testing.T) {
	t.Parallel()
	if refusedCount, _ := simulateFlood(t, 48); refusedCount == 0 {
		t.Error("the queue refused no write of another account, expected the known issue")
	}
}
