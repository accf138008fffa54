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

// acceptFile returns a catalog that has recorded the entries of file.
func acceptFile(file *schema.Schema) *catalog.Catalog {
	return must(must(catalog.New(file)).ChangeUnderVersion3(file))
}

func requireMissingEntry(t *testing.T, current *catalog.Catalog, proposed *schema.Schema, entry string) {
	t.Helper()
	if _, err := current.ChangeUnderVersion3(proposed); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), fmt.Sprintf(`list %q in "drop"`, entry)) {
		t.Errorf("error is %v, expected it to ask for the entry %q", err, entry)
	}
}

func TestVersion3OutdatedFileDoesNotDropARedeclaredField(t *testing.T) {
	const score, note = `, {"name": "score", "type": "int", "optional": true}`, `, {"name": "note", "type": "bool", "optional": true}`
	withScore, withoutScore := buildProjects("", score, ""), buildProjects(`"projects.score"`, "", "")
	current := must(must(must(catalog.New(withScore)).ChangeUnderVersion3(withoutScore)).ChangeUnderVersion3(withScore))
	requireMissingEntry(t, current, withoutScore, "projects.score#4")

	confirmed := buildProjects(`"projects.score", "projects.score#4"`, "", "")
	current = must(must(must(current.ChangeUnderVersion3(confirmed)).ChangeUnderVersion3(confirmed)).ChangeUnderVersion3(withScore))
	requireMissingEntry(t, current, confirmed, "projects.score#5")

	// A field of another type cannot have taken the name.
	must(must(current.ChangeUnderVersion3(buildProjects("", score+note, ""))).ChangeUnderVersion3(buildProjects(`"projects.note"`, score, "")))
}

func TestVersion3OutdatedFileDoesNotChangeTheOwnerField(t *testing.T) {
	const byCreator, byOwner = `"owner_field": "creator"`, `"owner_field": "owner"`
	first, second := buildProjects("", "", byCreator), buildProjects(`"projects@creator"`, "", byOwner)
	current := must(must(must(catalog.New(first)).ChangeUnderVersion3(second)).ChangeUnderVersion3(second))
	requireMissingEntry(t, current, first, "projects@owner")

	current = must(current.ChangeUnderVersion3(buildProjects("", "", "")))
	requireMissingEntry(t, current, second, "projects@")
	must(current.ChangeUnderVersion3(buildProjects(`"projects@"`, "", byOwner)))
}

func TestVersion3OutdatedFileDoesNotApplyAgainAfterARevert(t *testing.T) {
	const byCreator, byOwner = `"owner_field": "creator"`, `"owner_field": "owner"`
	outdated, revert := buildProjects(`"projects@creator"`, "", byOwner), buildProjects(`"projects@owner"`, "", byCreator)
	_, current := finishTasks(must(must(must(catalog.New(buildProjects("", "", byCreator))).ChangeUnderVersion3(outdated)).ChangeUnderVersion3(revert)))
	current = must(catalog.Decode(current.Public, current.Encode().GetPart(catalog.StatePart).Data))
	requireMissingEntry(t, current, outdated, "projects@creator#1")

	confirmed := buildProjects(`"projects@creator#1"`, "", byOwner)
	current = must(current.ChangeUnderVersion3(confirmed))
	if !must(current.ChangeUnderVersion3(confirmed)).IsEqual(current) {
		t.Error("the same file changed the catalog again")
	}
	requireMissingEntry(t, current, revert, "projects@owner#1")
	requireMissingEntry(t, must(current.ChangeUnderVersion3(buildProjects(`"projects@owner#1"`, "", byCreator))), confirmed, "projects@creator#2")
}

func TestVersion3OutdatedFileDoesNotDropALaterField(t *testing.T) {
	withScore := buildProjects("", `, {"name": "score", "type": "int", "optional": true}`, "")
	for drops, entry := range map[string]string{`"projects.score"`: "projects.score#3", `"projects.score", "projects.score#3"`: "projects.score#4"} {
		outdated := buildProjects(drops, "", "")
		current := must(acceptFile(outdated).ChangeUnderVersion3(withScore))
		requireMissingEntry(t, current, outdated, entry)
		must(current.ChangeUnderVersion3(buildProjects(fmt.Sprintf("%s, %q", drops, entry), "", "")))
	}
}

func TestVersion3OutdatedFileDoesNotDropALaterCollection(t *testing.T) {
	outdated := editSample(t, draftsCollection, "", `"drop": []`, `"drop": ["drafts"]`)
	current := must(acceptFile(outdated).ChangeUnderVersion3(editSample(t)))
	requireMissingEntry(t, current, outdated, "drafts#1")
	must(current.ChangeUnderVersion3(editSample(t, draftsCollection, "", `"drop": []`, `"drop": ["drafts", "drafts#1"]`)))
}

func TestUsedDropEntriesAreBounded(t *testing.T) {
	var drops strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&drops, `"c%d", `, index)
	}
	fmt.Fprintf(&drops, `"projects/index", %q`, strings.Repeat("x", 65))
	used := acceptFile(buildProjects(drops.String(), "", "")).UsedDropEntries
	if len(used) != 1024 || used[0] != "c976" || used[1023] != "c1999" {
		t.Errorf("entries are %q, expected c976 to c1999", used)
	}
}
