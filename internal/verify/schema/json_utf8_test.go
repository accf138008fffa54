package schema_test

import (
	"encoding"
	"encoding/json"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

type textValue struct{ text string }

func (v textValue) MarshalText() ([]byte, error) { return []byte(v.text), nil }

// encodingValue calls encoding/json, and has its marshaler only on its pointer.
type encodingValue struct{ text []byte }

func (v *encodingValue) MarshalJSON() ([]byte, error) { return json.Marshal(string(v.text)) }

// quotingValue copies its bytes.
type quotingValue string

func (v quotingValue) MarshalJSON() ([]byte, error) { return []byte(`"` + v + `"`), nil }

// listJSONInputs returns values that have text in each position in which encoding/json writes a string.
func listJSONInputs(text string) map[string]any {
	type embedded struct{ Text string }
	return map[string]any{
		"string":          text,
		"map value":       map[string]any{"a": []any{&text}},
		"map key":         map[string]int{text: 1},
		"marshaled key":   map[textValue]int{{text}: 1},
		"embedded struct": struct{ embedded }{embedded{text}},
		"quoted field": struct {
			Text string `json:",string"`
		}{text},
		"text marshaler":         []*textValue{nil, {text}},
		"marshaler interface":    []encoding.TextMarshaler{nil, textValue{text}},
		"encoding marshaler":     []encodingValue{{[]byte(text)}},
		"copying marshaler":      []any{quotingValue(strings.ReplaceAll(text, `\`, `\\`))},
		"raw message":            json.RawMessage(`"` + text + `"`),
		"raw message in a value": []json.RawMessage{json.RawMessage(`"` + text + `"`)},
	}
}

func TestJSONValueIsRefusedExactlyIfItHasInvalidUTF8(t *testing.T) {
	notes, err := schematest.Parse(t, `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "int"}, {"name": "data", "type": "json"}]}]}`).FindCollection("notes")
	if err != nil {
		t.Fatal(err)
	}
	for text, isValid := range map[string]bool{"caf\xe9": false, "\xed\xa0\xbd": false, "café": true, "\ufffd": true, `\ufffd`: true} {
		for name, input := range listJSONInputs(text) {
			document, err := notes.Encode(map[string]any{"id": 1, "data": input})
			if isValid != (err == nil) || err != nil && !strings.Contains(err.Error(), "UTF-8") {
				t.Errorf("%s with %q: body is %q with error %v, expected an error about UTF-8: %t", name, text, document.Body, err, !isValid)
			}
		}
	}
}
