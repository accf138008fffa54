package schema_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const sampleSchema = `{"version": 1, "collections": [
  {"name": "users", "primary_key": ["id"], "fields": [
    {"name": "id", "type": "string", "max_bytes": 16},
    {"name": "handle", "type": "string", "optional": true, "max_bytes": 16}],
   "indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true, "sparse": true}],
   "embedded": [{"name": "note_count", "count": "notes", "by": "owner"}]},
  {"name": "notes", "primary_key": ["owner", "number"], "fields": [
    {"name": "owner", "type": "string", "max_bytes": 16, "references": "users"},
    {"name": "number", "type": "int"},
    {"name": "time", "type": "timestamp", "block_time": true},
    {"name": "score", "type": "int", "min": -5, "max": 5},
    {"name": "reviewer", "type": "string", "optional": true, "max_bytes": 16, "references": "users"},
    {"name": "done", "type": "bool", "optional": true},
    {"name": "tags", "type": "string_array", "optional": true, "max_bytes": 8, "max_items": 3},
    {"name": "extra", "type": "json", "optional": true}],
   "write": {"owner_field": "owner"},
   "indexes": [
    {"name": "by_time", "fields": ["owner", "time"], "countable": true},
    {"name": "by_reviewer", "fields": ["reviewer"], "sum": "score"},
    {"name": "by_tag", "fields": ["tags", "number"]}],
   "pins": {"order_by": "time", "indexes": ["by_time"], "paths": [
    {"path": "owner", "pin_limit": 2}, {"path": "reviewer", "pin_limit": 3}]}}
]}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// editSample returns the sample schema with the first occurrence of old replaced.
func editSample(t *testing.T, old, replacement string) []byte {
	t.Helper()
	if !strings.Contains(sampleSchema, old) {
		t.Fatalf("the sample schema does not contain %q", old)
	}
	return []byte(strings.Replace(sampleSchema, old, replacement, 1))
}

func loadNotes() *schema.Collection {
	return must(must(schema.Parse([]byte(sampleSchema))).FindCollection("notes"))
}

func TestLayoutOfSampleSchema(t *testing.T) {
	notes := loadNotes()
	byTime, byReviewer, owner, reviewer := notes.Indexes[1], notes.Indexes[2], notes.Pins[0], notes.Pins[1]
	for name, holds := range map[string]bool{
		"tree names":    notes.Primary().Tree == "notes" && byTime.Tree == "notes/by_time",
		"tree kinds":    notes.Primary().Kind == trie.Plain && byTime.Kind == trie.Counted && byReviewer.Kind == trie.Summed,
		"pin parts":     owner.Part == 1 && reviewer.Part == 3 && byTime.PartCount == 5 && byReviewer.PartCount == 1,
		"reverse trees": owner.ReverseIndex == byTime && reviewer.ReverseIndex == nil && reviewer.ReverseTree == "$pins/notes/1",
		"count index":   notes.EmbeddedIn[0].CountIndex == byTime && notes.EmbeddedIn[0].Part == 1,
	} {
		if !holds {
			t.Errorf("unexpected %s", name)
		}
	}
}

func TestSavedVariantsHaveOneCanonicalForm(t *testing.T) {
	clean := must(schema.Parse([]byte(sampleSchema)))
	for _, text := range []string{"\ufeff\r\n" + strings.ReplaceAll(sampleSchema, "\n", "\r\n\r\n"), string(clean.JSON)} {
		if other := must(schema.Parse([]byte(text))); other.Hash != clean.Hash || other.Hash != trie.HashPart(other.JSON) {
			t.Errorf("canonical form is %s, expected %s", other.JSON, clean.JSON)
		}
	}
}

func TestInvalidSchemasAreExplained(t *testing.T) {
	for _, test := range [][3]string{
		{`"version": 1`, `"version": 2`, `line 1: field "version": version is 2`},
		{`"name": "notes"`, `"name": "users"`, `line 7: field "collections[1].name": name "users" is already in use`},
		{`"name": "notes"`, `"name": "$notes"`, "expected a letter"},
		{`"type": "int"}`, `"type": "float"}`, `line 9: field "collections[1].fields[1]": type is "float"`},
		{`"type": "int"}`, `"type": "int", "max_bytes": 1}`, "do not apply to type int"},
		{`"type": "int"}`, `"type": "int", "optinal": true}`, `line 9: field "collections[1].fields[1].optinal": unknown key`},
		{`"type": "int"}`, `"type": "int", "optional": true}`, `primary_key[1]": field "number" is repeated, optional`},
		{`"type": "int"}`, `"type": "int", "references": "users"}`, "one field of type int"},
		{`"type": "int"}`, `"type": "timestamp", "block_time": true}`, "outside the primary key"},
		{`"name": "done"`, `"name": "collection"`, "reserved"},
		{`"name": "done"`, `"name": "time"`, "already in use"},
		{`"min": -5`, `"min": 6`, "min is 6"},
		{`"min": -5, `, ``, `expected summed field "score" to be a required int with min`},
		{`"string", "max_bytes": 16},`, `"string"},`, "set a lower max_bytes"},
		{`["id"]`, `[]`, "at least one field name"},
		{`"references": "users"`, `"references": "$accounts"`, "system collection"},
		{`, "sparse": true`, ``, "must be sparse"},
		{`["handle"]`, `["note_count"]`, "cannot be part of a unique index"},
		{`["reviewer"]`, `["extra"]`, "cannot be indexed"},
		{`["reviewer"]`, `["editor"]`, `line 19: field "collections[1].indexes[1]": unknown field "editor"`},
		{`"name": "by_tag"`, `"name": "primary"`, "already in use"},
		{`"by": "owner"`, `"by": "number"`, `to reference "users"`},
		{`"count": "notes", "by": "owner"`, `"record": "notes"`, "to be one field"},
		{`"owner_field": "owner"`, `"owner_field": "reviewer"`, "a required string"},
		{`"pin_limit": 2`, `"pin_limit": 0`, "pin_limit is 0"},
		{`"path": "reviewer"`, `"path": "score"`, "not a reference"},
		{`"path": "owner"`, `"path": "reviewer.id"`, `unknown earlier path "reviewer"`},
		{`"indexes": ["by_time"]`, `"indexes": ["by_tag"]`, "neither sparse nor on an array"},
	} {
		if _, err := schema.Parse(editSample(t, test[0], test[1])); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestIncompatibleChangesAreExplained(t *testing.T) {
	current := must(schema.Parse([]byte(sampleSchema)))
	for _, test := range [][3]string{
		{`"max": 5`, `"max": 6`, `field "score" is changed`},
		{`"json", "optional": true}`, `"json", "optional": true}, {"name": "new", "type": "int"}`, "expected it to be optional"},
		{`["tags", "number"]`, `["tags"]`, `index "by_tag" is changed`},
		{`["tags", "number"]}`, `["tags", "number"]}, {"name": "new", "fields": ["time"], "unique": true}`, "may violate it"},
		{`"pin_limit": 2`, `"pin_limit": 4`, "pins cannot change"},
		{`"collections": [`, `"collections": [{"name": "new", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}]},`, "at the end"},
	} {
		if _, err := current.PrepareVersion1Change(must(schema.Parse(editSample(t, test[0], test[1])))); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestCompatibleChangeKeepsDocumentsAndJoinIndex(t *testing.T) {
	current := must(schema.Parse([]byte(sampleSchema)))
	definition := current.CopyDefinition()
	notes := &definition.Collections[1]
	notes.Fields = append(notes.Fields, schema.FieldDefinition{Name: "color", Type: "int", Optional: true})
	// This index has the keys of the reverse tree of the pin "reviewer".
	notes.Indexes = append(notes.Indexes, schema.IndexDefinition{Name: "new", Fields: []string{"reviewer", "time"}, Sparse: true})
	proposed := must(schema.Compile(definition))
	changed := must(current.PrepareVersion1Change(proposed))
	added := must(must(changed.FindCollection("notes")).FindIndex("new"))
	finished := must(changed.FinishBackfill(added))
	finishedNotes := must(finished.FindCollection("notes"))
	if !added.Backfilling || finishedNotes.Indexes[added.Number].Backfilling || finishedNotes.Pins[1].ReverseIndex != nil {
		t.Errorf("unexpected backfill state or reverse index in %s", finished.JSON)
	}
	if must(finished.PrepareVersion1Change(proposed)).Hash != finished.Hash {
		t.Error("proposing the same file again restarts the backfill")
	}
	record := schema.Record{Collection: "notes", Fields: newNote(nil)}
	if before, after := must(current.Encode(record)), must(finished.Encode(record)); !slices.Equal(before.Body, after.Body) {
		t.Errorf("body changed from %x to %x", before.Body, after.Body)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleSchema))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := schema.Parse(data)
		if err != nil {
			return
		}
		if again, err := parsed.PrepareVersion1Change(parsed); err != nil || !bytes.Equal(again.JSON, parsed.JSON) {
			t.Fatalf("changing %s to itself gives another schema or the error %v", parsed.JSON, err)
		}
	})
}
