package cli_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestKnownIssueUniqueChangesTheTypeOfAResult(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(uniqueHandleSchema)})
	s.run("put $A users id=a handle=first --session s")
	isList := func() bool {
		_, isList := s.runJSON("query $C --json --session s", `{"collection": "users", "where": [{"field": "handle", "value": "first"}]}`)["page"].([]any)
		return isList
	}
	wasList := isList()
	s.run("schema set $A --wait --session s", s.writeFile("schema", strings.Replace(uniqueHandleSchema, `, "unique": true`, "", 1)))
	if isList() == wasList {
		t.Error("the page has kept its type, so the known issue is fixed; make this a regression test and remove the issue from the README")
	}
}
