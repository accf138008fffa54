package mobile_test

import (
	"os"
	"strings"
	"testing"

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
