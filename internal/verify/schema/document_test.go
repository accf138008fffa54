package schema_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

type fields = map[string]any

func newNote(changes fields) fields {
	note := fields{"owner": "u\x00", "number": int64(7), "time": time.UnixMicro(1_709_564_750_250_000).UTC(), "score": int64(-2)}
	maps.Copy(note, changes)
	return note
}

func splitNote(notes *schema.Collection, changes fields) ([]byte, []schema.Value) {
	document := must(notes.Encode(newNote(changes)))
	return document.Key, must(notes.Split(nil, document.Key, document.Body))
}

func TestEncodingOfTheSpecificationsExample(t *testing.T) {
	post := fields{"id": "p1", "owner": "u", "topic": "t", "created_at": "1970-01-01T00:00:00.000001Z", "text": ""}
	document := must(must(schema.Parse([]byte(socialschema.JSON))).Encode(schema.Record{Collection: "posts", Fields: post}))
	if actual := fmt.Sprintf("%x %x", document.Key, document.Body); actual != "703100 010275027409800000000000000101" {
		t.Fatalf("key and body are %s", actual)
	}
}

func TestDocumentsRoundTrip(t *testing.T) {
	notes := loadNotes()
	for _, changes := range []fields{
		nil, {"reviewer": ""}, {"done": false}, {"tags": []string{}}, {"tags": []string{"", "a", "a"}}, {"owner": "", "number": int64(math.MinInt64)},
		{"extra": json.RawMessage(`{"html":"<b>","long":"` + strings.Repeat("x", 200) + `"}`), "owner": "\x01\x02é"},
	} {
		document := must(notes.Encode(newNote(changes)))
		if difference := cmp.Diff(newNote(changes), must(notes.Decode(document.Key, document.Body))); difference != "" {
			t.Error(difference)
		}
	}
}

func TestSpellingsOfOneValueEncodeAlike(t *testing.T) {
	notes := loadNotes()
	expected := must(notes.Encode(newNote(nil)))
	for name, spellings := range map[string][]any{
		"number": {7, uint8(7), 7.0, "7", json.Number("7"), json.Number("7.0"), json.Number("0.7e1")},
		"time":   {"2024-03-04T15:05:50.25Z", "2024-03-04t15:05:50.250000000z", "2024-03-04 16:05:50.25+01:00", "2024-03-04T10:05:50.25-0500", "2024-03-04 15:05:50.25+00"},
		"extra":  {nil, json.RawMessage("null")},
	} {
		for _, spelling := range spellings {
			if actual, err := notes.Encode(newNote(fields{name: spelling})); err != nil || !cmp.Equal(actual, expected) {
				t.Errorf("%s = %v: document is %x, error %v", name, spelling, actual, err)
			}
		}
	}
}

func TestTimestampOffsetIsAtMost23Hours59Minutes(t *testing.T) {
	for offset, isValid := range map[string]bool{
		"+23:59": true, "-2359": true, "+23": true, "+00:24": true, "-0024": true, "Z": true,
		"+24:60": false, "+24:00": false, "+00:60": false, "-2400": false, "-0060": false, "+24": false,
	} {
		if _, err := schema.Timestamp.Encode("2024-03-24T15:24:24" + offset); (err == nil) != isValid {
			t.Errorf("offset %s: error is %v, expected isValid %v", offset, err, isValid)
		}
	}
}

func TestInvalidValuesNameTheirField(t *testing.T) {
	notes := loadNotes()
	for name, values := range map[string][]any{
		"owner":   {nil, 5, json.Number("5"), "\xff", strings.Repeat("x", 17)},
		"number":  {1.5, 1e18, uint64(math.MaxUint64), "9223372036854775808", "1e99", "0x10", "", true},
		"time":    {"2024-03-04T15:05:50", "2024-03-04", "2024-03-04T15:05:50.0000001Z", "2024-02-30T00:00:00Z", 1709564750, time.Unix(1<<40, 0)},
		"score":   {6, -6, nil},
		"done":    {"yes", 1},
		"tags":    {"a", []any{"a", 1}, []string{"a", "b", "c", "d"}, []string{"123456789"}},
		"extra":   {json.RawMessage("{"), math.NaN(), strings.Repeat("x", 1<<16)},
		"unknown": {"x", nil},
	} {
		for _, value := range values {
			if _, err := notes.Encode(newNote(fields{name: value})); !errors.Is(err, schema.ErrInvalidDocument) || !strings.Contains(err.Error(), `field "`+name+`"`) {
				t.Errorf("%s = %.40v: error is %v", name, value, err)
			}
		}
	}
}

func TestOnlyALiveWriteMayOmitBlockTime(t *testing.T) {
	notes := loadNotes()
	if _, values := splitNote(notes, fields{"time": nil}); notes.CheckValues(values) == nil {
		t.Fatal("CheckValues accepted a document without its block time")
	}
}

func TestCheckChangedValuesParsesOnlyChangedValues(t *testing.T) {
	notes := loadNotes()
	_, storedValues := splitNote(notes, fields{"extra": json.RawMessage("[]")})
	values := slices.Clone(storedValues)
	values[slices.IndexFunc(values, func(value schema.Value) bool { return string(value) == "[]" })] = schema.Value("[[")
	if notes.CheckChangedValues(values, storedValues) == nil {
		t.Error("CheckChangedValues accepted a changed value that is not JSON")
	}
	if err := notes.CheckChangedValues(values, values); err != nil {
		t.Errorf("CheckChangedValues parsed a stored value: %v", err)
	}
	if clear(values); notes.CheckChangedValues(values, values) == nil {
		t.Error("CheckChangedValues accepted a document without its required values")
	}
}

