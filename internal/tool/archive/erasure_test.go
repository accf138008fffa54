package archive_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/social"
)

func (f *fixture) createAccount(owner string, roles ...string) *proofjoin.Key {
	f.t.Helper()
	key := proofjoin.GenerateKey(owner)
	f.write(proofjoin.CreateAccount(proofjoin.Account{Owner: owner, Keys: []proofjoin.PublicKey{key.PublicKey()}, Roles: roles}))
	return key
}

func (f *fixture) deleteAccount(owner string) {
	f.t.Helper()
	_, err := f.session.DeleteAccount(f.t.Context(), f.key, owner)
	requireNoError(f.t, err)
}

// The document is in use again, so no later restore or copy may delete it.
func TestKnownIssueRestoreOfTheNewestStateKeepsADocumentWhoseTakedownWasUndone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 2, 1)
	first, texts := f.addSnapshot(archive.SnapshotOptions{}), maps.Clone(f.texts)
	f.takeDownPost(1)
	f.addBlocks()
	f.restoreCluster(archive.Target{Height: first.Header.Height, SkipsLaterTakedowns: true})
	f.addSnapshot(archive.SnapshotOptions{})
	f.requireRestore(archive.Target{}, texts)
}

func TestSnapshotAfterARestoreHoldsNoBytesOfAnEarlierDeletion(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createAccount("user1")
	f.putPosts(0, 50, 1)
	before, texts := f.addSnapshot(archive.SnapshotOptions{}).Header.Height, maps.Clone(f.texts)
	f.deleteAccount("user1")
	after := f.addBlocks().Position.Height
	f.restoreCluster(archive.Target{Height: before, SkipsLaterTakedowns: true})
	f.addSnapshot(archive.SnapshotOptions{})
	// An account that a restore has brought back is in use, so the next restore keeps it.
	directory := filepath.Join(t.TempDir(), "state")
	if _, counts, err := f.findPoint(archive.Target{}).Import(t.Context(), directory, takedownHeight); err != nil || counts.AccountDeletions != 0 {
		t.Errorf("the newest state gets %d deletions and the error %v, expected none", counts.AccountDeletions, err)
	}

	f.restoreCluster(archive.Target{Height: after})
	f.addSnapshot(archive.SnapshotOptions{})
	text := texts[getPostID(1)]
	if before, after := f.findText(f.listLayers(2), text), f.findText(f.listLayers(3), text); len(before) == 0 || len(after) > 0 {
		t.Errorf("the text is in %d layers before the second restore and in %v after it, expected some and none", len(before), after)
	}
}

func TestRestoreRepeatsLaterDeletionsOfAccounts(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	deletedKey := f.createAccount("user1")
	f.putPosts(0, 3, 1)
	height, firstAdminKey := f.addSnapshot(archive.SnapshotOptions{}).Header.Height, f.key
	f.createAccount("later")
	f.key = f.createAccount("successor", "admin")
	for _, owner := range []string{"user1", "later", firstAdminKey.Account} {
		f.deleteAccount(owner)
	}
	f.addBlocks()
	f.restoreCluster(archive.Target{Height: height})

	// The restored state has no other admin, so the first one stays.
	f.key = firstAdminKey
	f.skipBlocks()
	_, err := f.session.Write(t.Context(), deletedKey, social.PutProfile("user1", "name", "bio"))
	requireError(t, err, "account_deleted")
	for _, owner := range []string{"user1", "later"} {
		_, err = f.session.WaitForAccountDeletion(t.Context(), owner)
		requireNoError(t, err)
	}
	f.addSnapshot(archive.SnapshotOptions{})
	if found := f.findText(f.listLayers(2), f.texts[getPostID(1)]); len(found) > 0 {
		t.Errorf("the deleted account's text is in %v, expected in no layer", found)
	}
	delete(f.texts, getPostID(1))
	f.requireRestore(archive.Target{}, f.texts)
}

