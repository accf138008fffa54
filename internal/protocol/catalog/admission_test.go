package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

type indexStage int

const (
	notUnique indexStage = iota
	uniqueBuilding
	uniqueChecking
	uniqueFinished
)

// indexModel is an index with one field for each letter of fields, or no index if that is empty.
type indexModel struct {
	fields string
	stage  indexStage
}

type indexPair [2]indexModel

func listIndexPairs(stages ...indexStage) (pairs []indexPair) {
	models := []indexModel{{}}
	for _, fields := range []string{"a", "b", "ab"} {
		for _, stage := range stages {
			models = append(models, indexModel{fields, stage})
		}
	}
	for _, first := range models {
		for _, second := range models {
			pairs = append(pairs, indexPair{first, second})
		}
	}
	return pairs
}

func (p indexPair) buildSchema() *schema.Schema {
	var indexes []string
	var drops []string
	for number, model := range p {
		if model.fields == "" {
			drops = append(drops, fmt.Sprintf(`"c/i%d"`, number))
		} else {
			fields := strings.Join(strings.Split(model.fields, ""), `", "`)
			indexes = append(indexes, fmt.Sprintf(`{"name": "i%d", "fields": ["%s"], "unique": %t}`, number, fields, model.stage != notUnique))
		}
	}
	return must(schema.Parse(fmt.Appendf(nil, `{"version": 1, "drop": [%s], "collections": [{"name": "c", "primary_key": ["id"], "indexes": [%s],
		"fields": [{"name": "id", "type": "int"}, {"name": "a", "type": "int"}, {"name": "b", "type": "int"}]}]}`, strings.Join(drops, ","), strings.Join(indexes, ","))))
}

func (p indexPair) buildCatalog() *catalog.Catalog {
	genesis := p
	for number, model := range p {
		if model.stage == uniqueBuilding {
			genesis[number].fields = ""
		}
		if model.stage != uniqueFinished {
			genesis[number].stage = notUnique
		}
	}
	return must(must(catalog.New(genesis.buildSchema())).Change(p.buildSchema()))
}

// forbidsEqualValues reports whether a finished unique index forbids two documents that are equal in fields.
func (p indexPair) forbidsEqualValues(fields string) bool {
	return slices.ContainsFunc(p[:], func(model indexModel) bool {
		return model.stage == uniqueFinished && strings.Trim(model.fields, fields) == ""
	})
}

// suspendsConstraint reports whether a constraint that holds under current and under the finished proposed does not hold in between.
func suspendsConstraint(current, proposed indexPair) bool {
	var retained indexPair
	for number := range retained {
		if current[number] == proposed[number] {
			retained[number] = current[number]
		}
	}
	return slices.ContainsFunc(slices.Concat(current[:], proposed[:]), func(model indexModel) bool {
		return model.stage == uniqueFinished && current.forbidsEqualValues(model.fields) && proposed.forbidsEqualValues(model.fields) && !retained.forbidsEqualValues(model.fields)
	})
}

func TestChangeIsRefusedExactlyIfItSuspendsAFinishedConstraint(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	proposals := map[indexPair]*schema.Schema{}
	for _, proposed := range listIndexPairs(notUnique, uniqueFinished) {
		proposals[proposed] = proposed.buildSchema()
	}
	for _, current := range listIndexPairs(notUnique, uniqueBuilding, uniqueChecking, uniqueFinished) {
		if fmt.Sprint(current[0]) > fmt.Sprint(current[1]) {
			continue // The names are symmetric.
		}
		currentCatalog, currentSchema := current.buildCatalog(), current.buildSchema()
		for proposed, proposedSchema := range proposals {
			next, err := currentCatalog.Change(proposedSchema)
			if isRefused := suspendsConstraint(current, proposed); (err != nil) != isRefused || isRefused && !errors.Is(err, schema.ErrInvalidSchema) {
				t.Fatalf("the change from %v to %v has error %v, expected a refusal: %t", current, proposed, err, isRefused)
			}
			if err != nil {
				continue
			}
			if _, err := next.Change(currentSchema); err != nil {
				t.Fatalf("the change from %v to %v cannot be canceled: %v", current, proposed, err)
			}
		}
	}
}

