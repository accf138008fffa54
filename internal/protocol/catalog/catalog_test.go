package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const sampleSchema = `{"version": 1, "drop": [], "collections": [
	{"name": "users", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "bio", "type": "string", "min_bytes": 1, "max_bytes": 9}]},
	{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 8, "references": "users"}, {"name": "time", "type": "timestamp"},
		{"name": "score", "type": "int", "min": 0, "max": 5}, {"name": "tags", "type": "string_array", "optional": true, "max_items": 4}],
		"indexes": [{"name": "by_score", "fields": ["score"]}, {"name": "by_owner", "fields": ["owner", "time"]}],
		"embedded": [{"name": "like_count", "count": "likes", "by": "post"}],
		"pins": {"order_by": "time", "indexes": ["primary"], "paths": [{"path": "owner", "pin_limit": 2}]}},
	{"name": "likes", "primary_key": ["post", "user"], "fields": [{"name": "post", "type": "int", "references": "posts"}, {"name": "user", "type": "int"}]},
	{"name": "drafts", "primary_key": ["id"], "fields": [{"name": "id", "type": "bool"}]}]}`

const draftsCollection = `,
	{"name": "drafts", "primary_key": ["id"], "fields": [{"name": "id", "type": "bool"}]}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSampleCatalog() *catalog.Catalog {
	return must(catalog.New(must(schema.Parse([]byte(sampleSchema)))))
}

// editSample applies pairs of an old and a new text to the sample.
func editSample(t *testing.T, edits ...string) *schema.Schema {
	t.Helper()
	text := sampleSchema
	for pair := range slices.Chunk(edits, 2) {
		if !strings.Contains(text, pair[0]) {
			t.Fatalf("the sample schema lacks %s", pair[0])
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	return must(schema.Parse([]byte(text)))
}

// finishTasks returns the tasks of each scan, and the last catalog. It passes each stage through its encoding.
func finishTasks(c *catalog.Catalog) (scans string, _ *catalog.Catalog) {
	for len(c.ListTasks()) > 0 {
		scans += fmt.Sprint(c.Running)
		value := must(c.FinishScan()).Encode()
		c = must(catalog.Decode(must(schema.Parse(value.GetPart(0).Data)), value.GetPart(catalog.StatePart).Data))
	}
	return scans, c
}

func TestChangeScansOnlyWhatItMust(t *testing.T) {
	const byScore = `{"name": "by_score", "fields": ["score"]}`
	for name, test := range map[string]struct {
		edits    []string
		expected string
	}{
		"no change":                        {nil, ""},
		"relaxed limits":                   {[]string{`"max": 5`, `"max": 6`, `"min_bytes": 1, "max_bytes": 9`, `"max_bytes": 99, "optional": true`, `"max_items": 4`, `"max_items": 5`}, ""},
		"new field first":                  {[]string{`{"name": "id", "type": "int"}`, `{"name": "new", "type": "int", "optional": true}, {"name": "id", "type": "int"}`}, ""},
		"optional indexed field":           {[]string{`"max": 5`, `"max": 5, "optional": true`}, "[clear_tree posts/by_score][build_index posts/by_score]"},
		"optional field of a sparse index": {[]string{`"max": 5`, `"max": 5, "optional": true`, `["score"]`, `["score"], "sparse": true`}, ""},
		"existing index made unique":       {[]string{`["score"]`, `["score"], "unique": true`}, "[check_unique posts/by_score]"},
		"two new indexes": {
			[]string{byScore, `{"name": "a", "fields": ["time"], "unique": true}, {"name": "b", "fields": ["like_count"]}, ` + byScore},
			"[build_index posts/a check_unique posts/a build_index posts/b]",
		},
		"dropped index": {[]string{byScore + ", ", "", `"drop": []`, `"drop": ["posts/by_score"]`}, "[clear_tree posts/by_score]"},
		"dropped reverse index": {
			[]string{`, {"name": "by_owner", "fields": ["owner", "time"]}`, "", `"drop": []`, `"drop": ["posts/by_owner"]`},
			"[trim_entries posts][build_pins posts][clear_tree posts/by_owner]",
		},
		"dropped field":      {[]string{`, {"name": "bio", "type": "string", "min_bytes": 1, "max_bytes": 9}`, "", `"drop": []`, `"drop": ["users.bio"]`}, "[erase_fields users]"},
		"dropped collection": {[]string{draftsCollection, "", `"drop": []`, `"drop": ["drafts"]`}, "[clear_tree $tombstones][clear_tree drafts][clear_tree drafts/$frequent][clear_tree $tiers/drafts]"},
		"new pin limit":      {[]string{`"pin_limit": 2`, `"pin_limit": 3`}, "[trim_entries posts][build_pins posts][clear_tree $pins/posts/0]"},
		"new count of a pin's target": {
			[]string{`"name": "users",`, `"name": "users", "embedded": [{"name": "post_count", "count": "posts", "by": "owner"}], "indexes": [{"name": "top", "fields": ["post_count"]}],`},
			"[build_embedded users.post_count][build_index users/top][trim_entries posts][build_pins posts][clear_tree $pins/posts/0]",
		},
		"new collection": {
			[]string{draftsCollection, draftsCollection + `, {"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int", "references": "notes"}],
				"embedded": [{"name": "n", "count": "notes", "by": "id"}], "indexes": [{"name": "top", "fields": ["n"]}],
				"pins": {"order_by": "id", "indexes": ["top"], "paths": [{"path": "id", "pin_limit": 1}]}}`},
			"",
		},
	} {
		proposed := editSample(t, test.edits...)
		scans, finished := finishTasks(must(newSampleCatalog().Change(proposed)))
		if scans != test.expected {
			t.Errorf("%s: scans are %s, expected %s", name, scans, test.expected)
		}
		if finished.Active.Hash != finished.Declared.Hash || !must(finished.Change(proposed)).IsEqual(finished) || !must(finished.Change(finished.Declared)).IsEqual(finished) {
			t.Errorf("%s: %s is not active, or changes when it is set again", name, finished.Declared.JSON)
		}
	}
}

func TestUnsupportedChangesAreExplained(t *testing.T) {
	for _, test := range [][3]string{
		{`"max": 5`, `"max": 4`, `field "score": max is 4, expected at least the current 5`},
		{`"min": 0`, `"min": 1`, "min is 1"},
		{`"max_bytes": 9`, `"max_bytes": 8`, "max_bytes is 8"},
		{`"min_bytes": 1`, `"min_bytes": 2`, "min_bytes is 2"},
		{`"max_items": 4`, `"max_items": 3`, "max_items is 3"},
		{`"optional": true, `, "", "cannot become required"},
		{`"type": "timestamp"`, `"type": "int"`, "type is int, expected timestamp"},
		{`"type": "timestamp"`, `"type": "timestamp", "block_time": true`, "cannot gain block_time"},
		{`{"name": "id", "type": "bool"}`, `{"name": "id", "type": "bool"}, {"name": "new", "type": "int"}`, "expected it to be optional"},
		{`["post", "user"]`, `["user", "post"]`, "primary_key, countable and tombstones cannot change"},
		{`"bio"`, `"about"`, `list "users.bio" in "drop"`},
		{`"by_score"`, `"by_rank"`, `list "posts/by_score" in "drop"`},
		{draftsCollection, "", `list "drafts" in "drop"`},
		{`"drop": []`, `"drop": ["users.bio"]`, "both declared and listed"},
	} {
		if _, err := newSampleCatalog().Change(editSample(t, test[0], test[1])); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: error is %v, expected %q", test[1], err, test[2])
		}
	}
	_, dropped := finishTasks(must(newSampleCatalog().Change(editSample(t, draftsCollection, "", `"drop": []`, `"drop": ["drafts"]`))))
	if _, err := dropped.Change(editSample(t)); err == nil || !strings.Contains(err.Error(), "choose another name") {
		t.Errorf("declaring a dropped collection again gives the error %v, expected a request for another name", err)
	}
}

func TestDroppedFieldKeepsItsPositionAndName(t *testing.T) {
	const bio = `{"name": "bio", "type": "string", "min_bytes": 1, "max_bytes": 9}`
	dropped := must(newSampleCatalog().Change(editSample(t, bio, `{"name": "new", "type": "int", "optional": true}`, `"drop": []`, `"drop": ["users.bio"]`)))
	users := must(dropped.Public.FindCollection("users"))
	if field := must(users.FindStoredField("bio")); !field.IsDropped || field.Number != 1 || must(users.FindField("new")).Number != 2 || !catalog.IsPublic(dropped.Public) {
		t.Errorf("the public schema is %s, expected the placeholder bio before the new field", dropped.Public.JSON)
	}
	if !must(dropped.Change(dropped.Public)).IsEqual(dropped) {
		t.Error("setting the public schema changes the catalog")
	}
	const withNew = `{"name": "new", "type": "int", "optional": true}, {"name": "bio", "optional": true, "type": `
	if _, err := dropped.Change(editSample(t, bio, withNew+`"bool"}`)); err == nil || !strings.Contains(err.Error(), "choose another name") {
		t.Errorf("the name with another type has the error %v, expected a request for another name", err)
	}
	users = must(must(dropped.Change(editSample(t, bio, withNew+`"string"}`))).Public.FindCollection("users"))
	if field := must(users.FindField("bio")); field.Number != 3 || len(users.DroppedFields) != 1 {
		t.Errorf("a new field with the dropped name has the number %d, expected 3", field.Number)
	}
}

func TestLaterChangeKeepsOrCancelsARunningScan(t *testing.T) {
	addIndex := []string{`"indexes": [{`, `"indexes": [{"name": "new", "fields": ["time"]}, {`}
	running := must(newSampleCatalog().Change(editSample(t, addIndex...)))
	if amended := must(running.Change(editSample(t, append(addIndex, `"max": 5`, `"max": 6`)...))); amended.IsScanNew || !slices.Equal(amended.Running, running.Running) {
		t.Errorf("an unrelated change restarts the scan, with the tasks %v", amended.ListTasks())
	}
	scans, reverted := finishTasks(must(running.Change(editSample(t, `"drop": []`, `"drop": ["posts/new"]`))))
	if scans != "[clear_tree posts/new]" || !reverted.IsEqual(newSampleCatalog()) {
		t.Errorf("reverting takes the scans %s and gives %s, expected one that clears the index, and the first schema", scans, reverted.Declared.JSON)
	}
}

func FuzzChange(f *testing.F) {
	f.Add([]byte(sampleSchema), []byte(strings.Replace(sampleSchema, "like_count", "count", 1)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		current, firstErr := schema.Parse(first)
		proposed, secondErr := schema.Parse(second)
		if firstErr != nil || secondErr != nil {
			return
		}
		if changed, err := must(catalog.New(current)).Change(proposed); err == nil {
			if _, finished := finishTasks(changed); finished.Active.Hash != finished.Declared.Hash || !catalog.IsPublic(finished.Public) {
				t.Fatalf("the change ends with %s, expected %s", finished.Active.JSON, finished.Declared.JSON)
			}
		}
	})
}

func TestChangeThatSuspendsAUniqueConstraintIsRefused(t *testing.T) {
	const byScore, unique = `{"name": "by_score", "fields": ["score"]}`, `{"name": "u", "fields": ["score", "time"], "unique": true}`
	const renamed = `{"name": "v", "fields": ["score", "time"], "unique": true, "countable": true}`
	propose := func(indexes string, edits ...string) *schema.Schema {
		if !strings.Contains(indexes, `"u"`) {
			edits = append(edits, `"drop": []`, `"drop": ["posts/u"]`)
		}
		return editSample(t, append(edits, byScore, byScore+", "+indexes)...)
	}
	current := must(catalog.New(propose(unique)))
	building := must(current.Change(propose(unique + ", " + renamed)))
	_, built := finishTasks(building)
	for name, test := range map[string]struct {
		current   *catalog.Catalog
		indexes   string
		isRefused bool
	}{
		"countable":                    {current, `{"name": "u", "fields": ["score", "time"], "unique": true, "countable": true}`, true},
		"sum":                          {current, `{"name": "u", "fields": ["score", "time"], "unique": true, "sum": "score"}`, true},
		"other order":                  {current, `{"name": "u", "fields": ["time", "score"], "unique": true}`, true},
		"more fields":                  {current, `{"name": "u", "fields": ["score", "time", "owner"], "unique": true}`, true},
		"fewer fields":                 {current, `{"name": "u", "fields": ["score"], "unique": true}`, true},
		"other name":                   {current, renamed, true},
		"unique moves to a new index":  {current, `{"name": "u", "fields": ["score", "time"]}, ` + renamed, true},
		"dropped before the new build": {building, renamed, true},
		"dropped after the new build":  {built, renamed, false},
		"rebuilt beside a finished":    {built, `{"name": "u", "fields": ["time", "score"], "unique": true}, ` + renamed, false},
		"rebuilt without unique":       {current, `{"name": "u", "fields": ["time", "score"]}`, false},
		"other fields":                 {current, `{"name": "u", "fields": ["owner"], "unique": true}`, false},
	} {
		_, err := test.current.Change(propose(test.indexes))
		if (err != nil) != test.isRefused || err != nil && (!errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), "would accept duplicates")) {
			t.Errorf("%s: error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
		if _, err := test.current.ChangeUnderVersion2(propose(test.indexes)); err != nil {
			t.Errorf("%s: rules version 2 gives the error %v, expected none", name, err)
		}
	}
}

func TestEmbeddedValueCannotTakeTheNameOfADroppedField(t *testing.T) {
	dropBio := []string{`, {"name": "bio", "type": "string", "min_bytes": 1, "max_bytes": 9}`, "", `"drop": []`, `"drop": ["users.bio"]`}
	proposed := editSample(t, append(dropBio, `"name": "users",`, `"name": "users", "embedded": [{"name": "bio", "count": "posts", "by": "owner"}],`)...)
	for _, current := range []*catalog.Catalog{newSampleCatalog(), must(newSampleCatalog().Change(editSample(t, dropBio...)))} {
		if _, err := current.Change(proposed); !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), "choose another name") {
			t.Errorf("error is %v, expected a request for another name", err)
		}
	}
}

// The check of by_score can find duplicates, and then no constraint would remain.
func TestUniqueIndexIsNotDroppedForOneThatIsUnchecked(t *testing.T) {
	const byScore = `{"name": "by_score", "fields": ["score"]}`
	current := must(catalog.New(editSample(t, byScore, byScore+`, {"name": "u", "fields": ["score", "time"], "unique": true}`)))
	_, err := current.Change(editSample(t, byScore, `{"name": "by_score", "fields": ["score"], "unique": true}`, `"drop": []`, `"drop": ["posts/u"]`))
	if !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), "would accept duplicates") {
		t.Errorf("error is %v, expected a refusal", err)
	}
}

func TestChangeCanKeepAnIndexWhoseUniqueCheckRuns(t *testing.T) {
	const byScore, uniqueByScore = `{"name": "by_score", "fields": ["score"]}`, `{"name": "by_score", "fields": ["score"], "unique": true}`
	checking := must(must(catalog.New(editSample(t))).Change(editSample(t, byScore, uniqueByScore)))
	for _, indexes := range []string{uniqueByScore, uniqueByScore + `, {"name": "u", "fields": ["score", "time"], "unique": true}`} {
		if _, err := checking.Change(editSample(t, byScore, indexes)); err != nil {
			t.Errorf("indexes %s: %v", indexes, err)
		}
	}
	_, finished := finishTasks(checking)
	_, err := finished.Change(editSample(t, byScore, `{"name": "by_score", "fields": ["score", "time"], "unique": true}`))
	if !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), "would accept duplicates") {
		t.Errorf("error of a rebuild is %v, expected a refusal", err)
	}
}
