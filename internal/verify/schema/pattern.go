package schema

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"sync"
)

// Limits of a pattern.
const (
	maxPatternBytes = 256
	maxPatternSize  = 1024
)

// The tokens of a pattern. They leave out all of the regexp package's syntax that depends on Unicode tables or
// has changed between Go versions, so every replica accepts the same patterns and matches the same strings.
const (
	patternEscape = `\\[dDsSwWnrt!-/:-@\[-` + "`" + `{-~]|\\x[[:xdigit:]]{2}|\\x\{[[:xdigit:]]{1,6}\}`
	patternAtom   = `[^\\\[\]{}()|*+?^$]|` + patternEscape + `|\[\^?(?:[^\\\[\]^]|` + patternEscape + `)(?:[^\\\[\]]|` + patternEscape + `)*\]`
	patternCount  = `\{(0|[1-9]\d{0,2})(?:,([1-9]\d{0,2})?)?\}`
)

var patternToken = regexp.MustCompile(`^(?:(?:` + patternAtom + `)(?:[*+?]|` + patternCount + `)?|\((?:\?:)?|\)[*+?]?|[|^$])`)

// Pattern is a regular expression that a whole string must match.
type Pattern struct {
	Field *Field
	Text  string
	// Size bounds the steps that a match takes for each byte. It depends only on Text.
	Size int
	// getMatcher builds the matcher on its first call, because most users of a schema match nothing.
	getMatcher func() *matcher
	expression *regexp.Regexp
}

func newPattern(field *Field, text string) (*Pattern, error) {
	if field.Type != String && field.Type != StringArray {
		return nil, fmt.Errorf("field %q has type %v, expected a string or a string_array", field.Name, field.Type)
	}
	if len(text) > maxPatternBytes {
		return nil, fmt.Errorf("the pattern has %d bytes, expected at most %d", len(text), maxPatternBytes)
	}
	pattern := &Pattern{Field: field, Text: text}
	for rest := text; rest != ""; {
		token := patternToken.FindStringSubmatch(rest)
		if token == nil {
			return nil, fmt.Errorf("the pattern has unsupported syntax at %q; it has no flags, Unicode classes, lazy quantifiers or counts of groups", rest)
		}
		minCount, _ := strconv.Atoi(token[1])
		maxCount, _ := strconv.Atoi(token[2])
		pattern.Size, rest = pattern.Size+1+max(minCount, maxCount), strings.TrimPrefix(rest, token[0])
	}
	if pattern.Size > maxPatternSize {
		return nil, fmt.Errorf("the pattern has %d elements with its counts expanded, expected at most %d", pattern.Size, maxPatternSize)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, err
	}
	pattern.getMatcher = sync.OnceValue(func() *matcher { return newMatcher(program) })
	pattern.expression, err = regexp.Compile(`^(?:` + text + `)$`)
	return pattern, err
}

// Check checks a valid value of the pattern's field, or each of its elements. An absent value passes.
func (p *Pattern) Check(value Value) error { return p.checkValue(value, p.getMatcher().matchText) }

// CheckWithRegexp is Check for rules version 2. It can take 100 times as long, and
// a surrogate in the literal prefix of the pattern may match U+FFFD.
func (p *Pattern) CheckWithRegexp(value Value) error { return p.checkValue(value, p.expression.Match) }

func (p *Pattern) checkValue(value Value, matchText func([]byte) bool) error {
	if p.Field.Type == String && value != nil {
		return p.checkString(value, matchText)
	}
	for element := range value.Elements() {
		if err := p.checkString(element, matchText); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pattern) checkString(text Value, matchText func([]byte) bool) error {
	if !matchText(text) {
		return fmt.Errorf("field %q: value is %.64q, expected it to match the pattern %s", p.Field.Name, text, p.Text)
	}
	return nil
}

// CheckPatterns checks a valid document against all Patterns of c.
func (c *Collection) CheckPatterns(key, body []byte) error {
	for _, pattern := range c.Patterns {
		if err := pattern.Check(c.ReadValue(pattern.Field, key, body)); err != nil {
			return fmt.Errorf("%w: collection %q: %w", ErrInvalidDocument, c.Name, err)
		}
	}
	return nil
}