func TestDropMarkerOfAnotherFieldIsRefused(t *testing.T) {
	buildSchema := func(names string) *schema.Schema {
		fields := []string{`{"name": "id", "type": "int"}`}
		for name := range strings.FieldsSeq(names) {
			fields = append(fields, fmt.Sprintf(`{"name": %q, "type": "int", "optional": true}`, name))
		}
		return must(schema.Parse(fmt.Appendf(nil, `{"version": 1, "collections": [{"name": "c", "primary_key": ["id"],
			"write": {"roles": ["Dropped__2"]}, "fields": [%s]}]}`, strings.Join(fields, ","))))
	}
	current := must(catalog.New(buildSchema("kept dropped")))
	for names, isValid := range map[string]bool{"kept dropped added": true, "kept": true, "kept added dropped": false, "added kept dropped": false, "kept added": false, "dropped": false} {
		if _, err := current.Change(buildSchema(names)); isValid != (err == nil) || !isValid && !strings.Contains(err.Error(), "Dropped__2") {
			t.Errorf("the error for the fields %q is %v, expected validity %t", names, err, isValid)
		}
	}
}

// buildIndexSchema has an index for each word of indexes: one field for each letter, then "!" for unique and "#" for countable.
func buildIndexSchema(indexes, dropEntry string) *schema.Schema {
	var definitions []string
	for number, word := range strings.Fields(indexes) {
		definitions = append(definitions, fmt.Sprintf(`{"name": "i%d", "fields": ["%s"], "unique": %t, "countable": %t}`,
			number, strings.Join(strings.Split(strings.Trim(word, "!#"), ""), `", "`), strings.Contains(word, "!"), strings.Contains(word, "#")))
	}
	return must(schema.Parse(fmt.Appendf(nil, `{"version": 1, "drop": [%q], "collections": [{"name": "c", "primary_key": ["id"], "indexes": [%s],
		"fields": [{"name": "id", "type": "int"}, {"name": "a", "type": "int"}, {"name": "b", "type": "int"}, {"name": "c", "type": "int"}]}]}`,
		dropEntry, strings.Join(definitions, ","))))
}

func TestVersion3RebuildNeedsAnEntryExactlyIfItChangesResults(t *testing.T) {
	for _, test := range []struct{ name, current, proposed, expectedEntry string }{
		{"another order", "ab ac", "ab# ac", "c/i0@i1"},
		{"another order of ties", "ab abc", "ab# abc", "c/i0@i1"},
		{"row for a list", "a a!", "a# a!", "c/i0@i1"},
		{"row for a list, with permuted equalities", "ab ba!", "ab# ba!", "c/i0@i1"},
		{"offset", "ab ab# ac#", "ab ab ac#", "c/i1@i2"},
		{"equal order", "ab ab", "ab# ab", ""},
		{"permuted equalities", "ab ba", "ab# ba", ""},
		{"other leading field", "ab cb", "ab# cb", ""},
		{"later index", "ab ac", "ab ac#", ""},
		{"query of an earlier index", "a ab ac", "a ab# ac", ""},
		{"both in one scan", "ab ac", "ab# ac#", ""},
		{"new index in the same scan", "ab", "ab# ac", ""},
	} {
		current := must(catalog.New(buildIndexSchema(test.current, "c/i9")))
		if _, err := current.Change(buildIndexSchema(test.proposed, "c/i9")); err != nil {
			t.Errorf("%s: the current rules have error %v, expected none", test.name, err)
		}
		next, err := current.ChangeUnderVersion3(buildIndexSchema(test.proposed, "c/i9"))
		if test.expectedEntry != "" {
			if !errors.Is(err, schema.ErrInvalidSchema) || !strings.Contains(err.Error(), test.expectedEntry) {
				t.Errorf("%s: error is %v, expected one that names %s", test.name, err, test.expectedEntry)
			}
			next, err = current.ChangeUnderVersion3(buildIndexSchema(test.proposed, test.expectedEntry))
		}
		if err == nil {
			_, err = next.ChangeUnderVersion3(buildIndexSchema(test.current, fmt.Sprint("c/i", len(strings.Fields(test.current)))))
		}
		if err != nil {
			t.Errorf("%s: the change or its cancellation has error %v", test.name, err)
		}
	}
}
