package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const notesSchemaFormat = `{"version": 1, "change_stream": {%s}, "collections": [{"name": "notes", "primary_key": ["id"],
	"fields": [{"name": "id", "type": "string", "max_bytes": 400}, {"name": "text", "type": "string"}], "write": {"takedown_roles": ["moderator"]}}]}`

func newNotesFixture(t *testing.T, retention string, options state.Options) *fixture {
	return newFixture(t, schematest.Parse(t, fmt.Sprintf(notesSchemaFormat, retention)), options)
}

func (f *fixture) newNotePut(id, text string) write.Operation {
	return f.newPut("notes", fields{"id": id, "text": text})
}

// readChangePage proves a page under the latest block, and returns what a client reads from the proof.
func (f *fixture) readChangePage(request changes.Request) changes.Page {
	f.Helper()
	var prover store.Prover
	var proof trie.Proof
	prover.Reset(f.store.Latest())
	if _, err := changes.Read(&prover, f.machine.GetSchema(), f.height, &request); err != nil {
		f.Fatal(err)
	}
	encoded, err := prover.AppendProof(nil)
	if err == nil {
		err = proof.Verify(encoded, f.store.Latest().Root())
	}
	if err != nil {
		f.Fatal(err)
	}
	page, err := changes.Read(&proof, f.machine.GetSchema(), f.height, &request)
	if err != nil {
		f.Fatal(err)
	}
	return page
}

// listChanges returns the changes of all pages of request.
func (f *fixture) listChanges(request changes.Request) (all []changes.Change) {
	f.Helper()
	for hasMore := true; hasMore; {
		page := f.readChangePage(request)
		if page.IsPruned {
			f.Fatalf("position %v is before the start %v", request.After, page.Start)
		}
		all, request.After, hasMore = append(all, page.Changes...), page.End, page.HasMore
	}
	return all
}

func describeChanges(list []changes.Change) (descriptions []string) {
	for _, change := range list {
		descriptions = append(descriptions, fmt.Sprintf("%v %s %q", change.Kind, change.Collection.Name, change.Key))
	}
	return descriptions
}

func (f *fixture) expectChanges(request changes.Request, expected ...string) {
	f.Helper()
	if actual := describeChanges(f.listChanges(request)); !slices.Equal(actual, expected) {
		f.Fatalf("changes are %q, expected %q", actual, expected)
	}
}

func TestChangeStreamEqualsAppliedOperations(t *testing.T) {
	t.Parallel()
	// The work limit splits the larger blocks into groups.
	f := newNotesFixture(t, "", state.Options{MaxBlockWork: 1024})
	random, texts, takenDown := rand.New(rand.NewPCG(1, 2)), map[string]string{}, map[string]bool{}
	var expected []string
	var heights []uint64
	for range 60 {
		var writes []*write.Signed
		for range random.IntN(60) {
			var operations []write.Operation
			for range 1 + random.IntN(8) {
				id := strings.Repeat("k", random.IntN(2)*300) + fmt.Sprint(random.IntN(400))
				switch choice := random.IntN(100); {
				case choice == 0:
					operations = append(operations, newKeyOperation(write.Takedown, "notes", id))
				case choice < 30:
					operations = append(operations, newKeyOperation(write.Delete, "notes", id))
				default:
					operations = append(operations, f.newNotePut(id, fmt.Sprint(random.IntN(3))))
				}
			}
			writes = append(writes, f.signWrite("admin", operations...))
		}
		for index, outcome := range f.executeBlock(writes...).Outcomes {
			for _, operation := range writes[index].Operations {
				key := string(operation.Key)
				if outcome.Result.Status != write.Applied || operation.Kind != write.Takedown && texts[key] == string(operation.Body) {
					continue
				}
				texts[key], takenDown[key] = string(operation.Body), operation.Kind == write.Takedown
				expected, heights = append(expected, fmt.Sprintf("%v notes %q", operation.Kind, key)), append(heights, f.height)
			}
		}
	}
	f.checkRoot()
	all := f.listChanges(changes.Request{})
	if len(all) < 3000 || !slices.Equal(describeChanges(all), expected) {
		t.Fatalf("the stream has %d changes, expected the %d applied ones and at least 3000", len(all), len(expected))
	}
	for index, change := range all {
		if position := (changes.Position{Height: heights[index], Sequence: uint64(index + 1)}); change.Position != position {
			t.Fatalf("change %d has position %v, expected %v", index, change.Position, position)
		}
		if text := texts[string(change.Key)]; change.Kind == changes.Put && string(change.Body) != text {
			t.Fatalf("change %d has body %q, expected %q", index, change.Body, text)
		}
	}
	for range 20 {
		index := random.IntN(len(all))
		f.expectChanges(changes.Request{After: all[index].Position, OmitsDocuments: true}, expected[index+1:]...)
		next, _ := slices.BinarySearch(heights, heights[index]+1)
		f.expectChanges(changes.Request{After: changes.AfterHeight(heights[index])}, expected[next:]...)
	}
}

func TestChangeStreamReportsAccountsAndSchemas(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, "", state.Options{})
	f.expectStatus(write.Applied, "admin", f.newNotePut("a", ""), write.Operation{Kind: write.SetSuspended, Account: &write.Account{Owner: "ann", Suspended: true}})
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(notesSchemaFormat, `"max_changes": 9`)))
	f.expectChanges(changes.Request{}, `put notes "a\x00"`, `put $accounts "ann\x00"`, `schema $schema ""`)
	f.expectChanges(changes.Request{Collections: []string{schema.AccountsName}}, `put $accounts "ann\x00"`, `schema $schema ""`)
}

