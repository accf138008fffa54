package catalog_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func buildProjects(drops, fields, write string) *schema.Schema {
	return must(schema.Parse(fmt.Appendf(nil, `{"version": 1, "drop": [%s], "collections": [{"name": "projects", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "int"}, {"name": "creator", "type": "string", "max_bytes": 64}, {"name": "owner", "type": "string", "max_bytes": 64}%s],
		"write": {%s}}]}`, drops, fields, write)))
}

func requireMissingEntry(t *testing.T, current *catalog.Catalog, proposed *schema.Schema, entry string) {
	t.Helper()
	if _, err := current.Change(proposed); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), fmt.Sprintf(`list %q in "drop"`, entry)) {
		t.Errorf("error is %v, expected it to ask for the entry %q", err, entry)
	}
}

func TestOutdatedFileDoesNotDropARedeclaredField(t *testing.T) {
	const score, note = `, {"name": "score", "type": "int", "optional": true}`, `, {"name": "note", "type": "bool", "optional": true}`
	withScore, withoutScore := buildProjects("", score, ""), buildProjects(`"projects.score"`, "", "")
	current := must(must(must(catalog.New(withScore)).Change(withoutScore)).Change(withScore))
	requireMissingEntry(t, current, withoutScore, "projects.score#4")

	confirmed := buildProjects(`"projects.score", "projects.score#4"`, "", "")
	current = must(must(must(current.Change(confirmed)).Change(confirmed)).Change(withScore))
	requireMissingEntry(t, current, confirmed, "projects.score#5")

	// A field of another type cannot have taken the name.
	must(must(current.Change(buildProjects("", score+note, ""))).Change(buildProjects(`"projects.note"`, score, "")))
}

func TestOutdatedFileDoesNotChangeTheOwnerField(t *testing.T) {
	const byCreator, byOwner = `"owner_field": "creator"`, `"owner_field": "owner"`
	first, second := buildProjects("", "", byCreator), buildProjects(`"projects@creator"`, "", byOwner)
	current := must(must(must(catalog.New(first)).Change(second)).Change(second))
	requireMissingEntry(t, current, first, "projects@owner")

	current = must(current.Change(buildProjects("", "", "")))
	requireMissingEntry(t, current, second, "projects@")
	must(current.Change(buildProjects(`"projects@"`, "", byOwner)))
}

func TestKnownIssueOutdatedFileAppliesAgainAfterARevert(t *testing.T) {
	const byCreator, byOwner = `"owner_field": "creator"`, `"owner_field": "owner"`
	outdated := buildProjects(`"projects@creator"`, "", byOwner)
	changed := must(must(catalog.New(buildProjects("", "", byCreator))).Change(outdated))
	if _, err := must(changed.Change(buildProjects(`"projects@owner"`, "", byCreator))).Change(outdated); err != nil {
		t.Errorf("error is %v, expected the known issue", err)
	}
}