func TestSnapshotHoldsNoTakedownOfADroppedIndex(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	changeSchema := func(indexes, drop string) proofjoin.Operation {
		text, err := f.session.FetchSchema(t.Context())
		requireNoError(t, err)
		var definition struct {
			Version     int               `json:"version"`
			Revision    string            `json:"revision"`
			Collections []json.RawMessage `json:"collections"`
			Drop        json.RawMessage   `json:"drop"`
		}
		requireNoError(t, json.Unmarshal(text, &definition))
		if drop != "" {
			definition.Collections = definition.Collections[:len(definition.Collections)-1]
		}
		definition.Collections = append(definition.Collections, json.RawMessage(`{"name": "notes", "primary_key": ["id"], "indexes": [`+indexes+`],
			"fields": [{"name": "id", "type": "int"}, {"name": "rank", "type": "int"}, {"name": "text", "type": "string"}], "write": {"takedown_roles": ["moderator"]}}`))
		definition.Drop = json.RawMessage("[" + drop + "]")
		text, err = json.Marshal(definition)
		requireNoError(t, err)
		return proofjoin.SetSchema(text)
	}
	f.write(changeSchema(`{"name": "by_rank", "fields": ["rank"]}`, ""))
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	// The steps of a job start small, so the last entry stays for several blocks.
	const noteCount = 10000
	var notes []proofjoin.Operation
	for id := range noteCount {
		notes = append(notes, proofjoin.Put("notes", proofjoin.Fields{"id": id, "rank": id, "text": fmt.Sprintf("<note %d>", id)}))
	}
	f.write(notes...)
	f.addSnapshot(archive.SnapshotOptions{})
	f.write(changeSchema("", `"notes/by_rank"`))
	f.write(proofjoin.Takedown("notes", proofjoin.Fields{"id": noteCount - 1}))
	f.addSnapshot(archive.SnapshotOptions{OnWait: func(tasks []string) { t.Log("waiting for", tasks) }})
	text := fmt.Sprintf("<note %d>", noteCount-1)
	if before, after := f.findText(f.listLayers(1), text), f.findText(f.listLayers(2), text); len(before) < 2 || len(after) > 0 {
		t.Errorf("the text is in %d layers before the takedown and in %v after it, expected one of each index and none", len(before), after)
	}
}

// blockedSource offers a new state with a blocking task for advanceCount calls, and then the same one.
type blockedSource struct {
	archive.SnapshotSource
	callCount, advanceCount int
}

func (s *blockedSource) FetchOffer(context.Context, uint64) (*statesync.ArchiveOffer, error) {
	s.callCount++
	return &statesync.ArchiveOffer{Metadata: fmt.Append(nil, min(s.callCount, s.advanceCount)), BlockingTasks: []string{"clear_tree notes/by_rank"}}, nil
}

func TestSnapshotWaitsForASchemaChangeOnlyWhileTheStateAdvances(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, reportCount := &blockedSource{advanceCount: 100}, 0
		_, err := archive.WaitForOffer(t.Context(), source, 0, func([]string) { reportCount++ })
		if requireError(t, err, "no new certificate"); source.callCount != 101 || reportCount != 1 {
			t.Errorf("the wait made %d calls and %d reports, expected 101 and 1", source.callCount, reportCount)
		}
	})
}

// The roots after a block depend on its bytes. See journal/bugs/restore-undid-later-erasures.md.
func TestKnownIssueArchivedBlocksKeepATakenDownText(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	text := f.texts[getPostID(0)]
	f.takeDownPost(0)
	f.addBlocks()
	if len(f.findText(f.listObjects("blocks/"), text)) == 0 {
		t.Error("no block has the text, so remove the known issue")
	}
}

// A file has nothing from after its state. See journal/bugs/restore-undid-later-erasures.md.
func TestKnownIssueRestoreOfAFileUndoesALaterTakedown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putPosts(0, 1, 1)
	texts, path := maps.Clone(f.texts), filepath.Join(t.TempDir(), "backup")
	_, err := cluster.Backup(t.Context(), cluster.BackupOptions{Directory: f.Directory, Path: path})
	requireNoError(t, err)
	f.takeDownPost(0)
	f.location = path
	f.restoreCluster(archive.Target{})
	f.addSnapshot(archive.SnapshotOptions{})
	f.requireRestore(archive.Target{}, texts)
}

// changeNotes declares or drops a last collection, "notes", and waits for the end of that change.
func (f *fixture) changeNotes(isDropped bool) {
	f.t.Helper()
	text, err := f.session.FetchSchema(f.t.Context())
	requireNoError(f.t, err)
	var definition map[string]any
	requireNoError(f.t, json.Unmarshal(text, &definition))
	collections := definition["collections"].([]any)
	if definition["drop"] = []string{}; isDropped {
		definition["collections"], definition["drop"] = collections[:len(collections)-1], []string{"notes"}
	} else {
		definition["collections"] = append(collections, json.RawMessage(
			`{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}], "write": {"takedown_roles": ["moderator"]}}`))
	}
	text, err = json.Marshal(definition)
	requireNoError(f.t, err)
	f.write(proofjoin.SetSchema(text))
	requireNoError(f.t, f.session.WaitForSchemaChange(f.t.Context()))
}

// The archive has neither the block of the takedown nor a state with its tombstone.
func TestRestoreRepeatsATakedownWhoseCollectionWasDroppedInAGap(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	getKey := func(id int) proofjoin.Fields { return proofjoin.Fields{"id": id} }
	f.changeNotes(false)
	f.write(proofjoin.Put("notes", getKey(1)), proofjoin.Put("notes", getKey(2)))
	height := f.addSnapshot(archive.SnapshotOptions{}).Header.Height
	f.write(proofjoin.Takedown("notes", getKey(2)))
	f.changeNotes(true)
	f.addSnapshot(archive.SnapshotOptions{})

	f.restoreCluster(archive.Target{Height: height})
	f.write(proofjoin.Update("notes", getKey(1)))
	_, err := f.session.Write(t.Context(), f.key, proofjoin.Put("notes", getKey(2)))
	requireError(t, err, "key_deleted")
}
