package state_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func (f *fixture) countLeaves(treeName string) uint64 {
	f.Helper()
	aggregate, err := f.store.Latest().Tree(treeName).Aggregate(trie.Range{})
	if err != nil {
		f.Fatal(err)
	}
	return aggregate.Count
}

func (f *fixture) newLike(owner, post string) write.Operation {
	return f.newPut("likes", fields{"owner": owner, "post": post})
}

func TestReplayReturnsFirstResultAndChangesNothing(t *testing.T) {
	f := newDefaultFixture(t)
	like := f.signWrite("ann", f.newLike("ann", "p"))
	outcomes := f.executeBlock(like, f.signWrite("ann", newKeyOperation(write.Delete, "likes", "ann", "p")), like).Outcomes
	first := write.Result{Status: write.Applied, Height: 1, Timestamp: f.timestamp}
	for _, result := range []write.Result{outcomes[0].Result, outcomes[2].Result, f.executeBlock(like).Outcomes[0].Result, f.readResult(like)} {
		if result != first {
			t.Errorf("result is %+v, expected %+v", result, first)
		}
	}
	if f.readBody("likes", "ann", "p") != nil {
		t.Error("the replay restored the deleted like")
	}
}

func TestRejectionIsFinal(t *testing.T) {
	f := newDefaultFixture(t)
	check := newKeyOperation(write.Check, "posts", "p")
	check.Condition.Kind = write.IfPresent
	like := f.signWrite("ann", f.newLike("ann", "p"), check)
	if outcome := f.expectOutcome(write.ConditionFailed, like); outcome.Result.OperationIndex != 1 {
		t.Errorf("operation index is %d, expected 1", outcome.Result.OperationIndex)
	}
	f.expectStatus(write.Applied, "bob", f.newPut("posts", newPost("p", "bob")))
	f.expectOutcome(write.ConditionFailed, like)
	if f.readBody("likes", "ann", "p") != nil {
		t.Error("the rejected write stored its first operation")
	}
}

func TestExpiryAndRetentionBounds(t *testing.T) {
	f := newDefaultFixture(t)
	signExpiring := func(offset int64) *write.Signed {
		unsigned := f.newWrite("ann", f.newLike("ann", "p"))
		unsigned.Expiry = f.timestamp + blockInterval.Microseconds() + offset
		return f.signWith("ann", unsigned)
	}
	lifetime := write.MaxLifetime.Microseconds()
	writes := []*write.Signed{signExpiring(-1), signExpiring(0), signExpiring(lifetime), signExpiring(lifetime + 1)}
	outcomes := f.executeBlock(writes...).Outcomes
	for index, expected := range []write.Status{write.Expired, write.Applied, write.Applied, write.Pending} {
		if status, proven := outcomes[index].Result.Status, f.readResult(writes[index]).Status; status != expected || proven != expected {
			t.Errorf("write %d: status is %v and the receipt says %v, expected %v", index, status, proven, expected)
		}
	}
	if !errors.Is(outcomes[3].Reason, state.ErrExpiryTooLate) {
		t.Errorf("reason is %v, expected ErrExpiryTooLate", outcomes[3].Reason)
	}

	f.timestamp += (write.ResultRetention - blockInterval).Microseconds()
	f.executeBlock()
	if status := f.readResult(writes[1]).Status; status != write.Applied {
		t.Errorf("status at the end of the retention is %v, expected applied", status)
	}
	f.executeBlock()
	f.expectOutcome(write.Expired, writes[1])
	if status := f.readResult(writes[1]).Status; status != write.Pruned {
		t.Errorf("status after the retention is %v, expected pruned", status)
	}
	if count := f.countLeaves(write.ResultsTree); count != 1 {
		t.Errorf("%d results are stored, expected 1", count)
	}
}

func TestDelayedWriteDoesNotOverrideLaterWrite(t *testing.T) {
	f := newDefaultFixture(t)
	applied, delayed, foreign := f.signWrite("ann", f.newLike("ann", "p")), f.signWrite("ann", f.newLike("ann", "p")), f.signWrite("bob", f.newLike("bob", "p"))
	f.expectOutcome(write.Applied, applied)
	unlike := f.newWrite("ann", newKeyOperation(write.Delete, "likes", "ann", "p"))
	unlike.Supersedes = []write.Reference{applied.GetReference(), delayed.GetReference(), foreign.GetReference()}

	f.expectOutcome(write.UnknownKey, f.signWith("bob", unlike))
	if status := f.readResult(delayed).Status; status != write.Pending {
		t.Errorf("status after an unauthenticated write is %v, expected pending", status)
	}
	f.expectOutcome(write.Applied, f.signWith("ann", unlike))
	f.expectOutcome(write.Superseded, delayed)
	f.expectOutcome(write.Applied, applied)
	f.expectOutcome(write.Applied, foreign)
	if f.readBody("likes", "ann", "p") != nil {
		t.Error("the delayed like overrode the unlike")
	}
}