func TestIndexKeysSortLikeValuesAndArePrefixFree(t *testing.T) {
	notes := loadNotes()
	var previous []byte
	for _, reviewer := range []any{nil, "", "\x00", "\x00\x00", "\x00\x01", "\x01", "\x02", "a", "a\x00", "aa", "é"} {
		for _, number := range []int64{math.MinInt64, -1, 0, 1, 256, math.MaxInt64} {
			primaryKey, values := splitNote(notes, fields{"reviewer": reviewer, "number": number})
			keys, _ := notes.Indexes[2].AppendKeys(nil, nil, values, nil)
			if previous != nil && (bytes.Compare(previous, keys[0]) >= 0 || bytes.HasPrefix(keys[0], previous)) {
				t.Errorf("key %x of (%q, %d) does not follow %x", keys[0], reviewer, number, previous)
			}
			if previous = keys[0]; !bytes.Equal(notes.Indexes[2].AppendPrimaryKey(nil, keys[0]), primaryKey) {
				t.Errorf("key %x does not give the primary key %x", keys[0], primaryKey)
			}
		}
	}
}

func TestArrayIndexHasOneKeyForEachDistinctElement(t *testing.T) {
	notes := loadNotes()
	for expected, tags := range []any{nil, []string{"a", "a"}, []string{"b", "", "b"}} {
		_, values := splitNote(notes, fields{"tags": tags})
		if keys, _ := notes.Indexes[3].AppendKeys(nil, nil, values, nil); len(keys) != expected {
			t.Errorf("tags %q have %d keys, expected %d", tags, len(keys), expected)
		}
	}
}

func TestReverseKeysGiveTheReferrer(t *testing.T) {
	notes := loadNotes()
	primaryKey, values := splitNote(notes, fields{"reviewer": "r"})
	for _, pin := range notes.Pins {
		key := pin.AppendReverseKey(nil, schema.String.AppendComponent(nil, values[pin.Field.Number]), values)
		if actual := pin.AppendReferrerKey(nil, key); !bytes.Equal(actual, primaryKey) {
			t.Errorf("%s: referrer is %x, expected %x", pin.Path, actual, primaryKey)
		}
	}
}

func FuzzSplitAcceptsOneEncoding(f *testing.F) {
	notes := loadNotes()
	document := must(notes.Encode(newNote(fields{"done": true, "tags": []string{"a"}, "extra": 1})))
	f.Add(document.Key, document.Body)
	f.Fuzz(func(t *testing.T, key, body []byte) {
		values, err := notes.Split(nil, key, body)
		for _, field := range notes.Fields {
			if value := notes.ReadValue(field, key, body); err == nil && !cmp.Equal(value, values[field.Number]) {
				t.Fatalf("ReadValue of %q is %x, expected %x", field.Name, value, values[field.Number])
			}
		}
		if err != nil || notes.CheckValues(values) != nil {
			return
		}
		if !bytes.Equal(notes.AppendKey(nil, values), key) || !bytes.Equal(notes.AppendBody(nil, values), body) {
			t.Fatalf("accepted %x %x, which is not the encoding of its values", key, body)
		}
		must(notes.Encode(must(notes.Decode(key, body))))
	})
}

func TestStringComponentEscapesAtEveryOffset(t *testing.T) {
	for length := 1; length < 20; length++ {
		for offset := range length {
			for character, escaped := range map[byte]string{0: "\x01\x01", 1: "\x01\x02", 2: "\x02", 0x80: "\x80", 0x81: "\x81"} {
				text := bytes.Repeat([]byte{'a'}, length)
				text[offset] = character
				expected := string(text[:offset]) + escaped + string(text[offset+1:]) + "\x00"
				if component := schema.String.AppendComponent(nil, text); string(component) != expected {
					t.Fatalf("the component of %x is %x, expected %x", text, component, expected)
				}
			}
		}
	}
}

func TestBoolComponentIsZeroOrOne(t *testing.T) {
	for number := range 256 {
		if value := schema.Bool.DecodeComponent([]byte{byte(number)}); (value != nil) != (number <= 1) {
			t.Errorf("the component %#x decodes to %v, expected a value only for 0 and 1", number, value)
		}
	}
}

func TestRepeatedElementGetsNoKey(t *testing.T) {
	c := schematest.Parse(t, `{"version": 1, "collections": [{"name": "c", "primary_key": ["id"], "indexes": [{"name": "i", "fields": ["tags"]}],
		"fields": [{"name": "id", "type": "bool"}, {"name": "tags", "type": "string_array", "max_bytes": 8}]}]}`).Collections[2]
	document, err := c.Encode(map[string]any{"id": true, "tags": []string{"b", "a\x00", "", "b", "a", "", "a\x02"}})
	if err != nil {
		t.Fatal(err)
	}
	values, err := c.Split(nil, document.Key, document.Body)
	if err != nil {
		t.Fatal(err)
	}
	const expected = "\x00\x01" + "a\x00\x01" + "a\x01\x01\x00\x01" + "a\x02\x00\x01" + "b\x00\x01"
	if keys, buffer := c.Indexes[1].AppendKeys(nil, nil, values, nil); string(bytes.Join(keys, nil)) != expected || len(buffer) != len(expected) {
		t.Errorf("the keys are %q in a buffer of %d bytes, expected %q and nothing more", keys, len(buffer), expected)
	}
}
