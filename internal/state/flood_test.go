package state_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// floodOptions describes updates under a compound unique index, of which accountCount accounts keep concurrency in flight.
type floodOptions struct {
	accountCount uint64
	concurrency  int
	// duration is 20 s if zero.
	duration time.Duration
	// hasLargeWrites adds 5 cheap writes of 10 KB per second by other accounts. Each is sent again after a refusal.
	hasLargeWrites bool
}

type floodResult struct {
	// refusedCount is the number of refused small puts.
	refusedCount int
	// maxLatency is the longest time to a certificate from a proposal, and maxLargeWriteTime from the first arrival of a large write.
	maxLatency, maxLargeWriteTime time.Duration
}

func newBatch(s *schema.Schema, signed *write.Signed) flow.Batch {
	writes := [][]byte{signed.Bytes}
	return flow.Batch{Writes: writes, Allowances: state.AssignAllowances(s, writes)}
}

// simulateFlood runs a leader's queue and window and a machine in simulated time, with flood and 500 small puts per
// second by 50 other accounts.
func simulateFlood(t *testing.T, flood floodOptions) (result floodResult) {
	const (
		// workDivisor scales down the array, the work limit and the allowances that execution gives to the flood.
		// At full scale, a replica took 4 to 6 ms for each MiB.
		workDivisor, timePerMiB            = 16, 6 * time.Millisecond
		interval                           = 20 * time.Millisecond
		accountCount, putsPerInterval      = 50, 10
		floodUpdateCount, largeUpdateCount = 149, 200
		// No refusal names a deferred write that the queue drops, so its request ends after requestTimeout.
		requestTimeout                 = 3 * time.Second
		largeWriteInterval, retryDelay = 200 * time.Millisecond, 500 * time.Millisecond
	)
	s := schematest.Parse(t, `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "write": {"owner_field": "owner"},
		"indexes": [{"name": "by_alias", "fields": ["aliases", "rank"], "unique": true}], "fields": [{"name": "id", "type": "int"},
		{"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string", "max_bytes": 100},
		{"name": "rank", "type": "int"}, {"name": "aliases", "type": "string_array", "max_bytes": 16, "max_items": 256}]}]}`)
	var accounts []schema.Document
	for number := range accountCount + flood.accountCount {
		accounts = append(accounts, (&write.Account{Owner: fmt.Sprint(number), Keys: derivePublicKeys(fmt.Sprint(number))}).Encode(s))
	}
	f := newFixture(t, s, state.Options{MaxBlockWork: state.DefaultMaxBlockWork / workDivisor, SharedAllowance: state.SharedAllowance / workDivisor}, accounts...)
	f.executeBlock()
	start, queue := time.UnixMicro(f.timestamp), flow.NewQueue(math.MaxInt)
	var window flow.Window
	var timer flow.ExecutionTimer
	signedWrites := map[string]*write.Signed{}
	addWrite := func(origin flow.Origin, owner string, elementCount, updateCount int) *write.Signed {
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
		queue.Add(time.UnixMicro(f.timestamp), origin, newBatch(s, signed), flow.KeyIndexes{})
		return signed
	}
	type uncertifiedBlock struct {
		timestamp           int64
		allowance, usedWork work.Units
		certificateTime     time.Duration
		deferred            flow.Batch
	}
	var blocks []uncertifiedBlock
	var executionEnd time.Duration
	// The request id of a write is its index in floodWrites or in largeWrites.
	const floodReplica, largeWriteReplica = 1, 2
	var floodWrites, largeWrites []*write.Signed
	arrivals, retries := map[*write.Signed]time.Duration{}, map[time.Duration][]flow.Origin{}
	floodArrivals := map[*write.Signed]time.Duration{}
	getScale := func(data []byte) work.Units {
		if len(signedWrites[string(data)].Operations) == 1+floodUpdateCount {
			return workDivisor
		}
		return 1
	}
	for elapsed := interval; elapsed < cmp.Or(flood.duration, 20*time.Second); elapsed += interval {
		now := start.Add(elapsed)
		f.height, f.timestamp = f.height+1, now.UnixMicro()
		for ; len(blocks) > 0 && blocks[0].certificateTime <= elapsed; blocks = blocks[1:] {
			queue.AddDeferred(now, blocks[0].deferred)
			queue.ReportCertificate(now)
			window.AddCertificate(now, blocks[0].timestamp)
			if blocks[0].allowance > 0 {
				timer.FinishBlock(start.Add(blocks[0].certificateTime), blocks[0].usedWork)
			}
		}
		window.SetPace(flow.Histogram{timer.GetReport(now, 0): 1}.GetPace(1), interval)
		maps.DeleteFunc(floodArrivals, func(_ *write.Signed, arrival time.Duration) bool { return elapsed-arrival > requestTimeout })
		for len(floodArrivals) < flood.concurrency {
			origin := flow.Origin{Replica: floodReplica, RequestID: uint64(len(floodWrites))}
			signed := addWrite(origin, fmt.Sprint(accountCount+f.writeCount%flood.accountCount), aliasCount/workDivisor, floodUpdateCount)
			floodWrites, floodArrivals[signed] = append(floodWrites, signed), elapsed
		}
		for range putsPerInterval {
			addWrite(flow.Origin{}, fmt.Sprint(f.writeCount%accountCount), 0, 0)
		}
		if flood.hasLargeWrites && elapsed%largeWriteInterval == 0 {
			origin := flow.Origin{Replica: largeWriteReplica, RequestID: uint64(len(largeWrites))}
			signed := addWrite(origin, fmt.Sprint(len(largeWrites)%accountCount), 0, largeUpdateCount)
			largeWrites, arrivals[signed] = append(largeWrites, signed), elapsed
		}
		for _, origin := range retries[elapsed] {
			queue.Add(now, origin, newBatch(s, largeWrites[origin.RequestID]), flow.KeyIndexes{})
		}
		batch, refusals := queue.TakeBlock(now, flow.BlockLimit{Bytes: math.MaxInt, Work: window.GetBlockLimit(now)}, math.MaxInt)
		for _, refusal := range refusals {
			switch refusal.Replica {
			case floodReplica:
				delete(floodArrivals, floodWrites[refusal.RequestID])
			case largeWriteReplica:
				retries[elapsed+retryDelay] = append(retries[elapsed+retryDelay], refusal.Origin)
			default:
				result.refusedCount++
			}
		}
		input := state.Input{Height: f.height, Timestamp: f.timestamp, Rules: state.CurrentRulesVersion}
		for index, data := range batch.Writes {
			input.Writes = append(input.Writes, signedWrites[string(data)])
			input.Allowances = append(input.Allowances, batch.Allowances[index]/getScale(data))
		}
		allowance := work.Sum(batch.Allowances)
		if window.AddProposal(now, f.timestamp, allowance, false); allowance > 0 {
			timer.StartBlock(now, allowance)
		}
		effects, workBytes, err := f.machine.MeasureBlock(input)
		if err != nil {
			t.Fatal(err)
		}
		executionEnd = max(executionEnd, elapsed) + time.Duration(workBytes)*workDivisor*timePerMiB>>20
		for index, outcome := range effects.Outcomes {
			switch arrival, isLarge := arrivals[input.Writes[index]]; {
			case outcome.Result.Status != write.Applied:
			case isLarge:
				result.maxLargeWriteTime = max(result.maxLargeWriteTime, executionEnd-arrival)
				delete(arrivals, input.Writes[index])
			default:
				delete(floodArrivals, input.Writes[index])
			}
		}
		for index, data := range effects.Deferred {
			effects.DeferredAllowances[index] *= getScale(data)
		}
		deferred := flow.Batch{Writes: effects.Deferred, Allowances: effects.DeferredAllowances}
		blocks = append(blocks, uncertifiedBlock{f.timestamp, allowance, effects.Work * workDivisor, executionEnd, deferred})
		result.maxLatency = max(result.maxLatency, executionEnd-elapsed)
	}
	for _, arrival := range arrivals { // A write that never applies has taken at least this long.
		result.maxLargeWriteTime = max(result.maxLargeWriteTime, executionEnd-arrival)
	}
	t.Logf("%d puts were refused, the longest latency is %v, and the slowest large write took %v", result.refusedCount, result.maxLatency, result.maxLargeWriteTime)
	return result
}

// checkPromises checks that no small write was refused, and that each block and each large write met its limit.
func (r floodResult) checkPromises(t *testing.T) {
	const maxLatency, callTimeout = 3 * time.Second, 10 * time.Second
	if r.refusedCount > 0 || r.maxLatency > maxLatency || r.maxLargeWriteTime > callTimeout {
		t.Errorf("the result is %+v, expected no refusal, a latency of at most %v, and at most %v for a large write", r, maxLatency, callTimeout)
	}
}

func TestExpensiveWritesOfOneAccountNeitherDelayNorRefuseOthers(t *testing.T) {
	t.Parallel()
	simulateFlood(t, floodOptions{accountCount: 1, concurrency: 64}).checkPromises(t)
}

func TestExpensiveWritesOfManyAccountsNeitherDelayNorRefuseOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	t.Parallel()
	simulateFlood(t, floodOptions{accountCount: 48, concurrency: 64}).checkPromises(t)
}

func TestLargeWriteIsTimelyBehindExpensiveWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	t.Parallel()
	simulateFlood(t, floodOptions{accountCount: 1, concurrency: 64, duration: 180 * time.Second, hasLargeWrites: true}).checkPromises(t)
}
