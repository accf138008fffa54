package query_test

import (
	"bytes"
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

const notesByTopic = `{"collection":"notes","index":"index","where":[{"field":"topic","value":"go"}]`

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

// A cursor of the first release's SDKs is the position alone, so it is also a position of any index with the same types.
func TestCursorWithoutItsLayoutRequiresAnUpgrade(t *testing.T) {
	r := request{template: notesByTopic + `}`, limit: 2}
	before, after := newNotesFixture(t, `"fields":["topic","score"]`, ""), newNotesFixture(t, `"fields":["topic","due"]`, "")
	_, position, _ := bytes.Cut(before.read(r).NextCursor(), []byte("id\x00\x00"))
	for _, f := range []*fixture{before, after} {
		if requiresUpgrade, err := f.bindAsVersion1(r.withCursor(query.NewCursor(position))); !requiresUpgrade {
			t.Errorf("the error for a cursor without names is %v, expected one that requires an upgrade", err)
		}
		if _, err := f.bindAsVersion1(r.withCursor(f.read(r).NextCursor())); err != nil {
			t.Errorf("the error for a cursor with names is %v, expected none", err)
		}
	}
	nullable := newNotesFixture(t, `"fields":["topic","score"]`, "score")
	r = request{template: notesByTopic + `,"order_by":["score"]}`, cursor: query.NewCursor(append([]byte{1}, position...))}
	if requiresUpgrade, err := nullable.bindAsVersion1(r); !requiresUpgrade {
		t.Errorf("the error for a cursor without marks is %v, expected one that requires an upgrade", err)
	}
}

// The SDKs before 57db603 do not mark a nullable column. Once its index is sparse, the presence byte and most of the
// number read as a number near -2^63, and the last byte as the start of the key.
func TestUnmarkedCursorOfAColumnThatWasNullableRequiresAnUpgrade(t *testing.T) {
	sparse := newNotesFixture(t, `"fields":["score"],"sparse":true`, "score")
	r := request{template: `{"collection":"notes","where":[{"field":"score","op":"ge","value":0}]}`, limit: 4}
	current := sparse.read(r).NextCursor()
	if _, err := sparse.bindAsVersion1(r.withCursor(current)); err != nil {
		t.Errorf("the error for a cursor of the sparse index is %v, expected none", err)
	}
	unmarked := query.NewCursor(append([]byte{1}, current[2:]...))
	if requiresUpgrade, err := sparse.bindAsVersion1(r.withCursor(unmarked)); !requiresUpgrade {
		t.Errorf("the error for a cursor of the nullable index is %v, expected one that requires an upgrade", err)
	}
	// These bytes have one reading if the client marks each nullable column, or if the field has never been optional.
	sparse.read(r.withCursor(unmarked))
	if _, err := newNotesFixture(t, `"fields":["score"]`, "").bindAsVersion1(r.withCursor(unmarked)); err != nil {
		t.Errorf("the error for a position near -2^63 in a required field is %v, expected none", err)
	}
}

// The component of a number below -2^48 can be UTF-8, like a string key.
func TestValueOfAPositionDoesNotDecideWhetherItIsServed(t *testing.T) {
	f := newNotesFixture(t, `"fields":["topic","score"]`, "")
	for _, score := range []int64{-1, -1 << 48, 1 << 62, -1 << 62} {
		cursor := query.NewCursor(schema.String.AppendComponent(schema.AppendInt(nil, score), schema.NewString("note-000001")))
		if _, err := f.bindAsVersion1(request{template: notesByTopic + `,"order_by":["score"]}`, cursor: cursor}); err != nil {
			t.Errorf("the error for score %d with order_by is %v, expected none", score, err)
		}
		if requiresUpgrade, err := f.bindAsVersion1(request{template: notesByTopic + `}`, cursor: cursor}); !requiresUpgrade {
			t.Errorf("the error for score %d without order_by is %v, expected one that requires an upgrade", score, err)
		}
	}
}
