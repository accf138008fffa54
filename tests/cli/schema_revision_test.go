package cli_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

const revisionSchema = `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "indexes": [{"name": "by_handle", "fields": ["handle"]}],
	"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 32}]}]}`

func (s *shell) fetchRevision() string {
	s.t.Helper()
	return s.runJSON("schema show $C")["revision"].(string)
}

func TestOutdatedSchemaFileRevertsNothing(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(revisionSchema)})
	shown := s.run("schema show $C")
	s.writeFile("first.json", strings.Replace(shown, `"name": "by_handle"`, `"name": "by_handle", "unique": true`, 1))
	s.writeFile("second.json", strings.Replace(shown, `"max_bytes": 32`, `"max_bytes": 48`, 1))
	s.run("schema set $A --wait first.json")
	for _, flag := range []string{"--dry-run", "--wait"} {
		requireContains(t, s.requireFailure("outdated schema revision", "schema set $A second.json", flag), s.fetchRevision(), "--revision")
	}
	s.run("schema set $A --wait first.json")
	s.run("put $A users id=1 handle=ann")
	s.requireFailure("unique_violation", "put $A users id=2 handle=ann")
}

func TestSchemaFileWithoutARevisionNeedsTheFlagUnlessItChangesNothing(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(revisionSchema)})
	s.run("schema set $A --wait", s.writeFile("initial.json", revisionSchema))
	s.writeFile("next.json", strings.Replace(revisionSchema, `"max_bytes": 32`, `"max_bytes": 48`, 1))
	s.requireFailure("--revision", "schema set $A next.json")
	s.requireFailure("outdated schema revision", "schema set $A next.json --revision 7")
	s.run("schema set $A next.json --revision", s.fetchRevision())
	s.run("schema set $A --wait next.json")
}

func TestCopyOfAClusterHasItsOwnRevisions(t *testing.T) {
	t.Parallel()
	shown := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(revisionSchema)}).run("schema show $C")
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(shown)})
	s.run("schema set $A --wait", s.writeFile("same.json", shown))
	s.requireFailure("outdated schema revision", "schema set $A", s.writeFile("next.json", strings.Replace(shown, `"max_bytes": 32`, `"max_bytes": 48`, 1)))
}

func TestChangesNameADroppedField(t *testing.T) {
	t.Parallel()
	const phone = `{"name": "phone", "type": "string", "optional": true}, `
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(strings.Replace(revisionSchema, `{"name": "id"`, phone+`{"name": "id"`, 1))})
	s.run("schema set $A --revision", s.fetchRevision(), s.writeFile("next.json", `{"drop": ["users.phone"], `+revisionSchema[1:]))
	requireContains(t, s.run("changes $C --collection users"), `"kind":"schema","collection":"$schema","dropped_fields":[{"collection":"users","field":"phone"}]}`)
}
