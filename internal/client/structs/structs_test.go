package structs_test

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/structs"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func parseNotes(t *testing.T) *schema.Collection {
	t.Helper()
	parsed, err := schema.Parse([]byte(`{"version":1,"collections":[{"name":"notes","primary_key":["id"],"fields":[{"name":"id","type":"int"},
		{"name":"title","type":"string","optional":true},{"name":"time","type":"timestamp","optional":true},
		{"name":"price","type":"int","optional":true},{"name":"is_public","type":"bool","optional":true},{"name":"layout","type":"json","optional":true},
		{"name":"tags","type":"string_array","optional":true},{"name":"authors","type":"string_array"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	notes, err := parsed.FindCollection("notes")
	if err != nil {
		t.Fatal(err)
	}
	return notes
}

func TestUnreachableStructFieldIsAnError(t *testing.T) {
	type details struct{ Title string }
	type tagged struct {
		title string `proofjoin:"title"`
	}
	for _, document := range []any{struct{ *details }{&details{"a"}}, tagged{title: "a"}} {
		if fields, err := structs.GetFields(parseNotes(t), document, true); err == nil {
			t.Errorf("%T has the fields %v, expected an error", document, fields)
		}
	}
}

func TestEmbeddedTimeIsAFieldAndEmbeddedPrivateStateIsNot(t *testing.T) {
	type cache struct{ size int }
	document := &struct {
		time.Time
		sync.Mutex
		*cache
	}{Time: time.Unix(7, 0), cache: &cache{size: 1}}
	if fields, err := structs.GetFields(parseNotes(t), document, true); err != nil || !reflect.DeepEqual(fields, map[string]any{"time": document.Time}) {
		t.Errorf("fields are %v with error %v, expected only the time", fields, err)
	}
}

func TestNilSliceInAMapIsAbsentIfItsFieldIsOptional(t *testing.T) {
	shared := map[string]any{"tags": []string(nil), "authors": []string(nil)}
	expected := map[string]any{"tags": nil, "authors": []string(nil)}
	for _, document := range []any{shared, map[string][]string{"tags": nil, "authors": nil}} {
		if fields, err := structs.GetFields(parseNotes(t), document, true); err != nil || !reflect.DeepEqual(fields, expected) {
			t.Errorf("fields are %#v with error %v, expected %#v", fields, err, expected)
		}
	}
	if shared["tags"] == nil {
		t.Error("GetFields changed its argument")
	}
}

func TestZeroOfAnOptionalFieldNeverBecomesAValueInAnUpdate(t *testing.T) {
	for _, zero := range []time.Time{{}, time.Time{}.In(time.FixedZone("", 3600))} {
		for _, isUpdate := range []bool{false, true} {
			if fields, err := structs.GetFields(parseNotes(t), struct{ Time time.Time }{zero}, isUpdate); err != nil || !reflect.DeepEqual(fields, map[string]any{"time": nil}) {
				t.Errorf("fields are %v with error %v, expected an absent time", fields, err)
			}
		}
	}
	for _, document := range []any{struct{ Title string }{}, struct{ Price int }{}, struct{ IsPublic bool }{}, struct{ Layout struct{ Width int } }{}} {
		if fields, err := structs.GetFields(parseNotes(t), document, true); err == nil {
			t.Errorf("an update with %T has the fields %v, expected an error", document, fields)
		}
		if fields, err := structs.GetFields(parseNotes(t), document, false); err != nil || len(fields) != 1 {
			t.Errorf("a put of %T has the fields %v with error %v, expected its zero", document, fields, err)
		}
	}
	document := struct {
		ID     int
		Title  string `proofjoin:",omitzero"`
		Price  *int
		Time   *time.Time
		Layout map[string]any
	}{Price: new(0), Time: &time.Time{}}
	expected := map[string]any{"id": 0, "price": document.Price, "time": document.Time, "layout": nil}
	if fields, err := structs.GetFields(parseNotes(t), document, true); err != nil || !reflect.DeepEqual(fields, expected) {
		t.Errorf("fields are %v with error %v, expected %v", fields, err, expected)
	}
}
