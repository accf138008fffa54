package state_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func formatQuotaSchema(ownerField, quota string) string {
	return fmt.Sprintf(`{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"],
		"write": {"owner_field": %q, "roles": ["registrar"], "takedown_roles": ["moderator"], "quota": {%s}}, "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 16}, {"name": "text", "type": "string"}]}]}`, ownerField, quota)
}

func newQuotaFixture(t *testing.T, quota string, options state.Options) *fixture {
	return newFixture(t, schematest.Parse(t, formatQuotaSchema("owner", quota)), options)
}

// newSizedPut returns the put of a post whose primary key and body have byteCount bytes, from 30 to 120.
func (f *fixture) newSizedPut(id, owner string, byteCount int) write.Operation {
	empty := f.newPut("posts", fields{"id": id, "owner": owner, "text": ""})
	return f.newPut("posts", fields{"id": id, "owner": owner, "text": strings.Repeat("x", byteCount-len(empty.Key)-len(empty.Body))})
}

// sizedPost is a document of the model of stored bytes.
type sizedPost struct {
	owner     string
	byteCount int
}

// drawQuotaWrite applies a random write to posts, unless the model rejects it.
func (f *fixture) drawQuotaWrite(random *rand.Rand, posts map[string]sizedPost, maxBytes int) (*write.Signed, write.Status) {
	signer, expected, changed := *drawElement(random, []string{"ann", "ann", "bob", "bob", "registrar"}), write.Applied, maps.Clone(posts)
	var operations []write.Operation
	for expected == write.Applied && (len(operations) == 0 || random.IntN(3) > 0) {
		id, post := fmt.Sprint(random.IntN(24)), sizedPost{signer, 30 + random.IntN(90)}
		if signer == "registrar" {
			post.owner = *drawElement(random, []string{"ann", "bob"})
		}
		stored, isStored := changed[id]
		if isStored && random.IntN(2) == 0 {
			operations = append(operations, newKeyOperation(write.Delete, "posts", id))
			delete(changed, id)
			post.byteCount = 0
		} else {
			operations, changed[id] = append(operations, f.newSizedPut(id, post.owner, post.byteCount)), post
		}
		total := 0
		for _, other := range changed {
			if other.owner == signer {
				total += other.byteCount
			}
		}
		if signer != "registrar" && isStored && stored.owner != signer {
			expected = write.PermissionDenied
		} else if total > maxBytes && post.byteCount > stored.byteCount {
			expected = write.StorageQuotaExceeded
		}
	}
	if expected == write.Applied {
		clear(posts)
		maps.Copy(posts, changed)
	}
	return f.signWrite(signer, operations...), expected
}

func TestStorageQuotaEqualsItsModel(t *testing.T) {
	t.Parallel()
	f, random, posts, rejectedCount := newQuotaFixture(t, `"max_stored_bytes": 400`, state.Options{}), rand.New(rand.NewPCG(1, 1)), map[string]sizedPost{}, 0
	var blocks []recordedBlock
	f.onBlock = func(input state.Input, effects *state.Effects) {
		blocks = append(blocks, f.recordBlock(input, effects))
	}
	for range 200 {
		writes := make([]*write.Signed, 1+random.IntN(6))
		expected := make([]write.Status, len(writes))
		for index := range writes {
			if writes[index], expected[index] = f.drawQuotaWrite(random, posts, 400); expected[index] == write.StorageQuotaExceeded {
				rejectedCount++
			}
		}
		f.expectBlockStatuses(writes, expected...)
		f.checkRoot()
	}
	if rejectedCount < 20 {
		t.Errorf("the quota rejected %d writes, expected at least 20", rejectedCount)
	}
	newQuotaFixture(t, `"max_stored_bytes": 400`, state.Options{}).replayOverlapped(blocks, true)
}

