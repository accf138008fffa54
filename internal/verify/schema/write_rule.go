package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

const (
	// maxRuleCount limits the rules of a collection, and also its deleters.
	maxRuleCount = 16
	// MaxPathLength is the greatest number of fields in a Path.
	MaxPathLength = 3
)

// RuleDefinition declares a condition on each put and update. It has either Field and one of Pattern and
// Immutable, or Key and one of Exists and Absent.
type RuleDefinition struct {
	Field   string `json:"field,omitempty"`
	Pattern string `json:"pattern,omitempty"`
	// Immutable means that Field keeps the value, or the absence, with which its document was created.
	Immutable bool `json:"immutable,omitempty"`
	// Exists and Absent name a collection, and Key has a path for each field of its primary key.
	Exists string   `json:"exists,omitempty"`
	Absent string   `json:"absent,omitempty"`
	Key    []string `json:"key,omitempty"`
}

// Path leads from a document to a value. Each field but the last has References, to which the next belongs.
type Path []*Field

// LookupRule requires the document of Target whose primary key has the values of Key to exist or to be absent.
type LookupRule struct {
	Target    *Collection
	Key       []Path
	MustExist bool
}

// compileRules needs the references of all collections.
func (c compiler) compileRules(collection *Collection, definition *CollectionDefinition, path string) error {
	path += ".write"
	rules, deleters := definition.Write.Rules, definition.Write.DeleterFields
	if max(len(rules), len(deleters)) > maxRuleCount {
		return c.Errorf(path, "found %d rules and %d deleter_fields, expected at most %d of each", len(rules), len(deleters), maxRuleCount)
	}
	for index := range rules {
		if err := c.compileRule(collection, &rules[index]); err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "rules", index), "%w", err)
		}
	}
	for index, text := range deleters {
		deleter, err := parsePath(collection, text, String)
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "deleter_fields", index), "%w", err)
		}
		collection.Deleters = append(collection.Deleters, deleter)
	}
	return nil
}

func (c compiler) compileRule(collection *Collection, definition *RuleDefinition) error {
	targetName := cmp.Or(definition.Exists, definition.Absent)
	switch {
	case definition.Field != "" && (definition.Pattern != "") != definition.Immutable && targetName == "" && definition.Key == nil:
		field, err := collection.FindField(definition.Field)
		if err != nil {
			return err
		}
		if definition.Immutable && field.Period != 0 {
			return fmt.Errorf("field %q cannot be immutable, because the cluster sets it", field.Name)
		} else if definition.Immutable {
			collection.ImmutableFields = append(collection.ImmutableFields, field)
			return nil
		}
		pattern, err := newPattern(field, definition.Pattern)
		collection.Patterns = append(collection.Patterns, pattern)
		return err
	case definition.Field+definition.Pattern != "" || definition.Immutable || (definition.Exists == "") == (definition.Absent == ""):
		return errors.New(`expected "field" with "pattern" or "immutable", or "key" with one of "exists" and "absent"`)
	}
	target, err := c.FindCollection(targetName)
	if err != nil {
		return err
	}
	if len(definition.Key) != len(target.PrimaryKey) {
		return fmt.Errorf("key has %d paths, expected %d for the primary key of %q", len(definition.Key), len(target.PrimaryKey), target.Name)
	}
	rule := &LookupRule{Target: target, MustExist: definition.Exists != ""}
	for index, text := range definition.Key {
		path, err := parsePath(collection, text, target.PrimaryKey[index].Type)
		if err != nil {
			return err
		}
		rule.Key = append(rule.Key, path)
	}
	collection.LookupRules = append(collection.LookupRules, rule)
	return nil
}

// parsePath parses field names that are separated by dots, of which the last has expectedType.
func parsePath(collection *Collection, text string, expectedType Type) (path Path, err error) {
	for name := range strings.SplitSeq(text, ".") {
		if collection == nil || len(path) == MaxPathLength {
			return nil, fmt.Errorf("path is %.200q, expected at most %d fields, of which all but the last have references", text, MaxPathLength)
		}
		field, err := collection.FindField(name)
		if err != nil {
			return nil, fmt.Errorf("path %.200q: %w", text, err)
		}
		path, collection = append(path, field), field.References
	}
	if actual := path[len(path)-1].Type; actual != expectedType {
		return nil, fmt.Errorf("path %q has type %v, expected %v", text, actual, expectedType)
	}
	return path, nil
}

// HasKeyField reports whether a path of the rule starts with a field for which matches returns true.
func (r *LookupRule) HasKeyField(matches func(*Field) bool) bool {
	return slices.ContainsFunc(r.Key, func(path Path) bool { return matches(path[0]) })
}