// A restore waits for one MaxLifetime, so a superseded write that expires later could apply after it.
func TestNoResultIsStoredForAnExpiryBeyondTheLifetime(t *testing.T) {
	f := newDefaultFixture(t)
	like := f.newWrite("ann", f.newLike("ann", "p"))
	like.Expiry = f.timestamp + (2*blockInterval + write.MaxLifetime).Microseconds()
	distant := f.signWith("ann", like)
	unlike := f.newWrite("ann", newKeyOperation(write.Delete, "likes", "ann", "p"))
	unlike.Supersedes = []write.Reference{distant.GetReference()}
	successor := f.signWith("ann", unlike)
	for _, expected := range [][2]write.Status{{write.Pending, write.Pending}, {write.Applied, write.Superseded}} {
		f.executeBlock(successor, distant)
		if statuses := [2]write.Status{f.readResult(successor).Status, f.readResult(distant).Status}; statuses != expected {
			t.Errorf("the statuses are %v, expected %v", statuses, expected)
		}
	}
}

func TestInvalidSignatureRecordsNothing(t *testing.T) {
	f := newDefaultFixture(t)
	var block state.Block
	for index := range 2100 {
		block.Writes = append(block.Writes, f.signWrite("ann", f.newLike("ann", fmt.Sprint(index))).Bytes)
	}
	otherCluster, err := write.Sign(f.newWrite("ann", f.newLike("ann", "p")), []byte("other cluster"), deriveKey("ann"))
	if err != nil {
		t.Fatal(err)
	}
	block.Writes[0], block.Writes[5], block.Writes[1500] = nil, block.Writes[5][:60], otherCluster.Bytes
	block.Writes[2099][len(block.Writes[2099])-40] ^= 1
	parsed, err := state.ParseBlock(block.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	var ignored []int
	for position, outcome := range f.executeBlock(state.VerifyWrites(parsed.Writes, testVerifier)...).Outcomes {
		if errors.Is(outcome.Reason, state.ErrInvalidSignature) {
			ignored = append(ignored, position)
		}
	}
	if expected := []int{0, 5, 1500, 2099}; !slices.Equal(ignored, expected) {
		t.Errorf("ignored writes are %v, expected %v", ignored, expected)
	}
	if results, likes := f.countLeaves(write.ResultsTree), f.countLeaves("likes"); results != 2096 || likes != 2096 {
		t.Errorf("found %d results and %d likes, expected 2096 of each", results, likes)
	}
}

func FuzzParseBlock(f *testing.F) {
	f.Add((&state.Block{NonceRoots: []trie.Hash{{1}}, Writes: [][]byte{{1, 2}, {}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := state.ParseBlock(data); err == nil && !bytes.Equal(block.Append(nil), data) {
			t.Errorf("%x encodes again as %x", data, block.Append(nil))
		}
	})
}

func FuzzDocumentOperation(f *testing.F) {
	seed := newDefaultFixture(f)
	for _, operation := range []write.Operation{seed.newLike("ann", "p"), seed.newPut("posts", newPost("p", "ann")), seed.newPut("profiles", fields{"owner": "ann", "handle": "a"})} {
		f.Add(uint8(0), operation.Collection, operation.Key, operation.Body)
	}
	account := (&write.Account{Owner: "dan", Keys: derivePublicKeys("dan")}).Encode(seed.machine.GetSchema())
	f.Add(uint8(1), account.Collection, account.Key, account.Body)
	f.Fuzz(func(t *testing.T, kind uint8, collection string, key, body []byte) {
		fixture := newDefaultFixture(t)
		operation := write.Operation{Kind: write.Put + write.Kind(kind%5), Collection: collection, Key: key, Body: body}
		if signed, err := write.Sign(fixture.newWrite(write.AdminAccount, operation), []byte(testClusterID), deriveKey(write.AdminAccount)); err == nil {
			fixture.executeBlock(signed)
			fixture.checkRoot()
		}
	})
}

func TestDocumentPermissionsAndValidation(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("p", "ann")))
	changeKind := func(kind write.Kind, operation write.Operation) write.Operation {
		operation.Kind = kind
		return operation
	}
	moderation := f.newPut("moderation", fields{"post": "p", "reason": ""})
	account := (&write.Account{Owner: "bob", Keys: derivePublicKeys("ann")}).Encode(f.machine.GetSchema())
	putAccount := write.Operation{Kind: write.Put, Collection: account.Collection, Key: account.Key, Body: account.Body}
	for _, test := range []struct {
		name, account string
		operation     write.Operation
		expected      write.Status
	}{
		{"unknown account", "dan", f.newLike("dan", "p"), write.UnknownAccount},
		{"create for another owner", "bob", f.newLike("ann", "p"), write.PermissionDenied},
		{"replace another owner's post", "bob", f.newPut("posts", newPost("p", "bob")), write.PermissionDenied},
		{"transfer a post", "ann", f.newPut("posts", newPost("p", "bob")), write.PermissionDenied},
		{"delete another owner's post", "bob", newKeyOperation(write.Delete, "posts", "p"), write.PermissionDenied},
		{"delete as moderator", "moderator", newKeyOperation(write.Delete, "posts", "p"), write.PermissionDenied},
		{"takedown as owner", "ann", newKeyOperation(write.Takedown, "posts", "p"), write.PermissionDenied},
		{"takedown without a takedown role", "moderator", newKeyOperation(write.Takedown, "likes", "ann", "p"), write.PermissionDenied},
		{"import as owner", "ann", changeKind(write.Import, f.newLike("ann", "p")), write.PermissionDenied},
		{"moderate as owner", "ann", moderation, write.PermissionDenied},
		{"moderate as moderator", "moderator", moderation, write.Applied},
		{"put an account", "admin", putAccount, write.PermissionDenied},
		{"delete an account", "admin", changeKind(write.Delete, putAccount), write.PermissionDenied},
		{"set the schema as moderator", "moderator", write.Operation{Kind: write.SetSchema, Body: []byte(testSchemaJSON)}, write.PermissionDenied},
		{"set the membership as moderator", "moderator", write.Operation{Kind: write.SetMembership, Body: []byte("m")}, write.PermissionDenied},
		{"unknown collection", "ann", newKeyOperation(write.Delete, "replies", "p"), write.UnknownCollection},
		{"incomplete key", "ann", newKeyOperation(write.Delete, "likes", "ann"), write.InvalidDocument},
		{"empty body", "ann", newKeyOperation(write.Put, "posts", "q"), write.InvalidDocument},
		{"missing fields", "ann", write.Operation{Kind: write.Put, Collection: "posts", Key: encodeKey("q"), Body: []byte{1}}, write.InvalidDocument},
		{"delete an absent post", "bob", newKeyOperation(write.Delete, "posts", "q"), write.Applied},
	} {
		if outcome := f.executeBlock(f.signWrite(test.account, test.operation)).Outcomes[0]; outcome.Result.Status != test.expected {
			t.Errorf("%s: status is %v (%v), expected %v", test.name, outcome.Result.Status, outcome.Reason, test.expected)
		}
	}
	if owner, count := f.readFields("posts", "p")["owner"], f.countLeaves("posts"); owner != "ann" || count != 1 {
		t.Errorf("found %d posts and owner %v, expected 1 and ann", count, owner)
	}
}

func TestConditionalWrites(t *testing.T) {
	f := newDefaultFixture(t)
	putIf := func(theme int, condition write.Condition) write.Operation {
		operation := f.newPut("settings", fields{"owner": "ann", "theme": theme})
		operation.Condition = condition
		return operation
	}
	f.expectStatus(write.ConditionFailed, "ann", putIf(1, write.Condition{Kind: write.IfPresent}))
	f.expectStatus(write.ConditionFailed, "ann", putIf(1, write.NewBodyCondition(nil)))
	f.expectStatus(write.Applied, "ann", putIf(1, write.Condition{Kind: write.IfAbsent}))
	f.expectStatus(write.ConditionFailed, "ann", putIf(2, write.Condition{Kind: write.IfAbsent}))
	unchanged := write.NewBodyCondition(f.readBody("settings", "ann"))
	outcomes := f.executeBlock(f.signWrite("ann", putIf(3, unchanged)), f.signWrite("ann", putIf(4, unchanged))).Outcomes
	if outcomes[0].Result.Status != write.Applied || outcomes[1].Result.Status != write.ConditionFailed {
		t.Errorf("outcomes of two compare-and-swap writes are %+v, expected applied and condition_failed", outcomes)
	}
	if theme := f.readFields("settings", "ann")["theme"]; theme != int64(3) {
		t.Errorf("theme is %v, expected 3", theme)
	}
}

func TestRolledBackTransferKeepsUniqueValueTaken(t *testing.T) {
	f := newDefaultFixture(t)
	setHandle := func(owner string, handle any) write.Operation {
		return f.newPut("profiles", fields{"owner": owner, "handle": handle})
	}
	transfer := []write.Operation{setHandle("ann", nil), setHandle("bob", "h")}
	outcomes := f.executeBlock(
		f.signWrite("ann", setHandle("ann", "h")),
		f.signWrite("admin", append(transfer, newKeyOperation(write.Delete, "replies", "p"))...),
		f.signWrite("cat", setHandle("cat", "h")),
		f.signWrite("admin", transfer...),
	).Outcomes
	for position, expected := range []write.Status{write.Applied, write.UnknownCollection, write.UniqueViolation, write.Applied} {
		if status := outcomes[position].Result.Status; status != expected {
			t.Errorf("write %d: status is %v, expected %v", position, status, expected)
		}
	}
}

func TestTakedownIsPermanentAndRemovesEveryCopy(t *testing.T) {
	f := newDefaultFixture(t)
	const text = "this text is taken down by a moderator"
	post, quote := newPost("p", "ann"), newPost("q", "bob")
	post["text"], quote["quote"] = text, "p"
	f.executeBlock(f.signWrite("ann", f.newPut("posts", post), f.newPut("profiles", fields{"owner": "ann"})), f.signWrite("bob", f.newPut("posts", quote), f.newLike("bob", "p")))
	listTreesWithText := func() (trees []string) {
		for _, tree := range f.store.Latest().ListTrees() {
			if err := f.store.Latest().Tree(tree.Name).Scan(trie.Range{}, false, func(_ []byte, value trie.Value) bool {
				if bytes.Contains(value, []byte(text)) {
					trees = append(trees, tree.Name)
				}
				return true
			}); err != nil {
				t.Fatal(err)
			}
		}
		return trees
	}
	listTreesToPurge := func(afterHeight uint64) []string {
		trees, err := state.ListTreesToPurge(f.store.Latest(), afterHeight)
		if err != nil {
			t.Fatal(err)
		}
		return trees
	}
	copies := listTreesWithText()
	if len(copies) != 6 {
		t.Fatalf("found copies in %v, expected 4 entries and 2 pins", copies)
	}
	takedown := newKeyOperation(write.Takedown, "posts", "p")
	f.expectStatus(write.PermissionDenied, "moderator", takedown, f.newLike("ann", "p"))
	if trees := listTreesToPurge(0); len(trees) > 0 {
		t.Errorf("trees to purge after a rejected takedown are %v, expected none", trees)
	}
	f.expectStatus(write.Applied, "moderator", takedown)
	if trees := listTreesWithText(); len(trees) > 0 {
		t.Errorf("found copies in %v after the takedown, expected none", trees)
	}
	purged := listTreesToPurge(f.height - 1)
	if slices.ContainsFunc(copies, func(tree string) bool { return !slices.Contains(purged, tree) }) || slices.Contains(purged, "likes/by_post") || len(listTreesToPurge(f.height)) > 0 {
		t.Errorf("trees to purge are %v, expected those in %v and not likes/by_post, up to height %d only", purged, copies, f.height)
	}
	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "profiles", "ann"))
	f.expectStatus(write.KeyDeleted, "ann", f.newPut("posts", post))
	f.expectStatus(write.KeyDeleted, "admin", f.newPut("profiles", fields{"owner": "ann"}))
	f.checkRoot()
}