func TestStorageQuotaThroughSchemaChangesTakedownsAndDeletions(t *testing.T) {
	t.Parallel()
	f := newQuotaFixture(t, "", state.Options{MaxBlockWork: 300})
	setQuota := func(ownerField, quota string) {
		f.expectStatus(write.Applied, "admin", f.newSetSchemaText(formatQuotaSchema(ownerField, quota)))
		// The counters are incomplete until the task ends, which is no inconsistency.
		if _, err := bulkload.Check(t.Context(), t.TempDir(), f.loadCatalog(), f.store.Latest(), bulkload.Options{SortBufferBytes: 64 << 10}); err != nil {
			t.Fatal(err)
		}
		f.finishJobs()
		f.checkRoot()
	}
	for index := range 40 {
		f.expectStatus(write.Applied, "ann", f.newSizedPut(fmt.Sprint(index), "ann", 100))
	}
	setQuota("owner", `"max_stored_bytes": 4050`)
	f.expectStatus(write.StorageQuotaExceeded, "ann", f.newSizedPut("new", "ann", 51))
	f.expectStatus(write.Applied, "ann", f.newSizedPut("new", "ann", 50))
	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "posts", "0"))
	f.expectStatus(write.Applied, "ann", f.newSizedPut("next", "ann", 100))
	f.expectStatus(write.Applied, "admin", asImport(f.newSizedPut("imported", "ann", 100)))

	setQuota("owner", `"max_stored_bytes": 1000`)
	f.expectStatus(write.StorageQuotaExceeded, "ann", f.newSizedPut("1", "ann", 101))
	f.expectStatus(write.Applied, "ann", f.newSizedPut("1", "ann", 100), f.newSizedPut("2", "ann", 99), newKeyOperation(write.Delete, "posts", "3"))
	setQuota("id", `"max_stored_bytes": 50`)
	f.expectStatus(write.Applied, "ann", f.newSizedPut("ann", "bob", 50))
	setQuota("owner", "")
	f.expectStatus(write.Applied, "ann", f.newSizedPut("1", "ann", 120))

	setQuota("owner", `"max_stored_bytes": 1000`)
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	if f.finishJobs(); f.countLeaves("$stored/posts/1") != 1 {
		t.Errorf("found %d counters, expected only that of bob", f.countLeaves("$stored/posts/1"))
	}
	f.checkRoot()
}

func TestRateQuotaAdmitsItsOperationsInEachWindow(t *testing.T) {
	t.Parallel()
	f := newQuotaFixture(t, `"max_operations": 3, "period_seconds": 10`, state.Options{})
	put := f.newSizedPut("a", "ann", 30)
	f.expectStatus(write.RateQuotaExceeded, "ann", put, put, put, put)
	f.expectStatus(write.ConditionFailed, "ann", put, put, write.Operation{Kind: write.Check, Collection: "posts", Key: put.Key, Condition: write.Condition{Kind: write.IfAbsent}})
	var appliedTimes []int64
	for range 200 {
		if f.executeBlock(f.signWrite("ann", put)).Outcomes[0].Result.Status == write.Applied {
			appliedTimes = append(appliedTimes, f.timestamp)
		}
	}
	// The 40 s cover three whole windows, and parts of two.
	if len(appliedTimes) < 13 || len(appliedTimes) > 15 || appliedTimes[9]-appliedTimes[6] != (10*time.Second).Microseconds() {
		t.Errorf("the puts applied at %v, expected three in each window of 10 s", appliedTimes)
	}
	f.expectBlockStatuses([]*write.Signed{
		f.signWrite("ann", put), f.signWrite("registrar", put, put, put, put), f.signWrite("ann", newKeyOperation(write.Delete, "posts", "a")),
	}, write.RateQuotaExceeded, write.Applied, write.Applied)
	f.expectStatus(write.Applied, "bob", f.newSizedPut("b", "bob", 30))
	f.timestamp += (10 * time.Second).Microseconds()
	if f.executeBlock(); f.countLeaves("$rates") != 0 {
		t.Errorf("found %d counters after their windows, expected none", f.countLeaves("$rates"))
	}
}

// getWindowEnd returns the last timestamp of a window of the quota of posts, as docs/spec/write.md defines it.
func getWindowEnd(account string, periodSeconds uint32, timestamp int64) int64 {
	hash, period := sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte("posts\x00"), periodSeconds), account...)), int64(periodSeconds)*1e6
	offset := int64(binary.BigEndian.Uint64(hash[:]) % uint64(period))
	return ((timestamp+offset)/period+1)*period - offset - 1
}

