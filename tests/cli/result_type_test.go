package cli_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestUniqueDoesNotChangeTheTypeOfAResult(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(uniqueHandleSchema)})
	s.run("put $A users id=a handle=first --session s")
	const command, members = "query $C --json --session s", `{"collection": "users", "where": [{"field": "handle", "value": "first"}]`
	requireList := func() {
		t.Helper()
		if page, _ := s.runJSON(command, members+`, "one": false}`)["page"].([]any); len(page) != 1 {
			t.Errorf("the page is %v, expected a list of one row", page)
		}
	}
	requireList()
	if page, _ := s.runJSON(command, members+`, "one": true}`)["page"].(map[string]any); page["id"] != "a" {
		t.Errorf("the page is %v, expected the row with id a", page)
	}
	s.requireFailure(`set "one": true`, command, members+"}")

	s.run("schema set $A --wait --session s --revision", s.fetchRevision(), s.writeFile("schema", strings.Replace(uniqueHandleSchema, `, "unique": true`, "", 1)))
	requireList()
	s.requireFailure("is not unique", command, members+`, "one": true}`)
}
