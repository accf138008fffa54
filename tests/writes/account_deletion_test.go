package writes

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// writeTwoUsers gives ann a profile and a post with text, and more likes than one step deletes. bob quotes the post, and ann likes the quote.
func (f *fixture) writeTwoUsers(text string) (annKey *proofjoin.Key) {
	annKey = f.createAccount(f.admin, "ann")
	operations := []proofjoin.Operation{
		social.PutProfile("ann", "", text), social.PutPost(social.Draft{ID: "p", Owner: "ann", Topic: "t", Text: text}), social.Like("ann", "q"),
	}
	for index := range 990 {
		operations = append(operations, social.Like("ann", fmt.Sprint(index)))
	}
	f.mustWrite(annKey, operations...)
	f.mustWrite(f.admin, social.PutPost(social.Draft{ID: "q", Owner: "bob", Topic: "t", Quote: "p"}))
	return annKey
}

func (f *fixture) requireAnnIsDeleted() {
	f.t.Helper()
	_, err := f.session.WaitForAccountDeletion(f.t.Context(), "ann")
	requireNoError(f.t, err)
	feed, err := social.ReadFeed(f.t.Context(), f.session, social.FeedQuery{Topic: "t"})
	requireNoError(f.t, err)
	if posts := feed.Posts(); len(posts) != 1 || posts[0].ID != "q" || posts[0].LikeCount != 0 || posts[0].Quoted != nil {
		f.t.Errorf("the posts are %+v, expected only q, without a like or a quoted post", posts)
	}
	if count := f.readPage("likes").Len() + f.readPage("profiles").Len(); count != 0 {
		f.t.Errorf("found %d likes and profiles, expected none", count)
	}
	f.requireRejection("account_exists", f.admin, proofjoin.CreateAccount(proofjoin.Account{Owner: "ann", Keys: []proofjoin.PublicKey{f.admin.PublicKey()}}))
	f.requireRejection("key_deleted", f.admin, social.PutPost(social.Draft{ID: "p", Owner: "bob", Topic: "t"}))
}

func TestAccountDeletionSurvivesACrashAndErasesItsBytes(t *testing.T) {
	t.Parallel()
	f, text := startFixture(t, cluster.InitOptions{Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), LogRetention: config.Duration(time.Second), PurgeInterval: config.Duration(time.Second),
	}}), rand.Text()
	annKey := f.writeTwoUsers(text)
	if _, err := f.session.WaitForAccountDeletion(t.Context(), "ann"); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("the wait for an active account has the error %v, expected ErrInvalidRequest", err)
	}
	for _, replica := range f.Replicas {
		f.waitForFiles(checkpoint.GetPaths(replica.Directory).State, text, true)
	}
	f.mustWrite(annKey, proofjoin.DeleteAccount("ann"))
	f.Kill()
	clustertest.StartAll(t, f.Cluster)
	_, err := f.session.DeleteAccount(t.Context(), annKey, "ann")
	requireNoError(t, err)
	f.requireAnnIsDeleted()
	f.requireRejection("account_deleted", annKey, social.Like("ann", "q"))
	for _, replica := range f.Replicas {
		f.waitForFiles(replica.Directory, text, false)
	}
	f.checkReplica(1)
}

func TestBothImportsFinishTheDeletionThatAnExportInterrupted(t *testing.T) {
	t.Parallel()
	source := startFixture(t, cluster.InitOptions{Replicas: 1})
	receipt, err := source.session.Write(t.Context(), source.writeTwoUsers("text"), proofjoin.DeleteAccount("ann"))
	requireNoError(t, err)
	source.requireAnnIsDeleted()
	for height, deletion := range map[uint64]string{receipt.Height: "running", source.session.Height(): "done"} {
		var exported bytes.Buffer
		requireNoError(t, transfer.Export(t.Context(), source.client.AtHeight(height), &exported, func(int) {}))
		if record := fmt.Sprintf(`"owner":"ann","keys":[],"deletion":%q`, deletion); !bytes.Contains(exported.Bytes(), []byte(record)) {
			t.Fatalf("the export of height %d lacks %s", height, record)
		}
		path := writeTemporaryFile(t, exported.Bytes())
		online := startFixture(t, cluster.InitOptions{Replicas: 1})
		requireNoError(t, online.importFile(path))
		online.createAccount(online.admin, "cat") // It raises the session above the import.
		online.requireAnnIsDeleted()
		offline, err := initFromFile(t, socialschema.JSON, path)
		requireNoError(t, err)
		offline.requireAnnIsDeleted()
	}
}

// The export is at the height of the change, before finish_deletions has removed the document.
func TestExportWithADocumentOfADeletedAccountImports(t *testing.T) {
	t.Parallel()
	const schemaJSON = `{"version": 1, "drop": [%s], "collections": [{"name": "notes", "primary_key": ["id"], "write": {%s}, "fields": [{"name": "id", "type": "string", "max_bytes": 64}]}]}`
	owned := fmt.Appendf(nil, schemaJSON, "", `"owner_field": "id"`)
	source := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, schemaJSON, "", "")})
	source.createAccount(source.admin, "ann")
	_, err := source.session.Write(t.Context(), source.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "ann"}), proofjoin.DeleteAccount("ann"))
	requireNoError(t, err)
	_, err = source.session.WaitForAccountDeletion(t.Context(), "ann")
	requireNoError(t, err)
	receipt, err := source.session.Write(t.Context(), source.admin, source.newSetSchema(owned))
	requireNoError(t, err)
	var exported bytes.Buffer
	requireNoError(t, transfer.Export(t.Context(), source.client.AtHeight(receipt.Height), &exported, func(int) {}))
	for _, record := range []string{`"deletion":"done"`, `{"collection":"notes","id":"ann"}`} {
		if !bytes.Contains(exported.Bytes(), []byte(record)) {
			t.Fatalf("the export lacks %s", record)
		}
	}
	requireNoError(t, startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: owned}).importFile(writeTemporaryFile(t, exported.Bytes())))
}
