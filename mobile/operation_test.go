package mobile_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/mobile"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func TestIncrementAddsExactly(t *testing.T) {
	t.Parallel()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "views", "type": "int"}]}]}`)})
	session := must(mobile.Open(string(must(os.ReadFile(cluster.ManifestPath))), "", must(mobile.OpenDirectoryStorage(t.TempDir())), nil))
	t.Cleanup(session.Close)
	f := &fixture{Session: session, t: t, key: must(mobile.ParseKey(string(cluster.AdminKey.Marshal())))}
	for range 3 {
		f.requireValue("write", `{"operations": [{"kind": "increment", "collection": "notes", "fields": {"id": 1, "views": 9007199254740993}}]}`)
	}
	if notes := f.readNotes(); len(notes) != 1 || !strings.Contains(string(notes[0]), `"views":27021597764222979`) {
		t.Errorf("the notes are %s, expected one with 3 times the addend", notes)
	}
}

func TestQuotaRejectsAWriteUntilADocumentExpires(t *testing.T) {
	t.Parallel()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: []byte(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"write": {"owner_field": "owner", "quota": {"max_stored_bytes": 40}}, "indexes": [{"name": "by_end", "fields": ["ends_at"], "expire_after_seconds": 0}],
		"fields": [{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "ends_at", "type": "timestamp"}]}]}`)})
	session := must(mobile.Open(string(must(os.ReadFile(cluster.ManifestPath))), "", must(mobile.OpenDirectoryStorage(t.TempDir())), nil))
	t.Cleanup(session.Close)
	f := &fixture{Session: session, t: t, key: must(mobile.ParseKey(string(cluster.CreateAccount("ann").Marshal())))}
	formatPut := func(id, year int) string {
		return fmt.Sprintf(`{"operations": [{"kind": "put", "collection": "notes", "fields": {"id": %d, "owner": "ann", "ends_at": "%d-01-01T00:00:00Z"}}]}`, id, year)
	}
	f.requireValue("write", formatPut(1, 9000))
	if answer := <-f.requestNext(f.Start("write", formatPut(2, 9000), f.key)); !strings.Contains(answer[1], `"reason":"storage_quota_exceeded"`) {
		t.Errorf("the answer is %q, expected the reason storage_quota_exceeded", answer)
	}
	f.requireValue("write", formatPut(1, 2020))
	for deadline := time.Now().Add(time.Minute); len(f.readNotes()) > 0 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	f.requireValue("write", formatPut(2, 9000))
}
