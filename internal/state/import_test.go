package state_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func (f *fixture) newImport(collection string, content fields) write.Operation {
	operation := f.newPut(collection, content)
	operation.Kind = write.Import
	return operation
}

func hashPostKey(id string) string {
	hash := sha256.Sum256(encodeKey(id))
	return hex.EncodeToString(hash[:])
}

func (f *fixture) newTombstoneImport(postID string, isTakedown bool) write.Operation {
	return f.newImport(schema.TombstonesName, fields{"source": "posts", "key_hash": hashPostKey(postID), "takedown": isTakedown})
}

func (f *fixture) newDatedImport(postID string, timestamp int64) write.Operation {
	post := newPost(postID, "ann")
	post["created_at"] = time.UnixMicro(timestamp)
	return f.newImport("posts", post)
}

func (f *fixture) newAdminImport(recoveryKeyNames ...string) write.Operation {
	account := write.NewAdminAccount(derivePublicKeys("admin")[0])
	for _, key := range derivePublicKeys(recoveryKeyNames...) {
		account.RecoveryKey = &key
	}
	document := account.Encode(f.machine.GetSchema())
	return write.Operation{Kind: write.Import, Collection: document.Collection, Key: document.Key, Body: document.Body}
}

func TestImportedTombstoneNeverCoexistsWithItsDocument(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("stored", "ann")))
	f.expectStatus(write.TombstoneConflict, "admin", f.newTombstoneImport("stored", true))
	f.expectStatus(write.TombstoneConflict, "admin", f.newTombstoneImport("other", true), f.newPut("posts", newPost("new", "ann")), f.newTombstoneImport("new", false))
	f.expectStatus(write.InvalidDocument, "admin", f.newImport(schema.TombstonesName, fields{"source": "posts", "key_hash": strings.ToUpper(hashPostKey("stored"))}))

	f.expectStatus(write.Applied, "admin", f.newTombstoneImport("absent", true))
	f.expectStatus(write.KeyDeleted, "ann", f.newPut("posts", newPost("absent", "ann")))
	f.expectStatus(write.Applied, "admin", f.newTombstoneImport("absent", false))
	if tombstone := f.readFields(schema.TombstonesName, "posts", hashPostKey("absent")); tombstone["takedown"] != true {
		t.Errorf("tombstone is %v, expected it to remain a takedown", tombstone)
	}
	if trees, err := state.ListTreesToPurge(f.store.Latest(), 0); err != nil || len(trees) == 0 {
		t.Errorf("trees to purge are %v with error %v, expected those of the posts", trees, err)
	}
	f.checkRoot()
}

func TestLargeCollectionAcceptsOnlyTheTombstonesThatItHas(t *testing.T) {
	s := schematest.Parse(t, `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}]}]}`)
	var documents []schema.Document
	for number := range 16_385 {
		documents = append(documents, schema.Document{Collection: "posts", Key: encodeKey(fmt.Sprintf("%05d", number)), Body: []byte{1}})
	}
	f := newFixture(t, s, state.Options{}, documents...)
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "posts", "known"))
	f.expectStatus(write.Applied, "admin", f.newTombstoneImport("known", true))
	f.expectStatus(write.TombstoneConflict, "admin", f.newTombstoneImport("unknown", true))
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Delete, "posts", "00000"))
	f.expectStatus(write.Applied, "admin", f.newTombstoneImport("unknown", true))
	f.expectStatus(write.TombstoneConflict, "admin", f.newTombstoneImport("16384", true))
}

func TestImportCannotDateADocumentAfterItsBlock(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.FutureTimestamp, "admin", f.newDatedImport("p", f.timestamp+blockInterval.Microseconds()+1))
	f.expectStatus(write.Applied, "admin", f.newDatedImport("p", f.timestamp+blockInterval.Microseconds()))
}

func TestImportCannotChangeTheSignersRecoveryKey(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "admin", f.newAdminImport("first"))
	f.expectStatus(write.PermissionDenied, "admin", f.newAdminImport("second"))
	f.expectStatus(write.PermissionDenied, "admin", f.newAdminImport())
	f.expectStatus(write.Applied, "admin", f.newAdminImport("first"))
}

func TestRulesVersion1KeepsItsImportsAndIgnoresAnUpdate(t *testing.T) {
	f := newDefaultFixture(t)
	f.rules = state.RulesVersion1
	writes := []*write.Signed{
		f.signWrite("admin", f.newDatedImport("p", f.timestamp+time.Hour.Microseconds()), f.newTombstoneImport("p", true), f.newAdminImport("first"), f.newAdminImport("second")),
		f.signWrite("admin", f.newUpdate("posts", fields{"id": "p", "score": 1})),
	}
	_, effects, err := f.machine.ExecuteBlock(state.Input{Height: 1, Timestamp: f.timestamp, Rules: state.RulesVersion1, Writes: writes})
	if err != nil || effects.Outcomes[0].Result.Status != write.Applied || effects.Outcomes[1].Result.Status.IsStored() {
		t.Errorf("effects are %+v with error %v, expected an applied and an ignored write", effects, err)
	}
}
