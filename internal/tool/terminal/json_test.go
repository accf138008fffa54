package terminal

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestWriteJSONEqualsTheStandardEncoderAndEscapesControls(t *testing.T) {
	value := map[string]any{
		"empty": []any{}, "none": nil, "object": map[string]any{}, "raw": json.RawMessage(`{"a":[1,{"b":2}]}`),
		"rows": []any{map[string]any{"tags": []string{"x", "y"}, "text": "<é£\x1b\u009b2J>"}, 7},
	}
	for _, indent := range []string{"", "  "} {
		var actual, standard strings.Builder
		encoder := json.NewEncoder(&standard)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", indent)
		if err := encoder.Encode(value); err != nil {
			t.Fatal(err)
		}
		err := WriteJSON(&actual, value, indent != "")
		if expected := strings.ReplaceAll(standard.String(), "\u009b", `\u009b`); err != nil || actual.String() != expected {
			t.Errorf("the output is %q and the error %v, expected %q", actual.String(), err, expected)
		}
	}
}

func TestDeepStoredValueIsNotIndented(t *testing.T) {
	const depth = 9000
	raw := strings.Repeat("[", depth) + strings.Repeat("]", depth)
	var actual strings.Builder
	err := WriteJSON(&actual, map[string]any{"raw": json.RawMessage(raw)}, true)
	if expected := "{\n  \"raw\": " + raw + "\n}\n"; err != nil || actual.String() != expected {
		t.Errorf("the output has %d bytes and the error is %v, expected %d bytes", actual.Len(), err, len(expected))
	}
}
