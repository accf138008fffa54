package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// newNotesFixture has six notes and one index. optional names the field that is optional, if any.
func newNotesFixture(t *testing.T, index, optional string) *fixture {
	declare := func(name, fieldType string) string {
		return fmt.Sprintf(`{"name":%q,"type":%q,"optional":%t}`, name, fieldType, name == optional)
	}
	notes := must(schema.Parse(fmt.Appendf(nil, `{"version":1,"collections":[{"name":"notes","primary_key":["id"],"indexes":[{"name":"index",%s}],"fields":[`+
		`{"name":"id","type":"string","max_bytes":64},{"name":"topic","type":"string","max_bytes":64},%s,%s,%s]}]}`,
		index, declare("due", "timestamp"), declare("score", "int"), declare("pinned", "bool"))))
	var records []schema.Record
	for number := range 6 {
		records = append(records, schema.Record{Collection: "notes", Fields: fields{
			"id": fmt.Sprintf("note-%06d", number), "topic": "go", "due": fmt.Sprintf("2030-01-0%dT10:00:00.123456Z", number+1), "score": number, "pinned": false,
		}})
	}
	return newFixture(t, notes, records)
}

const notesByTopic = `{"collection":"notes","where":[{"field":"topic","value":"go"}]`

func TestCursorOfAnotherLayoutIsRefused(t *testing.T) {
	const dueRange = `{"collection":"notes","where":[{"field":"due","op":"ge","value":"2029-01-01T00:00:00Z"}]}`
	for name, change := range map[string]struct{ template, index, optional, nextIndex, nextOptional string }{
		"added column":                 {notesByTopic + `}`, `"fields":["topic"]`, "", `"fields":["topic","due"]`, ""},
		"added column after the order": {notesByTopic + `,"order_by":["due"]}`, `"fields":["topic","due"]`, "", `"fields":["topic","due","score"]`, ""},
		"replaced column":              {notesByTopic + `}`, `"fields":["topic","score"]`, "", `"fields":["topic","due"]`, ""},
		"sparse index":                 {dueRange, `"fields":["due"]`, "due", `"fields":["due"],"sparse":true`, "due"},
		"optional column":              {`{"collection":"notes","order_by":["pinned"]}`, `"fields":["pinned"]`, "", `"fields":["pinned"]`, "pinned"},
	} {
		t.Run(name, func(t *testing.T) {
			layouts := []*fixture{newNotesFixture(t, change.index, change.optional), newNotesFixture(t, change.nextIndex, change.nextOptional)}
			for index, f := range layouts {
				r := request{template: change.template, limit: 2}
				first := f.read(r)
				checkEqual(t, "second page", listIDs(f.read(r.withCursor(first.NextCursor())).Page()), []string{"note-000002", "note-000003"})
				for _, cursor := range [][]byte{first.NextCursor(), first.PreviousCursor()} {
					checkInvalid(t, layouts[1-index], r.withCursor(cursor), "predates a schema change")
				}
			}
		})
	}
}

// proveCursor returns the error of a replica, which also serves the SDKs whose cursors have no layout.
func (f *fixture) proveCursor(template string, cursor []byte) error {
	f.prover.Reset()
	return new(query.Executor).Prove(must(query.NewPlan(f.schema, []byte(template))), must(request{}.encodeArguments()), cursor, f.prover)
}

func TestReplicaServesACursorWithoutALayoutUnlessANumberIsText(t *testing.T) {
	r := request{template: notesByTopic + `}`, limit: 2}
	before, after := newNotesFixture(t, `"fields":["topic"]`, ""), newNotesFixture(t, `"fields":["topic","due"]`, "")
	if err := after.proveCursor(r.template, before.read(r).NextCursor()); !errors.Is(err, query.ErrInvalidQuery) {
		t.Errorf("the error for a cursor of the dropped index is %v, expected ErrInvalidQuery", err)
	}
	_, position, _ := bytes.Cut(after.read(r).NextCursor(), []byte("id\x00\x00"))
	if err := after.proveCursor(r.template, query.NewCursor(position)); err != nil {
		t.Errorf("the error for a cursor of the present index is %v, expected none", err)
	}
}

// A cursor of the first release's SDKs is the position alone, so it is also a position of an index with the same types.
func TestKnownIssueReplicaServesAnOldSDKsCursorUnderAnotherIndex(t *testing.T) {
	r := request{template: notesByTopic + `}`, limit: 2}
	before, after := newNotesFixture(t, `"fields":["topic","score"]`, ""), newNotesFixture(t, `"fields":["topic","due"]`, "")
	_, position, _ := bytes.Cut(before.read(r).NextCursor(), []byte("id\x00\x00"))
	if err := after.proveCursor(r.template, query.NewCursor(position)); err != nil {
		t.Errorf("the replica refuses the cursor with %v; the known issue is fixed, so remove it and this test", err)
	}
}

// The component of a number below -2^48 can be UTF-8, so the cursor is also a string key of an index without that column.
func TestKnownIssueReplicaRefusesAnOldSDKsCursorAtALargeNegativeNumber(t *testing.T) {
	f := newNotesFixture(t, `"fields":["topic","score"]`, "")
	for score, isRefused := range map[int64]bool{-1: false, -1 << 48: false, 1 << 62: false, -1 << 62: true} {
		position := schema.String.AppendComponent(schema.AppendInt(nil, score), schema.NewString("note-000001"))
		if err := f.proveCursor(notesByTopic+`}`, query.NewCursor(position)); errors.Is(err, query.ErrInvalidQuery) != isRefused {
			t.Errorf("the error for score %d is %v, expected a refusal: %t", score, err, isRefused)
		}
	}
}