func TestChangeStreamReportsADroppedCollection(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, "", state.Options{})
	f.expectStatus(write.Applied, "admin", f.newNotePut("a", "text"))
	replacement := strings.Replace(fmt.Sprintf(notesSchemaFormat, ""), `"collections": [{"name": "notes"`, `"drop": ["notes"], "collections": [{"name": "drafts"`, 1)
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(replacement))
	// The stored document outlives the drop until a later block removes it.
	f.expectChanges(changes.Request{}, `put notes "a\x00"`, `drop notes ""`, `schema $schema ""`)
	if put := f.listChanges(changes.Request{})[0]; put.Body != nil || put.DecodeKey()["id"] != "a" {
		t.Fatalf("the put is %+v, expected its key and no body", put)
	}
	for range 5 {
		f.executeBlock()
	}
	if later := f.listChanges(changes.Request{})[2:]; slices.ContainsFunc(later, func(change changes.Change) bool { return change.Kind != changes.SchemaChange }) {
		t.Fatalf("the changes after the drop are %q, expected only those of the schema", describeChanges(later))
	}
}

func TestChangePageOfLargeDocumentsIsBounded(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, "", state.Options{})
	for index := range 100 {
		f.expectStatus(write.Applied, "admin", f.newNotePut(fmt.Sprint(index), fmt.Sprint(index, strings.Repeat("x", 60_000))))
	}
	if page := f.readChangePage(changes.Request{}); len(page.Changes) != 32 || !page.HasMore {
		t.Fatalf("the page has %d changes and HasMore is %t, expected 32 and true", len(page.Changes), page.HasMore)
	}
	if count := len(f.listChanges(changes.Request{})); count != 100 {
		t.Fatalf("the stream has %d changes, expected 100", count)
	}
}

func TestChangeStreamIsPrunedByAgeAndCount(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, `"retention_seconds": 60, "max_changes": 3`, state.Options{})
	for _, id := range []string{"a", "b", "c", "d", "e"} {
		f.expectStatus(write.Applied, "admin", f.newNotePut(id, ""))
	}
	f.expectChanges(changes.Request{}, `put notes "c\x00"`, `put notes "d\x00"`, `put notes "e\x00"`)
	f.expectChanges(changes.Request{After: changes.Position{Height: 2, Sequence: 2}}, `put notes "c\x00"`, `put notes "d\x00"`, `put notes "e\x00"`)
	if page := f.readChangePage(changes.Request{After: changes.AfterHeight(1)}); !page.IsPruned || page.Start != (changes.Position{Height: 2, Sequence: 2}) {
		t.Fatalf("the page is %+v, expected it to be pruned up to the second change", page)
	}
	end := f.readChangePage(changes.Request{}).End
	f.timestamp += time.Minute.Microseconds()
	f.executeBlock()
	f.expectChanges(changes.Request{})
	// A reader that has missed nothing continues, however old its position is.
	f.expectStatus(write.Applied, "admin", f.newNotePut("f", ""))
	f.expectChanges(changes.Request{After: end}, `put notes "f\x00"`)
}

func TestChangeStreamHoldsNoBodyAndPurgesTakenDownKeys(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, `"retention_seconds": 60`, state.Options{})
	hasText := func(text string) (isFound bool) {
		if err := f.store.Latest().Tree(changes.Tree).Scan(trie.Range{}, false, func(_ []byte, value trie.Value) bool {
			isFound = isFound || bytes.Contains(value, []byte(text))
			return true
		}); err != nil {
			t.Fatal(err)
		}
		return isFound
	}
	f.expectStatus(write.Applied, "admin", f.newNotePut("removed key", "removed text"))
	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "notes", "removed key"))
	if all := f.listChanges(changes.Request{}); len(all) != 2 || all[0].Body != nil || hasText("removed text") || !hasText("removed key") {
		t.Fatalf("changes are %+v, expected two with a key and no body", all)
	}
	takedownHeight := f.height
	f.timestamp += time.Minute.Microseconds()
	f.executeBlock()
	trees, err := state.ListTreesToPurge(f.store.Latest(), takedownHeight)
	if err != nil || !slices.Equal(trees, []string{changes.Tree}) || hasText("removed key") {
		t.Fatalf("the trees to purge are %v with error %v, expected the stream without the key", trees, err)
	}
}

func TestChangeStreamStartsWithItsRules(t *testing.T) {
	t.Parallel()
	f := newNotesFixture(t, "", state.Options{})
	f.rules = state.RulesVersion1
	f.expectStatus(write.Applied, "admin", f.newNotePut("a", ""))
	f.expectStatus(write.Applied, "admin", f.newNotePut("b", ""))
	for _, id := range []string{"c", "d"} {
		if page := f.readChangePage(changes.Request{After: changes.AfterHeight(1)}); !page.IsPruned {
			t.Fatalf("the page at height %d is %+v, expected it to be pruned", f.height, page)
		}
		f.rules = state.RulesVersion2
		f.expectStatus(write.Applied, "admin", f.newNotePut(id, ""))
	}
	f.expectChanges(changes.Request{After: changes.AfterHeight(2)}, `put notes "c\x00"`, `put notes "d\x00"`)
}
