package cli_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestImportsEnforcePatternsAndNoOtherRule(t *testing.T) {
	t.Parallel()
	const schemaJSON = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "parent", "type": "string", "max_bytes": 8}],
		"write": {"rules": [{"field": "id", "pattern": "[a-z]+"}, {"exists": "notes", "key": ["parent"]}]}}]}`
	const dangling = `{"collection": "notes", "id": "a", "parent": "gone"}` + "\n"
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(schemaJSON)})
	s.writeFile("schema.json", schemaJSON)
	s.writeFile("valid.jsonl", dangling)
	s.writeFile("invalid.jsonl", dangling+`{"collection": "notes", "id": "B", "parent": "a"}`)
	for _, command := range []string{"import $A ", "cluster init --dir new --replicas 1 --schema schema.json --import "} {
		requireContains(t, s.requireFailure(`value is "B", expected it to match the pattern [a-z]+`, command+"invalid.jsonl"), "line 2")
		s.run(command + "valid.jsonl")
	}
	s.run("check --dir new")
	s.requireFailure("exists_rule_failed", "put $A notes id=b parent=gone")
	requireContains(t, s.run("schema show $C"), `"pattern": "[a-z]+"`)

	withoutRules, _, _ := strings.Cut(schemaJSON, `"rules"`)
	s.writeFile("schema.json", withoutRules+"}}]}")
	s.run("schema set $A schema.json --revision", s.fetchRevision())
	s.run("put $A notes id=b parent=gone")
}
