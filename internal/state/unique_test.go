package state_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const (
	aliasCount        = 256
	aliasesSchemaJSON = `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "indexes": [{"name": "by_alias", "fields": ["aliases"], "unique": true}],
		"fields": [{"name": "id", "type": "int"}, {"name": "aliases", "type": "string_array", "max_bytes": 8, "max_items": 256}]}]}`
)

func (f *fixture) newAliasesPut(id int, getAlias func(index int) int) write.Operation {
	aliases := make([]string, aliasCount)
	for index := range aliases {
		aliases[index] = fmt.Sprint(getAlias(index))
	}
	return f.newPut("users", fields{"id": id, "aliases": aliases})
}

// The allocated bytes stand for the time, because each key that the check builds is allocated.
func TestWorkBoundsTheKeysThatAUniqueCheckBuilds(t *testing.T) {
	const holderCount, maxBytesPerWorkByte = 64, 16
	for name, getOperations := range map[string]func(*fixture) []write.Operation{
		"one former holder": func(f *fixture) (operations []write.Operation) {
			for round := range 60 {
				operations = append(operations, f.newAliasesPut(round%2, func(index int) int { return round%3*aliasCount + index }))
			}
			return operations
		},
		"many former holders": func(f *fixture) (operations []write.Operation) {
			for round := range 2 {
				for id := range holderCount {
					operations = append(operations, f.newAliasesPut(id, func(index int) int { return (round*holderCount+id)*aliasCount + index }))
				}
			}
			for id := range holderCount {
				operations = append(operations, f.newAliasesPut(holderCount+id, func(index int) int { return index*holderCount + id }))
			}
			// The rejection leaves only the work of the checks.
			return append(operations, operations[len(operations)-1], write.Operation{Kind: write.Check, Collection: "unknown"})
		},
	} {
		f := newFixture(t, schematest.Parse(t, aliasesSchemaJSON), state.Options{MaxBlockWork: 1 << 20})
		signed := f.signWrite("admin", getOperations(f)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		effects := f.executeBlock(signed)
		runtime.ReadMemStats(&after)
		if status := effects.Outcomes[0].Result.Status; status != write.Applied && status != write.UnknownCollection {
			t.Fatalf("%s: status is %v, expected each put to pass", name, status)
		}
		if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); allocatedBytes > maxBytesPerWorkByte*effects.WorkBytes {
			t.Errorf("%s: allocated %d bytes for a work of %d, expected at most %d times as many", name, allocatedBytes, effects.WorkBytes, maxBytesPerWorkByte)
		}
	}
}

func TestUnchangedUniqueValuesAreNotClaimedAgain(t *testing.T) {
	const putCount, minClaimBytes = 100, 64
	f := newFixture(t, schematest.Parse(t, aliasesSchemaJSON), state.Options{})
	getAlias := func(index int) int { return index }
	for range 2 { // The document is new, and then stored.
		effects := f.executeBlock(f.signWrite("admin", slices.Repeat([]write.Operation{f.newAliasesPut(0, getAlias)}, putCount)...), f.signWrite("admin", f.newAliasesPut(1, getAlias)))
		if effects.Outcomes[0].Result.Status != write.Applied || effects.Outcomes[1].Result.Status != write.UniqueViolation {
			t.Errorf("the outcomes are %+v, expected an applied write and a unique violation", effects.Outcomes)
		}
		if maxWorkBytes := putCount * aliasCount * minClaimBytes; effects.WorkBytes >= maxWorkBytes {
			t.Errorf("the work is %d bytes, expected less than %d", effects.WorkBytes, maxWorkBytes)
		}
	}
}

func TestBlockLimitsTheClaimsOfUpdatesUnderACompoundIndex(t *testing.T) {
	const accountCount, updateCount, maxBlockWork, maxResultCount = 48, 16, state.DefaultMaxBlockWork / 64, 3
	s := schematest.Parse(t, `{"version": 1, "collections": [{"name": "users", "primary_key": ["owner"], "write": {"owner_field": "owner"},
		"indexes": [{"name": "by_alias", "fields": ["aliases", "rank"], "unique": true}], "fields": [{"name": "owner", "type": "string", "max_bytes": 8},
		{"name": "rank", "type": "int"}, {"name": "aliases", "type": "string_array", "max_bytes": 8, "max_items": 256}]}]}`)
	seed := newFixture(t, s, state.Options{})
	var documents []schema.Document
	var writes []*write.Signed
	for number := range accountCount {
		owner, aliases := fmt.Sprint(number), make([]string, aliasCount)
		for index := range aliases {
			aliases[index] = fmt.Sprint(number*aliasCount + index)
		}
		var operations []write.Operation
		for index := range updateCount {
			operations = append(operations, seed.newPut("users", fields{"owner": owner, "aliases": aliases, "rank": index % 2}))
		}
		documents = append(documents, (&write.Account{Owner: owner, Keys: derivePublicKeys(owner)}).Encode(s))
		writes = append(writes, seed.signWrite(owner, operations...))
	}
	// Each write has over maxBlockWork claims, and each result takes one attempt with that many.
	f := newFixture(t, s, state.Options{MaxBlockWork: maxBlockWork}, documents...)
	for pending := writes; len(pending) > 0; {
		small := f.signWrite("ann", f.newPut("users", fields{"owner": "ann", "aliases": []string{"ann"}, "rank": len(pending)}))
		effects := f.executeBlock(append([]*write.Signed{small}, pending...)...)
		smallStatus, firstStatus, resultCount := effects.Outcomes[0].Result.Status, effects.Outcomes[1].Result.Status, len(pending)-len(effects.Deferred)
		if smallStatus != write.Applied || firstStatus != write.TooExpensive || resultCount > maxResultCount {
			t.Fatalf("the first statuses are %v and %v, and %d large writes have a result, expected applied, too_expensive and at most %d", smallStatus, firstStatus, resultCount, maxResultCount)
		}
		pending = pending[resultCount:]
	}
	f = newFixture(t, s, state.Options{MaxBlockWork: maxBlockWork}, documents...)
	f.rules = state.RulesVersion2
	operations := slices.Clone(writes[0].Operations)
	for index := range operations {
		operations[index].Layout = nil
	}
	f.expectStatus(write.Applied, writes[0].Account, operations...)
}