// Blocks have the last and the first timestamp of a window, and defer writes whose operations they had counted.
func TestRateQuotaEqualsItsModelAtWindowEndsAndUnderDeferral(t *testing.T) {
	t.Parallel()
	const quota, maxOperations, periodSeconds, freeCount = `"max_operations": 4, "period_seconds": 2, "free_per_block": 1`, 4, 2, 1
	type window struct {
		account string
		end     int64
	}
	options, accounts := state.Options{SharedAllowance: 20}, []string{"ann", "bob"}
	f, random, counts, statusCounts := newQuotaFixture(t, quota, options), rand.New(rand.NewPCG(2, 2)), map[window]int{}, map[write.Status]int{}
	var blocks []recordedBlock
	f.meterAtRandom(0, &blocks)
	usedFreeCounts, intervalEnd := map[string]int{}, int64(0)
	for range 200 {
		if random.IntN(3) > 0 {
			// executeBlock adds blockInterval.
			f.timestamp = getWindowEnd(*drawElement(random, accounts), periodSeconds, f.timestamp) + random.Int64N(4)/3 - blockInterval.Microseconds()
		}
		writes := make([]*write.Signed, random.IntN(6))
		for index := range writes {
			account := *drawElement(random, accounts)
			writes[index] = f.signWrite(account, slices.Repeat([]write.Operation{f.newSizedPut(account, account, 30+random.IntN(90))}, 1+random.IntN(3))...)
		}
		outcomes := f.executeBlock(writes...).Outcomes
		if f.timestamp >= intervalEnd {
			clear(usedFreeCounts)
		}
		for index, outcome := range outcomes {
			account, operationCount, expected := writes[index].Account, len(writes[index].Operations), write.RateQuotaExceeded
			if statusCounts[outcome.Result.Status]++; outcome.Result.Status == write.Pending {
				continue
			}
			current, uncounted := window{account, getWindowEnd(account, periodSeconds, f.timestamp)}, min(operationCount, freeCount-usedFreeCounts[account])
			if counts[current]+operationCount-uncounted <= maxOperations {
				expected = write.Applied
				counts[current] += operationCount - uncounted
				if usedFreeCounts[account] += uncounted; uncounted > 0 && f.timestamp >= intervalEnd {
					intervalEnd = max(intervalEnd+100_000, f.timestamp+50_000)
				}
			}
			if outcome.Result.Status != expected {
				t.Fatalf("write %d at height %d has status %v, expected %v", index, f.height, outcome.Result.Status, expected)
			}
		}
	}
	if min(statusCounts[write.Applied], statusCounts[write.RateQuotaExceeded], statusCounts[write.Pending]) < 20 {
		t.Errorf("the counts by status are %v, expected at least 20 applied, rejected and deferred writes", statusCounts)
	}
	newQuotaFixture(t, quota, options).replayOverlapped(blocks, true)
}

func TestFreeOperationsChangeNoCounter(t *testing.T) {
	t.Parallel()
	f := newQuotaFixture(t, `"max_operations": 2, "period_seconds": 31622400, "free_per_block": 1`, state.Options{})
	put := f.newSizedPut("a", "ann", 30)
	f.expectBlockStatuses([]*write.Signed{f.signWrite("ann", put, put, put, put), f.signWrite("ann", put)}, write.RateQuotaExceeded, write.Applied)
	if f.countLeaves("$rates") != 0 {
		t.Errorf("found %d counters, expected none", f.countLeaves("$rates"))
	}
	f.expectStatus(write.Applied, "ann", put, put, put)
	f.restartMachine(state.Options{})
	f.expectBlockStatuses([]*write.Signed{f.signWrite("ann", put), f.signWrite("ann", put)}, write.Applied, write.RateQuotaExceeded)
}

func TestQuotaIsPrivateAndNeedsRulesVersion4(t *testing.T) {
	t.Parallel()
	f := newQuotaFixture(t, "", state.Options{})
	f.rules = state.RulesVersion3
	f.expectStatus(write.InvalidSchema, "admin", write.Operation{Kind: write.SetSchema, Body: []byte(formatQuotaSchema("owner", ""))})
	f.rules = 0
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(formatQuotaSchema("owner", `"max_stored_bytes": 1`)))
	current := f.loadCatalog()
	if !catalog.IsPublic(current.Public) || current.Declared.Collections[2].Quota.MaxStoredBytes != 1 {
		t.Errorf("the public schema is %s and the declared one %s, expected the quota only in the latter", current.Public.JSON, current.Declared.JSON)
	}
	if earlier, _, _ := strings.Cut(string(current.Encode().GetPart(catalog.StatePart).Data), "declared_in_full"); strings.Contains(earlier, "quota") {
		t.Errorf("earlier clients parse %s, expected no quota", earlier)
	}
}