func TestWorkLimitDefersAndRejects(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, testSchemaJSON), state.Options{MaxBlockWork: 25})
	var operations []write.Operation
	var pending []*write.Signed
	for index := range 30 {
		operations = append(operations, f.newLike("ann", fmt.Sprint(index)))
		pending = append(pending, f.signWrite("ann", operations[index]))
	}
	f.expectStatus(write.TooExpensive, "ann", operations...)
	for blockCount := 1; len(pending) > 0; blockCount++ {
		deferred := f.executeBlock(pending...).Deferred
		if len(deferred) == len(pending) || blockCount == 1 && len(deferred) == 0 {
			t.Fatalf("block %d deferred %d of %d writes", blockCount, len(deferred), len(pending))
		}
		pending = state.VerifyWrites(deferred, testVerifier)
	}
	if count := f.countLeaves("likes"); count != 30 {
		t.Errorf("found %d likes, expected 30", count)
	}
}

// The work limit of this test is far below the number of referrers.
func TestWorkDoesNotDependOnNumberOfReferrers(t *testing.T) {
	seed := newDefaultFixture(t)
	var documents []schema.Document
	for index := range 2000 {
		post := newPost(fmt.Sprint(index), "ann")
		post["quote"], post["created_at"] = "0", time.Unix(int64(index), 0)
		documents = append(documents, seed.encodeDocument("posts", post))
	}
	f := newFixture(t, seed.machine.GetSchema(), state.Options{MaxBlockWork: 500}, documents...)
	var likes []*write.Signed
	for index := range 50 {
		likes = append(likes, f.signWrite("admin", f.newLike(fmt.Sprint(index), "0")))
	}
	if deferred := f.executeBlock(likes...).Deferred; len(deferred) > 0 {
		t.Errorf("%d likes of one post were deferred, expected them to share one rewrite", len(deferred))
	}
	f.expectStatus(write.Applied, "ann", f.newPut("profiles", fields{"owner": "ann", "handle": "a"}))
	f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "1999"))
	f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "0"))
	f.checkRoot()
}

