package schema_test

import (
	"encoding/json"
	"fmt"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func parseWriteRules(write string) (*schema.Schema, error) {
	return schema.Parse(fmt.Appendf(nil, `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "score", "type": "int"}, {"name": "tags", "type": "string_array"},
		{"name": "parent", "type": "string", "references": "posts"}],
		"write": {%s}}]}`, write))
}

func parsePattern(field, text string) (*schema.Pattern, error) {
	quoted, _ := json.Marshal(text) // A string always encodes.
	parsed, err := parseWriteRules(fmt.Sprintf(`"rules": [{"field": %q, "pattern": %s}]`, field, quoted))
	if err != nil {
		return nil, err
	}
	return parsed.Collections[2].Patterns[0], nil
}

func TestInvalidWriteRulesAreRefused(t *testing.T) {
	for write, expected := range map[string]string{
		`"rules": [{}]`: `expected "field" with "pattern"`,
		`"rules": [{"exists": "posts", "absent": "posts", "key": ["id"]}]`:          `expected "field" with "pattern"`,
		`"rules": [{"field": "id", "pattern": "a", "key": ["id"]}]`:                 `expected "field" with "pattern"`,
		`"rules": [{"field": "score", "pattern": "a"}]`:                             "expected a string or a string_array",
		`"rules": [{"field": "title", "pattern": "a"}]`:                             `unknown field "title"`,
		`"rules": [{"exists": "users", "key": ["id"]}]`:                             `unknown collection "users"`,
		`"rules": [{"field": "id", "pattern": "a", "immutable": true}]`:             `expected "field" with "pattern" or "immutable"`,
		`"rules": [{"field": "id", "immutable": false}]`:                            `expected "field" with "pattern" or "immutable"`,
		`"rules": [{"exists": "posts", "key": ["id"], "immutable": true}]`:          `expected "field" with "pattern" or "immutable"`,
		`"rules": [{"field": "title", "immutable": true}]`:                          `unknown field "title"`,
		`"rules": [{"exists": "posts"}]`:                                            "key has 0 paths, expected 1",
		`"rules": [{"absent": "posts", "key": ["score"]}]`:                          "has type int, expected string",
		`"rules": [{"absent": "posts", "key": ["id.id"]}]`:                          "all but the last have references",
		`"deleter_fields": ["parent.parent.parent.id"]`:                             "at most 3 fields",
		`"deleter_fields": ["tags"]`:                                                "has type string_array, expected string",
		`"deleter_fields": [` + strings.Repeat(`"id",`, 16) + `"parent.parent.id"]`: "at most 16",
	} {
		if _, err := parseWriteRules(write); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 4") {
			t.Errorf("%s: error is %v, expected %q on line 4", write, err, expected)
		}
	}
}

func TestPatternsHaveOnlyStableSyntax(t *testing.T) {
	for _, text := range []string{
		`(?i)a`, `\pL`, `[\p{Greek}]`, `[[:alpha:]]`, `(?P<n>a)`, `(?<n>a)`, `\Qa\E`, `\b`, `a*?`, `(ab){2}`, `a{2}{2}`, `a{,2}`, `a{01}`, `a{1000}`, `a{3,2}`,
		`a)|(b`, `(a`, `[a`, `[]a]`, `[z-a]`, `\x{110000}`, `*`, `a\`, `a{999}b{999}`, strings.Repeat("a", 257),
	} {
		if _, err := parsePattern("id", text); err == nil {
			t.Errorf("pattern %q is accepted, expected an error", text)
		}
	}
}

func TestPatternMatchesWholeValues(t *testing.T) {
	for _, test := range []struct {
		pattern, value string
		isValid        bool
	}{
		{`[a-z0-9_]{3,20}`, "alice", true}, {`[a-z0-9_]{3,20}`, "Alice", false}, {`[a-z]+`, "alice\n", false}, {`[a-z]+`, "", false},
		{`^[a-z]+$`, "alice", true}, {`\w+`, "аlice", false}, {`a|bc`, "abc", false}, {`[а-яё]{2}`, "ёж", true},
		{`https://[^\s/]+(?:/.*)?`, "https://a.b/c d", true}, {`\x{1F30A}\.\x41`, "🌊.A", true},
	} {
		pattern, err := parsePattern("id", test.pattern)
		if err != nil {
			t.Fatal(err)
		}
		if err := pattern.Check(schema.NewString(test.value)); (err == nil) != test.isValid {
			t.Errorf("pattern %q gives the error %v for %q, expected validity %t", test.pattern, err, test.value, test.isValid)
		}
	}
}

// FuzzPatternSize checks that Size, by which a match is charged, bounds the compiled program.
func FuzzPatternSize(f *testing.F) {
	for _, text := range []string{`[a-z]{3,200}`, `(a|b*)+c{0,9}`, `((((a?)*)+)?)`, `a{7,}|||`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		pattern, err := parsePattern("tags", text)
		if err != nil {
			return
		}
		parsed, err := syntax.Parse(pattern.Text, syntax.Perl)
		if err != nil {
			t.Fatal(err)
		}
		if program, err := syntax.Compile(parsed.Simplify()); err != nil || len(program.Inst) > 3*pattern.Size+3 {
			t.Fatalf("pattern %q of size %d has the program %v and the error %v", text, pattern.Size, program, err)
		}
	})
}
