package jsonl_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const (
	schemaJSON = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 16},
		{"name": "at", "type": "timestamp", "block_time": true},
		{"name": "text", "type": "string", "optional": true, "max_bytes": 64},
		{"name": "size", "type": "int", "optional": true},
		{"name": "done", "type": "bool", "optional": true},
		{"name": "tags", "type": "string_array", "optional": true, "max_bytes": 8, "max_items": 4},
		{"name": "extra", "type": "json", "optional": true, "max_bytes": 256}]}]}`
	shortLine = `{"collection":"notes","id":"a","at":"2024-03-04T15:05:50Z"}` + "\n"
	fullLine  = `{"collection":"notes","id":"b","at":"2024-03-04T15:05:50.25Z","text":"<é😀\u0000\n\"\\ud800>","size":9007199254740993,` +
		`"done":false,"tags":["x",""],"extra":{"z":1e400,"a":[1.10]}}` + "\n"
	cleanFile = shortLine + fullLine
)

// convert returns the export of what input imports, up to the first error.
func convert(t testing.TB, current *schema.Schema, input string) (string, error) {
	reader, err := jsonl.NewReader(strings.NewReader(input), current, nil)
	if err != nil {
		return "", err
	}
	var output []byte
	for document, err := range reader.All() {
		if err != nil {
			return string(output), err
		}
		collection, _ := current.FindCollection(document.Collection)
		fields, err := collection.Decode(document.Key, document.Body)
		if err == nil {
			output, err = jsonl.AppendLine(output, collection, fields)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return string(output), nil
}

func compress(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(text)) // A bytes.Buffer does not fail.
	_ = writer.Close()
	return buffer.String()
}

func TestFilesAsPeopleSaveThemGiveTheSameDocuments(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanFile)
	for name, input := range map[string]string{
		"clean":             cleanFile,
		"gzip":              compress(cleanFile),
		"concatenated gzip": compress("\ufeff"+shortLine) + compress("\ufeff"+fullLine),
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"UTF-16":            utf16,
		"blank lines":       "\n \t\n" + shortLine + "\n\n " + strings.TrimSpace(fullLine),
		"offset":            strings.Replace(cleanFile, "T15:05:50Z", " 17:05:50.000+02:00", 1),
		"null field":        strings.Replace(cleanFile, `"id":"a"`, `"text": null, "id" : "\u0061"`, 1),
		"surrogate pair":    strings.Replace(cleanFile, "😀", `\uD83D\ude00`, 1),
	} {
		if output, err := convert(t, schematest.Parse(t, schemaJSON), input); err != nil || output != cleanFile {
			t.Errorf("%s: error is %v, and the documents differ by %s", name, err, cmp.Diff(cleanFile, output))
		}
	}
}

func formatTombstone(source, digit string) string {
	return fmt.Sprintf(`{"collection":"$tombstones","source":%q,"key_hash":%q}`, source, strings.Repeat(digit, 64))
}

func TestBadRecordIsNamedByLineAndField(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(shortLine, old, replacement, 1) }
	for line, expected := range map[string]string{
		edit(`"a"`, `5`):                                   `"id": value is the number 5, expected string`,
		edit(`"a"`, `"aaaaaaaaaaaaaaaaa"`):                 `"id"`,
		edit(`"a"`, "\"\xff\""):                            `"id": the text is not valid UTF-8`,
		edit(`"a"`, `"\ud800x"`):                           `"id": the escape \ud800`,
		edit(`"a"`, `"a","id":"b"`):                        `"id": the key occurs twice`,
		edit(`"a"`, `"a","colour":1`):                      `"colour"`,
		edit(`"a"`, `"a","size":1.5`):                      `"size"`,
		edit(`50Z`, `50`):                                  `"at"`,
		edit(`,"at":"2024-03-04T15:05:50Z"`, ``):           `"at": it is missing`,
		edit(`"notes"`, `"nodes"`):                         `"collection"`,
		edit(`"collection":"notes",`, ``):                  `"collection"`,
		edit("}", "}{}"):                                   "data follows",
		edit("}", ""):                                      "does not end",
		`{"collection":"notes","id":`:                      `"id": unexpected EOF`,
		"[\n":                                              "expected a JSON object",
		strings.Repeat("x", 2*jsonl.MaxLineBytes):          "exceeds",
		`{"collection":"$accounts","owner":"a","keys":[]}`: "key",
		edit(`"a"`, `"a","extra:text":"{"`):                `"extra:text": value is "{", expected a string that holds JSON`,
		edit(`"a"`, `"a","extra:text":"1","extra":1`):      `also has the key "extra"`,
		edit(`"a"`, `"a","text:text":"1"`):                 `"text:text"`,
		formatTombstone("nodes", "a"):                      `"source": unknown collection`,
		formatTombstone("notes", "A"):                      `"key_hash"`,
	} {
		output, err := convert(t, schematest.Parse(t, schemaJSON), shortLine+"\n"+line)
		if message := fmt.Sprint(err); !strings.HasPrefix(message, "line 3: ") || !strings.Contains(message, expected) || output != shortLine {
			t.Errorf("%.80q: error is %q after %q, expected line 3 and %s after one document", line, message, output, expected)
		}
	}
}

func TestTruncatedGzipIsAnError(t *testing.T) {
	current, compressed := schematest.Parse(t, schemaJSON), compress(cleanFile)
	for length := 1; length < len(compressed); length++ {
		if _, err := convert(t, current, compressed[:length]); err == nil {
			t.Errorf("%d of %d bytes gave no error", length, len(compressed))
		}
	}
}

func TestImporterKeepsItsOwnAccess(t *testing.T) {
	current, importer, other := schematest.Parse(t, schemaJSON), manifest.GenerateKey("admin"), manifest.GenerateKey("admin").PublicKey()
	line := fmt.Sprintf(`{"collection":"$accounts","owner":"admin","keys":["%s"],"suspended":true}`, other)
	reader, err := jsonl.NewReader(strings.NewReader(line), current, write.NewAdminAccount(importer.PublicKey()))
	if err != nil {
		t.Fatal(err)
	}
	document, err := reader.Read()
	if err != nil {
		t.Fatal(err)
	}
	account, err := write.DecodeAccount(current, document.Key, document.Body)
	if err != nil || !reader.HasAmendedImporter() || account.Suspended || !slices.Contains(account.Roles, write.RoleAdmin) ||
		!slices.Equal(account.Keys, []write.PublicKey{other, importer.PublicKey()}) {
		t.Errorf("account is %+v with error %v, expected an active admin with both keys", account, err)
	}
}

func TestAssignmentsEqualTheirJSON(t *testing.T) {
	current := schematest.Parse(t, schemaJSON)
	notes, _ := current.FindCollection("notes")
	expected, _ := jsonl.ParseLine(current, []byte(fullLine))
	fields, err := jsonl.ParseAssignments(notes, []string{"id=b", "at=2024-03-04T15:05:50.25Z", "text=<é😀\x00\n\"\\ud800>",
		"size=9007199254740993", "done=false", `tags=["x", ""]`, `extra= {"z":1e400,"a":[1.10]}`})
	if actual, encodeErr := notes.Encode(fields); err != nil || encodeErr != nil || !cmp.Equal(actual, expected) {
		t.Errorf("errors are %v and %v, and the documents differ by %s", err, encodeErr, cmp.Diff(expected, actual))
	}
	for _, assignments := range [][]string{{"id"}, {"id=a", "id=b"}, {"colour=1"}, {"tags=x"}, {"extra="}} {
		if _, err := jsonl.ParseAssignments(notes, assignments); err == nil {
			t.Errorf("%q was accepted", assignments)
		}
	}
}

// Whatever imports also exports to a file that imports to the same documents.
func FuzzReader(f *testing.F) {
	f.Add(cleanFile)
	f.Add(compress(cleanFile))
	current := schematest.Parse(f, schemaJSON)
	f.Fuzz(func(t *testing.T, input string) {
		exported, _ := convert(t, current, input)
		if again, err := convert(t, current, exported); err != nil || again != exported {
			t.Errorf("export %q imports as %q with error %v", exported, again, err)
		}
	})
}

func TestLongFileKeepsItsOrderUpToTheFirstError(t *testing.T) {
	const lineCount = 20_000
	var lines strings.Builder
	for number := range lineCount {
		lines.WriteString(strings.Replace(shortLine, `"a"`, fmt.Sprintf(`"%d"`, number), 1))
	}
	output, err := convert(t, schematest.Parse(t, schemaJSON), lines.String()+"{\n"+lines.String()+"[\n")
	if output != lines.String() || err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d:", lineCount+1)) {
		t.Fatalf("output has %d lines and the error is %v, expected the first %d lines in order and an error in the next", strings.Count(output, "\n"), err, lineCount)
	}
}

func TestInvalidUTF16IsAnError(t *testing.T) {
	current, valid := schematest.Parse(t, schemaJSON), strings.Repeat(strings.Replace(fullLine, "é", "\ufffd", 1), 999)
	for order, surrogates := range map[unicode.Endianness][]string{unicode.LittleEndian: {"\x00\xd8", "\x00\xdc"}, unicode.BigEndian: {"\xd8\x00", "\xdc\x00"}} {
		encodeText := func(text string) string {
			encoded, _ := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			return encoded
		}
		before, after, _ := strings.Cut(fullLine, "é")
		for _, surrogate := range surrogates {
			input := encodeText("\ufeff"+valid+before) + surrogate + encodeText(after)
			for _, file := range []string{input, compress(input), encodeText("\ufeff"+valid) + "x"} {
				if output, err := convert(t, current, file); output != valid || !strings.Contains(fmt.Sprint(err), "line 1000: the text is not valid UTF-16") {
					t.Errorf("error is %v after %d bytes, expected invalid UTF-16 in line 1000 after %d", err, len(output), len(valid))
				}
			}
		}
	}
}