func (f *fixture) newSetSchema(definition schema.Definition) write.Operation {
	f.Helper()
	if definition.Revision == "" && cmp.Or(f.rules, state.CurrentRulesVersion) >= state.RulesVersion4 {
		definition.Revision = f.getRevision()
	}
	text, err := json.Marshal(definition)
	if err != nil {
		f.Fatal(err)
	}
	return write.Operation{Kind: write.SetSchema, Body: text, CanRemovePrivateKeys: cmp.Or(f.rules, state.RulesVersion3) >= state.RulesVersion3}
}

func TestSchemaChange(t *testing.T) {
	f := newDefaultFixture(t)
	oldPut := f.newPut("settings", fields{"owner": "ann", "theme": 1})
	f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("p", "ann")))
	f.expectStatus(write.InvalidSchema, "admin", write.Operation{Kind: write.SetSchema, Body: []byte("{")})
	f.expectStatus(write.InvalidSchema, "admin", f.newSetSchemaText(strings.Replace(testSchemaJSON, "theme", "color", 1)))

	definition := f.machine.GetSchema().CopyDefinition()
	settings := &definition.Collections[1]
	settings.Fields = append(settings.Fields, schema.FieldDefinition{Name: "email", Type: "string", Optional: true, MaxBytes: 64})
	settings.Indexes = append(settings.Indexes, schema.IndexDefinition{Name: "by_email", Fields: []string{"email"}, Unique: true, Sparse: true})
	bookmarks := definition.Collections[3]
	bookmarks.Name = "bookmarks"
	definition.Collections = append(definition.Collections, bookmarks)
	change := f.newSetSchema(definition)
	change.Condition = write.NewBodyCondition(f.machine.GetSchema().JSON)
	effects := f.executeBlock(f.signWrite("admin", change), f.signWrite("admin", change))
	if effects.Outcomes[0].Result.Status != write.Applied || effects.Outcomes[1].Result.Status != write.ConditionFailed {
		t.Fatalf("effects of two conditional schema changes are %+v, expected applied and condition_failed", effects)
	}

	f.expectStatus(write.Applied, "bob", f.newPut("settings", fields{"owner": "bob", "email": "e"}), f.newPut("bookmarks", fields{"owner": "bob", "post": "p"}))
	f.expectStatus(write.UniqueViolation, "cat", f.newPut("settings", fields{"owner": "cat", "email": "e"}))
	f.expectStatus(write.Applied, "ann", oldPut)
	f.checkRoot()
}

func TestMembershipDocumentAboveThePartLimitIsRejected(t *testing.T) {
	options := state.Options{ChangeMembership: func(stored, request []byte, _ bool) ([]byte, error) { return slices.Concat(stored, request), nil }}
	for rules := state.RulesVersion1; rules <= state.CurrentRulesVersion; rules++ {
		f := newFixture(t, schematest.Parse(t, testSchemaJSON), options)
		f.rules = rules
		half := write.Operation{Kind: write.SetMembership, Body: make([]byte, trie.MaxPartBytes/2)}
		f.expectStatus(write.Applied, "admin", half)
		f.expectStatus(write.Applied, "admin", half)
		f.expectStatus(write.InvalidMembership, "admin", write.Operation{Kind: write.SetMembership, Body: []byte("m")})
	}
}
