package conformance_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// generateLongOperandVectors joins on strings around and above the length of the longest key, and compares each join with
// a filter of all words.
func generateLongOperandVectors(t *testing.T) *vectorFile {
	dataSchema := must(schema.Parse([]byte(`{"version":1,"collections":[
		{"name":"words","primary_key":["word"],"fields":[{"name":"word","type":"string","max_bytes":511},{"name":"rank","type":"int"}]},
		{"name":"notes","primary_key":["id"],"fields":[{"name":"id","type":"int"},
			{"name":"word","type":"string","max_bytes":2048,"references":"words"},{"name":"list","type":"string_array","max_bytes":2048,"max_items":2}]}]}`)))
	words := []string{"a", strings.Repeat("x", 511), "y"}
	operands := []string{words[1], strings.Repeat("x", 512), strings.Repeat("x", 1100), "a" + strings.Repeat("\x00", 600)}
	var records []schema.Record
	for rank, word := range words {
		records = append(records, schema.Record{Collection: "words", Fields: map[string]any{"word": word, "rank": rank}})
	}
	for id, operand := range operands {
		records = append(records, schema.Record{Collection: "notes", Fields: map[string]any{
			"id": id, "word": operand, "list": []string{operand},
		}})
	}
	s := newCertifiedState(t, dataSchema, encodeRecords(dataSchema, records), 4)
	isEqual := func(word, operand string) bool { return word == operand }
	for _, join := range []struct {
		op, parent string
		isMatch    func(word, operand string) bool
	}{
		{"eq", "word", isEqual},
		{"in", "list", isEqual},
		{"prefix", "word", strings.HasPrefix},
		{"lt", "word", func(word, operand string) bool { return word < operand }},
		{"ge", "word", func(word, operand string) bool { return word >= operand }},
	} {
		template := fmt.Sprintf(`{"collection":"notes","join":[{"name":"match","collection":"words","where":[{"field":"word","op":%q,"parent":%q}]}]}`, join.op, join.parent)
		var result struct {
			Page []struct{ Match json.RawMessage }
		}
		if err := json.Unmarshal(s.addHonestQuery(join.op, call{Template: template}).Result, &result); err != nil || len(result.Page) != len(operands) {
			t.Fatalf("%s: the result has %d rows with error %v, expected %d", join.op, len(result.Page), err, len(operands))
		}
		for id, row := range result.Page {
			hasWrongMatch := func(word string) bool {
				return strings.Contains(string(row.Match), `"`+word+`"`) != join.isMatch(word, operands[id])
			}
			if index := slices.IndexFunc(words, hasWrongMatch); index >= 0 {
				t.Errorf("%s: the join of note %d is wrong about word %d", join.op, id, index)
			}
		}
	}
	s.addHonestQuery("sibling", call{Template: `{"collection":"words","where":[{"field":"word","op":"in","sibling":"notes","select":"word"}],"siblings":[{"name":"notes","collection":"notes"}]}`})
	return s.file
}
