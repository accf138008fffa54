package strictjson_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

type item struct {
	Name     string            `json:"name"`
	Count    *int              `json:"count"`
	Children []item            `json:"children,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
}

const sample = "{\n\"name\": \"é\",\n\"children\": [\n{\"count\": null},\n{\"count\": 2, \"labels\": {\"a\": \"b\"}}\n]\n}"

func TestSavedVariantsDecodeAlike(t *testing.T) {
	expected := item{Name: "é", Children: []item{{}, {Count: new(2), Labels: map[string]string{"a": "b"}}}}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	for name, text := range map[string]string{"clean": sample, "BOM": "\ufeff" + sample, "CRLF": strings.ReplaceAll(sample, "\n", "\r\n"), "UTF-16": utf16} {
		var actual item
		file, err := strictjson.Decode([]byte(text), 1000, &actual)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s: decoded %+v, error %v", name, actual, err)
		}
		if message := file.Errorf("children[1].name", "is empty").Error(); message != `line 5: field "children[1].name": is empty` {
			t.Errorf("%s: message is %q", name, message)
		}
	}
}

func TestErrorsNameLineAndField(t *testing.T) {
	for text, expected := range map[string]string{
		"{\n\"name\": 1}":                        `line 2: field "name": found number, expected string`,
		"{\"name\": \"a\",\n\"name\": \"b\"}":    `line 2: field "name": duplicate key`,
		"{\"labels\": {\"a\": \"\",\"a\":\"\"}}": `field "labels.a": duplicate key`,
		"{\"children\": [{},\n{\"Name\": 1}]}":   `line 2: field "children[1].Name": unknown key, expected one of name, count`,
		"{\"count\": 1.5}":                       `field "count": found number 1.5, expected int`,
		"{\"children\": {}}":                     `field "children": expected an array`,
		"{\n\"name\": \"a\",\n}":                 "line 3: invalid character '}'",
		"{}\n{}":                                 "line 2: invalid character '{' after top-level value",
		"{\n\"name\": \"\xe9\"}":                 "line 2: byte 0xe9 is not valid UTF-8",
		strings.Repeat(" ", 2001):                "input has 2001 bytes",
		strings.Repeat(`{"children":[`, 80) + strings.Repeat(`]}`, 80): "nesting exceeds 132 levels",
	} {
		if _, err := strictjson.Decode([]byte(text), 2000, new(item)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzDecodeAgreesWithEncodingJSON(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) {
		var strict, standard item
		if _, err := strictjson.Decode([]byte(text), 1<<16, &strict); err != nil || json.Unmarshal([]byte(text), &standard) != nil {
			return
		}
		actual, _ := json.Marshal(strict)
		if expected, _ := json.Marshal(standard); string(actual) != string(expected) {
			t.Fatalf("decoded %s, expected %s", actual, expected)
		}
	})
}

func TestHalfASurrogatePairIsAnError(t *testing.T) {
	valid := "{\n\"name\": \"😀\ufffd\\ud83d\\ude00\\\\ud800?\"}"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid)
	for _, text := range []string{valid, utf16} {
		var actual item
		if _, err := strictjson.Decode([]byte(text), 1000, &actual); err != nil || actual.Name != "😀\ufffd😀\\ud800?" {
			t.Errorf("%q: decoded %q, error %v", text, actual.Name, err)
		}
	}
	for text, expected := range map[string]string{
		strings.Replace(utf16, "?\x00", "\x00\xd8", 1): "line 2: the text is not valid UTF-16",
		strings.Replace(utf16, "?\x00", "\x00\xdc", 1): "line 2: the text is not valid UTF-16",
		strings.Replace(valid, "?", `\uD800`, 1):       `line 2: the escape \uD800 is half of a surrogate pair`,
	} {
		if _, err := strictjson.Decode([]byte(text), 1000, new(item)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}
