package state_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func newStockFixture(t *testing.T) *fixture {
	return newFixture(t, schematest.Parse(t, `{"version": 1, "collections": [{"name": "items", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "stock", "type": "int", "min": 0, "max": 100},
		{"name": "total", "type": "int", "optional": true}, {"name": "price", "type": "int", "optional": true}],
		"write": {"owner_field": "owner", "rules": [{"field": "price", "immutable": true}]},
		"indexes": [{"name": "by_total", "fields": ["total"], "sparse": true, "unique": true}, {"name": "by_owner", "fields": ["owner"], "sum": "stock"}]}]}`), state.Options{})
}

func (f *fixture) newIncrement(addends fields) write.Operation {
	f.Helper()
	document, err := f.machine.GetSchema().Collections[2].EncodeAddends(addends)
	if err != nil {
		f.Fatal(err)
	}
	return write.Operation{Kind: write.Increment, Collection: document.Collection, Key: document.Key, Body: document.Body}
}

func TestIncrementsOfOneBlockStopAtTheMinimum(t *testing.T) {
	t.Parallel()
	f := newStockFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("items", fields{"id": "a", "owner": "ann", "stock": 7}))
	var writes []*write.Signed
	for range 5 {
		writes = append(writes, f.signWrite("ann", f.newIncrement(fields{"id": "a", "total": 10}), f.newIncrement(fields{"id": "a", "stock": -2})))
	}
	for index, outcome := range f.executeBlock(writes...).Outcomes {
		if expected := []write.Status{write.Applied, write.OutOfRange}[index/3]; outcome.Result.Status != expected {
			t.Errorf("write %d has status %v (%v), expected %v", index, outcome.Result.Status, outcome.Reason, expected)
		}
	}
	if item := f.readFields("items", "a"); item["stock"] != int64(1) || item["total"] != int64(30) || item["owner"] != "ann" {
		t.Errorf("the item is %v, expected the stock 1 and the total 30", item)
	}
	f.checkRoot()
}

func TestIncrementHasTheChecksOfAnUpdate(t *testing.T) {
	t.Parallel()
	f := newStockFixture(t)
	for id, total := range map[string]int64{"low": -2, "high": 2} {
		f.expectStatus(write.Applied, "ann", f.newPut("items", fields{"id": id, "owner": "ann", "stock": 7, "total": total}))
	}
	f.expectStatus(write.PermissionDenied, "bob", f.newIncrement(fields{"id": "low", "stock": 1}))
	f.expectStatus(write.InvalidDocument, "bob", f.newIncrement(fields{"id": "absent", "stock": 1}))
	f.expectStatus(write.UniqueViolation, "ann", f.newIncrement(fields{"id": "low", "total": 4}))
	f.expectStatus(write.ImmutableRuleFailed, "ann", f.newIncrement(fields{"id": "low", "price": 0}))
	f.expectStatus(write.OutOfRange, "ann", f.newIncrement(fields{"id": "low", "stock": 94}))
	f.expectStatus(write.OutOfRange, "ann", f.newIncrement(fields{"id": "low", "total": int64(math.MinInt64 + 1)}))
	f.expectStatus(write.OutOfRange, "ann", f.newIncrement(fields{"id": "high", "total": int64(math.MaxInt64 - 1)}))
	f.expectStatus(write.Applied, "ann", f.newIncrement(fields{"id": "high", "total": int64(math.MaxInt64 - 2), "stock": 93}))
	// The first body sets the owner, and the second has a stock of 1 byte.
	for _, body := range []string{"\x01\x04ann", "\x01\x00\x02\x01"} {
		operation := f.newIncrement(fields{"id": "low"})
		operation.Body = []byte(body)
		f.expectStatus(write.InvalidDocument, "ann", operation)
	}
	f.checkRoot()
}

func TestEarlierRulesIgnoreAnIncrement(t *testing.T) {
	t.Parallel()
	f := newStockFixture(t)
	f.rules = state.RulesVersion3
	f.expectStatus(write.Applied, "ann", f.newPut("items", fields{"id": "a", "owner": "ann", "stock": 7}))
	f.expectStatus(write.Pending, "ann", f.newIncrement(fields{"id": "a", "stock": 1}))
}

// Unlike a put, an increment shows a second execution. The blocks repeat writes, as retries and hedges do, and defer many.
func TestIncrementAppliesOnceThroughRepeatsAndDeferrals(t *testing.T) {
	t.Parallel()
	const writeCount, itemCount, maxBlockCount = 30, 3, 20
	for seed := range 2 {
		random, options := rand.New(rand.NewPCG(uint64(seed), 9)), state.Options{MaxBlockWork: []int{0, 40}[seed%2], SharedAllowance: 1}
		newGenesis := func() *fixture {
			f := newStockFixture(t)
			f.restartMachine(options)
			for item := range itemCount {
				f.expectStatus(write.Applied, "ann", f.newPut("items", fields{"id": fmt.Sprint(item), "owner": "ann", "stock": 0}))
			}
			return f
		}
		f := newGenesis()
		var writes []*write.Signed
		for index := range writeCount {
			writes = append(writes, f.signWrite("ann", f.newIncrement(fields{"id": fmt.Sprint(index % itemCount), "stock": 1})))
		}
		var blocks []recordedBlock
		f.meterAtRandom(seed, &blocks)
		isPending := func(signed *write.Signed) bool { return f.readResult(signed).Status == write.Pending }
		for len(blocks) < maxBlockCount {
			if len(blocks) == maxBlockCount/2 {
				f.getAllowance = func(*write.Signed) work.Units { return work.MaxAllowance }
			}
			block := slices.Concat(writes, writes)
			random.Shuffle(len(block), func(i, j int) { block[i], block[j] = block[j], block[i] })
			if f.executeBlock(block...); !slices.ContainsFunc(writes, isPending) {
				break
			}
		}
		f.executeBlock(writes...)
		for item := range itemCount {
			if stock := f.readFields("items", fmt.Sprint(item))["stock"]; stock != int64(writeCount/itemCount) {
				t.Errorf("seed %d: the stock of item %d is %v, expected %d", seed, item, stock, writeCount/itemCount)
			}
		}
		f.checkRoot()
		checkReplays(t, blocks, options, newGenesis)
	}
}
